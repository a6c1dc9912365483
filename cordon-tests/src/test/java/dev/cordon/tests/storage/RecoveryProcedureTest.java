package dev.cordon.tests.storage;

import static dev.cordon.bench.night.NightWorkspace.copyTree;
import static dev.cordon.tests.storage.CatalogIncarnationTest.createIngester;
import static dev.cordon.tests.storage.CatalogIncarnationTest.ingestFiles;
import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static dev.cordon.tests.storage.EmbeddedCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.coordinator.raft.CatalogDirectory;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.ChangePoolModeRequest;
import dev.cordon.protocol.pool.GetPoolStatusRequest;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.pool.PoolStatus;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.storage.PurgeReceipt;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.NumberJobs;
import dev.cordon.untrusted.NodeInspector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Goes back to an earlier catalog after ingests, a job, a relabel, a purge and replica repair, by each of the manual's ways. */
class RecoveryProcedureTest {
    enum Procedure {
        RESTORE_STARTS_FIRST,
        RESTORE_STARTS_LAST,
        /** One coordinator has an old disk, one never returns, and the others have empty disks and are forced first. */
        FORCED,
        /** One coordinator has an old disk, all others have empty disks, and nobody is forced. */
        MAJORITY_REPLACED,
        /** Every coordinator has an old disk, and nobody is forced. */
        OLD_DISKS
    }

    @TempDir
    Path root;

    private final Map<String, String> expectedContents = new TreeMap<>();
    private EmbeddedCluster cluster;

    @ParameterizedTest
    @CsvSource({"3, RESTORE_STARTS_LAST", "5, RESTORE_STARTS_FIRST", "5, FORCED", "3, MAJORITY_REPLACED", "3, OLD_DISKS"
    })
    void everyFileIsReadableJobsAreExactAndNoLabeledValueLeaves(int coordinatorCount, Procedure procedure)
            throws Exception {
        Path jar = TestJars.writeJar(root.resolve("job.jar"), NumberJobs.class);
        ClusterDirectory directory =
                ClusterDirectory.provisionLoopback(root.resolve("cluster"), coordinatorCount, 1, 4, 1);
        try (EmbeddedCluster started = new EmbeddedCluster(directory, Duration.ZERO)) {
            cluster = started;
            ingestRow("/kept", "Keptname,an ordinary note");
            ingestRow("/notes", "Firstname,met Quillfeather");
            ingestRow("/relabeled", "Secondname,about Vexworth");
            ingestFiles(cluster, "/purged", 1, _ -> "Thirdname,erased remark\n");
            Files.write(root.resolve("backup"), cluster.catalog.createBackup().toByteArray());
            String survivorId = cluster.waitForLeader();
            cluster.copyCatalog(survivorId, root.resolve("old-disk"));

            protectValues();
            cluster.writeFile("/input", "1\n2\n".getBytes(UTF_8));
            assertThat(ReplicaIntegrityTest.runSum(cluster, jar, "/output")).isEqualTo("all\t3\n");
            moveReplica("/kept/0.csv");
            cluster.startNode("untrusted-1");
            waitForUploads();

            recoverCatalog(procedure, survivorId);

            cluster.waitForLeader();
            if (procedure == Procedure.OLD_DISKS) {
                waitUntil(
                        "a worker has shown the loss",
                        () -> cluster.getState(survivorId).getLatestRecovery().getIndex() > 0);
            }
            assertThatThrownBy(() -> cluster.catalog.findStatus("/input"))
                    .hasMessageContaining("The catalog was restored");
            cluster.forgetIncarnation();
            cluster.waitUntilWorkersAreUp();
            assertThat(getPoolStatus().getMode().getLinkClosed()).isTrue();
            assertThat(cluster.catalog.findStatus("/patients")).isEmpty();
            protectValues();
            ingestRow("/later", "Fourthname,a later note");
            assertThat(readFiles()).isEqualTo(expectedContents);
            waitUntil(
                    "each block has three replicas",
                    () -> cluster.verifyReplicas().getUnderReplicatedCount() == 0);
            cluster.writeFile("/input", "4\n5\n".getBytes(UTF_8));
            assertThat(ReplicaIntegrityTest.runSum(cluster, jar, "/output")).isEqualTo("all\t9\n");
            assertThat(inspectUntrustedNode())
                    .doesNotContain("a later note", "Quillfeather", "Vexworth", "erased remark");

            cluster.transport
                    .getCoordinator()
                    .call(channel -> PoolServiceGrpc.newBlockingStub(channel)
                            .changePoolMode(ChangePoolModeRequest.newBuilder()
                                    .setLinkClosed(false)
                                    .build()));
            assertThat(cluster.catalog.getFile("/kept/0.csv").getHeld()).isTrue();
            try (Ingester ingester = createIngester(cluster)) {
                ingester.releaseFiles("/");
            }
            waitForUploads();
            assertThat(inspectUntrustedNode())
                    .contains("an ordinary note", "a later note")
                    .doesNotContain("Quillfeather", "Vexworth", "erased remark");
        }
    }

