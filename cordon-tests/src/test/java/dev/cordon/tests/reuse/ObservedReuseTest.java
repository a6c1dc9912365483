package dev.cordon.tests.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.cordon.client.JobClient;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes each input that an unproven mapper reads, and compares the next night with one under {@code --no-reuse}. */
@SuppressWarnings("NullAway.Init")
class ObservedReuseTest {
    private static final List<String> UNCHANGED_INPUTS =
            List.of("nothing", "printed", "resource", "logged", "compared", "combined", "trained");
    private static final List<String> CHANGED_INPUTS = List.of(
            "setting",
            "prefix",
            "absent",
            "listing",
            "permission",
            "threshold",
            "reflected",
            "combiner",
            "linked",
            "jar",
            "side",
            "added");
    private static final List<String> VOLATILE_INPUTS = List.of(
            "clock",
            "date",
            "uuid",
            "sample",
            "attempt",
            "loader",
            "subclass",
            "properties",
            "methods",
            "beans",
            "uid",
            "calendar",
            "record",
            "appender",
            "callback",
            "duration",
            "field",
            "format",
            "filter",
            "manifest",
            "getter",
            "fingerprint",
            "counter");

    @TempDir
    Path directory;

    private TestCluster cordon;

    @Test
    @Timeout(600)
    void splitIsReusedOnlyWhileItsObservedInputsAreUnchanged() throws IOException {
        try (TestCluster started = TestCluster.start(directory, 2, 1);
                Transport transport = Transport.open(started.getCluster().getDirectory())) {
            cordon = started;
            cordon.allowReuse();
            JobClient client = new JobClient(transport.getCoordinator());
            Path classes = Files.createDirectory(directory.resolve("classes"));
            Path source = Path.of("src/test/resources/reuse/Observed.java").toAbsolutePath();
            TestJars.runTool(
                    "javac",
                    List.of(
                            "-proc:none",
                            "-cp",
                            System.getProperty("java.class.path"),
                            "-d",
                            classes,
                            source,
                            source.resolveSibling("BaseModel.java")));
            TestJars.runTool("jar", List.of("cf", directory.resolve("jobs.jar"), "-C", classes, "."));
            cordon.run("fs", "-mkdir", "/pairs", "/side", "/rates").assertSuccess();
            putFile("/pairs/b", "x\t1\ny\t2\nx\t3\n");
            putFile("/side/kept", "");
            putRate("5");
            runNight("/first", "-Ddate=2027-01-01 -Dtoday=1");
            runNight("/same", "-Ddate=2027-01-01 -Dtoday=1");

            // The new file is larger, so it changes the task numbers.
            putFile("/pairs/a", "x\t4\ny\t5\nz\t6\nz\t7\n");
            putFile("/side/added", "");
            putRate("6");
            cordon.run("fs", "-chmod", "600", "/side/kept").assertSuccess();
            runNight("/changed", "-Ddate=2027-01-02 -Dtoday=2 -Dnew.name=1");
            runNight("/expected", "-Ddate=2027-01-02 -Dtoday=2 -Dnew.name=1", "--no-reuse");

            assertThat(readOutput("/changed")).isEqualTo(readOutput("/expected"));
            Map<String, JobReport> reports = new TreeMap<>();
            client.listJobs("").forEach(report -> reports.put(report.getOutputPath(), report));
            for (String input : listInputs()) {
                JobReport same = Objects.requireNonNull(reports.get("/same/" + input));
                JobReport changed = Objects.requireNonNull(reports.get("/changed/" + input));
                JobReport expected = Objects.requireNonNull(reports.get("/expected/" + input));
                assertThat(changed.getCountersList()).containsExactlyInAnyOrderElementsOf(expected.getCountersList());
                if (VOLATILE_INPUTS.contains(input)) {
                    assertThat(same.getReuseObstacle())
                            .as(input)
                            .contains(
                                    switch (input) {
                                        case "sample" -> "Well";
                                        case "subclass" -> "getToday";
                                        case "calendar" -> "SimpleDateFormat";
                                        case "format" -> "serializeObject";
                                        // Logger.setFilter may change a shared logger.
                                        case "filter" -> "restarted";
                                        case "fingerprint" -> "hashCode";
                                        default -> "readInput";
                                    });
                }
                assertThat(changed.getReducerDecomposed()).as(input).isEqualTo(input.startsWith("combine"));
                assertThat(same.getRowsReused())
                        .as("%s: %s", input, same)
                        .isEqualTo(VOLATILE_INPUTS.contains(input) ? 0 : 3);
                assertThat(changed.getRowsReused()).as(input).isEqualTo(UNCHANGED_INPUTS.contains(input) ? 3 : 0);
            }
        }
    }

    private static List<String> listInputs() {
        return Stream.of(UNCHANGED_INPUTS, CHANGED_INPUTS, VOLATILE_INPUTS)
                .flatMap(List::stream)
                .toList();
    }

    private void putFile(String path, String text) throws IOException {
        cordon.run("fs", "-put", "-f", Files.writeString(directory.resolve("upload"), text), path)
                .assertSuccess();
    }

    private void putRate(String rate) throws IOException {
        putFile("/rates/rate.txt", rate);
        Path zip = directory.resolve("rates.zip");
        Path entries = Files.createDirectory(directory.resolve("entries" + rate));
        Files.writeString(entries.resolve("rate.txt"), rate);
        Files.createFile(entries.resolve(rate));
        TestJars.runTool("jar", List.of("cf", zip, "-C", entries, "."));
        cordon.run("fs", "-put", "-f", zip, "/rates/rates.zip").assertSuccess();
    }

    private Map<?, ?> readOutput(String root) throws IOException {
        Path copy = directory.resolve(root.substring(1));
        cordon.run("fs", "-get", root, copy).assertSuccess();
        return TestCluster.readTree(copy);
    }

    private void runNight(String root, String settings, String... options) throws IOException {
        List<Map<String, Object>> jobs = new ArrayList<>();
        for (String input : listInputs()) {
            String[] arguments = (settings + " " + input + " " + root + "/" + input).split(" ", -1);
            jobs.add(Map.of("name", input, "jar", "jobs.jar", "class", "reuse.Observed", "args", arguments));
        }
        new ObjectMapper().writeValue(directory.resolve("night.json").toFile(), Map.of("jobs", jobs));
        cordon.run(Stream.of(List.of("batch"), List.of(options), List.of("night.json"))
                        .flatMap(List::stream)
                        .toArray())
                .assertSuccess();
    }
}
