package dev.cordon.trusted.map;

import dev.cordon.analysis.ChainComposer;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.input.RecordStandIns;
import dev.cordon.runtime.map.Traps;
import dev.cordon.trusted.TaskException;
import java.util.List;
import java.util.concurrent.Callable;

/** Restarts a job by split when a variant of its mapper cannot do what the job's own classes would. */
final class TrapWatch {
    private TrapWatch() {}

    /**
     * A trap may also show as a later failure, of a class whose initializer it ended. The job's own mapper might have
     * caught the exception of a replayed step, and then skipped what fails in the prefix.
     */
    static <T> T callMapper(JobPlan plan, Callable<T> mapper) throws Exception {
        List<String> reasons = MapStrategy.of(plan).getBlockPlan().getTrapReasonsList();
        boolean hasStandIns = hasStandIns(plan);
        boolean isChain = isChain(plan);
        if (reasons.isEmpty() && !plan.hasReplay() && !hasStandIns && !isChain) {
            return mapper.call();
        }
        Traps.takeReachedIndex();
        Runnable requireNoTrap = () -> Traps.takeReachedIndex().ifPresent(index -> {
            throw new SplitsRequiredException("a row reached this: " + reasons.get(index));
        });
        try {
            T result = mapper.call();
            requireNoTrap.run();
            return result;
        } catch (Exception | Error e) {
            requireNoTrap.run();
            TaskException failure = TaskException.classify(e, FailureKind.FAILURE_KIND_JOB);
            if (failure.getFailure().getKind() == FailureKind.FAILURE_KIND_JOB) {
                throw new SplitsRequiredException(
                        plan.hasReplay()
                                ? "the mapper threw " + e.getClass().getName() + " while its state was replayed apart"
                                : hasStandIns
                                        ? "the mapper failed on stand-ins of its records, or asked what they cannot answer"
                                        : isChain
                                                ? "a stage of the composed ChainMapper failed"
                                                : "the mapper failed, and it has unproven code");
            }
            throw e;
        }
    }

    static boolean hasStandIns(JobPlan plan) {
        return RecordStandIns.areUsed(
                MapStrategy.of(plan).getBlockPlan().getColumnSettingsMap().entrySet());
    }

    static boolean isChain(JobPlan plan) {
        return plan.getMapperTraits().getDelegatesList().stream()
                .anyMatch(delegate -> ChainComposer.isComposed(delegate.getClassName()));
    }
}
