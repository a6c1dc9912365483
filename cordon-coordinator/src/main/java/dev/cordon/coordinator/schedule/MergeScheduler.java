package dev.cordon.coordinator.schedule;

import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.schedule.dispatch.PlacementPolicy;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.JobSchedulingException;
import dev.cordon.coordinator.schedule.state.Merge;
import dev.cordon.coordinator.schedule.state.RangeTasks;
import dev.cordon.coordinator.schedule.state.RangeTasks.RangeTask;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.Task;
import dev.cordon.coordinator.schedule.state.VerificationSampler;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.Fallback;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.PieceTask;
import dev.cordon.protocol.task.SliceOutcome;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.UntrustedResultReference;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the merges, between each job's last slice and its first reduce task. A merge that cannot finish is replaced by
 * one that recomputes more in the trusted pool, so the untrusted pool and the link can only delay a job briefly.
 */
final class MergeScheduler {
    private static final Logger LOGGER = LoggerFactory.getLogger(MergeScheduler.class);
    private static final int MAX_FAILED_RANGES = 8;
    /** Longer than the replacement of a group's leader or gateway takes. */
    private static final long POOL_TIMEOUT_NANOS = 6_000_000_000L;

    private static final long OVERDUE_NANOS = 60_000_000_000L;
    private static final int OVERDUE_CPU_MULTIPLE = 4;
    /** How long idle trusted threads wait for the next range: this time each, or this share of recomputing the unit. */
    private static final double MIN_STALL_NANOS = 0.8e9;

    private static final double MAX_STALL_SHARE = 0.25;

    private final JobQueue jobs;
    private final Map<String, WorkerSession> sessions;
    private final JobLifecycle lifecycle;
    private final SpillAdmission spills;
    private final VerificationSampler sampler;
    private final LongSupplier newId;
    private final Scheduler.Environment environment;
    private final RangeTasks ranges;
    /** The merges with segments left, oldest first. */
    private final List<Merge> merges = new ArrayList<>();

    private long poolSeenNanos;

    MergeScheduler(
            JobQueue jobs,
            Map<String, WorkerSession> sessions,
            JobLifecycle lifecycle,
            SpillAdmission spills,
            VerificationSampler sampler,
            RangeTasks ranges,
            LongSupplier newId,
            Scheduler.Environment environment) {
        this.jobs = jobs;
        this.sessions = sessions;
        this.lifecycle = lifecycle;
        this.spills = spills;
        this.sampler = sampler;
        this.newId = newId;
        this.environment = environment;
        this.ranges = ranges;
        poolSeenNanos = environment.getNanos();
    }

    /** A group with no threads is lost. Its workers may still hold their partials. */
    void onGroupStatus(int group, int threadCount) {
        ranges.setThreadCount(group, threadCount);
        if (threadCount <= 0) {
            ranges.listTasks(task -> task.group == group && !task.assigned).forEach(ranges::retryTask);
            merges.forEach(merge -> merge.informedGroups.remove(group));
        }
    }

    void onTaskFinished(UntrustedPool.TaskResult result) {
        RangeTask task = ranges.findTask(result.reference().getTaskId());
        if (task == null || task.result != null || !task.merge.isCurrent()) {
            return;
        }
        ScheduledJob job = task.merge.job;
        UntrustedPool.JobResult merged = result.jobs().getFirst();
        job.report.setCpuSecondsUntrusted(job.report.getCpuSecondsUntrusted() + merged.cpuNanos() / 1e9);
        List<String> lostIds = merged.lostHolders().stream()
                .filter(index -> index < task.merge.holders.size())
                .map(index -> task.merge.holders.get(index).getWorkerId())
                .toList();
        if (!lostIds.isEmpty()) {
            LOGGER.info("Job {} recomputes the partials of {}", job.id, lostIds);
            job.merging.lostHolderIds.addAll(lostIds);
            job.merging.cancelMerge();
            job.addFailedAttempts(1);
        } else if (merged.failed()) {
            onRangeFailed(task);
        } else {
            task.result = result.reference();
            task.merge.recordArrival(environment.getNanos());
        }
    }

    void onTaskFailed(long taskId) {
        RangeTask task = ranges.findTask(taskId);
        if (task != null && task.result == null && task.merge.isCurrent()) {
            onRangeFailed(task);
        }
    }

