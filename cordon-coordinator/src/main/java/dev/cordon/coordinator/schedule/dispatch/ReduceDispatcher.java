package dev.cordon.coordinator.schedule.dispatch;

import com.google.common.collect.ComparisonChain;
import com.google.common.collect.Iterables;
import dev.cordon.coordinator.schedule.dispatch.ReadyResults.ReadyResult;
import dev.cordon.coordinator.schedule.state.Attempts;
import dev.cordon.coordinator.schedule.state.ExternalWrites;
import dev.cordon.coordinator.schedule.state.JobQueue;
import dev.cordon.coordinator.schedule.state.ReduceLedger;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.SliceLedger;
import dev.cordon.coordinator.schedule.state.Task;
import dev.cordon.coordinator.schedule.state.TraceIndex;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.shuffle.KeyRange;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.task.WorkerCommand;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives trusted workers the replay tasks and the reduce tasks of the jobs whose slices are all stored. The largest
 * partitions go first, and the last large ones are split, so that all workers finish together.
 */
final class ReduceDispatcher {
    /** Bounds the message that carries the key ranges of one partition. */
    private static final int MAX_RANGE_COUNT = 512;

    private final JobQueue jobs;
    private final Collection<WorkerSession> sessions;
    private final ReuseDispatcher reuse;
    private final ReadyResults results;
    private final LongSupplier newId;

    /** The reduce work that no task has started, during one {@link #dispatch}. */
    private static final class Backlog {
        int threadCount;
        int minRangeCount;
        double pendingBytes;
        /** The partitions of jobs that have yet to map some slices, so that their sizes are unknown. */
        int unmappedCount;

        /** What each thread has yet to start, if every partition of unknown size has {@code unitBytes}. */
        double getBytesPerThread(long unitBytes) {
            return (pendingBytes + (double) unitBytes * unmappedCount) / threadCount;
        }

        /** No large task exceeds half of that, so the later ones can even out the workers' finish. */
        int countRanges(long unitBytes) {
            double count = WorkerSession.isSmallReduce(unitBytes)
                    ? 1
                    : Math.min(threadCount, 2 * unitBytes / Math.max(1, getBytesPerThread(unitBytes)));
            return Math.clamp(Math.max(minRangeCount, (long) count), 1, MAX_RANGE_COUNT);
        }

        /** Whether a large task may wait on {@code session}: the other workers would not become idle first. */
        boolean mayQueue(WorkerSession session, long unitBytes) {
            return session.getQueuedReduceBytes() <= Math.max(0, getBytesPerThread(unitBytes) / 2);
        }
    }

    /** {@code sessions} is a live view. */
    ReduceDispatcher(
            JobQueue jobs,
            Collection<WorkerSession> sessions,
            ReuseDispatcher reuse,
            ReadyResults results,
            LongSupplier newId) {
        this.reuse = reuse;
        this.jobs = jobs;
        this.sessions = sessions;
        this.results = results;
        this.newId = newId;
    }

    void dispatch(long nowNanos) {
        List<ScheduledJob> ready = new ArrayList<>();
        int readyCount = 0;
        for (ScheduledJob job : jobs.getOrder()) {
            boolean reduces = hasReduceTask(job, nowNanos);
            if (reduces || hasReplayTask(job, nowNanos)) {
                ready.add(job);
                readyCount += reduces ? job.reduces.getPendingCount() : 0;
            }
        }
        if (ready.isEmpty()) {
            return;
        }
        int threadCount = WorkerSession.countThreads(sessions);
        int readyPerThread = readyCount / threadCount;
        List<WorkerSession> candidates = sessions.stream()
                .filter(session -> session.hasCapacity() || session.hasSmallReduceCapacity(readyPerThread))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        ready.sort(this::compareJobs);
        Backlog backlog = measureBacklog(threadCount, readyCount);
        for (ScheduledJob job : ready) {
            while (hasReplayTask(job, nowNanos)
                    && findSession(candidates, job, WorkerSession::hasCapacity) instanceof WorkerSession session) {
                sendReplay(session, job);
            }
            while (hasReduceTask(job, nowNanos)) {
                long unitBytes = job.estimateNextUnitBytes();
                int remainingPerThread = readyCount / threadCount;
                WorkerSession session = findSession(
                        candidates,
                        job,
                        WorkerSession.isSmallReduce(unitBytes)
                                ? candidate -> candidate.hasSmallReduceCapacity(remainingPerThread)
                                : candidate -> candidate.hasCapacity()
                                        && backlog.mayQueue(candidate, unitBytes)
                                        && !hasEarlierResult(candidate, job));
                if (session == null) {
                    break;
                }
                readyCount--;
                ReduceTask sent = sendReduce(session, job, backlog.countRanges(unitBytes));
                backlog.pendingBytes -= sent.getMaxRangeCount() > 1 ? 0 : unitBytes;
            }
        }
    }

    /** Within a run: the replays, which a reduce stage has yet to follow; then what cannot be split; then by size. */
    private int compareJobs(ScheduledJob first, ScheduledJob second) {
        return ComparisonChain.start()
                .compareTrueFirst(jobs.isAhead(first, second), jobs.isAhead(second, first))
                .compareFalseFirst(first.isMapped(), second.isMapped())
                .compareTrueFirst(first.hasSerialReduce(), second.hasSerialReduce())
                .compare(second.estimateNextUnitBytes(), first.estimateNextUnitBytes())
                .result();
    }

