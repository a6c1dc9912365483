package dev.cordon.cli.web;

import static dev.cordon.cli.web.Html.render;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.cordon.cli.status.JobTotals;
import dev.cordon.cli.status.RunSummary;
import dev.cordon.cli.status.RunText;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverState;
import dev.cordon.protocol.run.DriverStatus;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Renders the parts of a run's page. */
record RunView(RunSummary summary, ZoneId zone) {
    private static final int MAX_FAILURE_COUNT = 3;
    private static final int MAX_REASON_COUNT = 5;
    private static final List<DriverState> ROW_ORDER = List.of(
            DriverState.DRIVER_STATE_FAILED,
            DriverState.DRIVER_STATE_SKIPPED,
            DriverState.DRIVER_STATE_RUNNING,
            DriverState.DRIVER_STATE_WAITING,
            DriverState.DRIVER_STATE_SUCCEEDED);

    Html renderLink() {
        return render("<a href='/runs/%s'>%s</a>", summary.getId(), summary.getId());
    }

    /** The progress, the verdict, the failures and the next step. */
    Html renderHeadline() {
        RunText text = new RunText(summary, zone);
        return render(
                """
                <h2 class='headline'>%s %s</h2><progress max='%d' value='%d'></progress><p><b>%s</b></p>%s
                <p class='note'>Run %s of %s, started %s by %s; %s elapsed.</p>""",
                Html.renderState(summary.getState().name()),
                text.describeProgress(),
                summary.run().getDriversCount(),
                summary.countDrivers(DriverState.DRIVER_STATE_SUCCEEDED),
                text.describeFinish(),
                renderProblems(text),
                renderLink(),
                summary.run().getManifestPath().isEmpty()
                        ? "an unrecorded manifest"
                        : summary.run().getManifestPath(),
                RunText.formatTime(summary.getStart(), zone),
                summary.run().getUser(),
                text.describeElapsedTime());
    }

    /** A row of the list of runs. */
    Html renderRow() {
        RunText text = new RunText(summary, zone);
        JobTotals totals = new JobTotals(summary.jobs());
        return render(
                """
                <tr><td>%s<br><small>%s</small><td>%s<br><small>%s</small><td class='number'>%s<td class='wide'>%s<td>%s
                <td class='number wide'>%.0f%%<td class='number wide'>%s""",
                renderLink(),
                summary.run().getManifestPath(),
                Html.renderState(summary.getState().name()),
                text.describeProgress(),
                text.describeElapsedTime(),
                RunText.formatTime(summary.getStart(), zone),
                text.describeVerdict(),
                totals.getPercentOutside(),
                RunText.formatDuration(totals.sum(JobReport::getCpuSecondsTrusted)));
    }

    Html renderTrustedCosts() {
        JobTotals totals = new JobTotals(summary.jobs());
        List<JobTotals.TrustedCost> costs = totals.rankTrustedCosts();
        if (costs.isEmpty()) {
            return Html.EMPTY;
        }
        RunText text = new RunText(summary, zone);
        return render(
                "<h2>Trusted CPU time by reason</h2><p>%s</p><p>%s</p><p>%s</p><table>%s</table>",
                totals.describe(),
                text.describeCriticalPath(),
                text.describeForecast(),
                Html.join(costs.stream()
                        .limit(MAX_REASON_COUNT)
                        .map(cost -> render(
                                "<tr><td class='number'>%s<td>%s<br><small>%d of %d jobs, most of all %s%s</small>",
                                RunText.formatDuration(cost.cpuSeconds()),
                                cost.reason(),
                                cost.jobs().size(),
                                totals.jobs().size(),
                                JobView.renderLink(cost.jobs().getFirst()),
                                cost.describeSaving()))));
    }

    /** One row for each driver that matches {@code filter}, failures first. */
    Html renderDrivers(String filter, @Nullable RunSummary baseline) {
        ListMultimap<String, JobReport> jobsByDriver = summary.indexJobsByDriver();
        ListMultimap<String, JobReport> baselineJobs = baseline == null ? null : baseline.indexJobsByDriver();
        RunText text = new RunText(summary, zone);
        long timelineMillis = Math.max(
                1,
                Duration.between(
                                summary.getStart(),
                                summary.findProjectedFinish().orElse(summary.getEnd()))
                        .toMillis());
        Map<DriverState, String> stateNames = Maps.toMap(ROW_ORDER, text::getDriverStateName);
        List<Html> rows = summary.listDrivers().stream()
                .sorted(Comparator.comparingInt(driver -> ROW_ORDER.indexOf(driver.getState())))
                .filter(driver -> JobView.matches(
                        filter,
                        driver.getName() + " " + stateNames.get(driver.getState()),
                        jobsByDriver.get(driver.getName())))
                .map(driver -> renderDriver(
                        driver,
                        Objects.requireNonNull(stateNames.get(driver.getState())),
                        timelineMillis,
                        jobsByDriver.get(driver.getName()),
                        baselineJobs == null ? null : baselineJobs.get(driver.getName())))
                .toList();
        return render(
                """
                <p class='note'>%d of %d jobs. %s</p><table><tr><th>Job and output<th>State<th class='number'>Time<th class='number wide'>Outside
                <th class='number wide'>Trusted CPU<th class='number wide'>Link in<th class='timeline wide'>Timeline, 0 to %s%s</table>""",
                rows.size(),
                summary.run().getDriversCount(),
                baseline == null
                        ? Html.EMPTY
                        : render(
                                "The second figure is that of run %s, which took %s.",
                                new RunView(baseline, zone).renderLink(),
                                new RunText(baseline, zone).describeElapsedTime()),
                RunText.formatDuration(timelineMillis / 1e3),
                Html.join(rows.stream()));
    }

