package dev.cordon.runtime.shuffle;

import dev.cordon.protocol.shuffle.KeyRange;
import dev.cordon.protocol.shuffle.PartitionLayout;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.protocol.shuffle.ShuffleKey;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.mapred.JobConf;

/** Samples the runs of a partition, chooses key ranges from the samples, and cuts a range out of the runs. */
public final class KeyRanges {
    /** The least map output that is worth a reduce task of its own. */
    public static final String MIN_BYTES_SETTING = "cordon.reduce.min-range-bytes";

    private static final long DEFAULT_MIN_BYTES = 4 << 20;
    private static final int SAMPLES_PER_RANGE = 64;
    private static final int MAX_SAMPLES_PER_STORE = 512;
    /** Bounds the messages that carry samples and ranges. */
    /** Each sample that falls on a huge key reads it again. Fewer samples only make the ranges less even. */
    private static final int MAX_SKIPPED_KEY_BYTES = 64 << 20;

    private static final int MAX_SAMPLED_KEY_BYTES = 1024;
    /** A sample decodes part of a frame, so a small store gives few. */
    private static final int MIN_BYTES_PER_SAMPLE = 4096;
    /** Each range decodes up to two frames of each run to find its cuts, which must not outweigh its own bytes. */
    private static final int MIN_RANGE_BYTES_PER_RUN = RunWriter.FRAME_TARGET_BYTES / 8;

    private record Sample(ShuffleKey key, EntryRef entry, KeyOrder.SortKey sortKey, double byteCount) {}

    private KeyRanges() {}

    /** Whether {@code query} starts at the first record of partition 0, and so carries what a job has only once. */
    public static boolean isFirstRange(PartitionQuery query) {
        return query.getPartition() == 0 && !query.getRange().hasLower();
    }

    /** Returns how many keys to ask of each of {@code storeCount} stores. */
    public static int getSampleCount(int maxRangeCount, int storeCount) {
        return Math.min(
                MAX_SAMPLES_PER_STORE, Math.ceilDiv(SAMPLES_PER_RANGE * maxRangeCount, Math.max(1, storeCount)));
    }

    /**
     * Returns adjacent ranges of about equal size, in key order, that cover the partition that {@code layouts} sample.
     * A partition that is not worth splitting is one range.
     */
    public static List<KeyRange> chooseRanges(List<PartitionLayout> layouts, int maxRangeCount, LoadedJob job) {
        long byteCount =
                layouts.stream().mapToLong(PartitionLayout::getByteCount).sum();
        long runCount = layouts.stream().mapToLong(PartitionLayout::getRunCount).sum();
        long minBytes = Math.max(
                job.configuration().getLongBytes(MIN_BYTES_SETTING, DEFAULT_MIN_BYTES),
                Math.max(1, runCount) * MIN_RANGE_BYTES_PER_RUN);
        int rangeCount = Math.clamp(byteCount / minBytes, 1, maxRangeCount);
        if (rangeCount == 1) {
            return List.of(KeyRange.getDefaultInstance());
        }
        JobConf configuration = JobClassLoaders.createReduceConfiguration(job);
        try {
            return divideSamples(layouts, rangeCount, new KeyOrder(configuration));
        } finally {
            JobClassLoaders.releaseLoader(configuration);
        }
    }

