package dev.cordon.tests.nightly;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.tests.TestCluster.RunningCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Holds the gated parts of {@link VisitReport} while it is closed. */
record Gate(Path directory) {
    void close() throws IOException {
        Files.deleteIfExists(directory.resolve("reached"));
        Files.createFile(Files.createDirectories(directory).resolve("closed"));
    }

    void open() throws IOException {
        Files.deleteIfExists(directory.resolve("closed"));
    }

    /** The command's own timeout bounds the wait. */
    void waitUntilReached(RunningCommand command) throws InterruptedException {
        while (!Files.exists(directory.resolve("reached"))) {
            assertThat(command.result())
                    .as("the command, before it reached the gate")
                    .isNotDone();
            Thread.sleep(50);
        }
    }
}
