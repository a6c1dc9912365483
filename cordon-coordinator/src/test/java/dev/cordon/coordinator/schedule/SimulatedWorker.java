package dev.cordon.coordinator.schedule;

import com.google.common.collect.Iterables;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.Bitmaps;
import dev.cordon.protocol.CacheNames;
import dev.cordon.protocol.ListingEncoder;
import dev.cordon.protocol.MapRanges;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.task.BlockPlan;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.Heartbeat;
import dev.cordon.protocol.task.HeldPartial;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.PieceTask;
import dev.cordon.protocol.task.PlanFinished;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.ReplayPlan;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.TraceLocations;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.task.WorkerHello;
import dev.cordon.protocol.untrusted.MapperTraits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A trusted worker that follows task.proto, but has none of the real worker's coverage checks: its reducers merge
 * whatever stores the scheduler names, so that any error of the scheduler reaches the output.
 */
final class SimulatedWorker {
    private static final double NETWORK_SECONDS = 0.0005;
    private static final double MAX_CANCELLATION_SECONDS = 3;

    /** One attempt's output for a slice: all of it, or all but its held partial, or one key range of that. */
    record MappedSlice(
            int slice,
            long attemptId,
            boolean wrong,
            @Nullable HeldPartial held,
            int rangeIndex,
            int rangeCount) {
        MappedSlice(int slice, long attemptId, boolean wrong, @Nullable HeldPartial held) {
            this(slice, attemptId, wrong, held, 0, 0);
        }
    }

    private record Store(long storeId, List<MappedSlice> slices, List<String> untrustedWorkerIds) {}

    final String id;
    final SimulatedCache cache = new SimulatedCache();
    /** The number of slices that the spill disk holds, of all jobs together. */
    int spillSliceLimit = Integer.MAX_VALUE;

    private final Simulation simulation;
    private final SimulatedClock clock;
    private final int threadCount;
    private final Map<Long, JobPlan> plans = new HashMap<>();
    private final Map<Long, Store> stores = new HashMap<>();
    private final Map<Long, Store> segmentStores = new HashMap<>();
    private final Map<Long, Store> replayStores = new HashMap<>();
    private final Map<Long, Store> speculativeStoresById = new HashMap<>();
    /** The stores that a failed spill has discarded. No later task opens them again. */
    private final Set<Long> discardedStoreIds = new HashSet<>();

    private final Set<Long> rejectingJobIds = new HashSet<>();
    private final Set<String> faultyWorkerIds = new HashSet<>();
    private final Deque<WorkerCommand> queue = new ArrayDeque<>();
    private final Map<Long, WorkerCommand> running = new HashMap<>();
    private WorkerSession session;
    private MapRanges ranges;
    private ListingEncoder listings;
    private boolean alive = true;
    private double pausedUntilSeconds;
    private double blockedUntilSeconds;