    private Html renderProblems(RunText text) {
        String nextStep = text.describeNextStep();
        if (nextStep.isEmpty()) {
            return Html.EMPTY;
        }
        List<DriverStatus> failed = summary.listDrivers(DriverState.DRIVER_STATE_FAILED);
        ListMultimap<String, JobReport> jobsByDriver = summary.indexJobsByDriver();
        Html failures = Html.join(failed.stream()
                .limit(MAX_FAILURE_COUNT)
                .map(driver -> render("<li>%s</li>", renderFailure(driver, jobsByDriver.get(driver.getName())))));
        boolean hasCause =
                !failed.isEmpty() || (summary.getState() == RunSummary.State.BLOCKED && !summary.lacksTrustedWorkers());
        return render(
                "<div class='notice error' id='problems'><ul>%s%s</ul><b>Next step:</b> %s%s</div>",
                failures,
                failed.size() > MAX_FAILURE_COUNT
                        ? render("<li>and %d more</li>", failed.size() - MAX_FAILURE_COUNT)
                        : Html.EMPTY,
                hasCause
                        ? render("<code>cordon batch status %s</code> prints the messages. ", summary.getId())
                        : Html.EMPTY,
                Html.renderProse(nextStep));
    }

    private Html renderFailure(DriverStatus driver, List<JobReport> jobs) {
        if (jobs.isEmpty()) {
            return render("<b>%s</b> failed before it submitted a job", driver.getName());
        }
        JobReport job = summary.findFailedJob(jobs).orElse(jobs.getLast());
        return switch (job.getState()) {
            case JOB_STATE_FAILED -> render("<b>%s</b> failed", JobView.renderLink(job));
            case JOB_STATE_KILLED -> render("<b>%s</b> was killed", JobView.renderLink(job));
            default -> render("<b>%s</b> failed in its driver", JobView.renderLink(job));
        };
    }

    private Html renderDriver(
            DriverStatus driver,
            String state,
            long timelineMillis,
            List<JobReport> jobs,
            @Nullable List<JobReport> baselineJobs) {
        if (jobs.isEmpty()) {
            return render(
                    "<tr><td>%s<br><small>%s</small><td>%s<td><td class='wide' colspan='4'>",
                    driver.getName(),
                    driver.getAfterCount() == 0
                            ? "no job submitted"
                            : "after " + String.join(", ", driver.getAfterList()),
                    Html.renderState(state));
        }
        JobReport last = jobs.getLast();
        Function<Function<JobTotals, String>, Html> renderFigure = format -> render(
                "%s%s",
                format.apply(new JobTotals(jobs)),
                baselineJobs == null
                        ? Html.EMPTY
                        : render(
                                "<br><small>%s</small>",
                                baselineJobs.isEmpty()
                                        ? "not run"
                                        : "was " + format.apply(new JobTotals(baselineJobs))));
        return render(
                """
                <tr><td>%s%s<br><small>%s</small><td>%s%s<td class='number'>%s<td class='number wide'>%s<td class='number wide'>%s
                <td class='number wide'>%s<td class='wide'><div class='track'>%s</div>""",
                JobView.renderLink(last),
                Html.join(jobs.subList(0, jobs.size() - 1).stream()
                        .map(job -> render(" <small><a href='/jobs/%d'>job %d</a></small>", job.getId(), job.getId()))),
                last.getOutputPath(),
                Html.renderState(state),
                last.getState() == JobState.JOB_STATE_RUNNING
                        ? render("<br><small>%s</small>", JobView.describeProgress(last))
                        : Html.EMPTY,
                renderFigure.apply(totals -> RunText.formatDuration(totals.sum(JobReport::getElapsedSeconds))),
                renderFigure.apply(totals -> Math.round(totals.getPercentOutside()) + "%"),
                renderFigure.apply(totals -> RunText.formatDuration(totals.sum(JobReport::getCpuSecondsTrusted))),
                renderFigure.apply(totals -> Html.formatBytes(totals.sum(JobReport::getLinkBytesToTrusted))),
                Html.join(jobs.stream().map(job -> renderBar(job, timelineMillis))));
    }

    /** A running job's bar is filled as far as the job has progressed. */
    private Html renderBar(JobReport job, long timelineMillis) {
        double percentPerMillis = 100.0 / timelineMillis;
        double left =
                Math.clamp((job.getSubmittedMillis() - summary.run().getStartedMillis()) * percentPerMillis, 0, 100);
        boolean isRunning = job.getState() == JobState.JOB_STATE_RUNNING;
        return render(
                "<div class='bar' style='left:%.2f%%;width:%.2f%%'><div class='%s' style='width:%.0f%%'></div></div>",
                left,
                Math.min(
                        100 - left,
                        (job.getElapsedSeconds() + (isRunning ? job.getProjectedRemainingSeconds() : 0))
                                * 1e3
                                * percentPerMillis),
                JobTotals.getStateName(job),
                isRunning ? 100 * JobTotals.getProgress(job) : 100);
    }
}
