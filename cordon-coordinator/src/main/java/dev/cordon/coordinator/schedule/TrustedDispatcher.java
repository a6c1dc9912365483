package dev.cordon.coordinator.schedule;

import dev.cordon.coordinator.schedule.UntrustedDispatcher.ReadyResult;
import dev.cordon.coordinator.schedule.VerificationSampler.Sample;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.shuffle.KeyRange;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.PlanTask;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives trusted workers their tasks. They first do what only they may do: planning, reducing, completing untrusted
 * results and mapping what is not offloaded. With nothing else to do, they take offloaded work back, so a slow link
 * or a slow untrusted pool never leaves them idle.
 */
final class TrustedDispatcher {
    private static final double MIN_TASK_NANOS = 0.1e9;
    private static final double MAX_TASK_NANOS = 2e9;
    /** Work that is taken back comes in small tasks, since it delays what only this pool may do. */
    private static final double TAKE_BACK_TASK_NANOS = 0.25e9;

    private static final double TASK_SHARE_OF_REMAINDER = 1.0 / 8;
    /** The first slice on each worker mostly measures class loading. */
    private static final int FIRST_SLICES_PER_WORKER = 3;
    /** The next ones run on cold code, so more follow, at this share of the offloaded jobs' progress. */
    private static final double MEASURED_PROGRESS_SHARE = 0.1;

    private static final int MAX_EXAMINED_RESULTS = 512;
    /** When an offloaded task is duplicated in the trusted pool, whatever its job's placement. */
    private static final long OVERDUE_NANOS = 60_000_000_000L;

    private static final int OVERDUE_CPU_MULTIPLE = 20;
    /** Bounds the message that carries the key ranges of one partition. */
    private static final int MAX_RANGE_COUNT = 512;

    private final JobQueue jobs;
    private final Map<String, WorkerSession> sessions;
    private final UntrustedDispatcher untrusted;
    private final VerificationSampler sampler;
    private final LongSupplier newId;

    TrustedDispatcher(
            JobQueue jobs,
            Map<String, WorkerSession> sessions,
            UntrustedDispatcher untrusted,
            VerificationSampler sampler,
            LongSupplier newId) {
        this.jobs = jobs;
        this.sessions = sessions;
        this.untrusted = untrusted;
        this.sampler = sampler;
        this.newId = newId;
    }

    Optional<WorkerSession> findLeastLoaded() {
        return sessions.values().stream().min(Comparator.comparingDouble(WorkerSession::getLoad));
    }

    void sendPlan(WorkerSession session, Task task, long jobId, JobSpec spec, List<FileEntry> inputs) {
        PlanTask.Builder plan = PlanTask.newBuilder()
                .setTaskId(addTask(session, task))
                .setJobId(jobId)
                .setSpec(spec);
        TableReferences tables = new TableReferences();
        for (FileEntry file : inputs) {
            plan.addInputs(tables.encodeFile(file).toBuilder()
                    .clearBlocks()
                    .addAllBlocks(file.getBlocksList().subList(0, Math.min(1, file.getBlocksCount()))));
        }
        session.connection.send(WorkerCommand.newBuilder().setPlan(plan).build());
    }

    /** Plans on few workers, which then reuse their analysis of a class for its other jobs. */
    void dispatchPlans(long nowNanos) {
        for (ScheduledJob job : jobs.getAll()) {
            if (job.phase == ScheduledJob.Phase.UNPLANNED && !job.isBackingOff(nowNanos) && !sessions.isEmpty()) {
                List<WorkerSession> candidates = List.copyOf(sessions.values());
                Map<String, String> settings = job.spec.getSettingsMap();
                String mapperName = settings.getOrDefault(
                        "mapreduce.job.map.class", settings.getOrDefault("mapred.mapper.class", ""));
                job.phase = ScheduledJob.Phase.PLANNING;
                sendPlan(
                        candidates.get(Math.floorMod(mapperName.hashCode(), candidates.size())),
                        new Task.Plan(job, new Attempts()),
                        job.id,
                        job.spec,
                        job.inputs);
            }
        }
    }