    /** The last results of a job precede large reduce tasks, so that its merge runs beside them and its own are not last. */
    private boolean hasEarlierResult(WorkerSession session, ScheduledJob job) {
        ReadyResult oldest = Iterables.getFirst(results.getLocalResults(session.workerId), null);
        return oldest != null
                && !job.hasSerialReduce()
                && oldest.task().parts.stream()
                        .anyMatch(part -> part.isOpen()
                                && part.job.ledger.getPendingCount() == 0
                                && !jobs.isAhead(job, part.job)
                                && session.mayRun(part.job));
    }

    private ReduceTask sendReduce(WorkerSession session, ScheduledJob job, int maxRangeCount) {
        ReduceLedger.Unit unit = job.reduces.takeUnit();
        ReduceTask.Builder reduce = ReduceTask.newBuilder()
                .setJobId(job.id)
                .setPartition(unit.partition())
                .setSliceCount(job.plan.hasReplay() ? job.spec.getSplitsCount() : job.scan.getSliceCount());
        KeyRange range = unit.range();
        if (range != null) {
            reduce.setRange(range);
        } else if (job.plan.getSplitsReduce() && !job.reduces.isSplitRejected()) {
            reduce.setMaxRangeCount(maxRangeCount);
        }
        reduce.addAllStores((job.plan.hasReplay() ? job.replays : job.ledger).listFilledStores(job.id));
        job.merging.addSegmentStores(reduce);
        ReduceTask message = reduce.build();
        session.sendReduce(newId.getAsLong(), new Task.Reduce(job, unit, message, new Attempts()));
        return message;
    }

    private void sendReplay(WorkerSession leastLoaded, ScheduledJob job) {
        boolean locatesTraces = job.traceIndex == null && job.replays.getPendingCount() > 1;
        int splitIndex = job.replays.takeFirst();
        // A cached replay is brief, so it may wait for a busy worker.
        WorkerSession session = !locatesTraces
                        && job.reuse.replaySessions.remove(splitIndex) instanceof WorkerSession holder
                        && holder.mayRun(job)
                ? holder
                : leastLoaded;
        SliceLedger.Store store = job.replays.openMainStore(session, newId);
        MapTask.Builder replay = MapTask.newBuilder()
                .setTaskId(newId.getAsLong())
                .addJobs(ExternalWrites.addFinishedWrite(
                        job,
                        JobSlice.newBuilder()
                                .setJobId(job.id)
                                .setSliceIndex(splitIndex)
                                .setStoreId(store.storeId)
                                .setStoreKind(StoreKind.STORE_KIND_REPLAY)))
                .setRevocationHash(reuse.hashRevokedOrigins())
                .setLocatesTraces(locatesTraces)
                .setTraces(ReduceTask.newBuilder().setSliceCount(job.scan.getSliceCount()));
        if (job.traceIndex instanceof TraceIndex index) {
            index.addStores(splitIndex, replay);
        } else {
            replay.getTracesBuilder().addAllStores(job.ledger.listFilledStores(job.id));
        }
        session.defineJob(job);
        session.tasks.put(
                replay.getTaskId(),
                new Task.Replay(job, job.replays, splitIndex, store, job.replayEpoch, replay.getTraces()));
        session.connection.send(WorkerCommand.newBuilder().setMap(replay).build());
    }

    private static @Nullable WorkerSession findSession(
            List<WorkerSession> candidates, ScheduledJob job, Predicate<WorkerSession> hasRoom) {
        return candidates.stream()
                .filter(session -> hasRoom.test(session) && session.mayRun(job))
                .min(Comparator.comparingDouble(WorkerSession::getWeightedLoad))
                .orElse(null);
    }

    /** Until the traces are located, the job has one task at a time. */
    private static boolean hasReplayTask(ScheduledJob job, long nowNanos) {
        return job.replays.getPendingCount() > 0
                && job.isRunnable(nowNanos)
                && job.ledger.isComplete()
                && (job.traceIndex != null || job.replays.getPendingCount() == job.replays.getUnstoredCount());
    }

    private static boolean hasReduceTask(ScheduledJob job, long nowNanos) {
        return job.isRunnable(nowNanos) && job.reduces.getPendingCount() > 0 && job.isReadyToReduce();
    }

    private Backlog measureBacklog(int threadCount, int readyCount) {
        int idleCount = 0;
        for (WorkerSession session : sessions) {
            idleCount += session.countIdleThreads();
        }
        int unfinishedCount = 0;
        Backlog backlog = new Backlog();
        for (ScheduledJob job : jobs.getOrder()) {
            unfinishedCount += job.reduces.getUnfinishedCount();
            if (job.ledger.getPendingCount() > 0) {
                backlog.unmappedCount += job.reduces.getPendingCount();
            } else {
                backlog.pendingBytes += (double) job.reduces.getPendingCount() * job.estimateNextUnitBytes();
            }
        }
        // Any partition gets an equal share of the threads that are idle now, or of all once only reduce tasks remain.
        backlog.minRangeCount =
                Math.max(idleCount / Math.max(1, readyCount), threadCount / Math.max(1, unfinishedCount));
        backlog.threadCount = threadCount;
        return backlog;
    }
}