    /** Returns false when the task is not a segment. */
    boolean onSegmentFinished(WorkerSession session, MapFinished finished) {
        if (!(session.tasks.get(finished.getTaskId()) instanceof Task.Segment(Merge merge, int segment, var range))) {
            return false;
        }
        session.tasks.remove(finished.getTaskId());
        SliceOutcome outcome = finished.getOutcomes(0);
        merge.job.addTrustedCpu(outcome.getStatistics().getCpuNanos());
        if (!merge.isCurrent()) {
            return true;
        }
        if (merge.job.phase != ScheduledJob.Phase.RUNNING) {
            // The merge can no longer complete, and the job needs a new one if its commit is refused.
            merge.job.merging.cancelMerge();
            return true;
        }
        if (outcome.hasFailure()) {
            if (outcome.getFailure().getExhaustsSpillDisk()) {
                spills.recordExhaustion(
                        merge.job, session.workerId, outcome.getFailure().getMessage(), environment.getNanos());
            }
            if (range == null) {
                merge.job.failures.recordWorkerFailure(session.workerId, true, environment.getNanos());
            }
            onSegmentFailed(merge, segment, range, outcome.getFailure());
            return true;
        }
        merge.acceptSegment(session.workerId, outcome);
        merge.job.recordProgress();
        if (range != null) {
            ranges.releaseTask(range);
            String workerId = Objects.requireNonNull(range.result).getUntrustedWorkerId();
            merge.job.untrustedWorkers.set(sampler.getWorkerIndex(workerId));
            if (outcome.getRangeVerified()) {
                sampler.recordRangePass(workerId);
            }
            if (sampler.isExcluded(workerId)) {
                merge.job.merging.cancelMerge();
            }
        }
        if (merge.hasWrongChecksum()) {
            onWrongMerge(merge, "their merge had a wrong checksum");
        }
        return true;
    }

    /** Frees every range in the pool. */
    void releaseAllTasks() {
        ranges.listTasks(_ -> true).forEach(ranges::releaseTask);
    }

    /** Recomputes the merges that the untrusted pool or the link delay. */
    void tick() {
        long nowNanos = environment.getNanos();
        poolSeenNanos = ranges.hasGroups() ? nowNanos : poolSeenNanos;
        int threadCount = 0;
        int idleCount = 0;
        for (WorkerSession session : sessions.values()) {
            threadCount += session.threadCount;
            idleCount += session.countIdleThreads();
        }
        for (Merge merge : merges.reversed()) {
            if (!merge.isCurrent() || !merge.awaitsUntrustedPool()) {
                continue;
            }
            merge.stalledNanos += (double) idleCount * Scheduler.TICK_NANOS;
            if (nowNanos - poolSeenNanos > POOL_TIMEOUT_NANOS
                    || nowNanos - merge.progressNanos
                            > OVERDUE_NANOS + OVERDUE_CPU_MULTIPLE * merge.getRecomputationNanos()) {
                recomputeInside(merge, "the untrusted pool did not merge them");
            } else if (!PlacementPolicy.isForced(merge.job) && isSlowerThanRecomputing(merge, threadCount)) {
                recomputeInside(merge, "that was faster than waiting for their merge");
                // The idle threads have work now.
                merges.forEach(other -> other.stalledNanos = 0);
                return;
            }
        }
    }

    void dispatch() {
        long nowNanos = environment.getNanos();
        if (merges.removeIf(merge -> !merge.isCurrent() || merge.isComplete())) {
            ranges.listTasks(task -> !task.merge.isCurrent()).forEach(ranges::releaseTask);
        }
        for (ScheduledJob job : jobs.getOrder()) {
            if (job.ledger.isComplete()
                    && job.merging.merge == null
                    && job.phase == ScheduledJob.Phase.RUNNING
                    && !job.merging.isComplete(job.ledger)) {
                job.merging.mergesInside |= !job.mayOffload();
                Merge merge = new Merge(job, nowNanos);
                job.merging.merge = merge;
                merges.add(merge);
                LOGGER.info(
                        "Job {} merges {} partials of {} workers in {} ranges, and recomputes {}",
                        job.id,
                        merge.getUnitSliceCount(),
                        merge.holders.size(),
                        merge.rangeCount,
                        merge.getSegmentCount() - merge.rangeCount);
            }
        }
        for (RangeTask task : ranges.listTasks(task -> task.result != null && !task.assigned)) {
            WorkerSession session = chooseSession(task.merge, sessions.values().stream());
            if (session == null) {
                break;
            }
            task.assigned = true;
            UntrustedResultReference result = Objects.requireNonNull(task.result);
            sendSegment(
                    session,
                    new Task.Segment(task.merge, task.rangeIndex, task),
                    task.merge.createRangeTask(
                            task.rangeIndex, result, sampler.choosesRange(result.getUntrustedWorkerId())));
        }
        for (Merge merge : merges) {
            if (merge.job.isRunnable(nowNanos)) {
                ranges.submitRanges(merge);
                JobSchedulingException.runForJob(merge.job, () -> dispatchRecomputations(merge));
            }
        }
    }

