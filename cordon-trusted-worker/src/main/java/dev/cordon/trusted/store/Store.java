package dev.cordon.trusted.store;

import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.SliceDigests;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.protocol.shuffle.SliceDigest;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.MapOutputSummary;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.shuffle.KeyRanges;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.SpillSpace;
import dev.cordon.trusted.TaskException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's map output for one job, with the slices that it covers. A slice is <em>open</em> from its first write to
 * its commit. A store is readable only while no slice is open, and is discarded when an open slice fails, so a reader
 * never sees part of a slice. Thread-safe.
 */
public final class Store {
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);
    private static final Duration OPEN_SLICE_TIMEOUT = Duration.ofSeconds(1);

    private final StoreReference reference;
    private final StoreKind kind;
    private final SpillSpace spillSpace;
    private final RoaringBitmap coverage = new RoaringBitmap();
    private final RoaringBitmap openSlices = new RoaringBitmap();
    private final TaskCounters counters = new TaskCounters();
    private final List<FileEntry> files = new ArrayList<>();
    private final Set<String> untrustedWorkerIds = new TreeSet<>();
    private final MapStatistics.Builder statistics = MapStatistics.newBuilder();
    private final MergeLog mergeLog = new MergeLog();
    private Shuffle.@Nullable MapOutputBuffer buffer;
    private SliceDigest coverageDigest = SliceDigests.EMPTY;
    private long openedSliceCount;
    private boolean discarded;

    /** What a slice adds beside its emissions. {@code untrustedWorkerId} is empty when it was mapped inside. */
    public record SliceResult(
            TaskCounters counters, List<FileEntry> files, MapStatistics statistics, String untrustedWorkerId) {}

    Store(StoreReference reference, StoreKind kind, SpillSpace spillSpace) {
        this.kind = kind;
        this.reference = reference;
        this.spillSpace = spillSpace;
    }

    public StoreReference getReference() {
        return reference;
    }

    public StoreKind getKind() {
        return kind;
    }

    public MergeLog getMergeLog() {
        return mergeLog;
    }

    public synchronized boolean containsSlice(int sliceIndex) {
        throwIfDiscarded();
        return coverage.contains(sliceIndex);
    }

    /** Creating the buffer may run job code, so it happens outside the monitor. */
    public Shuffle.MapOutputBuffer getBuffer(Shuffle shuffle) throws IOException {
        synchronized (this) {
            throwIfDiscarded();
            if (buffer != null) {
                return buffer;
            }
        }
        Shuffle.MapOutputBuffer created = shuffle.createBuffer(spillSpace);
        synchronized (this) {
            if (buffer == null && !discarded) {
                buffer = created;
                return created;
            }
        }
        created.close();
        return getBuffer(shuffle);
    }

    /** The caller must then commit the slice or discard the store. A cancelled task can open no slice. */
    public synchronized void openSlice(int sliceIndex, Runnable cancellationCheck) {
        cancellationCheck.run();
        if (containsSlice(sliceIndex) || !openSlices.checkedAdd(sliceIndex)) {
            throw new TaskException(FailureKind.FAILURE_KIND_TRANSIENT, "Another task adds slice " + sliceIndex);
        }
        openedSliceCount++;
    }

    public synchronized void commitSlice(int sliceIndex, SliceResult result) {
        throwIfDiscarded();
        CounterValues.addAll(counters, result.counters());
        files.addAll(result.files());
        if (!result.untrustedWorkerId().isEmpty()) {
            untrustedWorkerIds.add(result.untrustedWorkerId());
        }
        MapStatistics added = result.statistics();
        statistics
                .setRowsMappedUntrusted(statistics.getRowsMappedUntrusted() + added.getRowsMappedUntrusted())
                .setRowsMappedTrusted(statistics.getRowsMappedTrusted() + added.getRowsMappedTrusted())
                .setRowsReused(statistics.getRowsReused() + added.getRowsReused())
                .setRowsDeferred(statistics.getRowsDeferred() + added.getRowsDeferred())
                .setCpuNanos(statistics.getCpuNanos() + added.getCpuNanos());
        coverage.add(sliceIndex);
        coverageDigest = SliceDigests.add(coverageDigest, SliceDigests.ofSlices(sliceIndex));
        openSlices.remove(sliceIndex);
        notifyAll();
    }

    /** See {@link Shuffle.MapOutputBuffer#estimateBytes}. */
    public synchronized long estimateBytes() {
        return buffer == null ? 0 : buffer.estimateBytes();
    }

    /** Discards the store after {@code error} in an open slice, and returns the failure to report. */
    public TaskException abortSlice(TaskException error) {
        discard();
        return switch (error.getFailure().getKind()) {
            case FAILURE_KIND_JOB -> error.getFailure().getMaxAttemptCount() > 1 ? addLostStore(error) : error;
            case FAILURE_KIND_COMBINER_REJECTED, FAILURE_KIND_NEEDS_SPLITS -> error;
            case FAILURE_KIND_OUT_OF_MEMORY, FAILURE_KIND_NEEDS_PROCESS -> addLostStore(error);
            default ->
                new TaskException(
                        TaskException.forLostStores(error.getFailure().getMessage(), List.of(reference))
                                .getFailure()
                                .toBuilder()
                                .setMayBePermanent(error.getFailure().getMayBePermanent())
                                .setExhaustsSpillDisk(error.getFailure().getExhaustsSpillDisk())
                                .build());
        };
    }

    private TaskException addLostStore(TaskException error) {
        return new TaskException(
                error.getFailure().toBuilder().addLostStores(reference).build());
    }

    /** Writes what {@code query} selects, and returns a summary that describes exactly what was written. */
    public MapOutputSummary.Builder writePartition(@Nullable Shuffle shuffle, PartitionQuery query, OutputStream output)
            throws IOException, InterruptedException {
        MapOutputSummary.Builder summary = MapOutputSummary.newBuilder();
        long expectedOpenedSliceCount;
        synchronized (this) {
            expectedOpenedSliceCount = waitForOpenSlices() ? openedSliceCount : -1;
            throwIfChanged(expectedOpenedSliceCount);
            summary.setSlices(coverageDigest).setMerge(mergeLog.describeCoverage());
            if (query.getListsSlices()) {
                summary.setCoverage(Bitmaps.encode(coverage));
            }
            if (KeyRanges.isFirstRange(query)) {
                summary.addAllCounters(CounterValues.toMessages(counters));
            }
            if (KeyRanges.isFirstRange(query) || (!query.hasRange() && query.getSampleCount() == 0)) {
                summary.addAllFiles(files);
            }
        }
        if (shuffle != null) {
            summary.setLayout(getBuffer(shuffle).writePartition(query, output));
        }
        throwIfChanged(expectedOpenedSliceCount);
        return summary;
    }

    /** After all tasks are cancelled: describes the store, or returns null when it may hold part of a slice. */
    public synchronized StoreState.@Nullable Builder describeIfIntact() throws InterruptedException {
        if (!waitForOpenSlices() || discarded) {
            return null;
        }
        return mergeLog.describeState()
                .setJobId(reference.getJobId())
                .setStoreId(reference.getStoreId())
                .setCoverage(Bitmaps.encode(coverage))
                .setStatistics(statistics)
                .setStoreBytes(estimateBytes())
                .addAllUntrustedWorkerIds(untrustedWorkerIds);
    }

    /** Returns at once: closing the buffer may have to wait for job code that runs in it. */
    synchronized void discard() {
        discarded = true;
        notifyAll();
        Shuffle.MapOutputBuffer closed = buffer;
        buffer = null;
        if (closed != null) {
            Thread.startVirtualThread(() -> {
                try {
                    closed.close();
                } catch (IOException e) {
                    LOG.warn("Cannot close store {} of job {}", reference.getStoreId(), reference.getJobId(), e);
                }
            });
        }
    }

    private boolean waitForOpenSlices() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + OPEN_SLICE_TIMEOUT.toNanos();
        while (!openSlices.isEmpty() && !discarded && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        return openSlices.isEmpty();
    }

    private synchronized void throwIfChanged(long expectedOpenedSliceCount) {
        throwIfDiscarded();
        if (openedSliceCount != expectedOpenedSliceCount) {
            throw new TaskException(FailureKind.FAILURE_KIND_TRANSIENT, "The store is being written");
        }
    }

    private void throwIfDiscarded() {
        if (discarded) {
            throw TaskException.forLostStores("Store " + reference.getStoreId() + " was dropped", List.of(reference));
        }
    }
}
