package dev.cordon.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.blob.BlobServiceGrpc;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.storage.StorageClient;
import dev.cordon.tests.jobs.TaggedWordCount;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What each role can do on a cluster of real processes, and what the audit log says about it. */
@Timeout(900)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AccessControlTest {
    private static final String SECRET = "Quenneville";
    private static final String FILE = "/data/visits.csv";

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static ClusterDirectory cluster;
    private static Block block;

    @BeforeAll
    static void ingestAndRunAJob() throws IOException {
        cordon = TestCluster.start(directory, 2, 1);
        cluster = new ClusterDirectory(cordon.getCluster().getDirectory());
        for (String analyst : List.of("alice", "bob", "mallory")) {
            cluster.provisionUser(analyst, Role.ANALYST, directory.resolve(analyst));
        }
        cluster.provisionUser("olga", Role.AUDITOR, directory.resolve("olga"));
        Files.writeString(directory.resolve("visits.csv"), "name,ward,day\n" + SECRET + ",east,monday\n");
        Files.writeString(directory.resolve("policy.yaml"), "format: csv\ncolumns: {ward: public}\n");
        Files.writeString(directory.resolve("wider.yaml"), "format: csv\ncolumns: {ward: public, day: public}\n");
        cordon.run("ingest", "--wait", "--policy", "policy.yaml", "visits.csv", "/data")
                .assertSuccess();
        cordon.run("relabel", "--policy", "wider.yaml", "/data").assertSuccess();
        Path jar = TestJars.writeJar(directory.resolve("word-count.jar"), TaggedWordCount.class);
        cordon.run("--cluster=alice", "jar", jar, TaggedWordCount.class.getName(), FILE, "/out")
                .assertSuccess();
        try (Transport transport = cluster.openAdministratorTransport()) {
            block = StorageClient.create(transport).catalog().getFile(FILE).getBlocks(0);
        }
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @Test
    void auditorSeesWhoIngestedRelabeledAndRead() throws IOException {
        assertThat(cordon.run("--cluster=bob", "fs", "-cat", FILE)
                        .assertSuccess()
                        .output())
                .contains(SECRET);
        assertThat(cordon.run("--cluster=olga", "audit", "--access", "--path", FILE, "--format", "csv")
                        .assertSuccess()
                        .output())
                .containsPattern("Z,ingest,admin,/data/visits.csv,0,0,[0-9a-f]{64},ward,,[0-9a-f]{32},\r")
                .containsPattern("Z,relabel,admin,/data/visits.csv,0,0,[0-9a-f]{64},ward\\|day,,[0-9a-f]{32},\r")
                .containsPattern("Z,job,alice,/data/visits.csv,0,[1-9]")
                .containsPattern("Z,read,bob,/data/visits.csv,[1-9]")
                .doesNotContain(SECRET, "/out", "trusted-");
        assertThat(cordon.run("--cluster=olga", "audit").assertSuccess().output())
                .contains(FILE + ": 1 rows from row 0, 1 columns, ingested by admin");
    }

    @Test
    void everyExportHasARecordWithItsTarget() throws IOException {
        Path exports = Files.createDirectory(directory.resolve("exports"));
        for (String workerId : List.of("trusted-1", "trusted-2")) {
            Path external =
                    Files.createDirectories(cluster.getNodeDirectory(workerId).resolve("external"));
            Files.writeString(external.resolve("write-roots.txt"), "file://" + exports);
        }
        cordon.run("fs", "-put", "policy.yaml", "/exported").assertSuccess();
        for (String name : List.of("first", "second")) {
            cordon.run("export", "/exported", "file://" + exports.resolve(name)).assertSuccess();
        }
        cordon.run("export", "/exported", "s3a://key:password@bucket/third").assertFailure(1, "");

        assertThat(readAudit("--access", "--path=/exported").lines())
                .filteredOn(line -> line.contains("\"kind\":\"export\""))
                .satisfiesExactly(
                        line -> assertThat(line).contains(exports + "/first"),
                        line -> assertThat(line).contains(exports + "/second"),
                        line -> assertThat(line).contains("s3a://key@bucket/third"));
    }

    @Test
    void purgeLeavesNoCopyOfALibraryOrOfAPathThatATaskComposed() throws IOException {
        Files.writeString(directory.resolve("cohort.txt"), "RowCanary\n");
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(directory.resolve("cohort.jar")))) {
            zip.putNextEntry(new ZipEntry("LibraryCanary"));
        }
        cordon.run("fs", "-mkdir", "/cohort").assertSuccess();
        cordon.run("fs", "-put", "cohort.txt", "cohort.jar", "/cohort").assertSuccess();
        Path jar = TestJars.writeJar(directory.resolve("lookup.jar"), LookupJob.class);
        cordon.run("--cluster=alice", "jar", jar, LookupJob.class.getName(), "/cohort/cohort.txt", "/cohort/cohort.jar")
                .assertSuccess();
        assertThat(List.of("/opt-out/RowCanary", "/locks/RowCanary", "LibraryCanary"))
                .allSatisfy(canary -> assertThat(findNodeFiles(canary)).isNotEmpty());

        cordon.run("purge", "/cohort").assertSuccess();
        cordon.run("purge", "--status").assertSuccess();

        assertThat(findNodeFiles("Canary")).isEmpty();
    }

    /** Searches every byte of every node. */
    private static List<Path> findNodeFiles(String text) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path file : MoreFiles.fileTraverser()
                .breadthFirst(cluster.getNodeDirectory("trusted-1").getParent())) {
            try {
                if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
                        && Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
                    files.add(file);
                }
            } catch (NoSuchFileException e) {
                // The node has deleted it since the listing.
            }
        }
        return files;
    }

    @Test
    void emptyAuditNamesItsCause() throws IOException {
        assertThat(cordon.run("audit", "--path=/data/*").errors()).contains("no ingested file is at /data/*");
        assertThat(cordon.run("audit", "--access", "--user=alize").errors()).contains("names no user alize");
        assertThat(cordon.run("audit", "--path=/data", "--until=2001-01-01")
                        .assertSuccess()
                        .errors())
                .isEmpty();
        cordon.run("audit", "--since=2001-01-01", "--until=2001-01-01").assertFailure(2, "--until is exclusive");
    }

    @Test
    void commandFailsIfItsOutputIsLostButNotIfItsReaderHasEnded() throws Exception {
        ProcessBuilder command = new ProcessBuilder(
                        TestLauncher.writeLauncher(directory.resolve("launcher"))
                                .toString(),
                        "audit",
                        "--access",
                        "--cluster=" + directory.resolve("olga"))
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        Process unread = command.start();
        unread.getInputStream().close();

        assertThat(unread.waitFor()).isZero();
        assertThat(command.redirectOutput(new File("/dev/full")).start().waitFor())
                .isEqualTo(1);
    }

    @Test
    void auditorFindsBlocksThatLeftUnderAnotherName() throws IOException {
        Files.writeString(directory.resolve("wards.csv"), "name,ward,day\nAbernethy,west,friday\n");
        for (String path : List.of("/landing", "/copy")) {
            cordon.run("ingest", "--wait", "--policy", "policy.yaml", "wards.csv", path)
                    .assertSuccess();
        }
        cordon.run("fs", "-mv", "/copy", "/renamed").assertSuccess();
        String records = readAudit("--path=/renamed");
        assertThat(records.lines()).isNotEmpty().allMatch(line -> line.contains("/landing/wards.csv"));
        cordon.run("purge", "/renamed").assertSuccess();
        assertThat(readAudit("--path=/renamed")).isEqualTo(records);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void auditLogSurvivesLostDisksUntilAnAuditorPrunesIt() throws IOException {
        String until = "--until=" + Instant.now();
        String blocks = readAudit(until);
        String accesses = readAudit(until, "--access");
        assertThat(blocks).contains(FILE);
        LocalCluster nodes = cordon.getCluster();
        for (String nodeId : List.of("gateway-1", "gateway-2", nodes.getStatus().leaderId())) {
            nodes.killNode(nodeId);
            MoreFiles.deleteRecursively(
                    cluster.getNodeDirectory(nodeId).resolve("audit"), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        cordon.run("--cluster=olga", "audit", "prune", until, "partial").assertFailure(3, "cannot read the log");
        nodes.start();
        cordon.run("audit", "prune", until, "refused").assertFailure(1, "administrator may not");
        assertThat(readAudit(until).lines())
                .containsExactlyInAnyOrderElementsOf(blocks.lines().toList());
        assertThat(readAudit(until, "--access").lines())
                .containsExactlyInAnyOrderElementsOf(accesses.lines().toList());

        cordon.run("--cluster=olga", "audit", "prune", until, "export").assertSuccess();
        assertThat(Files.readAllLines(directory.resolve("export/link.jsonl")))
                .containsAll(blocks.lines().toList());
        assertThat(Files.readAllLines(directory.resolve("export/access.jsonl")))
                .containsExactlyInAnyOrderElementsOf(accesses.lines().toList());
        assertThat(readAudit("--access")).contains("\"kind\":\"prune\",\"user\":\"olga\"");
    }

    private static String readAudit(String... options) throws IOException {
        return cordon.run(Stream.concat(Stream.of("--cluster=olga", "audit", "--format=jsonl"), Stream.of(options))
                        .toArray())
                .assertSuccess()
                .output();
    }

    @Test
    void auditorReadsNoData() throws IOException {
        CommandResult result = cordon.run("--cluster=olga", "fs", "-cat", FILE);
        result.assertFailure(1, "auditor may not");
        assertThat(result.output()).isEmpty();
        cordon.run("--cluster=olga", "job", "list").assertFailure(1, "auditor may not");
        try (Transport auditor = Transport.open(directory.resolve("olga"))) {
            assertThatThrownBy(() -> readBlock(auditor.getChannel("trusted-1")))
                    .hasMessageStartingWith("PERMISSION_DENIED");
        }
    }

    @Test
    void analystReadsNeitherTheAuditLogNorAnotherUsersJobLog() throws IOException {
        String jobId = cordon.run("job", "list", "--json")
                .parseJson()
                .get(0)
                .path("id")
                .asText();
        cordon.run("--cluster=alice", "job", "logs", jobId).assertSuccess();
        cordon.run("--cluster=bob", "job", "logs", jobId).assertFailure(1, "belongs to user alice");
        cordon.run("--cluster=bob", "audit", "--access").assertFailure(1, "analyst may not");
    }

    @Test
    void revokedClientGetsNothing() throws IOException {
        try (Transport analyst = Transport.open(directory.resolve("mallory"))) {
            assertThat(readBlock(analyst.getChannel("trusted-1"))).contains(SECRET);
            for (Member member : analyst.getConfig().members()) {
                Files.writeString(
                        cluster.getNodeDirectory(member.id()).resolve(NodeConfig.REVOCATION_FILE),
                        analyst.getCredentials().getIdentity().serialNumber().toString(16));
            }
            assertThatThrownBy(() -> readBlock(analyst.getChannel("trusted-1")))
                    .hasMessageStartingWith("UNAUTHENTICATED");
            assertThatThrownBy(() -> readBlock(analyst.getChannel("trusted-2")))
                    .hasMessageStartingWith("UNAUTHENTICATED");
        }
        CommandResult result = cordon.run("--cluster=mallory", "fs", "-cat", FILE);
        result.assertFailure(1, "revoked");
        assertThat(result.output()).isEmpty();
    }

    @Test
    void clientWithoutACertificateGetsNothing() throws IOException {
        Member worker = cluster.readClusterConfig().getMember("trusted-1");
        for (var credentials : List.of(
                InsecureChannelCredentials.create(),
                TlsChannelCredentials.newBuilder()
                        .trustManager(cluster.root()
                                .resolve(NodeConfig.AUTHORITY_FILE)
                                .toFile())
                        .build())) {
            ManagedChannel channel = Grpc.newChannelBuilderForAddress(worker.host(), worker.port(), credentials)
                    .build();
            assertThatThrownBy(() -> readBlock(channel)).hasMessageStartingWith("UNAVAILABLE");
            channel.shutdownNow();
        }
    }

    private static String readBlock(Channel worker) {
        return BlobServiceGrpc.newBlockingStub(worker)
                .readDecodedBlock(block)
                .next()
                .getData()
                .toStringUtf8();
    }
}