    void dispatch(long nowNanos, PlacementPolicy.Decision decision) {
        if (sessions.size() >= Scheduler.MIN_OUTPUT_REPLICAS) {
            dispatchReduces(nowNanos);
        }
        double taskNanos =
                Math.clamp(decision.trustedSeconds() * 1e9 * TASK_SHARE_OF_REMAINDER, MIN_TASK_NANOS, MAX_TASK_NANOS);
        dispatchAheadOfResults(nowNanos, taskNanos);
        dispatchFirstSlices(nowNanos);
        dispatchCompletions();
        boolean sent = true;
        while (sent) {
            sent = false;
            for (WorkerSession session : sessions.values()) {
                sent |= session.hasCapacity() && sendMap(session, nowNanos, taskNanos, decision);
            }
        }
    }

    private void dispatchReduces(long nowNanos) {
        int maxRangeCount = 0;
        int readyCount = countReadyReduces(nowNanos);
        int threadCount = readyCount == 0 ? 1 : countThreads();
        for (ScheduledJob job : jobs.getOrder()) {
            while (hasReduceTask(job, nowNanos)) {
                WorkerSession session = findLeastLoaded().orElseThrow();
                if (!session.hasReduceCapacity(readyCount-- / threadCount)) {
                    return;
                }
                maxRangeCount = maxRangeCount > 0 ? maxRangeCount : countThreadsPerPartition(nowNanos);
                ReduceLedger.Unit unit = job.reduces.takeUnit();
                ReduceTask.Builder reduce = ReduceTask.newBuilder()
                        .setJobId(job.id)
                        .setPartition(unit.partition())
                        .setSliceCount(job.scan.getSliceCount());
                KeyRange range = unit.range();
                if (range != null) {
                    reduce.setRange(range);
                } else if (job.plan.getSplitsReduce() && !job.reduces.isSplitRejected()) {
                    reduce.setMaxRangeCount(maxRangeCount);
                }
                for (SliceLedger.Store store : job.ledger.getStores()) {
                    if (!store.coverage.isEmpty()) {
                        reduce.addStores(StoreReference.newBuilder()
                                .setJobId(job.id)
                                .setWorkerId(store.workerId)
                                .setStoreId(store.storeId));
                    }
                }
                job.merging.addPieceStores(reduce);
                sendReduce(session, new Task.Reduce(job, unit, reduce.build(), new Attempts()));
            }
        }
    }

    private void sendReduce(WorkerSession session, Task.Reduce task) {
        session.defineJob(task.job());
        session.connection.send(WorkerCommand.newBuilder()
                .setReduce(task.message().toBuilder().setTaskId(addTask(session, task)))
                .build());
    }

    /** Repeats a task of another worker. A block is mapped whole, also when the first attempt completes a result. */
    void sendSpeculativeAttempt(WorkerSession session, Task task) {
        switch (task) {
            case Task.Plan(ScheduledJob job, Attempts attempts) -> {
                recordSpeculation(job, attempts);
                sendPlan(session, task, job.id, job.spec, job.inputs);
            }
            case Task.Reduce reduce -> {
                recordSpeculation(reduce.job(), reduce.attempts());
                sendReduce(session, reduce);
            }
            case Task.Map map -> {
                List<Task.Assignment> current = map.listCurrentAssignments();
                MapTaskBuilder builder =
                        new MapTaskBuilder(session, current.getFirst().job().scan, map.slice());
                for (Task.Assignment assignment : current) {
                    recordSpeculation(assignment.job(), assignment.attempts());
                    builder.addJob(assignment.job(), 0, false, assignment.attempts());
                }
                builder.send(null);
            }
            case Task.Explain _, Task.Piece _ -> throw new IllegalArgumentException("task has only one attempt");
        }
    }

    private static void recordSpeculation(ScheduledJob job, Attempts attempts) {
        attempts.addSpeculativeAttempt();
        job.addSpeculativeAttempts(1);
    }

    private static boolean hasReduceTask(ScheduledJob job, long nowNanos) {
        return job.isRunnable(nowNanos) && job.reduces.getPendingCount() > 0 && job.isReadyToReduce();
    }

