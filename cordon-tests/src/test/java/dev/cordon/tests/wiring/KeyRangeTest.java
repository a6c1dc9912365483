package dev.cordon.tests.wiring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.CounterFile;
import dev.cordon.tests.wiring.jobs.KeyRangeJobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Jobs with one reducer on three trusted workers. Any overlap or gap of ranges changes their output and counters. */
@Timeout(300)
class KeyRangeTest {
    private static final String JOBS = KeyRangeJobs.class.getName();
    private static final String SMALL_RANGES = "-Dcordon.reduce.min-range-bytes=1";
    private static final List<String> VARIANTS =
            List.of("sum", "list", "grouped", "descending", "old", "chained", "numbered", "mutating", "identity");

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Path input;
    private static Path jar;

    @BeforeAll
    static void startCluster() throws IOException {
        cordon = TestCluster.start(directory, 3, 0);
        jar = TestJars.writeJar(directory.resolve("ranges.jar"), KeyRangeJobs.class, CounterFile.class);
        input = Files.createDirectory(directory.resolve("input"));
        Random random = new Random(1);
        for (int file = 0; file < 3; file++) {
            Files.write(
                    input.resolve(file + ".csv"),
                    IntStream.range(0, 20_000)
                            .mapToObj(_ -> random.nextInt(10_000, 20_000) + "," + random.nextInt(3) + ","
                                    + random.nextInt(1000))
                            .toList());
        }
        cordon.run("fs", "-put", input, "/input").assertSuccess();
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @TestFactory
    Stream<DynamicTest> concatenatedRangesEqualReference() throws IOException {
        Comparison comparison = new Comparison();
        // One job at a time, so that the workers are idle. Each job reads the same input.
        for (int index = 0; index < VARIANTS.size(); index++) {
            String variant = VARIANTS.get(index);
            comparison.add(
                    variant,
                    jar,
                    JOBS,
                    SMALL_RANGES + " " + variant + " IN OUT",
                    VARIANTS.subList(0, index).toArray(String[]::new));
        }
        Stream<DynamicTest> outputs = comparison.run(cordon, input, "/input");

        Map<String, JsonNode> reports = new HashMap<>();
        cordon.run("job", "list", "--json")
                .parseJson()
                .forEach(job -> reports.put(job.get("name").asText(), job));
        assertThat(VARIANTS)
                .filteredOn(name -> reports.get(name).get("reduce_task_count").asInt() >= 3)
                .containsExactly("sum", "list", "grouped", "descending", "old", "identity");
        assertThat(reports.get("sum").get("reducer_decomposed").asBoolean()).isTrue();
        assertThat(reports.get("chained").toString()).contains("a key range failed");
        return outputs;
    }

    @Test
    void jobFailsAtFirstFailingGroup() throws IOException {
        cordon.run("jar", jar, JOBS, SMALL_RANGES, "failing", "/input", "/failed")
                .assertFailure(1, "rejected account 12000");
    }

    @Test
    void explanationNamesStateAcrossGroups() throws IOException {
        assertThat(cordon.run("explain", jar, JOBS, "numbered", "/input", "/explained")
                        .assertSuccess()
                        .output())
                .containsPattern("No split: field .*groupCount carries state");
    }
}
