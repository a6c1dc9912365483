package dev.cordon.tests.recovery;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.sun.net.httpserver.HttpServer;
import dev.cordon.client.JobClient;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills or pauses a node while a job's last task runs, after its other tasks have finished. */
@Timeout(300)
class RepeatedTaskTest {
    private static final List<String> LINES =
            IntStream.range(0, 90).mapToObj("line%02d"::formatted).toList();
    private static final Path H2_JAR =
            Path.of("target/bundled-libraries/h2.jar").toAbsolutePath();

    enum Fault {
        KILL_WORKER,
        PAUSE_WORKER,
        KILL_LEADER,
        PAUSE_LEADER
    }

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Transport administrator;
    private static Process database;
    private static String url;

    @BeforeAll
    static void startCluster() throws Exception {
        int port;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        url = "jdbc:h2:tcp://127.0.0.1:" + port + "/mem:lines;DB_CLOSE_DELAY=-1";
        database = startH2("Server", "-tcp", "-tcpPort", Integer.toString(port), "-ifNotExists");
        assertThat(database.inputReader().readLine()).contains("running");
        cordon = TestCluster.start(directory, 3, 0);
        administrator = Transport.open(cordon.getCluster().getDirectory());
        Path jar = TestJars.writeJar(directory.resolve("gated.jar"), GatedJobs.class, AccessJobs.class);
        Files.copy(H2_JAR, Files.createDirectory(directory.resolve("lib")).resolve("h2.jar"));
        Files.copy(
                Path.of(Zstd.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI()),
                directory.resolve("lib/zstd.jar"));
        TestJars.runTool("jar", List.of("uf", jar, "-C", directory, "lib"));
        Path input = Files.createDirectory(directory.resolve("input"));
        for (List<String> lines : Lists.partition(LINES, LINES.size() / GatedJobs.TASK_COUNT)) {
            Files.write(input.resolve(lines.getFirst()), lines);
        }
        cordon.run("fs", "-put", input, "/input").assertSuccess();
    }

    @AfterAll
    static void stopCluster() {
        database.destroyForcibly();
        cordon.close();
        administrator.close();
    }

