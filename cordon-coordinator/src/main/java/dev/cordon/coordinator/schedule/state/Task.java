package dev.cordon.coordinator.schedule.state;

import com.google.common.collect.Iterables;
import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.UntrustedResultReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A task that a trusted worker has not answered yet. */
public sealed interface Task {
    /** Whether the worker may stop the task, because nothing depends on its result. */
    default boolean isObsolete() {
        return switch (this) {
            case Plan task -> task.attempts().hasSucceeded() || task.job().phase == ScheduledJob.Phase.ENDED;
            case Reduce task -> !task.isCurrent();
            case Replay task -> !task.hasCurrentTraces();
            case Map task ->
                Iterables.all(
                        task.assignments(),
                        part -> !part.isCurrent() || part.attempts().hasSucceeded());
            case Explain _, Segment _ -> false;
        };
    }

    default List<ScheduledJob> listJobs() {
        return switch (this) {
            case Plan task -> List.of(task.job());
            case Reduce task -> List.of(task.job());
            case Replay task -> List.of(task.job());
            case Segment task -> List.of(task.merge().job);
            case Map task -> task.assignments().stream().map(Assignment::job).toList();
            case Explain _ -> List.of();
        };
    }

    /** Returns null unless the task is for exactly one job. */
    default @Nullable ScheduledJob findOnlyJob() {
        return this instanceof Explain
                        || (this instanceof Map task && task.assignments().size() > 1)
                ? null
                : listJobs().getFirst();
    }

    /** Equal for the attempts at one task of a job, and for the key ranges of one partition. */
    default JobFailures.TaskKey getKey() {
        int index = switch (this) {
            case Reduce task -> task.unit().partition();
            case Replay task -> task.splitIndex();
            case Segment task -> task.index();
            case Map task -> task.slice();
            case Plan _, Explain _ -> 0;
        };
        return new JobFailures.TaskKey(getClass(), index);
    }

    record Plan(ScheduledJob job, Attempts attempts) implements Task {
        public boolean isCurrent() {
            return job.phase == ScheduledJob.Phase.PLANNING && !attempts.hasSucceeded();
        }
    }

    record Explain(CompletableFuture<JobExplanation> explanation) implements Task {}

    record Reduce(ScheduledJob job, ReduceLedger.Unit unit, ReduceTask message, Attempts attempts) implements Task {
        public boolean isCurrent() {
            return job.phase == ScheduledJob.Phase.RUNNING && job.reduces.isCurrent(unit) && !attempts.hasSucceeded();
        }

        long estimateBytes() {
            return job.estimateUnitBytes(unit);
        }
    }

    /** Replays one split into a store of {@code ledger}, or locates all splits in {@code traces}. It is void once the job has restarted or ended. */
    record Replay(
            ScheduledJob job, SliceLedger ledger, int splitIndex, SliceLedger.Store store, int epoch, ReduceTask traces)
            implements Task {
        public boolean isCurrent() {
            return job.replays == ledger && job.phase != ScheduledJob.Phase.ENDED;
        }

        public boolean hasCurrentTraces() {
            return isCurrent() && job.replayEpoch == epoch;
        }
    }

    /** Adds one segment of a merge to a store: the result of {@code range}, or else a recomputed partial. */
    record Segment(Merge merge, int index, RangeTasks.@Nullable RangeTask range) implements Task {}

    /** Maps one slice whole, or completes {@code offload}. */
    record Map(
            int slice,
            List<Assignment> assignments,
            @Nullable Offload offload) implements Task {
        public List<Assignment> listCurrentAssignments() {
            return assignments.stream().filter(Assignment::isCurrent).toList();
        }
    }

    /** One job's part of a map task. It is void once the job has restarted or is ending. */
    record Assignment(
            ScheduledJob job, SliceLedger ledger, SliceLedger.Store store, boolean verified, Attempts attempts) {
        public long storeId() {
            return store.storeId;
        }

        public boolean isCurrent() {
            return job.ledger == ledger && job.phase != ScheduledJob.Phase.ENDED;
        }
    }

    record Offload(int group, UntrustedResultReference result) {}
}
