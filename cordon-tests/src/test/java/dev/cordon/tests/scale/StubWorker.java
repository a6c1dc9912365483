package dev.cordon.tests.scale;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.CacheNames;
import dev.cordon.protocol.ProtocolVersion;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.WriteBlobRequest;
import dev.cordon.protocol.blob.WriteBlobResponse;
import dev.cordon.protocol.catalog.BlobIds;
import dev.cordon.protocol.catalog.Blocks;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.GetJobInputsRequest;
import dev.cordon.protocol.catalog.ListAssignedBlocksRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.catalog.WorkerHeartbeat;
import dev.cordon.protocol.catalog.WorkerHeartbeatResponse;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.Heartbeat;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapRange;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.PlanFinished;
import dev.cordon.protocol.task.PlanTask;
import dev.cordon.protocol.task.RangeFinished;
import dev.cordon.protocol.task.RangeJob;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.TaskServiceGrpc;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.task.WorkerHello;
import dev.cordon.protocol.transport.CoordinatorCaller;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.protocol.untrusted.MapperTraits;
import io.grpc.Channel;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;

/** A trusted worker that makes all of a real one's calls to the coordinator leader, but stores and computes nothing. */
final class StubWorker extends BlobServiceGrpc.BlobServiceImplBase {
    private static final long MAX_LISTING_DELAY_MILLIS = 120_000;
    private static final int PARTITION_COUNT = 4;

    final AtomicInteger listingCount = new AtomicInteger();
    /** Set when a map task arrives. */
    final AtomicBoolean isWorking = new AtomicBoolean();

    /** {@code plan} is null unless it is a main store. */
    private static final class Store {
        final long jobId;
        final StubNight.Job job;
        final BitSet cachedEntries;
        final JobPlan plan;
        int[] slices = {};
        int sliceCount;

        Store(long jobId, StubNight.Job job, BitSet cachedEntries, JobPlan plan) {
            this.jobId = jobId;
            this.job = job;
            this.cachedEntries = cachedEntries;
            this.plan = plan;
        }

        void addSlice(int slice) {
            slices = Ints.ensureCapacity(slices, sliceCount + 1, sliceCount / 4 + 16);
            slices[sliceCount++] = slice;
        }

        int[] listSlices() {
            return Arrays.copyOf(slices, sliceCount);
        }
    }

    private volatile List<Long> knownFingerprints = List.of();
    private final Transport transport;
    private final StubNight night;
    private final ScheduledExecutorService timer;
    private final StubCache cache = new StubCache();
    private final Set<Long> plannedJobIds = ConcurrentHashMap.newKeySet();
    private final Set<String> fetchedHashes = ConcurrentHashMap.newKeySet();
    /** Guarded by this worker's monitor, as the cache is. */
    private final Map<Long, Store> storesById = new HashMap<>();

    StubWorker(Transport transport, StubNight night, ScheduledExecutorService timer) throws IOException {
        this.transport = transport;
        this.night = night;
        this.timer = timer;
        transport.startServer(List.of(GuardedService.allow(this, Role.values())));
        night.workersById.put(transport.getConfig().id(), this);
        Thread.startVirtualThread(this::runSessions);
        Thread.startVirtualThread(this::sendReplicaHeartbeats);
    }

    private synchronized int[] copyCoverage(StoreReference reference) {
        return storesById.get(reference.getStoreId()) instanceof Store store ? store.listSlices() : new int[0];
    }

    @Override
    public StreamObserver<WriteBlobRequest> writeBlob(StreamObserver<WriteBlobResponse> response) {
        return new StreamReceiver<>(_ -> {}, _ -> sendResponse(response, WriteBlobResponse.getDefaultInstance()));
    }

    @Override
    public void findMissingReplicas(Blocks request, StreamObserver<BlobIds> response) {
        sendResponse(response, BlobIds.getDefaultInstance());
    }

    private static <T> void sendResponse(StreamObserver<T> response, T value) {
        response.onNext(value);
        response.onCompleted();
    }

