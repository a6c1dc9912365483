package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Credentials;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedLeaderTest {
    @Test
    void followersElectAnotherLeader(@TempDir Path root) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 3, 0)) {
            for (String id : cluster.listIds(Role.COORDINATOR)) {
                cluster.waitUntilCoordinatorIsUp(id);
            }
            String revokedId = cluster.waitForLeader();
            String serialNumber = Credentials.readCertificate(cluster.getPath(revokedId, NodeConfig.CERTIFICATE_FILE))
                    .getSerialNumber()
                    .toString(16);
            List<String> followerIds = cluster.listIds(Role.COORDINATOR).stream()
                    .filter(id -> !id.equals(revokedId))
                    .toList();
            for (String id : followerIds) {
                Files.writeString(cluster.getPath(id, NodeConfig.REVOCATION_FILE), serialNumber + "\n");
            }

            EmbeddedCluster.waitUntil(
                    "a follower leads",
                    () -> followerIds.stream()
                            .anyMatch(id -> cluster.getState(id).getLeader()));
            cluster.catalog.makeDirectory("/committed");
            assertThat(cluster.getState(revokedId).getLeader()).isFalse();
        }
    }
}
