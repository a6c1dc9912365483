package dev.cordon.coordinator.schedule.dispatch;

import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.coordinator.UntrustedPool.JobResult;
import dev.cordon.coordinator.UntrustedPool.TaskResult;
import dev.cordon.coordinator.schedule.cost.LinkRateEstimator;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.OffloadTask;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps the worker groups busy with offloaded jobs, as far as the link and the gateways' buffers allow. */
public final class UntrustedDispatcher {
    private static final double MIN_TASK_NANOS = 0.15e9;
    private static final double MAX_TASK_NANOS = 4e9;
    /** A task takes at most this share of the slower pool's remaining time, so that tasks shrink toward the end. */
    private static final double TASK_SHARE_OF_REMAINDER = 1.0 / 8;

    private static final String FAILURE_REASON =
            "blocks are mapped inside, because untrusted workers failed or refused them; their node.log has the cause";

    private static final int TASKS_PER_THREAD = 2;

    /** How long results may queue behind the link. */
    private static final double LINK_QUEUE_SECONDS = 1.5;

    /** How far the untrusted pool may run ahead of the trusted one. Whatever it has mapped can no longer change pools. */
    private static final double MIN_READY_SECONDS = 12;

    private static final double READY_SHARE_OF_REMAINDER = 0.2;
    private static final long RELEASE_INTERVAL_NANOS = 500_000_000L;

    private static final long MIN_SUSPENSION_NANOS = 120_000_000_000L;
    private static final int MAX_SUSPENSION_DOUBLINGS = 4;
    /** When an offloaded task is duplicated in the trusted pool, whatever its job's placement. */
    private static final long OVERDUE_NANOS = 60_000_000_000L;

    private static final int OVERDUE_CPU_MULTIPLE = 20;
    /** The status that counts a result's last bytes may precede the result. */
    private static final long RESULT_GRACE_NANOS = 2_000_000_000L;

    /** How a group has answered. It outlives the group's attachments. */
    private static final class Responsiveness {
        long activeNanos = Long.MIN_VALUE;
        long suspendedUntilNanos = Long.MIN_VALUE;
        int suspensionCount;
        long backlogBytes;
        /** The sum of the decreases of {@code backlogBytes}, so at most the result bytes that have arrived. */
        long arrivedBytes;

        long arrivalNanos = Long.MIN_VALUE;
    }

    private final Map<Integer, Responsiveness> responsivenessByGroup = new TreeMap<>();
    private long tickNanos;
    private final UntrustedPool pool;
    private final LinkRateEstimator linkRate;
    private final WorkerGroups groups;
    private final ReadyResults ready;
    private final OffloadTaskBuilder builder;
    private final SequencedMap<Long, OffloadTask> running = new LinkedHashMap<>();
    private double runningBytes;
    private double runningNanos;
    private long nextReleaseNanos;

    public UntrustedDispatcher(UntrustedPool pool, JobQueue jobs, LongSupplier newTaskId, long nowNanos) {
        this.pool = pool;
        linkRate = new LinkRateEstimator(nowNanos);
        groups = new WorkerGroups(pool, jobs);
        ready = new ReadyResults(jobs);
        builder = new OffloadTaskBuilder(jobs, linkRate, newTaskId);
        nextReleaseNanos = nowNanos;
        tickNanos = nowNanos;
    }

    public int getThreadCount() {
        return groups.getThreadCount();
    }

    public LinkRateEstimator getLinkRate() {
        return linkRate;
    }

    public WorkerGroups getGroups() {
        return groups;
    }

    /** Oldest first. */
    public SequencedCollection<OffloadTask> getRunningTasks() {
        return running.sequencedValues();
    }

    ReadyResults getReadyResults() {
        return ready;
    }

    public void onGroupStatus(int groupIndex, int threadCount, long backlogBytes) {
        Responsiveness responsiveness = responsivenessByGroup.computeIfAbsent(groupIndex, _ -> new Responsiveness());
        if (backlogBytes < responsiveness.backlogBytes) {
            responsiveness.arrivedBytes += responsiveness.backlogBytes - backlogBytes;
            responsiveness.arrivalNanos = tickNanos;
            responsiveness.activeNanos = tickNanos;
        }
        responsiveness.backlogBytes = backlogBytes;
        if (threadCount <= 0 || tickNanos < responsiveness.suspendedUntilNanos) {
            onGroupLost(groupIndex);
            return;
        }
        groups.updateGroup(groupIndex, threadCount, backlogBytes);
    }

    public void onGroupLost(int group) {
        List.copyOf(running.values()).stream()
                .filter(task -> task.group == group)
                .forEach(task -> abandon(task, false));
        groups.removeGroup(group);
    }

    public void onGatewayLost(String gatewayId) {
        List.copyOf(ready.getAll()).stream()
                .filter(result -> result.reference().getGatewayId().equals(gatewayId))
                .forEach(result -> abandon(result.task(), false));
    }

