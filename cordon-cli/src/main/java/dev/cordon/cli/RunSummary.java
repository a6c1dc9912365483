package dev.cordon.cli;

import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Totals and the projected finish of some jobs, at the time {@code now}.
 *
 * @param isIncomplete the jobs belong to a run in which not every driver has succeeded yet
 */
record RunSummary(List<JobReport> jobs, boolean isIncomplete, Instant now) {
    private static final int COSTLIEST_JOB_COUNT = 5;

    static long getEndMillis(JobReport job) {
        return job.getSubmittedMillis() + Math.round(job.getElapsedSeconds() * 1e3);
    }

    /** Why the job used the trusted pool. */
    static String describeTrustedCost(JobReport job) {
        if (job.getPlacementReasonsCount() > 0) {
            return job.getPlacementReasons(0);
        }
        return job.getRowsMappedUntrusted() == 0
                ? "it was placed in the trusted pool"
                : "%,d rows were mapped inside, of which %,d needed a withheld field"
                        .formatted(job.getRowsMappedTrusted(), job.getRowsDeferred());
    }

    long getStartMillis() {
        return jobs.stream().mapToLong(JobReport::getSubmittedMillis).min().orElse(0);
    }

    long getLastMillis() {
        return jobs.stream().mapToLong(RunSummary::getEndMillis).max().orElse(0);
    }

    /** Empty when no job runs. Jobs that are not submitted yet are not counted. */
    Optional<Instant> findProjectedFinish() {
        return jobs.stream()
                .filter(job -> job.getState() == JobState.JOB_STATE_RUNNING)
                .map(job -> now.plusMillis(Math.round(job.getProjectedRemainingSeconds() * 1e3))
                        .truncatedTo(ChronoUnit.SECONDS))
                .max(Comparator.naturalOrder());
    }

    Optional<Instant> findDeadline() {
        return jobs.reversed().stream()
                .filter(job -> job.getDeadlineMillis() > 0)
                .map(job -> Instant.ofEpochMilli(job.getDeadlineMillis()))
                .findFirst();
    }

    /** Also true for a moment between two jobs of a healthy run. */
    boolean isStalled() {
        return isIncomplete && findProjectedFinish().isEmpty();
    }

    boolean isLate() {
        Instant finish = findProjectedFinish().orElse(isIncomplete ? now : Instant.ofEpochMilli(getLastMillis()));
        return findDeadline().filter(finish::isAfter).isPresent();
    }

    List<JobReport> getCostliestJobs() {
        return jobs.stream()
                .sorted(Comparator.comparingDouble(JobReport::getCpuSecondsTrusted)
                        .reversed())
                .limit(COSTLIEST_JOB_COUNT)
                .toList();
    }

    String describeTotals() {
        double rowsOutside = sum(JobReport::getRowsMappedUntrusted);
        return "%d jobs in %.1f s; %.0f%% of rows mapped outside; CPU time %.1f s trusted and %.1f s untrusted; link %.2f MB out and %.2f MB in."
                .formatted(
                        jobs.size(),
                        (getLastMillis() - getStartMillis()) / 1e3,
                        100 * rowsOutside / Math.max(1, rowsOutside + sum(JobReport::getRowsMappedTrusted)),
                        sum(JobReport::getCpuSecondsTrusted),
                        sum(JobReport::getCpuSecondsUntrusted),
                        sum(JobReport::getLinkBytesToUntrusted) / 1e6,
                        sum(JobReport::getLinkBytesToTrusted) / 1e6);
    }

    /** Empty for a complete run without a deadline. */
    String describeFinish() {
        List<String> sentences = new ArrayList<>();
        findProjectedFinish().ifPresent(finish -> sentences.add("Projected finish " + finish + "."));
        if (isStalled()) {
            sentences.add("INCOMPLETE, and no job runs: if the batch command has ended, run it again with --resume.");
        }
        String verdict = isLate() ? ": LATE." : isStalled() ? "." : ": on time.";
        findDeadline().ifPresent(deadline -> sentences.add("Deadline " + deadline + verdict));
        return String.join(" ", sentences);
    }

    List<String> describe() {
        List<String> lines = new ArrayList<>(
                List.of("", (describeTotals() + " " + describeFinish()).strip(), "", "Most trusted CPU time:"));
        for (JobReport job : getCostliestJobs()) {
            lines.add("%9.1f s  job %d, %s: %s"
                    .formatted(job.getCpuSecondsTrusted(), job.getId(), job.getName(), describeTrustedCost(job)));
        }
        return lines;
    }

    private double sum(ToDoubleFunction<JobReport> getValue) {
        return jobs.stream().mapToDouble(getValue).sum();
    }
}
