package dev.cordon.coordinator.schedule.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The failed attempts of one job, by worker and by task. They tell a failing worker from a task that always fails. */
public final class JobFailures {
    private static final int FAILURES_BEFORE_AVOIDANCE = 2;
    private static final long MIN_AVOIDANCE_NANOS = 2_000_000_000L;
    private static final int MAX_AVOIDANCE_DOUBLINGS = 7;
    /** A task fails its job once an unexplained error has recurred on this many workers, and for this long. */
    private static final int PERMANENT_WORKER_COUNT = 3;

    private static final long PERMANENT_NANOS = 15_000_000_000L;

    /** Identifies a task across its attempts. */
    public record TaskKey(Class<? extends Task> kind, int index) {}

    private static final class WorkerRecord {
        int consecutiveCount;
        int lostStoreCount;
        int avoidanceCount;
        long avoidedUntilNanos = Long.MIN_VALUE;
    }

    private record TaskRecord(long firstNanos, Set<String> workerIds) {}

    private final Map<String, WorkerRecord> recordsByWorker = new HashMap<>();
    private final Map<TaskKey, TaskRecord> recordsByTask = new HashMap<>();
    private final Multiset<TaskKey> tasksOfDeadWorkers = HashMultiset.create();
    private final Multiset<TaskKey> tasksWithCodeFailures = HashMultiset.create();
    private boolean hasRecordedFailure;

    /** Returns whether the worker is now avoided. A lost store counts even after a success, whose work it has undone. */
    public boolean recordWorkerFailure(String workerId, boolean hasLostStore, long nowNanos) {
        hasRecordedFailure = true;
        WorkerRecord worker = recordsByWorker.computeIfAbsent(workerId, _ -> new WorkerRecord());
        if (nowNanos < worker.avoidedUntilNanos) {
            return true;
        }
        int count = hasLostStore ? ++worker.lostStoreCount : ++worker.consecutiveCount;
        if (count >= FAILURES_BEFORE_AVOIDANCE) {
            worker.avoidedUntilNanos =
                    nowNanos + (MIN_AVOIDANCE_NANOS << Math.min(worker.avoidanceCount++, MAX_AVOIDANCE_DOUBLINGS));
        }
        return count >= FAILURES_BEFORE_AVOIDANCE;
    }

    public void forgetWorkerFailures() {
        recordsByWorker.clear();
    }

    /** Returns whether the error is the task's own, given that {@code workerCount} workers could have run it. */
    public boolean recordUnexplainedError(TaskKey task, String workerId, int workerCount, long nowNanos) {
        hasRecordedFailure = true;
        TaskRecord failed = recordsByTask.computeIfAbsent(task, _ -> new TaskRecord(nowNanos, new HashSet<>()));
        failed.workerIds.add(workerId);
        return failed.workerIds.size() >= Math.min(workerCount, PERMANENT_WORKER_COUNT)
                && nowNanos - failed.firstNanos >= PERMANENT_NANOS;
    }

    /** Returns how many worker processes have ended while they ran the task. */
    public int recordWorkerDeath(TaskKey task) {
        hasRecordedFailure = true;
        return tasksOfDeadWorkers.add(task, 1) + 1;
    }

    /** Returns how often the task's own code has failed. */
    public int recordCodeFailure(TaskKey task) {
        return tasksWithCodeFailures.add(task, 1) + 1;
    }

    public void recordSuccess(TaskKey task, String workerId) {
        if (recordsByWorker.get(workerId) instanceof WorkerRecord worker) {
            worker.consecutiveCount = 0;
        }
        recordsByTask.remove(task);
        tasksOfDeadWorkers.setCount(task, 0);
    }

    /** As {@link #recordSuccess}, at no cost for a job without failures. */
    public void recordMapSuccess(int slice, String workerId) {
        if (hasRecordedFailure) {
            recordSuccess(new TaskKey(Task.Map.class, slice), workerId);
        }
    }

    /** In the order in which their avoidance ends. */
    public List<String> listAvoidedWorkers(long nowNanos) {
        return recordsByWorker.entrySet().stream()
                .filter(entry -> nowNanos < entry.getValue().avoidedUntilNanos)
                .sorted(Comparator.comparingLong(entry -> entry.getValue().avoidedUntilNanos))
                .map(Map.Entry::getKey)
                .toList();
    }
}
