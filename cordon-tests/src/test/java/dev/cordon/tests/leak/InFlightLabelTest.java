package dev.cordon.tests.leak;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.pool.BlockUpload;
import dev.cordon.protocol.pool.CodeRecheckServiceGrpc;
import dev.cordon.protocol.pool.RecheckCodeRequest;
import dev.cordon.protocol.task.CheckedTexts;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.storage.CatalogClient;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Labels and link changes that meet blocks and code on their way out. */
@Timeout(900)
class InFlightLabelTest {
    private static Path directory;
    private static TestCluster cordon;

    @BeforeAll
    static void startCluster(@TempDir Path temporary) throws IOException {
        directory = temporary;
        Files.writeString(directory.resolve("notes.yaml"), "{format: csv, columns: {ward: public, note: scan}}");
        Files.writeString(directory.resolve("names.yaml"), "{format: csv, columns: {name: sensitive}}");
        cordon = TestCluster.start(directory, 2, 1);
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    private static void ingest(String name, String policy, String content, String option) throws IOException {
        Files.writeString(directory.resolve(name), content);
        cordon.run("ingest", option, "--policy", policy, name, "/").assertSuccess();
    }

    @Test
    void aBlockThatIsCrossingWhenItsValueIsLabeledIsNeverStored() throws IOException, InterruptedException {
        String notes = new Random(1)
                .longs(200_000)
                .mapToObj(number -> "W," + number + "\n")
                .collect(Collectors.joining("", "ward,note\nW,met Zelda Quillfeather\n", ""));
        Path blocks = cordon.getCluster().getNodeDirectory("untrusted-1").resolve("blocks");
        try (WatchService watcher = blocks.getFileSystem().newWatchService()) {
            blocks.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
            cordon.run("cluster", "set-link", "--rate", "100kbit").assertSuccess();
            ingest("crossing.csv", "notes.yaml", notes, "--replace");
            Waits.await().until(() -> cordon.run("audit").output().contains("/crossing.csv"));

            ingest("crossing-names.csv", "names.yaml", "name\nZelda Quillfeather\n", "--hold");

            cordon.run("cluster", "set-link", "--rate", "1000mbit").assertSuccess();
            ingest("following.csv", "notes.yaml", notes.replace("Zelda Quillfeather", "nobody"), "--wait");
            List<String> names = new ArrayList<>();
            for (WatchKey key = watcher.take(); key != null; key = watcher.poll(1, TimeUnit.SECONDS)) {
                key.pollEvents().forEach(event -> names.add(event.context().toString()));
                key.reset();
            }
            assertThat(names)
                    .contains(getFile("/following.csv").getBlocks(0).getSanitizedId())
                    .doesNotContain(getFile("/crossing.csv").getBlocks(0).getSanitizedId());
        }
    }

    @Test
    void aCloseFailsWhileAGatewayWithAGroupIsPaused() throws IOException {
        ingest("attached.csv", "notes.yaml", "ward,note\nW,attached\n", "--wait");
        String gatewayId;
        try (Transport transport = openDirectory().openAdministratorTransport()) {
            gatewayId = TestCluster.listUntrustedWorkers(transport).getFirst().getGatewayId();
        }
        long processId =
                cordon.getCluster().findProcess(gatewayId).orElseThrow().pid();
        sendSignal("STOP", processId);
        try {
            CommandResult close = cordon.run("link", "close");
            assertThat(close.exitStatus()).isNotZero();
            assertThat(close.errors()).contains(gatewayId);
        } finally {
            sendSignal("CONT", processId);
        }

        Waits.await().until(() -> cordon.run("link", "close").exitStatus() == 0);
        cordon.run("link", "open").assertSuccess();
    }

    @Test
    void aLookupTableIsAuditedWithItsCodeAndOutdatedByALaterLabel() throws IOException {
        ingest("stays.csv", "notes.yaml", "ward,note\n" + "ICU,stable\n".repeat(1_000), "--wait");
        ingest("wards.csv", "notes.yaml", "ward,note\nICU,led by Odalys Thistlewick\n", "--wait");
        Path jar = TestJars.writeJar(directory.resolve("job.jar"), WardDivisions.class);
        cordon.run(
                        "jar",
                        "--placement",
                        "untrusted",
                        jar,
                        WardDivisions.class.getName(),
                        "/stays.csv",
                        "/out",
                        "/wards.csv")
                .assertSuccess();
        assertThat(cordon.run("audit", "--path", "/wards.csv", "--kind", "code")
                        .assertSuccess()
                        .output())
                .contains("lookup table /wards.csv");

        FileEntry table = getFile("/wards.csv");
        List<RecheckCodeRequest.Builder> requests = List.of(
                RecheckCodeRequest.newBuilder()
                        .addTableBlocks(BlockUpload.newBuilder()
                                .setBlock(table.getBlocks(0))
                                .setTable(table.getTable())),
                RecheckCodeRequest.newBuilder()
                        .setTexts(CheckedTexts.newBuilder().addConstants("Odalys Thistlewick")),
                RecheckCodeRequest.newBuilder()
                        .setTexts(CheckedTexts.newBuilder().addSettings("Odalys Thistlewick")),
                RecheckCodeRequest.newBuilder()
                        .setTexts(CheckedTexts.newBuilder().addNames("OdalysThistlewick")));
        try (Transport coordinator = openDirectory().openNodeTransport("coordinator-1")) {
            Predicate<RecheckCodeRequest.Builder> isOutdated =
                    request -> CodeRecheckServiceGrpc.newBlockingStub(coordinator.getChannel("trusted-1"))
                            .recheckCode(request.build())
                            .getIsOutdated();
            assertThat(requests).noneMatch(isOutdated);
            ingest("table-names.csv", "names.yaml", "name\nOdalys Thistlewick\n", "--hold");
            assertThat(requests).allMatch(isOutdated);
        }
    }

    @Test
    void aRevokedApprovalOutdatesTheCodeThatUsesIt() throws IOException {
        Files.writeString(directory.resolve("model.bin"), "weights");
        String hash = Hashing.sha256()
                .hashBytes(Files.readAllBytes(directory.resolve("model.bin")))
                .toString();
        cordon.run("code", "approve", "model.bin").assertSuccess();
        assertThat(cordon.run("code", "approve", "--list").assertSuccess().output())
                .contains(hash, "model.bin");
        RecheckCodeRequest request = RecheckCodeRequest.newBuilder()
                .setTexts(CheckedTexts.newBuilder().addApprovedHashes(hash))
                .build();
        try (Transport coordinator = openDirectory().openNodeTransport("coordinator-1")) {
            var worker = CodeRecheckServiceGrpc.newBlockingStub(coordinator.getChannel("trusted-1"));
            assertThat(worker.recheckCode(request).getIsOutdated()).isFalse();
            cordon.run("code", "approve", "--revoke", hash).assertSuccess();
            assertThat(worker.recheckCode(request).getIsOutdated()).isTrue();
        }
        assertThat(cordon.run("code", "approve", "--list").assertSuccess().output())
                .isEmpty();
    }

    @Test
    void aRepeatedIngestHoldsOnlyAFileThatHasYetToLeave() throws IOException {
        ingest("left.csv", "notes.yaml", "ward,note\nW,left\n", "--wait");
        ingest("left.csv", "notes.yaml", "ward,note\nW,left\n", "--hold");
        cordon.run("pool", "suspend").assertSuccess();
        try {
            ingest("pending.csv", "notes.yaml", "ward,note\nW,pending\n", "--replace");
            ingest("pending.csv", "notes.yaml", "ward,note\nW,pending\n", "--hold");
        } finally {
            cordon.run("pool", "resume").assertSuccess();
        }

        assertThat(getFile("/left.csv").getHeld()).isFalse();
        assertThat(getFile("/pending.csv").getHeld()).isTrue();
    }

    private static ClusterDirectory openDirectory() {
        return new ClusterDirectory(cordon.getCluster().getDirectory());
    }

    private static FileEntry getFile(String path) throws IOException {
        try (Transport transport = openDirectory().openAdministratorTransport()) {
            return new CatalogClient(transport.getCoordinator()).getFile(path);
        }
    }

    private static void sendSignal(String signal, long processId) throws IOException {
        Process kill = new ProcessBuilder("kill", "-" + signal, Long.toString(processId)).start();
        assertThat(kill.onExit().join().exitValue()).isZero();
    }
}
