package dev.cordon.untrusted.member;

import dev.cordon.format.BlockView;
import dev.cordon.format.CorruptBlockException;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.protocol.group.AttemptFinished;
import dev.cordon.protocol.link.LinkLimits;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import dev.cordon.protocol.untrusted.UntrustedTaskResult;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.combine.HeldPartials;
import dev.cordon.runtime.combine.PartialReceipt;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs attempts on the map threads in order of arrival. What job code throws is never logged or returned. */
final class TaskRunner implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);
    private static final SanitizedMapResult FAILED =
            SanitizedMapResult.newBuilder().setFailed(true).build();
    /** A job that takes longer for one block fails all its blocks on this worker. */
    private static final Duration SLICE_TIMEOUT = Duration.ofMinutes(10);
    /** Stopping a slice discards its job's compiled code, so a cancelled attempt may first finish the slice. */
    private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(5);

    /** One attempt at a task. */
    static final class Execution {
        private final long attemptId;
        private final UntrustedTask task;
        private final Map<Long, JobHandle> jobs;
        private final Consumer<AttemptFinished> onFinished;
        private final CompletableFuture<Boolean> blockPresent;
        private volatile long cancelledNanos;
        private volatile boolean cancelled;
        private volatile @Nullable RunningSlice slice;

        Execution(
                long attemptId,
                UntrustedTask task,
                Map<Long, JobHandle> jobs,
                CompletableFuture<Boolean> blockPresent,
                Consumer<AttemptFinished> onFinished) {
            this.attemptId = attemptId;
            this.task = task;
            this.jobs = jobs;
            this.blockPresent = blockPresent.exceptionally(_ -> false);
            this.onFinished = onFinished;
        }

        void cancel() {
            cancelledNanos = System.nanoTime();
            cancelled = true;
            blockPresent.complete(false);
        }
    }

    private record RunningSlice(JobHandle job, long startNanos) {}

    private final BlockStore store;
    private final ExecutorService threads;
    private final Set<Execution> running = ConcurrentHashMap.newKeySet();

    TaskRunner(BlockStore store, int threadCount) {
        this.store = store;
        this.threads = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().name("map-", 0).factory());
    }

    void submit(Execution execution) {
        threads.execute(() -> {
            AttemptFinished.Builder finished = AttemptFinished.newBuilder().setAttemptId(execution.attemptId);
            running.add(execution);
            try {
                UntrustedTaskResult result =
                        execution.blockPresent.join() && !execution.cancelled ? mapBlock(execution) : null;
                if (result != null) {
                    finished.setResult(result);
                }
            } finally {
                running.remove(execution);
                if (!execution.cancelled) {
                    execution.onFinished.accept(finished.build());
                }
            }
        });
    }

    /** Stops job code that has exceeded a timeout. */
    void enforceTimeouts() {
        long nowNanos = System.nanoTime();
        for (Execution execution : running) {
            RunningSlice slice = execution.slice;
            if (slice == null) {
                continue;
            }
            if (nowNanos - slice.startNanos > SLICE_TIMEOUT.toNanos()) {
                slice.job.release();
            } else if (execution.cancelled && nowNanos - execution.cancelledNanos > CANCELLATION_TIMEOUT.toNanos()) {
                execution.slice = null;
                slice.job.unload();
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private @Nullable UntrustedTaskResult mapBlock(Execution execution) {
        String blockId = execution.task.getSanitizedId();
        UntrustedTaskResult.Builder result = UntrustedTaskResult.newBuilder().setTaskId(execution.task.getTaskId());
        try (Arena arena = Arena.ofConfined()) {
            BlockView block = SanitizedBlock.open(store.mapBlock(blockId, arena));
            long remainingBytes = LinkLimits.MAX_RESULT_BYTES;
            boolean mayBeCorrupt = false;
            for (UntrustedJobSlice slice : execution.task.getJobsList()) {
                if (execution.cancelled) {
                    return null;
                }
                SanitizedMapResult mapped = mapSlice(execution, block, slice);
                if (mapped == null || getPayloadBytes(mapped) > remainingBytes) {
                    result.addResults(FAILED);
                } else if (slice.getMaxResultBytes() > 0 && getPayloadBytes(mapped) > slice.getMaxResultBytes()) {
                    result.addResults(FAILED.toBuilder()
                            .setCpuMicros(mapped.getCpuMicros())
                            .setOversizeBytes(getPayloadBytes(mapped)));
                } else {
                    result.addResults(mapped);
                    remainingBytes -= getPayloadBytes(mapped);
                    mayBeCorrupt |= mapped.getFailed();
                }
            }
            // A column's checksum fails inside the job that reads it, so a job failure may be the replica's fault.
            return mayBeCorrupt && !store.verifyBlock(blockId) ? null : result.build();
        } catch (IOException | CorruptBlockException e) {
            LOGGER.warn("Block {} could not be read: {}", blockId, e.getClass().getSimpleName());
            store.verifyBlock(blockId);
            return null;
        }
    }

    private static long getPayloadBytes(SanitizedMapResult result) {
        return (long) result.getPartial().size() + result.getResidue().size();
    }

    /** Replaces a partial that the task asks this worker to hold with its receipt. */
    private static SanitizedMapResult holdPartial(
            MapJob job, long taskId, UntrustedJobSlice slice, SanitizedMapResult result)
            throws UnusableResultException {
        HeldPartials held = slice.getMinHeldBytes() > 0 && result.getPartial().size() >= slice.getMinHeldBytes()
                ? job.findHeldPartials()
                : null;
        PartialReceipt receipt =
                held == null ? null : held.addPartial(taskId, slice.getSliceIndex(), result.getPartial());
        return receipt == null
                ? result
                : result.toBuilder().setPartial(receipt.encode()).build();
    }

    /** Returns null when the job was released. */
    private static @Nullable SanitizedMapResult mapSlice(
            Execution execution, BlockView block, UntrustedJobSlice slice) {
        JobHandle handle = execution.jobs.get(slice.getJobId());
        if (handle == null) {
            return null;
        }
        execution.slice = new RunningSlice(handle, System.nanoTime());
        try {
            MapJob job = handle.load();
            return job == null
                    ? null
                    : holdPartial(job, execution.task.getTaskId(), slice, job.mapBlock(block, slice.getSliceIndex()));
        } catch (Throwable _) {
            LOGGER.info("Job {} failed in task {}", slice.getJobId(), execution.task.getTaskId());
            return FAILED;
        } finally {
            execution.slice = null;
        }
    }
}