    SimulatedWorker(String id, int threadCount, Simulation simulation) {
        this.id = id;
        this.threadCount = threadCount;
        this.simulation = simulation;
        this.clock = simulation.clock;
        clock.repeat(0.5, () -> {
            if (isReachable() && session == null) {
                connect();
            } else if (isReachable()) {
                send(WorkerEvent.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()));
            }
        });
        connect();
    }

    void kill(double downSeconds) {
        if (alive) {
            alive = false;
            plans.clear();
            stores.clear();
            faultyWorkerIds.clear();
            disconnect();
            clock.schedule(downSeconds, () -> alive = true);
        }
    }

    void pause(double seconds) {
        pausedUntilSeconds = clock.getSeconds() + seconds;
    }

    /** Tasks that start within {@code seconds} end only after that time or by cancellation; heartbeats go on. */
    void blockTasks(double seconds) {
        blockedUntilSeconds = clock.getSeconds() + seconds;
    }

    /** Its next hello reports the mismatch. */
    void reportFaultyWorker(String untrustedWorkerId) {
        faultyWorkerIds.add(untrustedWorkerId);
    }

    void disconnect() {
        WorkerSession closed = session;
        session = null;
        queue.clear();
        segmentStores.clear();
        replayStores.clear();
        speculativeStoresById.clear();
        running.clear();
        if (closed != null) {
            clock.schedule(NETWORK_SECONDS, () -> simulation.deliver(scheduler -> scheduler.onSessionClosed(closed)));
        }
    }

    private boolean isReachable() {
        return alive && clock.getSeconds() >= pausedUntilSeconds;
    }

    private void connect() {
        ranges = new MapRanges(this::deliverEvent);
        listings = new ListingEncoder(simulation.maxListedHashCount);
        session = new WorkerSession(id, new WorkerSession.Connection() {
            private final Deque<WorkerCommand> inbox = new ArrayDeque<>();

            @Override
            public void send(WorkerCommand command) {
                // A stream keeps its order, whatever the delay of each delivery.
                inbox.add(command);
                runInSession(this, NETWORK_SECONDS, () -> receive(inbox.remove()));
            }

            @Override
            public void close() {
                runInSession(this, NETWORK_SECONDS, SimulatedWorker.this::disconnect);
            }
        });
        WorkerHello.Builder hello =
                WorkerHello.newBuilder().setThreadCount(threadCount).addAllFaultyWorkerIds(faultyWorkerIds);
        stores.forEach((jobId, store) -> {
            RoaringBitmap coverage = new RoaringBitmap();
            store.slices().forEach(mapped -> coverage.add(mapped.slice()));
            hello.addStores(StoreState.newBuilder()
                    .setJobId(jobId)
                    .setStoreId(store.storeId())
                    .setPlan(plans.get(jobId))
                    .setCoverage(Bitmaps.encode(coverage))
                    .addAllHeldPartials(store.slices().stream()
                            .map(MappedSlice::held)
                            .filter(Objects::nonNull)
                            .toList())
                    .setRejectedHeldPartial(rejectingJobIds.contains(jobId))
                    .setStatistics(MapStatistics.newBuilder().setRowsMappedTrusted(coverage.getCardinality()))
                    .addAllUntrustedWorkerIds(store.untrustedWorkerIds()));
        });
        send(WorkerEvent.newBuilder().setHello(hello));
    }

    /** Runs the action after the delay and any pause, unless the session has ended. */
    private void runInSession(WorkerSession.Connection connection, double delaySeconds, Runnable action) {
        clock.schedule(Math.max(delaySeconds, pausedUntilSeconds - clock.getSeconds()), () -> {
            if (session != null && session.connection == connection) {
                action.run();
            }
        });
    }

    private void send(WorkerEvent.Builder event) {
        if (event.hasCacheListing()) {
            event.setCacheListing(listings.encodeListing(event.getCacheListing()));
        }
        ranges.sendEvent(event.build(), clock.getNanos());
    }

    private void deliverEvent(WorkerEvent event) {
        if (event.hasRangeFinished()) {
            simulation.rangeAnswers.add(event.getRangeFinished().getIsSplit());
        }
        WorkerSession sender = session;
        long term = simulation.term;
        clock.schedule(NETWORK_SECONDS, () -> {
            if (term == simulation.term) {
                simulation.deliver(scheduler -> scheduler.onWorkerEvent(sender, event));
            }
        });
    }

    private void receive(WorkerCommand command) {
        switch (command.getCommandCase()) {
            case DEFINE_JOB -> {
                JobPlan plan = command.getDefineJob().getPlan();
                if (!plan.equals(plans.put(command.getDefineJob().getJobId(), plan))) {
                    stores.remove(command.getDefineJob().getJobId());
                }
            }
            case RELEASE_JOB_ID -> {
                plans.remove(command.getReleaseJobId());
                stores.remove(command.getReleaseJobId());
                if (plans.isEmpty()) {
                    faultyWorkerIds.clear();
                }
            }
            case DROP_STORE -> {
                if (speculativeStoresById.remove(command.getDropStore().getStoreId()) == null
                        && findStore(command.getDropStore()) != null) {
                    Store dropped = findStore(command.getDropStore());
                    Stream.of(stores, replayStores)
                            .forEach(each -> each.remove(command.getDropStore().getJobId(), dropped));
                }
            }
            case CANCEL_TASK_ID ->
                runInSession(
                        session.connection,
                        clock.getRandom().nextDouble(MAX_CANCELLATION_SECONDS),
                        () -> cancelTask(command.getCancelTaskId()));
            case CACHE_LOOKUP ->
                send(WorkerEvent.newBuilder().setCacheListing(cache.listResults(command.getCacheLookup())));
            case MAP_RANGE ->
                ranges.openRange(command.getMapRange(), clock.getNanos()).forEach(this::receive);
            case PLAN -> queue.addFirst(command);
            case REDUCE -> queueReduce(command);
            case SEGMENT -> {
                openStore(segmentStores, command.getSegment().getTarget());
                queue.addLast(command);
            }
            case MAP -> {
                command.getMap()
                        .getJobsList()
                        .forEach(slice -> openStore(command.getMap().hasTraces() ? replayStores : stores, slice));
                queue.addLast(command);
            }
            default -> {}
        }
        startTasks();
    }

    /** A task that answers with ranges needs no thread. */
    private void queueReduce(WorkerCommand command) {
        if (command.getReduce().getMaxRangeCount() > 1) {
            runInSession(
                    session.connection,
                    getSeconds(command),
                    () -> send(WorkerEvent.newBuilder().setReduceFinished(reduce(command.getReduce()))));
        } else {
            queue.addFirst(command);
        }
    }

    private void openStore(Map<Long, Store> storesByJob, JobSlice slice) {
        if (discardedStoreIds.contains(slice.getStoreId())) {
            return;
        }
        Store created = new Store(slice.getStoreId(), new ArrayList<>(), new ArrayList<>());
        if (slice.getStoreKind() == StoreKind.STORE_KIND_SPECULATIVE) {
            speculativeStoresById.put(slice.getStoreId(), created);
        } else {
            storesByJob.merge(
                    slice.getJobId(),
                    created,
                    (current, _) -> created.storeId() > current.storeId() ? created : current);
        }
    }

    private void startTasks() {
        while (running.size() < threadCount && !queue.isEmpty()) {
            WorkerCommand command = queue.removeFirst();
            double seconds = getSeconds(command);
            running.put(getTaskId(command), command);
            simulation.trustedCpuSeconds += seconds;
            double blockedSeconds = Math.max(0, blockedUntilSeconds - clock.getSeconds());
            runInSession(session.connection, seconds + blockedSeconds, () -> {
                if (running.remove(getTaskId(command)) == null || tryStall(command.getMap())) {
                    return;
                }
                WorkerEvent.Builder event = WorkerEvent.newBuilder();
                switch (command.getCommandCase()) {
                    case PLAN -> event.setPlanFinished(plan(command));
                    case MAP ->
                        event.setMapFinished(
                                command.getMap().hasTraces() ? replay(command.getMap()) : map(command.getMap()));
                    case SEGMENT -> event.setMapFinished(addSegment(command.getSegment()));
                    default -> event.setReduceFinished(reduce(command.getReduce()));
                }
                if (blockedSeconds > 0) {
                    // The task blocks again after it has changed its store.
                    runInSession(session.connection, MAX_CANCELLATION_SECONDS, () -> send(event));
                } else {
                    send(event);
                }
                startTasks();
            });
        }
    }

    /** Maps the jobs before the stalling one, displaces those after it, and queues the task again for it alone. */
    private boolean tryStall(MapTask task) {
        int index = Iterables.indexOf(task.getJobsList(), slice -> slice.getJobId() == simulation.stallingJobId);
        if (index < 0 || task.getJobsCount() == 1) {
            return false;
        }
        MapTask.Builder part = task.toBuilder().clearJobs();
        MapFinished.Builder finished =
                map(part.clone()
                                .addAllJobs(task.getJobsList().subList(0, index))
                                .build())
                        .toBuilder()
                        .setStalledJobIndex(index);
        while (finished.getOutcomesCount() < task.getJobsCount()) {
            finished.addOutcomesBuilder().setFailure(createFailure(FailureKind.FAILURE_KIND_DISPLACED));
        }
        send(WorkerEvent.newBuilder().setMapFinished(finished));
        simulation.stalledTaskCount++;
        queue.addFirst(WorkerCommand.newBuilder()
                .setMap(part.addJobs(task.getJobs(index)))
                .build());
        startTasks();
        return true;
    }

    private void cancelTask(long taskId) {
        WorkerCommand command = queue.stream()
                .filter(queued -> getTaskId(queued) == taskId)
                .findAny()
                .orElse(running.remove(taskId));
        if (command == null) {
            return;
        }
        queue.remove(command);
        TaskFailure failure = createFailure(FailureKind.FAILURE_KIND_TRANSIENT).build();
        SliceOutcome outcome = SliceOutcome.newBuilder().setFailure(failure).build();
        WorkerEvent.Builder event = WorkerEvent.newBuilder();
        switch (command.getCommandCase()) {
            case PLAN -> event.getPlanFinishedBuilder().setTaskId(taskId).setFailure(failure);
            case REDUCE -> event.getReduceFinishedBuilder().setTaskId(taskId).setFailure(failure);
            default ->
                event.getMapFinishedBuilder()
                        .setTaskId(taskId)
                        .addAllOutcomes(Collections.nCopies(command.getMap().getJobsCount(), outcome));
        }
        send(event);
        startTasks();
    }

    private static long getTaskId(WorkerCommand command) {
        return switch (command.getCommandCase()) {
            case PLAN -> command.getPlan().getTaskId();
            case MAP -> command.getMap().getTaskId();
            case SEGMENT -> command.getSegment().getTaskId();
            default -> command.getReduce().getTaskId();
        };
    }

    private double getSeconds(WorkerCommand command) {
        if (command.hasSegment()) {
            return simulation.pool.merges.getSegmentSeconds(command.getSegment());
        }
        if (command.hasMap()) {
            return command.getMap().getJobsList().stream()
                    .mapToDouble(slice -> getSeconds(command.getMap(), slice))
                    .sum();
        }
        return command.hasPlan() ? simulation.planSeconds : simulation.ranges.getSeconds(command.getReduce());
    }

    private double getSeconds(MapTask task, JobSlice slice) {
        JobModel model = simulation.getModel(slice.getJobId());
        String cacheName = CacheNames.getCacheName(plans.getOrDefault(slice.getJobId(), JobPlan.getDefaultInstance()));
        double mapShare = cache.findResult(cacheName, task.getBlock()) == null ? 1 : simulation.reuseCostShare;
        double completionShare = findHeldPartial(task, slice) == null ? 1 : SimulatedMerges.RESIDUE_SHARE;
        return simulation.getSlowdown()
                        * (task.hasUntrustedResult()
                                ? model.completionSeconds() * completionShare
                                : model.mapSeconds() * mapShare)
                + (slice.getVerify() ? model.mapSeconds() : 0);
    }

    private @Nullable HeldPartial findHeldPartial(MapTask task, JobSlice slice) {
        return simulation.pool.merges.findReceipt(task.getUntrustedResult().getTaskId(), slice.getJobId());
    }

    private MapFinished addSegment(PieceTask task) {
        Store store = segmentStores.get(task.getTarget().getJobId());
        SliceOutcome.Builder outcome = SliceOutcome.newBuilder();
        if (store == null || store.storeId() != task.getTarget().getStoreId()) {
            outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_STORE_LOST));
        } else if (simulation.drawTaskFault()) {
            outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_TRANSIENT));
        } else if (task.hasRecomputation()) {
            store.slices().add(new MappedSlice(task.getRecomputation().getSliceIndex(), 0, false, null, 0, 1));
        } else if (simulation.pool.hasResult(task.getRange().getResult().getTaskId())) {
            simulation.pool.merges.readRange(task.getRange(), store.slices(), outcome);
        } else {
            outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_RESULT_UNUSABLE));
        }
        return MapFinished.newBuilder()
                .setTaskId(task.getTaskId())
                .addOutcomes(outcome)
                .build();
    }

    private PlanFinished plan(WorkerCommand command) {
        JobModel model = simulation.getModel(command.getPlan().getJobId());
        JobPlan.Builder plan = JobPlan.newBuilder()
                .setBlocks(BlockPlan.newBuilder().setRewriteMapper(true))
                .setMapperTraits(
                        MapperTraits.newBuilder().setDeterministic(model.kind() != JobModel.Kind.NONDETERMINISTIC))
                .setHasSideEffects(simulation.hasSideEffects)
                .setReducerDecomposed(true)
                .setSplitsReduce(simulation.ranges.isEnabled && !simulation.ranges.serialModels.contains(model))
                .setPartitionCount(model.partitionCount());
        if (simulation.cachesResults && model.kind() != JobModel.Kind.NONDETERMINISTIC) {
            plan.setCacheKey("model" + simulation.findFirstJobId(model));
        }
        if (simulation.replayedSplitCount > 0 && model.kind() != JobModel.Kind.NONDETERMINISTIC) {
            plan.setReplay(ReplayPlan.newBuilder().setPrefix(plan.getBlocks())).setReducerDecomposed(false);
        }
        if (model.kind().mayLeave()) {
            plan.setExplanation(JobExplanation.newBuilder().setMapsUntrusted(true))
                    .setUntrustedCode(SealedCode.getDefaultInstance());
        }
        return PlanFinished.newBuilder()
                .setTaskId(command.getPlan().getTaskId())
                .setPlan(plan)
                .build();
    }

    private MapFinished map(MapTask task) {
        MapFinished.Builder finished = MapFinished.newBuilder().setTaskId(task.getTaskId());
        boolean offloaded = task.hasUntrustedResult();
        String untrustedWorkerId = task.getUntrustedResult().getUntrustedWorkerId();
        boolean wrong = offloaded && simulation.pool.returnsWrongResults(untrustedWorkerId);
        boolean isVerificationDue = false;
        boolean hasMismatch = false;
        for (JobSlice slice : task.getJobsList()) {
            isVerificationDue |= slice.getVerify();
            JobModel model = simulation.getModel(slice.getJobId());
            Store store = speculativeStoresById.getOrDefault(slice.getStoreId(), stores.get(slice.getJobId()));
            HeldPartial held = findHeldPartial(task, slice);
            String cacheName =
                    CacheNames.getCacheName(plans.getOrDefault(slice.getJobId(), JobPlan.getDefaultInstance()));
            SliceOutcome.Builder outcome = SliceOutcome.newBuilder()
                    .setVerificationCpuNanos(slice.getVerify() ? (long) (model.mapSeconds() * 1e9) : 0)
                    .setStatistics(MapStatistics.newBuilder()
                            .setCpuNanos(simulation.misreportTrustedNanos.applyAsLong(
                                    (long) (getSeconds(task, slice) * 1e9)))
                            .setRowsMappedTrusted(offloaded ? 0 : 1)
                            .setRowsMappedUntrusted(offloaded ? 1 : 0));
            if (store == null || store.storeId() != slice.getStoreId()) {
                outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_STORE_LOST));
            } else if (isSpillDiskFull()) {
                discardedStoreIds.add(store.storeId());
                stores.remove(slice.getJobId(), store);
                speculativeStoresById.remove(store.storeId());
                simulation.spillFailureCount++;
                outcome.setFailure(
                        createFailure(FailureKind.FAILURE_KIND_STORE_LOST).setExhaustsSpillDisk(true));
            } else if (hasMismatch && !simulation.storesResultsAfterMismatch) {
                outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_RESULT_UNUSABLE));
            } else if (simulation.failsMapAttempt.test(slice.getSliceIndex())
                    || simulation.drawTaskFault()
                    || (offloaded
                            && !simulation.pool.hasResult(
                                    task.getUntrustedResult().getTaskId()))) {
                outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_TRANSIENT));
            } else if (offloaded
                    && model.kind() == JobModel.Kind.BREAKS_ASSUMPTIONS
                    && slice.getSliceIndex() % 3 == 0) {
                if (held != null) {
                    outcome.setRejectedHeldPartial(true);
                    rejectingJobIds.add(slice.getJobId());
                }
                outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_RESULT_UNUSABLE));
            } else if (wrong && isVerificationDue) {
                hasMismatch = true;
                faultyWorkerIds.add(untrustedWorkerId);
                finished.setFaultyWorkerId(untrustedWorkerId);
                isVerificationDue = false;
                outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_MISMATCH));
            } else if (model.kind() == JobModel.Kind.REJECTS_COMBINER
                    && plans.get(slice.getJobId()).getReducerDecomposed()
                    && slice.getSliceIndex() == simulation.blockCount - 1) {
                outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_COMBINER_REJECTED));
            } else if (!offloaded
                    && cache.findResult(cacheName, task.getBlock()) instanceof SimulatedCache.Result cached) {
                store.slices().add(new MappedSlice(slice.getSliceIndex(), task.getTaskId(), cached.wrong(), null));
                store.untrustedWorkerIds().add(cached.untrustedWorkerId());
                outcome.setReusedWorkerId(cached.untrustedWorkerId())
                        .setStatistics(MapStatistics.newBuilder()
                                .setRowsReused(1)
                                .setCpuNanos(outcome.getStatistics().getCpuNanos()));
            } else {
                store.slices().add(new MappedSlice(slice.getSliceIndex(), task.getTaskId(), wrong, held));
                simulation.storedSliceCount++;
                outcome.setStoreBytes(
                        simulation.ranges.getSliceBytes(model) * store.slices().size());
                if (held != null) {
                    outcome.setHeldPartial(held);
                } else {
                    cache.addResult(cacheName, task.getBlock(), new SimulatedCache.Result(untrustedWorkerId, wrong));
                }
                if (offloaded) {
                    store.untrustedWorkerIds().add(untrustedWorkerId);
                }
            }
            finished.addOutcomes(outcome);
        }
        return finished.build();
    }

    private boolean isSpillDiskFull() {
        return spillSliceLimit < Integer.MAX_VALUE
                && stores.values().stream()
                                .mapToInt(store -> store.slices().size())
                                .sum()
                        >= spillSliceLimit;
    }

    private ReduceFinished reduce(ReduceTask task) {
        ReduceFinished.Builder finished = ReduceFinished.newBuilder().setTaskId(task.getTaskId());
        List<MappedSlice> merged = new ArrayList<>();
        return fetchSlices(task, merged) instanceof TaskFailure.Builder failure
                ? finished.setFailure(failure).build()
                : simulation.ranges.answerTask(task, merged, finished);
    }

    private MapFinished replay(MapTask task) {
        JobSlice split = task.getJobs(0);
        Store store = replayStores.get(split.getJobId());
        List<MappedSlice> traces = new ArrayList<>();
        MapFinished.Builder finished = MapFinished.newBuilder().setTaskId(task.getTaskId());
        simulation.traceCallCount += task.getTraces().getStoresCount();
        SliceOutcome.Builder outcome = SliceOutcome.newBuilder();
        if (fetchSlices(task.getTraces(), traces) instanceof TaskFailure.Builder failure) {
            outcome.setFailure(failure);
        } else if (task.getLocatesTraces()) {
            finished.setTraceLocations(locateTraces(task.getTraces()));
        } else if (store == null || store.storeId() != split.getStoreId() || simulation.drawTaskFault()) {
            // A failure within the split discards the store.
            replayStores.remove(
                    split.getJobId(), store != null && store.storeId() == split.getStoreId() ? store : null);
            outcome.setFailure(createFailure(FailureKind.FAILURE_KIND_STORE_LOST)
                    .addLostStores(StoreReference.newBuilder().setWorkerId(id).setStoreId(split.getStoreId())));
        } else {
            traces.removeIf(trace -> trace.slice() % simulation.replayedSplitCount != split.getSliceIndex());
            store.slices().addAll(traces);
            simulation.replayCount++;
        }
        return finished.addOutcomes(outcome).build();
    }

    private TraceLocations.Builder locateTraces(ReduceTask task) {
        TraceLocations.Builder locations =
                TraceLocations.newBuilder().addAllSplitBytes(Collections.nCopies(simulation.replayedSplitCount, 0L));
        for (StoreReference reference : task.getStoresList()) {
            RoaringBitmap splitIndexes = new RoaringBitmap();
            simulation
                    .workers
                    .get(reference.getWorkerId())
                    .findStore(reference)
                    .slices()
                    .forEach(trace -> splitIndexes.add(trace.slice() % simulation.replayedSplitCount));
            locations.addSplitIndexes(Bitmaps.encode(splitIndexes));
        }
        return locations;
    }

    /** Adds the slices of the task's stores to {@code slices}, or returns a failure. */
    private TaskFailure.@Nullable Builder fetchSlices(ReduceTask task, List<MappedSlice> slices) {
        for (StoreReference reference : task.getStoresList()) {
            SimulatedWorker owner = simulation.workers.get(reference.getWorkerId());
            Store store = owner.isReachable() ? owner.findStore(reference) : null;
            if (store == null) {
                return createFailure(FailureKind.FAILURE_KIND_STORE_LOST).addLostStores(reference);
            }
            slices.addAll(store.slices());
        }
        return null;
    }

    private Store findStore(StoreReference reference) {
        return Stream.of(
                        stores.get(reference.getJobId()),
                        segmentStores.get(reference.getJobId()),
                        replayStores.get(reference.getJobId()),
                        speculativeStoresById.get(reference.getStoreId()))
                .filter(store -> store != null && store.storeId() == reference.getStoreId())
                .findAny()
                .orElse(null);
    }

    private static TaskFailure.Builder createFailure(FailureKind kind) {
        return TaskFailure.newBuilder().setKind(kind).setMessage(kind.name());
    }
}