    /** A partition's share of the threads that are idle now, or of all threads once only reduce tasks remain. */
    private int countThreadsPerPartition(long nowNanos) {
        int idleCount = 0;
        for (WorkerSession session : sessions.values()) {
            idleCount += Math.max(0, session.threadCount - session.tasks.size());
        }
        int unfinishedCount = 0;
        for (ScheduledJob job : jobs.getOrder()) {
            unfinishedCount += job.reduces.getUnfinishedCount();
        }
        return Math.clamp(
                Math.max(idleCount / countReadyReduces(nowNanos), countThreads() / unfinishedCount),
                1,
                MAX_RANGE_COUNT);
    }

    private int countThreads() {
        return sessions.values().stream()
                .mapToInt(session -> session.threadCount)
                .sum();
    }

    private int countReadyReduces(long nowNanos) {
        int readyCount = 0;
        for (ScheduledJob job : jobs.getOrder()) {
            readyCount += hasReduceTask(job, nowNanos) ? job.reduces.getPendingCount() : 0;
        }
        return readyCount;
    }

    /** Lets a job of higher priority, or of a run that has had less service, pass a queue of ready results. */
    private void dispatchAheadOfResults(long nowNanos, double taskNanos) {
        if (jobs.getOrder().isEmpty()) {
            return;
        }
        ScheduledJob first = jobs.getOrder().getFirst();
        if (untrusted.isAheadOfReadyResults(first)) {
            for (WorkerSession session : sessions.values()) {
                if (session.hasCapacity()) {
                    sendWhole(
                            session,
                            jobs.getOrder(),
                            job -> job.isRunnable(nowNanos) && job.share == first.share,
                            job -> job.ledger.findPending(
                                    job.offloaded
                                            ? job.scan.getLocalAbsentSlices(session.workerId)
                                            : job.scan.getLocalSlices(session.workerId)),
                            new TaskSize(taskNanos, taskNanos));
                }
            }
        }
    }

    /** Completions could delay a job that cannot leave until the night's end, and its cost would be unknown till then. */
    private void dispatchFirstSlices(long nowNanos) {
        double offloadedProgress = jobs.getOrder().stream()
                .filter(job -> job.offloaded)
                .mapToDouble(job -> 1 - (double) job.ledger.getUnstoredCount() / Math.max(1, job.scan.getSliceCount()))
                .average()
                .orElse(0);
        List<ScheduledJob> unmeasured = jobs.getOrder().stream()
                .filter(job -> !job.mayOffload() && hasUnmeasuredSlices(job, offloadedProgress))
                .toList();
        for (WorkerSession session : sessions.values()) {
            if (session.hasCapacity()) {
                sendWhole(
                        session,
                        unmeasured,
                        job -> job.isRunnable(nowNanos) && hasUnmeasuredSlices(job, offloadedProgress),
                        job -> job.ledger.findPending(job.scan.getLocalSlices(session.workerId)),
                        new TaskSize(MAX_TASK_NANOS, MAX_TASK_NANOS));
            }
        }
    }

    private boolean hasUnmeasuredSlices(ScheduledJob job, double offloadedProgress) {
        int sliceCount = job.scan.getSliceCount();
        return sliceCount - job.ledger.getPendingCount()
                < FIRST_SLICES_PER_WORKER * sessions.size() + MEASURED_PROGRESS_SHARE * offloadedProgress * sliceCount;
    }

    private void dispatchCompletions() {
        if (sessions.values().stream().noneMatch(WorkerSession::hasCapacity)) {
            return;
        }
        List<ReadyResult> results =
                untrusted.getReadyResults().stream().limit(MAX_EXAMINED_RESULTS).toList();
        for (ReadyResult result : results) {
            OffloadTask task = result.task();
            if (sampler.isExcluded(result.reference().getUntrustedWorkerId())) {
                untrusted.abandon(task, false);
                continue;
            }
            WorkerSession session = chooseHolder(task.scan.getSlice(task.slice));
            if (session != null) {
                sendCompletion(session, result);
            }
        }
    }

