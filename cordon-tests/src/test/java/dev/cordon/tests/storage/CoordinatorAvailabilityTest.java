package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.provision.LoopbackLayout;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A group serves while a minority is down, cut off, unable to catch up, or being replaced. */
class CoordinatorAvailabilityTest {
    @TempDir
    Path root;

    private EmbeddedCluster cluster;
    private String leader;
    private List<String> followers;

    private void startCluster(int coordinatorCount) throws Exception {
        cluster = new EmbeddedCluster(root.resolve("cluster"), coordinatorCount, 0);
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

    @Test
    void longSilentFifthVoterCompletesAMajority() throws Exception {
        startCluster(5);
        cluster.partitionCoordinators(followers.subList(0, 1));
        waitUntilAbsenceIsRecorded(followers.getFirst());
        List.of(leader, followers.get(1)).forEach(cluster::stopNode);

        cluster.partitionCoordinators(List.of());

        cluster.catalog.renamePath("/first", "/renamed", false);
    }

    @Test
    void fourVotersRestartWithoutALongSilentFifth() throws Exception {
        startCluster(5);
        cluster.partitionCoordinators(followers.subList(0, 1));
        waitUntilAbsenceIsRecorded(followers.getFirst());
        List<String> ids = new ArrayList<>(followers.subList(1, 4));
        ids.addFirst(leader);

        ids.forEach(cluster::stopNode);
        for (String id : ids) {
            cluster.startNode(id);
        }

        cluster.catalog.renamePath("/first", "/renamed", false);
    }

    /** An administrator's change leaves the two stopped members without a vote, so both need an admission. */
    @Test
    void memberThatCannotCatchUpBlocksNoOtherAdmission() throws Exception {
        startCluster(5);
        followers.subList(0, 2).forEach(cluster::stopNode);
        assertThat(cluster.catalog.setVoters(cluster.listIds(Role.COORDINATOR))).hasSize(3);

        cluster.startCoordinatorWithoutRaft(followers.get(0));
        waitUntil("it can be admitted", () -> cluster.getState(followers.get(0)).hasFloor());
        cluster.startNode(followers.get(1));

        cluster.waitUntilCoordinatorIsUp(followers.get(1));
    }

    @Test
    void leaderThatRepeatsAFailingAdmissionStepsDownWhenItIsCutOff() throws Exception {
        startCluster(3);
        cluster.stopNode(followers.getFirst());
        cluster.waitUntilRetired(followers.getFirst());
        cluster.startCoordinatorWithoutRaft(followers.getFirst());
        waitUntil("the admission has begun", () -> cluster.getState(leader).containsMatchIndices(followers.getFirst()));

        cluster.partitionCoordinators(List.of(followers.getLast()));

        waitUntil("it has stepped down", () -> !cluster.getState(leader).getLeader());
    }

    @Test
    void leaderThatCannotProbeItsPeersHandsOver() throws Exception {
        startCluster(3);

        cluster.cutOutgoingProbes(leader);

        waitUntil(
                "a follower leads",
                () -> followers.stream().anyMatch(id -> cluster.getState(id).getLeader()));
        assertThat(cluster.catalog.findStatus("/first")).isPresent();
    }

    @Test
    void leaderThatNoGatewayReachesHandsOver() throws Exception {
        cluster = new EmbeddedCluster(
                ClusterDirectory.provisionLoopback(root.resolve("cluster"), 3, 1, 0, 0), Duration.ZERO);
        leader = cluster.waitForLeader();
        cluster.stopNode("gateway-1");

        cluster.startNodeWithout("gateway-1", leader);

        waitUntil("another coordinator leads", () -> !cluster.waitForLeader().equals(leader));
    }

    @Test
    void lostOneOfThreeIsReplacedByAddingTwoAndRetiringTwo() throws Exception {
        startCluster(3);
        String lostId = followers.getFirst();
        cluster.stopNode(lostId);
        cluster.waitUntilRetired(lostId);
        List<Member> members = new ArrayList<>(cluster.transport.getConfig().members());
        members.addAll(new LoopbackLayout().createMembers(5, 0, 0, 0).subList(3, 5));
        ClusterDirectory.provision(cluster.directory.root(), members, 1, null);
        List<String> ids = members.stream().map(Member::id).toList();
        List<String> runningIds = ids.stream().filter(id -> !id.equals(lostId)).toList();
        runningIds.subList(0, 2).forEach(cluster::stopNode);
        for (String id : runningIds) {
            cluster.startNode(id);
        }
        cluster.forgetIncarnation();

        waitUntil("the new members answer", () -> allMatch(runningIds, CoordinatorState::hasFloor));
        assertThat(cluster.catalog.setVoters(ids)).isEqualTo(runningIds);
        assertThat(cluster.catalog.setVoters(runningIds.subList(0, 3))).hasSize(3);

        List.of(runningIds.getFirst(), runningIds.getLast()).forEach(cluster::stopNode);
        cluster.catalog.renamePath("/first", "/renamed", false);
    }

    private void waitUntilAbsenceIsRecorded(String absentId) {
        List<String> ids = cluster.listIds(Role.COORDINATOR).stream()
                .filter(id -> !id.equals(absentId))
                .toList();
        waitUntil(absentId + " is absent", () -> {
            cluster.advanceClock(Duration.ofSeconds(1));
            return allMatch(ids, state -> state.getAbsentIdsList().equals(List.of(absentId)));
        });
    }

    private boolean allMatch(List<String> ids, Predicate<CoordinatorState> condition) {
        return ids.stream().map(cluster::getState).allMatch(condition);
    }
}
