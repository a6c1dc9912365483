package dev.cordon.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cordon.bench.data.DataSpec;
import dev.cordon.bench.data.Dataset;
import dev.cordon.bench.data.Profile;
import dev.cordon.bench.jobs.JobRun;
import dev.cordon.bench.jobs.NightJobs;
import dev.cordon.bench.night.EncountersWorkload;
import dev.cordon.local.ClusterStatus;
import dev.cordon.tests.jobs.TagLibrary;
import dev.cordon.tests.jobs.TaggedWordCount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Drives one cluster of real processes through the commands that a user types. */
@Timeout(900)
class CommandLineTest {
    private static final String DRIVER = TaggedWordCount.class.getName();
    private static final String WORD_COUNTS = "a\t2\nb\t1\n";

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Path jar;

    @BeforeAll
    static void startCluster() throws IOException {
        cordon = TestCluster.start(directory, 2, 2);
        jar = TestJars.writeJar(directory.resolve("word-count.jar"), TaggedWordCount.class);
        cordon.run("fs", "-put", Files.writeString(directory.resolve("words.txt"), "a b\na\n"), "/words.txt")
                .assertSuccess();
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @Test
    void nightEqualsTheReferenceAndResumesWithoutNewJobs() throws IOException {
        Dataset data = Dataset.generate(new DataSpec(Profile.NARROW, 6_000, 7), directory.resolve("night"));
        Set<String> classNames = new HashSet<>();
        List<JobRun> runs = NightJobs.listRuns().stream()
                .filter(run -> classNames.add(run.className()))
                .toList();
        NightJobs.writeJar(data.directory());
        Path manifest = EncountersWorkload.writeManifest(runs, data.directory());
        Path expected = directory.resolve("expected");
        cordon.run(
                        "batch",
                        "--reference",
                        "--set=INPUT=" + data.getEncountersDirectory(),
                        "--set=FACILITIES=" + data.getFacilitiesDirectory(),
                        "--set=OUTPUT=" + expected,
                        manifest)
                .assertSuccess();
        cordon.run("ingest", "--wait", "--policy", data.getEncountersPolicy(), data.getEncountersDirectory(), "/in")
                .assertSuccess();
        cordon.run("ingest", "--wait", "--policy", data.getFacilitiesPolicy(), data.getFacilitiesDirectory(), "/sites")
                .assertSuccess();

        String runId = runNight("--placement=untrusted", manifest);

        assertThat(cordon.downloadTree("/night")).isEqualTo(TestCluster.readTree(expected));
        JsonNode status = cordon.run("batch", "status", "--json", runId).parseJson();
        assertThat(status.get("succeeded").asInt()).isGreaterThanOrEqualTo(runs.size());
        assertThat(runNight("--resume=" + runId, manifest)).isEqualTo(runId);
        assertThat(cordon.run("batch", "status", "--json", runId).parseJson().findValues("id"))
                .isEqualTo(status.findValues("id"));
    }

    @Test
    void driverReadsCountersAndExistingOutputIsRefusedUnlessReplaced() throws IOException {
        assertThat(cordon.run("jar", jar, DRIVER, "/words.txt", "counts")
                        .assertSuccess()
                        .output())
                .isEqualTo("3\n");
        cordon.run("jar", jar, DRIVER, "/words.txt", "/counts").assertFailure(1, "already exists");
        cordon.run("jar", "--replace-output", jar, DRIVER, "/words.txt", "/counts")
                .assertSuccess();
        assertThat(cordon.downloadTree("/counts")).isEqualTo(Map.of("_SUCCESS", "", "part-r-00000", WORD_COUNTS));
    }

    @Test
    void sideFilesAndLibraryJarsReachTasks() throws IOException {
        Path tag = Files.writeString(directory.resolve("tag.txt"), "file:");
        Path library = TestJars.writeJar(directory.resolve("library.jar"), TagLibrary.class);
        cordon.run("jar", jar, DRIVER, "-files", tag, "-Dbehavior=side-file", "/words.txt", "/tagged/file")
                .assertSuccess();
        cordon.run("jar", jar, DRIVER, "-libjars", library, "-Dbehavior=library", "/words.txt", "/tagged/library")
                .assertSuccess();
        assertThat(cordon.downloadTree("/tagged"))
                .containsEntry("file/part-r-00000", "file:a\t2\nfile:b\t1\n")
                .containsEntry("library/part-r-00000", "library:a\t2\nlibrary:b\t1\n");
    }

    @Test
    void badInputGetsOneMessageAndLeavesNoOutput() throws IOException {
        cordon.run("jar", jar, "no.Such", "/words.txt", "/bad").assertFailure(1, "has no class no.Such");
        cordon.run("jar", jar, DRIVER, "/missing", "/bad").assertFailure(1, "Input path does not exist");
        cordon.run("jar", jar, DRIVER, "-Dbehavior=throw", "/words.txt", "/bad").assertFailure(1, "deliberate failure");
        cordon.run("jar", "--placement=elsewhere", jar, DRIVER).assertFailure(2, "--placement");
        cordon.run("fs", "-ls", "/bad").assertFailure(1, "No such file");
    }

    @Test
    void putPublishesNoTemporaryFile() throws IOException {
        Path file = Files.writeString(directory.resolve("replacement.txt"), "new");
        cordon.run("fs", "-cp", "/words.txt", "/replaced.txt").assertSuccess();
        cordon.run("fs", "-put", "-f", file, "/replaced.txt").assertSuccess();

        assertThat(cordon.run("audit", "--access").assertSuccess().output())
                .contains("/replaced.txt")
                .doesNotContain("_COPYING_");
        assertThat(cordon.run("fs", "-cat", "/replaced.txt").output()).isEqualTo("new");
    }

    @Test
    void failedDirectMoveKeepsAFileWithTheTemporarySuffix() throws IOException {
        Path file = Files.writeString(directory.resolve("a._COPYING_"), "row");
        cordon.run("fs", "-mkdir", "/moved").assertSuccess();
        cordon.run("fs", "-moveFromLocal", "-d", file, directory.resolve("missing"), "/moved")
                .assertFailure(1, "missing");

        assertThat(file).doesNotExist();
        assertThat(cordon.run("fs", "-cat", "/moved/a._COPYING_").output()).isEqualTo("row");
    }

    @Test
    void explanationChangesNothing() throws IOException {
        CommandResult result =
                cordon.run("explain", jar, DRIVER, "-Dbehavior=delete-output", "/words.txt", "/words.txt");
        assertThat(result.assertSuccess().output()).contains("runs in the trusted pool");
        assertThat(cordon.run("fs", "-cat", "/words.txt").output()).isEqualTo("a b\na\n");
    }

    @Test
    void explanationKeepsTheSourceOfADroppedUpload() throws IOException {
        Path source = Files.writeString(directory.resolve("upload.txt"), "a\n");

        CommandResult result = cordon.run("explain", jar, DRIVER, "-Dupload=" + source, "/words.txt", "/unused");

        assertThat(source).hasContent("a");
        result.assertFailure(1, "refuses to remove the local path " + source);
    }

    @Test
    void driverSurvivesFailoverAndReportsAKill() throws IOException {
        TestCluster.RunningCommand driver =
                cordon.startCommand("jar", jar, DRIVER, "-Dbehavior=hang", "/words.txt", "/killed");
        String jobId = null;
        while (jobId == null && driver.process().isAlive()) {
            for (JsonNode job : cordon.run("job", "list", "--json").parseJson()) {
                if (job.get("output_path").asText().equals("/killed")) {
                    jobId = job.get("id").asText();
                }
            }
        }
        String leaderId = cordon.getCluster().getStatus().leaderId();
        cordon.getCluster().killNode(leaderId);
        assertThat(cordon.getCluster().getStatus().nodes())
                .filteredOn(node -> node.state() == ClusterStatus.State.DOWN)
                .extracting(node -> node.member().id())
                .containsExactly(leaderId);
        cordon.run("job", "kill", jobId).assertSuccess();
        driver.result().join().assertFailure(1, "was killed");
        cordon.run("cluster", "start-node", leaderId).assertSuccess();
        cordon.getCluster().start();
    }

    @Test
    void stoppedClusterIsUnavailableAndRestartsWithItsData() throws IOException {
        cordon.run("cluster", "stop").assertSuccess();
        assertThat(cordon.run("cluster", "status", "--json").parseJson().findValuesAsText("state"))
                .hasSize(9)
                .containsOnly("DOWN");
        cordon.run("jar", jar, DRIVER, "/words.txt", "/unavailable").assertFailure(3, "unavailable");
        cordon.run("cluster", "start").assertSuccess();
        assertThat(cordon.run("fs", "-cat", "/words.txt").output()).isEqualTo("a b\na\n");
    }

    private static String runNight(String option, Path manifest) throws IOException {
        return cordon.run(
                        "batch", option, "--set=INPUT=/in", "--set=FACILITIES=/sites", "--set=OUTPUT=/night", manifest)
                .assertSuccess()
                .output()
                .strip();
    }
}
