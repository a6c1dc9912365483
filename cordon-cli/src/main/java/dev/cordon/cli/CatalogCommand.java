package dev.cordon.cli;

import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.coordinator.catalog.RecoverySettings;
import dev.cordon.coordinator.raft.CatalogDirectory;
import dev.cordon.protocol.catalog.ReplicaCounts;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Failures;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DurableFiles;
import dev.cordon.storage.ReplicaVerifier;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "catalog", description = "Administers the catalog of file names, block lists and job reports.")
final class CatalogCommand {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Command(name = "backup", description = "Writes one consistent state of the running catalog to a new file.")
    void writeBackup(@Mixin ClusterOption option, @Parameters(paramLabel = "FILE") Path file) throws IOException {
        Path target = file.toAbsolutePath();
        if (Files.exists(target)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        try (Transport transport = option.openTransport()) {
            CatalogClient catalog = new CatalogClient(transport.getCoordinator());
            var content = catalog.createBackup().asReadOnlyByteBufferList();
            DurableFiles.writeFile(target, Files.createTempFile(target.getParent(), "backup", ".tmp"), content);
            // Only now, since this gives up what the previous backup needs.
            catalog.putSetting(
                    RecoverySettings.LATEST_BACKUP,
                    RecoverySettings.describeBackup(CatalogFormat.readSnapshotHeader(target)));
        }
    }

    @Command(name = "check", description = "Reads every trusted replica, and fails if a block lacks an intact one.")
    int checkReplicas(@Mixin ClusterOption option) throws IOException {
        try (Transport transport = option.openTransport()) {
            ReplicaVerifier.Result result = ReplicaVerifier.verifyReplicas(transport);
            result.failuresByWorker()
                    .forEach((workerId, cause) -> System.err.println(
                            "cordon: warning: the replicas of " + workerId + " do not count: " + cause));
            ReplicaCounts counts = result.counts();
            System.out.printf(
                    "%,d blocks: %,d under-replicated, %,d unavailable%n",
                    counts.getBlockCount(), counts.getUnderReplicatedCount(), counts.getUnavailableCount());
            return counts.getUnderReplicatedCount() == 0 ? 0 : Failures.EXIT_FAILURE;
        }
    }

    @Command(
            name = "reconfigure",
            description = "Adds and retires coordinators, so that exactly those of the cluster directory vote.")
    void reconfigureVoters(@Mixin ClusterOption option) throws IOException {
        try (Transport transport = option.openTransport()) {
            List<String> ids = transport.getConfig().getMembers(Role.COORDINATOR).stream()
                    .map(Member::id)
                    .toList();
            List<String> voterIds = new CatalogClient(transport.getCoordinator()).setVoters(ids);
            System.out.println("Voters: " + String.join(", ", voterIds));
            ids.stream()
                    .filter(id -> !voterIds.contains(id))
                    .forEach(id -> System.out.println(id + " does not answer, and votes once it runs."));
        }
    }

    @Command(
            name = "restore",
            description = "Installs a backup on one stopped coordinator. No coordinator may have a catalog directory.")
    void restoreBackup(
            @Parameters(paramLabel = "FILE") Path file, @Parameters(paramLabel = "NODE_DIRECTORY") Path nodeDirectory)
            throws IOException {
        if (NodeConfig.read(nodeDirectory).getSelf().role() != Role.COORDINATOR) {
            throw new IOException(nodeDirectory + " is not a coordinator's directory");
        }
        new CatalogDirectory(nodeDirectory.toAbsolutePath()).restoreBackup(file);
        System.out.println("Restored. Start every coordinator.  " + PoolModeCommand.RECOVERY_NOTICE);
    }
}
