package dev.cordon.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scripts that show the README's known issues, and expects each to fail. A script exits with 0 when Cordon is
 * right, 1 when it is wrong, and 2 when its set-up has failed. The test of a fix replaces its script. One with the file
 * {@code on-request} beside it needs root, depends on timing or takes minutes, and runs only with {@code -Dcordon.openBugs=all}.
 */
@Timeout(600)
class OpenBugTest {
    private static final Path SCRIPTS = Path.of("src/test/open-bugs").toAbsolutePath();

    static List<String> listBugNames() throws IOException {
        try (Stream<Path> directories = Files.list(SCRIPTS)) {
            return directories
                    .filter(directory -> Files.exists(directory.resolve("run.sh")))
                    .map(directory -> directory.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest(allowZeroInvocations = true)
    @MethodSource("listBugNames")
    void bugStillShows(String name, @TempDir Path directory) throws Exception {
        assumeTrue(
                "all".equals(System.getProperty("cordon.openBugs"))
                        || !Files.exists(SCRIPTS.resolve(name + "/on-request")),
                "It runs only with -Dcordon.openBugs=all");
        Path log = directory.resolve("log");
        Process script = new ProcessBuilder(
                        "bash",
                        SCRIPTS.resolve(name + "/run.sh").toString(),
                        TestLauncher.writeLauncher(directory).toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            int status = script.waitFor();
            assumeTrue(status != 2, "The set-up has failed: " + Files.readString(log));
            assertThat(status)
                    .as("exit status, with output:%n%s", Files.readString(log))
                    .isEqualTo(1);
        } finally {
            script.destroy();
        }
    }
}
