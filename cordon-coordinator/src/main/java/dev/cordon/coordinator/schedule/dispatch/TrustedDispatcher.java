package dev.cordon.coordinator.schedule.dispatch;

import com.google.common.collect.Iterables;
import dev.cordon.coordinator.schedule.dispatch.ReadyResults.ReadyResult;
import dev.cordon.coordinator.schedule.state.Attempts;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.MapTaskBuilder;
import dev.cordon.coordinator.schedule.state.OffloadTask;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.Task;
import dev.cordon.coordinator.schedule.state.VerificationSampler;
import dev.cordon.coordinator.schedule.state.VerificationSampler.Sample;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.job.JobSpec;
import java.util.Collection;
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
 * results and mapping what is not offloaded. With nothing else to do, they reclaim offloaded work, so a slow link
 * or a slow untrusted pool never leaves them idle.
 */
public final class TrustedDispatcher {
    public static final int MIN_OUTPUT_REPLICAS = 2;

    private static final double MIN_TASK_NANOS = 0.1e9;
    private static final double MAX_TASK_NANOS = 2e9;
    /** Reclaimed work comes in small tasks, since it delays what only this pool may do. */
    private static final double RECLAIMED_TASK_NANOS = 0.25e9;

    private static final double TASK_SHARE_OF_REMAINDER = 1.0 / 8;
    /** The first slice on each worker mostly measures class loading. */
    private static final int FIRST_SLICES_PER_WORKER = 3;
    /** The next ones run on cold code, so more follow, at this share of the offloaded jobs' progress. */
    private static final double MEASURED_PROGRESS_SHARE = 0.1;

    private static final int MAX_EXAMINED_RESULTS = 512;
    /** Only the oldest results are checked for a job that none of their busy holders may run. */
    private static final int MAX_EXAMINED_BUSY_RESULTS = 32;

    private final JobQueue jobs;
    private final Map<String, WorkerSession> sessions;
    private final UntrustedDispatcher untrusted;
    private final ReuseDispatcher reuse;
    private final VerificationSampler sampler;
    private final LongSupplier newId;
    private final ReduceDispatcher reduces;
    /** The jobs that each rule of {@link #dispatch} may apply to, as of the last placement decision. */
    private List<ScheduledJob> earlyJobs = List.of();

    private List<ScheduledJob> trustedOnlyJobs = List.of();
    private List<ScheduledJob> trustedJobs = List.of();
    private List<ScheduledJob> partlyAbsentJobs = List.of();
    private double offloadedProgress;
    private boolean isNewDecision;
    private boolean isBottleneck;

    public TrustedDispatcher(
            JobQueue jobs,
            Map<String, WorkerSession> sessions,
            UntrustedDispatcher untrusted,
            ReuseDispatcher reuse,
            VerificationSampler sampler,
            LongSupplier newId) {
        this.jobs = jobs;
        this.sessions = sessions;
        this.untrusted = untrusted;
        this.reuse = reuse;
        this.sampler = sampler;
        this.newId = newId;
        reduces = new ReduceDispatcher(jobs, sessions.values(), reuse, untrusted.getReadyResults(), newId);
    }

    /** Selects one worker for all runs and explanations of a mapper, since each worker stores its own analyses. */
    public static Optional<WorkerSession> selectPlanningWorker(JobSpec spec, Collection<WorkerSession> candidates) {
        Map<String, String> settings = spec.getSettingsMap();
        String mapperName =
                settings.getOrDefault("mapreduce.job.map.class", settings.getOrDefault("mapred.mapper.class", ""));
        return candidates.stream()
                .skip(Math.floorMod(mapperName.hashCode(), Math.max(1, candidates.size())))
                .findFirst();
    }

    public void dispatchPlans(long nowNanos, Predicate<ScheduledJob> isDeferred) {
        HeapAdmission.admitJobs(jobs.getAll(), sessions.values());
        for (ScheduledJob job : jobs.getAll()) {
            if (job.phase == ScheduledJob.Phase.UNPLANNED
                    && job.isAdmitted
                    && !job.isBackingOff(nowNanos)
                    && !sessions.isEmpty()
                    && !isDeferred.test(job)) {
                List<WorkerSession> preferred = sessions.values().stream()
                        .filter(session -> !job.avoidedWorkerIds.contains(session.workerId))
                        .toList();
                List<WorkerSession> candidates = preferred.isEmpty() ? List.copyOf(sessions.values()) : preferred;
                job.enterPhase(ScheduledJob.Phase.PLANNING);
                WorkerSession session = candidates.stream()
                        .filter(candidate -> candidate.plannedJobIds.contains(job.id))
                        .findFirst()
                        .or(() -> selectPlanningWorker(job.spec, candidates))
                        .orElseThrow();
                session.sendPlan(newId.getAsLong(), new Task.Plan(job, new Attempts()));
            }
        }
    }

