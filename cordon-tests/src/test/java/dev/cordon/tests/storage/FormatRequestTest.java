package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.coordinator.CoordinatorContext;
import dev.cordon.coordinator.server.CoordinatorMain;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.provision.ClusterFile;
import dev.cordon.provision.Deployment;
import dev.cordon.provision.FormatRequest;
import dev.cordon.provision.LoopbackLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployment creates one catalog, whichever copy of its directory the hosts are installed from. */
class FormatRequestTest {
    private static final List<String> IDS = List.of("coordinator-1", "coordinator-2", "coordinator-3");

    @TempDir
    Path root;

    private final List<CoordinatorContext> coordinators = new ArrayList<>();

    @AfterEach
    void stopCoordinators() {
        coordinators.forEach(CoordinatorContext::close);
        coordinators.clear();
    }

    @Test
    void neitherTheDirectoryNorItsBackupCreatesASecondCatalog() throws Exception {
        ClusterDirectory secrets = deploy();
        ClusterDirectory backup = new ClusterDirectory(root.resolve("backup"));
        NightWorkspace.copyTree(secrets.root(), backup.root());
        try (Transport client = secrets.openAdministratorTransport()) {
            installCoordinators(secrets, IDS.subList(0, 2));
            new FormatRequest(secrets).sendIfPending();
            installCoordinators(secrets, IDS.subList(2, 3));
            new FormatRequest(secrets).sendIfPending();
            waitUntil(
                    "the catalog exists",
                    () -> EmbeddedCluster.getState(client, IDS.getFirst()).getState() == NodeState.NODE_STATE_UP);

            stopCoordinators();
            deleteTree(root.resolve("hosts"));
            installCoordinators(backup, IDS);
            new FormatRequest(secrets).sendIfPending();
            new FormatRequest(backup).sendIfPending();

            for (String id : IDS) {
                assertThat(root.resolve("hosts").resolve(id).resolve(NodeConfig.FORMAT_FILE))
                        .doesNotExist();
                waitUntil(
                        id + " says that the catalog is lost",
                        () -> EmbeddedCluster.getState(client, id)
                                .getRecoveryReason()
                                .contains("restore the catalog"));
            }
        }
    }

    private ClusterDirectory deploy() throws IOException {
        List<String> addresses = new LoopbackLayout()
                .createMembers(3, 0, 0, 0).stream()
                        .map(member -> '"' + member.host() + ":" + member.port() + '"')
                        .toList();
        Path file = Files.writeString(root.resolve("cluster.yaml"), """
                coordinators: %s
                trusted: {threads: 1, hosts: [127.0.1.1, 127.0.1.2]}
                untrusted: {threads: 1, hosts: [127.0.2.1]}
                """.formatted(addresses));
        new Deployment(ClusterFile.read(file), root.resolve("secrets"), false).apply(Set.of(), Set.of());
        return new ClusterDirectory(root.resolve("secrets"));
    }

    private void installCoordinators(ClusterDirectory source, List<String> ids) throws IOException {
        for (String id : ids) {
            Path directory = Files.createDirectories(root.resolve("hosts")).resolve(id);
            NightWorkspace.copyTree(source.getNodeDirectory(id), directory);
            coordinators.add(CoordinatorMain.startCoordinator(
                    Transport.open(directory), Instant::now, Ticker.systemTicker(), () -> {}));
        }
    }
}
