package dev.cordon.tests.wiring;

import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.IdiomJobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each of the {@link IdiomJobs} with the reference. */
@Timeout(300)
@SuppressWarnings("NullAway.Init")
class JobIdiomTest {
    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Path jar;
    private static Path input;

    @BeforeAll
    static void startCluster() throws IOException {
        cordon = TestCluster.start(directory, 2, 1);
        jar = TestJars.writeJar(directory.resolve("idioms.jar"), IdiomJobs.class);
        input = directory.resolve("input");
        Files.writeString(
                Files.createDirectories(input.resolve("resources/wards")).resolve("names.txt"), "ICU");
        Files.writeString(input.resolve("rows.txt"), "row\n");
        cordon.run("fs", "-put", input, "/input").assertSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cordon.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"async", "parallel", "spliterator", "class-path", "unclosed"})
    void outputEqualsTheReference(String kind) throws Throwable {
        Comparison comparison = new Comparison().add(kind, jar, IdiomJobs.class.getName(), kind + " IN OUT");
        for (DynamicTest check : comparison.run(cordon, input, "/input").toList()) {
            check.getExecutable().execute();
        }
    }
}
