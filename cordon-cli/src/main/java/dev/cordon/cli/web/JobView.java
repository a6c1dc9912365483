package dev.cordon.cli.web;

import static dev.cordon.cli.web.Html.render;

import com.google.common.base.Splitter;
import dev.cordon.cli.status.JobTotals;
import dev.cordon.cli.status.RunText;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import java.time.Instant;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Renders one job. */
record JobView(JobReport job, ZoneId zone) {
    static Html renderLink(JobReport job) {
        return render("<a href='/jobs/%d'>%s</a>", job.getId(), JobTotals.getDisplayName(job));
    }

    static String describeProgress(JobReport job) {
        return Math.round(100 * JobTotals.getProgress(job))
                + (job.getWaitingReason().isEmpty() ? "%" : "%, waiting");
    }

    /** Whether each word of {@code filter} occurs in {@code text}, or in a name, ID or output path of {@code jobs}. */
    static boolean matches(String filter, String text, List<JobReport> jobs) {
        String searched = jobs.stream()
                .map(job -> job.getId() + " " + job.getName() + " " + job.getOutputPath())
                .collect(Collectors.joining(" ", text + " ", ""))
                .toLowerCase(Locale.ROOT);
        return Splitter.on(' ').splitToStream(filter.toLowerCase(Locale.ROOT)).allMatch(searched::contains);
    }

    /** A row of the list of jobs. */
    Html renderRow() {
        return render(
                "<tr><td>%s<br><small>%s</small><td>%s<td class='number'>%s<td class='wide'>%s<td class='wide'>%s<td class='wide'>%s",
                renderLink(job),
                job.getOutputPath(),
                Html.renderState(JobTotals.getStateName(job)),
                RunText.formatDuration(job.getElapsedSeconds()),
                formatSubmissionTime(),
                job.getUser(),
                renderRun());
    }

    Html renderReport() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("Hadoop name", job.getName());
        fields.put("Run", renderRun());
        fields.put("Submitted", formatSubmissionTime() + " by " + job.getUser() + ", at priority " + job.getPriority());
        fields.put("Elapsed", RunText.formatDuration(job.getElapsedSeconds()));
        if (job.getState() == JobState.JOB_STATE_RUNNING) {
            fields.put(
                    "Progress",
                    render("map %.0f%%, reduce %.0f%%", 100 * job.getMapProgress(), 100 * job.getReduceProgress()));
        }
        fields.put("Output", job.getOutputPath());
        fields.put("Input", renderList(job.getInputPathsList()));
        fields.put(
                "Rows mapped",
                render(
                        "%,d outside and %,d inside, of which %,d needed a withheld field; %,d reused",
                        job.getRowsMappedUntrusted(),
                        job.getRowsMappedTrusted(),
                        job.getRowsDeferred(),
                        job.getRowsReused()));
        List<String> reasons = Stream.concat(Stream.of(job.getMainReason()), job.getPlacementReasonsList().stream())
                .filter(reason -> !reason.isEmpty())
                .distinct()
                .toList();
        fields.put("Kept inside because", reasons.isEmpty() ? "nothing in the code requires it" : renderList(reasons));
        fields.put("Combiner", job.getReducerDecomposed() ? "derived from the reducer" : "none");
        fields.put(
                "CPU time",
                RunText.formatDuration(job.getCpuSecondsTrusted()) + " trusted, "
                        + RunText.formatDuration(job.getCpuSecondsUntrusted()) + " untrusted");
        fields.put(
                "Link",
                Html.formatBytes((double) job.getLinkBytesToUntrusted()) + " out, "
                        + Html.formatBytes((double) job.getLinkBytesToTrusted()) + " in");
        fields.put(
                "Task attempts", job.getAttemptsFailed() + " failed, " + job.getAttemptsSpeculative() + " speculative");
        return render(
                """
                <h2 class='headline'>%s Job %d: %s</h2>%s<dl>%s</dl>
                <p class='note'>Counters and messages may quote data, so only <code>cordon job report %d</code> prints them.</p>""",
                Html.renderState(JobTotals.getStateName(job)),
                job.getId(),
                JobTotals.getDisplayName(job),
                renderProblem(),
                Html.join(fields.entrySet().stream()
                        .map(field -> render("<dt>%s<dd>%s", field.getKey(), field.getValue()))),
                job.getId());
    }

    Html renderProblem() {
        String report = "`cordon job report " + job.getId() + "` prints the cause";
        String rerun = job.getRunId().isEmpty()
                ? "run the job again."
                : "resume its run, unless that was done: its page shows the driver's current state.";
        return switch (job.getState()) {
            case JOB_STATE_FAILED ->
                Html.renderNotice(
                        "error",
                        "Job " + job.getId() + " failed, and committed no output.",
                        Html.renderProse(report + ", and `cordon job logs " + job.getId()
                                + "` what its tasks printed. Fix the cause, then " + rerun));
            case JOB_STATE_KILLED ->
                Html.renderNotice(
                        "error",
                        "Job " + job.getId() + " was killed, and committed no output.",
                        Html.renderProse(report + "."));
            default ->
                job.getWaitingReason().isEmpty()
                        ? Html.EMPTY
                        : Html.renderNotice(
                                "warning", "Job " + job.getId() + " is waiting.", Html.renderProse(report + "."));
        };
    }

    private Html renderRun() {
        return job.getRunId().isEmpty()
                ? render("none: <code>cordon jar</code>")
                : render("<a href='/runs/%s'>%s</a>", job.getRunId(), job.getRunId());
    }

    private String formatSubmissionTime() {
        return RunText.formatTime(Instant.ofEpochMilli(job.getSubmittedMillis()), zone);
    }

    private static Html renderList(List<String> items) {
        return render("<ul>%s</ul>", Html.join(items.stream().map(item -> render("<li>%s", item))));
    }
}
