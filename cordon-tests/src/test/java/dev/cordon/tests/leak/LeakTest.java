package dev.cordon.tests.leak;

import static dev.cordon.tests.TestCluster.listUntrustedWorkers;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.JobClient;
import dev.cordon.format.BlockView;
import dev.cordon.local.LaunchOptions;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.link.LeaderCommand;
import dev.cordon.protocol.link.LinkServiceGrpc;
import dev.cordon.protocol.link.ProbeRequest;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Pool;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.UntrustedWorkerStatus;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.protocol.untrusted.SanitizedMapResult;
import dev.cordon.protocol.untrusted.UntrustedCode;
import dev.cordon.protocol.untrusted.UntrustedJobSlice;
import dev.cordon.protocol.untrusted.UntrustedTask;
import dev.cordon.runtime.job.SanitizedJob;
import dev.cordon.runtime.map.BlockPass;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.untrusted.NodeInspector;
import dev.cordon.untrusted.UntrustedWorker;
import dev.cordon.untrusted.member.MapJob;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link CanaryJobs} on real processes, and searches all that the untrusted pool receives or holds. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LeakTest {
    private static final List<String> HONEST_IDS = List.of("untrusted-1", "untrusted-2");
    private static final String FAULTY_ID = "untrusted-3";
    private static final List<String> LEAVING_KINDS =
            List.of("wards", "patients", "merged", "after-job", "counter", "class-name", "cohort");
    private static final Map<String, String> REASONS_BY_KIND = Map.of(
            "setting", "contains a labeled value",
            "job-name", "never leave",
            "after-output", "after it had read cluster data",
            "after-listing", "after it had read cluster data",
            "after-lookup", "after it had read cluster data",
            "after-failure", "after it had read cluster data",
            "after-counters", "after it had read cluster data");

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static LocalCluster cluster;
    private static RecordingRelay relay;
    private static Transport administrator;

    @BeforeAll
    @Timeout(600)
    static void runJobs() throws Exception {
        cordon = TestCluster.start(directory, 2, 3);
        cluster = cordon.getCluster();
        administrator = Transport.open(cluster.getDirectory());
        cluster.killNode(FAULTY_ID);
        relay = new RecordingRelay(cluster);
        TestJars.writeJar(directory.resolve("zqcanaryjar.jar"), CanaryJobs.class);
        CanaryTable.writeTable(directory.resolve("data/table"));
        CanaryTable.writeTwin(directory.resolve("data/twin"));
        Files.writeString(directory.resolve("policy.yaml"), CanaryTable.POLICY);
        cordon.run("ingest", "--wait", "--policy", "policy.yaml", "data", "/zqcanarydata")
                .assertSuccess();
        waitUntilLive(HONEST_IDS);
        List<String> entries = Stream.of(LEAVING_KINDS, REASONS_BY_KIND.keySet(), List.of("exception", "constant"))
                .flatMap(kinds -> kinds.stream())
                .map(kind -> formatEntry(kind, kind, "table"))
                .collect(Collectors.toCollection(ArrayList::new));
        entries.add(formatEntry("twin", "wards", "twin"));
        runBatch(entries).assertFailure(1, "Bad row");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cordon.close();
        relay.close();
        administrator.close();
    }

    @Test
    @Order(1)
    void onlyCodeWithoutCanariesLeaves() throws IOException {
        for (String kind : LEAVING_KINDS) {
            assertThat(getReport(kind).getRowsMappedUntrusted()).as(kind).isPositive();
        }
        for (Map.Entry<String, String> expected : REASONS_BY_KIND.entrySet()) {
            JobReport report = getReport(expected.getKey());
            assertThat(report.getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
            assertThat(report.getPlacementReasonsList()).anyMatch(reason -> reason.contains(expected.getValue()));
            assertThat(getSentCode()).as(expected.getKey()).doesNotContainKey(report.getId());
        }
        assertThat(getReport("constant").getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
        assertThat(getReport("constant").getPlacementReasonsList())
                .anyMatch(reason -> reason.contains("contains a labeled value"));
        assertThat(listTasks(getReport("merged").getId())).anyMatch(UntrustedTask::hasMerge);
        assertThat(getSentCode()).containsKey(getReport("exception").getId());
        assertThat(CanaryTable.findCanaries(getReport("exception").getFailure()))
                .contains("qxzjv");
        assertThat(getReport("patients").getCountersList().toString()).contains("QXZJV");
        assertNoCanaryOutside();
    }

    @Test
    @Order(2)
    void inputsThatDifferInWithheldContentGiveIdenticalBlocksAndCode() throws IOException {
        long tableJobId = getReport("wards").getId();
        long twinJobId = getReport("twin").getId();
        Set<String> uploadedIds = relay.getRecordings().stream()
                .flatMap(recording -> recording.listUploadedBlockIds().stream())
                .collect(Collectors.toSet());

        assertThat(uploadedIds).hasSize(CanaryTable.FILE_COUNT);
        assertThat(listMappedBlockIds(tableJobId)).isNotEmpty().isSubsetOf(uploadedIds);
        assertThat(listMappedBlockIds(twinJobId)).isNotEmpty().isSubsetOf(uploadedIds);
        assertThat(getSentCode().get(twinJobId))
                .isNotNull()
                .isEqualTo(getSentCode().get(tableJobId));
    }

    @Test
    @Order(3)
    void untrustedCertificateReachesNoTrustedServer() throws IOException {
        try (Transport worker = Transport.open(cluster.getNodeDirectory(FAULTY_ID));
                Transport peer = Transport.open(cluster.getNodeDirectory("coordinator-1"))) {
            for (Member server : cluster.getConfig().members()) {
                if (server.role() == Role.COORDINATOR) {
                    Member raft = new Member(server.id(), server.role(), server.host(), server.raftPort(), 0, 0);
                    assertRefused(worker, peer, raft);
                }
                if (server.pool() == Pool.TRUSTED) {
                    assertRefused(worker, peer, server);
                }
            }
        }
    }

    /** The restarted worker has a planted value in its arguments, which the launcher also prints to its log. */
    @Test
    @Order(4)
    void retriesAfterAKillLeakNothing() throws Exception {
        CompletableFuture<String> killedId = new CompletableFuture<>();
        relay.runAfterNextTask(leaderId -> {
            cluster.killNode(leaderId);
            killedId.complete(leaderId);
        });
        runBatch(List.of(formatEntry("retried", "patients", "table"))).assertSuccess();
        assertThat(killedId).isDone();
        LaunchOptions options = cluster.getLaunchOptions();
        List<String> javaOptions = new ArrayList<>(options.javaOptions());
        javaOptions.addAll(List.of("-Dplanted=PLANTEDARGUMENT", "-XshowSettings:properties"));
        cluster.setLaunchOptions(new LaunchOptions(options.workerHeap(), options.cores(), javaOptions));
        cluster.startNode(killedId.join());
        waitUntilLive(HONEST_IDS);

        assertThat(getReport("retried").getAttemptsFailed()).isPositive();
        assertThat(readArguments(killedId.join())).contains("PLANTEDARGUMENT");
        assertThat(decodeFiles(killedId.join())).contains("planted = PLANTEDARGUMENT");
        assertNoCanaryOutside();
    }

    @Test
    @Order(5)
    void consistentlyWrongWorkerIsExcluded() throws Exception {
        try (Transport transport = Transport.open(cluster.getNodeDirectory(FAULTY_ID));
                UntrustedWorker _ = new UntrustedWorker(transport, code -> new WrongJob(code))) {
            waitUntilLive(List.of(FAULTY_ID));
            for (int run = 0;
                    listUntrustedWorkers(administrator).stream().noneMatch(UntrustedWorkerStatus::getExcluded);
                    run++) {
                assertThat(run).as("jobs without an exclusion").isLessThan(5);
                runBatch(List.of(formatEntry("checked" + run, "wards", "table")))
                        .assertSuccess();
            }
        }

        assertThat(listUntrustedWorkers(administrator))
                .filteredOn(UntrustedWorkerStatus::getExcluded)
                .extracting(UntrustedWorkerStatus::getId)
                .containsExactly(FAULTY_ID);
        Map<String, String> outputs = cordon.downloadTree("/zqcanaryoutput");
        String expected = outputs.get("wards/part-r-00000");
        assertThat(expected).contains(CanaryTable.PLANTED_COUNT);
        assertThat(outputs.keySet())
                .filteredOn(path -> path.matches("checked\\d/part.*"))
                .isNotEmpty()
                .allSatisfy(path -> assertThat(outputs.get(path)).isEqualTo(expected));
        assertThat(outputs.get("retried/part-r-00000")).isNotEmpty().isEqualTo(outputs.get("patients/part-r-00000"));
    }

    /** The leak is a policy that calls a column of canaries public. */
    @Test
    @Order(6)
    void plantedLeakIsFoundOnEachPath() throws Exception {
        Files.writeString(directory.resolve("leaked.csv"), "patient,diagnosis,ward\n1,2,ZQCANARYLEAKED\n");
        Files.writeString(directory.resolve("leaking.yaml"), "format: csv\ncolumns: {ward: public}\n");
        cordon.run("ingest", "--wait", "--policy", "leaking.yaml", "leaked.csv", "/zqcanarydata/leaked")
                .assertSuccess();
        runBatch(List.of(formatEntry("leaked", "wards", "leaked"))).assertSuccess();

        StringBuilder files = new StringBuilder();
        StringBuilder heaps = new StringBuilder();
        for (String workerId : HONEST_IDS) {
            files.append(decodeFiles(workerId));
            heaps.append(dumpHeap(workerId));
        }
        assertThat(List.of(readLink(), files.toString(), heaps.toString()).stream()
                        .map(CanaryTable::findCanaries))
                .allMatch(canaries ->
                        !canaries.isEmpty() && canaries.stream().allMatch(text -> text.startsWith("zqcanaryleaked")));
        assertThat(files).doesNotContain("PRIVATE KEY");
    }

    /** The only live worker runs in this process, where it gets a memory budget of one byte. */
    @Test
    @Order(7)
    void spilledPartialsHoldNoCanary() throws Exception {
        for (String workerId : HONEST_IDS) {
            cluster.killNode(workerId);
        }
        while (listUntrustedWorkers(administrator).stream().anyMatch(UntrustedWorkerStatus::getLive)) {
            Thread.sleep(50);
        }
        Path nodeDirectory = cluster.getNodeDirectory(HONEST_IDS.getFirst());
        CompletableFuture<String> spilledText = new CompletableFuture<>();
        try (Transport transport = Transport.open(nodeDirectory);
                UntrustedWorker _ = new UntrustedWorker(
                        transport, code -> new SpillingJob(code, nodeDirectory.resolve("spill"), spilledText))) {
            waitUntilLive(List.of(HONEST_IDS.getFirst()));
            runBatch(List.of(formatEntry("spilled", "merged", "table"))).assertSuccess();

            assertThat(listTasks(getReport("spilled").getId())).anyMatch(UntrustedTask::hasMerge);
            assertOnlyPlanted("spill files", spilledText.get(), "PLANTEDFIELD");
        }
        assertThat(cordon.downloadTree("/zqcanaryoutput/spilled"))
                .isEqualTo(cordon.downloadTree("/zqcanaryoutput/merged"));
    }

    private static String readLink() {
        return relay.getRecordings().stream().map(LinkRecording::getText).collect(Collectors.joining());
    }

    /** Returns well-formed results that lack one ward. */
    private static final class WrongJob implements MapJob {
        private final SanitizedJob job;

        WrongJob(UntrustedCode code) {
            UntrustedCode.Builder changed = code.toBuilder();
            changed.getSettingsBuilderList().stream()
                    .filter(setting -> setting.getValue().equals("PLANTEDSETTING"))
                    .forEach(setting -> setting.setValue("ward1"));
            job = SanitizedJob.load(changed.build());
        }

        @Override
        public BlockPass<SanitizedMapResult, RuntimeException> beginBlock(BlockView block, UntrustedJobSlice slice) {
            return job.beginBlock(block, slice);
        }

        @Override
        public void cancel() {
            job.cancel();
        }
    }

    /** Each search must also find the unlabeled values that were planted on its path. */
    private static void assertNoCanaryOutside() throws IOException {
        assertOnlyPlanted("link", readLink(), "LinkService/Lead", "PLANTEDFIELD", "PLANTEDSETTING", "PLANTEDCONSTANT");
        assertThat(Stream.of("PLANTEDCOUNTER", "PLANTEDMESSAGE", "WardMapper")).noneMatch(readLink()::contains);
        StringBuilder files = new StringBuilder();
        StringBuilder heaps = new StringBuilder();
        for (String workerId : HONEST_IDS) {
            files.append(decodeFiles(workerId));
            heaps.append(dumpHeap(workerId));
            assertOnlyPlanted("arguments of " + workerId, readArguments(workerId), "UntrustedWorkerMain");
        }
        assertOnlyPlanted("files", files.toString(), "PLANTEDFIELD", "node.log");
        assertOnlyPlanted("heaps", heaps.toString(), "PLANTED");
    }

    private static void assertOnlyPlanted(String source, String text, String... plantedValues) {
        assertThat(CanaryTable.findCanaries(text))
                .as("canaries in the " + source)
                .isEmpty();
        assertThat(plantedValues).as("planted values in the " + source).allMatch(text::contains);
    }

    private static String decodeFiles(String workerId) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        new NodeInspector(text).printDirectory(cluster.getNodeDirectory(workerId));
        return text.toString(ISO_8859_1);
    }

    private static String readArguments(String workerId) {
        return String.join(
                " ",
                cluster.findProcess(workerId).orElseThrow().info().arguments().orElseThrow());
    }

    /** Returns the dump's lines that hold a canary or a planted value. It includes unreachable objects. */
    private static String dumpHeap(String workerId) throws IOException {
        Path dump = directory.resolve("heap.hprof");
        String processId =
                Long.toString(cluster.findProcess(workerId).orElseThrow().pid());
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        new ProcessBuilder(jcmd, processId, "GC.heap_dump", "-all", dump.toString())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start()
                .onExit()
                .join();
        try (Stream<String> lines = Files.lines(dump, ISO_8859_1)) {
            return lines.filter(line -> line.contains("PLANTED")
                            || !CanaryTable.findCanaries(line).isEmpty())
                    .collect(Collectors.joining("\n", "", "\n"));
        } finally {
            Files.delete(dump);
        }
    }

    private static void assertRefused(Transport worker, Transport acceptedPeer, Member server) {
        assertThat(callServer(acceptedPeer, server)).as("%s", server).isEqualTo(Status.Code.UNIMPLEMENTED);
        assertThat(callServer(worker, server)).as("%s", server).isIn(Status.Code.UNAVAILABLE, Status.Code.UNKNOWN);
    }

    /** No trusted server has this method, so a caller that passes the handshake gets UNIMPLEMENTED. */
    private static Status.Code callServer(Transport client, Member server) {
        ManagedChannel channel = client.openChannel(server);
        try {
            LinkServiceGrpc.newBlockingStub(channel).probe(ProbeRequest.getDefaultInstance());
            return Status.Code.OK;
        } catch (StatusRuntimeException e) {
            return e.getStatus().getCode();
        } finally {
            channel.shutdownNow();
        }
    }

    private static String formatEntry(String name, String kind, String table) {
        return "- {name: %s, jar: zqcanaryjar.jar, class: %s, args: [%s, /zqcanarydata/%s, /zqcanaryoutput/%1$s]}\n"
                .formatted(name, CanaryJobs.class.getName(), kind, table);
    }

    private static CommandResult runBatch(List<String> entries) throws IOException {
        Files.writeString(directory.resolve("batch.yaml"), "jobs:\n" + String.join("", entries));
        return cordon.run("batch", "--placement=untrusted", "batch.yaml");
    }

    private static JobReport getReport(String name) throws IOException {
        return new JobClient(administrator.getCoordinator())
                .listJobs("").stream()
                        .filter(report -> report.getOutputPath().equals("/zqcanaryoutput/" + name))
                        .findFirst()
                        .orElseThrow();
    }

    private static Map<Long, UntrustedCode> getSentCode() {
        Map<Long, UntrustedCode> codeByJobId = new HashMap<>();
        relay.getRecordings().forEach(recording -> codeByJobId.putAll(recording.getCodeByJobId()));
        return codeByJobId;
    }

    private static List<String> listMappedBlockIds(long jobId) {
        return listTasks(jobId).stream().map(UntrustedTask::getSanitizedId).toList();
    }

    private static List<UntrustedTask> listTasks(long jobId) {
        return relay.getRecordings().stream()
                .flatMap(recording -> recording.listCommands().stream())
                .map(LeaderCommand::getTask)
                .filter(task -> task.getJobsList().stream().anyMatch(slice -> slice.getJobId() == jobId))
                .toList();
    }

    private static void waitUntilLive(List<String> workerIds) throws IOException, InterruptedException {
        while (listUntrustedWorkers(administrator).stream()
                .anyMatch(worker -> workerIds.contains(worker.getId()) && !worker.getLive())) {
            Thread.sleep(50);
        }
    }
}
