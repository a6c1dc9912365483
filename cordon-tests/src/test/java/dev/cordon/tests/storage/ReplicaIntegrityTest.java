package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.client.driver.Driver;
import dev.cordon.client.driver.JobJar;
import dev.cordon.client.submit.ClusterRunner;
import dev.cordon.client.submit.JobListener;
import dev.cordon.client.submit.RunOptions;
import dev.cordon.coordinator.server.CoordinatorMain;
import dev.cordon.local.ClusterHealth;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.blob.WriteBlobRequest;
import dev.cordon.protocol.blob.WriteBlobResponse;
import dev.cordon.protocol.catalog.BlobIds;
import dev.cordon.protocol.catalog.Blocks;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.ReplicaCounts;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.Placement;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.StreamReceiver;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.storage.AssignedBlockCache;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.ResponseStreams;
import dev.cordon.storage.StorageClient;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.Waits;
import dev.cordon.tests.wiring.jobs.NumberJobs;
import io.grpc.stub.StreamObserver;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas that are damaged, missing or elsewhere than the catalog says. */
class ReplicaIntegrityTest {
    private static final byte[] CONTENT = "1\n2\n".getBytes(UTF_8);

    @TempDir
    Path root;

    @Test
    void jobReadsAnIntactReplicaAndUploadsALostJarAgain() throws Exception {
        Path jar = TestJars.writeJar(root.resolve("job.jar"), NumberJobs.class);
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            String blobId = cluster.writeFile("/input", CONTENT).getBlocks(0).getBlobId();
            assertThat(runSum(cluster, jar, "/first")).isEqualTo("all\t3\n");
            String jarBlobId = cluster.catalog
                    .listFiles("/.cordon/jars")
                    .getFirst()
                    .getBlocks(0)
                    .getBlobId();
            for (String workerId : cluster.listIds(Role.TRUSTED_WORKER)) {
                Files.delete(cluster.getReplicaPath(workerId, jarBlobId));
            }
            for (String workerId : cluster.listIds(Role.TRUSTED_WORKER)) {
                Path replica = cluster.getReplicaPath(workerId, blobId);
                LocalBlobStoreTest.flipBit(replica, 0);
                assertThat(runSum(cluster, jar, "/" + workerId)).isEqualTo("all\t3\n");
                if (!Arrays.equals(Files.readAllBytes(replica), CONTENT)) {
                    Files.write(replica, CONTENT);
                }
            }
            assertThat(cluster.catalog
                            .listFiles("/.cordon/jars")
                            .getFirst()
                            .getBlocks(0)
                            .getBlobId())
                    .isNotEqualTo(jarBlobId);
        }
    }

    static String runSum(EmbeddedCluster cluster, Path jarFile, String outputPath) throws Exception {
        RunOptions options = new RunOptions(
                RunOptions.Mode.RUN,
                Placement.PLACEMENT_TRUSTED,
                RunOptions.createRunId(),
                Duration.ZERO,
                false,
                0,
                false);
        try (JobJar jar = new JobJar(jarFile)) {
            Driver driver =
                    new Driver("sum", jar, NumberJobs.class.getName(), List.of("sum", "0", "/input", outputPath), 0);
            assertThat(new ClusterRunner(cluster.transport, options, new JobListener() {})
                            .run(driver)
                            .isSuccess())
                    .isTrue();
        }
        return new String(cluster.readFile(cluster.catalog.getFile(outputPath + "/part-r-00000")), UTF_8);
    }

    @Test
    void checkCountsOnlyReplicasThatAreReadBack() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            String damagedId =
                    cluster.writeFile("/damaged", CONTENT).getBlocks(0).getBlobId();
            String lostId = cluster.writeFile("/lost", CONTENT).getBlocks(0).getBlobId();
            cluster.writeFile("/intact", CONTENT);
            assertThat(cluster.verifyReplicas().getUnderReplicatedCount()).isZero();

            // Without this directory every repair on the disk fails, as on a full one.
            deleteTree(cluster.getPath("trusted-1", "blobs/incoming"));
            LocalBlobStoreTest.flipBit(cluster.getReplicaPath("trusted-1", damagedId), 0);
            Files.delete(cluster.getReplicaPath("trusted-1", lostId));
            Files.delete(cluster.getReplicaPath("trusted-2", lostId));

            assertThat(cluster.verifyReplicas())
                    .isEqualTo(ReplicaCounts.newBuilder()
                            .setBlockCount(3)
                            .setUnderReplicatedCount(2)
                            .setUnavailableCount(1)
                            .setStoredBytes(3L * CONTENT.length)
                            .build());
        }
    }

    @Test
    void damagedReplicaConfirmsNoPublicationAndIsRepairedBeforeItsWorkerIsUp() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            Path published = cluster.getReplicaPath(
                    "trusted-1",
                    cluster.writeFile("/published", CONTENT).getBlocks(0).getBlobId());
            FileEntry truncated = cluster.writeBlobs("/truncated", CONTENT);
            FileEntry changed = cluster.writeBlobs("/changed", CONTENT);
            cluster.stopNode("trusted-1");
            Files.write(published, new byte[0]);
            Files.write(
                    cluster.getReplicaPath("trusted-1", truncated.getBlocks(0).getBlobId()), new byte[0]);
            LocalBlobStoreTest.flipBit(
                    cluster.getReplicaPath("trusted-1", changed.getBlocks(0).getBlobId()), 0);
            startWorker(cluster, "trusted-1");

            assertThat(published).hasBinaryContent(CONTENT);
            for (FileEntry file : List.of(truncated, changed)) {
                assertThatThrownBy(() ->
                                cluster.catalog.publishFiles(List.of(file), ExistingFileRule.EXISTING_FILE_RULE_FAIL))
                        .hasMessageContaining("has 1 replicas");
            }
            FileEntry merged = changed.toBuilder()
                    .setPath(DictionaryPaths.formatMergedPath("1", "0"))
                    .build();
            assertThatThrownBy(() -> cluster.catalog.commitDictionaryMerge(List.of(), merged))
                    .hasMessageContaining("has 1 replicas");
        }
    }

    @Test
    void stagedBlocksAreConfirmedAgainAtTheirPublication() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            FileEntry kept = cluster.writeBlobs("/kept", CONTENT);
            FileEntry lost = cluster.writeBlobs("/lost", CONTENT);
            cluster.catalog.publishFiles(Publish.newBuilder()
                    .setStages(true)
                    .addFiles(kept)
                    .addFiles(lost)
                    .build());
            for (String workerId : cluster.listIds(Role.TRUSTED_WORKER)) {
                Files.delete(cluster.getReplicaPath(workerId, lost.getBlocks(0).getBlobId()));
            }

            cluster.catalog.publishFiles(List.of(kept), ExistingFileRule.EXISTING_FILE_RULE_FAIL);
            assertThatThrownBy(
                            () -> cluster.catalog.publishFiles(List.of(lost), ExistingFileRule.EXISTING_FILE_RULE_FAIL))
                    .hasMessageContaining("write it again");
        }
    }

    /** The publication is delayed by a worker that answers late. Its other worker must learn of the block all the same. */
    @Test
    void listingWaitsForAPublicationThatHasAskedTheWorker() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            FileEntry file = cluster.writeBlobs("/file", CONTENT);
            CountDownLatch asked = new CountDownLatch(1);
            cluster.stopNode("trusted-2");
            try (Transport slowWorker = cluster.directory.openNodeTransport("trusted-2");
                    Transport worker = cluster.directory.openNodeTransport("trusted-1")) {
                AssignedBlockCache assignment = new AssignedBlockCache();
                assertThat(worker.getCoordinator().<Collection<Block>>call(assignment::listBlocks))
                        .isEmpty();
                slowWorker.startServer(List.of(GuardedService.allow(
                        new BlobServiceGrpc.BlobServiceImplBase() {
                            @Override
                            public void findMissingReplicas(Blocks request, StreamObserver<BlobIds> response) {
                                asked.countDown();
                                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(700));
                                ResponseStreams.sendMessages(
                                        List.of(BlobIds.getDefaultInstance()).iterator(), response);
                            }
                        },
                        Role.COORDINATOR)));
                FutureTask<?> publication = new FutureTask<>(
                        () -> cluster.catalog.publishFiles(List.of(file), ExistingFileRule.EXISTING_FILE_RULE_FAIL));
                Thread.ofPlatform().daemon().start(publication);
                asked.await();

                assertThat(worker.getCoordinator().<Collection<Block>>call(assignment::listBlocks))
                        .extracting(Block::getBlobId)
                        .containsExactly(file.getBlocks(0).getBlobId());
                publication.get();
            }
        }
    }

    /** As after a restore, when repair has moved the replicas since the backup. */
    @Test
    void unlistedCopyIsKeptAndListedWhenTheListedWorkersLackTheBlock() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 4)) {
            Block block = writeThreeReplicas(cluster, "/file");
            String unlistedId = cluster.listIds(Role.TRUSTED_WORKER).stream()
                    .filter(id -> !block.getReplicasList().contains(id))
                    .findFirst()
                    .orElseThrow();
            cluster.stopNode(unlistedId);
            Files.write(cluster.getReplicaPath(unlistedId, block.getBlobId()), CONTENT);
            for (String workerId : block.getReplicasList()) {
                Files.delete(cluster.getReplicaPath(workerId, block.getBlobId()));
            }
            startWorker(cluster, unlistedId);

            assertThat(cluster.readFile(cluster.catalog.getFile("/file"))).isEqualTo(CONTENT);
            EmbeddedCluster.waitUntil(
                    "the block has three replicas",
                    () -> cluster.verifyReplicas().getUnderReplicatedCount() == 0);
        }
    }

    /** One of five workers cannot write. It is listed for some blocks, and is the first choice for some of a lost worker's. */
    @Test
    void repairPassesOverAWorkerThatCannotStore() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 5)) {
            List<Block> blocks = new ArrayList<>();
            for (int index = 0; index < 40; index++) {
                blocks.add(writeThreeReplicas(cluster, "/file-" + index));
            }
            deleteTree(cluster.getPath("trusted-1", "blobs/incoming"));
            for (Block block : blocks) {
                Files.deleteIfExists(cluster.getReplicaPath("trusted-1", block.getBlobId()));
            }
            cluster.stopNode("trusted-2");
            cluster.advanceClock(Duration.ofMinutes(2));

            Waits.await()
                    .atMost(Duration.ofMinutes(2))
                    .pollInterval(Duration.ofMillis(500))
                    .until(() -> blocks.stream()
                            .allMatch(block -> Stream.of("trusted-3", "trusted-4", "trusted-5")
                                    .allMatch(id -> Files.exists(cluster.getReplicaPath(id, block.getBlobId())))));
        }
    }

    @ParameterizedTest
    @CsvSource({"blobs/catalog_id, 0", "blobs/catalog_id, 35", "blobs/format, 0"})
    void workerRepairsItsOwnFiles(String path, int offset) throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root, 1, 2)) {
            Path file = cluster.getPath("trusted-1", path);
            byte[] original = Files.readAllBytes(file);
            cluster.stopNode("trusted-1");
            LocalBlobStoreTest.flipBit(file, offset);
            startWorker(cluster, "trusted-1");
            assertThat(file).hasBinaryContent(original);
        }
    }

    /** Each worker takes 36 s for the blob, and never stops reading. */
    @Test
    void slowWriteThatMakesProgressSucceeds() throws Exception {
        ClusterDirectory directory = ClusterDirectory.provisionLoopback(root, 1, 0, 2, 0);
        ByteBuffer content = ByteBuffer.allocate(16 << 20);
        long nanosPerByte = Duration.ofSeconds(36).toNanos() / content.capacity();
        GuardedService slowService = GuardedService.allow(
                new BlobServiceGrpc.BlobServiceImplBase() {
                    @Override
                    public StreamObserver<WriteBlobRequest> writeBlob(StreamObserver<WriteBlobResponse> response) {
                        return new StreamReceiver<>(
                                request -> Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(
                                        nanosPerByte * request.getData().size())),
                                status -> {
                                    if (status.isOk()) {
                                        response.onNext(WriteBlobResponse.getDefaultInstance());
                                        response.onCompleted();
                                    }
                                });
                    }
                },
                Role.ADMINISTRATOR);
        try (var _ = CoordinatorMain.startCoordinator(
                        directory.openNodeTransport("coordinator-1"),
                        InstantSource.system(),
                        Ticker.systemTicker(),
                        () -> {});
                Transport first = directory.openNodeTransport("trusted-1");
                Transport second = directory.openNodeTransport("trusted-2");
                Transport client = directory.openAdministratorTransport()) {
            first.startServer(List.of(slowService));
            second.startServer(List.of(slowService));
            assertThat(StorageClient.create(client).blobs().writeBlob(content).getReplicasList())
                    .hasSize(2);
        }
    }

    private static Block writeThreeReplicas(EmbeddedCluster cluster, String path) throws Exception {
        String blobId = cluster.writeFile(path, CONTENT).getBlocks(0).getBlobId();
        EmbeddedCluster.waitUntil(
                "three replicas are listed",
                () -> cluster.catalog.getBlock(blobId).getReplicasCount() == 3);
        return cluster.catalog.getBlock(blobId);
    }

    private static void startWorker(EmbeddedCluster cluster, String workerId) throws Exception {
        cluster.startNode(workerId);
        EmbeddedCluster.waitUntil(
                workerId + " is UP",
                () -> ClusterHealth.probe(cluster.transport).getState(workerId) == NodeState.NODE_STATE_UP);
    }
}