    /** What the operator repeats before opening the link. */
    private void protectValues() throws IOException {
        ingestRow("/patients", "Quillfeather,stable");
        try (Ingester ingester = createIngester(cluster)) {
            ingester.relabelFiles(
                    "/relabeled", PolicyParser.parse("format: csv\ncolumns: {name: sensitive, note: sensitive}\n"));
        }
        cluster.catalog.purgePath("/purged");
        // A coordinator that never returns stays pending.
        assertThat(PurgeReceipt.collectConfirmations(cluster.transport).confirmedNodeIds())
                .containsAll(cluster.listIds(Role.TRUSTED_WORKER));
        assertThat(Ingester.withdrawOutdatedBlocks(cluster.transport, Duration.ofMinutes(1))
                        .getIsComplete())
                .isTrue();
    }

    private void moveReplica(String path) throws Exception {
        String blobId = cluster.catalog.getFile(path).getBlocks(0).getBlobId();
        String workerId = cluster.catalog.getBlock(blobId).getReplicas(0);
        cluster.stopNode(workerId);
        cluster.advanceClock(Duration.ofMinutes(2));
        waitUntil(
                "the lost worker is replaced",
                () -> !cluster.catalog.getBlock(blobId).getReplicasList().contains(workerId));
        cluster.startNode(workerId);
        waitUntil("the surplus replica is deleted", () -> !Files.exists(cluster.getReplicaPath(workerId, blobId)));
    }

    private void recoverCatalog(Procedure procedure, String survivorId) throws Exception {
        List<String> emptyIds = cluster.listIds(Role.COORDINATOR).stream()
                .filter(id -> !id.equals(survivorId))
                .toList();
        for (String id : cluster.listIds(Role.COORDINATOR)) {
            cluster.stopNode(id);
            deleteTree(cluster.getPath(id, "catalog"));
        }
        switch (procedure) {
            case RESTORE_STARTS_FIRST, RESTORE_STARTS_LAST ->
                new CatalogDirectory(cluster.directory.getNodeDirectory(survivorId))
                        .restoreBackup(root.resolve("backup"));
            case FORCED, MAJORITY_REPLACED ->
                copyTree(root.resolve("old-disk"), cluster.getPath(survivorId, "catalog"));
            case OLD_DISKS -> {
                for (String id : cluster.listIds(Role.COORDINATOR)) {
                    copyTree(root.resolve("old-disk"), cluster.getPath(id, "catalog"));
                }
            }
        }
        switch (procedure) {
            case RESTORE_STARTS_FIRST, MAJORITY_REPLACED, OLD_DISKS -> {
                cluster.startNode(survivorId);
                startNodes(emptyIds);
            }
            case RESTORE_STARTS_LAST -> startLast(survivorId, emptyIds);
            case FORCED -> {
                for (String id : cluster.listIds(Role.COORDINATOR)) {
                    Files.createFile(Files.createDirectories(cluster.getPath(id, "catalog"))
                            .resolve("force-recovery"));
                }
                startLast(survivorId, emptyIds.subList(1, emptyIds.size()));
            }
        }
    }

    private void startLast(String lastId, List<String> earlierIds) throws Exception {
        startNodes(earlierIds);
        // Longer than an election among the others would take.
        Thread.sleep(5_000);
        cluster.startNode(lastId);
    }

    private void startNodes(List<String> ids) throws IOException {
        for (String id : ids) {
            cluster.startNode(id);
        }
    }

    private void ingestRow(String directory, String row) throws IOException {
        ingestFiles(cluster, directory, 1, _ -> row + "\n");
        expectedContents.put(directory + "/0.csv", "name,note\n" + row + "\n");
    }

    private Map<String, String> readFiles() throws IOException {
        Map<String, String> contents = new TreeMap<>();
        for (FileEntry file : cluster.catalog.listFiles("/")) {
            if (!file.getPath().startsWith("/.cordon/")) {
                contents.put(file.getPath(), new String(cluster.readFile(file), UTF_8));
            }
        }
        return contents;
    }

    private void waitForUploads() {
        waitUntil("no block waits for its upload", () -> getPoolStatus().getBlocksPendingUpload() == 0);
    }

    private PoolStatus getPoolStatus() throws IOException {
        return cluster.transport
                .getCoordinator()
                .call(channel -> PoolServiceGrpc.newBlockingStub(channel)
                        .getPoolStatus(GetPoolStatusRequest.getDefaultInstance()));
    }

    private String inspectUntrustedNode() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        new NodeInspector(output).printDirectory(cluster.directory.getNodeDirectory("untrusted-1"));
        return output.toString(UTF_8);
    }
}
