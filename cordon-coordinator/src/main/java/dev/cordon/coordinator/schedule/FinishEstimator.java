package dev.cordon.coordinator.schedule;

import java.util.List;

/**
 * Projects the time until every running job has ended. A placement decision counts only the CPU time of map tasks, but
 * trusted threads also plan, reduce and wait, so their part is divided by the share of their time that mapping has had.
 */
final class FinishEstimator {
    /** Nothing has been mapped while the first jobs are planned. */
    private static final double MIN_MAP_SHARE = 0.4;

    private long lastTickNanos;
    private double threadNanos;
    private double mapNanos;

    /** Starts again whenever no job runs. */
    void tick(long nowNanos, List<ScheduledJob> jobs, int trustedThreadCount) {
        if (jobs.isEmpty() || lastTickNanos == 0) {
            threadNanos = 0;
            mapNanos = 0;
        } else {
            threadNanos += (double) (nowNanos - lastTickNanos) * trustedThreadCount;
            jobs.forEach(job -> mapNanos += job.costs.takeMeasuredTrustedNanos());
        }
        lastTickNanos = nowNanos;
    }

    double getRemainingSeconds(PlacementPolicy.Decision decision) {
        double mapShare = threadNanos == 0 ? 1 : Math.clamp(mapNanos / threadNanos, MIN_MAP_SHARE, 1);
        return Math.max(
                decision.trustedSeconds() / mapShare, Math.max(decision.untrustedSeconds(), decision.linkSeconds()));
    }
}
