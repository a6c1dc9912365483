package dev.cordon.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.transport.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFilesTest {
    @Test
    void listsANodeThatNoFileNamesAndNoOtherUserOfItsDirectory(@TempDir Path directory) throws IOException {
        NodeFiles files = new NodeFiles("node", directory, directory.resolve("node.pid"));
        String script = "echo; read line";
        Process node = new ProcessBuilder("sh", "-c", script, files.getTemporaryDirectoryOption(), directory.toString())
                .start();
        Process other = new ProcessBuilder("sh", "-c", script, directory.toString()).start();
        try {
            assertThat(List.of(
                            node.getInputStream().read(), other.getInputStream().read()))
                    .containsOnly((int) '\n');

            assertThat(NodeFiles.listProcesses(List.of(files))).containsExactly(node.toHandle());
        } finally {
            node.destroy();
            other.destroy();
        }
    }

    @Test
    void findsANodeWhoseProcessIdAnOverlappingStartHasReplaced(@TempDir Path directory) throws IOException {
        Process node = new ProcessBuilder("sh", "-c", "echo; read line", directory.toString()).start();
        try {
            assertThat(node.getInputStream().read()).isEqualTo('\n');
            Files.writeString(directory.resolve(NodeProcess.READY_FILE), Long.toString(node.pid()));
            Path processIdFile = Files.writeString(
                    directory.resolve("node.pid"),
                    Long.toString(ProcessHandle.current().pid()));

            assertThat(new NodeFiles("node", directory, processIdFile).findProcess())
                    .contains(node.toHandle());
        } finally {
            node.destroy();
        }
    }
}
