package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.GetStatusRequest;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Credentials;
import io.grpc.StatusRuntimeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
            assertThatThrownBy(() -> CatalogServiceGrpc.newBlockingStub(cluster.transport.getChannel(revokedId))
                            .withDeadlineAfter(10, TimeUnit.SECONDS)
                            .getStatus(
                                    GetStatusRequest.newBuilder().setPath("/").build()))
                    .isInstanceOf(StatusRuntimeException.class)
                    .hasMessageStartingWith("UNAVAILABLE")
                    .hasNoCause();
            // No member tells a revoked leader of the new term, so only its own timeout makes it step down.
            EmbeddedCluster.waitUntil("the revoked leader steps down", () -> {
                var state = cluster.getState(revokedId);
                return state.hasOwnPosition() && !state.getLeader();
            });
        }
    }
}
