package dev.cordon.trusted.map;

import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.HeldPartial;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.shuffle.OrderedShuffle;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.PrintedOutput;
import dev.cordon.trusted.job.ReplayStage;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.WorkerJob;
import dev.cordon.trusted.store.MergeLog;
import dev.cordon.trusted.store.Store;
import java.io.IOException;
import java.util.Objects;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.jspecify.annotations.Nullable;

/** Takes one slice of a map task into its store, and decides its outcome once. Thread-safe. */
final class SliceWriter {
    private final Task task;
    private final JobSlice slice;
    private final @Nullable WorkerJob job;
    private @Nullable Store store;
    private final SliceOutcome.Builder mergeFields = SliceOutcome.newBuilder();
    private boolean opened;
    private @Nullable SliceOutcome outcome;

    /** {@code job} is null when it was released before the task arrived. */
    SliceWriter(Task task, JobSlice slice, @Nullable WorkerJob job) {
        this.task = task;
        this.slice = slice;
        this.job = job;
    }

    JobSlice getSlice() {
        return slice;
    }

    WorkerJob getJob() {
        if (job == null) {
            throw TaskException.forCancellation();
        }
        return job;
    }

    /** Returns whether the slice has to be mapped; it is not when it has failed, or when the store holds it. */
    synchronized boolean begin() {
        if (outcome == null) {
            store = getJob().openStore(slice);
            if (store.containsSlice(slice.getSliceIndex())) {
                outcome = SliceOutcome.getDefaultInstance();
            }
        }
        return outcome == null;
    }

    /** From this call on, a failure of the slice discards the store. */
    Shuffle.MapOutputBuffer openBuffer(Shuffle shuffle) throws IOException {
        Shuffle.MapOutputBuffer buffer = Objects.requireNonNull(store).getBuffer(shuffle);
        openSlice();
        return buffer;
    }

    /** Adds a block's output, of which {@code partial} holds the part that was not mapped into {@code remainder}. */
    void addBlock(
            JobResources resources,
            Shuffle.@Nullable Partial partial,
            EmissionBatch remainder,
            BlockContext location,
            MapSummary summary)
            throws IOException {
        PrintedOutput printed = resources.findPrintedOutput();
        if (resources.findReplay() instanceof ReplayStage replay) {
            EmissionBatch trace = partial == null ? remainder : OrderedShuffle.mergeParts(partial, remainder);
            openBuffer(replay.getTraceShuffle())
                    .addBatch(slice.getSliceIndex(), ReplayStage.packTrace(trace, location, summary));
            // The trace is no output of the job.
            summary.counters().getCounter(TaskCounter.MAP_OUTPUT_RECORDS).increment(-trace.getSize());
        } else if (printed != null) {
            EmissionBatch lines = printed.assignSplits(partial, remainder, location, summary);
            openBuffer(printed.getShuffle()).addBatch(slice.getSliceIndex(), lines);
        } else if (partial != null) {
            openBuffer(resources.getRuntime().getShuffle()).addPartial(slice.getSliceIndex(), partial, remainder);
        } else {
            openBuffer(resources.getRuntime().getShuffle()).addBatch(slice.getSliceIndex(), remainder);
        }
    }

    synchronized void describeReuse(String untrustedWorkerId) {
        mergeFields.setReusedWorkerId(untrustedWorkerId);
    }

    /** Opens the slice, as {@link #openBuffer} does. */
    synchronized MergeLog openMergeLog() {
        openSlice();
        return Objects.requireNonNull(store).getMergeLog();
    }

    /** Says that the untrusted pool holds the slice's partial, which any failure from now on rejects. */
    synchronized void expectHeldPartial() {
        mergeFields.setRejectedHeldPartial(true);
    }

    synchronized void addHeldPartial(HeldPartial held) {
        openMergeLog().addHeldPartial(held);
        mergeFields.setHeldPartial(held);
    }

    synchronized void setUncombinedCount(int emissionCount) {
        mergeFields.setUncombinedCount(emissionCount);
    }

    synchronized void describeRange(long checksum, boolean verified) {
        mergeFields.setRangeChecksum(checksum).setRangeVerified(verified);
    }

    synchronized void commit(Store.SliceResult result, long verificationCpuNanos) {
        openSlice();
        Objects.requireNonNull(store).commitSlice(slice.getSliceIndex(), result);
        outcome = mergeFields
                .clearRejectedHeldPartial()
                .setStatistics(result.statistics())
                .setStoreBytes(store.estimateBytes())
                .setVerificationCpuNanos(verificationCpuNanos)
                .build();
    }

    /** Has no effect once the outcome is decided. */
    synchronized void fail(Throwable error) {
        if (outcome == null) {
            TaskException classified = TaskException.classify(error, FailureKind.FAILURE_KIND_TRANSIENT);
            boolean rejects = mergeFields.getRejectedHeldPartial()
                    && classified.getFailure().getKind() != FailureKind.FAILURE_KIND_TRANSIENT;
            if (rejects) {
                Objects.requireNonNull(store).getMergeLog().recordRejection();
            }
            outcome = SliceOutcome.newBuilder()
                    .setRejectedHeldPartial(rejects)
                    .setFailure(
                            (opened ? Objects.requireNonNull(store).abortSlice(classified) : classified).getFailure())
                    .build();
        }
    }

    synchronized boolean hasOutcome() {
        return outcome != null;
    }

    synchronized SliceOutcome getOutcome() {
        return Objects.requireNonNull(outcome);
    }

    private synchronized void openSlice() {
        if (outcome != null) {
            throw TaskException.forCancellation();
        }
        if (!opened) {
            Objects.requireNonNull(store).openSlice(slice.getSliceIndex(), task::throwIfCancelled);
            opened = true;
        }
    }
}
