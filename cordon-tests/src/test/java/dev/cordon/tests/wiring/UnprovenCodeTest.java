package dev.cordon.tests.wiring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.CounterFile;
import dev.cordon.tests.wiring.jobs.UnprovenJobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Mappers that reach what no rule covers, in a few rows of a block that is not the first. */
@Timeout(600)
class UnprovenCodeTest {
    private static final String JOBS = UnprovenJobs.class.getName();

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Path input;
    private static Path jar;

    @BeforeAll
    static void startCluster() throws IOException {
        cordon = TestCluster.start(directory, 2, 1);
        jar = TestJars.writeJar(directory.resolve("unproven.jar"), UnprovenJobs.class, CounterFile.class);
        input = Files.createDirectory(directory.resolve("input"));
        Files.writeString(
                input.resolve("visits.csv"),
                IntStream.range(0, 30_000)
                        .mapToObj(row -> (row / 40 == 500 ? "rare" : "ward" + row % 3) + "," + row + "\n")
                        .collect(Collectors.joining("", "ward,id\n", "")));
        Files.writeString(directory.resolve("policy.yaml"), "{format: csv, block_megabytes: 1, default: public}");
        cordon.run("ingest", "--wait", "--policy", "policy.yaml", input, "/input")
                .assertSuccess();
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @TestFactory
    Stream<DynamicTest> outputsEqualTheReference() throws IOException {
        Stream<DynamicTest> outputs = new Comparison()
                .add("call", jar, JOBS, "UnlistedCallMapper IN OUT")
                .add("state", jar, JOBS, "UnlistedStateMapper IN OUT")
                .add("messages", jar, JOBS, "ExceptionMessageMapper IN OUT")
                .add("levels", jar, JOBS, "LogLevelMapper IN OUT")
                .add("formatted", jar, JOBS, "LoggedObjectMapper IN OUT")
                .add("counters", jar, JOBS, "LogLevelMapper IN OUT counters")
                .run(cordon, input, "/input");
        // The reference could have the same defect, so Hadoop's default level is also stated here.
        assertThat(cordon.run("fs", "-cat", "/expected*/levels/part*").output()).contains("true true true false\t40\n");
        assertThat(cordon.run("fs", "-cat", "/expected*/formatted/part*").output())
                .contains("rare formatted 3\t40\n");
        return outputs;
    }

    @Test
    void jobDoesNotSeeTheStringsThatAnotherHasInterned() throws IOException {
        for (int run = 0; run < 3; run++) {
            cordon.run("jar", "--no-reuse", jar, JOBS, "InternMapper", "/input", "/interned" + run)
                    .assertSuccess();
            assertThat(cordon.run("fs", "-cat", "/interned" + run + "/part*").output())
                    .contains("interned rare\t1\n", "\nrare\t39\n");
        }
    }
}
