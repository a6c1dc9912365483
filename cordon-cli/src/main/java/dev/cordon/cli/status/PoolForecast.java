package dev.cordon.cli.status;

import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.PoolCapacity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The makespan of a finished run with another number of untrusted threads. Both pools share the map work that may leave, and
 * the trusted pool does all other work. The run's own makespan scales the result, which covers time that is not task CPU time.
 *
 * @param fixedSeconds the CPU time that must be spent in the trusted pool
 * @param movableSeconds the CPU time of the map work that may leave, in whichever pool it ran
 * @param linkThreadLimit the number of untrusted threads whose results fill the link; infinite if it was never full
 */
public record PoolForecast(
        int trustedThreadCount,
        int untrustedThreadCount,
        double fixedSeconds,
        double movableSeconds,
        double linkThreadLimit,
        double makespanSeconds) {
    /** Empty unless the run has succeeded under one batch command, and has mapped rows in the untrusted pool. */
    public static Optional<PoolForecast> fitRun(RunSummary summary) {
        JobTotals totals = new JobTotals(summary.jobs());
        int trustedThreadCount = (int) findMaximum(summary.jobs(), PoolCapacity::getTrustedThreads);
        int untrustedThreadCount = (int) findMaximum(summary.jobs(), PoolCapacity::getUntrustedThreads);
        double outsideSeconds = totals.sum(JobReport::getCpuSecondsUntrusted);
        if (summary.getState() != RunSummary.State.SUCCEEDED
                || summary.jobs().stream()
                        .anyMatch(
                                job -> job.getSubmittedMillis() < summary.run().getResumedMillis())
                || trustedThreadCount == 0
                || untrustedThreadCount == 0
                || outsideSeconds == 0) {
            return Optional.empty();
        }
        double reclaimedSeconds = totals.sum(PoolForecast::estimateReclaimedSeconds);
        double linkBytesPerSecond = findMaximum(summary.jobs(), PoolCapacity::getLinkBytesPerSecond);
        return Optional.of(new PoolForecast(
                trustedThreadCount,
                untrustedThreadCount,
                totals.sum(JobReport::getCpuSecondsTrusted) - reclaimedSeconds,
                outsideSeconds + reclaimedSeconds,
                linkBytesPerSecond == 0
                        ? Double.POSITIVE_INFINITY
                        : linkBytesPerSecond * outsideSeconds / totals.sum(JobReport::getLinkBytesToTrusted),
                Duration.between(summary.getStart(), summary.getEnd()).toMillis() / 1e3));
    }

    public double forecastSeconds(int threadCount) {
        return makespanSeconds * computeBusySeconds(threadCount) / computeBusySeconds(untrustedThreadCount);
    }

    /** The fewest untrusted threads with which the run takes at most {@code limitSeconds}. Empty if no number does. */
    public OptionalInt findThreadCount(double limitSeconds) {
        return IntStream.rangeClosed(0, getUsefulThreadCount())
                .filter(threadCount -> forecastSeconds(threadCount) <= limitSeconds)
                .findFirst();
    }

    /** With more untrusted threads than this, the trusted pool or the link limits the run. */
    public int getUsefulThreadCount() {
        double balancingCount = trustedThreadCount * movableSeconds / Math.max(1e-3, fixedSeconds);
        return (int) Math.ceil(Math.min(balancingCount, linkThreadLimit));
    }

    private double computeBusySeconds(int threadCount) {
        return Math.max(
                fixedSeconds / trustedThreadCount,
                (fixedSeconds + movableSeconds) / (trustedThreadCount + Math.min(threadCount, linkThreadLimit)));
    }

    /** The trusted CPU time of rows that could have left, at the job's cost for a row in the untrusted pool. */
    private static double estimateReclaimedSeconds(JobReport job) {
        if (job.getRowsMappedUntrusted() == 0) {
            return 0;
        }
        long rowCount = Math.max(0, job.getRowsMappedTrusted() - job.getRowsDeferred());
        return Math.min(
                job.getCpuSecondsTrustedMap(), rowCount * job.getCpuSecondsUntrusted() / job.getRowsMappedUntrusted());
    }

    private static double findMaximum(List<JobReport> jobs, ToDoubleFunction<PoolCapacity> getValue) {
        return jobs.stream()
                .map(JobReport::getCapacity)
                .mapToDouble(getValue)
                .max()
                .orElse(0);
    }
}
