package dev.cordon.coordinator.schedule.state;

import dev.cordon.protocol.task.MapRange;
import dev.cordon.protocol.task.RangeFinished;
import dev.cordon.protocol.task.RangeJob;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** The map tasks of some cached blocks, which have one command and, unless the worker splits them, one answer. */
public final class CachedRange {
    /** For each thread of the worker. It is far below the time after which the worker splits a range. */
    private static final double TARGET_NANOS = 0.1e9;

    private static final int MIN_TASK_COUNT = 4;

    private final long[] taskIds;
    private final int[] slices;
    private final List<Task.Assignment> assignments = new ArrayList<>();
    /** For each job, the tasks that it is part of. */
    private final long[] taskMasks;

    private int taskCount;

    private CachedRange(int maxTaskCount, int jobCount) {
        taskIds = new long[maxTaskCount];
        slices = new int[maxTaskCount];
        taskMasks = new long[jobCount];
    }

    /**
     * Sends the first slices that {@code jobs} have queued for the session. Returns false if those are too few, or too
     * expensive, to keep the worker's threads busy with two ranges.
     */
    public static boolean trySend(WorkerSession session, List<ScheduledJob> jobs, LongSupplier newId) {
        double taskNanos = 0;
        for (ScheduledJob job : jobs) {
            // A job that has not reused a slice yet is assumed to cost what the first one does.
            taskNanos += job.reuse.nanosPerSlice > 0 ? job.reuse.nanosPerSlice : jobs.getFirst().reuse.nanosPerSlice;
        }
        int minTaskCount = Math.clamp(session.threadCount, MIN_TASK_COUNT, Long.SIZE);
        int maxTaskCount = (int) Math.min(Long.SIZE, TARGET_NANOS * session.threadCount / taskNanos);
        if (!jobs.getFirst().scan.isOfBlocks()
                || jobs.getFirst().reuse.nanosPerSlice == 0
                || maxTaskCount < minTaskCount
                || !getQueue(jobs.getFirst(), session).cardinalityExceeds(minTaskCount)) {
            return false;
        }
        CachedRange range = new CachedRange(maxTaskCount, jobs.size());
        range.selectSlices(jobs.stream()
                .map(job -> getQueue(job, session).getIntIterator())
                .toArray(IntIterator[]::new));
        range.send(session, jobs, newId);
        return true;
    }

    /** Makes the tasks ordinary ones of the session. */
    public void split(WorkerSession session) {
        for (int task = 0; task < taskCount; task++) {
            List<Task.Assignment> parts = new ArrayList<>();
            for (int index = 0; index < assignments.size(); index++) {
                Task.Assignment part = assignments.get(index);
                if ((taskMasks[index] >>> task & 1) != 0) {
                    parts.add(new Task.Assignment(part.job(), part.ledger(), part.store(), false, new Attempts()));
                }
            }
            session.tasks.put(taskIds[task], new Task.Map(slices[task], parts, null));
        }
    }

    /** Records the slices of a range that was not split. */
    public void acceptSlices(WorkerSession session, RangeFinished finished, VerificationSampler sampler) {
        for (int index = 0; index < assignments.size(); index++) {
            Task.Assignment assignment = assignments.get(index);
            ScheduledJob job = assignment.job();
            job.addTrustedMapCpu(finished.getCpuNanos(index));
            if (!assignment.isCurrent()) {
                continue;
            }
            for (long mask = taskMasks[index]; mask != 0; mask &= mask - 1) {
                int slice = slices[Long.numberOfTrailingZeros(mask)];
                job.ledger.addSlice(assignment.store(), slice);
                job.reuse.listedSlices.clear(slice);
                job.failures.recordMapSuccess(slice, session.workerId);
            }
            job.ledger.recordStoreBytes(assignment.store(), finished.getStoreBytes(index));
            assignment.store().rowsReused += finished.getRowsReused(index);
            job.reuse.recordReuse(finished.getCpuNanos(index), Long.bitCount(taskMasks[index]));
            job.costs.recordListed(
                    finished.getCpuNanos(index), Long.bitCount(taskMasks[index]) * job.scan.getMeanLength());
            job.recordProgress();
        }
        finished.getReusedWorkersList().forEach(worker -> {
            int workerIndex = sampler.getWorkerIndex(worker.getWorkerId());
            for (int mask = worker.getJobMask(); mask != 0; mask &= mask - 1) {
                Task.Assignment assignment = assignments.get(Integer.numberOfTrailingZeros(mask));
                if (assignment.isCurrent()) {
                    assignment.job().untrustedWorkers.set(workerIndex);
                }
            }
        });
    }

    private static RoaringBitmap getQueue(ScheduledJob job, WorkerSession session) {
        return Objects.requireNonNull(job.reuse.queues.findQueue(session));
    }

    /** Selects the least slices of the union of the jobs' queues. */
    private void selectSlices(IntIterator[] queues) {
        int[] nextSlices = new int[queues.length];
        int slice = Integer.MAX_VALUE;
        for (int index = 0; index < queues.length; index++) {
            nextSlices[index] = queues[index].next();
            slice = Math.min(slice, nextSlices[index]);
        }
        for (; taskCount < slices.length && slice != Integer.MAX_VALUE; taskCount++) {
            slices[taskCount] = slice;
            slice = Integer.MAX_VALUE;
            for (int index = 0; index < queues.length; index++) {
                if (nextSlices[index] == slices[taskCount]) {
                    taskMasks[index] |= 1L << taskCount;
                    nextSlices[index] = queues[index].hasNext() ? queues[index].next() : Integer.MAX_VALUE;
                }
                slice = Math.min(slice, nextSlices[index]);
            }
        }
    }

    private void send(WorkerSession session, List<ScheduledJob> jobs, LongSupplier newId) {
        MapRange.Builder message = MapRange.newBuilder();
        for (int index = 0; index < jobs.size(); index++) {
            ScheduledJob job = jobs.get(index);
            long mask = taskMasks[index];
            if (mask != 0) {
                job.reuse.queues.removeSlices(session, slices[0], slices[taskCount - 1]);
                SliceLedger.Store store = session.openMainStore(job, newId);
                taskMasks[assignments.size()] = mask;
                assignments.add(new Task.Assignment(job, job.ledger, store, false, new Attempts()));
                message.addJobs(RangeJob.newBuilder()
                        .setJobId(job.id)
                        .setStoreId(store.storeId)
                        .setTaskMask(mask));
            }
        }
        for (int task = 0; task < taskCount; task++) {
            taskIds[task] = newId.getAsLong();
            message.addSliceIndexes(slices[task])
                    .addTasks(MapTaskBuilder.createMessage(jobs.getFirst().scan, slices[task])
                            .setTaskId(taskIds[task]));
        }
        session.ranges.put(taskIds[0], this);
        session.connection.send(WorkerCommand.newBuilder().setMapRange(message).build());
    }
}
