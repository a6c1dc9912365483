package dev.cordon.tests.nightly;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.run.Delegation;
import dev.cordon.protocol.run.Grant;
import dev.cordon.protocol.transport.Delegations;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.storage.CatalogClient;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.TestLauncher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code batch --detach} on a cluster of three trusted workers. */
@Timeout(600)
class DetachedBatchTest {
    private static final List<String> WORKER_IDS = List.of("trusted-1", "trusted-2", "trusted-3");

    @TempDir
    static Path directory;

    private static TestCluster cordon;

    @BeforeAll
    static void startCluster() throws IOException {
        Path launcher = TestLauncher.writeLauncher(directory.resolve("launcher"));
        cordon = TestCluster.create(directory, WORKER_IDS.size(), 0, "768m");
        cordon.getCluster()
                .setLaunchHook((_, builder) -> builder.environment().put("CORDON_LAUNCHER", launcher.toString()));
        cordon.getCluster().start();
        for (String analyst : List.of("alice", "bob")) {
            new ClusterDirectory(cordon.getCluster().getDirectory())
                    .provisionUser(analyst, Role.ANALYST, directory.resolve(analyst));
        }
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @Test
    void runSurvivesItsClientAndItsWorkerAndRepeatsNoJob() throws Exception {
        Gate gate = new Gate(directory.resolve("failover-gate"));
        gate.close();
        Path manifest = writeManifest("failover", "job inbox first, gate, job first second, report");
        Object[] command = {"batch", "--cluster=alice", "--detach", "--run-id=failover", manifest};

        assertThat(cordon.run(command).assertSuccess().output()).isEqualTo("failover\n");
        assertThat(cordon.run(command).assertSuccess().errors()).contains("already detached");
        cordon.run("batch", "--cluster=alice", "--run-id=failover", manifest).assertFailure(1, "is detached");
        cordon.run("batch", "--detach", "--run-id=failover", manifest).assertFailure(1, "belongs to alice");
        Path corrected = Files.writeString(
                directory.resolve("corrected.yaml"), Files.readString(manifest).replace("first", "next"));
        cordon.run("batch", "--cluster=alice", "--detach", "--run-id=failover", corrected)
                .assertFailure(1, "other jobs, arguments");
        Files.delete(directory.resolve("failover.jar"));
        waitUntil(() -> Files.exists(gate.directory().resolve("reached")));
        String workerId = WORKER_IDS.stream()
                .filter(id -> !listBatchProcesses(id).isEmpty())
                .findFirst()
                .orElseThrow();
        List<ProcessHandle> processes = listBatchProcesses(workerId);
        cordon.getCluster().killNode(workerId);
        processes.forEach(process -> process.onExit().join());
        gate.open();

        cordon.run("batch", "wait", "failover").assertSuccess();

        cordon.getCluster().startNode(workerId);
        assertThat(cordon.run("fs", "-cat", "/failover/second/part-*").output()).isEqualTo("0\t0\trow\n");
        JsonNode jobs =
                cordon.run("batch", "status", "--json", "failover").parseJson().get("jobs");
        assertThat(jobs.findValuesAsText("user")).containsExactly("alice", "alice");
        CommandResult log =
                cordon.run("batch", "log", "--cluster=alice", "failover").assertSuccess();
        assertThat(log.output()).contains("Step report");
        assertThat(log.errors()).contains("Drivers left files on");
        cordon.run("batch", "log", "--cluster=bob", "failover").assertFailure(1, "does not belong to user bob");

        cordon.run("purge", "/failover/inbox");
        waitUntil(() -> cordon.run("purge", "--status").exitStatus() == 0);
        assertThat(cordon.run("batch", "log", "failover").assertSuccess().output())
                .isEmpty();
    }

    @Test
    void drainWaitsForTheRunThatItsWorkerHosts() throws Exception {
        Gate gate = new Gate(directory.resolve("drain-gate"));
        gate.close();
        cordon.run("batch", "--detach", "--run-id=drain", writeManifest("drain", "gate"))
                .assertSuccess();
        waitUntil(() -> Files.exists(gate.directory().resolve("reached")));
        String workerId = WORKER_IDS.stream()
                .filter(id -> !listBatchProcesses(id).isEmpty())
                .findFirst()
                .orElseThrow();

        TestCluster.RunningCommand drain = cordon.startCommand("cluster", "drain", workerId);

        assertThat(drain.result()).failsWithin(Duration.ofSeconds(8));
        gate.open();
        assertThat(drain.result().join().assertSuccess().output()).contains("is drained");
        assertThat(listBatchProcesses(workerId)).isEmpty();
        cordon.getCluster().killNode(workerId);
        cordon.getCluster().start();
        cordon.run("batch", "wait", "drain").assertSuccess();
    }

    @Test
    void runOfARevokedCertificateIsNotReportedAsContinuing() throws Exception {
        ClusterDirectory cluster = new ClusterDirectory(cordon.getCluster().getDirectory());
        cluster.provisionUser("carol", Role.ANALYST, directory.resolve("carol"));
        cluster.provisionUser("carol", Role.ANALYST, directory.resolve("carol-again"));
        Gate gate = new Gate(directory.resolve("revoked-gate"));
        gate.close();
        Path manifest = writeManifest("revoked", "gate");
        cordon.run("batch", "--cluster=carol", "--detach", "--run-id=revoked", manifest)
                .assertSuccess();
        waitUntil(() -> Files.exists(gate.directory().resolve("reached")));

        try (Transport revoked = Transport.open(directory.resolve("carol"))) {
            for (Member member : revoked.getConfig().members()) {
                Files.writeString(
                        cluster.getNodeDirectory(member.id()).resolve(NodeConfig.REVOCATION_FILE),
                        revoked.getCredentials().getIdentity().serialNumber().toString(16));
            }
        }

        cordon.run("batch", "wait", "revoked").assertFailure(1, "INTERRUPTED");
        assertThat(cordon.run("batch", "status", "revoked").output()).contains("was revoked");
        gate.open();
        assertThat(cordon.run("batch", "--cluster=carol-again", "--detach", "--run-id=revoked", manifest)
                        .errors())
                .doesNotContain("already detached");
        cordon.run("batch", "wait", "revoked");
        waitUntil(
                () -> WORKER_IDS.stream().allMatch(id -> listBatchProcesses(id).isEmpty()));
    }

    @Test
    void overwrittenJarNeverRunsAndASubmissionRepairsIt() throws Exception {
        Path manifest = writeManifest("overwritten", "job inbox out");
        byte[] jar = Files.readAllBytes(directory.resolve("overwritten.jar"));
        // Another comment in the archive's last record leaves a valid jar, which no worker has cached.
        byte[] submitted = Bytes.concat(Arrays.copyOf(jar, jar.length - 2), new byte[] {1, 0, 'a'});
        Files.write(directory.resolve("overwritten.jar"), submitted);
        String storedPath = "/.cordon/jars/" + Hashing.sha256().hashBytes(submitted) + ".jar";
        submitted[submitted.length - 1] = 'b';
        cordon.run("fs", "-mkdir", "-p", "/.cordon/jars").assertSuccess();
        cordon.run("fs", "-put", Files.write(directory.resolve("other.jar"), submitted), storedPath)
                .assertSuccess();

        assertThat(cordon.run("batch", manifest).toString()).contains("has been overwritten");

        cordon.run("batch", "--detach", "--run-id=overwritten", manifest).assertSuccess();
        cordon.run("batch", "wait", "overwritten").assertSuccess();
    }

    @Test
    void killEndsTheProcessAndAResumeFinishesTheRun() throws Exception {
        Gate gate = new Gate(directory.resolve("killed-gate"));
        gate.close();
        Path manifest = writeManifest("killed", "gate, job inbox out");
        cordon.run("batch", "--cluster=alice", "--detach", "--run-id=killed", manifest)
                .assertSuccess();
        waitUntil(() -> Files.exists(gate.directory().resolve("reached")));

        cordon.run("batch", "kill", "--cluster=bob", "killed").assertFailure(1, "belongs to user alice");
        cordon.run("batch", "kill", "--cluster=alice", "killed").assertSuccess();

        cordon.run("batch", "wait", "killed").assertFailure(1, "The run was killed");
        waitUntil(
                () -> WORKER_IDS.stream().allMatch(id -> listBatchProcesses(id).isEmpty()));
        gate.open();
        cordon.run("batch", "--cluster=alice", "--detach", "--resume=killed", manifest)
                .assertSuccess();
        cordon.run("batch", "wait", "killed").assertSuccess();
        assertThat(cordon.run("fs", "-cat", "/killed/out/part-*").output()).isEqualTo("0\trow\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void driverGetsItsBundledLibraryIfItsClientAskedForIt(boolean usesClientClassLoader) throws Exception {
        String runId = "library-" + usesClientClassLoader;
        Map<String, String> environment =
                Map.of("HADOOP_USE_CLIENT_CLASSLOADER", Boolean.toString(usesClientClassLoader));

        cordon.runWithEnvironment(
                        environment,
                        "batch",
                        "--cluster=alice",
                        "--detach",
                        "--run-id=" + runId,
                        writeManifest(runId, "library"))
                .assertSuccess();

        cordon.run("batch", "wait", runId).assertSuccess();
        assertThat(cordon.run("batch", "log", runId).output()).contains("Bundled Guava: " + usesClientClassLoader);
    }

    @Test
    void administratorsKillEndsSubprocessesAndLeavesTheRunToItsOwner() throws Exception {
        Gate gate = new Gate(directory.resolve("stopped-gate"));
        gate.close();
        Path manifest = writeManifest("stopped", "report, subprocess, gate");
        cordon.run("batch", "--cluster=alice", "--detach", "--run-id=stopped", manifest)
                .assertSuccess();
        waitUntil(() -> Files.exists(gate.directory().resolve("reached")));
        List<ProcessHandle> subprocesses = WORKER_IDS.stream()
                .flatMap(id -> listBatchProcesses(id).stream())
                .flatMap(ProcessHandle::descendants)
                .toList();
        assertThat(subprocesses).isNotEmpty();
        try {
            cordon.run("purge", "/stopped/inbox").assertSuccess();
            assertThat(listReports("stopped")).hasSize(1);
            assertThat(cordon.run("purge", "--status").exitStatus()).isEqualTo(1);

            cordon.run("batch", "kill", "stopped").assertSuccess();

            waitUntil(() ->
                    WORKER_IDS.stream().allMatch(id -> listBatchProcesses(id).isEmpty()));
            assertAll(
                    () -> cordon.run("batch", "log", "--cluster=alice", "stopped")
                            .assertSuccess(),
                    // A zombie has no command.
                    () -> waitUntil(() -> subprocesses.stream()
                            .allMatch(process -> process.info().command().isEmpty())),
                    () -> waitUntil(() -> listReports("stopped").isEmpty()),
                    () -> waitUntil(() -> cordon.run("purge", "--status").exitStatus() == 0));
        } finally {
            subprocesses.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void driverWhoseSubprocessRanInAnotherWorkingDirectoryIsRefused() throws Exception {
        Object[] command = {"batch", "--detach", "--run-id=script", writeManifest("script", "report-by-subprocess")};
        cordon.run(command).assertSuccess();
        cordon.run("batch", "wait", "script").assertSuccess();

        cordon.run(command).assertSuccess();

        cordon.run("batch", "wait", "script").assertFailure(1, "Not resumed, because it started a subprocess");
    }

    @Test
    void driverWhoseLocalFileIsInAnotherWorkingDirectoryIsRefused() throws Exception {
        Path manifest = writeManifest("local", "report");
        Object[] command = {"batch", "--detach", "--run-id=local", manifest};
        cordon.run(command).assertSuccess();
        cordon.run("batch", "wait", "local").assertSuccess();

        cordon.run(command).assertSuccess();

        cordon.run("batch", "wait", "local").assertFailure(1, "its local file report.txt has changed");
    }

    private static List<Path> listReports(String runId) throws IOException {
        List<Path> reports = new ArrayList<>();
        for (String workerId : WORKER_IDS) {
            MoreFiles.listFiles(cordon.getCluster().getNodeDirectory(workerId).resolve("batches")).stream()
                    .filter(path -> path.toString().endsWith("," + runId))
                    .map(path -> path.resolve("work/report.txt"))
                    .filter(Files::exists)
                    .forEach(reports::add);
        }
        return reports;
    }

    @Test
    void delegationGivesOnlyAWorkerAnAnalystsRightsUntilItExpires() throws Exception {
        Path worker = cordon.getCluster().getNodeDirectory("trusted-1");
        Delegation valid = signGrant(System.currentTimeMillis() + 3_600_000);
        Delegation extended =
                signGrant(1).toBuilder().setGrant(valid.getGrant()).build();

        try (Transport delegated = openDelegated(worker, valid)) {
            CatalogClient catalog = new CatalogClient(delegated.getCoordinator());
            assertThat(catalog.findStatus("/")).isPresent();
            assertThatThrownBy(() -> catalog.putSetting("name", ByteString.EMPTY))
                    .hasMessageContaining("analyst may not");
        }
        assertRefused(directory.resolve("bob"), valid, "Only a trusted worker");
        assertRefused(worker, signGrant(1), "has expired");
        assertRefused(worker, extended, "signature is wrong");
        assertRefused(
                worker,
                signGrant(Grant.newBuilder()
                        .setExpiryMillis(Long.MAX_VALUE)
                        .setFormatVersion(Delegations.FORMAT_VERSION + 1)),
                "has format version");
    }

    private static void assertRefused(Path holder, Delegation delegation, String message) throws IOException {
        try (Transport delegated = openDelegated(holder, delegation)) {
            assertThatThrownBy(() -> new CatalogClient(delegated.getCoordinator()).listRuns())
                    .hasMessageContaining(message);
        }
    }

    private static Delegation signGrant(long expiryMillis) throws IOException {
        return signGrant(Grant.newBuilder().setExpiryMillis(expiryMillis));
    }

    private static Delegation signGrant(Grant.Builder grant) throws IOException {
        try (Transport administrator = Transport.open(cordon.getCluster().getDirectory())) {
            return new Delegations(administrator.getCredentials()).signGrant(grant.build());
        }
    }

    private static Transport openDelegated(Path holder, Delegation delegation) throws IOException {
        Path copy = Files.createTempDirectory(directory, "delegated");
        for (String name : List.of(
                NodeConfig.CONFIG_FILE, NodeConfig.CERTIFICATE_FILE, NodeConfig.KEY_FILE, NodeConfig.AUTHORITY_FILE)) {
            Files.copy(holder.resolve(name), copy.resolve(name));
        }
        Files.write(copy.resolve(NodeConfig.DELEGATION_FILE), delegation.toByteArray());
        return Transport.open(copy);
    }

    private static List<ProcessHandle> listBatchProcesses(String workerId) {
        return cordon.getCluster().findProcess(workerId).stream()
                .flatMap(ProcessHandle::children)
                .toList();
    }

    private static Path writeManifest(String name, String steps) throws IOException {
        TestJars.writeJar(
                directory.resolve(name + ".jar"),
                DetachedSteps.class,
                FileSteps.class,
                ResumeJobs.class,
                GateFiles.class,
                Ascii.class);
        cordon.run("fs", "-mkdir", "-p", "/" + name + "/inbox").assertSuccess();
        cordon.run("fs", "-put", Files.writeString(directory.resolve(name), "row\n"), "/" + name + "/inbox")
                .assertSuccess();
        return Files.writeString(
                directory.resolve(name + ".yaml"),
                "jobs:\n- {name: steps, jar: %s.jar, class: %s, args: [%s, /%s, %s]}\n"
                        .formatted(
                                name, DetachedSteps.class.getName(), directory.resolve(name + "-gate"), name, steps));
    }
}
