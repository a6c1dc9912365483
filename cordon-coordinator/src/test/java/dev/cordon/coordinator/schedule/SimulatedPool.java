package dev.cordon.coordinator.schedule;

import dev.cordon.coordinator.UntrustedPool;
import dev.cordon.protocol.task.SealedCode;
import dev.cordon.protocol.task.UntrustedResultReference;
import dev.cordon.protocol.untrusted.PartialHolder;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Worker groups behind one first-in, first-out link. It may deliver a result twice, or long after its release. */
final class SimulatedPool implements UntrustedPool {
    private static final double DELAY_SECONDS = 0.01;

    private static final class Group {
        final Deque<UntrustedTask> queue = new ArrayDeque<>();
        final Deque<String> idleWorkerIds = new ArrayDeque<>();
        final Map<Long, List<PartialHolder>> holdersByUnit = new HashMap<>();
        long backlogBytes;
        boolean lost;
    }

    private record Transfer(Group group, UntrustedTask task, TaskResult result, long byteCount) {}

    /** Every job that the pool was told about. */
    final Set<Long> disclosedJobIds = new HashSet<>();

    final Map<Long, Long> linkBytesByJob = new HashMap<>();
    final SimulatedMerges merges;
    final Set<Long> disclosedResultLimits = new HashSet<>();
    final NavigableSet<Long> disclosedIds = new TreeSet<>();
    long taskCount;

    private final Simulation simulation;
    private final SimulatedClock clock;
    private final int threadsPerGroup;
    private final double linkBytesPerSecond;
    private final Group[] groups;
    private final Set<Long> unreleasedTaskIds = new HashSet<>();
    private final Set<String> faultyWorkerIds = new HashSet<>();
    private final Set<String> excludedWorkerIds = new HashSet<>();
    private final Deque<Transfer> transfers = new ArrayDeque<>();
    private boolean transferring;

    SimulatedPool(Simulation simulation, int groupCount, int threadsPerGroup, double linkBytesPerSecond) {
        this.simulation = simulation;
        this.clock = simulation.clock;
        this.merges = new SimulatedMerges(simulation);
        this.threadsPerGroup = threadsPerGroup;
        this.linkBytesPerSecond = linkBytesPerSecond;
        this.groups = IntStream.range(0, groupCount).mapToObj(this::createGroup).toArray(Group[]::new);
        clock.execute(this::reportStatus);
        clock.repeat(0.25, this::reportStatus);
    }

    void loseGroup(int index, double downSeconds) {
        Group group = groups[index];
        if (!group.lost) {
            group.lost = true;
            simulation.deliver(scheduler -> scheduler.onGroupLost(index));
            clock.schedule(downSeconds, () -> groups[index] = createGroup(index));
        }
    }

    void dropAllTasks() {
        unreleasedTaskIds.clear();
    }

    void makeFaulty(String workerId) {
        faultyWorkerIds.add(workerId);
    }

    boolean returnsWrongResults(String workerId) {
        return faultyWorkerIds.contains(workerId);
    }

    boolean hasResult(long taskId) {
        return unreleasedTaskIds.contains(taskId);
    }

    int getUnreleasedTaskCount() {
        return unreleasedTaskIds.size();
    }

    int getGroupCount() {
        return groups.length;
    }

    @Override
    public void defineJob(long jobId, SealedCode code) {
        disclosedJobIds.add(jobId);
    }

    @Override
    public void releaseJob(long jobId) {}

    @Override
    public void submitTask(int index, UntrustedTask task) {
        taskCount++;
        disclosedIds.add(task.getTaskId());
        task.getJobsList().forEach(slice -> disclosedJobIds.add(slice.getJobId()));
        unreleasedTaskIds.add(task.getTaskId());
        Group group = groups[index];
        if (task.hasMerge()) {
            disclosedIds.add(task.getMerge().getUnitId());
            if (task.getMerge().getHoldersCount() > 0) {
                group.holdersByUnit.put(
                        task.getMerge().getUnitId(), task.getMerge().getHoldersList());
            }
        }
        clock.schedule(DELAY_SECONDS, () -> {
            group.queue.add(task);
            startTasks(group);
        });
    }

    @Override
    public void releaseTask(int group, long taskId) {
        unreleasedTaskIds.remove(taskId);
    }

    @Override
    public void excludeWorker(String workerId) {
        excludedWorkerIds.add(workerId);
    }

