package dev.cordon.trusted.reduce;

import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.SliceDigests;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.shuffle.PartitionLayout;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.protocol.shuffle.SliceDigest;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.FetchMapOutputRequest;
import dev.cordon.protocol.task.MapOutputSummary;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.shuffle.ByteLog;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.store.CounterValues;
import dev.cordon.trusted.store.MergeCoverageCheck;
import io.grpc.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.hadoop.io.IOUtils;
import org.roaringbitmap.RoaringBitmap;

/** A task's local copy of one partition from every store. */
public final class FetchedPartition implements AutoCloseable {
    private static final Duration CANCELLATION_POLL_INTERVAL = Duration.ofMillis(50);

    /** Each call may buffer a flow-control window of 4 MiB, and all of them together take a sixteenth of the heap. */
    private static final int MAX_CONCURRENT_CALLS =
            Math.clamp(Runtime.getRuntime().maxMemory() >> 26, 4, 128);

    private final TaskServices services;
    private final MapOutputEndpoint localStores;
    private final List<ByteLog> logs = new ArrayList<>();
    private final List<ByteLog.Range> ranges = new ArrayList<>();
    private final List<PartitionLayout> layouts = new ArrayList<>();
    private final TaskCounters counters = new TaskCounters();
    private final List<FileEntry> files = new ArrayList<>();
    private long cpuNanos;

    public FetchedPartition(TaskServices services, MapOutputEndpoint localStores) {
        this.services = services;
        this.localStores = localStores;
    }

    /** Fails with STORE_LOST unless the stores' coverage holds each slice exactly once. */
    public void fetchStores(ReduceTask message, PartitionQuery query, Task task) throws IOException {
        SliceDigest expected = SliceDigests.ofRange(0, message.getSliceCount());
        List<StoreFetch> fetches = runFetches(message, query, task);
        if (fetches.stream().noneMatch(fetch -> fetch.getSummary().hasFailure())
                && !sumDigests(fetches).equals(expected)) {
            // Only the bitmaps show which store repeats a slice.
            close();
            logs.clear();
            fetches = runFetches(message, query.toBuilder().setListsSlices(true).build(), task);
        }
        acceptFetches(fetches);
        SliceDigest actual = sumDigests(fetches);
        if (!actual.equals(expected)) {
            throw TaskException.forLostStores(
                    "The stores hold " + actual.getCount() + " of " + message.getSliceCount() + " slices",
                    message.getStoresList());
        }
        MergeCoverageCheck merge = new MergeCoverageCheck();
        fetches.forEach(fetch -> merge.add(fetch.getSummary().getMerge()));
        if (!merge.isExact()) {
            throw TaskException.forLostStores(
                    "The stores do not supply each held partial exactly once", message.getStoresList());
        }
    }

    /** Fetches from the stores that {@link TraceLocating} has found. Fails with STORE_LOST unless they supply {@code expectedBytes}. */
    public void fetchLocatedStores(ReduceTask message, PartitionQuery query, long expectedBytes, Task task) {
        acceptFetches(runFetches(message, query, task));
        long byteCount = sumLayouts(PartitionLayout::getByteCount);
        if (byteCount != expectedBytes) {
            throw TaskException.forLostStores(
                    "The stores hold " + byteCount + " of the partition's " + expectedBytes + " bytes",
                    message.getStoresList());
        }
    }

    private void acceptFetches(List<StoreFetch> fetches) {
        RoaringBitmap covered = new RoaringBitmap();
        List<StoreReference> lostStores = new ArrayList<>();
        List<String> unreachableIds = new ArrayList<>();
        for (StoreFetch fetch : fetches) {
            StoreReference store = fetch.getStore();
            MapOutputSummary summary = fetch.getSummary();
            if (summary.hasFailure()) {
                unreachableIds.addAll(summary.getFailure().getUnreachableWorkerIdsList());
                lostStores.add(store);
                continue;
            }
            RoaringBitmap coverage = Bitmaps.decode(summary.getCoverage());
            if (RoaringBitmap.intersects(covered, coverage)) {
                lostStores.add(store);
                continue;
            }
            covered.or(coverage);
            ranges.add(fetch.getData());
            layouts.add(summary.getLayout());
            CounterValues.addAll(counters, CounterValues.fromMessages(summary.getCountersList()));
            files.addAll(summary.getFilesList());
            cpuNanos += summary.getCpuNanos();
        }
        if (!lostStores.isEmpty()) {
            throw new TaskException(
                    TaskException.forLostStores("A store is unreachable, missing or repeats a slice", lostStores)
                            .getFailure()
                            .toBuilder()
                            .addAllUnreachableWorkerIds(unreachableIds)
                            .build());
        }
    }

