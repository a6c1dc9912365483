package dev.cordon.coordinator.schedule;

import java.util.function.IntToDoubleFunction;

/**
 * A simulated job's cost for one block.
 *
 * @param linkBytes the size of the untrusted result for each slice index
 * @param mergedShare what remains of the results after a merge; zero when they cannot be merged
 */
record JobModel(
        Kind kind,
        double mapSeconds,
        double completionSeconds,
        IntToDoubleFunction linkBytes,
        double reduceSeconds,
        int partitionCount,
        double mergedShare) {
    JobModel(
            Kind kind,
            double mapSeconds,
            double completionSeconds,
            IntToDoubleFunction linkBytes,
            double reduceSeconds,
            int partitionCount) {
        this(kind, mapSeconds, completionSeconds, linkBytes, reduceSeconds, partitionCount, 0);
    }

    JobModel withMergedShare(double share) {
        return new JobModel(kind, mapSeconds, completionSeconds, linkBytes, reduceSeconds, partitionCount, share);
    }

    enum Kind {
        OFFLOADABLE,
        TRUSTED_ONLY,
        /** Trusted-only, and each attempt partitions its rows differently. */
        NONDETERMINISTIC,
        /** Offloadable, until its combiner's run-time check fails on the last slice. */
        REJECTS_COMBINER,
        /** Offloadable, but every third block breaks an assumption. */
        BREAKS_ASSUMPTIONS;

        boolean mayLeave() {
            return this != TRUSTED_ONLY && this != NONDETERMINISTIC;
        }
    }

    static JobModel createOffloadable(double mapSeconds, double completionSeconds, double linkBytes) {
        return new JobModel(Kind.OFFLOADABLE, mapSeconds, completionSeconds, _ -> linkBytes, 0.01, 1);
    }
}
