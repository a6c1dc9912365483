package dev.cordon.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.cli.status.RunHistory;
import dev.cordon.protocol.job.CounterValue;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobReports;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.protocol.pool.LinkUsage;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.protocol.run.DriverState;
import dev.cordon.protocol.run.DriverStatus;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.run.Runs;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WebServerTest {
    private static final List<String> PATHS =
            List.of("/", "/runs", "/runs/night", "/jobs", "/jobs/7", "/jobs?filter=%27%3E%3Cb+id%3E", "/metrics");
    private static final long LINK_BITS_PER_SECOND = 8_000_000;

    private Instant now = Instant.ofEpochSecond(1_000);
    private final ClusterMonitor monitor =
            new ClusterMonitor(ZoneId.of("Asia/Kolkata"), () -> LINK_BITS_PER_SECOND, () -> now);

    @AutoClose
    private final WebServer server = new WebServer(0, "secret", monitor);

    WebServerTest() throws IOException {
        addSnapshot("coordinator-1", Map.of("gateway-1", 0L));
    }

    @Test
    void refusesAWrongPassword() throws Exception {
        for (String path : PATHS) {
            assertThat(get(path, "guess").statusCode()).isEqualTo(401);
        }
    }

    @Test
    void showsNoMessageOfJobCodeAndEscapesNames() throws Exception {
        for (String path : PATHS) {
            HttpResponse<String> response = get(path, "secret");
            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(response.body()).doesNotContain("CANARY", "<b id>");
        }
        assertThat(getBody("/")).contains("&lt;b id&gt;", "trusted-1", "Deadline Thu 1970-01-01 05:47:30 IST: LATE");
    }

    @Test
    void metricsGiveTheProjectionAndTheDeadline() throws Exception {
        assertThat(getBody("/metrics").lines())
                .contains(
                        "cordon_run_projected_finish_timestamp_seconds{run=\"night\"} 1100",
                        "cordon_run_deadline_timestamp_seconds{run=\"night\"} 1050",
                        "cordon_run_drivers{run=\"night\",state=\"failed\"} 1",
                        "cordon_run_late{run=\"night\"} 1",
                        "cordon_run_stalled{run=\"night\"} 0");
    }

    @Test
    void stateIsUnknownOnceSamplesStop() throws Exception {
        now = now.plusSeconds(13);
        assertThat(getBody("/jobs/7")).contains("State unknown");
        assertThat(getBody("/metrics")).isEqualTo("# TYPE cordon_leader_up gauge\ncordon_leader_up 0\n");
    }

    @Test
    void burstsAndFailoversChangeNeitherTheRateNorTheTotals() throws Exception {
        for (int step = 1; step <= 60; step++) {
            now = now.plusSeconds(2);
            // One gateway carries 5 MB in a burst every 10 s. The other is idle, and a new leader hears of it late.
            Map<String, Long> bytesByGateway = new HashMap<>(Map.of("gateway-1", step / 5 * 5_000_000L));
            if (step < 20 || (step > 40 && step < 55)) {
                bytesByGateway.put("gateway-2", 1_000_000_000L);
            }
            addSnapshot(step < 20 ? "coordinator-1" : "coordinator-2", bytesByGateway);
            assertThat(getBody("/").contains("State unknown")).isEqualTo(step >= 20 && step < 25);
        }
        assertThat(monitor.getStatus().samples()).allMatch(sample -> sample.bitsPerSecondIn() < LINK_BITS_PER_SECOND);
        assertThat(getBody("/")).contains("<b>Link in</b> 4 Mbit/s of 8 Mbit/s");
        assertThat(getBody("/metrics")).contains("cordon_link_bytes_total{to=\"trusted\"} 1060000000");
    }

    @Test
    void linkTotalsHaveNoSampleUntilEveryGatewayHasReported() throws Exception {
        monitor.setGatewayIds(List.of("gateway-1", "gateway-2"));
        assertThat(getBody("/metrics")).contains("cordon_threads").doesNotContain("cordon_link_bytes_total");
        addSnapshot("coordinator-1", Map.of("gateway-2", 7L));
        assertThat(getBody("/metrics")).contains("cordon_link_bytes_total{to=\"trusted\"} 7");
    }

    @Test
    void poolWithoutThreadsShowsNoBusyShare() throws Exception {
        now = now.plusSeconds(5);
        addSnapshot("coordinator-1", Map.of());
        assertThat(getBody("/")).contains("no thread is reachable").doesNotContain("of 0 threads");
    }

    private void addSnapshot(String leaderId, Map<String, Long> bytesByGateway) {
        JobReport.Builder job = JobReport.newBuilder()
                .setName("<b id>")
                .setStageName("<b id>/1")
                .setOutputPath("/<b id>")
                .setRunId("night")
                .setFailure("CANARY")
                .addCounters(CounterValue.newBuilder().setGroup("CANARY").setName("CANARY"))
                .setProjectedRemainingSeconds(100);
        JobReports reports = JobReports.newBuilder()
                .addReports(job.setId(6).build())
                .addReports(job.setId(7).setWaitingReason("CANARY").build())
                .build();
        Run.Builder run = Run.newBuilder()
                .setId("night")
                .setManifestPath("/<b id>")
                .setUpdatedMillis(now.toEpochMilli())
                .setDeadlineMillis(1_050_000)
                .addDrivers(DriverStatus.newBuilder().setName("<b id>").setState(DriverState.DRIVER_STATE_RUNNING))
                .addDrivers(DriverStatus.newBuilder()
                        .setName("<b id>2")
                        .setState(DriverState.DRIVER_STATE_FAILED)
                        .setFailure("CANARY"));
        PoolStatus.Builder pool = PoolStatus.newBuilder();
        bytesByGateway.forEach((gatewayId, byteCount) -> pool.putUsageByGateway(
                gatewayId,
                LinkUsage.newBuilder()
                        .setJobs(LinkBytes.newBuilder().setToTrusted(byteCount))
                        .build()));
        Runs runs =
                Runs.newBuilder().addRuns(run).setNowMillis(now.toEpochMilli()).build();
        monitor.addSnapshot(new ClusterSnapshot(
                now,
                leaderId,
                new TreeMap<>(Map.of("trusted-1", "DOWN")),
                new ClusterSnapshot.LeaderView(RunHistory.createHistory(runs, reports, false), pool.build())));
    }

    private String getBody(String path) throws Exception {
        return get(path, "secret").body();
    }

    private HttpResponse<String> get(String path, String password) throws Exception {
        String credentials =
                Base64.getEncoder().encodeToString(("cordon:" + password).getBytes(StandardCharsets.UTF_8));
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getPort() + path))
                            .header("Authorization", "Basic " + credentials)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
