package dev.cordon.coordinator.schedule.state;

import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.catalog.ResolvedManifest;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.task.JobDefinition;
import dev.cordon.protocol.task.PlanTask;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.storage.ResolvedManifests;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/** One connection of a trusted worker. A new session fences everything that an earlier one was asked to do. */
public final class WorkerSession {
    /** The way to the worker. Neither method blocks. */
    public interface Connection {
        void send(WorkerCommand command);

        void close();
    }

    private static final int MAX_REDUCES_PER_THREAD = 8;
    /** About 0.1 s of merging. */
    private static final long SMALL_REDUCE_BYTES = 4 << 20;

    private static final int NO_GENERATION = -1;

    public final String workerId;
    public final Connection connection;
    public final Map<Long, Task> tasks = new LinkedHashMap<>();
    public final JobAdmission admission = new JobAdmission(tasks);
    /** By the ID of their first task. Their tasks enter {@link #tasks} only if they are split. */
    public final Map<Long, CachedRange> ranges = new LinkedHashMap<>();

    public final ListedHashes originalHashes = new ListedHashes();
    public final ListedHashes sanitizedHashes = new ListedHashes();
    /** Stores from the worker's hello that are neither adopted nor dropped yet, by job ID. */
    public final Map<Long, StoreState> reportedStores = new HashMap<>();

    /** The jobs whose plans the worker keeps until their release, so that a new leader need not wait for an analysis. */
    public final Set<Long> plannedJobIds = new HashSet<>();

    /** Dense, and equal for the sessions of one worker. */
    public int workerIndex;

    public int threadCount;
    public long incarnation;
    /** See {@link dev.cordon.coordinator.schedule.WorkerDrains}. */
    public boolean isDraining;
    /** The jobs that the drain waits for. They still get tasks here, since every other worker may be draining too. */
    public Set<Long> awaitedJobIds = Set.of();
    /** Zero if unknown. */
    public long heapBytes;

    public long heapShortageCount;
    public long latestHeapShortageCount;
    public long latestHeapShortageNanos;
    public long lastEventNanos;
    /** Until then, the worker counts as busy with its cache listings. */
    public long listingDeadlineNanos = Long.MIN_VALUE;

    private final Map<Long, Integer> definedGenerations = new HashMap<>();
    private final Set<Long> cancelledTaskIds = new HashSet<>();

    public WorkerSession(String workerId, Connection connection) {
        this.workerId = workerId;
        this.connection = connection;
    }

    public static int countThreads(Collection<WorkerSession> sessions) {
        return sessions.stream().mapToInt(session -> session.threadCount).sum();
    }

    public static Optional<WorkerSession> findLeastLoaded(Collection<WorkerSession> sessions) {
        return sessions.stream().min(Comparator.comparingDouble(WorkerSession::getLoad));
    }

    /** One task waits behind the running ones, so that no thread idles for a round trip. Small reduce tasks mostly wait, so they cannot take every slot. */
    public boolean hasCapacity() {
        int activeCount = countActiveTasks();
        return activeCount < getCapacity() || activeCount - countReduces(true) < threadCount;
    }

    private int getCapacity() {
        return threadCount + 1 + threadCount / 4;
    }

    /** Two ranges fill the capacity. */
    private int countActiveTasks() {
        return admission.countActiveTasks() + ranges.size() * Math.ceilDiv(getCapacity(), 2);
    }

    /** Whether a plan waits for a thread. A stalled one holds none. */
    public boolean hasQueuedPlan() {
        return tasks.entrySet().stream()
                        .filter(entry -> entry.getValue() instanceof Task.Plan && !admission.isStalled(entry.getKey()))
                        .count()
                > threadCount;
    }

    public int countIdleThreads() {
        return ranges.isEmpty() ? Math.max(0, threadCount - tasks.size()) : 0;
    }

    /**
     * A small reduce task mostly waits for its fetch and for its replicas, so more of them run at once, as long as
     * enough remain to even out the workers' finish. Large reduce tasks are not counted, since they fill those waits.
     */
    public boolean hasSmallReduceCapacity(int readyTasksPerThread) {
        return countActiveTasks() - countReduces(false)
                < Math.max(getCapacity(), threadCount * Math.min(MAX_REDUCES_PER_THREAD, readyTasksPerThread / 2));
    }

    public static boolean isSmallReduce(long inputBytes) {
        return inputBytes < SMALL_REDUCE_BYTES;
    }

    /** As {@link #countActiveTasks}, this leaves out stalled tasks. */
    private int countReduces(boolean areSmall) {
        int count = 0;
        for (Map.Entry<Long, Task> entry : tasks.entrySet()) {
            if (entry.getValue() instanceof Task.Reduce reduce && !admission.isStalled(entry.getKey())) {
                count += isSmallReduce(reduce.estimateBytes()) == areSmall ? 1 : 0;
            }
        }
        return count;
    }

