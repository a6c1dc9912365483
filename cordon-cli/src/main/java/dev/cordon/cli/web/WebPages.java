package dev.cordon.cli.web;

import static dev.cordon.cli.web.Html.render;

import dev.cordon.cli.status.JobTotals;
import dev.cordon.cli.status.RunSummary;
import dev.cordon.cli.status.RunText;
import dev.cordon.cli.web.ClusterSnapshot.LeaderView;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Routes a request to its page. {@code page.js} refreshes the elements of class {@code live}, and leaves forms alone. */
record WebPages(ClusterMonitor.Status status, Map<String, String> parameters) {
    private static final int MAX_JOB_ROW_COUNT = 500;
    private static final Duration RECENT_FAILURE_PERIOD = Duration.ofHours(1);

    /** {@code form} stands between the two live parts. */
    record Page(int httpStatus, Html top, Html form, Html bottom) {
        Page(Html top, Html form, Html bottom) {
            this(HttpURLConnection.HTTP_OK, top, form, bottom);
        }
    }

    Page createPage(String path) {
        LeaderView view = status.snapshot().view();
        if (view == null) {
            return new Page(HttpURLConnection.HTTP_UNAVAILABLE, renderUnknownState(), Html.EMPTY, renderNodes());
        }
        Optional<Page> page = switch (path) {
            case "/" -> Optional.of(createOverview(view));
            case "/runs" ->
                Optional.of(new Page(renderRuns(view.history().runs().reversed()), Html.EMPTY, Html.EMPTY));
            case "/jobs" -> Optional.of(createJobList(view));
            case String _
            when path.startsWith("/runs/") ->
                view.history()
                        .findRun(path.substring("/runs/".length()))
                        .map(run -> createRunPage(view, run, Html.EMPTY, Html.EMPTY));
            default ->
                view.getJobs().stream()
                        .filter(job -> path.equals("/jobs/" + job.getId()))
                        .findFirst()
                        .map(job -> new Page(new JobView(job, status.zone()).renderReport(), Html.EMPTY, Html.EMPTY));
        };
        return page.orElseGet(() -> new Page(
                HttpURLConnection.HTTP_NOT_FOUND,
                render("<h2>The cluster has no record of %s</h2>", path),
                Html.EMPTY,
                Html.EMPTY));
    }

    String renderDocument(Page page) {
        return render(
                        """
                        <!doctype html><html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width,initial-scale=1'>
                        <title>Cordon</title><link rel='stylesheet' href='/page.css'><script src='/page.js' defer></script>
                        <nav><a href='/'><b>Cordon</b></a><a href='/runs'>Runs</a><a href='/jobs'>Jobs</a><small class='live' id='time'>As of %s</small></nav>
                        <div class='notice error' id='offline' hidden><b>Offline.</b> The <code>cordon web</code> command does not answer, so this page is out of date.</div>
                <div class='notice error' id='refused' hidden><b>Log in again.</b> The password has changed, so this page is out of date.</div>
                        <div class='live' id='top'>%s</div><form id='form'>%s</form><div class='live' id='bottom'>%s</div></html>""",
                        RunText.formatTime(status.snapshot().time(), status.zone()),
                        page.top(),
                        page.form(),
                        page.bottom())
                .markup();
    }

    private Page createOverview(LeaderView view) {
        Optional<RunSummary> shown = view.history().findDefaultRun();
        Html notices = Html.join(
                renderPoolState(view), renderDownNodes(), renderOtherRuns(view, shown), renderLastJarFailure(view));
        Html cluster = render(
                "<h2>Load</h2>%s%s<p class='note'>%,d blocks wait for upload.</p>",
                new LoadCharts(status, view).renderCharts(),
                renderNodes(),
                view.pool().getBlocksPendingUpload());
        return shown.map(run -> createRunPage(view, run, notices, cluster))
                .orElseGet(() -> new Page(
                        render("<h2 class='headline'>No batch has run</h2>%s%s", notices, cluster),
                        Html.EMPTY,
                        Html.EMPTY));
    }

    private Page createRunPage(LeaderView view, RunSummary run, Html notices, Html cluster) {
        RunView runView = new RunView(run, status.zone());
        String baselineId = parameters.getOrDefault("compare", "");
        Html options = Html.join(view.history().runs().reversed().stream()
                .map(RunSummary::getId)
                .filter(id -> !id.equals(run.getId()))
                .map(id -> render("<option%s>%s</option>", id.equals(baselineId) ? " selected" : "", id)));
        return new Page(
                Html.join(runView.renderHeadline(), notices, cluster, runView.renderTrustedCosts()),
                render(
                        "<h2>Jobs</h2>%s <label>Compare with <select name='compare'><option value=''>no run</option>%s</select></label>",
                        renderFilter(), options),
                runView.renderDrivers(
                        getFilter(), view.history().findRun(baselineId).orElse(null)));
    }

