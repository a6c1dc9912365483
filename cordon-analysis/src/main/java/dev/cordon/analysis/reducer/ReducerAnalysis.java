package dev.cordon.analysis.reducer;

import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.untrusted.ClassFile;
import java.util.Set;

/** Whether a job's reducer can be decomposed. */
public sealed interface ReducerAnalysis {
    /**
     * A derived combiner.
     *
     * @param classFile a generated class, which is all that the untrusted pool needs in order to combine: it refers
     *     to no job class and reads no setting. It holds constants of the job's code, so the code check applies.
     * @param operands the constants in {@code classFile} that it may compare a part of a value with
     */
    record Decomposed(String description, ClassFile classFile, Combiner combiner, Set<Operand> operands)
            implements ReducerAnalysis {
        /** Whether a sum is exact only for whole numbers within a range, which is checked at run time. */
        public boolean checksSums() {
            return combiner.sums().stream().anyMatch(sum -> sum.limit().isPresent());
        }
    }

    /** A string or a number. {@code isOrdering} if the combiner tests only its order. */
    record Operand(Object value, boolean isOrdering) {}

    /** The reducer needs all of its values, in order. */
    record Ordered(PlacementReason reason) implements ReducerAnalysis {}
}
