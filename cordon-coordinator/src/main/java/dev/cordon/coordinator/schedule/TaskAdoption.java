package dev.cordon.coordinator.schedule;

import com.google.common.collect.Iterables;
import dev.cordon.coordinator.schedule.state.Attempts;
import dev.cordon.coordinator.schedule.state.ReduceLedger;
import dev.cordon.coordinator.schedule.state.ScheduledJob;
import dev.cordon.coordinator.schedule.state.SliceLedger;
import dev.cordon.coordinator.schedule.state.Task;
import dev.cordon.coordinator.schedule.state.WorkerSession;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.TaskIds;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.task.Isolation;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.RetainedTask;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.task.StoreReference;
import dev.cordon.protocol.task.StoreState;
import dev.cordon.protocol.task.WorkerCommand;
import dev.cordon.protocol.task.WorkerEvent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Adopts the tasks that jobs' own processes have kept through a lost session or leader, since only those can have effects outside
 * the cluster. A task keeps its ID, under which the catalog knows its write permit and its changes. Its last event is applied again.
 */
final class TaskAdoption {
    /** A worker notices a silent leader after 5 s. */
    private static final long RETURN_TIMEOUT_NANOS = 10_000_000_000L;

    private final Collection<WorkerSession> sessions;
    private final int workerCount;
    private final long returnDeadlineNanos;
    /** The jobs of an earlier leader whose plans do not exclude a process, of which no returned worker may know. */
    private final Set<Long> unprovenJobIds = new HashSet<>();

    private final BiConsumer<WorkerSession, WorkerEvent> eventHandler;

    private record Candidate(WorkerSession session, RetainedTask task) {
        long getTaskId() {
            return TaskIds.getStartedTaskId(task.getCommand());
        }
    }

    /** {@code sessions} is a live view. */
    TaskAdoption(
            Collection<WorkerSession> sessions,
            int workerCount,
            long startNanos,
            BiConsumer<WorkerSession, WorkerEvent> eventHandler) {
        this.sessions = sessions;
        this.workerCount = workerCount;
        this.eventHandler = eventHandler;
        returnDeadlineNanos = startNanos + RETURN_TIMEOUT_NANOS;
    }

    static boolean describesProcess(StoreState state) {
        return state.getPlan().getIsolation() != Isolation.ISOLATION_SHARED;
    }

    /** Whether the job must not start yet, because a worker that has not returned may still run its tasks. */
    boolean awaitsWorkers(ScheduledJob job, long nowNanos) {
        return nowNanos < returnDeadlineNanos
                && sessions.size() < workerCount
                && (!job.writes.getAll().isEmpty()
                        || unprovenJobIds.contains(job.id)
                        || sessions.stream().anyMatch(session -> hasProcess(session, job)));
    }

    /** Voids {@code task}, which has made {@code plan} for a job of an earlier leader, if the job {@link #awaitsWorkers}. */
    void deferPlan(Task.Plan task, JobPlan plan, long nowNanos) {
        if (nowNanos < returnDeadlineNanos
                && task.isCurrent()
                && (plan.getHasSideEffects() || plan.getIsolation() != Isolation.ISOLATION_SHARED)) {
            unprovenJobIds.add(task.job().id);
            if (awaitsWorkers(task.job(), nowNanos)) {
                task.attempts().recordSuccess();
                task.job().enterPhase(ScheduledJob.Phase.UNPLANNED);
            }
        }
    }

    /** Keeps {@code event} until the adoption, if it belongs to a task that awaits one. */
    static void deferEvent(WorkerSession session, long taskId, WorkerEvent event) {
        session.reportedStores.replaceAll((_, state) -> {
            int index = Iterables.indexOf(
                    state.getRetainedTasksList(), task -> TaskIds.getStartedTaskId(task.getCommand()) == taskId);
            return index < 0
                    ? state
                    : state.toBuilder()
                            .setRetainedTasks(
                                    index,
                                    state.getRetainedTasks(index).toBuilder().setLastEvent(event))
                            .build();
        });
    }

