package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cordon.coordinator.raft.CatalogDirectory;
import dev.cordon.local.ClusterHealth;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.CollectOrphansRequest;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.RenewLeaseRequest;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.storage.BlobClient;
import dev.cordon.storage.BlobRangeReader;
import dev.cordon.storage.InsufficientReplicasException;
import dev.cordon.storage.Lease;
import dev.cordon.storage.PurgeReceipt;
import dev.cordon.storage.StorageClient;
import dev.cordon.tests.LiveDirectories;
import dev.cordon.tests.Waits;
import dev.cordon.trusted.WorkerContext;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaRecoveryTest {
    private static final byte[] CONTENT = "canary-content".getBytes(UTF_8);
    private static final Duration SHORT_TERM = Duration.ofMinutes(4);

    @TempDir
    Path root;

    @Test
    void repairsEmptyDiskCorruptReplicaAndLostWorker() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 4)) {
            FileEntry file = cluster.writeFile("/file", CONTENT);
            String blobId = file.getBlocks(0).getBlobId();
            waitUntil(
                    "three replicas are listed",
                    () -> cluster.catalog.getBlock(blobId).getReplicasCount() == 3);
            List<String> holders = cluster.catalog.getBlock(blobId).getReplicasList();

            Path erased = cluster.getReplicaPath(holders.get(0), blobId);
            cluster.stopNode(holders.get(0));
            deleteTree(cluster.getPath(holders.get(0), "blobs"));
            cluster.startNode(holders.get(0));
            waitUntil("the empty disk is refilled", () -> Files.exists(erased));
            assertThat(erased).hasBinaryContent(CONTENT);

            Path corrupt = cluster.getReplicaPath(holders.get(1), blobId);
            Files.write(corrupt, new byte[CONTENT.length]);
            Block corruptOnly = file.getBlocks(0).toBuilder()
                    .clearReplicas()
                    .addReplicas(holders.get(1))
                    .build();
            assertThat(cluster.storage.blobs().readBlob(corruptOnly)).isEqualTo(ByteBuffer.wrap(CONTENT));
            waitUntil(
                    "the corrupt replica is replaced",
                    () -> Files.readString(corrupt).equals("canary-content"));

            cluster.stopNode(holders.get(2));
            cluster.advanceClock(Duration.ofMinutes(2));
            waitUntil(
                    "the lost worker is replaced",
                    () -> !cluster.catalog.getBlock(blobId).getReplicasList().contains(holders.get(2)));
            assertThat(cluster.catalog.listWorkers())
                    .filteredOn(worker -> worker.getWorkerId().equals(holders.get(2)))
                    .singleElement()
                    .matches(worker -> worker.getState() == NodeState.NODE_STATE_DOWN);
            cluster.startNode(holders.get(2));
            waitUntil("the surplus replica is deleted", () -> cluster.countReplicas(blobId) == 3);
        }
    }

    /** No clock advances, so the worker is never lost by its silence. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesTheBlocksOfAnUnreadableDiskWhileItsWorkerRuns(boolean isMounted) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 4)) {
            String blobId = cluster.writeFile("/file", CONTENT).getBlocks(0).getBlobId();
            waitUntil(
                    "three replicas are listed",
                    () -> cluster.catalog.getBlock(blobId).getReplicasCount() == 3);
            String holderId = cluster.catalog.getBlock(blobId).getReplicas(0);
            if (isMounted) {
                // Every read and write of a directory fails.
                for (String name : List.of("blobs/format", "blobs/disk-probe")) {
                    waitUntil(name + " is replaced", () -> {
                        Files.deleteIfExists(cluster.getPath(holderId, name));
                        return cluster.getPath(holderId, name).toFile().mkdir();
                    });
                }
            } else {
                Files.move(cluster.getPath(holderId, "blobs/data"), root.resolve("unmounted"));
            }

            waitUntil("another worker has the replica", () -> {
                List<String> holderIds = cluster.catalog.getBlock(blobId).getReplicasList();
                return holderIds.size() == 3 && !holderIds.contains(holderId);
            });
            assertThat(cluster.catalog.listWorkers())
                    .filteredOn(worker -> worker.getState() == NodeState.NODE_STATE_RECOVERING)
                    .singleElement()
                    .matches(worker -> worker.getRecoveryReason().startsWith("its disk is unreadable"));
        }
    }

    @Test
    void replacedWorkerGetsItsShareOfTheBlocks() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 4)) {
            cluster.stopNode("trusted-4");
            byte[] content = new byte[4 << 20];
            List<String> blobIds = new ArrayList<>();
            for (int index = 0; index < 24; index++) {
                blobIds.add(cluster.writeFile("/" + index, content).getBlocks(0).getBlobId());
            }

            cluster.startNode("trusted-4");

            waitUntil("each worker has three quarters of the blocks", () -> {
                Multiset<String> holderIds = HashMultiset.create();
                for (String blobId : blobIds) {
                    holderIds.addAll(cluster.catalog.getBlock(blobId).getReplicasList());
                }
                return holderIds.size() == 72 && holderIds.count("trusted-4") == 18;
            });
            for (String blobId : blobIds) {
                assertThat(cluster.catalog.getBlock(blobId).getReplicasList())
                        .allMatch(id -> Files.exists(cluster.getReplicaPath(id, blobId)));
            }
        }
    }

    /** A worker cannot repair a blob that is not published yet, so it is UP again without it. */
    @Test
    void publishesOnlyReplicasThatSurvivedSinceTheWrite() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 3)) {
            FileEntry repairable = cluster.writeBlobs("/repairable", CONTENT);
            FileEntry lost = cluster.writeBlobs("/lost", CONTENT);
            replaceDisk(cluster, "trusted-1");
            cluster.catalog.publishFiles(List.of(repairable), ExistingFileRule.EXISTING_FILE_RULE_FAIL);
            String blobId = repairable.getBlocks(0).getBlobId();
            waitUntil("the replica is copied again", () -> cluster.countReplicas(blobId) == 3);

            replaceDisk(cluster, "trusted-2");
            assertThatThrownBy(
                            () -> cluster.catalog.publishFiles(List.of(lost), ExistingFileRule.EXISTING_FILE_RULE_FAIL))
                    .hasMessageContaining("has 1 replicas; at least 2 are required");
        }
    }

    @Test
    void countsNoSilentWorkerAmongTheTwoCopies() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 3)) {
            FileEntry confirmed = cluster.writeBlobs("/confirmed", CONTENT);
            FileEntry unconfirmed = cluster.writeBlobs("/unconfirmed", CONTENT);
            cluster.stopNode("trusted-1");
            cluster.catalog.publishFiles(List.of(confirmed), ExistingFileRule.EXISTING_FILE_RULE_FAIL);

            replaceDisk(cluster, "trusted-2");
            assertThatThrownBy(() -> cluster.catalog.publishFiles(
                            List.of(unconfirmed), ExistingFileRule.EXISTING_FILE_RULE_FAIL))
                    .hasMessageContaining("has 1 replicas; at least 2 are required");
        }
    }

    @Test
    void restartedWorkerConfirmsAPurgeThroughAChannelThatHadFailed() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 3)) {
            cluster.writeFile("/file", CONTENT);
            cluster.stopNode("trusted-1");
            cluster.catalog.purgePath("/file");
            assertThat(PurgeReceipt.collectConfirmations(cluster.transport).pendingNodeIds())
                    .containsExactly("trusted-1");

            cluster.startNode("trusted-1");
            assertThat(PurgeReceipt.collectConfirmations(cluster.transport).pendingNodeIds())
                    .isEmpty();
        }
    }

    private static void replaceDisk(EmbeddedCluster cluster, String workerId) throws Exception {
        cluster.stopNode(workerId);
        assertThat(ClusterHealth.probe(cluster.transport).getState(workerId)).isEqualTo(NodeState.NODE_STATE_DOWN);
        deleteTree(cluster.getPath(workerId, "blobs"));
        cluster.startNode(workerId);
        waitUntil(
                workerId + " is UP",
                () -> ClusterHealth.probe(cluster.transport).getState(workerId) == NodeState.NODE_STATE_UP);
    }

    @Test
    void readsRangesOfRemoteBlobsAlsoWhenTheFirstReplicaIsDown() throws Exception {
        byte[] content = new byte[3 << 20];
        Random random = new Random(1);
        random.nextBytes(content);
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 3)) {
            Block block = cluster.writeFile("/file", content).getBlocks(0);
            for (int round = 0; round < 2; round++) {
                BlobRangeReader reader = new BlobRangeReader(cluster.storage.blobs(), block);
                for (int index = 0, offset = 0; index < 100; index++) {
                    int length = random.nextInt(Math.min(40_000, content.length - offset + 1));
                    assertThat(reader.readRange(offset, length)).isEqualTo(ByteBuffer.wrap(content, offset, length));
                    offset = random.nextBoolean() ? offset + length : random.nextInt(content.length);
                }
                if (round == 0) {
                    cluster.stopNode(block.getReplicas(0));
                }
            }
        }
    }

    @Test
    void acknowledgesNoWriteWithFewerThanTwoCopies() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 3)) {
            cluster.stopNode("trusted-3");
            FileEntry file = cluster.writeFile("/file", CONTENT);
            assertThat(file.getBlocks(0).getReplicasList()).containsExactlyInAnyOrder("trusted-1", "trusted-2");

            // Without this directory every write to the disk fails, as on a full one.
            deleteTree(cluster.getPath("trusted-2", "blobs/incoming"));
            assertThatThrownBy(() -> cluster.writeFile("/other", CONTENT))
                    .isInstanceOf(InsufficientReplicasException.class)
                    .hasMessageContainingAll("Only 1 of the required 2", "trusted-2: RESOURCE_EXHAUSTED");
            assertThat(cluster.catalog.findStatus("/other")).isEmpty();

            cluster.startNode("trusted-3");
            String blobId = file.getBlocks(0).getBlobId();
            waitUntil(
                    "the third replica is added",
                    () -> cluster.catalog.getBlock(blobId).getReplicasCount() == 3);
            cluster.stopNode("trusted-1");
            cluster.stopNode("trusted-2");
            assertThat(cluster.readFile(file))
                    .as("a read with the stale replica list")
                    .isEqualTo(CONTENT);
            cluster.stopNode("trusted-3");
            assertThatThrownBy(() -> cluster.readFile(file)).isInstanceOf(ClusterUnavailableException.class);
        }
    }

    @Test
    void driverWaitsForASecondWorker() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            cluster.stopNode("trusted-2");
            BlobClient blobs = StorageClient.createForDrivers(cluster.transport).blobs();
            FutureTask<Block> write = new FutureTask<>(() -> blobs.writeBlob(ByteBuffer.wrap(CONTENT)));
            Thread.ofPlatform().daemon().start(write);
            for (int index = 0; index < 2; index++) {
                assertThatThrownBy(() -> cluster.writeFile("/file", CONTENT))
                        .isInstanceOf(InsufficientReplicasException.class);
            }
            assertThat(write).isNotDone();

            cluster.startNode("trusted-2");
            assertThat(write.get().getReplicasList()).hasSize(2);
        }
    }

    @Test
    void driverWaitsForAReplicaAndChangesNothingAfterALostOne() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            Block block = cluster.writeFile("/file", CONTENT).getBlocks(0);
            List<String> workerIds = cluster.listIds(Role.TRUSTED_WORKER);
            workerIds.forEach(cluster::stopNode);
            StorageClient shared = StorageClient.createForDrivers(cluster.transport);
            StorageClient driver = shared.createFailStopView();
            FutureTask<ByteBuffer> read = new FutureTask<>(() -> driver.blobs().readBlob(block));
            Thread.ofPlatform().daemon().start(read);
            for (int index = 0; index < 2; index++) {
                assertThatThrownBy(() -> cluster.storage.blobs().readBlob(block))
                        .isInstanceOf(ClusterUnavailableException.class);
            }
            for (String id : workerIds) {
                cluster.startNode(id);
            }
            assertThat(read.get()).isEqualTo(ByteBuffer.wrap(CONTENT));

            for (String id : workerIds) {
                cluster.stopNode(id);
                Files.delete(cluster.getReplicaPath(id, block.getBlobId()));
            }
            for (String id : workerIds) {
                cluster.startNode(id);
            }
            assertThatThrownBy(() -> driver.blobs().readBlob(block)).isInstanceOf(ClusterUnavailableException.class);
            assertThatThrownBy(() -> driver.catalog().deletePath("/file", false))
                    .isInstanceOf(ClusterUnavailableException.class);
            shared.catalog().deletePath("/file", false);
        }
    }

    @Test
    void collectsOnlyBlobsThatCanNoLongerBePublishedOrRead() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            FileEntry replaced = cluster.writeFile("/file", CONTENT);
            FileEntry current = cluster.writeFile("/file", new byte[] {1});
            FileEntry unpublished = cluster.writeBlobs("/unpublished", CONTENT);
            assertThat(collectOrphans(cluster)).isZero();
            assertThat(cluster.readFile(replaced)).isEqualTo(CONTENT);

            cluster.advanceClock(Duration.ofMillis(2 * Lease.GRACE_MILLIS));
            waitUntil("the old and the unpublished blob are deleted", () -> {
                collectOrphans(cluster);
                return cluster.countReplicas(replaced.getBlocks(0).getBlobId())
                                + cluster.countReplicas(unpublished.getBlocks(0).getBlobId())
                        == 0;
            });
            assertThat(cluster.countReplicas(current.getBlocks(0).getBlobId())).isEqualTo(2);
            assertThatThrownBy(() -> cluster.catalog.publishFiles(
                            List.of(unpublished), ExistingFileRule.EXISTING_FILE_RULE_FAIL))
                    .hasMessageContaining("lease expired");
        }
    }

    @Test
    void collectsAlthoughNoLeaderLastsFiveMinutesButNotWhatALeaseHolds() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            String deletedId =
                    cluster.writeFile("/deleted", CONTENT).getBlocks(0).getBlobId();
            FileEntry leased = cluster.writeFile("/leased", CONTENT);
            cluster.catalog.deletePath("/deleted", false);
            for (int termIndex = 0; termIndex < 3; termIndex++) {
                runShortTerm(cluster);
            }
            waitUntil("the deleted version is collected", () -> {
                collectOrphans(cluster);
                return cluster.countReplicas(deletedId) == 0;
            });

            cluster.catalog.deletePath("/leased", false);
            for (int termIndex = 0; termIndex < 3; termIndex++) {
                RenewLeaseRequest request = RenewLeaseRequest.newBuilder()
                        .setClientId("reader")
                        .setAgeMillis(SHORT_TERM.toMillis() * termIndex)
                        .build();
                cluster.transport
                        .getCoordinator()
                        .call(channel ->
                                CatalogServiceGrpc.newBlockingStub(channel).renewLease(request));
                runShortTerm(cluster);
            }
            Waits.await().during(Duration.ofSeconds(1)).until(() -> collectOrphans(cluster) == 0);
            assertThat(cluster.readFile(leased)).isEqualTo(CONTENT);
        }
    }

    private static void runShortTerm(EmbeddedCluster cluster) throws IOException {
        cluster.advanceClock(SHORT_TERM);
        // The next leader's clock starts at the latest record.
        cluster.catalog.makeDirectory("/directory");
        cluster.stopNode("coordinator-1");
        cluster.startNode("coordinator-1");
        cluster.catalog.listWorkers();
    }

    /** The search for later labels erases its indexes in such an action. */
    @Test
    void workerErasesWhatItDerivedFromDeletedBlobsBeforeItConfirms() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            String blobId =
                    cluster.writeFile("/data/file", CONTENT).getBlocks(0).getBlobId();
            WorkerContext worker = Objects.requireNonNull(cluster.workersById.get("trusted-1"));
            AtomicBoolean hasBlobDuringCall = new AtomicBoolean(true);
            worker.addReconciliationAction(() -> {
                // A periodic reconciliation serves no RPC.
                if (!Context.current().equals(Context.ROOT)) {
                    hasBlobDuringCall.set(worker.getBlobStore().hasBlob(blobId));
                }
            });

            cluster.catalog.purgePath("/data");

            assertThat(PurgeReceipt.collectConfirmations(cluster.transport).confirmedNodeIds())
                    .contains("trusted-1");
            assertThat(hasBlobDuringCall).isFalse();
        }
    }

    @Test
    void purgeLeavesNoTraceAlsoOnNodesThatWereDown() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 3, 3)) {
            cluster.writeFile("/data/canary-name", CONTENT);
            cluster.writeFile("/data/canary-name", CONTENT);
            cluster.catalog.deletePath("/data/canary-name", false);
            FileEntry kept = cluster.writeFile("/kept", new byte[] {1});
            String leader = cluster.waitForLeader();
            String follower = leader.equals("coordinator-1") ? "coordinator-2" : "coordinator-1";
            waitUntil(
                    "every node holds a canary",
                    () -> listFilesWithCanary().stream()
                                    .map(file -> root.relativize(file).getName(1))
                                    .distinct()
                                    .count()
                            == 6);
            cluster.stopNode("trusted-3");
            cluster.stopNode(follower);

            assertThat(cluster.catalog.purgePath("/data").getFileCount()).isEqualTo(2);
            PurgeReceipt receipt = PurgeReceipt.collectConfirmations(cluster.transport);
            assertThat(receipt.confirmedNodeIds()).hasSize(4).contains(leader, "trusted-1", "trusted-2");
            assertThat(receipt.pendingNodeIds()).containsExactly(follower, "trusted-3");
            assertThat(listFilesWithCanary()).noneMatch(file -> file.startsWith(cluster.getPath("trusted-1", "")));
            assertThat(listFilesWithCanary()).noneMatch(file -> file.startsWith(cluster.getPath(leader, "")));

            cluster.startNode("trusted-3");
            cluster.startNode(follower);
            waitUntil("no file holds a canary", () -> listFilesWithCanary().isEmpty());
            assertThat(cluster.readFile(kept)).containsExactly(1);
        }
    }

    @Test
    void workersKeepTheirBlobsUntilALostCatalogIsRestored(@TempDir Path backups) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 3, 2)) {
            FileEntry file = cluster.writeFile("/file", CONTENT);
            Path backup = Files.write(
                    backups.resolve("backup"), cluster.catalog.createBackup().toByteArray());

            replaceCatalog(cluster, null);
            assertThat(cluster.catalog.findStatus("/file")).isEmpty();
            assertThatThrownBy(() -> collectOrphans(cluster))
                    .isInstanceOf(StatusRuntimeException.class)
                    .hasMessageContaining("belongs to another catalog");
            // A worker accepts a caller that has not reached a leader, and is then refused by the leader itself.
            cluster.forgetIncarnation();
            assertThatThrownBy(() -> collectOrphans(cluster))
                    .hasMessageContaining("The catalog was restored, recovered or replaced");

            replaceCatalog(cluster, backup);
            assertThat(cluster.catalog.getFile("/file")).isEqualTo(file);
            assertThat(cluster.readFile(file)).isEqualTo(CONTENT);
            assertThat(cluster.writeFile("/next", CONTENT).getVersion()).isGreaterThan(file.getVersion());
        }
    }

    /** A directory in place of the temporary file keeps each worker from recording the new incarnation. */
    @Test
    void firstCallsAfterARestoreWaitForWorkersThatHaveYetToFollowIt(@TempDir Path backups) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            FileEntry file = cluster.writeFile("/file", CONTENT);
            Path backup = Files.write(
                    backups.resolve("backup"), cluster.catalog.createBackup().toByteArray());
            List<File> obstacles = new ArrayList<>();
            for (String id : cluster.listIds(Role.TRUSTED_WORKER)) {
                obstacles.add(Files.createDirectory(cluster.getPath(id, "incarnation.tmp"))
                        .toFile());
                obstacles.add(Files.createFile(cluster.getPath(id, "incarnation.tmp/file"))
                        .toFile());
            }
            replaceCatalog(cluster, backup);
            assertThat(cluster.catalog.getFile("/file")).isEqualTo(file);

            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS)
                    .execute(() -> obstacles.reversed().forEach(File::delete));
            assertThat(cluster.readFile(cluster.writeFile("/next", CONTENT))).isEqualTo(CONTENT);
        }
    }

    private static void replaceCatalog(EmbeddedCluster cluster, Path backup) throws IOException {
        List<String> coordinators = cluster.listIds(Role.COORDINATOR);
        for (String id : coordinators) {
            cluster.stopNode(id);
            deleteTree(cluster.getPath(id, "catalog"));
            if (backup == null) {
                Files.writeString(cluster.getPath(id, NodeConfig.FORMAT_FILE), "");
            }
        }
        if (backup != null) {
            new CatalogDirectory(cluster.directory.getNodeDirectory(coordinators.getLast())).restoreBackup(backup);
        }
        cluster.forgetIncarnation();
        for (String id : coordinators) {
            cluster.startNode(id);
        }
    }

    private static long collectOrphans(EmbeddedCluster cluster) {
        return cluster.listIds(Role.TRUSTED_WORKER).stream()
                .mapToLong(id -> BlobServiceGrpc.newBlockingStub(cluster.transport.getChannel(id))
                        .collectOrphans(CollectOrphansRequest.getDefaultInstance())
                        .getDeletedBlobCount())
                .sum();
    }

    private List<Path> listFilesWithCanary() throws IOException {
        try {
            return LiveDirectories.listFiles(root).stream()
                    .filter(ReplicaRecoveryTest::containsCanary)
                    .toList();
        } catch (UncheckedIOException e) {
            if (!(e.getCause() instanceof NoSuchFileException)) {
                throw e;
            }
            // The file may have been renamed, so only a new listing is complete.
            return listFilesWithCanary();
        }
    }

    private static boolean containsCanary(Path file) {
        try {
            // The access audit log keeps the paths of purged files, but never their content.
            String canary = file.getParent().endsWith("audit") ? "canary-content" : "canary-";
            return Files.readString(file, ISO_8859_1).contains(canary);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
