package dev.cordon.tests.leak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.tests.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class LaterLabelTest {
    @Test
    void waitingBlockStaysInsideUntilItIsRelabeled(@TempDir Path directory) throws IOException, InterruptedException {
        Files.writeString(
                directory.resolve("policy.yaml"),
                "format: csv\ncolumns: {name: sensitive, ward: public, note: scan}\n");
        Files.createDirectories(directory.resolve("first"));
        String header = "name,ward,note\n";
        Files.writeString(directory.resolve("first/note.csv"), header + "Al,east,met Quentin Later today\n");
        Files.writeString(directory.resolve("first/ward.csv"), header + "Bo,quentin later,fine\n");
        Files.writeString(directory.resolve("first/clean.csv"), header + "Cy,west,met nobody\n");
        Files.writeString(directory.resolve("later.csv"), header + "Quentin Later,north,new\n");
        try (TestCluster cordon = TestCluster.start(directory, 2, 1)) {
            cordon.run("link", "close").assertSuccess();
            cordon.run("ingest", "--policy", "policy.yaml", "first", "/data").assertSuccess();
            cordon.run("ingest", "--policy", "policy.yaml", "later.csv", "/data")
                    .assertSuccess();
            cordon.run("link", "open").assertSuccess();
            while (!Long.valueOf(0).equals(cordon.getCluster().getStatus().blocksPendingUpload())) {
                Thread.sleep(100);
            }
            assertThat(cordon.run("audit").assertSuccess().output())
                    .contains("/data/clean.csv", "/data/later.csv")
                    .doesNotContain("/data/note.csv", "/data/ward.csv");

            cordon.run("relabel", "--wait", "/data").assertSuccess();
            assertThat(cordon.run("audit").assertSuccess().output()).contains("/data/note.csv", "/data/ward.csv");
        }
    }
}