    /** The least loaded holder of the block with capacity; any worker when no holder has a session. */
    private @Nullable WorkerSession chooseHolder(Scan.Slice slice) {
        WorkerSession best = null;
        for (String workerId : slice.block().getReplicasList()) {
            WorkerSession session = sessions.get(workerId);
            if (session != null && (best == null || session.getLoad() < best.getLoad())) {
                best = session;
            }
        }
        best = best != null ? best : findLeastLoaded().orElse(null);
        return best != null && best.hasCapacity() ? best : null;
    }

    private void sendCompletion(WorkerSession session, ReadyResult result) {
        OffloadTask task = result.task();
        List<OffloadTask.Part> parts = task.getOpenParts();
        if (parts.isEmpty()) {
            untrusted.releaseIfUnneeded(task);
            return;
        }
        untrusted.remove(task);
        Sample sample = sampler.chooseSample(result.reference().getUntrustedWorkerId(), parts);
        OffloadTask.Part verified = sample == null ? null : sample.part();
        MapTaskBuilder builder = new MapTaskBuilder(session, task.scan, task.slice);
        builder.message.setVerifiesWithRewrite(sample != null && sample.usesRewrite());
        // The compared job runs first, so that the worker can compare the next one if it fails earlier.
        for (OffloadTask.Part part : parts.stream()
                .sorted(Comparator.comparing(candidate -> candidate != verified))
                .toList()) {
            part.close();
            builder.addJob(part.job, part.resultIndex, part == verified, new Attempts());
        }
        builder.send(new Task.Offload(task.group, result.reference()));
    }

    private boolean sendMap(WorkerSession session, long nowNanos, double taskNanos, PlacementPolicy.Decision decision) {
        TaskSize size = new TaskSize(taskNanos, TaskSize.MAX_SHARING_NANOS);
        TaskSize takeBackSize = new TaskSize(TAKE_BACK_TASK_NANOS, TAKE_BACK_TASK_NANOS);
        String workerId = session.workerId;
        List<ScheduledJob> order = jobs.getOrder();
        Predicate<ScheduledJob> runnable = job -> job.isRunnable(nowNanos);
        Predicate<ScheduledJob> placedHere = runnable.and(
                job -> !job.offloaded || (job.costs.needsTrustedProbe() && !PlacementPolicy.isForced(job)));
        ToIntFunction<ScheduledJob> local = job -> job.ledger.findPending(job.scan.getLocalSlices(workerId));
        ToIntFunction<ScheduledJob> anywhere = job -> job.ledger.findPending(job.scan.getAllSlices());
        if (sendWhole(session, order, runnable, job -> job.ledger.findPendingTrustedOnly(), size)
                || sendWhole(session, order, placedHere, local, size)
                || sendWhole(
                        session,
                        order,
                        runnable,
                        job -> job.ledger.findPending(job.scan.getLocalAbsentSlices(workerId)),
                        size)
                || sendWhole(session, decision.takeBackOrder(), runnable, local, takeBackSize)) {
            return true;
        }
        return session.hasIdleThread()
                && (sendWhole(session, order, placedHere, anywhere, size)
                        || sendWhole(
                                session,
                                order,
                                runnable,
                                job -> job.ledger.findPending(job.scan.getAbsentSlices()),
                                size)
                        || sendWhole(session, decision.takeBackOrder(), runnable, anywhere, takeBackSize)
                        || takeOver(session, nowNanos));
    }

