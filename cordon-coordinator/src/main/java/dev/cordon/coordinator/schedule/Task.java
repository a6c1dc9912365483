package dev.cordon.coordinator.schedule;

import dev.cordon.protocol.job.JobExplanation;
import dev.cordon.protocol.task.UntrustedResultReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A task that a trusted worker has not answered yet. */
sealed interface Task {
    record Plan(ScheduledJob job) implements Task {}

    record Explain(CompletableFuture<JobExplanation> explanation) implements Task {}

    record Reduce(ScheduledJob job, ReduceLedger.Unit unit) implements Task {
        boolean isCurrent() {
            return job.phase == ScheduledJob.Phase.RUNNING && job.reduces.isCurrent(unit);
        }
    }

    /** Adds one piece of a merge to a store: the result of {@code range}, or else a recomputed partial. */
    record Piece(Merge merge, int index, RangeTasks.@Nullable RangeTask range) implements Task {}

    /** Maps one slice whole, or completes {@code offload}. */
    record Map(
            int slice,
            List<Assignment> assignments,
            @Nullable Offload offload) implements Task {}

    /** One job's part of a map task. It is void once the job has restarted or is ending. */
    record Assignment(ScheduledJob job, SliceLedger ledger, long storeId, boolean verified) {
        boolean isCurrent() {
            return job.ledger == ledger && job.phase != ScheduledJob.Phase.ENDED;
        }
    }

    record Offload(int group, UntrustedResultReference result) {}
}
