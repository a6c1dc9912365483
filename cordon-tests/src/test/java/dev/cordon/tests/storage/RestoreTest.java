package dev.cordon.tests.storage;

import static dev.cordon.tests.storage.EmbeddedCluster.deleteTree;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.storage.CatalogClient;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the manual's procedures for lost disks on real processes. */
@Timeout(900)
class RestoreTest {
    private static final List<String> COORDINATOR_IDS = List.of("coordinator-1", "coordinator-2", "coordinator-3");
    private static final List<String> GATEWAY_IDS = List.of("gateway-1", "gateway-2");

    @TempDir
    static Path directory;

    private static TestCluster cordon;

    @BeforeAll
    static void startCluster() throws IOException {
        cordon = TestCluster.start(directory, 2, 1);
        Files.writeString(
                directory.resolve("strict.yaml"),
                "{format: csv, columns: {name: sensitive, ward: public, note: scan}}");
        Files.writeString(
                directory.resolve("loose.yaml"), "{format: csv, columns: {name: public, ward: public, note: scan}}");
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @Test
    void restoredCatalogSendsNothingUntilTheLinkIsOpened() throws IOException {
        stopNodes(List.of("untrusted-1"));
        ingestRow("strict.yaml", "/notes", "Quentin Axel,ICU,sibling of Zebulon Quillfeather");
        ingestRow("loose.yaml", "/relabeled", "Ottoline Vexworth,ER,stable");
        ingestRow("loose.yaml", "/landing", "Barnaby Thistlewood,ER,stable");
        cordon.run("catalog", "backup", "catalog.backup").assertSuccess();
        cordon.run("fs", "-mv", "/landing", "/relabeled").assertSuccess();
        protectValues();
        String earlierJobId = runJob(cordon.getCluster().getDirectory(), "MRN0100100");
        assertThat(readJobLog(cordon.getCluster().getDirectory(), earlierJobId)).contains("MRN0100100");
        assertThat(readStoredJobLogs()).contains("MRN0100100");

        stopNodes(COORDINATOR_IDS);
        stopNodes(GATEWAY_IDS);
        for (String id : GATEWAY_IDS) {
            Files.delete(cordon.getCluster().getNodeDirectory(id).resolve("link-totals"));
        }
        for (String id : COORDINATOR_IDS) {
            deleteTree(cordon.getCluster().getNodeDirectory(id).resolve("catalog"));
            deleteTree(cordon.getCluster().getNodeDirectory(id).resolve("audit"));
        }
        CommandResult restore = cordon.run(
                        "catalog",
                        "restore",
                        "catalog.backup",
                        cordon.getCluster().getNodeDirectory("coordinator-2"))
                .assertSuccess();
        cordon.getCluster().start();

        assertThat(cordon.run("link", "status").assertSuccess().output()).contains("The link is closed");
        cordon.run("link", "close").assertSuccess();
        assertThat(cordon.run("link", "status").assertSuccess().output())
                .contains("The link is closed", "cordon link open");
        assertThat(restore.output()).contains("cordon link open");
        stopNodes(List.of("trusted-1"));
        CommandResult incompleteAudit = cordon.run("audit", "--access");
        assertThat(incompleteAudit.exitStatus()).isNotZero();
        assertThat(incompleteAudit.errors()).contains("trusted-1");
        cordon.getCluster().start();
        assertThat(List.of(incompleteAudit, cordon.run("audit", "--access").assertSuccess()))
                .allSatisfy(audit -> assertThat(audit.output())
                        .containsPattern("ingest.*/patients")
                        .containsPattern("relabel.*/relabeled"));
        Path analyst = directory.resolve("alice");
        new ClusterDirectory(cordon.getCluster().getDirectory()).provisionUser("alice", Role.ANALYST, analyst);
        String laterJobId = runJob(analyst, "MRN0200200");
        assertThat(laterJobId).isNotEqualTo(earlierJobId);
        assertThat(List.of(readJobLog(analyst, laterJobId), readStoredJobLogs()))
                .allSatisfy(log -> assertThat(log).contains("MRN0200200").doesNotContain("MRN0100100"));
        protectValues();
        ingestRow("strict.yaml", "/before-opening", "Other Person,BURNS,stable", "--wait");
        assertThat(inspectUntrustedNode()).doesNotContain("BURNS");
        assertThat(cordon.run("link", "open").assertSuccess().output()).contains("stay held");
        cordon.run("release", "--wait", "/notes").assertSuccess();
        ingestRow("strict.yaml", "/after-opening", "Other Person,RENAL,stable", "--wait");
        assertThat(inspectUntrustedNode())
                .contains("RENAL", "ICU")
                .doesNotContain("Quillfeather", "Vexworth", "Thistlewood");
        cordon.run("catalog", "check").assertSuccess();
    }

    @Test
    void restoreInvalidatesEveryEarlierPermission() throws IOException {
        cordon.run("link", "close").assertSuccess();
        ingestRow("loose.yaml", "/partitions/day=1", "Ignatius Larkspur,ER,stable");
        ingestRow("loose.yaml", "/task-source", "Second Person,ER,stable");
        ingestRow("loose.yaml", "/wards/day=1", "Third Person,NEONATAL,stable");
        cordon.run("fs", "-put", "rows.csv", "/raw").assertSuccess();
        cordon.run("policy", "allow", "marigold").assertSuccess();
        cordon.run("catalog", "backup", "unrepeated.backup").assertSuccess();
        ingestRow("strict.yaml", "/partitions/day=2", "Fourth Person,ER,stable");
        cordon.run("policy", "allow", "--revoke", "marigold").assertSuccess();
        cordon.run("purge", "/raw").assertSuccess();
        try (Transport worker =
                new Transport(NodeConfig.read(cordon.getCluster().getNodeDirectory("trusted-1")))) {
            new CatalogClient(worker.getCoordinator()).renamePath("/task-source", "/task-target", false);
        }
        restoreWithoutAuditLogs("unrepeated.backup");
        cordon.run("link", "open").assertSuccess();

        assertThat(cordon.run("audit", "--access").assertSuccess().output())
                .containsPattern("ingest.*/partitions/day=2")
                .containsPattern("rename.*/task-source");
        assertThat(cordon.run("policy", "allow", "--list").assertSuccess().output())
                .isEmpty();
        cordon.run("relabel", "/partitions").assertSuccess();
        assertThat(cordon.run("ingest", "rows.csv", "/partitions/day=3").errors())
                .contains("A recovery", "give --policy");
        cordon.run("release", "--wait", "/wards").assertSuccess();
        cordon.run("ingest", "--wait", "rows.csv", "/wards/day=2").assertSuccess();
        assertThat(inspectUntrustedNode()).contains("NEONATAL").doesNotContain("Larkspur", "Second Person");
        cordon.run("relabel", "--policy", "strict.yaml", "/partitions").assertSuccess();
        cordon.run("ingest", "rows.csv", "/partitions/day=3").assertSuccess();
        cordon.run("purge", "/raw").assertSuccess();

        replaceDisk("coordinator-3");
        stopNodes(List.of("trusted-2"));
        CommandResult accessAudit = cordon.run("audit", "--access");
        CommandResult linkAudit = cordon.run("audit", "--path", "/wards");
        cordon.getCluster().start();
        assertThat(accessAudit.assertSuccess().output()).containsPattern("purge.*/raw");
        assertThat(linkAudit.assertSuccess().output()).contains("/wards/day=2");
    }

    private static void restoreWithoutAuditLogs(String backup) throws IOException {
        stopNodes(COORDINATOR_IDS);
        for (String id : COORDINATOR_IDS) {
            for (String name : List.of("catalog", "audit")) {
                deleteTree(cordon.getCluster().getNodeDirectory(id).resolve(name));
            }
        }
        cordon.run("catalog", "restore", backup, cordon.getCluster().getNodeDirectory("coordinator-1"))
                .assertSuccess();
        cordon.getCluster().start();
    }

    @Test
    void auditLogsSurviveTheReplacementOfEveryDiskInTurn() throws IOException {
        ingestRow("strict.yaml", "/audited", "Some Person,ICU,stable", "--wait");
        List<String> expectedLogs = readAuditLogs();
        assertThat(expectedLogs).allMatch(log -> log.contains("/audited"));
        for (String id : Iterables.concat(GATEWAY_IDS, COORDINATOR_IDS)) {
            replaceDisk(id);
        }
        assertThat(readAuditLogs()).isEqualTo(expectedLogs);
    }

    private static void replaceDisk(String id) throws IOException {
        stopNodes(List.of(id));
        for (String name : List.of("audit", "link", "catalog")) {
            Path path = cordon.getCluster().getNodeDirectory(id).resolve(name);
            if (Files.exists(path)) {
                deleteTree(path);
            }
        }
        cordon.getCluster().start();
    }

    private static List<String> readAuditLogs() throws IOException {
        return List.of(
                cordon.run("audit", "--path", "/audited", "--format", "jsonl")
                        .assertSuccess()
                        .output(),
                cordon.run("audit", "--access", "--path", "/audited", "--format", "jsonl")
                        .assertSuccess()
                        .output());
    }

    private static void protectValues() throws IOException {
        ingestRow("strict.yaml", "/patients", "Zebulon Quillfeather,LAB,stable");
        cordon.run("relabel", "--policy", "strict.yaml", "/relabeled").assertSuccess();
    }

    private static String inspectUntrustedNode() throws IOException {
        return cordon.run("inspect", cordon.getCluster().getNodeDirectory("untrusted-1"))
                .assertSuccess()
                .output();
    }

    /** Runs a job that prints {@code row}, as the user of {@code userDirectory}, and returns its ID. */
    private static String runJob(Path userDirectory, String row) throws IOException {
        String user = "--cluster=" + userDirectory;
        Path jar = TestJars.writeJar(directory.resolve(row + ".jar"), PrintingJob.class);
        cordon.run(user, "fs", "-put", Files.writeString(directory.resolve("row.txt"), row), "/printed")
                .assertSuccess();
        String progress = cordon.run(user, "jar", jar, PrintingJob.class.getName(), "/printed", "/printed-output")
                .assertSuccess()
                .errors();
        return Pattern.compile("Job (\\d+)")
                .matcher(progress)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private static String readJobLog(Path userDirectory, String jobId) throws IOException {
        return cordon.run("--cluster=" + userDirectory, "job", "logs", jobId)
                .assertSuccess()
                .output();
    }

    private static String readStoredJobLogs() throws IOException {
        StringBuilder logs = new StringBuilder();
        for (String id : List.of("trusted-1", "trusted-2")) {
            logs.append(TestCluster.readTree(
                    cordon.getCluster().getNodeDirectory(id).resolve("job-logs")));
        }
        return logs.toString();
    }

    private static void stopNodes(List<String> ids) throws IOException {
        for (String id : ids) {
            cordon.getCluster().killNode(id);
        }
    }

    private static void ingestRow(String policy, String path, String row, String... options) throws IOException {
        Files.writeString(directory.resolve("rows.csv"), "name,ward,note\n" + row + "\n");
        cordon.run(Stream.concat(Stream.of("ingest", "--policy", policy, "rows.csv", path), Stream.of(options))
                        .toArray())
                .assertSuccess();
    }
}