    /** Maps the slice that {@code findSlice} gives for the first eligible job, for every eligible job that needs it. */
    private boolean sendWhole(
            WorkerSession session,
            List<ScheduledJob> candidates,
            Predicate<ScheduledJob> eligible,
            ToIntFunction<ScheduledJob> findSlice,
            TaskSize size) {
        MapTaskBuilder builder = null;
        boolean trustedOnly = false;
        for (ScheduledJob job : candidates) {
            if (job.ledger.getPendingCount() == 0 || !eligible.test(job)) {
                continue;
            }
            if (builder == null) {
                int slice = findSlice.applyAsInt(job);
                if (slice < 0) {
                    continue;
                }
                builder = new MapTaskBuilder(session, job.scan, slice);
                trustedOnly = job.ledger.isPendingTrustedOnly(slice);
            } else if (job.scan != builder.scan
                    || !jobs.mayJoin(job, builder.assignments.getFirst().job())
                    || !(trustedOnly
                            ? job.ledger.isPendingTrustedOnly(builder.slice)
                            : job.ledger.isPending(builder.slice))) {
                continue;
            }
            job.ledger.take(builder.slice);
            size.addJob(builder.addWholeJob(job));
            if (size.isFull()) {
                break;
            }
        }
        if (builder != null) {
            builder.send(null);
        }
        return builder != null;
    }

    /** Runs part of an unfinished offloaded task here: of an overdue one, or else of the one submitted last. */
    private boolean takeOver(WorkerSession session, long nowNanos) {
        if (untrusted.getRunningTasks().isEmpty()) {
            return false;
        }
        OffloadTask oldest = untrusted.getRunningTasks().getFirst();
        boolean overdue = nowNanos - oldest.submittedNanos > OVERDUE_NANOS + OVERDUE_CPU_MULTIPLE * oldest.cpuNanos;
        for (OffloadTask task :
                overdue ? List.of(oldest) : untrusted.getRunningTasks().reversed()) {
            MapTaskBuilder builder = new MapTaskBuilder(session, task.scan, task.slice);
            TaskSize size = new TaskSize(MIN_TASK_NANOS, MIN_TASK_NANOS);
            for (OffloadTask.Part part : task.parts.reversed()) {
                if (part.isOpen() && (overdue || !PlacementPolicy.isForced(part.job))) {
                    part.close();
                    part.job.addSpeculativeAttempts(1);
                    size.addJob(builder.addWholeJob(part.job));
                    if (size.isFull()) {
                        break;
                    }
                }
            }
            if (!builder.assignments.isEmpty()) {
                builder.send(null);
                untrusted.releaseIfUnneeded(task);
                return true;
            }
        }
        return false;
    }

    private long addTask(WorkerSession session, Task task) {
        long taskId = newId.getAsLong();
        session.tasks.put(taskId, task);
        return taskId;
    }

    private final class MapTaskBuilder {
        private final WorkerSession session;
        private final Scan scan;
        private final int slice;
        private final MapTask.Builder message = MapTask.newBuilder();
        private final List<Task.Assignment> assignments = new ArrayList<>();

        MapTaskBuilder(WorkerSession session, Scan scan, int slice) {
            this.session = session;
            this.scan = scan;
            this.slice = slice;
        }

        /** Returns the job's estimated CPU time. */
        double addWholeJob(ScheduledJob job) {
            double jobNanos = job.costs.getTrustedNanos(scan.getSlice(slice).length());
            job.costs.recordDispatch(false);
            jobs.addService(job, jobNanos);
            addJob(job, 0, false, new Attempts());
            return jobNanos;
        }

        void addJob(ScheduledJob job, int resultIndex, boolean verify, Attempts attempts) {
            long storeId = job.ledger.openStore(session.workerId, newId);
            session.defineJob(job);
            assignments.add(new Task.Assignment(job, job.ledger, storeId, verify, attempts));
            message.addJobs(JobSlice.newBuilder()
                    .setJobId(job.id)
                    .setSliceIndex(slice)
                    .setStoreId(storeId)
                    .setResultIndex(resultIndex)
                    .setVerify(verify));
        }

        void send(Task.@Nullable Offload offload) {
            if (scan.isOfBlocks()) {
                Scan.Slice location = scan.getSlice(slice);
                message.setBlock(location.block()).setPath(location.path()).setOffsetInFile(location.offsetInFile());
            }
            if (offload != null) {
                message.setUntrustedResult(offload.result());
            }
            message.setTaskId(addTask(session, new Task.Map(slice, assignments, offload)));
            session.connection.send(WorkerCommand.newBuilder().setMap(message).build());
        }
    }
}