    private Page createJobList(LeaderView view) {
        List<JobReport> matching = view.getJobs().reversed().stream()
                .filter(job -> JobView.matches(
                        getFilter(),
                        String.join(
                                " ",
                                job.getStageName(),
                                JobTotals.getStateName(job),
                                job.getUser(),
                                job.getRunId().isEmpty() ? "jar" : job.getRunId()),
                        List.of(job)))
                .toList();
        return new Page(
                render("<h2 class='headline'>Jobs</h2>"),
                renderFilter(),
                render(
                        """
                        <p class='note'>The newest %d of %d jobs.</p><table><tr><th>Job and output<th>State<th class='number'>Time
                        <th class='wide'>Submitted<th class='wide'>User<th class='wide'>Run%s</table>""",
                        Math.min(MAX_JOB_ROW_COUNT, matching.size()),
                        matching.size(),
                        Html.join(matching.stream()
                                .limit(MAX_JOB_ROW_COUNT)
                                .map(job -> new JobView(job, status.zone()).renderRow()))));
    }

    private Html renderRuns(List<RunSummary> runs) {
        return render("""
                <h2 class='headline'>Runs</h2><p class='note'>Open a run to compare its jobs with another run's. <a href='/jobs?filter=jar'>Jobs
                of <code>cordon jar</code></a> belong to no run.</p><table><tr><th>Run and manifest<th>State<th class='number'>Time<th class='wide'>Started
                <th>Deadline<th class='number wide'>Outside<th class='number wide'>Trusted CPU%s</table>""", Html.join(runs.stream().map(run -> new RunView(run, status.zone()).renderRow())));
    }

    private Html renderOtherRuns(LeaderView view, Optional<RunSummary> shown) {
        return Html.join(view.history().listRecentRuns().reversed().stream()
                .filter(run -> run.getState() != RunSummary.State.SUCCEEDED
                        && !shown.orElseThrow().getId().equals(run.getId()))
                .map(run -> Html.renderNotice(
                        run.getState() == RunSummary.State.RUNNING ? "warning" : "error",
                        "Another run is " + run.getState() + ":",
                        render(
                                "%s, %s.",
                                new RunView(run, status.zone()).renderLink(),
                                new RunText(run, status.zone()).describeProgress()))));
    }

    private Html renderLastJarFailure(LeaderView view) {
        long sinceMillis = view.history().now().minus(RECENT_FAILURE_PERIOD).toEpochMilli();
        return Html.join(view.getJobs().reversed().stream()
                .filter(job -> job.getRunId().isEmpty()
                        && job.getState() == JobState.JOB_STATE_FAILED
                        && JobTotals.getEndMillis(job) > sinceMillis)
                .limit(1)
                .map(job -> Html.renderNotice("error", "A job outside any run failed:", JobView.renderLink(job))));
    }

    private static Html renderPoolState(LeaderView view) {
        return switch (view.getPoolState()) {
            case UP, NOT_CONFIGURED -> Html.EMPTY;
            case SUSPENDED -> renderPoolNotice("The untrusted pool is suspended.", "`cordon pool resume` readmits it.");
            case LINK_CLOSED -> renderPoolNotice("The link is closed.", "`cordon link open` opens it.");
            case NO_GATEWAY -> renderPoolNotice("No gateway is up.", "Start one.");
            case LINK_DOWN ->
                renderPoolNotice(
                        "The link is down.",
                        "The gateways reach no untrusted worker: check the network, and that the rented machines run.");
        };
    }

    private static Html renderPoolNotice(String title, String nextStep) {
        return Html.renderNotice(
                "warning", title, Html.renderProse("Jobs run in the trusted pool, more slowly. " + nextStep));
    }

    private Html renderUnknownState() {
        String cause = status.snapshot().leaderId() == null
                ? "No coordinator leader answers, so no job can start or commit. A majority of the coordinators must run: start those that `cordon cluster status` shows as down."
                : "A new coordinator leader is collecting the state of the nodes.";
        return render(
                "<h2 class='headline'>%s State unknown</h2><div class='notice error'>%s</div>",
                Html.renderState(ClusterSnapshot.UNKNOWN), Html.renderProse(cause));
    }

    private Html renderDownNodes() {
        long downCount = status.snapshot().statesByNode().values().stream()
                .filter("DOWN"::equals)
                .count();
        return downCount == 0
                ? Html.EMPTY
                : Html.renderNotice(
                        "warning",
                        downCount == 1 ? "1 node is down." : downCount + " nodes are down.",
                        render("See <a href='#nodes'>Nodes</a>."));
    }

    /** Names only the nodes that are not up, since a cluster may have thousands. */
    private Html renderNodes() {
        Map<String, List<String>> idsByState = new TreeMap<>();
        status.snapshot()
                .statesByNode()
                .forEach((id, state) -> idsByState
                        .computeIfAbsent(state, _ -> new ArrayList<>())
                        .add(id));
        return render(
                "<h2 id='nodes'>Nodes</h2>%s%s",
                status.snapshot().view() == null
                        ? render("<p class='note'>A client learns of untrusted workers only from a leader.</p>")
                        : Html.EMPTY,
                Html.join(idsByState.entrySet().stream()
                        .map(group -> render(
                                "<p>%s %d of %d%s</p>",
                                Html.renderState(group.getKey()),
                                group.getValue().size(),
                                status.snapshot().statesByNode().size(),
                                List.of("DOWN", "RECOVERING").contains(group.getKey())
                                        ? ": " + String.join(", ", group.getValue())
                                        : ""))));
    }

    private Html renderFilter() {
        return render(
                "<input type='search' name='filter' value='%s' aria-label='Filter' placeholder='Name, output path or state'>",
                getFilter());
    }

    private String getFilter() {
        return parameters.getOrDefault("filter", "");
    }
}
