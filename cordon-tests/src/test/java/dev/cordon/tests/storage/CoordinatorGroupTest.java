package dev.cordon.tests.storage;

import static dev.cordon.bench.night.NightWorkspace.copyTree;
import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.GetStatusRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.provision.LoopbackLayout;
import dev.cordon.storage.CatalogClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Groups of five coordinators, and changes of a group's members. */
class CoordinatorGroupTest {
    @TempDir
    Path root;

    /** The leader's Raft connections work, so only a fence can end the term in which it counts the lost entries. */
    @Test
    void leaderThatMissesARestartLosesItsTerm() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 5, 0)) {
            List<String> followers = new ArrayList<>(cluster.listIds(Role.COORDINATOR));
            for (String id : followers) {
                cluster.waitUntilCoordinatorIsUp(id);
            }
            cluster.catalog.makeDirectory("/acknowledged");
            String leader = cluster.waitForLeader();
            long term = cluster.getState(leader).getLeadingTerm();
            followers.remove(leader);
            String replaced = followers.getFirst();
            cluster.cutProbes(leader);
            cluster.stopNode(replaced);
            deleteTree(cluster.getPath(replaced, "catalog"));
            cluster.startNode(replaced);

            cluster.waitUntilCoordinatorIsUp(replaced);
            assertThat(cluster.catalog.findStatus("/acknowledged")).isPresent();
            assertThat(cluster.getState(cluster.waitForLeader()).getLeadingTerm())
                    .isGreaterThan(term);
        }
    }

    /** The other members could have elected a leader and changed the catalog. Ratis notices only after a timeout. */
    @Test
    void leaderWithoutAMajorityAnswersNoRead() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 0)) {
            cluster.catalog.makeDirectory("/read");
            assertThat(cluster.catalog.findStatus("/read")).isPresent();
            String leader = cluster.waitForLeader();
            cluster.listIds(Role.COORDINATOR).stream()
                    .filter(id -> !id.equals(leader))
                    .forEach(cluster::stopNode);

            assertThatThrownBy(() -> CatalogServiceGrpc.newBlockingStub(cluster.transport.getChannel(leader))
                            .getStatus(GetStatusRequest.newBuilder()
                                    .setPath("/read")
                                    .build()))
                    .hasMessageStartingWith("UNAVAILABLE");
        }
    }

    @Test
    void silentVoterIsRetiredSoThatTheOthersCanRestartAndIsReadmitted() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 0)) {
            List<String> liveIds = new ArrayList<>(cluster.listIds(Role.COORDINATOR));
            for (String id : liveIds) {
                cluster.waitUntilCoordinatorIsUp(id);
            }
            String silent = cluster.waitForLeader();
            liveIds.remove(silent);
            retireVoter(cluster, silent);
            cluster.catalog.makeDirectory("/two-voters");

            cluster.stopNode(liveIds.getFirst());
            deleteTree(cluster.getPath(liveIds.getFirst(), "catalog"));
            cluster.startNode(liveIds.getFirst());
            cluster.waitUntilCoordinatorIsUp(liveIds.getFirst());
            cluster.catalog.purgePath("/purged");

            cluster.startNode(silent);
            cluster.waitUntilCoordinatorIsUp(silent);
            waitUntilReadmitted(cluster);
            cluster.stopNode(liveIds.getLast());
            cluster.catalog.renamePath("/two-voters", "/three-voters", false);
            assertThat(cluster.failedIds).isEmpty();
        }
    }

    /** The voters become a and b, and then a and c. The old disk of a does not name c, which alone has the whole log. */
    @Test
    void oldDiskVotesForAMemberThatWasRetiredInItsTime() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 0)) {
            List<String> ids = cluster.listIds(Role.COORDINATOR);
            for (String id : ids) {
                cluster.waitUntilCoordinatorIsUp(id);
            }
            Path disk = cluster.getPath(ids.get(0), "catalog");
            retireVoter(cluster, ids.get(2));
            cluster.copyCatalog(ids.get(0), root.resolve("old"));
            cluster.startNode(ids.get(2));
            waitUntilReadmitted(cluster);
            retireVoter(cluster, ids.get(1));
            cluster.catalog.makeDirectory("/latest");

            List.of(ids.get(0), ids.get(2)).forEach(cluster::stopNode);
            deleteTree(disk);
            copyTree(root.resolve("old"), disk);
            cluster.startNode(ids.get(0));
            cluster.startNode(ids.get(2));
            assertThat(cluster.catalog.findStatus("/latest")).isPresent();
        }
    }

    private static void retireVoter(EmbeddedCluster cluster, String silentId) throws Exception {
        cluster.stopNode(silentId);
        waitUntil(silentId + " is retired", () -> {
            cluster.advanceClock(Duration.ofSeconds(1));
            return cluster.listIds(Role.COORDINATOR).stream()
                    .filter(id -> !id.equals(silentId))
                    .map(cluster::getState)
                    .allMatch(state -> state.getVoterIdsCount() == 2 && state.getPreviousVoterIdsCount() == 0);
        });
    }

    private static void waitUntilReadmitted(EmbeddedCluster cluster) throws Exception {
        waitUntil(
                "no voter is retired",
                () -> cluster.catalog.getSetting("coordinators.retired").isEmpty());
    }

    /** One batch removes the former leader's uncommitted entry, and brings it the entries that add two voters. */
    @Test
    void memberWhoseLogIsTruncatedLearnsTheVotersOfTheSameBatch() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 5, 0)) {
            List<String> ids = cluster.listIds(Role.COORDINATOR);
            for (String id : ids) {
                cluster.waitUntilCoordinatorIsUp(id);
            }
            String leader = cluster.waitForLeader();
            cluster.catalog.setVoters(Stream.concat(Stream.of(leader), ids.stream())
                    .distinct()
                    .limit(3)
                    .toList());
            cluster.partitionCoordinators(List.of(leader));
            var unused = cluster.coordinatorsById.get(leader).getCatalog().putSetting("uncommitted", ByteString.EMPTY);
            waitUntil("another voter leads", () -> !cluster.waitForLeader().equals(leader));
            cluster.catalog.setVoters(ids);

            cluster.partitionCoordinators(List.of());

            long index =
                    cluster.getState(cluster.waitForLeader()).getOwnPosition().getLastEntryIndex();
            waitUntil(
                    "the former leader has caught up",
                    () -> cluster.getState(leader).getKnownPosition().getLastEntryIndex() >= index);
            assertThat(cluster.getState(leader).getVoterIdsList()).containsExactlyInAnyOrderElementsOf(ids);
        }
    }

    @Test
    void leaderThatNoWorkerReachesHandsOver() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 2)) {
            String leader = cluster.waitForLeader();
            for (String id : cluster.listIds(Role.TRUSTED_WORKER)) {
                cluster.stopNode(id);
                cluster.startNodeWithout(id, leader);
            }
            waitUntil(
                    "another coordinator leads", () -> !cluster.getState(leader).getLeader());
            cluster.waitUntilWorkersAreUp();
            assertThat(cluster.waitForLeader()).isNotEqualTo(leader);
        }
    }

    @Test
    void addsAndRetiresCoordinatorsAcrossAnOldDisk() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 0)) {
            cluster.catalog.makeDirectory("/three");
            // The new members then start from a snapshot.
            cluster.catalog.purgePath("/purged");
            List<Member> members = new ArrayList<>(cluster.transport.getConfig().members());
            members.addAll(new LoopbackLayout().createMembers(5, 0, 0, 0).subList(3, 5));
            List<String> ids = members.stream().map(Member::id).toList();
            ClusterDirectory.provision(cluster.directory.root(), members, 1, null);
            try (Transport transport = cluster.directory.openAdministratorTransport()) {
                CatalogClient catalog = new CatalogClient(transport.getCoordinator());
                assertThatThrownBy(() -> catalog.setVoters(ids)).hasMessageContaining("restart it");
                Path disk = cluster.getPath(ids.getFirst(), "catalog");
                for (String id : ids.subList(0, 3)) {
                    cluster.stopNode(id);
                }
                copyTree(disk, root.resolve("old"));
                for (String id : ids) {
                    cluster.startNode(id);
                }
                catalog.setVoters(ids);
                catalog.makeDirectory("/five");

                // The old disk names three voters.
                cluster.stopNode(ids.getFirst());
                deleteTree(disk);
                copyTree(root.resolve("old"), disk);
                cluster.startNode(ids.getFirst());
                for (String id : ids) {
                    waitUntil(
                            id + " is UP",
                            () -> EmbeddedCluster.getState(transport, id).getState() == NodeState.NODE_STATE_UP);
                }
                catalog.makeDirectory("/rolled-back");
                retireLeader(cluster, transport, members);
            }
        }
    }

    /** Retires the leader and one more member, and then stops one of the three that stay. */
    private static void retireLeader(EmbeddedCluster cluster, Transport transport, List<Member> members)
            throws Exception {
        List<Member> kept = members.reversed().stream()
                .filter(member ->
                        !EmbeddedCluster.getState(transport, member.id()).getLeader())
                .limit(3)
                .toList();
        try (Transport keptTransport =
                new Transport(new NodeConfig(cluster.directory.root(), "admin", kept, 1, null))) {
            CatalogClient catalog = new CatalogClient(keptTransport.getCoordinator());
            catalog.setVoters(kept.stream().map(Member::id).toList());
            for (Member member : members) {
                if (!kept.subList(0, 2).contains(member)) {
                    cluster.stopNode(member.id());
                }
            }
            catalog.makeDirectory("/two-of-three");
            assertThat(catalog.listStatus("/", false, false))
                    .extracting(status -> status.getEntry().getPath())
                    .containsExactly("/five", "/rolled-back", "/three", "/two-of-three");
        }
    }
}
