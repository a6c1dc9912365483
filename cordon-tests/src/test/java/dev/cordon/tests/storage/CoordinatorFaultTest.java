package dev.cordon.tests.storage;

import static dev.cordon.bench.night.NightWorkspace.copyTree;
import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cordon.coordinator.raft.CatalogDirectory;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.node.Role;
import dev.cordon.tests.Waits;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.hadoop.util.functional.FunctionalIO;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators with damaged, old, full or stalled disks, and groups that have lost members. */
class CoordinatorFaultTest {
    @TempDir
    Path root;

    private EmbeddedCluster cluster;
    private String leader;
    private List<String> followers;

    private void startCluster(int coordinatorCount, int workerCount) throws Exception {
        cluster = new EmbeddedCluster(root.resolve("cluster"), coordinatorCount, workerCount);
        cluster.catalog.makeDirectory("/first");
        waitUntilAllAreUp();
        leader = cluster.waitForLeader();
        followers = cluster.listIds(Role.COORDINATOR).stream()
                .filter(id -> !id.equals(leader))
                .toList();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** A directory in place of the probe's file fails each write, as a full disk does. */
    @Test
    void leaderThatCannotWriteExitsWhileItsLogStillHasSpace() throws Exception {
        startCluster(3, 0);
        replaceProbeFile(leader, Files.createDirectory(root.resolve("obstacle")));
        waitUntil("the leader has failed", () -> cluster.failedIds.contains(leader));
        assertThat(cluster.failedIds).containsExactly(leader);
    }

    @Test
    void leaderWithAStalledDiskStepsDown() throws Exception {
        startCluster(3, 0);
        runDuringStall(List.of(leader), () -> {
            waitUntil(
                    "a follower leads",
                    () -> followers.stream().anyMatch(id -> cluster.getState(id).getLeader()));
            assertThat(cluster.getState(leader).getRecoveryReason()).contains("its disk has completed no write");
            cluster.catalog.makeDirectory("/second");
        });
    }

    @Test
    void leaderIsElectedAfterAStallOfEveryDisk() throws Exception {
        startCluster(3, 0);
        List<String> ids = cluster.listIds(Role.COORDINATOR);
        // Longer than an election timeout.
        runDuringStall(
                ids,
                () -> Waits.await()
                        .during(Duration.ofSeconds(4))
                        .atMost(Duration.ofMinutes(1))
                        .until(() -> ids.stream()
                                .map(cluster::getState)
                                .allMatch(state -> state.getIsDiskStalled() && !state.getLeader())));

        cluster.waitForLeader();
        cluster.catalog.makeDirectory("/second");
    }

    /** A write to a full pipe blocks, as one to a frozen disk does. */
    private void runDuringStall(List<String> ids, InvocationRaisingIOE action) throws Exception {
        Path pipe = root.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        try (RandomAccessFile access = new RandomAccessFile(pipe.toFile(), "rw");
                FileInputStream input = new FileInputStream(pipe.toFile())) {
            Thread filler = Thread.ofPlatform()
                    .daemon()
                    .start(() -> FunctionalIO.uncheckIOExceptions(() -> {
                        access.write(new byte[2 << 20]);
                        return true;
                    }));
            waitUntil("the pipe is full", () -> input.available() > 0);
            for (String id : ids) {
                replaceProbeFile(id, pipe);
            }
            try {
                action.apply();
            } finally {
                for (String id : ids) {
                    Files.delete(cluster.getPath(id, "catalog/disk-probe"));
                }
                waitUntil("the pipe is empty", () -> input.read(new byte[input.available()]) == 0 && !filler.isAlive());
            }
        }
    }

    private void replaceProbeFile(String id, Path target) throws IOException {
        Files.move(
                Files.createSymbolicLink(root.resolve("link"), target),
                cluster.getPath(id, "catalog/disk-probe"),
                StandardCopyOption.ATOMIC_MOVE);
    }

    /** No time is skipped, and the wait ends before the silence that would retire the voter anyway. */
    @Test
    void stoppedVoterIsRetiredAtOnceSoThatAnotherCanRestart() throws Exception {
        startCluster(3, 0);
        cluster.stopNode(followers.get(0));
        Waits.await()
                .atMost(Duration.ofSeconds(13))
                .until(() -> cluster.getState(followers.get(1)).getVoterIdsCount() == 2);
        cluster.stopNode(followers.get(1));
        cluster.startNode(followers.get(1));
        cluster.catalog.renamePath("/first", "/renamed", false);
    }

    @Test
    void forcedRecoveryGivesARetiredVoterItsVoteBack() throws Exception {
        startCluster(3, 0);
        String replaced = followers.get(0);
        retireVoter(replaced);
        List.of(leader, followers.get(1)).forEach(cluster::stopNode);
        deleteTree(cluster.getPath(replaced, "catalog"));
        for (String id : List.of(leader, replaced)) {
            Files.createFile(
                    Files.createDirectories(cluster.getPath(id, "catalog")).resolve("force-recovery"));
            cluster.startNode(id);
        }
        cluster.forgetIncarnation();
        assertThat(cluster.catalog.findStatus("/first")).isPresent();
    }

    @ParameterizedTest(name = "isEmpty={0}")
    @ValueSource(booleans = {false, true})
    void votersComeFromTheSnapshotAndNotFromADamagedFile(boolean isEmpty) throws Exception {
        startCluster(3, 0);
        String damaged = followers.get(1);
        retireVoter(followers.get(0));
        takeSnapshots(List.of(leader, damaged));
        List.of(leader, damaged).forEach(cluster::stopNode);
        Path file = cluster.findRaftFile(damaged, "raft-meta.conf");
        Files.writeString(
                file,
                isEmpty
                        ? ""
                        : Files.readString(file, StandardCharsets.ISO_8859_1).replace(damaged, "coordinatos-9"),
                StandardCharsets.ISO_8859_1);

        cluster.startNode(damaged);

        waitUntil(damaged + " answers", () -> cluster.getState(damaged).hasOwnPosition());
        assertThat(cluster.getState(damaged).getVoterIdsList()).containsExactlyInAnyOrder(leader, damaged);
    }

    @Test
    void leaderReplacesADamagedSnapshotThatAFollowerNeeds() throws Exception {
        startCluster(3, 0);
        takeSnapshots(cluster.listIds(Role.COORDINATOR));
        for (String id : List.of(leader, followers.get(1))) {
            LocalBlobStoreTest.flipBit(cluster.findRaftFile(id, "snapshot[._0-9]*"), 30);
        }
        cluster.stopNode(followers.get(0));
        deleteTree(cluster.getPath(followers.get(0), "catalog"));
        cluster.startNode(followers.get(0));
        Waits.await()
                .atMost(Duration.ofMinutes(2))
                .until(() -> cluster.getState(followers.get(0)).getState() == NodeState.NODE_STATE_UP);
    }

    @Test
    void twoOldDisksElectNoLeaderWhileTheLastHolderIsDown() throws Exception {
        startCluster(5, 0);
        for (String id : followers) {
            copyTree(cluster.getPath(id, "catalog"), root.resolve(id));
        }
        cluster.catalog.makeDirectory("/acknowledged");
        cluster.stopNode(leader);
        followers.forEach(cluster::stopNode);
        // To the others, a member that was rolled back looks like one that missed the change.
        for (String id : followers) {
            deleteTree(cluster.getPath(id, "catalog"));
            copyTree(root.resolve(id), cluster.getPath(id, "catalog"));
            cluster.startNode(id);
        }

        Waits.await()
                .during(Duration.ofSeconds(6))
                .atMost(Duration.ofSeconds(40))
                .until(() ->
                        followers.stream().noneMatch(id -> cluster.getState(id).hasFloor()));
    }

    /** The workers miss the change, so they and the two that return hold what a power loss before it would have left. */
    @Test
    void oldDiskElectsNoLeaderOnTheWordOfTheWorkers() throws Exception {
        startCluster(3, 2);
        List<String> workerIds = cluster.listIds(Role.TRUSTED_WORKER);
        String forgetful = followers.get(0);
        String lagging = followers.get(1);
        workerIds.forEach(cluster::stopNode);
        cluster.copyCatalog(forgetful, root.resolve("old"));
        cluster.partitionCoordinators(List.of(lagging));
        cluster.catalog.makeDirectory("/acknowledged");
        List.of(leader, forgetful, lagging).forEach(cluster::stopNode);
        cluster.partitionCoordinators(List.of());
        deleteTree(cluster.getPath(forgetful, "catalog"));
        copyTree(root.resolve("old"), cluster.getPath(forgetful, "catalog"));
        for (String id : Iterables.concat(workerIds, followers)) {
            cluster.startNode(id);
        }

        Waits.await()
                .during(Duration.ofSeconds(4))
                .atMost(Duration.ofSeconds(40))
                .until(() ->
                        followers.stream().noneMatch(id -> cluster.getState(id).hasFloor()));
        cluster.startNode(leader);
        assertThat(cluster.catalog.findStatus("/acknowledged")).isPresent();
    }

    @Test
    void coordinatorThatMissedARestoreWaitsAndSaysWhy() throws Exception {
        startCluster(3, 0);
        Path backup = Files.write(
                root.resolve("backup"), cluster.catalog.createBackup().toByteArray());
        cluster.listIds(Role.COORDINATOR).forEach(cluster::stopNode);
        for (String id : followers) {
            deleteTree(cluster.getPath(id, "catalog"));
        }
        new CatalogDirectory(cluster.directory.getNodeDirectory(followers.get(0))).restoreBackup(backup);
        for (String id : cluster.listIds(Role.COORDINATOR)) {
            cluster.startNode(id);
        }
        waitUntil(
                "every coordinator names the cause",
                () -> cluster.listIds(Role.COORDINATOR).stream()
                        .allMatch(id -> cluster.getState(id).getRecoveryReason().contains("another restore")));
    }

    @Test
    void segmentNameIsSyncedOnAMajorityBeforeTheAcknowledgement() throws Exception {
        startCluster(3, 0);
        Set<Path> syncedNames = ConcurrentHashMap.newKeySet();
        try (SyncObserver _ = new SyncObserver(root, path -> {
            if (path != null && path.endsWith("/current")) {
                Stream.of(new File(path).listFiles()).forEach(file -> syncedNames.add(file.toPath()));
            }
        })) {
            // The second record of this size does not fit into the first one's segment.
            for (int index = 0; index < 2; index++) {
                cluster.catalog.putSetting("padding", ByteString.copyFrom(new byte[900_000]));
            }
            Set<Path> names = Set.copyOf(syncedNames);
            String lastName = cluster.findRaftFile(cluster.waitForLeader(), "log_inprogress_.*")
                    .getFileName()
                    .toString();
            assertThat(names).filteredOn(name -> name.endsWith(lastName)).hasSizeGreaterThanOrEqualTo(2);
        }
    }

    @Test
    void leaderThatHalfOfTheWorkersCannotReachHandsOver() throws Exception {
        startCluster(3, 2);
        cluster.stopNode("trusted-1");
        cluster.startNodeWithout("trusted-1", leader);
        waitUntil(
                "a follower leads",
                () -> followers.stream().anyMatch(id -> cluster.getState(id).getLeader()));
        cluster.waitUntilWorkersAreUp();
    }

    /** Only one coordinator can call the worker, which reaches all three. */
    @Test
    void workerCountsOnlyForACoordinatorThatCanCallIt() throws Exception {
        startCluster(3, 1);
        for (String id : List.of(leader, followers.get(1))) {
            cluster.stopNode(id);
            cluster.startNodeWithout(id, "trusted-1");
        }
        waitUntilAllAreUp();

        waitUntil(
                "the coordinator that can call the worker leads",
                () -> cluster.getState(followers.get(0)).getLeader());
        Waits.await()
                .during(Duration.ofSeconds(2))
                .atMost(Duration.ofSeconds(20))
                .until(() -> cluster.getState(leader).getCallingWorkerCount() == 0);
    }

    @Test
    void coordinatorWithASnapshotOfTheLostHistoryWaitsAndSaysWhy() throws Exception {
        startCluster(3, 0);
        cluster.copyCatalog(leader, root.resolve("old"));
        for (int index = 0; index < 30; index++) {
            cluster.catalog.makeDirectory("/lost" + index);
        }
        takeSnapshots(List.of(leader));
        cluster.listIds(Role.COORDINATOR).forEach(cluster::stopNode);
        for (String id : followers) {
            deleteTree(cluster.getPath(id, "catalog"));
            copyTree(root.resolve("old"), cluster.getPath(id, "catalog"));
            Files.createFile(cluster.getPath(id, "catalog/force-recovery"));
            cluster.startNode(id);
        }
        cluster.forgetIncarnation();
        cluster.catalog.makeDirectory("/second");

        Files.createFile(cluster.getPath(leader, "catalog/force-recovery"));
        cluster.startNode(leader);

        waitUntil(
                "it names the cause",
                () -> cluster.getState(leader).getRecoveryReason().contains("a recovery has dropped"));
        assertThat(cluster.getState(leader).hasFloor()).isFalse();
    }

    /** The dropped log has the higher term and no snapshot, so Raft alone would elect its holder. */
    @ParameterizedTest(name = "restartsAll={0}")
    @ValueSource(booleans = {false, true})
    void coordinatorWithALogOfTheLostHistoryWaitsAndOverwritesNothing(boolean restartsAll) throws Exception {
        startCluster(3, 0);
        List<String> ids = cluster.listIds(Role.COORDINATOR);
        cluster.copyCatalog(leader, root.resolve("old"));
        for (int index = 0; index < 4; index++) {
            ids.forEach(cluster::stopNode);
            for (String id : ids) {
                cluster.startNode(id);
            }
            cluster.catalog.makeDirectory("/lost" + index);
            waitUntilAllAreUp();
        }
        ids.forEach(cluster::stopNode);
        for (String id : followers) {
            deleteTree(cluster.getPath(id, "catalog"));
            copyTree(root.resolve("old"), cluster.getPath(id, "catalog"));
            Files.createFile(cluster.getPath(id, "catalog/force-recovery"));
            cluster.startNode(id);
        }
        cluster.forgetIncarnation();
        cluster.catalog.makeDirectory("/after");

        if (restartsAll) {
            followers.forEach(cluster::stopNode);
        }
        for (String id : restartsAll ? ids : List.of(leader)) {
            cluster.startNode(id);
        }

        waitUntil(
                "it names the cause",
                () -> cluster.getState(leader).getRecoveryReason().contains("a recovery has dropped"));
        assertThat(cluster.catalog.findStatus("/after")).isPresent();
        assertThat(cluster.catalog.findStatus("/lost3")).isEmpty();
    }

    /** Writes go on during the snapshots, so that they end at different entries. A leader sends its own to a readmitted member. */
    @Test
    void readmittedCoordinatorKeepsALogThatIsLongerThanTheLeadersSnapshot() throws Exception {
        startCluster(3, 0);
        List<String> ids = cluster.listIds(Role.COORDINATOR);
        cluster.catalog.purgePath("/purged");
        for (int index = 0; ids.stream().anyMatch(id -> cluster.getState(id).getCompactedPurgeCount() == 0); index++) {
            cluster.catalog.makeDirectory("/during" + index);
        }

        for (String id : ids) {
            retireVoter(id);
            cluster.startNode(id);
            waitUntilAllAreUp();
            cluster.catalog.makeDirectory("/after-" + id);
        }

        waitUntilAllAreUp();
        assertThat(cluster.catalog.findStatus("/after-" + ids.getLast())).isPresent();
    }

    private void retireVoter(String stoppedId) {
        cluster.stopNode(stoppedId);
        cluster.waitUntilRetired(stoppedId);
    }

    /** A purge replaces the log by a snapshot. */
    private void takeSnapshots(List<String> ids) throws IOException {
        cluster.catalog.purgePath("/purged");
        waitUntil(
                "the logs are compacted",
                () -> ids.stream().allMatch(id -> cluster.getState(id).getCompactedPurgeCount() == 1));
    }

    private void waitUntilAllAreUp() throws Exception {
        for (String id : cluster.listIds(Role.COORDINATOR)) {
            cluster.waitUntilCoordinatorIsUp(id);
        }
    }
}