    /** The oldest task that has exceeded its timeout, unless a slow link explains that. */
    @Nullable
    OffloadTask findOverdueTask(long nowNanos) {
        for (OffloadTask task : running.values()) {
            if (nowNanos - task.submittedNanos <= OVERDUE_NANOS + OVERDUE_CPU_MULTIPLE * task.cpuNanos) {
                break;
            }
            if (!mayBeInTransit(task, nowNanos)) {
                return task;
            }
        }
        return null;
    }

    /** Holds while the backlog that the group had at the task's timeout keeps arriving. Later results extend nothing. */
    private boolean mayBeInTransit(OffloadTask task, long nowNanos) {
        Responsiveness group = Objects.requireNonNull(responsivenessByGroup.get(task.group));
        if (task.expectedArrivedBytes < 0) {
            task.expectedArrivedBytes = group.arrivedBytes + group.backlogBytes;
        }
        if (group.backlogBytes > 0
                && group.arrivedBytes < task.expectedArrivedBytes
                && nowNanos < group.arrivalNanos + OVERDUE_NANOS) {
            task.transitDeadlineNanos = nowNanos + RESULT_GRACE_NANOS;
        }
        return nowNanos < task.transitDeadlineNanos;
    }

    /**
     * A group that has finished nothing since it got {@code task} counts as lost for a while, although it sends its
     * status. If no group has finished anything, they all do, since each would otherwise cost a timeout of its own.
     */
    void onTaskOverdue(OffloadTask task, long nowNanos) {
        Predicate<Responsiveness> isSilent = group -> group.activeNanos < task.submittedNanos;
        boolean isPoolSilent = responsivenessByGroup.values().stream().allMatch(isSilent);
        responsivenessByGroup.forEach((index, group) -> {
            if (isPoolSilent || (index == task.group && isSilent.test(group))) {
                group.suspendedUntilNanos = nowNanos
                        + (MIN_SUSPENSION_NANOS << Math.min(group.suspensionCount++, MAX_SUSPENSION_DOUBLINGS));
                task.parts.forEach(part ->
                        part.job.addReason("blocks stay inside, because an untrusted group finished no task in time"));
                onGroupLost(index);
            }
        });
    }

    public String describeQueues() {
        return String.format(
                Locale.ROOT,
                "%d tasks outside (%.1f CPU-s, %.0f kB), %d results ready, backlog %d kB, link rate %.0f kB/s",
                running.size(),
                runningNanos / 1e9,
                runningBytes / 1e3,
                ready.getAll().size(),
                groups.getBacklogBytes() / 1000,
                linkRate.getBytesPerSecond() / 1e3);
    }

    public void onTaskFinished(TaskResult result, long nowNanos) {
        OffloadTask task = running.get(result.reference().getTaskId());
        if (task == null) {
            return;
        }
        if (responsivenessByGroup.get(task.group) instanceof Responsiveness responsiveness) {
            responsiveness.activeNanos = tickNanos;
            responsiveness.suspensionCount = 0;
        }
        if (result.jobs().size() != task.parts.size()) {
            abandon(task, true);
            return;
        }
        remove(task);
        task.linkBytes = 0;
        // One thread maps a task, so no part has used more CPU time than has elapsed.
        long elapsedNanos = nowNanos - task.submittedNanos;
        for (OffloadTask.Part part : task.parts) {
            JobResult jobResult = result.jobs().get(part.resultIndex);
            ScheduledJob job = part.job;
            long cpuNanos = Math.clamp(jobResult.cpuNanos(), 0, elapsedNanos);
            task.linkBytes += jobResult.linkBytes();
            job.report.setCpuSecondsUntrusted(job.report.getCpuSecondsUntrusted() + cpuNanos / 1e9);
            if (!jobResult.failed()) {
                job.costs.recordUntrusted(cpuNanos, jobResult.linkBytes(), task.getLength(), task.getSanitizedBytes());
            } else if (jobResult.oversizeBytes() > 0) {
                job.costs.recordUntrusted(
                        cpuNanos, jobResult.oversizeBytes(), task.getLength(), task.getSanitizedBytes());
                if (part.isOpen()) {
                    part.close();
                    part.ledger.requeue(task.slice);
                }
                job.addReason("blocks may stay inside, because an untrusted result exceeded the size limit");
                // Until the policy has seen the new size.
                job.offloaded = false;
            } else if (part.isOpen()) {
                part.close();
                part.ledger.requeueTrustedOnly(task.slice);
                job.costs.recordUnusableResult();
                job.addReason(FAILURE_REASON);
                job.addFailedAttempts(1);
            }
        }
        ready.addResult(task, result.reference());
        releaseIfUnneeded(task);
    }

    /** The group has given up on the task, so its block runs in the trusted pool. */
    public void onTaskFailed(long taskId) {
        OffloadTask task = running.get(taskId);
        if (task != null) {
            abandon(task, true);
        }
    }