    private static SliceDigest sumDigests(List<StoreFetch> fetches) {
        return fetches.stream()
                .map(fetch -> fetch.getSummary().getSlices())
                .reduce(SliceDigests.EMPTY, SliceDigests::add);
    }

    public List<ByteLog.Range> listMapOutputs() {
        return ranges;
    }

    /** One for each store, in the message's order. */
    List<PartitionLayout> listLayouts() {
        return layouts;
    }

    /** Adds the sums of the stores' layouts to {@code finished}. */
    void describeLayouts(ReduceFinished.Builder finished) {
        int partitionCount = layouts.stream()
                .mapToInt(PartitionLayout::getPartitionBytesCount)
                .min()
                .orElse(0);
        IntStream.range(0, partitionCount)
                .forEach(index -> finished.addPartitionBytes(sumLayouts(layout -> layout.getPartitionBytes(index))));
        finished.setStartOffsetSum(sumLayouts(PartitionLayout::getStartOffsetSum))
                .setEndOffsetSum(sumLayouts(PartitionLayout::getEndOffsetSum));
    }

    /** The counters of the map stage; empty except in the first range of partition 0. */
    public TaskCounters getCounters() {
        return counters;
    }

    /** The files of the map stage; empty in a key range, except the first of partition 0. */
    List<FileEntry> getFiles() {
        return files;
    }

    public long getCpuNanos() {
        return cpuNanos;
    }

    @Override
    public void close() {
        logs.forEach(IOUtils::closeStream);
    }

    /** Returns a finished fetch for each store, in the message's order. Any failure but STORE_LOST is thrown. */
    private List<StoreFetch> runFetches(ReduceTask message, PartitionQuery query, Task task) {
        BlockingQueue<StoreFetch> finished = new LinkedBlockingQueue<>();
        List<StoreFetch> fetches = new ArrayList<>();
        for (StoreReference store : message.getStoresList()) {
            logs.add(new ByteLog(services.spillSpace()));
            FetchMapOutputRequest request = FetchMapOutputRequest.newBuilder()
                    .setStore(store)
                    .setQuery(query)
                    .build();
            fetches.add(new StoreFetch(request, logs.getLast(), finished::add));
        }
        List<StoreFetch> unstarted = new ArrayList<>(fetches);
        unstarted.removeIf(this::isLocal);
        // A store sorts its last records for its first reader, so the tasks of one job start with different stores.
        Collections.shuffle(unstarted);
        // Closing the context cancels the calls that are left after a failure.
        try (Context.CancellableContext calls = Context.current().withCancellation()) {
            for (int count = 0; count < MAX_CONCURRENT_CALLS; count++) {
                startNextCall(unstarted, calls);
            }
            fetches.stream().filter(this::isLocal).forEach(fetch -> fetch.copyLocalStore(localStores));
            for (int count = 0; count < fetches.size(); count++) {
                MapOutputSummary summary = waitForFetch(finished, task).getSummary();
                if (summary.hasFailure() && summary.getFailure().getKind() != FailureKind.FAILURE_KIND_STORE_LOST) {
                    throw new TaskException(summary.getFailure());
                }
                startNextCall(unstarted, calls);
            }
        }
        return fetches;
    }

    private long sumLayouts(ToLongFunction<PartitionLayout> field) {
        return layouts.stream().mapToLong(field).sum();
    }

    private boolean isLocal(StoreFetch fetch) {
        return fetch.getStore().getWorkerId().equals(services.workerId()) && localStores.holdsStore(fetch.getStore());
    }

    private void startNextCall(List<StoreFetch> unstarted, Context calls) {
        if (!unstarted.isEmpty()) {
            StoreFetch fetch = unstarted.removeLast();
            calls.run(() -> fetch.startCall(
                    services.transport().getChannel(fetch.getStore().getWorkerId())));
        }
    }

    /** A paused peer never answers; the coordinator then ends its session and cancels the task. */
    private static StoreFetch waitForFetch(BlockingQueue<StoreFetch> finished, Task task) {
        try {
            StoreFetch fetch = null;
            while (fetch == null) {
                task.throwIfCancelled();
                fetch = finished.poll(CANCELLATION_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            }
            return fetch;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw TaskException.forCancellation();
        }
    }
}