    public void onPlacementDecided() {
        offloadedProgress = jobs.getOrder().stream()
                .filter(job -> job.offloaded)
                .mapToDouble(job -> 1 - (double) job.ledger.getUnstoredCount() / Math.max(1, job.scan.getSliceCount()))
                .average()
                .orElse(0);
        List<ScheduledJob> pending = jobs.getOrder().stream()
                .filter(job -> job.ledger.getPendingCount() > 0)
                .toList();
        earlyJobs = pending.stream().filter(this::runsBeforeResults).toList();
        trustedOnlyJobs = pending.stream()
                .filter(job -> job.ledger.findPendingTrustedOnly() >= 0)
                .toList();
        trustedJobs = pending.stream().filter(job -> !job.offloaded).toList();
        partlyAbsentJobs = pending.stream()
                .filter(job -> job.scan.getAbsentSlices().length > 0)
                .toList();
        isNewDecision = true;
    }

    public void dispatch(long nowNanos, PlacementPolicy.Decision decision) {
        if (sessions.size() >= MIN_OUTPUT_REPLICAS) {
            reduces.dispatch(nowNanos);
        }
        double taskNanos = Math.max(
                TaskSize.getMinNanos(decision.trustedThreadCount()),
                Math.clamp(decision.trustedSeconds() * 1e9 * TASK_SHARE_OF_REMAINDER, MIN_TASK_NANOS, MAX_TASK_NANOS));
        isBottleneck = decision.trustedSeconds() > Math.max(decision.untrustedSeconds(), decision.linkSeconds());
        dispatchAheadOfResults(nowNanos, taskNanos);
        dispatchEarlyJobs(nowNanos);
        if (isNewDecision) {
            isNewDecision = false;
            dispatchOldestCompletions();
        }
        dispatchLocalCompletions(WorkerSession::hasIdleThread);
        dispatchLocalCompletions(WorkerSession::hasCapacity);
        boolean sent = true;
        while (sent) {
            sent = false;
            for (WorkerSession session : sessions.values()) {
                sent |= session.hasCapacity()
                        && (reuse.sendCachedSlice(session, nowNanos)
                                || sendMap(session, nowNanos, taskNanos, decision));
            }
        }
    }