    public void onExtraAttempts(long taskId, int speculativeCount, int failedCount) {
        ReadyResults.ReadyResult result = ready.findResult(taskId);
        OffloadTask task = result != null ? result.task() : running.get(taskId);
        if (task != null) {
            for (OffloadTask.Part part : task.parts) {
                part.job.addSpeculativeAttempts(speculativeCount);
                part.job.addFailedAttempts(failedCount);
            }
        }
    }

    /** Frees every task and result in the pool. */
    public void releaseAllTasks() {
        running.values().forEach(task -> pool.releaseTask(task.group, task.id));
        ready.getAll().forEach(result -> pool.releaseTask(result.task().group, result.task().id));
    }

    /** Gives the task's open slices back. */
    void abandon(OffloadTask task, boolean trustedOnly) {
        for (OffloadTask.Part part : task.getOpenParts()) {
            part.close();
            part.job.addFailedAttempts(1);
            if (trustedOnly) {
                part.ledger.requeueTrustedOnly(task.slice);
                part.job.addReason(FAILURE_REASON);
            } else {
                part.ledger.requeue(task.slice);
            }
        }
        releaseIfUnneeded(task);
    }

    void releaseIfUnneeded(OffloadTask task) {
        if (!task.hasOpenPart() && remove(task)) {
            pool.releaseTask(task.group, task.id);
        }
    }

    /** Forgets the task without releasing it, and returns whether it was known. */
    boolean remove(OffloadTask task) {
        if (running.remove(task.id) == null) {
            return ready.removeResult(task);
        }
        runningBytes -= task.linkBytes;
        runningNanos -= task.cpuNanos;
        WorkerGroups.Group group = groups.findGroup(task.group);
        if (group != null) {
            group.taskCount--;
            group.isStarved = false;
        }
        return true;
    }

    public void tick(long nowNanos) {
        tickNanos = nowNanos;
        linkRate.update(nowNanos, groups.getBacklogBytes(), getThreadCount());
        groups.tick(nowNanos);
        if (nowNanos >= nextReleaseNanos) {
            // The tasks of jobs that have ended or restarted.
            nextReleaseNanos = nowNanos + RELEASE_INTERVAL_NANOS;
            List.copyOf(running.values()).forEach(this::releaseIfUnneeded);
        }
    }

    public void onPlacementDecided(PlacementPolicy.Decision decision, Collection<WorkerSession> sessions) {
        builder.classifyJobs(getThreadCount());
        builder.deferInputs(decision.untrustedSeconds(), sessions);
        groups.getAll().forEach(group -> group.isStarved = false);
    }

    public void dispatch(long nowNanos, PlacementPolicy.Decision decision) {
        double readySeconds = Math.max(MIN_READY_SECONDS, READY_SHARE_OF_REMAINDER * decision.trustedSeconds());
        if (!ready.hasRoom(readySeconds * 1e9 * decision.trustedThreadCount())) {
            return;
        }
        double seconds = Math.max(decision.untrustedSeconds(), decision.trustedSeconds());
        double taskNanos = Math.max(
                TaskSize.getMinNanos(getThreadCount()),
                Math.clamp(seconds * 1e9 * TASK_SHARE_OF_REMAINDER, MIN_TASK_NANOS, MAX_TASK_NANOS));
        // One task for each group in turn, so that a narrow link window is shared between them.
        boolean submitted = true;
        while (submitted) {
            submitted = false;
            for (WorkerGroups.Group group : groups.getAll()) {
                submitted |= !group.isStarved
                        && group.taskCount < group.threadCount * TASKS_PER_THREAD
                        && submitTask(group, taskNanos, nowNanos);
            }
        }
    }

    /** By Little's law, a full link needs as many bytes outstanding as it carries during a task's round trip. */
    private boolean hasLinkWindow(double queueSeconds) {
        if (running.isEmpty()) {
            return true;
        }
        double rate = linkRate.getBytesPerSecond();
        double roundTripSeconds = TASKS_PER_THREAD * runningNanos / running.size() / 1e9;
        return groups.getBacklogBytes() < rate * queueSeconds
                && runningBytes < rate * (queueSeconds + roundTripSeconds);
    }

    private boolean submitTask(WorkerGroups.Group group, double taskNanos, long nowNanos) {
        if (!hasLinkWindow(4 * LINK_QUEUE_SECONDS)) {
            return false;
        }
        OffloadTask task = builder.buildTask(group.index, taskNanos, hasLinkWindow(LINK_QUEUE_SECONDS), nowNanos);
        if (task == null) {
            group.isStarved = true;
            return false;
        }
        running.put(task.id, task);
        runningBytes += task.linkBytes;
        runningNanos += task.cpuNanos;
        group.taskCount++;
        pool.submitTask(group.index, OffloadTaskBuilder.createMessage(task));
        return true;
    }
}