    private static boolean isSlowerThanRecomputing(Merge merge, int threadCount) {
        double recomputationNanos = merge.getRecomputationNanos();
        double minNanos = MIN_STALL_NANOS * threadCount;
        double waitedNanos = merge.waitedNanos + merge.stalledNanos;
        int arrivedCount = merge.arrivedRangeCount;
        return merge.stalledNanos > Math.max(minNanos, MAX_STALL_SHARE * recomputationNanos)
                || (arrivedCount > 0
                        && waitedNanos > minNanos / 2
                        && waitedNanos / arrivedCount * (merge.rangeCount - arrivedCount) > recomputationNanos);
    }

    private void dispatchRecomputations(Merge merge) {
        for (int segment; (segment = merge.pendingSegments.nextSetBit(merge.rangeCount)) >= 0; ) {
            WorkerSession session = chooseSession(
                    merge,
                    merge.getRecomputedSlice(segment).block().getReplicasList().stream()
                            .map(sessions::get)
                            .filter(Objects::nonNull));
            session = session != null
                    ? session
                    : chooseSession(merge, sessions.values().stream().filter(WorkerSession::hasIdleThread));
            if (session == null) {
                return;
            }
            merge.pendingSegments.clear(segment);
            sendSegment(session, new Task.Segment(merge, segment, null), merge.createRecomputationTask(segment));
        }
    }

    private static @Nullable WorkerSession chooseSession(Merge merge, Stream<WorkerSession> candidates) {
        return candidates
                .filter(session -> session.hasCapacity() && session.mayRun(merge.job))
                .min(Comparator.comparingDouble(WorkerSession::getLoad))
                .orElse(null);
    }

    private void sendSegment(WorkerSession session, Task.Segment task, PieceTask.Builder message) {
        message.getTargetBuilder()
                .setStoreId(task.merge().storeIdsByWorker.computeIfAbsent(session.workerId, _ -> newId.getAsLong()));
        message.setTaskId(newId.getAsLong());
        session.tasks.put(message.getTaskId(), task);
        session.defineJob(task.merge().job);
        session.connection.send(WorkerCommand.newBuilder().setSegment(message).build());
    }

    private void onRangeFailed(RangeTask task) {
        ranges.retryTask(task);
        if (++task.merge.failureCount > MAX_FAILED_RANGES) {
            recomputeInside(task.merge, "their merge failed repeatedly");
        }
    }

    private void onSegmentFailed(Merge merge, int segment, @Nullable RangeTask range, TaskFailure failure) {
        ScheduledJob job = merge.job;
        FailureKind kind = failure.getKind();
        LOGGER.info("A segment of job {} failed with {}", job.id, kind);
        boolean isStoreIntact =
                kind == FailureKind.FAILURE_KIND_TRANSIENT || kind == FailureKind.FAILURE_KIND_RESULT_UNUSABLE;
        if (range != null && isStoreIntact) {
            onRangeFailed(range);
            return;
        }
        job.addFailedAttempts(1);
        if (range != null && kind == FailureKind.FAILURE_KIND_MISMATCH) {
            String workerId = Objects.requireNonNull(range.result).getUntrustedWorkerId();
            onWrongMerge(merge, "a range from untrusted worker " + workerId + " had wrong sampled keys");
        } else if (range != null) {
            recomputeInside(merge, "a merged range could not be stored");
        } else if (kind == FailureKind.FAILURE_KIND_TRANSIENT) {
            merge.pendingSegments.set(segment);
            job.backOff(environment.getNanos(), failure.getMessage());
        } else if (kind == FailureKind.FAILURE_KIND_STORE_LOST) {
            job.merging.cancelMerge();
            job.backOff(environment.getNanos(), failure.getMessage());
        } else {
            lifecycle.fallBack(job, Fallback.TRUSTED_POOL, "a held partial could not be recomputed");
        }
    }

    /** No worker is excluded, since any holder or the merging worker may be at fault. */
    private void onWrongMerge(Merge merge, String reason) {
        LOGGER.warn("The held partials of job {} are discarded: {}", merge.job.id, reason);
        sampler.forgetRangePasses();
        recomputeInside(merge, reason);
    }

    private static void recomputeInside(Merge merge, String reason) {
        merge.job.addReason("the held partials were recomputed in the trusted pool: " + reason);
        merge.job.merging.mergesInside = true;
        merge.job.merging.cancelMerge();
    }
}