    /** The input of the large reduce tasks for each thread, or zero while some thread has none. */
    public double getQueuedReduceBytes() {
        return countReduces(false) < threadCount ? 0 : (double) sumLargeReduceBytes() / threadCount;
    }

    private long sumLargeReduceBytes() {
        long sum = 0;
        for (Map.Entry<Long, Task> entry : tasks.entrySet()) {
            if (entry.getValue() instanceof Task.Reduce reduce && !admission.isStalled(entry.getKey())) {
                sum += isSmallReduce(reduce.estimateBytes()) ? 0 : reduce.estimateBytes();
            }
        }
        return sum;
    }

    /** As {@link #getLoad}, but a large reduce task counts as several tasks. */
    public double getWeightedLoad() {
        return getLoad() + (double) sumLargeReduceBytes() / SMALL_REDUCE_BYTES / threadCount;
    }

    /** Ask before sending any task that runs the job's code. */
    public boolean mayRun(ScheduledJob job) {
        return (!isDraining || awaitedJobIds.contains(job.id))
                && !job.avoidedWorkerIds.contains(workerId)
                && admission.admitsJob(job, threadCount);
    }

    public boolean holdsJob(long jobId) {
        return definedGenerations.containsKey(jobId);
    }

    public boolean hasIdleThread() {
        return ranges.isEmpty() && admission.countActiveTasks() < threadCount;
    }

    public double getLoad() {
        return (double) countActiveTasks() / threadCount;
    }

    /** Also defines the job. A restart replaces the job's stores, so a store that this session has used proves the definition. */
    public SliceLedger.Store openMainStore(ScheduledJob job, LongSupplier newStoreId) {
        SliceLedger.Store store = job.ledger.openMainStore(this, newStoreId);
        if (store.definingSession != this) {
            store.definingSession = this;
            defineJob(job);
        }
        return store;
    }

    public void defineJob(ScheduledJob job) {
        admission.addJob(job);
        sendDefinition(job);
    }

    /** For a job that the worker holds from an earlier session. Its definition is sent again only before a task. */
    public void recordHeldJob(ScheduledJob job) {
        admission.addJob(job);
        definedGenerations.putIfAbsent(job.id, NO_GENERATION);
    }

    private void sendDefinition(ScheduledJob job) {
        Integer previous = definedGenerations.put(job.id, job.plan.getGeneration());
        if (previous == null || previous != job.plan.getGeneration()) {
            connection.send(WorkerCommand.newBuilder()
                    .setDefineJob(JobDefinition.newBuilder()
                            .setJobId(job.id)
                            .setSpec(InputManifest.detach(job.spec))
                            .setPlan(job.plan))
                    .build());
        }
    }

    /** Sends the job's new generation at once if the worker knows the job, so that it stops the old one. */
    public void redefineJob(ScheduledJob job) {
        if (definedGenerations.containsKey(job.id)) {
            sendDefinition(job);
        }
    }

    public void sendPlan(long taskId, Task.Plan task) {
        plannedJobIds.add(task.job().id);
        sendPlan(
                taskId,
                task,
                task.job().spec,
                PlanTask.newBuilder().setJobId(task.job().id).setUnanalyzedReason(task.job().unanalyzedReason));
    }

    public void sendExplanation(long taskId, Task.Explain task, JobSpec spec, List<FileEntry> inputs) {
        ResolvedManifest manifest = ResolvedManifests.create(InputManifest.extract(spec), inputs);
        sendPlan(taskId, task, spec, PlanTask.newBuilder().setManifest(manifest));
    }

    private void sendPlan(long taskId, Task task, JobSpec spec, PlanTask.Builder plan) {
        tasks.put(taskId, task);
        connection.send(WorkerCommand.newBuilder()
                .setPlan(plan.setTaskId(taskId).setSpec(InputManifest.detach(spec)))
                .build());
    }

    public void sendReduce(long taskId, Task.Reduce task) {
        defineJob(task.job());
        tasks.put(taskId, task);
        connection.send(WorkerCommand.newBuilder()
                .setReduce(task.message().toBuilder().setTaskId(taskId))
                .build());
    }

    /** An obsolete task may be blocked, as on a paused worker's store, and would hold its slot. */
    public void cancelObsoleteTasks() {
        cancelledTaskIds.retainAll(tasks.keySet());
        tasks.forEach((taskId, task) -> {
            if (task.isObsolete() && cancelledTaskIds.add(taskId)) {
                connection.send(
                        WorkerCommand.newBuilder().setCancelTaskId(taskId).build());
            }
        });
    }

    public void releaseJob(long jobId) {
        admission.removeJob(jobId);
        boolean wasDefined = definedGenerations.remove(jobId) != null;
        boolean hadStore = reportedStores.remove(jobId) != null;
        boolean wasPlanned = plannedJobIds.remove(jobId);
        if (wasDefined || hadStore || wasPlanned) {
            connection.send(WorkerCommand.newBuilder().setReleaseJobId(jobId).build());
        }
    }
}