    @ParameterizedTest
    @EnumSource
    void randomPartitionsHoldEachLineOnce(Fault fault) throws Exception {
        runJob("random", "/" + fault, fault).assertSuccess();

        assertThat(cordon.run("fs", "-cat", "/" + fault + "/part-*").output().lines())
                .containsExactlyInAnyOrderElementsOf(LINES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void localFileMovedToTheOutputDirectoryKeepsOneCopy(boolean reducerFails) throws Exception {
        String name = "moving-" + reducerFails;
        Path jar = TestJars.writeJar(directory.resolve(name + ".jar"), MovingJob.class);
        Path source = Files.write(directory.resolve(name), List.of(name));

        cordon.run("jar", jar, MovingJob.class.getName(), "/input/line00", "/" + name, source, reducerFails);

        assertThat(source).doesNotExist();
        String outputCopy = cordon.run("fs", "-cat", "/" + name + "/moved").output();
        String recoveryCopies =
                cordon.run("fs", "-cat", "/.cordon/recovery-*/*/" + name).output();
        assertThat((reducerFails ? recoveryCopies : outputCopy).lines()).containsExactly(name);
        assertThat(reducerFails ? outputCopy : recoveryCopies).isEmpty();
    }

    @Test
    void failedReducerKeepsTheCopyOfAFinishedMapperThatDeletedItsSource() throws Exception {
        Path jar = TestJars.writeJar(directory.resolve("copying.jar"), MovingJob.class);
        Path source = Files.writeString(directory.resolve("copying"), "only copy");

        CommandResult result =
                cordon.run("jar", jar, MovingJob.class.getName(), "/input/line00", "/copying", source, true, "copy");

        String recoveryDirectory = "/.cordon/recovery-" + getReport().getId();
        result.assertFailure(1, recoveryDirectory);
        assertThat(source).doesNotExist();
        assertThat(cordon.downloadTree(recoveryDirectory).values()).containsExactly("only copy");
    }

    @ParameterizedTest
    @EnumSource
    void filesOutsideTheOutputDirectoryGetEachLineOnce(Fault fault) throws Exception {
        String target = "/side-" + fault;
        runJob("side-files", target, fault).assertSuccess();

        assertThat(cordon.run("fs", "-cat", target + "/lines-*", target + "/backup-*")
                        .output()
                        .lines())
                .containsExactlyInAnyOrderElementsOf(
                        Iterables.concat(LINES, Collections.nCopies(2 * GatedJobs.TASK_COUNT, "earlier")));
    }

    @ParameterizedTest
    @CsvSource({
        "reducers, KILL_WORKER",
        "reducers, PAUSE_WORKER",
        "reducers, KILL_LEADER",
        "reducers, PAUSE_LEADER",
        "export, KILL_WORKER"
    })
    void databaseGetsEachLineOnce(String kind, Fault fault) throws Exception {
        runSql("drop table if exists lines; create table lines (line varchar)");

        runJob(kind, url, fault).assertSuccess();

        assertThat(listRows()).containsExactlyInAnyOrderElementsOf(LINES);
    }

    @Test
    void jobFailsRatherThanRepeatItsOwnStatements() throws Exception {
        runSql("drop table if exists lines; create table lines (line varchar)");

        runJob("statements", url, Fault.KILL_WORKER).assertFailure(1, "has written outside the cluster");

        assertThat(listRows()).isNotEmpty().doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL_LEADER", "PAUSE_LEADER"})
    void newLeaderAdoptsAReducerThatRunsItsOwnStatements(Fault fault) throws Exception {
        runSql("drop table if exists lines; create table lines (line varchar)");

        runJob("statements", url, fault).assertSuccess();

        assertThat(listRows()).containsExactlyInAnyOrderElementsOf(LINES);
    }

    @Test
    void newLeaderAdoptsAReducerThatHasWrittenALocalFile() throws Exception {
        Path spool = Files.createTempDirectory(directory, "spool");

        runJob("random-name", spool.toString(), Fault.KILL_LEADER).assertSuccess();

        assertHoldsEachLineOnce(spool);
    }

    @Test
    void newLeaderRepeatsNoStreamingProgram() throws Exception {
        Path sent = directory.resolve("streaming-sent");
        Path gate = directory.resolve("streaming-gate");
        // The task of the last line waits, and the others finish.
        String script = "tee -a '%s' | tee rows\nwhile grep -q %s rows && [ ! -e '%s' ]; do sleep 0.1; done\n"
                .formatted(sent, LINES.getLast(), gate);
        TestCluster.RunningCommand client = startStreamingJob("adopted", script);
        waitUntil(() -> Files.exists(sent) && Files.readAllLines(sent).size() >= LINES.size());
        String leaderId = cordon.getCluster().getStatus().leaderId();

        cordon.getCluster().killNode(leaderId);
        waitUntil(() -> hasOtherLeader(leaderId));
        Files.createFile(gate);
        CommandResult result = client.result().join();
        cordon.getCluster().start();

        result.assertSuccess();
        assertThat(Files.readAllLines(sent)).containsExactlyInAnyOrderElementsOf(LINES);
        assertStreamedEachLineOnce("adopted");
    }

    @Test
    void killedStreamingProgramRunsAgain() throws Exception {
        Path marker = directory.resolve("program-killed");

        startStreamingJob("killed", "cat\nmkdir '" + marker + "' && kill -9 $$\nexit 0\n")
                .result()
                .join()
                .assertSuccess();

        assertThat(marker).exists();
        assertStreamedEachLineOnce("killed");
    }

    private static TestCluster.RunningCommand startStreamingJob(String name, String script) throws IOException {
        return cordon.startCommand(
                "jar",
                Path.of("target/published-jobs/hadoop-streaming.jar").toAbsolutePath(),
                "org.apache.hadoop.streaming.HadoopStreaming",
                "-input",
                "/input",
                "-output",
                "/streamed-" + name,
                "-mapper",
                "sh " + Files.writeString(directory.resolve(name + ".sh"), script),
                "-reducer",
                "cat");
    }

    private static void assertStreamedEachLineOnce(String name) throws IOException {
        assertThat(cordon.run("fs", "-cat", "/streamed-" + name + "/part-*")
                        .output()
                        .lines()
                        .map(String::strip))
                .containsExactlyElementsOf(LINES);
    }

    @Test
    void jobFailsRatherThanAppendToALocalFileAgain() throws Exception {
        Path file = directory.resolve("appended");

        runJob("append", file.toString(), Fault.KILL_WORKER).assertFailure(1, "has written outside the cluster");

        assertThat(Files.readAllLines(file)).containsExactlyInAnyOrderElementsOf(LINES);
        assertThat(cordon.run("fs", "-cat", "/ledger/*").output().lines()).containsExactlyInAnyOrderElementsOf(LINES);
    }

    @Test
    void taskThatHasUsedATemporaryFileRunsAgain() throws Exception {
        runJob("scratch-file", "/scratch-file", Fault.KILL_LEADER).assertSuccess();

        assertThat(cordon.run("fs", "-cat", "/scratch-file/part-*").output().lines())
                .containsExactlyInAnyOrderElementsOf(LINES);
    }

    @Test
    void streamingTaskRunsAgain() throws Exception {
        Path marker = directory.resolve("streaming-killed");

        startStreamingJob("repeated", "mkdir '" + marker + "' && kill -9 $PPID\ncat\n")
                .result()
                .join()
                .assertSuccess();

        assertThat(marker).exists();
        assertStreamedEachLineOnce("repeated");
    }

    @Test
    void taskThatReadsThroughDbInputFormatRunsAgain() throws Exception {
        createImportedTable();

        runJob("import", url, Fault.KILL_WORKER).assertSuccess();

        assertThat(cordon.run("fs", "-cat", "/imported/part-*").output().lines())
                .containsExactlyInAnyOrderElementsOf(LINES);
        assertThat(getReport().getReadExternally()).isTrue();
    }

    @Test
    void jobFailsRatherThanRepeatAReflectiveWriteOnTheConnectionOfDbInputFormat() throws Exception {
        createImportedTable();

        CommandResult result = runJob("import-reflection", url, Fault.KILL_WORKER);

        assertThat(runSql("select line from seen").stream().filter(row -> row.startsWith("line")))
                .map(String::strip)
                .containsExactlyInAnyOrderElementsOf(LINES);
        result.assertFailure(1, "has written outside the cluster");
    }

    @ParameterizedTest
    @CsvSource({"import-query, false", "import-handle, true", "import-socket, true"})
    void effectOfARowOfDbInputFormatTakesThePermit(String kind, boolean takesPermit) throws Exception {
        createImportedTable();
        Path gate = Files.createTempDirectory(directory, "gate");
        Files.createFile(gate.resolve("open"));

        try (ServerSocket server = new ServerSocket(0, 2 * LINES.size(), InetAddress.getLoopbackAddress())) {
            String port = "-Dport=" + server.getLocalPort();
            cordon.run("jar", "gated.jar", GatedJobs.class.getName(), "-Dgate=" + gate, port, kind, "/input", url)
                    .assertSuccess();
        }

        assertThat(getReport().getHadWritePermit()).isEqualTo(takesPermit);
    }

    private static void createImportedTable() throws Exception {
        runSql("drop table if exists lines, seen; create table lines (line varchar); create table seen (line varchar);"
                + " insert into lines values ('" + String.join("'), ('", LINES) + "')");
    }

    @ParameterizedTest
    @CsvSource({"fixed-name, KILL_WORKER", "random-name, KILL_WORKER", "script, KILL_WORKER"})
    void jobFailsRatherThanRepeatATaskThatHasWrittenALocalFile(String kind, Fault fault) throws Exception {
        Path spool = Files.createDirectory(
                Files.createTempDirectory(directory, "parent").resolve("spool-" + kind));

        runJob(kind, spool.toString(), fault).assertFailure(1, "reduce task 2 would have to run again");

        assertHoldsEachLineOnce(spool);
    }

    @ParameterizedTest
    @CsvSource({
        // kind, takes the write permit, reads outside the cluster, needs a process of its own
        "none, false, false, false",
        "temporary-file, false, false, false",
        "native-codec, false, false, false",
        "log, false, false, false",
        "absent-deletion, false, false, false",
        "working-file, false, false, true",
        "lookup, false, true, false",
        "shared-library-read, false, true, false",
        "reflective-write, true, false, true",
        "write-through-link, true, false, true",
        "subprocess, true, true, true",
        "socket, true, true, true"
    })
    void accessIsClassifiedAtTheJdk(String kind, boolean takesPermit, boolean readsExternally, boolean needsProcess)
            throws Exception {
        Path local = Files.writeString(directory.resolve("access-" + kind), "local");
        try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            cordon.run(
                            "jar",
                            "gated.jar",
                            AccessJobs.class.getName(),
                            "-Dport=" + server.getLocalPort(),
                            kind,
                            "/access-" + kind,
                            local)
                    .assertSuccess();
        }

        JobReport report = getReport();
        assertThat(report.getHadWritePermit()).as("permit").isEqualTo(takesPermit);
        assertThat(report.getReadExternally()).as("read").isEqualTo(readsExternally);
        assertThat(report.getPlacementReasonsList().toString().contains("process of its own"))
                .as("%s", report.getPlacementReasonsList())
                .isEqualTo(needsProcess);
        assertThat(cordon.run("fs", "-test", "-e", "/.cordon/recovery-" + report.getId())
                        .exitStatus())
                .isEqualTo(1);
        assertThat(cordon.getCluster().getNodeDirectory("trusted-1").getParent())
                .satisfies(nodes -> assertThat(Stream.of(nodes.toFile().listFiles())
                                .flatMap(node -> Stream.ofNullable(
                                        node.toPath().resolve("tmp").toFile().list()))
                                .flatMap(Stream::of))
                        .noneMatch(name -> name.startsWith("access")));
    }

    @ParameterizedTest
    @CsvSource({
        "url-GET, false",
        "url-POST, true",
        "client-GET, false",
        "client-DELETE, true",
        "sql-select, false",
        "sql-drop, true",
        "sql-init, true",
        "hdfs-exists, false",
        "hdfs-delete, true"
    })
    void onlyARequestThatMayWriteTakesThePermit(String kind, boolean takesPermit) throws Exception {
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    exchange.sendResponseHeaders(200, -1);
                    exchange.close();
                });
        server.start();
        String address = kind.startsWith("sql")
                ? url
                : "http://127.0.0.1:" + server.getAddress().getPort();
        try {
            cordon.run(
                            "jar",
                            "gated.jar",
                            AccessJobs.class.getName(),
                            "-Daddress=" + address,
                            "-Dipc.client.rpc-timeout.ms=500",
                            "request-" + kind,
                            "/request-" + kind,
                            "unused")
                    .assertSuccess();
        } finally {
            server.stop(0);
        }

        assertThat(getReport().getHadWritePermit()).isEqualTo(takesPermit);
        assertThat(getReport().getReadExternally()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"fail, FAILED", "time-out, FAILED", "wait, KILLED", "exit, FAILED", "buffered-time-out, FAILED"})
    void unfinishedPermitHolderKeepsItsOutputAndAborts(String kind, String expectedState) throws Exception {
        Path local = Files.writeString(directory.resolve("consumed-" + kind), "only copy");
        Path events = Path.of(local + ".events");
        TestCluster.RunningCommand client =
                cordon.startCommand("jar", "gated.jar", AccessJobs.class.getName(), kind, "/consumed-" + kind, local);
        if (kind.equals("wait")) {
            waitUntil(() -> Files.notExists(local));
            cordon.run("job", "kill", getReport().getId()).assertSuccess();
        }

        assertThat(client.result().join().exitStatus()).isEqualTo(1);

        String recoveryDirectory = "/.cordon/recovery-" + getReport().getId();
        assertThat(getReport().getState()).isEqualTo(JobState.valueOf("JOB_STATE_" + expectedState));
        assertThat(getReport().getFailure()).contains(recoveryDirectory);
        waitUntil(() -> Files.readString(events).contains("abortJob"));
        assertThat(Files.readAllLines(events)).containsExactly("setupJob", "abortTask", "abortJob " + expectedState);
        assertThat(cordon.downloadTree(recoveryDirectory).values())
                .containsExactlyInAnyOrder("only copy", "only copy\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"random-name", "script"})
    void jobRestartsBeforeItsFirstLocalFile(String kind) throws Exception {
        Path spool = Files.createTempDirectory(directory, "spool");
        Path gate = Files.createTempDirectory(directory, "gate");
        TestCluster.RunningCommand client = runUntilGate(kind, spool.toString(), gate);

        Files.createFile(gate.resolve("open"));

        client.result().join().assertSuccess();
        assertHoldsEachLineOnce(spool);
    }

    @Test
    void jobFailsRatherThanRepeatATaskThatHasRenamedALocalFile() throws Exception {
        Path spool = Files.createTempDirectory(directory, "spool");
        for (int partition = 0; partition < GatedJobs.TASK_COUNT; partition++) {
            Files.createFile(spool.resolve("queued-" + partition));
        }

        runJob("renamed-file", spool.toString(), Fault.KILL_WORKER)
                .assertFailure(1, "reduce task 2 would have to run again");
    }

    private static void assertHoldsEachLineOnce(Path spool) throws IOException {
        assertThat(spool.toFile().list()).hasSize(GatedJobs.TASK_COUNT);
        assertThat(TestCluster.readTree(spool).values().stream().flatMap(String::lines))
                .containsExactlyInAnyOrderElementsOf(LINES);
    }

    @Test
    void temporaryFileOfTheLastReducerDoesNotRestartADatabaseJob() throws Exception {
        runSql("drop table if exists lines; create table lines (line varchar)");
        Path gate = Files.createTempDirectory(directory, "gate");
        TestCluster.RunningCommand client = runUntilGate("temporary-file", url, gate);

        Files.createFile(gate.resolve("open"));

        client.result().join().assertSuccess();
        assertThat(listRows()).containsExactlyInAnyOrderElementsOf(LINES);
    }

    private static TestCluster.RunningCommand runUntilGate(String kind, String target, Path gate) throws Exception {
        TestCluster.RunningCommand client = cordon.startCommand(
                "jar", "gated.jar", GatedJobs.class.getName(), "-Dgate=" + gate, kind, "/input", target);
        waitUntil(() -> gate.toFile().list().length > 0 || client.result().isDone());
        if (!kind.equals("statements")) {
            waitUntil(() -> client.result().isDone() || getProgress(kind) > 0.6);
        }
        assertThat(client.result()).isNotDone();
        return client;
    }

    private static CommandResult runJob(String kind, String target, Fault fault) throws Exception {
        Path gate = Files.createTempDirectory(directory, "gate");
        TestCluster.RunningCommand client = runUntilGate(kind, target, gate);
        // A linearizable write follows the records of the finished tasks into the log.
        cordon.run("job", "priority", getReport().getId(), 1).assertSuccess();
        String leaderId = cordon.getCluster().getStatus().leaderId();
        boolean hitsLeader = fault == Fault.KILL_LEADER || fault == Fault.PAUSE_LEADER;
        String nodeId = hitsLeader
                ? leaderId
                : findWorkerId(Long.parseLong(gate.toFile().list()[0]));
        long processId = cordon.getCluster().findProcess(nodeId).orElseThrow().pid();
        boolean kills = fault == Fault.KILL_WORKER || fault == Fault.KILL_LEADER;
        if (kills) {
            cordon.getCluster().killNode(nodeId);
        } else {
            sendSignal("-STOP", processId);
        }
        // The paused task must not leave the gate before the leader has given it up.
        waitUntil(() -> hitsLeader ? hasOtherLeader(leaderId) : getReport().getAttemptsFailed() > 0);
        Files.createFile(gate.resolve("open"));
        if (!kills) {
            sendSignal("-CONT", processId);
        }
        CommandResult result = client.result().join();
        cordon.getCluster().start();
        return result;
    }

    private static boolean hasOtherLeader(String leaderId) throws IOException {
        return cordon.getCluster().getStatus().leaderId() instanceof String current && !current.equals(leaderId);
    }

    private static JobReport getReport() throws IOException {
        return new JobClient(administrator.getCoordinator()).listJobs("").getLast();
    }

    private static double getProgress(String kind) throws IOException {
        return kind.matches("export|import.*")
                ? getReport().getMapProgress()
                : getReport().getReduceProgress();
    }

    /** The process may be the worker's own, or that of a job. */
    private static String findWorkerId(long processId) {
        long parentId = ProcessHandle.of(processId)
                .flatMap(ProcessHandle::parent)
                .orElseThrow()
                .pid();
        return Stream.of("trusted-1", "trusted-2", "trusted-3")
                .filter(id -> List.of(processId, parentId)
                        .contains(cordon.getCluster()
                                .findProcess(id)
                                .orElseThrow()
                                .pid()))
                .findFirst()
                .orElseThrow();
    }

    private static void sendSignal(String signal, long processId) throws Exception {
        assertThat(new ProcessBuilder("kill", signal, Long.toString(processId))
                        .start()
                        .waitFor())
                .isZero();
    }

    private static List<String> listRows() throws Exception {
        return runSql("select line from lines").stream()
                .filter(row -> row.startsWith("line"))
                .map(String::strip)
                .toList();
    }

    private static List<String> runSql(String sql) throws Exception {
        Process shell = startH2("Shell", "-url", url, "-user", "test", "-password", "test", "-sql", sql);
        List<String> lines = shell.inputReader().lines().toList();
        assertThat(shell.waitFor()).as("%s", lines).isZero();
        return lines;
    }

    private static Process startH2(String tool, String... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-Dh2.bindAddress=127.0.0.1",
                "-cp",
                H2_JAR.toString(),
                "org.h2.tools." + tool);
        builder.command().addAll(List.of(arguments));
        return builder.redirectErrorStream(true).start();
    }
}
