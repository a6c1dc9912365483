package dev.cordon.cli.status;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.cordon.client.batch.RunRecorder;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverState;
import dev.cordon.protocol.run.DriverStatus;
import dev.cordon.protocol.run.Run;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * One batch run at the time {@code now}.
 *
 * @param jobs every job that the run has submitted, those of earlier attempts included
 * @param lacksTrustedWorkers too few trusted workers are up to store a jar or an output
 */
public record RunSummary(Run run, List<JobReport> jobs, boolean lacksTrustedWorkers, Instant now) {
    public enum State {
        RUNNING,
        /** The batch command runs, but no job can make progress. */
        BLOCKED,
        /** The batch command has died or lost the cluster before all drivers ended. Submitted jobs keep running. */
        INTERRUPTED,
        FAILED,
        SUCCEEDED
    }

    /** Whether the run meets its deadline. */
    public enum Verdict {
        NO_DEADLINE,
        ON_TIME,
        /** The deadline is ahead, but the projection does not cover all remaining work. */
        UNKNOWN,
        LATE
    }

    /** The manifest's name of the driver that submitted {@code job}; empty outside a batch. */
    public static String getDriverName(JobReport job) {
        return job.getStageName().substring(0, Math.max(0, job.getStageName().lastIndexOf('/')));
    }

    public String getId() {
        return run.getId();
    }

    public State getState() {
        List<DriverState> states =
                run.getDriversList().stream().map(DriverStatus::getState).toList();
        if (states.stream().allMatch(DriverState.DRIVER_STATE_SUCCEEDED::equals)) {
            return State.SUCCEEDED;
        }
        if (!states.contains(DriverState.DRIVER_STATE_WAITING) && !states.contains(DriverState.DRIVER_STATE_RUNNING)) {
            return State.FAILED;
        }
        if (run.getEnded()
                || run.getHasInvalidDelegation()
                || run.getSilentMillis() > RunRecorder.HEARTBEAT_TIMEOUT.toMillis()) {
            return State.INTERRUPTED;
        }
        List<JobReport> running = listRunningJobs();
        boolean areAllWaiting = !running.isEmpty()
                && running.stream().noneMatch(job -> job.getWaitingReason().isEmpty());
        return lacksTrustedWorkers || areAllWaiting ? State.BLOCKED : State.RUNNING;
    }

    /** Whether the batch command still runs. */
    public boolean isActive() {
        return getState() == State.RUNNING || getState() == State.BLOCKED;
    }

    public long countDrivers(DriverState state) {
        return listDrivers(state).size();
    }

    public List<DriverStatus> listDrivers(DriverState state) {
        return listDrivers().stream()
                .filter(driver -> driver.getState() == state)
                .toList();
    }

    /** In the manifest's order. A driver that still runs after one of its jobs has failed has that job's state and failure. */
    public List<DriverStatus> listDrivers() {
        ListMultimap<String, JobReport> jobsByDriver = indexJobsByDriver();
        return run.getDriversList().stream()
                .map(driver -> findFailedJob(jobsByDriver.get(driver.getName()))
                        .filter(_ -> driver.getState() == DriverState.DRIVER_STATE_RUNNING)
                        .map(job -> driver.toBuilder()
                                .setState(DriverState.DRIVER_STATE_FAILED)
                                .setFailure("its driver has not ended, but job " + job.getId()
                                        + (job.getState() == JobState.JOB_STATE_KILLED
                                                ? " was killed"
                                                : " has failed: " + job.getFailure()))
                                .build())
                        .orElse(driver))
                .toList();
    }

    /** Each driver's jobs, oldest first. */
    public ListMultimap<String, JobReport> indexJobsByDriver() {
        return Multimaps.index(jobs, RunSummary::getDriverName);
    }

    public List<JobReport> listRunningJobs() {
        return jobs.stream()
                .filter(job -> job.getState() == JobState.JOB_STATE_RUNNING)
                .toList();
    }

    /** The drivers that have neither ended nor submitted a job. The projection does not cover them. */
    public long countUnsubmittedDrivers() {
        Set<String> submitted = indexJobsByDriver().keySet();
        return countDrivers(DriverState.DRIVER_STATE_WAITING)
                + listDrivers(DriverState.DRIVER_STATE_RUNNING).stream()
                        .filter(driver -> !submitted.contains(driver.getName()))
                        .count();
    }

    /** The last of {@code driverJobs} that the latest batch command submitted or adopted, and that has failed or was killed. */
    public Optional<JobReport> findFailedJob(List<JobReport> driverJobs) {
        return driverJobs.reversed().stream()
                .filter(job ->
                        job.getState() == JobState.JOB_STATE_FAILED || job.getState() == JobState.JOB_STATE_KILLED)
                .filter(job -> job.getSubmittedMillis() >= run.getResumedMillis()
                        || (job.getAdopted()
                                && job.getState() == JobState.JOB_STATE_FAILED
                                && JobTotals.getEndMillis(job) >= run.getResumedMillis()))
                .findFirst();
    }

    public Instant getStart() {
        return Instant.ofEpochMilli(run.getStartedMillis());
    }

    /** {@code now} while anything runs. After a success, the end of the last driver or job, which a resume that runs no job does not move. */
    public Instant getEnd() {
        if (isActive() || !listRunningJobs().isEmpty()) {
            return now;
        }
        long lastJobMillis =
                jobs.stream().mapToLong(JobTotals::getEndMillis).max().orElse(run.getUpdatedMillis());
        return Instant.ofEpochMilli(
                getState() == State.SUCCEEDED
                        ? Math.max(lastJobMillis, run.getSucceededMillis())
                        : Math.max(lastJobMillis, run.getUpdatedMillis()));
    }

    /** When the running jobs are expected to end. Empty when there are none, or when they make no progress. */
    public Optional<Instant> findProjectedFinish() {
        return getState() == State.BLOCKED
                ? Optional.empty()
                : listRunningJobs().stream()
                        .map(job -> now.plusMillis(Math.round(job.getProjectedRemainingSeconds() * 1e3))
                                .truncatedTo(ChronoUnit.SECONDS))
                        .max(Comparator.naturalOrder());
    }

    public Optional<Instant> findDeadline() {
        return Optional.of(run.getDeadlineMillis()).filter(millis -> millis > 0).map(Instant::ofEpochMilli);
    }

    /** The fewest untrusted threads with which this run would have met its deadline. Empty if none would, or if that is unknown. */
    public OptionalInt findThreadCountForDeadline() {
        return PoolForecast.fitRun(this)
                .flatMap(forecast -> findDeadline()
                        .map(deadline -> forecast.findThreadCount(
                                Duration.between(getStart(), deadline).toMillis() / 1e3)))
                .orElse(OptionalInt.empty());
    }

    public Verdict getVerdict() {
        Instant deadline = findDeadline().orElse(null);
        if (deadline == null) {
            return Verdict.NO_DEADLINE;
        }
        if (getState() == State.SUCCEEDED) {
            return getEnd().isAfter(deadline) ? Verdict.LATE : Verdict.ON_TIME;
        }
        if (now.isAfter(deadline)
                || findProjectedFinish().filter(deadline::isBefore).isPresent()) {
            return Verdict.LATE;
        }
        boolean isFullyProjected = getState() == State.RUNNING
                && findProjectedFinish().isPresent()
                && countUnsubmittedDrivers() == 0
                && listRunningJobs().stream().noneMatch(JobReport::getProjectionExceeded)
                && countDrivers(DriverState.DRIVER_STATE_FAILED) == 0;
        return isFullyProjected ? Verdict.ON_TIME : Verdict.UNKNOWN;
    }
}
