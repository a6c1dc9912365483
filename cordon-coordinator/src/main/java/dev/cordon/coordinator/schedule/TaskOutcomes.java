package dev.cordon.coordinator.schedule;

import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.schedule.dispatch.ReuseDispatcher;
import dev.cordon.coordinator.schedule.dispatch.WorkerGroups;
import dev.cordon.coordinator.schedule.state.CachedRange;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.Task;
import dev.cordon.coordinator.schedule.state.TraceIndex;
import dev.cordon.coordinator.schedule.state.VerificationSampler;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.Fallback;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.PlanFinished;
import dev.cordon.protocol.task.RangeFinished;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerHello;
import io.grpc.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the answers of trusted workers, and the loss of their sessions, to jobs. */
final class TaskOutcomes {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskOutcomes.class);
    private static final int MAX_OUT_OF_MEMORY_COUNT = 2;

    private final JobQueue jobs;
    private final JobLifecycle lifecycle;
    private final ReuseDispatcher reuse;
    private final VerificationSampler sampler;
    private final WorkerAvoidance avoidance;
    private final SpillAdmission spills;
    private final UntrustedPool pool;
    private final WorkerGroups groups;
    private final Scheduler.Environment environment;
    /** The jobs whose rewritten classes a worker's hello has reported as wrong. They may not be planned yet. */
    private final Set<Long> mismatchedJobIds = new HashSet<>();

    TaskOutcomes(
            JobQueue jobs,
            JobLifecycle lifecycle,
            ReuseDispatcher reuse,
            VerificationSampler sampler,
            WorkerAvoidance avoidance,
            SpillAdmission spills,
            UntrustedPool pool,
            WorkerGroups groups,
            Scheduler.Environment environment) {
        this.groups = groups;
        this.jobs = jobs;
        this.lifecycle = lifecycle;
        this.reuse = reuse;
        this.sampler = sampler;
        this.avoidance = avoidance;
        this.spills = spills;
        this.pool = pool;
        this.environment = environment;
    }

    void onPlanFinished(WorkerSession session, PlanFinished finished) {
        Task task = session.tasks.remove(finished.getTaskId());
        if (task instanceof Task.Explain(var explanation)) {
            if (finished.getFailure().getKind() == FailureKind.FAILURE_KIND_ANALYSIS_TIMEOUT) {
                explanation.complete(JobExplanation.newBuilder()
                        .addReasons(PlacementReason.newBuilder()
                                .setMessage("the job runs unmodified, because "
                                        + finished.getFailure().getMessage()))
                        .build());
            } else if (finished.hasFailure()) {
                explanation.completeExceptionally((finished.getFailure().getKind() == FailureKind.FAILURE_KIND_JOB
                                ? Status.INVALID_ARGUMENT
                                : Status.UNAVAILABLE)
                        .withDescription(finished.getFailure().getMessage())
                        .asRuntimeException());
            } else {
                explanation.complete(finished.getPlan().getExplanation());
            }
        } else if (task instanceof Task.Plan plan && plan.isCurrent()) {
            ScheduledJob job = plan.job();
            job.addTrustedCpu(finished.getCpuNanos());
            FailureKind kind = finished.getFailure().getKind();
            if (job.unanalyzedReason.isEmpty()
                    && (kind == FailureKind.FAILURE_KIND_ANALYSIS_TIMEOUT
                            || kind == FailureKind.FAILURE_KIND_OUT_OF_MEMORY)) {
                job.unanalyzedReason = "its analysis needed too much time or memory";
                // A speculative attempt would need as much.
                plan.attempts().recordSuccess();
                job.enterPhase(ScheduledJob.Phase.UNPLANNED);
            } else if (finished.hasFailure()) {
                requeue(plan);
                // No job code runs in a plan without an analysis, so another job may have exhausted the heap.
                onFailure(
                        session,
                        plan,
                        job,
                        kind == FailureKind.FAILURE_KIND_OUT_OF_MEMORY
                                ? finished.getFailure().toBuilder()
                                        .setKind(FailureKind.FAILURE_KIND_TRANSIENT)
                                        .setMayBePermanent(true)
                                        .build()
                                : finished.getFailure());
            } else {
                plan.attempts().recordSuccess();
                job.recordProgress();
                job.failures.recordSuccess(plan.getKey(), session.workerId);
                lifecycle.start(job, finished.getPlan());
                spills.onJobPlanned(job);
                restartIfMismatched(job);
            }
        }
    }

    void onMapFinished(WorkerSession session, MapFinished finished) {
        Task answered = session.tasks.remove(finished.getTaskId());
        if (answered instanceof Task.Replay replay && replay.isCurrent()) {
            onReplayFinished(session, replay, finished);
        }
        if (!(answered instanceof Task.Map task)) {
            return;
        }
        Task.Offload offload = task.offload();
        int untrustedIndex =
                offload == null ? -1 : sampler.getWorkerIndex(offload.result().getUntrustedWorkerId());
        // In so short a loop, the processor's cache misses on the outcomes and stores overlap.
        for (int index = 0; index < task.assignments().size(); index++) {
            Task.Assignment assignment = task.assignments().get(index);
            if (!finished.hasStalledJobIndex() || finished.getStalledJobIndex() != index) {
                assignment
                        .job()
                        .addTrustedMapCpu(
                                finished.getOutcomes(index).getStatistics().getCpuNanos());
                assignment.store().prepareAddition();
            }
        }
        for (int index = 0; index < task.assignments().size(); index++) {
            Task.Assignment assignment = task.assignments().get(index);
            SliceOutcome outcome = finished.getOutcomes(index);
            if (finished.hasStalledJobIndex() && finished.getStalledJobIndex() == index) {
                assignment.job().hasStalled = true;
                session.tasks.put(finished.getTaskId(), new Task.Map(task.slice(), List.of(assignment), offload));
                continue;
            }
            FailureKind kind = outcome.getFailure().getKind();
            if (assignment.verified()) {
                sampler.refundReservation();
            }
            if (outcome.getRejectedHeldPartial()) {
                assignment.job().merging.rejectHeldPartials();
            }
            if (!assignment.isCurrent()) {
                continue;
            }
            if (assignment.attempts().hasSucceeded()) {
                onSupersededSlice(session, task, assignment, outcome, untrustedIndex);
            } else if (outcome.hasFailure()) {
                onSliceFailed(session, task, assignment, outcome.getFailure());
            } else {
                if (assignment.attempts().recordSuccess()) {
                    assignment.ledger().addSupersededTask(task.slice());
                }
                assignment.job().failures.recordMapSuccess(task.slice(), session.workerId);
                if (!assignment.job().scan.isOfBlocks()) {
                    assignment.job().acceptedAttemptNumbers.add(finished.getTaskId());
                }
                acceptSlice(task, assignment, outcome, untrustedIndex);
            }
            if (kind == FailureKind.FAILURE_KIND_MISMATCH || kind == FailureKind.FAILURE_KIND_REWRITE_MISMATCH) {
                onMismatch(
                        assignment.job(),
                        kind,
                        offload == null ? "" : offload.result().getUntrustedWorkerId());
            }
        }
        for (SliceOutcome outcome : finished.getOutcomesList()) {
            if (outcome.hasReusedWorkerId()) {
                discardResultsIfRevoked(outcome.getReusedWorkerId());
            }
        }
        if (offload != null) {
            if (!finished.hasStalledJobIndex()) {
                pool.releaseTask(offload.group(), offload.result().getTaskId());
            }
            String workerId = offload.result().getUntrustedWorkerId();
            if (workerId.equals(finished.getFaultyWorkerId()) || sampler.isExcluded(workerId)) {
                excludeWorker(workerId);
            }
        }
    }

    void onRangeFinished(WorkerSession session, RangeFinished finished) {
        CachedRange range = session.ranges.remove(finished.getTaskId());
        if (range != null && finished.getIsSplit()) {
            range.split(session);
        } else if (range != null) {
            range.acceptSlices(session, finished, sampler);
            finished.getReusedWorkersList().forEach(worker -> discardResultsIfRevoked(worker.getWorkerId()));
        }
    }

    private void discardResultsIfRevoked(String untrustedWorkerId) {
        if (reuse.isRevoked(untrustedWorkerId)) {
            discardResultsOf(untrustedWorkerId);
        }
    }

    /** Gives the untrusted worker no more tasks, and discards its results in running jobs and in the caches. */
    void excludeWorker(String untrustedWorkerId) {
        if (sampler.exclude(untrustedWorkerId)) {
            pool.excludeWorker(untrustedWorkerId);
            reuse.revokeWorker(untrustedWorkerId);
        }
        discardResultsOf(untrustedWorkerId);
    }

    void onMismatchesReported(WorkerHello hello) {
        hello.getFaultyWorkerIdsList().forEach(this::excludeWorker);
        if (mismatchedJobIds.addAll(hello.getMismatchedJobIdsList())) {
            List.copyOf(jobs.getAll()).forEach(this::restartIfMismatched);
        }
    }

    private void restartIfMismatched(ScheduledJob job) {
        if (mismatchedJobIds.contains(job.id)
                && job.phase == ScheduledJob.Phase.RUNNING
                && (job.untrustedCode != null
                        || MapStrategy.of(job.plan).getBlockPlan().getRewriteMapper())) {
            onMismatch(job, FailureKind.FAILURE_KIND_REWRITE_MISMATCH, "");
        }
    }

    /** Adopts the revocations that a worker has stored, if their leader failed before the catalog had them. */
    void onRevocationsReported(List<String> origins) {
        List<String> unknown =
                origins.stream().filter(origin -> !reuse.isRevoked(origin)).toList();
        reuse.revokeOrigins(unknown);
        unknown.forEach(this::discardResultsOf);
    }

    void onReduceFinished(WorkerSession session, ReduceFinished finished) {
        if (!(session.tasks.remove(finished.getTaskId()) instanceof Task.Reduce task)) {
            return;
        }
        ScheduledJob job = task.job();
        job.addTrustedCpu(finished.getCpuNanos());
        if (!task.isCurrent()) {
            return;
        }
        if (finished.hasFailure()) {
            if (task.unit().range() != null && finished.getFailure().getKind() == FailureKind.FAILURE_KIND_JOB) {
                // Only the whole partition gives the reference's failure, which is that of its first failing group.
                rejectSplit(job, "a key range failed");
            } else {
                requeue(task);
                onFailure(session, task, job, finished.getFailure());
            }
            return;
        }
        job.recordProgress();
        job.failures.recordSuccess(task.getKey(), session.workerId);
        task.attempts().recordSuccess();
        job.acceptedAttemptNumbers.add(finished.getTaskId());
        if (!job.reduces.accept(task.unit(), finished)) {
            rejectSplit(job, "the key ranges were not adjacent");
        } else if (job.reduces.getUnfinishedCount() == 0) {
            job.awaitsMapTasks = job.plan.getHasSideEffects() && !job.isMapped();
            if (!job.awaitsMapTasks) {
                lifecycle.commit(job);
            }
        }
    }

    void onStalledTasks(WorkerSession session, Map<Long, Long> jobIdsByTask) {
        session.admission.setStalledTasks(jobIdsByTask);
        jobIdsByTask.forEach((taskId, jobId) -> {
            if (jobs.find(jobId) instanceof ScheduledJob job && session.tasks.get(taskId) instanceof Task.Map) {
                job.hasStalled = true;
            }
        });
    }

    void onSessionLost(WorkerSession session) {
        for (Task lost : session.tasks.values()) {
            switch (lost) {
                case Task.Explain task ->
                    task.explanation().completeExceptionally(Status.UNAVAILABLE.asRuntimeException());
                case Task.Plan task -> {
                    if (task.isCurrent()) {
                        requeue(task);
                    }
                }
                case Task.Reduce task -> {
                    if (task.isCurrent()) {
                        requeue(task);
                        task.job().addFailedAttempts(1);
                    }
                }
                case Task.Map task -> reserveSlices(session, task);
                case Task.Replay task -> {
                    task.ledger().requeue(task.splitIndex());
                    task.job().addFailedAttempts(1);
                }
                case Task.Segment task -> task.merge().job.addFailedAttempts(1);
            }
        }
        session.tasks.clear();
        for (ScheduledJob job : jobs.getAll()) {
            boolean hadReplays = job.replays.reserveStores(session.workerId);
            // A store of replayed splits does not outlive its session.
            job.replays.releaseReservation(session.workerId);
            if (job.ledger.reserveStores(session.workerId)
                    || hadReplays
                    || job.merging.hasSegmentStore(session.workerId)) {
                job.onMapOutputLost();
            }
        }
    }

    private void onReplayFinished(WorkerSession session, Task.Replay task, MapFinished finished) {
        SliceOutcome outcome = finished.getOutcomes(0);
        ScheduledJob job = task.job();
        job.addTrustedMapCpu(outcome.getStatistics().getCpuNanos());
        if (finished.hasTraceLocations()) {
            task.ledger().requeue(task.splitIndex());
            if (task.hasCurrentTraces()) {
                job.traceIndex = new TraceIndex(task.traces().getStoresList(), finished.getTraceLocations());
            }
            return;
        }
        if (!outcome.hasFailure() && task.hasCurrentTraces()) {
            task.ledger().accept(task.store(), task.splitIndex(), outcome);
            job.acceptedAttemptNumbers.add(finished.getTaskId());
            job.failures.recordSuccess(task.getKey(), session.workerId);
            job.recordProgress();
            return;
        }
        task.ledger().requeue(task.splitIndex());
        if (task.hasCurrentTraces()) {
            onFailure(session, task, job, outcome.getFailure());
        } else if (!outcome.hasFailure() || outcome.getFailure().getKind() != FailureKind.FAILURE_KIND_TRANSIENT) {
            // The task read an outdated list of stores. Its success may have stored a slice twice, and its failure may
            // have cost its own store.
            lifecycle.dropStore(job, session.workerId, task.store().storeId);
        }
    }

    private static void requeue(Task.Plan task) {
        if (task.attempts().recordFailure()) {
            task.job().enterPhase(ScheduledJob.Phase.UNPLANNED);
        }
    }

    private static void requeue(Task.Reduce task) {
        if (task.attempts().recordFailure()) {
            task.job().reduces.requeue(task.unit());
        }
    }

    private static void rejectSplit(ScheduledJob job, String cause) {
        job.addFailedAttempts(1);
        job.addReason(cause + ", so one task reduces each remaining partition");
        job.reduces.rejectSplit();
    }

    private void reserveSlices(WorkerSession session, Task.Map task) {
        for (Task.Assignment assignment : task.listCurrentAssignments()) {
            if (assignment.attempts().hasSucceeded()) {
                assignment.ledger().removeSupersededTask(task.slice());
            } else if (assignment.attempts().recordFailure()) {
                assignment.ledger().reserveSlice(session.workerId, task.slice());
                if (staysInside(assignment.job(), task.slice())) {
                    assignment.ledger().markInterrupted(session.workerId, task.slice());
                }
            }
            assignment.job().addFailedAttempts(1);
        }
        Task.Offload offload = task.offload();
        if (offload != null) {
            pool.releaseTask(offload.group(), offload.result().getTaskId());
        }
    }

    /** {@code untrustedIndex} is the sampler's index of the worker whose result {@code task} completes, if any. */
    private void acceptSlice(Task.Map task, Task.Assignment assignment, SliceOutcome outcome, int untrustedIndex) {
        ScheduledJob job = assignment.job();
        long length = job.scan.getSlice(task.slice()).length();
        long cpuNanos = outcome.getStatistics().getCpuNanos() - outcome.getVerificationCpuNanos();
        if (cpuNanos < 0) {
            LOGGER.warn("Slice {} of job {} reports a CPU time of {} ns", task.slice(), job.id, cpuNanos);
            cpuNanos = 0;
        }
        job.ledger.accept(assignment.store(), task.slice(), outcome);
        if (outcome.hasHeldPartial()) {
            job.merging.estimate.addPartial(outcome.getHeldPartial());
        }
        job.recordReuseObstacle(outcome.getStatistics().getReuseObstacle());
        job.recordProgress();
        Task.Offload offload = task.offload();
        if (job.reuse.listedSlices.get(task.slice())) {
            job.reuse.listedSlices.clear(task.slice());
            job.costs.recordListed(cpuNanos, job.scan.getMeanLength());
        }
        if (outcome.hasReusedWorkerId()) {
            job.reuse.recordReuse(cpuNanos, 1);
            job.costs.recordHit(cpuNanos);
            if (!outcome.getReusedWorkerId().isEmpty()) {
                job.untrustedWorkers.set(sampler.getWorkerIndex(outcome.getReusedWorkerId()));
            }
            return;
        }
        if (offload == null) {
            job.costs.recordTrusted(cpuNanos, length);
            if (job.plan.getExplanation().getMapsUntrusted() && job.scan.isOfBlocks()) {
                explainWholeBlock(job, task.slice());
            }
            return;
        }
        String workerId = offload.result().getUntrustedWorkerId();
        job.costs.recordCompletion(cpuNanos, length);
        outcome.getStatistics().getReasonsList().forEach(job::addReason);
        job.merging.recordEmissions(outcome.getUncombinedCount());
        job.untrustedWorkers.set(untrustedIndex);
        sampler.recordTrustedCpu(cpuNanos);
        // The worker compares no result of a mapper that it runs whole, and the next job's if the chosen one fails.
        if (outcome.getVerificationCpuNanos() > 0) {
            sampler.recordPass(workerId, outcome.getVerificationCpuNanos());
        }
    }

    private void explainWholeBlock(ScheduledJob job, int slice) {
        String reason;
        if (job.spec.getPlacement() == Placement.PLACEMENT_TRUSTED) {
            reason = "it was submitted with --placement trusted";
        } else if (!job.mayOffload() || job.ledger.isTrustedOnly(slice)) {
            // The restart or the failed result has added its own reason.
            job.wholeBlockReasons.add(
                    "blocks were mapped inside after their untrusted attempts failed or were rejected");
            return;
        } else if (groups.getThreadCount() == 0) {
            reason =
                    "blocks stay inside while no untrusted worker is reachable: the link is down or closed, or the pool is suspended or absent";
        } else if (!job.scan.isResident(slice)) {
            reason =
                    "blocks stay inside that no reachable untrusted worker holds: they are not uploaded yet, held, or withdrawn until 'cordon relabel'";
        } else {
            job.wholeBlockReasons.add("the code may leave, but placement or reuse kept most rows inside");
            return;
        }
        job.addReason(reason);
        job.wholeBlockReasons.add(reason);
    }

    /** When both attempts have stored the slice, the speculative store is dropped, whichever was faster. */
    private void onSupersededSlice(
            WorkerSession session,
            Task.Map task,
            Task.Assignment assignment,
            SliceOutcome outcome,
            int untrustedIndex) {
        ScheduledJob job = assignment.job();
        job.ledger.removeSupersededTask(task.slice());
        StoreReference speculative =
                Objects.requireNonNull(assignment.attempts().findSpeculativeStore());
        boolean isSpeculative = speculative.getStoreId() == assignment.storeId();
        if (!isSpeculative && !outcome.hasFailure()) {
            lifecycle.dropStore(job, speculative.getWorkerId(), speculative.getStoreId());
            if (job.ledger.isPending(task.slice())) {
                job.ledger.take(task.slice());
                acceptSlice(task, assignment, outcome, untrustedIndex);
                return;
            }
        }
        if (isSpeculative
                || !outcome.hasFailure()
                || outcome.getFailure().getKind() == FailureKind.FAILURE_KIND_STORE_LOST) {
            lifecycle.dropStore(job, session.workerId, assignment.storeId());
        }
    }

    /** A request for such a slice alone would show that it has missed the cache, as after a change of a withheld field. */
    private static boolean staysInside(ScheduledJob job, int slice) {
        return job.ledger.isTrustedOnly(slice) || job.reuse.queues.wasQueued(slice);
    }

    private void onSliceFailed(WorkerSession session, Task.Map task, Task.Assignment assignment, TaskFailure failure) {
        ScheduledJob job = assignment.job();
        FailureKind kind = failure.getKind();
        boolean isUnusable = kind == FailureKind.FAILURE_KIND_RESULT_UNUSABLE
                || kind == FailureKind.FAILURE_KIND_MISMATCH
                || kind == FailureKind.FAILURE_KIND_REWRITE_MISMATCH;
        boolean isJobFailure = kind == FailureKind.FAILURE_KIND_JOB || kind == FailureKind.FAILURE_KIND_OUT_OF_MEMORY;
        // A lost store's slices all become pending alike.
        boolean staysInside = kind != FailureKind.FAILURE_KIND_STORE_LOST && staysInside(job, task.slice());
        if (assignment.attempts().recordFailure()) {
            if (isUnusable || isJobFailure || staysInside) {
                job.ledger.requeueTrustedOnly(task.slice());
            } else {
                job.ledger.requeue(task.slice());
            }
        }
        if (isUnusable) {
            job.costs.recordUnusableResult();
            failure.getReasonsList().forEach(job::addReason);
            if (kind == FailureKind.FAILURE_KIND_RESULT_UNUSABLE && failure.getReasonsCount() == 0) {
                job.addReason(
                        "blocks are mapped again inside, because their untrusted results failed or did not hold for the withheld fields");
            }
        } else if (kind == FailureKind.FAILURE_KIND_STORE_LOST) {
            lifecycle.dropStore(job, session.workerId, assignment.storeId());
        }
        // An untrusted result must not be able to fail a job: the trusted pool maps the block and decides.
        if (isUnusable || (isJobFailure && task.offload() != null)) {
            job.addFailedAttempts(1);
        } else {
            onFailure(session, task, job, failure);
        }
    }

    private void onFailure(WorkerSession session, Task task, ScheduledJob job, TaskFailure failure) {
        if (job.phase == ScheduledJob.Phase.ENDING || failure.getKind() == FailureKind.FAILURE_KIND_DISPLACED) {
            return;
        }
        LOGGER.info("A task of job {} failed with {}", job.id, failure.getKind());
        job.addFailedAttempts(1);
        boolean isPermanent = attributeFailure(session, task, job, failure);
        FailureKind kind = failure.getKind();
        boolean exceedsMemory =
                kind == FailureKind.FAILURE_KIND_OUT_OF_MEMORY && ++job.outOfMemoryCount >= MAX_OUT_OF_MEMORY_COUNT;
        Isolation neededIsolation = exceedsMemory ? Isolation.ISOLATION_EXCLUSIVE : failure.getIsolation();
        if (job.phase == ScheduledJob.Phase.RUNNING
                && Fallback.findForIsolation(neededIsolation) instanceof Fallback isolation
                && isolation.isLegalFor(job.plan)) {
            lifecycle.restartIsolated(
                    job, isolation, exceedsMemory ? "its tasks ran out of memory" : failure.getMessage());
        } else if (kind == FailureKind.FAILURE_KIND_ENVIRONMENT_DIFFERS) {
            job.addReason(failure.getMessage());
            lifecycle.excludeWorker(job, session);
        } else if (kind == FailureKind.FAILURE_KIND_INCONSISTENT_ORDER
                && Fallback.SORT_IN_MAP_TASKS.isLegalFor(job.plan)) {
            lifecycle.fallBack(job, Fallback.SORT_IN_MAP_TASKS, failure.getMessage());
        } else if (kind == FailureKind.FAILURE_KIND_NEEDS_SPLITS && Fallback.WHOLE_SPLITS.isLegalFor(job.plan)) {
            if (MapStrategy.of(job.plan).getBlockPlan().getTrapReasonsCount() > 0) {
                // Job code may have caught the trap, and then mapped other blocks.
                reuse.revokeResults(job);
            }
            lifecycle.fallBack(job, Fallback.WHOLE_SPLITS, failure.getMessage());
        } else if (kind == FailureKind.FAILURE_KIND_CONFLICTING_WRITES) {
            lifecycle.restartAsOneTask(job, failure.getMessage());
        } else if (exceedsMemory
                || isPermanent
                || (kind == FailureKind.FAILURE_KIND_JOB
                        && job.failures.recordCodeFailure(task.getKey()) >= failure.getMaxAttemptCount())) {
            job.report.setFailedTaskId(failure.getFailedTaskId());
            lifecycle.fail(job, JobState.JOB_STATE_FAILED, failure.getMessage());
        } else if (kind == FailureKind.FAILURE_KIND_COMBINER_REJECTED && Fallback.ORDERED_VALUES.isLegalFor(job.plan)) {
            String reason = "the derived combiner is not exact on this data: " + failure.getMessage();
            lifecycle.fallBack(
                    job, failure.getHasPublicCause() ? Fallback.ORDERED_VALUES : Fallback.TRUSTED_POOL, reason);
        } else {
            job.backOff(environment.getNanos(), failure.getMessage());
        }
    }

    /** Drops the lost stores, and avoids a worker that is at fault. Returns whether no further attempt can succeed. */
    private boolean attributeFailure(WorkerSession session, Task task, ScheduledJob job, TaskFailure failure) {
        long nowNanos = environment.getNanos();
        List<String> unreachableIds = failure.getUnreachableWorkerIdsList();
        avoidance.recordUnreachable(session.workerId, unreachableIds, nowNanos);
        for (StoreReference store : failure.getLostStoresList()) {
            // The other workers can still read a store that only a partitioned worker could not.
            if (!avoidance.isPartitioned(session.workerId)
                    || avoidance.isPartitioned(store.getWorkerId())
                    || !unreachableIds.contains(store.getWorkerId())) {
                lifecycle.dropStore(job, store.getWorkerId(), store.getStoreId());
            }
        }
        String storeWorkerId = failure.getStoreWorkerId();
        if (failure.getExhaustsSpillDisk()) {
            spills.recordExhaustion(
                    job, storeWorkerId.isEmpty() ? session.workerId : storeWorkerId, failure.getMessage(), nowNanos);
        }
        FailureKind kind = failure.getKind();
        boolean isNodeFault =
                kind == FailureKind.FAILURE_KIND_TRANSIENT || kind == FailureKind.FAILURE_KIND_REPLICAS_UNAVAILABLE;
        if (isNodeFault && !storeWorkerId.isEmpty()) {
            if (job.failures.recordWorkerFailure(storeWorkerId, true, nowNanos)) {
                lifecycle.dropStores(job, storeWorkerId);
            }
        } else if (isNodeFault
                || (kind == FailureKind.FAILURE_KIND_STORE_LOST
                        && (task instanceof Task.Map || failure.getMayBePermanent()))) {
            job.failures.recordWorkerFailure(session.workerId, !isNodeFault, nowNanos);
        }
        avoidance.updateJob(job, nowNanos);
        return failure.getMayBePermanent()
                && job.failures.recordUnexplainedError(
                        task.getKey(),
                        storeWorkerId.isEmpty() ? session.workerId : storeWorkerId,
                        avoidance.countUsableWorkers(job),
                        nowNanos);
    }

    private void onMismatch(ScheduledJob job, FailureKind kind, String workerId) {
        String reason = kind == FailureKind.FAILURE_KIND_MISMATCH
                ? "a sampled result of untrusted worker " + workerId + " differed from the unmodified classes"
                : "a sampled result of the rewritten classes differed from the unmodified classes";
        if (kind == FailureKind.FAILURE_KIND_REWRITE_MISMATCH) {
            reuse.revokeResults(job);
        }
        LOGGER.warn("Job {} restarts in the trusted pool: {}", job.id, reason);
        if (!job.writes.getAll().isEmpty()) {
            lifecycle.failAfterExternalWrite(job, reason);
        } else if (job.phase == ScheduledJob.Phase.RUNNING) {
            lifecycle.fallBack(job, Fallback.UNMODIFIED_MAPPER, reason);
        }
    }

    /** A new generation also fences the stores that are reported later, to this leader or the next. */
    private void discardResultsOf(String workerId) {
        for (ScheduledJob job : List.copyOf(jobs.getAll())) {
            if (job.phase == ScheduledJob.Phase.RUNNING && job.untrustedWorkers.get(sampler.getWorkerIndex(workerId))) {
                if (job.writes.getAll().isEmpty()) {
                    lifecycle.restart(job, "restarted without the results of excluded worker " + workerId);
                } else {
                    lifecycle.failAfterExternalWrite(
                            job, "worker " + workerId + ", whose results it had used, was excluded");
                }
            }
        }
    }
}