    /** Adopts or cancels what the workers have reported of the job. Call before it gets new tasks. */
    void adoptTasks(ScheduledJob job) {
        if (job.phase != ScheduledJob.Phase.RUNNING) {
            return;
        }
        List<Candidate> adopted = new ArrayList<>();
        List<Candidate> reducers = new ArrayList<>();
        for (WorkerSession session : sessions) {
            if (hasProcess(session, job) && session.reportedStores.remove(job.id) instanceof StoreState state) {
                // Under another plan, this ends the process.
                session.defineJob(job);
                if (JobPlans.areEquivalent(state.getPlan(), job.plan)) {
                    job.report.setReadExternally(job.report.getReadExternally() || state.getHasReadExternally());
                    List<Candidate> mappers = new ArrayList<>();
                    for (RetainedTask task : state.getRetainedTasksList()) {
                        (task.getCommand().hasMap() ? mappers : reducers).add(new Candidate(session, task));
                    }
                    if (tryAdoptMappers(job, session, mappers)) {
                        adopted.addAll(mappers);
                    } else {
                        discardTasks(job, session, mappers);
                    }
                }
            }
        }
        // The reducers depend on the stored slices, and a request for the permit on the reducers.
        adopted.stream()
                .filter(mapper -> mapper.task.getLastEvent().hasMapFinished())
                .forEach(this::applyLastEvent);
        adopted.removeIf(mapper -> mapper.task.getLastEvent().hasMapFinished());
        reducers.sort(Comparator.comparingLong(Candidate::getTaskId).reversed());
        for (Candidate reducer : reducers) {
            if (tryAdoptReducer(job, reducer)) {
                adopted.add(reducer);
            } else {
                discardTasks(job, reducer.session, List.of(reducer));
            }
        }
        adopted.forEach(this::applyLastEvent);
    }

    private static boolean hasProcess(WorkerSession session, ScheduledJob job) {
        return session.reportedStores.get(job.id) instanceof StoreState state && describesProcess(state);
    }

    private void applyLastEvent(Candidate candidate) {
        if (candidate.task.hasLastEvent()) {
            eventHandler.accept(candidate.session, candidate.task.getLastEvent());
        }
    }

    /** The worker's store cannot give up a slice, so all of its tasks are adopted, or none. */
    private static boolean tryAdoptMappers(ScheduledJob job, WorkerSession session, List<Candidate> mappers) {
        if (mappers.isEmpty()) {
            return true;
        }
        long storeId = getSlice(mappers.getFirst()).getStoreId();
        Set<Integer> sliceIndexes = new HashSet<>();
        for (Candidate mapper : mappers) {
            JobSlice slice = getSlice(mapper);
            int index = slice.getSliceIndex();
            if (slice.getStoreKind() != StoreKind.STORE_KIND_MAIN
                    || slice.getStoreId() != storeId
                    || !sliceIndexes.add(index)
                    || !(job.ledger.isPending(index) || job.ledger.isPendingTrustedOnly(index))) {
                return false;
            }
        }
        SliceLedger.Store store = job.ledger.openMainStore(session, () -> storeId);
        if (store.storeId != storeId) {
            return false;
        }
        for (Candidate mapper : mappers) {
            int index = getSlice(mapper).getSliceIndex();
            job.ledger.take(index);
            session.tasks.put(
                    mapper.getTaskId(),
                    new Task.Map(
                            index, List.of(new Task.Assignment(job, job.ledger, store, false, new Attempts())), null));
        }
        return true;
    }

    private static boolean tryAdoptReducer(ScheduledJob job, Candidate reducer) {
        ReduceTask message = reducer.task.getCommand().getReduce();
        ExternalWrite write = job.writes.getAll().get(message.getPartition());
        boolean isWriting = write != null && !write.getAssumed() && write.getAttemptNumber() == reducer.getTaskId();
        // A slice that is mapped again may fill the partitions differently.
        boolean hasCurrentInput = job.isReadyToReduce()
                && Set.copyOf(message.getStoresList()).equals(Set.copyOf(job.ledger.listFilledStores(job.id)));
        if (job.phase != ScheduledJob.Phase.RUNNING
                || job.plan.getSplitsReduce()
                || (write != null && !write.getAssumed() && !isWriting)
                || !(hasCurrentInput || (isWriting && job.hasStablePartitions))
                || !(job.reduces.tryTakePartition(message.getPartition()) instanceof ReduceLedger.Unit unit)) {
            return false;
        }
        Attempts attempts = new Attempts();
        if (isWriting) {
            attempts.recordWrite();
            job.reduces.addWritingUnit(unit);
        }
        reducer.session.tasks.put(reducer.getTaskId(), new Task.Reduce(job, unit, message, attempts));
        return true;
    }

    private static void discardTasks(ScheduledJob job, WorkerSession session, List<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            session.connection.send(WorkerCommand.newBuilder()
                    .setCancelTaskId(candidate.getTaskId())
                    .build());
        }
        candidates.stream()
                .filter(candidate -> candidate.task.getCommand().hasMap())
                .map(mapper -> getSlice(mapper).getStoreId())
                .distinct()
                .forEach(storeId -> session.connection.send(WorkerCommand.newBuilder()
                        .setDropStore(StoreReference.newBuilder()
                                .setJobId(job.id)
                                .setWorkerId(session.workerId)
                                .setStoreId(storeId))
                        .build()));
    }

    private static JobSlice getSlice(Candidate mapper) {
        return mapper.task.getCommand().getMap().getJobs(0);
    }
}
