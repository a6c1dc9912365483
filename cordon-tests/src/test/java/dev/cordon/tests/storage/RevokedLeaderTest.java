package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.GetWorkerStatusRequest;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.GetStatusRequest;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Credentials;
import dev.cordon.protocol.transport.Identity;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevokedLeaderTest {
    @Test
    void revocationReachesEveryTrustedNodeAndOutlivesItsFiles(@TempDir Path root) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 3, 1)) {
            List<String> ids = List.of("coordinator-1", "coordinator-2", "coordinator-3", "trusted-1");
            Identity user = cluster.transport.getCredentials().getIdentity();
            Path list = cluster.getPath("coordinator-1", NodeConfig.REVOCATION_FILE);

            Files.writeString(list, user.serialNumber().toString(16) + "\n");

            for (String id : ids) {
                EmbeddedCluster.waitUntil(
                        id + " stores the revocation",
                        () -> Files.exists(cluster.getPath(id, NodeConfig.KNOWN_REVOCATIONS_FILE)));
            }
            ids.forEach(cluster::stopNode);
            Files.writeString(list, "");
            Files.delete(cluster.getPath("coordinator-1", NodeConfig.KNOWN_REVOCATIONS_FILE));
            for (String id : ids) {
                cluster.startNode(id);
            }
            for (String id : ids) {
                EmbeddedCluster.waitUntil(id + " refuses the user", () -> isRefused(cluster, id));
            }
        }
    }

    private static boolean isRefused(EmbeddedCluster cluster, String nodeId) {
        try {
            if (nodeId.startsWith("trusted")) {
                BlobServiceGrpc.newBlockingStub(cluster.transport.getChannel(nodeId))
                        .withDeadlineAfter(10, TimeUnit.SECONDS)
                        .getWorkerStatus(GetWorkerStatusRequest.getDefaultInstance());
            } else {
                CatalogServiceGrpc.newBlockingStub(cluster.transport.getChannel(nodeId))
                        .withDeadlineAfter(10, TimeUnit.SECONDS)
                        .getStatus(GetStatusRequest.newBuilder().setPath("/").build());
            }
            return false;
        } catch (StatusRuntimeException e) {
            return e.getStatus().getCode() == Status.Code.UNAUTHENTICATED;
        }
    }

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
