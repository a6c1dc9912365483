package dev.cordon.tests.nightly;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.cli.status.RunText;
import dev.cordon.tests.TestCluster.RunningCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An on-call operator's questions, asked of {@code cordon web} in a browser. The tests share one night, in order. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StatusPageTest {
    private static final int SCREEN_HEIGHT = 720;
    private static final int PHONE_WIDTH = 375;
    private static final String DEADLINE = "2999-01-01T06:00Z";

    @TempDir
    static Path directory;

    private static Browser browser;
    private static MonitoredCluster cluster;
    private static RunningCommand night;
    private static String previousRunId;

    @BeforeAll
    static void startNight() throws Exception {
        browser = new Browser();
        cluster = MonitoredCluster.start(directory);
        cluster.cordon().run("cluster", "set-link", "--rate=58mbit").assertSuccess();
        String charges = cluster.describeJob("charges", "facility", "/visits");
        previousRunId = cluster.startBatch(DEADLINE, charges)
                .result()
                .join()
                .assertSuccess()
                .output()
                .strip();
        cluster.cordon()
                .run("jar", "jobs.jar", VisitReport.class.getName(), "partition", "/visits", "/ad-hoc")
                .assertSuccess();
        // A gated task occupies a worker, so it starts only once the other jobs have ended.
        cluster.getGate("census").close();
        cluster.getGate("slow").close();
        night = cluster.startBatch(
                DEADLINE,
                charges,
                cluster.describeJob("bad-row", "careless", "/visits"),
                cluster.describeJob("no-input", "facility", "/absent"),
                cluster.describeJob("census", "gated-splits", "/visits"),
                cluster.describeJob("slow", "gated", "/visits", "census"),
                cluster.describeJob("summary", "facility", "/visits", "slow"));
        openPage("/", false);
        browser.waitForText("1 of 6 done, 2 failed");
        cluster.getGate("census").open();
        cluster.getGate("slow").waitUntilReached(night);
    }

    @AfterAll
    static void stopNight() {
        if (night != null) {
            night.process().destroyForcibly();
        }
        if (cluster != null) {
            cluster.close();
        }
        if (browser != null) {
            browser.close();
        }
    }

    @Test
    @Order(1)
    void firstScreenGivesTheProgressTheFailuresAndTheNextStep() throws IOException {
        String runId = cluster.cordon()
                .run("batch", "status", "--json")
                .parseJson()
                .get("run_id")
                .asText();
        openPage("/", false);
        assertThat(browser.waitForText(
                        "2 of 6 done, 2 failed, 1 running, 1 waiting",
                        "Run " + runId,
                        "Deadline "
                                + RunText.formatTime(
                                        Instant.parse("2999-01-01T06:00:00Z"),
                                        cluster.cordon()
                                                .getCluster()
                                                .getConfig()
                                                .regionalSettings()
                                                .timeZone()),
                        "AT RISK",
                        "bad-row failed",
                        "no-input failed before it submitted a job",
                        "cordon batch --resume " + runId))
                .doesNotContain("Quenneville");
        assertThat(browser.measure("document.getElementById('problems').getBoundingClientRect().bottom"))
                .isLessThan(SCREEN_HEIGHT);
        assertThat(browser.measure("parseFloat(document.querySelector('.bar .RUNNING').style.width)"))
                .isLessThan(100);
        browser.saveScreenshot("night");

        browser.clickLink("bad-row");
        assertThat(browser.waitForText("committed no output", "cordon job logs"))
                .containsSubsequence("FAILED", "prints the cause", "/out/bad-row", "Combiner")
                .doesNotContain("Quenneville", "{");
        browser.saveScreenshot("failed-job");
    }

    @Test
    @Order(2)
    void chartsHaveAxesTheClustersLinkRateAndTheBottleneck() {
        openPage("/", false);
        browser.waitForText("Bottleneck:", "of 58 Mbit/s", "29 Mbit/s", "100%", "of 2 threads");
    }

    @Test
    @Order(3)
    void filterFindsAJobAndComparesItWithAnEarlierRun() throws IOException {
        openPage("/", false);
        browser.typeText("filter", "/out/char");
        assertThat(browser.waitForText("1 of 6 jobs.", "/out/charges")).doesNotContain("/out/census");
        browser.typeText("compare", previousRunId);
        browser.waitForText("1 of 6 jobs.", "The second figure is that of run " + previousRunId, "was ");
        browser.saveScreenshot("comparison");
    }

    @Test
    @Order(4)
    void earlierRunsAndJarJobsCanBeOpened() throws IOException {
        openPage("/", false);
        browser.clickLink("Runs");
        browser.waitForText(previousRunId, "2 of 6 done");
        browser.saveScreenshot("runs");
        browser.clickLink(previousRunId);
        browser.waitForText("1 of 1 done", "on time");
        browser.clickLink("Jobs");
        browser.waitForText("/ad-hoc");
        browser.clickLink("partition");
        browser.waitForText("SUCCEEDED", "/ad-hoc", "Rows mapped");
    }

    @Test
    @Order(5)
    void everyPageFitsAPhone() throws IOException {
        for (String path : List.of("/runs", "/jobs", "/jobs/1", "/")) {
            openPage(path, true);
            assertThat(browser.measure("document.documentElement.scrollWidth"))
                    .as(path)
                    .isEqualTo(PHONE_WIDTH);
        }
        browser.saveScreenshot("phone");
        openPage("/runs", true);
        assertThat(browser.measure("document.querySelector('th:nth-child(5)').offsetWidth"))
                .as("the width of the verdicts' column")
                .isPositive();
    }

    @Test
    @Order(6)
    void cutLinkAndSuspendedPoolAreNamed() throws IOException {
        openPage("/", false);
        cluster.cordon().run("cluster", "set-link", "--down").assertSuccess();
        assertThat(browser.waitForText("The link is down.", "UNREACHABLE")).doesNotContain("DOWN");
        browser.saveScreenshot("link-down");
        cluster.cordon().run("cluster", "set-link", "--up").assertSuccess();
        cluster.cordon().run("pool", "suspend").assertSuccess();
        assertThat(browser.waitForText("The untrusted pool is suspended.", "cordon pool resume"))
                .doesNotContain("DOWN");
        cluster.cordon().run("pool", "resume").assertSuccess();
    }

    @Test
    @Order(7)
    void stateIsUnknownWithoutALeaderAndTrueAfterwards() throws IOException {
        openPage("/jobs/1", false);
        cluster.cordon().getCluster().killNode("coordinator-1");
        cluster.cordon().getCluster().killNode("coordinator-2");
        assertThat(browser.waitForText("State unknown", "No coordinator leader"))
                .doesNotContain("0 jobs", "no record");
        browser.saveScreenshot("no-leader");
        cluster.cordon().getCluster().start();
        browser.waitForText("SUCCEEDED", "/out/charges");

        cluster.getGate("slow").open();
        night.result().join().assertFailure(1, "4 of 6 jobs succeeded");
        openPage("/", false);
        browser.waitForText("FAILED 4 of 6 done, 2 failed");
        cluster.web().destroy();
        browser.waitForText("this page is out of date");
    }

    private static void openPage(String path, boolean isPhone) {
        browser.setScreen(isPhone ? PHONE_WIDTH : 1280, SCREEN_HEIGHT, isPhone);
        browser.openPage("http://cordon:" + MonitoredCluster.PASSWORD + "@127.0.0.1:" + cluster.port() + path);
    }
}
