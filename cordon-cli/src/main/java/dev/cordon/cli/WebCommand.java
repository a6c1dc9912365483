package dev.cordon.cli;

import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code cordon web}. */
@Command(name = "web", description = "Serves a read-only status page and Prometheus metrics on the loopback interface.")
final class WebCommand implements Callable<Integer> {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--port", description = "Default: ${DEFAULT-VALUE}; 0 chooses a free port.")
    int port = 8470;

    @Option(names = "--password-file", paramLabel = "FILE", description = "Default: a new password, which is printed.")
    @Nullable
    Path passwordFile;

    @Option(
            names = "--link-rate",
            paramLabel = "RATE",
            converter = ClusterStartCommand.RateConverter.class,
            defaultValue = "2gbit",
            description = "The link's limit, for its charts. Default: ${DEFAULT-VALUE}.")
    long linkBitsPerSecond;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String password = passwordFile == null
                ? UUID.randomUUID().toString()
                : Files.readString(passwordFile).strip();
        if (password.isEmpty()) {
            throw new IOException(passwordFile + " holds no password");
        }
        try (Transport transport = cluster.openTransport();
                WebServer server =
                        new WebServer(port, password, linkBitsPerSecond, ClusterSnapshot.fetchSnapshot(transport))) {
            System.out.println("http://" + (passwordFile == null ? "cordon:" + password + "@" : "") + "127.0.0.1:"
                    + server.getPort() + "/");
            while (true) {
                Thread.sleep(SAMPLE_INTERVAL);
                try {
                    server.update(ClusterSnapshot.fetchSnapshot(transport));
                } catch (ClusterUnavailableException e) {
                    // The leader was lost during the snapshot; the next one shows that.
                    System.err.println("cordon: " + e.getMessage());
                }
            }
        }
    }
}
