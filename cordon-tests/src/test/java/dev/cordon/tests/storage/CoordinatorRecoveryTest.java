package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.copyTree;
import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.GetStatusRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorRecoveryTest {
    /** Longer than two election timeouts, so that unguarded members would elect a leader. */
    private static final Duration ELECTION_WINDOW = Duration.ofSeconds(4);

    @TempDir
    Path root;

    private EmbeddedCluster cluster;
    private String leader;
    private List<String> followers;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 0);
        cluster.catalog.makeDirectory("/first");
        for (String id : cluster.listIds(Role.COORDINATOR)) {
            cluster.waitUntilCoordinatorIsUp(id);
        }
        leader = cluster.waitForLeader();
        followers = cluster.listIds(Role.COORDINATOR).stream()
                .filter(id -> !id.equals(leader))
                .toList();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** Only the leader and one follower acknowledge a write. That follower then forgets it, and the leader is down. */
    @ParameterizedTest(name = "emptyDisk={0}")
    @ValueSource(booleans = {false, true})
    void memberThatLostAnAcknowledgedWriteElectsNoLeaderWithoutIt(boolean emptyDisk) throws Exception {
        String forgetful = followers.get(0);
        String lagging = followers.get(1);
        Path disk = cluster.getPath(forgetful, "catalog");
        copyTree(disk, root.resolve("old"));
        cluster.stopNode(lagging);
        cluster.catalog.makeDirectory("/acknowledged");
        cluster.stopNode(leader);
        cluster.stopNode(forgetful);
        deleteTree(disk);
        if (emptyDisk) {
            deleteTree(cluster.getPath(lagging, "catalog"));
        } else {
            copyTree(root.resolve("old"), disk);
        }

        cluster.startNode(forgetful);
        cluster.startNode(lagging);
        GetStatusRequest request =
                GetStatusRequest.newBuilder().setPath("/acknowledged").build();
        assertThatThrownBy(() -> cluster.transport
                        .getCoordinator()
                        .call(
                                ELECTION_WINDOW,
                                channel -> CatalogServiceGrpc.newBlockingStub(channel)
                                        .getStatus(request)))
                .isInstanceOf(ClusterUnavailableException.class);
        assertThat(cluster.getState(forgetful).getState()).isEqualTo(NodeState.NODE_STATE_RECOVERING);

        cluster.startNode(leader);
        assertThat(cluster.catalog.findStatus("/acknowledged")).isPresent();
        cluster.waitUntilCoordinatorIsUp(forgetful);
        cluster.waitUntilCoordinatorIsUp(lagging);
    }

    /** The leader's match index for the follower is then too high. A purge first replaces the log by a snapshot. */
    @ParameterizedTest(name = "fromSnapshot={0}")
    @ValueSource(booleans = {false, true})
    void followerWithEmptyDiskCatchesUpInARunningGroup(boolean fromSnapshot) throws Exception {
        if (fromSnapshot) {
            cluster.catalog.purgePath("/purged");
            EmbeddedCluster.waitUntil("the leader has a snapshot", () -> {
                try (var files = Files.walk(cluster.getPath(leader, "catalog"))) {
                    return files.anyMatch(file -> file.toString().endsWith(".md5"));
                }
            });
        }
        cluster.catalog.makeDirectory("/second");
        String replaced = followers.get(0);
        cluster.stopNode(replaced);
        deleteTree(cluster.getPath(replaced, "catalog"));
        cluster.startNode(replaced);
        cluster.waitUntilCoordinatorIsUp(replaced);

        // After forced recovery with a member that has nothing, the answers can come only from the replaced member.
        cluster.stopNode(leader);
        cluster.stopNode(followers.get(1));
        deleteTree(cluster.getPath(followers.get(1), "catalog"));
        Files.createDirectory(cluster.getPath(followers.get(1), "catalog"));
        Files.createFile(cluster.getPath(followers.get(1), "catalog/force-recovery"));
        cluster.startNode(followers.get(1));
        assertThat(cluster.catalog.listStatus("/", false, false))
                .extracting(status -> status.getEntry().getPath())
                .containsExactly("/first", "/second");
    }

    @Test
    void clientFollowsFailover() throws Exception {
        cluster.stopNode(leader);
        cluster.catalog.renamePath("/first", "/renamed", false);
        assertThat(cluster.catalog.findStatus("/first")).isEmpty();
        assertThat(cluster.catalog.findStatus("/renamed")).isPresent();
    }

    @Test
    void refusesDiskOfAnotherFormatVersion() throws Exception {
        cluster.stopNode(leader);
        Files.writeString(cluster.getPath(leader, "catalog/format"), "cordon-catalog 1\n");
        assertThatThrownBy(() -> cluster.startNode(leader)).hasMessageContaining("the format is 'cordon-catalog 1'");
    }
}