    private static List<KeyRange> divideSamples(List<PartitionLayout> layouts, int rangeCount, KeyOrder order) {
        List<Sample> samples = new ArrayList<>();
        for (PartitionLayout layout : layouts) {
            for (ShuffleKey key : layout.getSamplesList()) {
                EntryRef entry = EntryRef.fromMessage(key);
                double byteCount = (double) layout.getByteCount() / layout.getSamplesCount();
                samples.add(new Sample(key, entry, order.createSortKey().set(entry), byteCount));
            }
        }
        samples.sort((first, second) -> order.compare(first.sortKey(), second.sortKey()));
        double remainingBytes = samples.stream().mapToDouble(Sample::byteCount).sum();
        double rangeBytes = 0;
        List<KeyRange> ranges = new ArrayList<>();
        KeyRange.Builder range = KeyRange.newBuilder();
        for (int index = 0; index < samples.size(); index++) {
            Sample sample = samples.get(index);
            int remainingCount = rangeCount - ranges.size();
            if (index > 0
                    && remainingCount > 1
                    && rangeBytes >= remainingBytes / remainingCount
                    && order.createBoundary(sample.entry())
                            .isPrecededBy(
                                    samples.get(index - 1).entry(),
                                    samples.get(index - 1).sortKey())) {
                ranges.add(range.setUpper(sample.key())
                        .setEstimatedBytes((long) rangeBytes)
                        .build());
                range = KeyRange.newBuilder().setLower(sample.key());
                remainingBytes -= rangeBytes;
                rangeBytes = 0;
            }
            rangeBytes += sample.byteCount();
        }
        ranges.add(range.setEstimatedBytes((long) rangeBytes).build());
        return ranges;
    }

    static void addSamples(List<IndexedRun> runs, int maxCount, KeyOrder order, PartitionLayout.Builder layout)
            throws IOException {
        long byteCount = runs.stream().mapToLong(IndexedRun::getLength).sum();
        layout.setRunCount(runs.size());
        long sampleCount = Math.min(maxCount, Math.ceilDiv(byteCount, MIN_BYTES_PER_SAMPLE));
        int runIndex = 0;
        long runStart = 0;
        long skippedBytes = 0;
        for (int index = 0; index < sampleCount && skippedBytes < MAX_SKIPPED_KEY_BYTES; index++) {
            // With one phase in every interval, runs of equal length would all be sampled at the same keys.
            double phase = index * (Math.sqrt(5) - 1) / 2 % 1;
            long offset = Math.min(byteCount - 1, (long) ((index + phase) * byteCount / sampleCount));
            while (offset >= runStart + runs.get(runIndex).getLength()) {
                runStart += runs.get(runIndex++).getLength();
            }
            ShuffleKey key = runs.get(runIndex).readKey(offset - runStart, order);
            if (key.getData().size() <= MAX_SAMPLED_KEY_BYTES) {
                layout.addSamples(key);
            } else {
                skippedBytes += key.getData().size();
            }
        }
    }

    /** Writes the part of each run that is in {@code range}, and then the least key that follows any of them. */
    static void writeRange(
            List<IndexedRun> runs,
            KeyRange range,
            KeyOrder order,
            DataOutputStream output,
            PartitionLayout.Builder layout)
            throws IOException {
        KeyOrder.Boundary lower =
                range.hasLower() ? order.createBoundary(EntryRef.fromMessage(range.getLower())) : null;
        KeyOrder.Boundary upper =
                range.hasUpper() ? order.createBoundary(EntryRef.fromMessage(range.getUpper())) : null;
        List<ShuffleKey> nextKeys = new ArrayList<>();
        output.writeLong(runs.size());
        for (IndexedRun run : runs) {
            IndexedRun.Cut start = lower == null ? run.getStart() : run.findCut(order, lower);
            IndexedRun.Cut end = upper == null ? run.getEnd() : run.findCut(order, upper);
            run.writeRange(start, end, order, output);
            layout.setStartOffsetSum(layout.getStartOffsetSum() + run.getOffset(start))
                    .setEndOffsetSum(layout.getEndOffsetSum() + run.getOffset(end));
            if (end.key() != null) {
                nextKeys.add(Objects.requireNonNull(end.key()));
            }
        }
        if (!nextKeys.isEmpty()) {
            findLeastKey(nextKeys, order).writeDelimitedTo(output);
        }
    }

    static ShuffleKey findLeastKey(List<ShuffleKey> keys, KeyOrder order) {
        KeyOrder.SortKey left = order.createSortKey();
        KeyOrder.SortKey right = order.createSortKey();
        return keys.stream()
                .min((first, second) ->
                        order.compare(left.set(EntryRef.fromMessage(first)), right.set(EntryRef.fromMessage(second))))
                .orElseThrow();
    }
}
