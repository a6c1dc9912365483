package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.coordinator.ClusterCatalog;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.MembershipServiceGrpc;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.Voters;
import dev.cordon.protocol.node.Role;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real Ratis members under seeded sequences of partitions, restarts, old disks, snapshots and changes of the voters. Every
 * member is asked to write during each fault. {@code -Dcordon.seed=N -Dcordon.rounds=N} is the long form. The seed fixes the
 * choices, but not the timing.
 */
class RaftGroupFaultTest {
    private static final long SEED = Long.getLong("cordon.seed", 2);
    private static final int ROUND_COUNT = Integer.getInteger("cordon.rounds", 4);
    private static final int FAULTS_PER_ROUND = 2;
    private static final int WRITE_COUNT = 10;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
    /** More than an election and the retirement of a voter take on an idle machine. */
    private static final int MAXIMUM_WRITE_COUNT = 80;

    @TempDir
    Path root;

    private final Random random = new Random(SEED);
    private final List<String> events = new ArrayList<>();
    private final Map<String, String> writerIdsByName = new ConcurrentHashMap<>();
    private EmbeddedCluster cluster;
    private List<String> ids;
    private int writeCount;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest(name = "memberCount={0}")
    @ValueSource(ints = {3, 5})
    void membersAgreeOnTheVotersAndKeepEveryAcknowledgedWrite(int memberCount) throws Exception {
        cluster = new EmbeddedCluster(root.resolve("cluster"), memberCount, 0);
        ids = cluster.listIds(Role.COORDINATOR);
        waitUntilAllAreUp();
        for (String id : ids) {
            cluster.copyCatalog(id, root.resolve(id));
        }
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int index = 0; index < FAULTS_PER_ROUND; index++) {
                injectFault(index == 0);
            }
            events.add("heal");
            cluster.partitionCoordinators(List.of());
            waitUntil(
                    "a write is acknowledged",
                    () -> !writeUntilAcknowledged(ids).isEmpty());
            checkQuorumsIntersect();
            waitUntil("every member votes", () -> setVoters(ids, ids));
            waitUntilAllAreUp();
            checkWrites();
        }
        assertThat(cluster.failedIds).as("members that exited after %s", events).isEmpty();
    }

    /** @param areAllUp whether no member is still catching up, so that one may lose its disk */
    private void injectFault(boolean areAllUp) throws Exception {
        List<String> shuffledIds = new ArrayList<>(ids);
        Collections.shuffle(shuffledIds, random);
        // The previous partition may have left no majority of the voters.
        String leaderId = Collections.max(
                ids, Comparator.comparingLong(id -> cluster.getState(id).getLeadingTerm()));
        shuffledIds.remove(leaderId);
        String followerId = shuffledIds.getFirst();
        int choice = random.nextInt(8);
        boolean isLong = random.nextBoolean();
        switch (choice) {
            case 0, 1, 2 -> partition(List.of(leaderId), isLong && choice == 0);
            case 3, 4, 5 -> partition(shuffledIds.subList(0, ids.size() / 2), isLong || choice != 3);
            case 6 -> restartMember(isLong ? leaderId : followerId, areAllUp);
            default -> {
                events.add("snapshot");
                cluster.partitionCoordinators(List.of());
                cluster.catalog.purgePath("/purged");
            }
        }
    }

    /** During a long partition the leader may retire the minority, and otherwise an administrator replaces the voters. */
    private void partition(List<String> minorityIds, boolean isLong) throws Exception {
        events.add((isLong ? "long partition of " : "partition of ") + minorityIds);
        List<String> majorityIds =
                ids.stream().filter(id -> !minorityIds.contains(id)).toList();
        cluster.partitionCoordinators(minorityIds);
        writeUntilAcknowledged(majorityIds);
        if (isLong) {
            cluster.advanceClock(Duration.ofSeconds(25));
            writeUntilAcknowledged(majorityIds);
        }
        List<String> voterIds = isLong ? majorityIds : ids;
        if (voterIds.size() >= 3) {
            setVoters(majorityIds, voterIds);
        }
    }

    private void restartMember(String id, boolean usesOldDisk) throws Exception {
        events.add((usesOldDisk ? "old disk of " : "restart of ") + id);
        cluster.partitionCoordinators(List.of());
        cluster.stopNode(id);
        if (usesOldDisk) {
            deleteTree(cluster.getPath(id, "catalog"));
            NightWorkspace.copyTree(root.resolve(id), cluster.getPath(id, "catalog"));
        }
        cluster.startNode(id);
        writeUntilAcknowledged(ids);
    }

    /** Returns whether a leader among {@code callableIds} has made the change. */
    private boolean setVoters(List<String> callableIds, List<String> voterIds) {
        try {
            for (String id : callableIds) {
                if (cluster.getState(id).getLeader()) {
                    MembershipServiceGrpc.newBlockingStub(cluster.transport.getChannel(id))
                            .withDeadlineAfter(Duration.ofSeconds(5))
                            .setVoters(Voters.newBuilder()
                                    .addAllCoordinatorIds(voterIds)
                                    .build());
                    return true;
                }
            }
        } catch (StatusRuntimeException e) {
            events.add("unchanged voters (" + e.getStatus().getCode() + ")");
        }
        return false;
    }

    /** Asks every member to write, until {@code writerIds} have acknowledged enough. Returns the members that acknowledged. */
    private Set<String> writeUntilAcknowledged(Collection<String> writerIds) throws InterruptedException {
        List<String> acknowledgingIds = Collections.synchronizedList(new ArrayList<>());
        for (int index = 0;
                index < MAXIMUM_WRITE_COUNT
                        && List.copyOf(acknowledgingIds).stream()
                                        .filter(writerIds::contains)
                                        .count()
                                < WRITE_COUNT;
                index++) {
            for (String id : ids) {
                String name = "write-" + writeCount++;
                var unused = getCatalog(id)
                        .putSetting(name, ByteString.copyFromUtf8(id))
                        .thenRun(() -> {
                            writerIdsByName.put(name, id);
                            acknowledgingIds.add(id);
                        });
            }
            Thread.sleep(WRITE_INTERVAL);
        }
        return Set.copyOf(List.copyOf(acknowledgingIds));
    }

    /** Separates any two groups that each have a majority of their own voters, and fails if both acknowledge writes. */
    private void checkQuorumsIntersect() throws Exception {
        // A member that lags may know of no later voters, and cannot be elected.
        List<String> currentIds = waitUntilVotersAreCurrent();
        Map<String, CoordinatorState> states = ids.stream().collect(Collectors.toMap(id -> id, cluster::getState));
        for (Set<String> side : Sets.powerSet(Set.copyOf(ids))) {
            Set<String> otherSide = Sets.difference(Set.copyOf(ids), side);
            if (side.stream().anyMatch(id -> states.get(id).getLeader() && hasMajority(side, states.get(id)))
                    && currentIds.stream()
                            .anyMatch(id -> otherSide.contains(id) && hasMajority(otherSide, states.get(id)))) {
                events.add("partition of " + otherSide);
                cluster.partitionCoordinators(otherSide);
                writeUntilAcknowledged(otherSide);
                Set<String> writerIds = writeUntilAcknowledged(otherSide);
                cluster.partitionCoordinators(List.of());
                assertThat(Collections.disjoint(writerIds, side) || Collections.disjoint(writerIds, otherSide))
                        .as("whether only one side has a leader; %s acknowledged writes after %s", writerIds, events)
                        .isTrue();
                return;
            }
        }
    }

    /** Returns the leader's voters, once their logs equal its own. */
    private List<String> waitUntilVotersAreCurrent() {
        List<String> voterIds = new ArrayList<>();
        waitUntil("every voter has the leader's log after " + events, () -> {
            CoordinatorState leader = cluster.getState(cluster.waitForLeader());
            return leader.getLeader()
                    && leader.getVoterIdsList().stream()
                            .allMatch(
                                    id -> cluster.getState(id).getOwnPosition().equals(leader.getOwnPosition()))
                    && voterIds.addAll(leader.getVoterIdsList());
        });
        return voterIds;
    }

    private static boolean hasMajority(Set<String> side, CoordinatorState state) {
        return state.getPreviousVoterIdsCount() == 0
                && state.getVoterIdsList().stream().filter(side::contains).count() > state.getVoterIdsCount() / 2;
    }

    private void checkWrites() throws Exception {
        Map<String, String> expected = Map.copyOf(writerIdsByName);
        ClusterCatalog leader = getCatalog(cluster.waitForLeader());
        assertThat(expected).isNotEmpty();
        assertThat(expected.keySet())
                .filteredOn(name -> !leader.getLocalSetting(name).toStringUtf8().equals(expected.get(name)))
                .as("lost writes after %s", events)
                .isEmpty();
    }

    private void waitUntilAllAreUp() {
        waitUntil(
                "every member is UP and names every voter after " + events,
                () -> ids.stream()
                        .map(cluster::getState)
                        .allMatch(state ->
                                state.getState() == NodeState.NODE_STATE_UP && state.getVoterIdsCount() == ids.size()));
    }

    private ClusterCatalog getCatalog(String id) {
        return cluster.coordinatorsById.get(id).getCatalog();
    }
}
