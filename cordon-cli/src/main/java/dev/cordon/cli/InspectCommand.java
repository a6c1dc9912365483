package dev.cordon.cli;

import dev.cordon.untrusted.NodeInspector;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "inspect",
        description = "Prints every file under an untrusted node's directory, fully decoded, less its private key.")
final class InspectCommand implements Callable<Integer> {
    /** Accepted as on every command, though no cluster is needed. */
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Parameters(paramLabel = "DIRECTORY")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
        new NodeInspector(new BufferedOutputStream(System.out, 1 << 16)).printDirectory(directory);
        return 0;
    }
}
