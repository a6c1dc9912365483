package dev.cordon.cli.status;

import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.run.DriverState;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The sentences about a run that the command and the page share. None quotes a message of job code. */
public record RunText(RunSummary summary, ZoneId zone) {
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("EEE yyyy-MM-dd HH:mm:ss z", Locale.US);

    public static String formatTime(Instant time, ZoneId zone) {
        return TIME_FORMAT.format(time.atZone(zone));
    }

    public static String formatDuration(double seconds) {
        long whole = Math.round(seconds);
        if (whole < 60) {
            return String.format(Locale.ROOT, "%.1f s", seconds);
        }
        return whole < 3600
                ? whole / 60 + " min " + whole % 60 + " s"
                : whole / 3600 + " h " + whole / 60 % 60 + " min";
    }

    public static String getStateName(DriverState state) {
        return state.name().replace("DRIVER_STATE_", "");
    }

    public String describeElapsedTime() {
        return formatDuration(Math.max(
                        0,
                        Duration.between(summary.getStart(), summary.getEnd()).toMillis())
                / 1e3);
    }

    /** For example, "21 of 180 done, 2 failed, 157 running". */
    public String describeProgress() {
        StringBuilder text = new StringBuilder(summary.countDrivers(DriverState.DRIVER_STATE_SUCCEEDED) + " of "
                + summary.run().getDriversCount() + " done");
        for (DriverState state : List.of(
                DriverState.DRIVER_STATE_FAILED,
                DriverState.DRIVER_STATE_SKIPPED,
                DriverState.DRIVER_STATE_RUNNING,
                DriverState.DRIVER_STATE_WAITING)) {
            if (summary.countDrivers(state) > 0) {
                text.append(", " + summary.countDrivers(state) + " "
                        + getDriverStateName(state).toLowerCase(Locale.ROOT));
            }
        }
        return text.toString();
    }

    /** A driver that was running when its command died is INTERRUPTED. */
    public String getDriverStateName(DriverState state) {
        return state == DriverState.DRIVER_STATE_RUNNING && !summary.isActive() ? "INTERRUPTED" : getStateName(state);
    }

    /** The finish, actual or projected, and the verdict on the deadline. */
    public String describeFinish() {
        List<String> sentences = new ArrayList<>();
        if (summary.getState() == RunSummary.State.SUCCEEDED) {
            sentences.add("Finished " + formatTime(summary.getEnd(), zone) + ".");
        }
        long unsubmittedCount = summary.countUnsubmittedDrivers();
        summary.findProjectedFinish()
                .ifPresent(finish -> sentences.add("Projected finish " + formatTime(finish, zone)
                        + (unsubmittedCount == 0
                                ? "."
                                : ", not counting " + unsubmittedCount + " not yet submitted.")));
        summary.findDeadline()
                .ifPresent(deadline ->
                        sentences.add("Deadline " + formatTime(deadline, zone) + ": " + describeVerdict() + "."));
        return String.join(" ", sentences);
    }

    public String describeVerdict() {
        return switch (summary.getVerdict()) {
            case NO_DEADLINE -> "no deadline";
            case ON_TIME -> "on time";
            case LATE -> "LATE";
            case UNKNOWN -> {
                if (summary.getState() != RunSummary.State.RUNNING
                        || summary.countDrivers(DriverState.DRIVER_STATE_FAILED) > 0) {
                    yield "AT RISK";
                }
                yield summary.listRunningJobs().stream().anyMatch(JobReport::getProjectionExceeded)
                        ? "unknown, because a task takes longer than projected"
                        : "unknown until every job is submitted";
            }
        };
    }

    /** Empty before the first job. */
    public String describeCriticalPath() {
        List<JobReport> path = CriticalPath.listJobs(summary);
        return path.isEmpty()
                ? ""
                : path.stream()
                        .map(job -> "%d (%s, %s)"
                                .formatted(
                                        job.getId(),
                                        JobTotals.getDisplayName(job),
                                        formatDuration(job.getElapsedSeconds())))
                        .collect(Collectors.joining(", then ", "Critical path: job ", "."));
    }

    /** How the size of the untrusted pool would change this run. Empty if that is unknown. */
    public String describeForecast() {
        if (!(PoolForecast.fitRun(summary).orElse(null) instanceof PoolForecast forecast)) {
            return "";
        }
        int threadCount = forecast.untrustedThreadCount();
        int usefulCount = forecast.getUsefulThreadCount();
        String text = "Forecast by untrusted threads: "
                + IntStream.of(0, threadCount / 2, threadCount, Math.max(threadCount, usefulCount))
                        .distinct()
                        .mapToObj(count -> formatDuration(forecast.forecastSeconds(count)) + " with " + count
                                + (count == threadCount ? " (this run)" : ""))
                        .collect(Collectors.joining(", "))
                + ". More than " + usefulCount + " gain nothing.";
        if (summary.findDeadline().isEmpty()) {
            return text;
        }
        OptionalInt neededCount = summary.findThreadCountForDeadline();
        return text
                + (neededCount.isEmpty()
                        ? " No pool meets the deadline."
                        : " The deadline needs %d, which is %.0f%% of this run's machines."
                                .formatted(neededCount.getAsInt(), 100.0 * neededCount.getAsInt() / threadCount));
    }

    /** What the operator should do, with commands in backquotes; empty when nothing is wrong. */
    public String describeNextStep() {
        String resume = "`cordon batch --resume " + summary.getId() + " "
                + (summary.run().getManifestPath().isEmpty()
                        ? "MANIFEST"
                        : quoteForShell(summary.run().getManifestPath()))
                + "` with the same options";
        return switch (summary.getState()) {
            case SUCCEEDED -> "";
            case RUNNING ->
                summary.countDrivers(DriverState.DRIVER_STATE_FAILED) == 0
                        ? ""
                        : "Fix the cause, and when the run has ended, run " + resume + ".";
            case FAILED -> "Fix the cause, then run " + resume + ".";
            case INTERRUPTED ->
                summary.run().getHasInvalidDelegation()
                        ? "The permission of the detached run has expired or was revoked. Run " + resume + "."
                        : summary.run().hasDelegation()
                                ? "The run's process has stopped, and the cluster starts another. If the run stays interrupted, see"
                                        + " `cordon batch log " + summary.getId() + "`, and run " + resume + "."
                                : "The batch command has stopped. Run " + resume + ".";
            case BLOCKED ->
                summary.lacksTrustedWorkers()
                        ? "Fewer than two trusted workers are up. Start those that `cordon cluster status` shows as down; the run then continues."
                        : "Every running job is waiting. Remove the cause, and the run continues.";
        };
    }

    private static String quoteForShell(String word) {
        return word.matches("[\\w./=-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }
}