    private void sendReplicaHeartbeats() {
        WorkerHeartbeat heartbeat = WorkerHeartbeat.newBuilder()
                .setProtocolVersion(ProtocolVersion.CURRENT)
                .setStatus(WorkerStatus.newBuilder()
                        .setState(NodeState.NODE_STATE_UP)
                        .setUsableBytes(Long.MAX_VALUE))
                .build();
        WorkerHeartbeatResponse last = null;
        AtomicBoolean isListing = new AtomicBoolean();
        while (!timer.isShutdown()) {
            WorkerHeartbeatResponse response = call(channel -> ReplicaServiceGrpc.newBlockingStub(channel)
                    .sendHeartbeat(heartbeat.toBuilder()
                            .setIncarnationId(transport.getIncarnation().getId())
                            .build()));
            if (!response.equals(last) && isListing.compareAndSet(false, true)) {
                long delayMillis = last == null
                        ? 0
                        : ThreadLocalRandom.current().nextLong(MAX_LISTING_DELAY_MILLIS / 4, MAX_LISTING_DELAY_MILLIS);
                last = response;
                Thread.startVirtualThread(() -> {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(delayMillis));
                    call(this::listBlocks);
                    isListing.set(false);
                    listingCount.incrementAndGet();
                });
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        }
    }

    /** As {@code AssignedBlockCache} does, but the blocks of 100 workers would not fit in this process. */
    private List<Long> listBlocks(Channel channel) {
        List<Long> fingerprints = new ArrayList<>();
        ReplicaServiceGrpc.newBlockingStub(channel)
                .listAssignedBlocks(ListAssignedBlocksRequest.newBuilder()
                        .addAllKnownFingerprints(knownFingerprints)
                        .build())
                .forEachRemaining(response ->
                        response.getGroupsList().forEach(group -> fingerprints.add(group.getFingerprint())));
        knownFingerprints = fingerprints;
        return fingerprints;
    }

    private void runSessions() {
        while (!timer.isShutdown()) {
            Channel channel = transport.getCoordinator().getLeaderChannel();
            Session session = new Session(channel);
            do {
                session.send(WorkerEvent.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()));
            } while (!Uninterruptibles.awaitUninterruptibly(session.ended, Duration.ofMillis(500)));
            isWorking.set(false);
            transport.getCoordinator().reportFailure(channel);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
    }

