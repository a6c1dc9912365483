package dev.cordon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobReports;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.pool.PoolStatus;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WebServerTest {
    private static final List<String> PATHS = List.of("/", "/jobs/7", "/metrics");

    @AutoClose
    private final WebServer server;

    WebServerTest() throws Exception {
        JobReport job = JobReport.newBuilder()
                .setId(7)
                .setName("<script>name</script>")
                .setRunId("run")
                .setFailure("CANARY")
                .setWaitingReason("CANARY")
                .addCounters(CounterValue.newBuilder().setGroup("CANARY").setName("CANARY"))
                .setProjectedRemainingSeconds(100)
                .setDeadlineMillis(1_050_000)
                .build();
        server = new WebServer(
                0,
                "secret",
                1_000_000,
                ClusterSnapshot.of(
                        Instant.ofEpochSecond(1000),
                        true,
                        Map.of("trusted-1", false),
                        JobReports.newBuilder().addReports(job).build(),
                        true,
                        PoolStatus.getDefaultInstance()));
    }

    @Test
    void refusesAWrongPassword() throws Exception {
        for (String path : PATHS) {
            assertThat(get(path, "guess").statusCode()).isEqualTo(401);
        }
    }

    @Test
    void showsNoTextThatJobCodeWrites() throws Exception {
        for (String path : PATHS) {
            HttpResponse<String> response = get(path, "secret");
            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(response.body()).doesNotContain("CANARY", "<script>");
        }
        assertThat(get("/", "secret").body()).contains("&lt;script&gt;name", "down: trusted-1", "LATE");
    }

    @Test
    void metricsGiveTheProjectionAndTheDeadline() throws Exception {
        assertThat(get("/metrics", "secret").body().lines())
                .contains(
                        "cordon_run_projected_finish_timestamp_seconds 1100",
                        "cordon_run_deadline_timestamp_seconds 1050",
                        "cordon_run_late 1",
                        "cordon_run_stalled 0");
    }

    @Test
    void incompleteRunIsStalledAndBecomesLate() {
        List<JobReport> jobs = List.of(JobReport.newBuilder()
                .setState(JobState.JOB_STATE_SUCCEEDED)
                .setDeadlineMillis(1_000)
                .build());
        assertThat(new RunSummary(jobs, true, Instant.ofEpochMilli(500)).describeFinish())
                .contains("INCOMPLETE")
                .doesNotContain("on time", "LATE");
        assertThat(new RunSummary(jobs, true, Instant.ofEpochMilli(2_000)).describeFinish())
                .contains("LATE");
        assertThat(new RunSummary(jobs, false, Instant.ofEpochMilli(2_000)).describeFinish())
                .endsWith("on time.")
                .doesNotContain("INCOMPLETE");
    }

    @Test
    void deadlineWithoutADateIsTheNextSuchTime() {
        assertThat(Deadlines.parse("6:00", ZonedDateTime.parse("2027-01-30T22:00+01:00")))
                .isEqualTo("2027-01-31T05:00:00Z");
    }

    private HttpResponse<String> get(String path, String password) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
                            .header(
                                    "Authorization",
                                    "Basic "
                                            + Base64.getEncoder()
                                                    .encodeToString(
                                                            ("cordon:" + password).getBytes(StandardCharsets.UTF_8)))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
