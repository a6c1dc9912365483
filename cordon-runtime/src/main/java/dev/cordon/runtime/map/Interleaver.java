package dev.cordon.runtime.map;

import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.symbolic.term.RowScope;
import dev.cordon.text.RoundCache;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the jobs of one block. Those that work on long text map it in <em>rounds</em> of a few rows, one job after
 * another, so that a row's tokens are cut once and need little memory. Any other job runs to its end at once.
 */
public final class Interleaver {
    /**
     * Half of the cache's budget. Each turn misses the processor's cache on its job's own objects, which costs more than
     * reading shared results from memory in order; see journal/token-loops.md.
     */
    private static final long ROUND_BYTES = 4 << 20;

    private static final int MAX_ROUND_ROW_COUNT = 1024;
    private static final long MAX_OUTPUT_BYTES =
            Runtime.getRuntime().maxMemory() / 8 / Runtime.getRuntime().availableProcessors();

    /** One job's slice. It records its own failures, and throws none. */
    public interface Slice {
        /** As {@link BlockPass#mapUntil}. */
        int mapUntil(int endRowIndex);

        /** The memory that the emissions so far take. */
        long getOutputBytes();

        /** Maps the remaining rows, and ends the slice; {@code cpuNanos} is the cost of the earlier calls. */
        void finish(long cpuNanos);
    }

    private static final class PausedSlice {
        final Slice slice;
        int nextRowIndex;
        long cpuNanos;
        long roundNanos;

        PausedSlice(Slice slice) {
            this.slice = slice;
        }
    }

    private Interleaver() {}

    public static void mapSlices(List<? extends Slice> slices) {
        List<PausedSlice> paused = new ArrayList<>();
        if (slices.size() == 1) {
            slices.getFirst().finish(0);
            return;
        }
        try (RoundCache cache = RoundCache.open()) {
            for (Slice slice : slices) {
                PausedSlice entry = mapUntilText(slice, cache);
                if (entry.nextRowIndex == BlockPass.END || !RowScope.mayPause() || exceedsMemory(paused)) {
                    slice.finish(entry.cpuNanos);
                } else {
                    paused.add(entry);
                }
            }
            if (paused.size() > 1) {
                mapRounds(paused, cache);
            }
        }
        // A finished slice must not stay reachable, since it holds its output.
        while (!paused.isEmpty()) {
            PausedSlice entry = paused.removeFirst();
            entry.slice.finish(entry.cpuNanos);
        }
    }

    private static PausedSlice mapUntilText(Slice slice, RoundCache cache) {
        long startNanos = ThreadCpuTime.readNanos();
        PausedSlice entry = new PausedSlice(slice);
        cache.beginTurn();
        entry.nextRowIndex = slice.mapUntil(0);
        for (long rowCount = 1; entry.nextRowIndex != BlockPass.END && !cache.hasLongText(); rowCount *= 2) {
            entry.nextRowIndex = slice.mapUntil(Math.clamp(entry.nextRowIndex + rowCount, 0, BlockPass.END));
        }
        entry.cpuNanos = ThreadCpuTime.readNanos() - startNanos;
        return entry;
    }

    /** Reading a thread's CPU time is a system call, so the rounds' time is divided by each job's elapsed time. */
    private static void mapRounds(List<PausedSlice> paused, RoundCache cache) {
        long startCpuNanos = ThreadCpuTime.readNanos();
        int firstRowIndex =
                paused.stream().mapToInt(entry -> entry.nextRowIndex).min().orElseThrow();
        int rowCount = 1;
        while (firstRowIndex != BlockPass.END && !exceedsMemory(paused)) {
            firstRowIndex = mapRound(paused, cache, firstRowIndex + rowCount);
            long fittingCount = rowCount * ROUND_BYTES / Math.max(1, cache.endRound());
            rowCount = Math.clamp(fittingCount, 1, Math.min(2 * rowCount, MAX_ROUND_ROW_COUNT));
        }
        double cpuShare = (double) (ThreadCpuTime.readNanos() - startCpuNanos)
                / Math.max(
                        1, paused.stream().mapToLong(entry -> entry.roundNanos).sum());
        paused.forEach(entry -> entry.cpuNanos += (long) (cpuShare * entry.roundNanos));
    }

    /** Returns the lowest row that a job has not mapped. */
    private static int mapRound(List<PausedSlice> paused, RoundCache cache, int endRowIndex) {
        int nextRowIndex = BlockPass.END;
        long nowNanos = System.nanoTime();
        for (PausedSlice entry : paused) {
            if (entry.nextRowIndex < endRowIndex) {
                long startNanos = nowNanos;
                cache.beginTurn();
                entry.nextRowIndex = entry.slice.mapUntil(endRowIndex);
                nowNanos = System.nanoTime();
                entry.roundNanos += nowNanos - startNanos;
            }
            nextRowIndex = Math.min(nextRowIndex, entry.nextRowIndex);
        }
        return nextRowIndex;
    }

    private static boolean exceedsMemory(List<PausedSlice> paused) {
        long byteCount = 0;
        for (PausedSlice entry : paused) {
            byteCount += entry.slice.getOutputBytes();
        }
        return byteCount > MAX_OUTPUT_BYTES;
    }
}