    private <T> T call(Function<Channel, T> request) {
        try {
            return transport.getCoordinator().call(CoordinatorCaller.FAILOVER_TIMEOUT, request);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Session {
        final CountDownLatch ended = new CountDownLatch(1);
        private final StreamObserver<WorkerEvent> events;
        private final StubThreads threads = new StubThreads(StubNight.THREADS_PER_NODE, timer);
        private final Map<Long, JobPlan> plansByJob = new HashMap<>();

        Session(Channel channel) {
            events = TaskServiceGrpc.newStub(channel)
                    .openSession(new StreamReceiver<>(this::runCommand, _ -> ended.countDown()));
            WorkerHello.Builder hello = WorkerHello.newBuilder()
                    .setProtocolVersion(ProtocolVersion.CURRENT)
                    .setThreadCount(StubNight.THREADS_PER_NODE)
                    .addAllPlannedJobIds(plannedJobIds);
            synchronized (StubWorker.this) {
                cache.startSession();
                storesById.values().removeIf(store -> store.plan == null);
                storesById.forEach((storeId, store) -> hello.addStoresBuilder()
                        .setJobId(store.jobId)
                        .setStoreId(storeId)
                        .setPlan(store.plan)
                        .setCoverage(Bitmaps.encode(RoaringBitmap.bitmapOf(store.listSlices()))));
            }
            send(WorkerEvent.newBuilder().setHello(hello));
        }

        void send(WorkerEvent.Builder builder) {
            WorkerEvent event = builder.build();
            night.receivedBytes.add(event.getSerializedSize());
            night.listingBytes.add(event.getCacheListing().getSerializedSize());
            synchronized (StubWorker.this) {
                if (ended.getCount() > 0) {
                    events.onNext(event);
                }
            }
        }

        private void runCommand(WorkerCommand command) {
            night.sentBytes.add(command.getSerializedSize());
            synchronized (StubWorker.this) {
                switch (command.getCommandCase()) {
                    case PLAN -> Thread.startVirtualThread(() -> planJob(command.getPlan()));
                    case DEFINE_JOB ->
                        plansByJob.put(
                                command.getDefineJob().getJobId(),
                                command.getDefineJob().getPlan());
                    case MAP -> startMap(command.getMap());
                    case REDUCE -> timer.execute(() -> reducePartition(command.getReduce()));
                    case CACHE_LOOKUP ->
                        send(WorkerEvent.newBuilder().setCacheListing(cache.listResults(command.getCacheLookup())));
                    case MAP_RANGE -> startRange(command.getMapRange());
                    case DROP_STORE -> storesById.remove(command.getDropStore().getStoreId());
                    case RELEASE_JOB_ID -> {
                        plannedJobIds.remove(command.getReleaseJobId());
                        storesById.values().removeIf(store -> store.jobId == command.getReleaseJobId());
                    }
                    default -> {}
                }
            }
        }

        private Store openStore(long jobId, long storeId, boolean isMain) {
            return storesById.computeIfAbsent(storeId, _ -> {
                StubNight.Job job = night.getJob(jobId);
                return new Store(jobId, job, cache.getEntries(job.cacheName()), isMain ? plansByJob.get(jobId) : null);
            });
        }

        private void planJob(PlanTask task) {
            synchronized (fetchedHashes) {
                if (fetchedHashes.add(task.getSpec().getManifestHash())) {
                    GetJobInputsRequest request = GetJobInputsRequest.newBuilder()
                            .setJobId(task.getJobId())
                            .build();
                    call(channel -> Iterators.size(
                            CatalogServiceGrpc.newBlockingStub(channel).getJobManifest(request)));
                }
            }
            JobPlan plan = JobPlan.newBuilder()
                    .setBlocks(BlockPlan.getDefaultInstance())
                    .setMapperTraits(MapperTraits.newBuilder().setDeterministic(true))
                    .setPartitionCount(PARTITION_COUNT)
                    .setUntrustedCode(SealedCode.getDefaultInstance())
                    .setCacheKey(task.getSpec().getName())
                    .build();
            night.addJob(task.getJobId(), task.getSpec().getName(), CacheNames.getCacheName(plan));
            plannedJobIds.add(task.getJobId());
            send(WorkerEvent.newBuilder()
                    .setPlanFinished(PlanFinished.newBuilder()
                            .setTaskId(task.getTaskId())
                            .setPlan(plan)));
        }

        private void startMap(MapTask task) {
            MapFinished.Builder finished = MapFinished.newBuilder().setTaskId(task.getTaskId());
            int entry = cache.findEntry(task.getBlock());
            List<Store> stores = new ArrayList<>();
            long taskNanos = 0;
            int reusedCount = 0;
            for (JobSlice slice : task.getJobsList()) {
                Store store = openStore(
                        slice.getJobId(), slice.getStoreId(), slice.getStoreKind() == StoreKind.STORE_KIND_MAIN);
                stores.add(store);
                SliceOutcome.Builder outcome = SliceOutcome.newBuilder();
                MapStatistics.Builder statistics = MapStatistics.newBuilder();
                int rowCount = task.getBlock().getRowCount();
                if (task.hasUntrustedResult()) {
                    outcome.setVerificationCpuNanos(slice.getVerify() ? store.job.mapNanos() : 0);
                    statistics
                            .setRowsMappedUntrusted(rowCount)
                            .setCpuNanos(store.job.completionNanos() + outcome.getVerificationCpuNanos());
                } else if (store.cachedEntries.get(entry)) {
                    reusedCount++;
                    outcome.setReusedWorkerId(getReusedWorkerId(slice.getSliceIndex()));
                    statistics.setRowsReused(rowCount).setCpuNanos(StubNight.REUSE_NANOS);
                } else {
                    statistics.setRowsMappedTrusted(rowCount).setCpuNanos(store.job.mapNanos());
                }
                taskNanos += statistics.getCpuNanos();
                finished.addOutcomes(outcome.setStatistics(statistics));
            }
            int slice = task.getJobs(0).getSliceIndex();
            int mappedCount = stores.size() - reusedCount;
            runTask(taskNanos, 1, WorkerEvent.newBuilder().setMapFinished(finished), () -> {
                for (Store store : stores) {
                    store.addSlice(slice);
                    store.cachedEntries.set(entry);
                }
                (task.hasUntrustedResult() ? night.offloadedSliceCount : night.wholeSliceCount).add(mappedCount);
                night.reusedSliceCount.add(stores.size() - mappedCount);
            });
        }

        /** Answers as {@code MapRanges} does when every slice is cached, which the leader has from this worker's listings. */
        private void startRange(MapRange range) {
            RangeFinished.Builder finished =
                    RangeFinished.newBuilder().setTaskId(range.getTasks(0).getTaskId());
            List<Store> stores = new ArrayList<>();
            long rangeNanos = 0;
            for (RangeJob job : range.getJobsList()) {
                stores.add(openStore(job.getJobId(), job.getStoreId(), true));
                long sliceCount = Long.bitCount(job.getTaskMask());
                finished.addStoreBytes(0)
                        .addRowsReused(sliceCount * range.getTasks(0).getBlock().getRowCount())
                        .addCpuNanos(sliceCount * StubNight.REUSE_NANOS);
                rangeNanos += sliceCount * StubNight.REUSE_NANOS;
            }
            int[] entries = range.getTasksList().stream()
                    .mapToInt(task -> cache.findEntry(task.getBlock()))
                    .toArray();
            for (int slice : range.getSliceIndexesList()) {
                finished.addReusedWorkersBuilder()
                        .setWorkerId(getReusedWorkerId(slice))
                        .setJobMask(-1 >>> (Integer.SIZE - stores.size()));
            }
            int threadCount = Math.min(entries.length, StubNight.THREADS_PER_NODE);
            runTask(rangeNanos, threadCount, WorkerEvent.newBuilder().setRangeFinished(finished), () -> {
                for (int index = 0; index < stores.size(); index++) {
                    Store store = stores.get(index);
                    long taskMask = range.getJobs(index).getTaskMask();
                    int missCount = 0;
                    for (long mask = taskMask; mask != 0; mask &= mask - 1) {
                        int task = Long.numberOfTrailingZeros(mask);
                        store.addSlice(range.getSliceIndexes(task));
                        missCount += store.cachedEntries.get(entries[task]) ? 0 : 1;
                    }
                    night.wholeSliceCount.add(missCount);
                    night.reusedSliceCount.add(Long.bitCount(taskMask) - missCount);
                }
            });
        }

        private static String getReusedWorkerId(int slice) {
            return "untrusted-" + (slice % 900 + 1);
        }

        /** A task changes no store once its session has ended. */
        private void runTask(long cpuNanos, int threadCount, WorkerEvent.Builder answer, Runnable storeSlices) {
            isWorking.set(true);
            night.taskCount.increment();
            threads.runTask(cpuNanos, threadCount, () -> {
                synchronized (StubWorker.this) {
                    if (ended.getCount() > 0) {
                        storeSlices.run();
                        send(answer);
                    }
                }
            });
        }

        /** Checks the coverage of the task's stores, as a real reduce task does. */
        private void reducePartition(ReduceTask task) {
            isWorking.set(true);
            if (task.getPartition() == 0) {
                night.checkCoverage(
                        task.getJobId(),
                        task.getStoresList().stream()
                                .map(store -> night.workersById
                                        .get(store.getWorkerId())
                                        .copyCoverage(store))
                                .toList());
            }
            send(WorkerEvent.newBuilder()
                    .setReduceFinished(ReduceFinished.newBuilder().setTaskId(task.getTaskId())));
        }
    }
}
