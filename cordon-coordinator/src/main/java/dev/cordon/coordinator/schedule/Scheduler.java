package dev.cordon.coordinator.schedule;

import com.google.common.collect.Sets;
import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.JobCatalog.RunningJob;
import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.schedule.dispatch.MergePolicy;
import dev.cordon.coordinator.schedule.dispatch.PlacementPolicy;
import dev.cordon.coordinator.schedule.dispatch.ReuseDispatcher;
import dev.cordon.coordinator.schedule.dispatch.Speculator;
import dev.cordon.coordinator.schedule.dispatch.TrustedDispatcher;
import dev.cordon.coordinator.schedule.dispatch.UntrustedDispatcher;
import dev.cordon.coordinator.schedule.state.JobAdmission;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.JobSchedulingException;
import dev.cordon.coordinator.schedule.state.RangeTasks;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.Task;
import dev.cordon.coordinator.schedule.state.VerificationSampler;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.Fallback;
import dev.cordon.protocol.ProtocolVersion;
import dev.cordon.protocol.TaskIds;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.ClusterLoad;
import dev.cordon.protocol.job.DrainStatus;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.task.Heartbeat;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.protocol.task.WorkerHello;
import io.grpc.Status;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules all running jobs for one leadership term. One thread delivers its events, calls {@link #dispatch} after
 * each group of them, and calls {@link #tick} every {@link #TICK_NANOS}.
 */
public final class Scheduler implements UntrustedPool.Listener {
    public static final long TICK_NANOS = 50_000_000L;

    private static final long SESSION_TIMEOUT_NANOS = 5_000_000_000L;
    /** How long a worker without a session may take to return with its stores, before their slices run again. */
    private static final long RECONNECT_NANOS = 2_000_000_000L;
    /** Jobs that are submitted together start together, so that they share their scans. */
    private static final long SUBMISSION_GAP_NANOS = 150_000_000L;

    private static final long MAX_SUBMISSION_WAIT_NANOS = 1_000_000_000L;
    private static final long SAVE_INTERVAL_NANOS = 15_000_000_000L;
    private static final long LOG_INTERVAL_NANOS = 5_000_000_000L;
    private static final Logger LOGGER = LoggerFactory.getLogger(Scheduler.class);
    private static final int TERM_SHIFT = 40;
    /** A second error within this time that no job is known to have caused fails the newest job. */
    private static final long ERROR_WINDOW_NANOS = 60_000_000_000L;

    static final WorkerCommand HEARTBEAT = WorkerCommand.newBuilder()
            .setHeartbeat(Heartbeat.newBuilder().setProtocolVersion(ProtocolVersion.CURRENT))
            .build();

    /** The scheduler's clock and randomness. As an executor, it runs a callback on the scheduler's thread. */
    public interface Environment extends Executor {
        long getNanos();

        long getCurrentMillis();

        RandomGenerator getRandom();
    }

    private final int workerCount;
    private final JobCatalog catalog;
    private final UntrustedPool pool;
    private final Environment environment;
    private final JobQueue jobs = new JobQueue();
    private final Map<String, WorkerSession> sessions = new TreeMap<>();
    private final Map<String, Integer> indexesByWorker = new HashMap<>();
    private final Map<String, Long> reservationDeadlinesByWorker = new HashMap<>();
    private final Map<String, String> refusalsByWorker = new TreeMap<>();
    private final WorkerAvoidance avoidance = new WorkerAvoidance(sessions);
    private final WorkerDrains drains = new WorkerDrains(jobs, sessions);
    private final VerificationSampler sampler;
    private final WritePermits permits;
    private final TaskAdoption adoption;
    private final WorkerDeaths deaths;
    private final SpillAdmission spills;
    private final UntrustedDispatcher untrusted;
    private final TrustedDispatcher trusted;
    private final ReuseDispatcher reuse;
    private final Speculator speculator;
    private final JobLifecycle lifecycle;
    private final TaskOutcomes outcomes;
    private final MergeScheduler merges;
    private final FinishEstimator finish;
    private final long recoveryEndNanos;
    private final long startMillis;

    private PlacementPolicy.Decision decision = PlacementPolicy.Decision.IDLE;
    private long lastId;
    private long lastUntrustedId;
    private boolean hasInheritedJobs;
    private boolean needsDecision;
    private long burstStartNanos;
    private long startAtNanos;
    private long lastTickNanos;
    private long nextSaveNanos;
    private long nextLogNanos = Long.MIN_VALUE;
    private long errorWindowEndNanos = Long.MIN_VALUE;

    /** @param workerCount the number of configured trusted workers */
    public Scheduler(long term, int workerCount, JobCatalog catalog, UntrustedPool pool, Environment environment) {
        this.workerCount = workerCount;
        this.catalog = catalog;
        this.pool = pool;
        this.environment = environment;
        long nowNanos = environment.getNanos();
        // Task and store IDs carry the term, so none repeats under a later leader.
        lastId = term << TERM_SHIFT;
        LongSupplier newId = () -> ++lastId;
        // With one sequence, the gaps would tell the untrusted pool how many tasks the trusted pool runs.
        lastUntrustedId = lastId;
        LongSupplier newUntrustedId = () -> ++lastUntrustedId;
        sampler = new VerificationSampler(environment.getRandom());
        untrusted = new UntrustedDispatcher(pool, jobs, newUntrustedId, nowNanos);
        reuse = new ReuseDispatcher(jobs, sessions.values(), newId);
        trusted = new TrustedDispatcher(jobs, sessions, untrusted, reuse, sampler, newId);
        speculator = new Speculator(sessions, newId);
        lifecycle = new JobLifecycle(sessions, jobs, untrusted, reuse, sampler, catalog, pool, environment);
        permits = new WritePermits(sessions, lifecycle, catalog, environment);
        adoption = new TaskAdoption(sessions.values(), workerCount, nowNanos, this::onWorkerEvent);
        deaths = new WorkerDeaths(lifecycle);
        spills = new SpillAdmission(jobs, sessions.values(), lifecycle);
        outcomes = new TaskOutcomes(
                jobs, lifecycle, reuse, sampler, avoidance, spills, pool, untrusted.getGroups(), environment);
        RangeTasks ranges = new RangeTasks(pool, newUntrustedId);
        merges = new MergeScheduler(jobs, sessions, lifecycle, spills, sampler, ranges, newId, environment);
        finish = new FinishEstimator(untrusted);
        recoveryEndNanos = nowNanos + RECONNECT_NANOS;
        startMillis = environment.getCurrentMillis();
        startAtNanos = nowNanos;
        lastTickNanos = nowNanos;
        nextSaveNanos = nowNanos + SAVE_INTERVAL_NANOS;
    }

    /** Call first. {@code saver} gets the untrusted workers and cache names whose results are revoked, after each change. */
    void restoreRevocations(Collection<String> origins, Consumer<Set<String>> saver) {
        reuse.restoreRevocations(origins, saver);
    }

    /**
     * Returns the scheduler that replaces this one after {@code error}, which may have left any state inconsistent. It
     * resumes from the workers' stores as a new leader does, and fails the job that caused the error.
     */
    Scheduler recover(Throwable error, Consumer<Set<String>> revocationSaver) {
        long nowNanos = environment.getNanos();
        Scheduler next = new Scheduler(0, workerCount, catalog, pool, environment);
        next.lastId = lastId;
        next.lastUntrustedId = lastUntrustedId;
        next.restoreRevocations(reuse.getRevokedOrigins(), revocationSaver);
        next.errorWindowEndNanos =
                error instanceof JobSchedulingException ? errorWindowEndNanos : nowNanos + ERROR_WINDOW_NANOS;
        untrusted.releaseAllTasks();
        merges.releaseAllTasks();
        for (WorkerSession session : sessions.values()) {
            session.connection.close();
            for (Task task : session.tasks.values()) {
                if (task instanceof Task.Map map && map.offload() instanceof Task.Offload offload) {
                    pool.releaseTask(offload.group(), offload.result().getTaskId());
                } else if (task instanceof Task.Explain(var explanation)) {
                    explanation.completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
                }
            }
        }
        ScheduledJob newest = null;
        for (ScheduledJob job : jobs.getAll()) {
            pool.releaseJob(job.id);
            JobReport report =
                    job.report.clone().putAllExternalWrites(job.writes.getAll()).build();
            next.onJobStarted(new RunningJob(
                    report, job.spec, job.inputs, TimeUnit.NANOSECONDS.toMillis(nowNanos - job.submittedNanos)));
            newest = job.phase == ScheduledJob.Phase.ENDING ? newest : job;
            job.enterPhase(ScheduledJob.Phase.ENDED);
        }
        long failedJobId = error instanceof JobSchedulingException attributed
                ? attributed.jobId
                : newest != null && nowNanos < errorWindowEndNanos ? newest.id : 0;
        if (next.jobs.find(failedJobId) instanceof ScheduledJob job) {
            Throwable cause =
                    error instanceof JobSchedulingException ? Objects.requireNonNull(error.getCause()) : error;
            next.lifecycle.fail(
                    job,
                    JobState.JOB_STATE_FAILED,
                    "the job could not be scheduled: " + cause.getClass().getName()
                            + "; see the coordinator leader's log");
        }
        return next;
    }

    public void onJobStarted(RunningJob running) {
        if (jobs.find(running.report().getId()) != null) {
            return;
        }
        long nowNanos = environment.getNanos();
        hasInheritedJobs |= running.report().getSubmittedMillis() < startMillis;
        if (jobs.getAll().isEmpty()) {
            burstStartNanos = nowNanos;
        } else if (nowNanos - burstStartNanos < MAX_SUBMISSION_WAIT_NANOS) {
            startAtNanos = nowNanos + SUBMISSION_GAP_NANOS;
        }
        jobs.add(running, nowNanos);
        // An earlier release may have accepted the job.
        JobLimits.checkReduceCount(running.spec().getReduceCount())
                .ifPresent(problem -> lifecycle.fail(
                        Objects.requireNonNull(jobs.find(running.report().getId())),
                        JobState.JOB_STATE_FAILED,
                        problem));
    }

    public void onJobEnded(long jobId) {
        lifecycle.release(jobId);
    }

    public void killJob(long jobId) {
        ScheduledJob job = jobs.find(jobId);
        if (job != null) {
            lifecycle.fail(job, JobState.JOB_STATE_KILLED, "the job was killed");
        }
    }

    /** Completes once the catalog has the priority. */
    public CompletableFuture<?> setPriority(long jobId, int priority) {
        ScheduledJob job = jobs.find(jobId);
        if (job == null) {
            return CompletableFuture.completedFuture(null);
        }
        job.report.setPriority(priority);
        return saveReport(job);
    }

    /** The live report of a running job; otherwise {@code stored}. */
    public JobReport getLiveReport(JobReport stored) {
        ScheduledJob job = jobs.find(stored.getId());
        if (job == null || stored.getState() != JobState.JOB_STATE_RUNNING) {
            return stored;
        }
        JobReport.Builder report = job.buildReport(environment.getCurrentMillis())
                .setProjectedRemainingSeconds(finish.getRemainingSeconds())
                .setProjectionExceeded(finish.isProjectionExceeded());
        if (sessions.size() < TrustedDispatcher.MIN_OUTPUT_REPLICAS) {
            report.setWaitingReason("the output needs " + TrustedDispatcher.MIN_OUTPUT_REPLICAS
                    + " trusted workers, and "
                    + sessions.size() + " can be reached"
                    + refusalsByWorker.values().stream().map("; "::concat).collect(Collectors.joining()));
        } else if (job.isSuspended) {
            report.setWaitingReason("the map output of other jobs leaves too little space on the spill disks");
        } else if (job.awaitsHeap) {
            report.setWaitingReason(
                    "the class files and settings of other jobs leave too little of a trusted worker's heap");
        } else if (job.plan.getIsolation() != Isolation.ISOLATION_SHARED
                && sessions.values().stream().noneMatch(session -> session.admission.hasProcessSlot(job))) {
            report.setWaitingReason("each trusted worker already holds " + JobAdmission.MAX_JOB_PROCESSES
                    + " or more jobs with processes of their own");
        }
        refusalsByWorker
                .values()
                .forEach(refusal -> report.addPlacementReasons("a trusted worker is refused, because " + refusal));
        return report.build();
    }

    DrainStatus drainWorker(String workerId) {
        return drains.drainWorker(workerId, environment.getNanos());
    }

    public ClusterLoad getLoad() {
        return ClusterLoad.newBuilder()
                .setTrustedThreads(WorkerSession.countThreads(sessions.values()))
                .setBusyTrustedThreads(sessions.values().stream()
                        .mapToInt(session -> session.threadCount - session.countIdleThreads())
                        .sum())
                .setUntrustedThreads(untrusted.getThreadCount())
                .setBusyUntrustedThreads(Math.min(
                        untrusted.getThreadCount(), untrusted.getRunningTasks().size()))
                .setLinkCongested(untrusted.getLinkRate().isCongested())
                .setLinkBytesPerSecond(
                        untrusted.getLinkRate().wasCongested()
                                ? untrusted.getLinkRate().getConfirmedBytesPerSecond()
                                : 0)
                .build();
    }

    public CompletableFuture<JobExplanation> explainJob(JobSpec spec, List<FileEntry> inputs) {
        CompletableFuture<JobExplanation> explanation = new CompletableFuture<>();
        TrustedDispatcher.selectPlanningWorker(spec, sessions.values())
                .ifPresentOrElse(
                        session -> session.sendExplanation(++lastId, new Task.Explain(explanation), spec, inputs),
                        () -> explanation.completeExceptionally(Status.UNAVAILABLE
                                .withDescription("no trusted worker can be reached")
                                .asRuntimeException()));
        return explanation;
    }

    public void onWorkerEvent(WorkerSession session, WorkerEvent event) {
        if (event.hasHello()) {
            onHello(session, event.getHello());
        }
        if (sessions.get(session.workerId) != session) {
            return;
        }
        session.lastEventNanos = environment.getNanos();
        long taskId = event.hasRequestWriteTaskId() ? event.getRequestWriteTaskId() : TaskIds.getAnsweredTaskId(event);
        Task task = session.tasks.get(taskId);
        if (task == null && taskId != 0) {
            TaskAdoption.deferEvent(session, taskId, event);
        }
        if (task != null && task.findOnlyJob() instanceof ScheduledJob job) {
            JobSchedulingException.runForJob(job, () -> applyEvent(session, event, task));
        } else {
            applyEvent(session, event, task);
        }
    }

    /** The worker gets no session, for the reason that {@code refusal} gives. */
    void onWorkerRefused(String workerId, String refusal) {
        if (!refusal.equals(refusalsByWorker.put(workerId, refusal))) {
            LOGGER.warn("A session is refused, because {}", refusal);
        }
    }

    /** {@code task} is the one that has sent {@code event}. */
    private void applyEvent(WorkerSession session, WorkerEvent event, @Nullable Task task) {
        switch (event.getEventCase()) {
            case HEARTBEAT -> {
                WorkerDeaths.onHeartbeat(session, event.getHeartbeat().getHeapShortageCount());
                outcomes.onStalledTasks(session, event.getHeartbeat().getStalledJobIdsByTaskMap());
            }
            case PLAN_FINISHED -> {
                // The worker's heartbeats may wait behind a burst of large plans.
                session.connection.send(HEARTBEAT);
                if (task instanceof Task.Plan plan && plan.job().report.getSubmittedMillis() < startMillis) {
                    adoption.deferPlan(plan, event.getPlanFinished().getPlan(), environment.getNanos());
                }
                outcomes.onPlanFinished(session, event.getPlanFinished());
                if (task instanceof Task.Plan plan) {
                    adoption.adoptTasks(plan.job());
                }
                needsDecision = true;
            }
            case MAP_FINISHED -> {
                permits.onMapFinished(task, event.getMapFinished());
                if (!merges.onSegmentFinished(session, event.getMapFinished())) {
                    outcomes.onMapFinished(session, event.getMapFinished());
                }
            }
            case RANGE_FINISHED -> outcomes.onRangeFinished(session, event.getRangeFinished());
            case REDUCE_FINISHED -> {
                permits.onReduceFinished(task, event.getReduceFinished());
                outcomes.onReduceFinished(session, event.getReduceFinished());
            }
            case REQUEST_WRITE_TASK_ID -> permits.onRequest(session, event.getRequestWriteTaskId());
            case EXTERNAL_READ_JOB_ID -> {
                if (jobs.find(event.getExternalReadJobId()) instanceof ScheduledJob job) {
                    job.report.setReadExternally(true);
                }
            }
            case CACHE_LISTING -> {
                if (jobs.find(event.getCacheListing().getJobId()) instanceof ScheduledJob job) {
                    // After a drain, the listing takes these slices before any other worker can.
                    job.ledger.releaseReservation(session.workerId);
                }
                outcomes.onRevocationsReported(event.getCacheListing().getRevokedOriginsList());
                needsDecision |= reuse.onListing(session, event.getCacheListing());
            }
            default -> {}
        }
    }

    public void onSessionClosed(WorkerSession session) {
        if (sessions.remove(session.workerId, session)) {
            session.connection.close();
            session.ranges.values().forEach(range -> range.split(session));
            deaths.onSessionLost(session);
            outcomes.onSessionLost(session);
            if (session.isDraining) {
                drains.onWorkerStopped(session);
            }
            reuse.onSessionLost(session);
            reservationDeadlinesByWorker.put(
                    session.workerId,
                    environment.getNanos() + (session.isDraining ? WorkerDrains.RESTART_NANOS : RECONNECT_NANOS));
        }
    }

    /** Ends every session, when this coordinator no longer leads. */
    public void close() {
        List.copyOf(sessions.values()).forEach(this::onSessionClosed);
    }

    @Override
    public void onGroupStatus(int group, int threadCount, long backlogBytes) {
        untrusted.onGroupStatus(group, threadCount, backlogBytes);
        merges.onGroupStatus(group, threadCount);
    }

    @Override
    public void onGroupLost(int group) {
        untrusted.onGroupLost(group);
        merges.onGroupStatus(group, 0);
    }

    @Override
    public void onGatewayLost(String gatewayId) {
        untrusted.onGatewayLost(gatewayId);
    }

    @Override
    public void onWorkerChanged(String workerId) {
        sampler.forgetPasses(workerId);
    }

    @Override
    public void onCodeRevoked(long jobId) {
        // A job whose map output is complete needs its code only after a loss, and its tasks then fail over.
        if (jobs.find(jobId) instanceof ScheduledJob job
                && job.phase == ScheduledJob.Phase.RUNNING
                && job.untrustedCode != null
                && !job.isReadyToReduce()) {
            lifecycle.fallBack(
                    job,
                    Fallback.TRUSTED_POOL,
                    "restarted inside, because the labels of a constant, a setting or a lookup table changed");
        }
    }

    @Override
    public void onResidencyChanged() {
        untrusted.getGroups().onResidencyChanged();
    }

    @Override
    public void onTaskFinished(UntrustedPool.TaskResult result) {
        finish.recordUntrustedResult(result);
        untrusted.onTaskFinished(result, environment.getNanos());
        merges.onTaskFinished(result);
    }

    @Override
    public void onTaskFailed(long taskId) {
        untrusted.onTaskFailed(taskId);
        merges.onTaskFailed(taskId);
    }

    @Override
    public void onExtraAttempts(long taskId, int speculativeCount, int failedCount) {
        untrusted.onExtraAttempts(taskId, speculativeCount, failedCount);
    }

    @Override
    public void onLinkBytes(long jobId, long bytesToUntrusted, long bytesToTrusted) {
        ScheduledJob job = jobs.find(jobId);
        // A restarted gateway repeats the totals of ended jobs, which say nothing about the link's rate.
        if (job != null) {
            untrusted.getLinkRate().recordArrival(bytesToTrusted);
            job.report
                    .setLinkBytesToUntrusted(job.report.getLinkBytesToUntrusted() + bytesToUntrusted)
                    .setLinkBytesToTrusted(job.report.getLinkBytesToTrusted() + bytesToTrusted);
        }
    }

    public void tick() {
        long nowNanos = environment.getNanos();
        // After a pause of this process, the workers' silence says nothing about them.
        long pauseNanos = Math.max(0, nowNanos - lastTickNanos - 4 * TICK_NANOS);
        long elapsedNanos = nowNanos - lastTickNanos;
        jobs.decayService(elapsedNanos);
        lastTickNanos = nowNanos;
        reuse.extendLookups(pauseNanos);
        for (WorkerSession session : List.copyOf(sessions.values())) {
            session.lastEventNanos = Math.min(nowNanos, session.lastEventNanos + pauseNanos);
            if (nowNanos - session.lastEventNanos > SESSION_TIMEOUT_NANOS) {
                onSessionClosed(session);
            } else if (nowNanos > recoveryEndNanos) {
                List.copyOf(Sets.union(session.reportedStores.keySet(), session.plannedJobIds)).stream()
                        .filter(jobId -> jobs.find(jobId) == null)
                        .forEach(session::releaseJob);
            }
        }
        sessions.values().forEach(WorkerSession::cancelObsoleteTasks);
        drains.tick(nowNanos);
        speculator.tick(nowNanos);
        Map.copyOf(reservationDeadlinesByWorker).forEach((workerId, deadlineNanos) -> {
            if (nowNanos > deadlineNanos) {
                releaseReservations(workerId);
            }
        });
        boolean saves = nowNanos >= nextSaveNanos;
        nextSaveNanos = saves ? nowNanos + SAVE_INTERVAL_NANOS : nextSaveNanos;
        avoidance.updatePartitionedWorkers(nowNanos);
        for (ScheduledJob job : List.copyOf(jobs.getAll())) {
            avoidance.updateJob(job, nowNanos);
            JobSchedulingException.runForJob(job, () -> checkJob(job, nowNanos, saves));
        }
        untrusted.tick(nowNanos);
        ClusterLoad load = getLoad();
        jobs.getOrder().forEach(job -> job.recordCapacity(load));
        MergePolicy.decide(jobs.getOrder(), load.getTrustedThreads(), decision, untrusted.getLinkRate());
        merges.tick();
        List<ScheduledJob> unfinished = Stream.concat(
                        jobs.getOrder().stream(),
                        jobs.getAll().stream()
                                .filter(job -> job.isSuspended && job.phase == ScheduledJob.Phase.RUNNING))
                .toList();
        finish.tick(elapsedNanos, unfinished, sessions.values(), decision);
        if (nowNanos >= nextLogNanos && !jobs.getOrder().isEmpty()) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            LOGGER.info(
                    "{} jobs, {} offloaded; seconds left: {}; as placed: trusted {}, untrusted {}, link {}; {}",
                    jobs.getOrder().size(),
                    jobs.getOrder().stream().filter(job -> job.offloaded).count(),
                    finish.describeProjection(),
                    Math.round(decision.trustedSeconds()),
                    Math.round(decision.untrustedSeconds()),
                    Math.round(decision.linkSeconds()),
                    untrusted.describeQueues());
        }
        needsDecision = true;
    }

    public void dispatch() {
        long nowNanos = environment.getNanos();
        // A worker that has not returned yet may hold a job's plan, a store, or word of the job's restart.
        boolean isRecovering = hasInheritedJobs && nowNanos < recoveryEndNanos && sessions.size() < workerCount;
        if (!isRecovering) {
            trusted.dispatchPlans(nowNanos, job -> adoption.awaitsWorkers(job, nowNanos));
        }
        if (needsDecision) {
            needsDecision = false;
            // Stores that outlived the last leader are adopted only while their slices are pending.
            if (!isRecovering) {
                reuse.sendLookups(nowNanos);
            }
            spills.admitJobs(nowNanos);
            jobs.sort();
            decision = PlacementPolicy.decide(
                    jobs.getOrder(),
                    getLoad().getTrustedThreads(),
                    untrusted.getThreadCount(),
                    untrusted.getLinkRate().getBytesPerSecond());
            untrusted.onPlacementDecided(decision, sessions.values());
            trusted.onPlacementDecided();
        }
        if (nowNanos >= startAtNanos && !isRecovering) {
            merges.dispatch();
            untrusted.dispatch(nowNanos, decision);
            trusted.dispatch(nowNanos, decision);
        }
    }

    private void onHello(WorkerSession session, WorkerHello hello) {
        WorkerSession previous = sessions.get(session.workerId);
        if (previous != null) {
            onSessionClosed(previous);
        }
        session.workerIndex = indexesByWorker.computeIfAbsent(session.workerId, _ -> indexesByWorker.size());
        session.threadCount = Math.max(1, hello.getThreadCount());
        session.incarnation = hello.getIncarnation();
        session.heapBytes = hello.getHeapBytes();
        session.heapShortageCount = hello.getHeapShortageCount();
        refusalsByWorker.remove(session.workerId);
        avoidance.forgetWorker(session.workerId);
        deaths.onHello(session);
        hello.getStoresList().forEach(store -> session.reportedStores.put(store.getJobId(), store));
        session.plannedJobIds.addAll(hello.getPlannedJobIdsList());
        sessions.put(session.workerId, session);
        if (drains.consumeRestart(session)) {
            reservationDeadlinesByWorker.put(session.workerId, environment.getNanos() + WorkerDrains.LISTING_NANOS);
        } else {
            releaseReservations(session.workerId);
        }
        outcomes.onMismatchesReported(hello);
        for (ScheduledJob job : jobs.getAll()) {
            lifecycle.adoptStore(session, job);
            job.ledger.keepInterruptedInside(session.workerId);
        }
        for (StoreState store : hello.getStoresList()) {
            if (TaskAdoption.describesProcess(store) && jobs.find(store.getJobId()) instanceof ScheduledJob job) {
                JobSchedulingException.runForJob(job, () -> adoption.adoptTasks(job));
            }
        }
        reuse.onSessionOpened(session);
        session.connection.send(HEARTBEAT);
    }

    private void releaseReservations(String workerId) {
        reservationDeadlinesByWorker.remove(workerId);
        jobs.getAll().forEach(job -> job.ledger.releaseReservation(workerId));
    }

    private void checkJob(ScheduledJob job, long nowNanos, boolean saves) {
        long timeoutMillis = job.spec.getTimeoutMillis();
        JobState stateToRecord = job.stateToRecord;
        if (stateToRecord != null && !job.isBackingOff(nowNanos)) {
            job.stateToRecord = null;
            lifecycle.end(job, stateToRecord);
        } else if (timeoutMillis > 0 && TimeUnit.NANOSECONDS.toMillis(nowNanos - job.submittedNanos) > timeoutMillis) {
            lifecycle.fail(job, JobState.JOB_STATE_FAILED, "the job exceeded its timeout of " + timeoutMillis + " ms");
        } else if (job.phase == ScheduledJob.Phase.RUNNING
                && (job.awaitsMapTasks ? job.isMapped() : !job.writes.getAll().isEmpty())
                && job.reduces.getUnfinishedCount() == 0) {
            // The repeated map tasks have ended, or an earlier leader has recorded the results of all partitions.
            lifecycle.commit(job);
        } else if (saves && job.phase == ScheduledJob.Phase.RUNNING && job.getLinkBytes() != job.savedLinkBytes) {
            var unused = saveReport(job);
        }
    }

    /** A failed save is not retried: the next one, or the job's end, replaces it. */
    private CompletableFuture<JobReport> saveReport(ScheduledJob job) {
        job.savedLinkBytes = job.getLinkBytes();
        return catalog.updateJob(job.buildStoredReport().build());
    }
}