    @Override
    public int findGroup(String sanitizedId) {
        return groups.length == 0 ? -1 : Integer.parseInt(sanitizedId) % groups.length;
    }

    private Group createGroup(int index) {
        Group group = new Group();
        IntStream.range(0, threadsPerGroup).forEach(thread -> group.idleWorkerIds.add("u" + index + "-" + thread));
        return group;
    }

    private void reportStatus() {
        simulation.deliver(scheduler -> IntStream.range(0, groups.length)
                .filter(index -> !groups[index].lost)
                .forEach(index -> scheduler.onGroupStatus(index, threadsPerGroup, groups[index].backlogBytes)));
    }

    private void startTasks(Group group) {
        group.idleWorkerIds.removeAll(excludedWorkerIds);
        while (!group.lost && !group.queue.isEmpty() && !group.idleWorkerIds.isEmpty()) {
            UntrustedTask task = group.queue.remove();
            if (hasResult(task.getTaskId())) {
                runTask(group, task, group.idleWorkerIds.remove());
            }
        }
    }

    private void runTask(Group group, UntrustedTask task, String workerId) {
        List<JobResult> results = new ArrayList<>();
        for (UntrustedJobSlice slice : task.getJobsList()) {
            if (task.hasMerge()) {
                results.add(merges.mergeRange(
                        task, group.holdersByUnit.get(task.getMerge().getUnitId()), workerId));
                continue;
            }
            JobModel model = simulation.getModel(slice.getJobId());
            long size = merges.holdPartial(task.getTaskId(), slice, workerId);
            disclosedResultLimits.add(slice.getMaxResultBytes());
            boolean oversize = slice.getMaxResultBytes() > 0 && size > slice.getMaxResultBytes();
            results.add(new JobResult(
                    oversize || simulation.drawTaskFault(),
                    oversize ? 10 : size,
                    oversize ? size : 0,
                    (long) (simulation.getSlowdown() * model.mapSeconds() * 1e9),
                    List.of()));
        }
        UntrustedResultReference reference = UntrustedResultReference.newBuilder()
                .setTaskId(task.getTaskId())
                .setUntrustedWorkerId(workerId)
                .build();
        long byteCount = results.stream().mapToLong(JobResult::linkBytes).sum();
        clock.schedule(results.stream().mapToLong(JobResult::cpuNanos).sum() / 1e9, () -> {
            group.idleWorkerIds.add(workerId);
            group.backlogBytes += byteCount;
            List<JobResult> reported = results.stream().map(this::misreportCpu).toList();
            transfers.add(new Transfer(group, task, new TaskResult(reference, reported), byteCount));
            startTransfer();
            startTasks(group);
        });
    }

    private JobResult misreportCpu(JobResult result) {
        long cpuNanos = simulation.misreportUntrustedNanos.applyAsLong(result.cpuNanos());
        return new JobResult(
                result.failed(), result.linkBytes(), result.oversizeBytes(), cpuNanos, result.lostHolders());
    }

    private void startTransfer() {
        while (!transferring && !transfers.isEmpty()) {
            Transfer transfer = transfers.remove();
            if (transfer.group().lost || !hasResult(transfer.task().getTaskId())) {
                transfer.group().backlogBytes -= transfer.byteCount();
                continue;
            }
            transferring = true;
            clock.schedule(transfer.byteCount() / linkBytesPerSecond, () -> {
                transferring = false;
                transfer.group().backlogBytes -= transfer.byteCount();
                clock.schedule(DELAY_SECONDS, () -> deliverResult(transfer));
                if (simulation.drawTaskFault()) {
                    clock.schedule(clock.getRandom().nextDouble(10), () -> deliverResult(transfer));
                }
                startTransfer();
            });
        }
    }

    private void deliverResult(Transfer transfer) {
        simulation.deliver(scheduler -> {
            for (int index = 0; index < transfer.task().getJobsCount(); index++) {
                long jobId = transfer.task().getJobs(index).getJobId();
                long byteCount = transfer.result().jobs().get(index).linkBytes();
                if (simulation.isRunning(jobId)) {
                    linkBytesByJob.merge(jobId, byteCount, Long::sum);
                }
                scheduler.onLinkBytes(jobId, 0, byteCount);
            }
            scheduler.onTaskFinished(transfer.result());
        });
    }
}
