package dev.cordon.tests.storage;

import static dev.cordon.bench.night.NightWorkspace.copyTree;
import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.cordon.client.JobClient;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.coordinator.catalog.RecoverySettings;
import dev.cordon.coordinator.raft.CatalogDirectory;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.loader.Source;
import dev.cordon.local.ClusterHealth;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.GetPoolStatusRequest;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.Lease;
import dev.cordon.storage.PurgeReceipt;
import dev.cordon.storage.StorageClient;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.Waits;
import dev.cordon.tests.wiring.jobs.NumberJobs;
import dev.cordon.untrusted.NodeInspector;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Goes back to an earlier catalog after ingests, a dictionary merge, a purge and jobs, while the trusted workers keep running. */
class CatalogIncarnationTest {
    private static final String POLICY = "format: csv\ncolumns: {name: sensitive, note: scan}\n";

    /** Enough for a dictionary merge. */
    private static final int FILE_COUNT = 33;

    enum Recovery {
        RESTORE_STARTS_FIRST,
        RESTORE_STARTS_LAST,
        FORCED
    }

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"3, RESTORE_STARTS_FIRST", "5, RESTORE_STARTS_LAST", "3, FORCED"})
    void nothingOfTheLostHistoryIsUsedAndIngestWorks(int coordinatorCount, Recovery recovery) throws Exception {
        Path jar = TestJars.writeJar(root.resolve("job.jar"), NumberJobs.class);
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), coordinatorCount, 2)) {
            List<String> coordinatorIds = cluster.listIds(Role.COORDINATOR);
            ingestFiles(cluster, "/kept", FILE_COUNT, index -> "Keptname" + index + ",x\n");
            ingestFiles(cluster, "/purged", 1, _ -> "Purgedname,x\n");
            assertThat(cluster.catalog.listFilePaths(DictionaryPaths.MERGED)).hasSize(1);
            Path backup = Files.write(
                    root.resolve("backup"), cluster.catalog.createBackup().toByteArray());
            cluster.copyCatalog(cluster.waitForLeader(), root.resolve("old-disk"));

            long lostVersion =
                    cluster.writeFile("/input", "1\n2\n".getBytes(UTF_8)).getVersion();
            assertThat(ReplicaIntegrityTest.runSum(cluster, jar, "/output")).isEqualTo("all\t3\n");
            long lostJobId = getOnlyJobId(cluster);
            ingestFiles(cluster, "/lost", 2 * FILE_COUNT, index -> "Lostname" + index + ",x\n");
            String lostBlobId =
                    cluster.catalog.getFile("/lost/0.csv").getBlocks(0).getBlobId();
            cluster.catalog.purgePath("/purged");
            assertThat(PurgeReceipt.collectConfirmations(cluster.transport).pendingNodeIds())
                    .isEmpty();

            for (String id : coordinatorIds) {
                cluster.stopNode(id);
                deleteTree(cluster.getPath(id, "catalog"));
            }
            recoverCatalog(cluster, recovery, backup);

            assertThatThrownBy(() -> cluster.catalog.findStatus("/input"))
                    .hasMessageContaining("The catalog was restored");
            cluster.forgetIncarnation();
            cluster.waitUntilWorkersAreUp();
            assertThat(cluster.transport
                            .getCoordinator()
                            .call(channel -> PoolServiceGrpc.newBlockingStub(channel)
                                    .getPoolStatus(GetPoolStatusRequest.getDefaultInstance()))
                            .getMode()
                            .getLinkClosed())
                    .isTrue();
            assertThat(cluster.catalog.findStatus("/lost")).isEmpty();
            for (int index = 0; index < FILE_COUNT; index++) {
                assertThat(cluster.readFile(cluster.catalog.getFile("/kept/" + index + ".csv")))
                        .asString(UTF_8)
                        .isEqualTo("name,note\nKeptname" + index + ",x\n");
            }
            assertThat(cluster.writeFile("/input", "4\n5\n".getBytes(UTF_8)).getVersion())
                    .isNotEqualTo(lostVersion);
            assertThat(ReplicaIntegrityTest.runSum(cluster, jar, "/output")).isEqualTo("all\t9\n");
            assertThat(getOnlyJobId(cluster)).isNotEqualTo(lostJobId);
            ingestFiles(cluster, "/next", 1, _ -> "Other,met nobody\nOther,met Keptname17\n");
            Block block = cluster.catalog.getFile("/next/0.csv").getBlocks(0);
            assertThat(OriginalBlock.open(cluster.storage.blobs().readBlob(block))
                            .getSanitizedView()
                            .getWithheldRows(1))
                    .containsExactly(1);

            assertThat(cluster.countReplicas(lostBlobId)).isEqualTo(2);
            cluster.stopNode("trusted-1");
            cluster.startNode("trusted-1");
            cluster.waitUntilWorkersAreUp();
            FileEntry unpublished = cluster.writeBlobs("/unpublished", new byte[1]);
            cluster.catalog.purgePath("/next");
            assertThat(PurgeReceipt.collectConfirmations(cluster.transport).confirmedNodeIds())
                    .containsAll(cluster.listIds(Role.TRUSTED_WORKER));
            assertThat(cluster.countReplicas(lostBlobId)).isZero();
            assertThat(List.of(unpublished, cluster.catalog.getFile("/kept/0.csv")))
                    .allMatch(file -> cluster.countReplicas(file.getBlocks(0).getBlobId()) == 2);
        }
    }

    private void recoverCatalog(EmbeddedCluster cluster, Recovery recovery, Path backup) throws Exception {
        List<String> ids = cluster.listIds(Role.COORDINATOR);
        if (recovery == Recovery.FORCED) {
            copyTree(root.resolve("old-disk"), cluster.getPath(ids.getFirst(), "catalog"));
            for (String id : ids.subList(0, 2)) {
                Files.createFile(
                        Files.createDirectories(cluster.getPath(id, "catalog")).resolve("force-recovery"));
                cluster.startNode(id);
            }
            return;
        }
        String restoredId = recovery == Recovery.RESTORE_STARTS_FIRST ? ids.getFirst() : ids.getLast();
        new CatalogDirectory(cluster.directory.getNodeDirectory(restoredId)).restoreBackup(backup);
        for (String id : ids) {
            if (id.equals(ids.getLast())) {
                // Longer than an election among the others would take.
                Thread.sleep(5_000);
            }
            cluster.startNode(id);
        }
    }

    @Test
    void emptyCoordinatorsCreateNoCatalogAndThePoolKeepsItsBlocks() throws Exception {
        ClusterDirectory directory = ClusterDirectory.provisionLoopback(root.resolve("cluster"), 1, 1, 2, 1);
        try (EmbeddedCluster cluster = new EmbeddedCluster(directory, Duration.ZERO)) {
            cluster.startNode("untrusted-1");
            ingestFiles(cluster, "/notes", 1, _ -> "Name,an ordinary note\n");
            Callable<Boolean> isUploaded = () -> {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                new NodeInspector(output).printDirectory(directory.getNodeDirectory("untrusted-1"));
                return output.toString(UTF_8).contains("an ordinary note");
            };
            Waits.await().atMost(Duration.ofMinutes(1)).until(isUploaded);
            cluster.stopNode("coordinator-1");
            deleteTree(cluster.getPath("coordinator-1", "catalog"));
            for (String id : cluster.listIds(Role.TRUSTED_WORKER)) {
                cluster.stopNode(id);
                deleteTree(cluster.getPath(id, "blobs"));
                cluster.startNode(id);
            }
            cluster.startNode("coordinator-1");
            cluster.forgetIncarnation();

            waitUntil(
                    "the status names the cause",
                    () -> cluster.getState("coordinator-1").getRecoveryReason().contains("restore the catalog"));
            Waits.await()
                    .during(Duration.ofSeconds(4))
                    .atMost(Duration.ofSeconds(20))
                    .until(isUploaded);
            assertThatThrownBy(() -> CatalogServiceGrpc.newBlockingStub(
                                    cluster.transport.getCoordinator().getLeaderChannel())
                            .applyChange(Change.getDefaultInstance()))
                    .hasMessageContaining("no catalog");
        }
    }

    /** The workers stop before their next periodic mark, and the old catalog outgrows the lost one before they return. */
    @Test
    void oldDiskThatLacksOnlyTheLastPurgeBeginsAnIncarnation() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            cluster.writeFile("/file", new byte[1]);
            cluster.copyCatalog("coordinator-1", root.resolve("old-disk"));
            cluster.catalog.purgePath("/file");
            List<String> workerIds = cluster.listIds(Role.TRUSTED_WORKER);
            cluster.stopNode("coordinator-1");
            workerIds.forEach(cluster::stopNode);
            deleteTree(cluster.getPath("coordinator-1", "catalog"));
            copyTree(root.resolve("old-disk"), cluster.getPath("coordinator-1", "catalog"));
            cluster.startNode("coordinator-1");
            for (int index = 0; index < 20; index++) {
                cluster.catalog.makeDirectory("/later" + index);
            }

            for (String id : workerIds) {
                cluster.startNode(id);
            }

            waitUntil(
                    "an incarnation has begun",
                    () -> cluster.getState("coordinator-1").getLatestRecovery().getIndex() > 0);
            cluster.forgetIncarnation();
            cluster.waitUntilWorkersAreUp();
            assertThat(cluster.catalog.getSetting("recovery.incarnations").toStringUtf8())
                    .containsOnlyOnce(",");
        }
    }

    @Test
    void workersServeNoEmptyCatalog() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 3)) {
            cluster.writeFile("/file", new byte[1]);
            cluster.stopNode("coordinator-1");
            deleteTree(cluster.getPath("coordinator-1", "catalog"));
            Files.writeString(cluster.getPath("coordinator-1", NodeConfig.FORMAT_FILE), "");
            cluster.startNode("coordinator-1");

            try (Transport client = cluster.directory.openAdministratorTransport()) {
                assertThatThrownBy(() -> StorageClient.create(client).blobs().writeBlob(ByteBuffer.allocate(1)))
                        .hasMessageContaining("belongs to another catalog");
                Member worker = client.getConfig().getMember("trusted-1");
                waitUntil(
                        "the status names the cause",
                        () -> ClusterHealth.probe(client)
                                .describeRecovery(worker)
                                .contains("restore the catalog"));
            }

            for (String id : List.of("trusted-2", "trusted-3")) {
                cluster.stopNode(id);
                deleteTree(cluster.getPath(id, "blobs"));
                cluster.startNode(id);
            }
            cluster.forgetIncarnation();
            waitUntil(
                    "the new disks have joined the empty catalog",
                    () -> cluster.catalog.listWorkers().stream()
                            .allMatch(worker -> worker.getWorkerId().equals("trusted-1")
                                    ? !worker.getRecoveryReason().isEmpty()
                                    : worker.getState() == NodeState.NODE_STATE_UP));
            assertThatThrownBy(() -> ingestFiles(cluster, "/notes", 1, _ -> "Name,x\n"))
                    .hasMessageContaining("disk of trusted-1 belongs to another catalog");
            assertThat(cluster.catalog.listFilePaths("/notes")).isEmpty();
        }
    }

    /** The disks return later, and with them the files whose values the dictionary must still hold. */
    @Test
    void segmentsOnAbsentDisksStayInTheDictionary() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            ingestFiles(cluster, "/first", 1, _ -> "Firstname,x\n");
            Path backup = Files.write(
                    root.resolve("backup"), cluster.catalog.createBackup().toByteArray());
            List<String> workerIds = cluster.listIds(Role.TRUSTED_WORKER);
            workerIds.forEach(cluster::stopNode);
            cluster.stopNode("coordinator-1");
            deleteTree(cluster.getPath("coordinator-1", "catalog"));
            new CatalogDirectory(cluster.directory.getNodeDirectory("coordinator-1")).restoreBackup(backup);
            cluster.startNode("coordinator-1");
            for (String id : workerIds) {
                deleteTree(cluster.getPath(id, "blobs"));
                cluster.startNode(id);
            }
            cluster.forgetIncarnation();
            cluster.waitUntilWorkersAreUp();

            Waits.await()
                    .during(Duration.ofSeconds(3))
                    .atMost(Duration.ofSeconds(20))
                    .until(() -> cluster.catalog
                                    .listFilePaths(DictionaryPaths.CONTENTS)
                                    .size()
                            == 1);
        }
    }

    /** The restored catalog counts no purge, but the purged segments are gone. */
    @Test
    void erasedNameStaysWithheldAfterARestoreLosesTheFirstPurge() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            ingestFiles(cluster, "/patients", 1, _ -> "Quillfeather,x\n");
            ingestFiles(cluster, "/notes", 1, _ -> "Drevany,routine visit\nDrevany,met Quillfeather\n");
            Path backup = Files.write(
                    root.resolve("backup"), cluster.catalog.createBackup().toByteArray());
            cluster.catalog.purgePath("/patients");
            assertThat(PurgeReceipt.collectConfirmations(cluster.transport).pendingNodeIds())
                    .isEmpty();
            cluster.stopNode("coordinator-1");
            deleteTree(cluster.getPath("coordinator-1", "catalog"));
            new CatalogDirectory(cluster.directory.getNodeDirectory("coordinator-1")).restoreBackup(backup);
            cluster.startNode("coordinator-1");
            cluster.forgetIncarnation();
            cluster.waitUntilWorkersAreUp();
            waitUntil(
                    "the dictionary is rebuilt",
                    () -> cluster.catalog.findStatus(DictionaryPaths.LAST_PURGE).isPresent());
            assertThat(cluster.catalog.getPurgeState().getPurgeCount()).isZero();
            cluster.catalog.deletePath("/patients", true);

            try (Ingester ingester = createIngester(cluster)) {
                ingester.releaseFiles("/notes");
                ingester.relabelFiles("/notes", null);
            }

            FileEntry notes = cluster.catalog.getFile("/notes/0.csv");
            assertThat(notes.getTable().getHasPurgedFields()).isTrue();
            assertThat(OriginalBlock.open(cluster.storage.blobs().readBlob(notes.getBlocks(0)))
                            .getSanitizedView()
                            .getWithheldRows(1))
                    .containsExactly(1);
        }
    }

    @Test
    void purgeOfAMergedSegmentWithoutReplicasRebuildsTheDictionary() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            ingestFiles(cluster, "/lost", 1, _ -> "Firstname,x\n");
            String blobId = cluster.catalog
                    .listFiles(DictionaryPaths.CONTENTS)
                    .getFirst()
                    .getBlocks(0)
                    .getBlobId();
            ingestFiles(cluster, "/kept", 32, index -> "QX9000" + index + ",x\n");
            assertThat(cluster.catalog.listFilePaths(DictionaryPaths.MERGED)).hasSize(1);
            for (String id : cluster.listIds(Role.TRUSTED_WORKER)) {
                Files.delete(cluster.getReplicaPath(id, blobId));
            }

            cluster.catalog.purgePath("/lost");
            waitUntil(
                    "the dictionary is rebuilt",
                    () -> cluster.catalog.findStatus(DictionaryPaths.REMOVED).isEmpty());
            assertThat(cluster.catalog.listFilePaths(DictionaryPaths.ADDED)).hasSize(32);
            ingestFiles(cluster, "/later", 1, _ -> "Secondname,x\n");
        }
    }

    /** An upgrade replaces the segments that the backup for a downgrade names. */
    @Test
    void retainedDictionaryFilesLastUntilAPurge() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            ingestFiles(cluster, "/first", 1, _ -> "Firstname,x\n");
            FileEntry segment =
                    cluster.catalog.listFiles(DictionaryPaths.CONTENTS).getFirst();
            String blobId = segment.getBlocks(0).getBlobId();
            cluster.catalog.changeDictionary(
                    ChangeDictionary.newBuilder().setRetainsFiles(true).addRemovedSegmentPaths(segment.getPath()));
            PurgeReceipt.collectConfirmations(cluster.transport);
            assertThat(cluster.countReplicas(blobId)).isEqualTo(2);

            cluster.catalog.purgePath("/first");
            PurgeReceipt.collectConfirmations(cluster.transport);
            assertThat(cluster.countReplicas(blobId)).isZero();
        }
    }

    @Test
    void relabeledVersionAndItsSegmentLastForTheLatestBackup() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 2)) {
            ingestFiles(cluster, "/table", 1, _ -> "Firstname,Secondname\n");
            FileEntry backedUp = cluster.catalog.getFile("/table/0.csv");
            FileEntry segment =
                    cluster.catalog.listFiles(DictionaryPaths.CONTENTS).getFirst();
            takeBackup(cluster, "first");
            FileEntry deleted = cluster.writeFile("/deleted", new byte[1]);

            FileEntry copy = cluster.writeBlobs(backedUp.getPath(), new byte[1]).toBuilder()
                    .setContentHash(backedUp.getContentHash())
                    .build();
            cluster.catalog.publishFiles(List.of(copy), ExistingFileRule.EXISTING_FILE_RULE_REPLACE);
            cluster.catalog.changeDictionary(ChangeDictionary.newBuilder().addRemovedSegmentPaths(segment.getPath()));
            cluster.catalog.deletePath("/deleted", false);
            waitForCollection(cluster, deleted);
            assertThat(List.of(backedUp, segment))
                    .allMatch(file -> cluster.countReplicas(file.getBlocks(0).getBlobId()) == 2);

            takeBackup(cluster, "second");
            waitForCollection(cluster, backedUp);
        }
    }

    @Test
    void relabeledVersionLastsForACoordinatorThatMissedTheRelabeling() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 3, 2)) {
            List<String> ids = cluster.listIds(Role.COORDINATOR);
            ingestFiles(cluster, "/table", 1, _ -> "Firstname,Secondname\n");
            FileEntry deleted = cluster.writeFile("/deleted", new byte[1]);
            cluster.copyCatalog(cluster.waitForLeader(), root.resolve("old-disk"));
            cluster.stopNode(ids.getFirst());
            relabelTable(cluster);
            cluster.catalog.deletePath("/deleted", false);
            waitForCollection(cluster, deleted);

            ids.subList(1, 3).forEach(cluster::stopNode);
            for (String id : ids) {
                deleteTree(cluster.getPath(id, "catalog"));
            }
            recoverCatalog(cluster, Recovery.FORCED, root);
            cluster.forgetIncarnation();
            cluster.waitUntilWorkersAreUp();
            FileEntry recovered = cluster.catalog.getFile("/table/0.csv");
            assertThat(cluster.readFile(recovered)).asString(UTF_8).isEqualTo("name,note\nFirstname,Secondname\n");
            relabelTable(cluster);
            ingestFiles(cluster, "/next", 1, _ -> "Other,met nobody\nOther,met Firstname\nOther,met Secondname\n");
            Block block = cluster.catalog.getFile("/next/0.csv").getBlocks(0);
            assertThat(OriginalBlock.open(cluster.storage.blobs().readBlob(block))
                            .getSanitizedView()
                            .getWithheldRows(1))
                    .containsExactly(1, 2);

            cluster.startNode(ids.getLast());
            waitUntil("the relabeled version is collected", () -> {
                cluster.advanceClock(Duration.ofMinutes(2));
                PurgeReceipt.collectConfirmations(cluster.transport);
                return cluster.countReplicas(recovered.getBlocks(0).getBlobId()) == 0;
            });
        }
    }

    @Test
    void relabeledVersionLastsForASecondLaggingCoordinator() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 5, 2)) {
            FileEntry deleted = cluster.writeFile("/deleted", new byte[1]);
            List<String> followerIds = new ArrayList<>(cluster.listIds(Role.COORDINATOR));
            followerIds.remove(cluster.waitForLeader());
            cluster.stopNode(followerIds.getFirst());
            cluster.catalog.makeDirectory("/missed");
            cluster.advanceClock(Duration.ofMinutes(2));
            waitUntil(
                    "the first lagging catalog is recorded",
                    () -> !cluster.catalog
                            .getSetting(RecoverySettings.LAGGING_CATALOG)
                            .isEmpty());
            ingestFiles(cluster, "/table", 1, _ -> "Firstname,Secondname\n");
            String blobId = cluster.catalog.getFile("/table/0.csv").getBlocks(0).getBlobId();

            cluster.stopNode(followerIds.getLast());
            relabelTable(cluster);
            cluster.catalog.deletePath("/deleted", false);
            waitForCollection(cluster, deleted);

            assertThat(cluster.countReplicas(blobId)).isEqualTo(2);
        }
    }

    @Test
    void restoredCatalogAcceptsIngestsWhileAWorkerHasAnotherCatalog() throws Exception {
        try (EmbeddedCluster cluster = new EmbeddedCluster(root.resolve("cluster"), 1, 3)) {
            Path backup = Files.write(
                    root.resolve("backup"), cluster.catalog.createBackup().toByteArray());
            cluster.stopNode("coordinator-1");
            cluster.stopNode("trusted-3");
            String otherCatalogId = UUID.randomUUID().toString();
            for (String name : List.of("blobs/catalog_id", "incarnation")) {
                Files.writeString(cluster.getPath("trusted-3", name), otherCatalogId);
            }
            deleteTree(cluster.getPath("coordinator-1", "catalog"));
            new CatalogDirectory(cluster.directory.getNodeDirectory("coordinator-1")).restoreBackup(backup);
            cluster.startNode("coordinator-1");
            cluster.startNode("trusted-3");
            cluster.forgetIncarnation();
            waitUntil(
                    "only trusted-3 reports another catalog",
                    () -> cluster.catalog.listWorkers().stream()
                            .allMatch(worker -> worker.getWorkerId().equals("trusted-3")
                                    ? worker.getHasOtherCatalog()
                                    : worker.getState() == NodeState.NODE_STATE_UP));

            ingestFiles(cluster, "/notes", 1, _ -> "Name,x\n");

            assertThat(cluster.catalog.listFilePaths("/notes")).containsExactly("/notes/0.csv");
        }
    }

    private static void relabelTable(EmbeddedCluster cluster) throws IOException {
        try (Ingester ingester = createIngester(cluster)) {
            ingester.relabelFiles("/table", PolicyParser.parse(POLICY.replace("scan", "sensitive")));
        }
    }

    private void takeBackup(EmbeddedCluster cluster, String name) throws IOException {
        // A backup's time is that of the latest record.
        cluster.catalog.makeDirectory("/" + name);
        Path file =
                Files.write(root.resolve(name), cluster.catalog.createBackup().toByteArray());
        cluster.catalog.putSetting(
                RecoverySettings.LATEST_BACKUP,
                RecoverySettings.describeBackup(CatalogFormat.readSnapshotHeader(file)));
    }

    private static void waitForCollection(EmbeddedCluster cluster, FileEntry file) {
        cluster.advanceClock(Duration.ofMillis(2 * Lease.GRACE_MILLIS));
        waitUntil(file.getPath() + " is collected", () -> {
            PurgeReceipt.collectConfirmations(cluster.transport);
            return cluster.countReplicas(file.getBlocks(0).getBlobId()) == 0;
        });
    }

    private static long getOnlyJobId(EmbeddedCluster cluster) throws IOException {
        return Iterables.getOnlyElement(new JobClient(cluster.transport.getCoordinator()).listJobs(""))
                .getId();
    }

    static void ingestFiles(EmbeddedCluster cluster, String directory, int fileCount, IntFunction<String> createRows)
            throws IOException {
        List<Source> sources = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            String path = directory + "/" + index + ".csv";
            byte[] content = ("name,note\n" + createRows.apply(index)).getBytes(UTF_8);
            sources.add(new Source(
                    path, path, 1, PolicyParser.parse(POLICY), UTF_8, () -> new ByteArrayInputStream(content)));
        }
        try (Ingester ingester = createIngester(cluster)) {
            ingester.ingestFiles(sources, new Ingester.Options(false, false, ""));
        }
    }

    static Ingester createIngester(EmbeddedCluster cluster) {
        return new Ingester(cluster.transport, 4, new Progress() {
            @Override
            public void reportProgress(double fraction, String phase) {}

            @Override
            public void reportWarning(String message) {
                throw new AssertionError(message);
            }
        });
    }
}