    /** Lets a job of higher priority, or of a run that has had less service, pass a queue of ready results. */
    private void dispatchAheadOfResults(long nowNanos, double taskNanos) {
        if (jobs.getOrder().isEmpty()) {
            return;
        }
        ScheduledJob first = jobs.getOrder().getFirst();
        if (untrusted.getReadyResults().isPassedBy(first)) {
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

    /** Completions could delay all whole slices until the night's end, and their cost would be unknown till then. */
    private void dispatchEarlyJobs(long nowNanos) {
        for (WorkerSession session : earlyJobs.isEmpty() ? List.<WorkerSession>of() : sessions.values()) {
            if (session.hasCapacity()) {
                sendWhole(
                        session,
                        earlyJobs,
                        job -> job.isRunnable(nowNanos) && runsBeforeResults(job),
                        job -> job.ledger.findPending(job.scan.getLocalSlices(session.workerId)),
                        new TaskSize(MAX_TASK_NANOS, MAX_TASK_NANOS));
            }
        }
    }

    private boolean runsBeforeResults(ScheduledJob job) {
        if (job.mayOffload()) {
            return job.offloaded && job.costs.needsTrustedProbe() && !PlacementPolicy.isForced(job);
        }
        // Its reduce stage must not come last, and results can wait while this pool is the bottleneck.
        if (job.hasSerialReduce()
                && isBottleneck
                && !jobs.isAhead(jobs.getOrder().getFirst(), job)) {
            return true;
        }
        int sliceCount = job.scan.getSliceCount();
        return sliceCount - job.ledger.getPendingCount()
                < FIRST_SLICES_PER_WORKER * sessions.size() + MEASURED_PROGRESS_SHARE * offloadedProgress * sliceCount;
    }

    private void dispatchLocalCompletions(Predicate<WorkerSession> hasRoom) {
        ReadyResults ready = untrusted.getReadyResults();
        for (boolean sent = true; sent && !ready.getAll().isEmpty(); ) {
            sent = false;
            for (WorkerSession session : sessions.values()) {
                if (hasRoom.test(session) && findLocalResult(session) instanceof ReadyResult result) {
                    sendCompletion(session, result);
                    sent = true;
                }
            }
        }
    }

    private @Nullable ReadyResult findLocalResult(WorkerSession session) {
        ReadyResult oldest = Iterables.getFirst(untrusted.getReadyResults().getLocalResults(session.workerId), null);
        return oldest != null && mayComplete(session, oldest.task()) ? oldest : null;
    }

    private static boolean mayComplete(WorkerSession session, OffloadTask task) {
        for (OffloadTask.Part part : task.parts) {
            if (part.isOpen() && !session.mayRun(part.job)) {
                return false;
            }
        }
        return true;
    }

    /** Also finds a worker for the results whose holders are all unavailable. */
    private void dispatchOldestCompletions() {
        if (sessions.values().stream().noneMatch(WorkerSession::hasCapacity)) {
            return;
        }
        List<ReadyResult> results = untrusted.getReadyResults().getAll().stream()
                .limit(MAX_EXAMINED_RESULTS)
                .toList();
        for (int index = 0; index < results.size(); index++) {
            ReadyResult result = results.get(index);
            OffloadTask task = result.task();
            if (index >= MAX_EXAMINED_BUSY_RESULTS && areHoldersBusy(task)) {
                continue;
            }
            WorkerSession session = chooseHolder(task);
            if (session == null) {
                untrusted.abandon(task, true);
            } else if (session.hasCapacity()) {
                sendCompletion(session, result);
            }
        }
    }

    private boolean areHoldersBusy(OffloadTask task) {
        return !task.getReplicas().isEmpty()
                && task.getReplicas().stream()
                        .allMatch(id -> sessions.get(id) instanceof WorkerSession holder && !holder.hasCapacity());
    }

    /** Of the workers that may run all of the task's jobs: the least loaded holder of the block, or else any. */
    private @Nullable WorkerSession chooseHolder(OffloadTask task) {

        Predicate<WorkerSession> mayRun = session -> mayComplete(session, task);
        WorkerSession best = null;
        for (String workerId : task.getReplicas()) {
            WorkerSession session = sessions.get(workerId);
            if (session != null && (best == null || session.getLoad() < best.getLoad()) && mayRun.test(session)) {
                best = session;
            }
        }
        return best != null
                ? best
                : WorkerSession.findLeastLoaded(
                                sessions.values().stream().filter(mayRun).toList())
                        .orElse(null);
    }

    private void sendCompletion(WorkerSession session, ReadyResult result) {
        OffloadTask task = result.task();
        List<OffloadTask.Part> parts = task.getOpenParts();
        if (parts.isEmpty() || sampler.isExcluded(result.reference().getUntrustedWorkerId())) {
            untrusted.abandon(task, false);
            return;
        }
        untrusted.remove(task);
        Sample sample = sampler.chooseSample(result.reference().getUntrustedWorkerId(), parts);
        OffloadTask.Part verified = sample == null ? null : sample.part();
        MapTaskBuilder builder = new MapTaskBuilder(session, task.scan, task.slice, newId);
        builder.setVerifiesWithRewrite(sample != null && sample.usesRewrite());
        // In so short a loop, the processor's cache misses on the stores overlap.
        for (OffloadTask.Part part : parts) {
            session.openMainStore(part.job, newId);
        }
        // The compared job runs first, so that the worker can compare the next one if it fails earlier.
        for (OffloadTask.Part part : verified == null
                ? parts
                : parts.stream()
                        .sorted(Comparator.comparing(candidate -> candidate != verified))
                        .toList()) {
            part.close();
            builder.addJob(part.job, part.resultIndex, part == verified, new Attempts());
        }
        builder.send(new Task.Offload(task.group, result.reference()));
    }

    private boolean sendMap(WorkerSession session, long nowNanos, double taskNanos, PlacementPolicy.Decision decision) {
        TaskSize size = new TaskSize(taskNanos, TaskSize.MAX_SHARING_NANOS);
        TaskSize reclaimedSize = new TaskSize(RECLAIMED_TASK_NANOS, RECLAIMED_TASK_NANOS);
        String workerId = session.workerId;

        Predicate<ScheduledJob> runnable = job -> job.isRunnable(nowNanos);
        Predicate<ScheduledJob> placedHere = runnable.and(job -> !job.offloaded);
        ToIntFunction<ScheduledJob> local = job -> job.ledger.findPending(job.scan.getLocalSlices(workerId));
        ToIntFunction<ScheduledJob> anywhere = job -> job.ledger.findPending(job.scan.getAllSlices());
        if (sendWhole(session, trustedOnlyJobs, runnable, job -> job.ledger.findPendingTrustedOnly(), size)
                || sendWhole(session, trustedJobs, placedHere, local, size)
                || sendWhole(
                        session,
                        partlyAbsentJobs,
                        runnable,
                        job -> job.ledger.findPending(job.scan.getLocalAbsentSlices(workerId)),
                        size)
                || sendWhole(session, decision.reclaimOrder(), runnable, local, reclaimedSize)) {
            return true;
        }
        return session.hasIdleThread()
                && (sendWhole(session, trustedJobs, placedHere, anywhere, size)
                        || sendWhole(
                                session,
                                partlyAbsentJobs,
                                runnable,
                                job -> job.ledger.findPending(job.scan.getAbsentSlices()),
                                size)
                        || sendWhole(session, decision.reclaimOrder(), runnable, anywhere, reclaimedSize)
                        || duplicateOffloadedTask(session, nowNanos));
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
            if (job.ledger.getPendingCount() == 0 || !eligible.test(job) || !session.mayRun(job)) {
                continue;
            }
            if (builder == null) {
                int slice = findSlice.applyAsInt(job);
                if (slice < 0) {
                    continue;
                }
                builder = new MapTaskBuilder(session, job.scan, slice, newId);
                trustedOnly = job.ledger.isPendingTrustedOnly(slice);
            } else if (job.scan != builder.scan
                    || !jobs.mayJoin(job, builder.assignments.getFirst().job())
                    || !(trustedOnly
                            ? job.ledger.isPendingTrustedOnly(builder.slice)
                            : job.ledger.isPending(builder.slice))) {
                continue;
            }
            job.ledger.take(builder.slice);
            size.addJob(addWholeJob(builder, job));
            if (size.isFull() || !job.scan.isOfBlocks()) {
                break;
            }
        }
        if (builder != null) {
            builder.send(null);
        }
        return builder != null;
    }

    /** Runs part of an unfinished offloaded task here: of an overdue one, or else of the one submitted last. */
    private boolean duplicateOffloadedTask(WorkerSession session, long nowNanos) {
        OffloadTask overdueTask = untrusted.findOverdueTask(nowNanos);
        boolean overdue = overdueTask != null;
        for (OffloadTask task : overdueTask != null
                ? List.of(overdueTask)
                : untrusted.getRunningTasks().reversed()) {
            MapTaskBuilder builder = null;
            TaskSize size = new TaskSize(MIN_TASK_NANOS, MIN_TASK_NANOS);
            for (OffloadTask.Part part : task.parts.reversed()) {
                if (part.isOpen() && session.mayRun(part.job) && (overdue || !PlacementPolicy.isForced(part.job))) {
                    builder = builder != null ? builder : new MapTaskBuilder(session, task.scan, task.slice, newId);
                    part.close();
                    part.job.addSpeculativeAttempts(1);
                    size.addJob(addWholeJob(builder, part.job));
                    if (size.isFull()) {
                        break;
                    }
                }
            }
            if (builder != null) {
                builder.send(null);
                untrusted.releaseIfUnneeded(task);
                if (overdue) {
                    untrusted.onTaskOverdue(task, nowNanos);
                }
                return true;
            }
        }
        return false;
    }

    /** Returns the job's estimated CPU time. */
    private double addWholeJob(MapTaskBuilder builder, ScheduledJob job) {
        double jobNanos =
                job.costs.getTrustedNanos(builder.scan.getSlice(builder.slice).length());
        job.costs.recordDispatch(false);
        jobs.addService(job, jobNanos);
        builder.addJob(job, 0, false, new Attempts());
        return jobNanos;
    }
}
