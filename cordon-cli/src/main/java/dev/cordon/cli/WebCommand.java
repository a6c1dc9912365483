package dev.cordon.cli;

import dev.cordon.cli.web.ClusterMonitor;
import dev.cordon.cli.web.WebServer;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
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
            description =
                    "The link's rate, for its charts. Default: a local cluster's setting, or else the measured rate.")
    @Nullable
    Long linkBitsPerSecond;

    @Override
    public Integer call() throws IOException, InterruptedException {
        String password = passwordFile == null
                ? UUID.randomUUID().toString()
                : Files.readString(passwordFile).strip();
        if (password.isEmpty()) {
            throw new IOException(passwordFile + " holds no password");
        }
        try (Transport transport = cluster.openTransport()) {
            // The page only displays the current state, so it goes on after a restore.
            transport.getIncarnation().setId("");
            ClusterMonitor monitor =
                    new ClusterMonitor(ZoneId.systemDefault(), createLinkRateSource(), InstantSource.system());
            monitor.sampleCluster(transport);
            try (WebServer server = new WebServer(port, password, monitor)) {
                System.out.println("http://" + (passwordFile == null ? "cordon:" + password + "@" : "") + "127.0.0.1:"
                        + server.getPort() + "/");
                while (true) {
                    Thread.sleep(SAMPLE_INTERVAL);
                    try {
                        monitor.sampleCluster(transport);
                    } catch (IOException e) {
                        // The monitor reports the state as unknown until a sample succeeds.
                        System.err.println("cordon: " + e.getMessage());
                    }
                }
            }
        }
    }

    private LongSupplier createLinkRateSource() throws IOException {
        if (linkBitsPerSecond == null && LocalCluster.exists(cluster.getDirectory())) {
            return LocalCluster.open(cluster.getDirectory()).getLink()::getBitsPerSecond;
        }
        long rate = Objects.requireNonNullElse(linkBitsPerSecond, 0L);
        return () -> rate;
    }
}
