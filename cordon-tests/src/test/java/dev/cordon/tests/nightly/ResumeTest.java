package dev.cordon.tests.nightly;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.hadoop.ReadSet;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestCluster.RunningCommand;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.ResultSet;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Resumes runs after changes and interruptions, and lets superseded commands and drivers continue. */
@Timeout(900)
class ResumeTest {
    private static final Path DATABASE_LIBRARY =
            Path.of("target/bundled-libraries/h2.jar").toAbsolutePath();

    @TempDir
    static Path directory;

    private static TestCluster cordon;

    @BeforeAll
    static void startCluster() throws IOException {
        try (FileSystem jar =
                FileSystems.newFileSystem(TestJars.writeJar(directory.resolve("jobs.jar"), ResumeJobs.class))) {
            Files.copy(
                    DATABASE_LIBRARY, Files.createDirectory(jar.getPath("lib")).resolve("h2.jar"));
        }
        cordon = TestCluster.start(directory, 2, 0);
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @Test
    void resumeAfterAnyChangeEqualsANewRunAndRepeatsNothingOtherwise() throws IOException {
        createInput("seeded");
        writeSettings(1);
        Files.writeString(directory.resolve("chain-factor"), "1\n");
        Path manifest = writeManifest(Stream.of("plain", "lookup", "cache", "side", "chain", "daily")
                .map(mode -> describeJob(mode, "-conf, site.xml, " + mode + ", '${ROOT}'"))
                .toArray(String[]::new));
        String runId =
                getRunId(cordon.run("batch", "--set=ROOT=/seeded", manifest).assertSuccess());
        Random random = new Random(1);
        List<String> changes = new ArrayList<>(
                List.of("rate", "settings", "local file", "flag", "earlier day", "key", "output", "code"));
        Collections.shuffle(changes, random);
        for (String change : changes) {
            applyChange(change, 2 + random.nextInt(50));
            cordon.run("batch", "--resume", runId, "--set=ROOT=/seeded", manifest)
                    .assertSuccess();
            Path expected = directory.resolve("expected " + change);
            PathUtils.copyDirectory(directory.resolve("seeded"), expected);
            cordon.run("batch", "--reference", "--set=ROOT=" + expected, manifest)
                    .assertSuccess();
            assertThat(cordon.downloadTree("/seeded/out"))
                    .as(change)
                    .isEqualTo(TestCluster.readTree(expected.resolve("out")));
        }
        assertThat(cordon.run("fs", "-ls", "/seeded/out/plain").output())
                .contains("LAB")
                .doesNotContain("ICU");

        List<String> states = listStates(runId);
        cordon.run("batch", "--resume", runId, "--set=ROOT=/seeded", manifest).assertSuccess();
        assertThat(listStates(runId)).isEqualTo(states);
    }

    private static void applyChange(String change, int number) throws IOException {
        switch (change) {
            case "rate" -> putFile("seeded/rates/rate", number + "\n");
            case "settings" -> writeSettings(number);
            case "local file" -> Files.writeString(directory.resolve("chain-factor"), number + "\n");
            case "earlier day" -> putFile("seeded/days/1/visits", "LAB\t" + number + "\n");
            case "key" -> putFile("seeded/days/2/visits", "LAB\t" + number + "\n");
            case "output" ->
                cordon.run("fs", "-rm", "/seeded/out/chain/*/part-*", "/seeded/out/side-copy/part-*")
                        .assertSuccess();
            case "flag" -> {
                Files.createDirectory(directory.resolve("seeded/flag"));
                cordon.run("fs", "-mkdir", "/seeded/flag").assertSuccess();
            }
            default -> addJarEntry("revision-" + number);
        }
    }

    @Test
    void ownMovesOfADriverAreNoChangeOfItsInput() throws IOException {
        for (String name : List.of("totals", "inbox")) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("moved/" + name)).resolve("visits"), "ICU\t7\n");
        }
        createInput("moved");
        Path manifest = writeManifest(Stream.of("accumulate", "archive", "numbered")
                .map(mode -> describeJob(mode, mode + ", /moved"))
                .toArray(String[]::new));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        Map<String, String> expected = cordon.downloadTree("/moved");

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(cordon.downloadTree("/moved")).isEqualTo(expected).containsEntry("totals/part-r-00000", "ICU\t17\n");

        putFile("moved/inbox/visits", "LAB\t1\n");
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(readOutput("/moved/out/archive")).isEqualTo("LAB\t1\n");
    }

    @Test
    void driverThatDeletesItsOutputFirstOrRewritesItsLogIsCalledAgain() throws IOException {
        createInput("cleared");
        writeSettings(2);
        Path factor = Files.writeString(directory.resolve("cleared/factor"), "2");
        Path manifest =
                writeManifest(describeJob("cleared", "cleared, /cleared"), describeJob("logged", "logged, /cleared"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        writeSettings(3);
        Files.writeString(factor, "3");

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(readOutput("/cleared/out/*")).contains("ICU=3=1\n", "ICU\t30\n");
    }

    @Test
    void loadOfAFailedDriverIsReusedIfItsInputHasTheSameContentAndRefusedOtherwise() throws Exception {
        createInput("loads");
        List<String> tables = List.of("staged", "stamped", "unlocked");
        Path manifest = writeManifest(tables.stream()
                .map(table -> describeJob(table, "'-Ddatabase=" + getDatabaseUrl(table) + "', " + table + ", /loads"))
                .toArray(String[]::new));
        Path failure = Files.createFile(directory.resolve("fails"));
        String runId = getRunId(cordon.run("batch", manifest));
        Files.delete(failure);

        CommandResult resume = cordon.run("batch", "--resume", runId, manifest);

        for (String table : tables) {
            assertThat(countRows(table)).as(table).isEqualTo(1);
        }
        assertThat(resume.exitStatus()).isEqualTo(1);
        assertThat(resume.errors().lines().filter(line -> line.contains("would repeat those writes")))
                .anyMatch(line -> line.contains("stamped"))
                .anyMatch(line -> line.contains("unlocked"))
                .noneMatch(line -> line.contains("staged"));
    }

    @Test
    void formatThatCatchesTheRefusalOfItsDirectoryAddsToIt() throws IOException {
        createInput("history");
        Path manifest = writeManifest(describeJob("job", "history, /history"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());

        runDriver("--replace-output", "-Dmapreduce.output.basename=part-later", "history", "/history")
                .assertSuccess();

        assertThat(readOutput("/history/out/history")).isEqualTo("ICU\t10\n".repeat(2));
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(listStates(runId)).hasSize(1);
    }

    @Test
    void resumeReplacesTheFilesThatTheEarlierJobCreatedElsewhere() throws IOException {
        createInput("copies");
        Path manifest = writeManifest(describeJob("job", "-Dcopy.path=/copies/copy, plain, /copies"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        putFile("copies/days/2/visits", "LAB\t1\n");

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(readOutput("/copies/copy")).isEqualTo("LAB\t1\n");
    }

    @Test
    void driverAndItsDatabaseJobAreSkippedOrRepeatedTogether() throws Exception {
        createInput("tables");
        Path manifest = writeManifest(Stream.of("reload", "append")
                .map(table -> describeJob(table, "'-Ddatabase=" + getDatabaseUrl(table) + "', " + table + ", /tables"))
                .toArray(String[]::new));
        Path failure = Files.createFile(directory.resolve("fails"));
        String runId = getRunId(cordon.run("batch", manifest));
        Files.delete(failure);

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(listStates(runId)).containsExactly("SUCCEEDED", "SUCCEEDED", "SUCCEEDED");
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(listStates(runId))
                .as("the reload was skipped, and the other driver found its job")
                .hasSize(3);
        // This changes the time of the embedded database's file, which a driver has read.
        assertThat(List.of(countRows("reload"), countRows("append"))).containsExactly(1, 1);
    }

    @Test
    void driverThatReadsAUrlOrASubprocessIsCalledAgain() throws IOException {
        createInput("queried");
        Path factor = Files.writeString(directory.resolve("queried/factor"), "2");
        HttpServer server = SimpleFileServer.createFileServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                factor.getParent(),
                SimpleFileServer.OutputLevel.NONE);
        server.start();
        try {
            String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/factor";
            Path manifest = writeManifest(
                    describeJob("url", "'-Dfactor.url=" + url + "', queried, /queried"),
                    describeJob("cat", "subprocess, /queried"));
            String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
            Files.writeString(factor, "3");
            cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        } finally {
            server.stop(0);
        }
        assertThat(readOutput("/queried/out/*")).isEqualTo("ICU\t30\n".repeat(2));
    }

    @Test
    void chainThatAppendsToATableIsNotRepeatedAlthoughItsDriverHasAQuery() throws Exception {
        createInput("dated");
        Path manifest =
                writeManifest(describeJob("job", "'-Ddatabase=" + getDatabaseUrl("dated") + "', dated, /dated"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(countRows("dated")).isEqualTo(1);
    }

    @Test
    void driverIsCalledAgainWhenAVariableInASettingHasChanged() throws IOException {
        createInput("variable");
        Path manifest = writeManifest(describeJob("job", "variable, /variable"));
        String runId = getRunId(cordon.startJava(List.of("-Dreport.factor=2"), "batch", manifest)
                .result()
                .join()
                .assertSuccess());
        cordon.startJava(List.of("-Dreport.factor=3"), "batch", "--resume", runId, manifest)
                .result()
                .join()
                .assertSuccess();
        assertThat(readOutput("/variable/out/variable")).isEqualTo("ICU\t30\n");
    }

    @Test
    void adoptedJobRunsAgainIfItsTasksLaterReadAReplacedFile() throws Exception {
        createInput("adopted");
        Gate gate = closeGate("adopted");
        Path manifest = writeManifest(describeJob("job", "'-Dtask.gate=" + gate.directory() + "', lookup, /adopted"));
        RunningCommand first = cordon.startCommand("batch", manifest);
        gate.waitUntilReached(first);
        first.process().destroyForcibly();
        String runId = getRunId(first.result().join());
        putFile("adopted/rates/rate", "7\n");

        RunningCommand resumed = cordon.startCommand("batch", "--resume", runId, manifest);
        waitUntil(() -> cordon.run("audit", "--access", "--path=/adopted/days")
                        .assertSuccess()
                        .output()
                        .lines()
                        .filter(line -> line.contains(" job "))
                        .count()
                > 1);
        gate.open();

        resumed.result().join().assertSuccess();
        assertThat(readOutput("/adopted/out/lookup")).isEqualTo("ICU\t70\n");
    }

    @Test
    void earlierCommandChangesNothingAfterAResume() throws Exception {
        createInput("paused");
        Gate gate = closeGate("paused");
        Path manifest =
                writeManifest(describeJob("job", "'-Ddriver.gate=${GATE}', '-Dfactor=${FACTOR}', side, /paused"));
        RunningCommand first =
                cordon.startCommand("batch", "--set=GATE=" + gate.directory(), "--set=FACTOR=2", manifest);
        gate.waitUntilReached(first);
        String runId = cordon.run("batch", "list", "--json")
                .parseJson()
                .findValuesAsText("run_id")
                .getLast();
        cordon.run("batch", "--resume", runId, "--set=GATE=none", "--set=FACTOR=3", manifest)
                .assertSuccess();
        gate.open();

        first.result().join().assertFailure(1, "has resumed run");
        assertThat(readOutput("/paused/out/side")).isEqualTo("ICU\t30\n");
    }

    @Test
    void resumeEndsTheJobOfAnInterruptedResumeAndUsesTheJarThatItStartedWith() throws Exception {
        createInput("mistyped");
        Gate gate = new Gate(directory.resolve("mistyped-gate"));
        Path manifest = writeManifest(
                describeJob("job", "'-Dtask.gate=" + gate.directory() + "', '-Dfactor=${FACTOR}', count, /mistyped"));
        String runId = getRunId(cordon.run("batch", "--set=FACTOR=2", manifest).assertSuccess());
        gate.close();
        RunningCommand mistyped = cordon.startCommand("batch", "--resume", runId, "--set=FACTOR=20", manifest);
        gate.waitUntilReached(mistyped);
        mistyped.process().destroyForcibly();

        RunningCommand corrected = cordon.startCommand("batch", "--resume", runId, "--set=FACTOR=2", manifest);
        waitUntil(() -> corrected.result().isDone() || listStates(runId).contains("KILLED"));
        addJarEntry("deployed-during-the-run");
        gate.open();
        corrected.result().join().assertSuccess();
        assertThat(listStates(runId)).containsExactly("SUCCEEDED", "SUCCEEDED", "KILLED", "SUCCEEDED");
        assertThat(readOutput("/mistyped/out/count")).isEqualTo("ICU\t20\n");

        cordon.run("batch", "--resume", runId, "--set=FACTOR=2", manifest).assertSuccess();
        assertThat(listStates(runId)).as("both stages ran with the new jar").hasSize(6);
    }

    @Test
    void resumeRepeatsJobsInAnotherTimeZone() throws IOException {
        createInput("zone");
        Path manifest = writeManifest(describeJob("one", "plain, /zone"), describeJob("two", "count, /zone"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        cordon.run("cluster", "stop").assertSuccess();
        cordon.run("cluster", "start", "--time-zone=Pacific/Chatham").assertSuccess();

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(listStates(runId)).hasSize(6);
    }

    @Test
    void resumeRefusesADirectoryThatHoldsOtherFiles() throws IOException {
        createInput("occupied");
        putFile("occupied/out/plain/monday", "ICU\t1\n");
        Path manifest = writeManifest(describeJob("job", "plain, /occupied"));
        String runId = getRunId(cordon.run("batch", manifest));
        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "already exists");
    }

    @Test
    void resumeKeepsAMissedDeadlineAndRefusesAnotherRunOrManifest() throws Exception {
        Path manifest = writeManifest(describeJob("job", "plain, /late"));
        String runId = getRunId(cordon.run("batch", manifest));
        cordon.run("batch", "--resume", "20270101-000000-00000000", manifest).assertFailure(1, "no record of run");
        cordon.run("batch", "--resume", runId, writeManifest(describeJob("other", "plain, /late")))
                .assertFailure(1, "none of the jobs");
        createInput("late");
        // The first whole minute after the run's start has passed before the resume.
        Instant deadline = Instant.now().truncatedTo(ChronoUnit.MINUTES).plusSeconds(60);
        waitUntil(() -> Instant.now().isAfter(deadline));
        ZoneId zone;
        try (Transport transport = Transport.open(cordon.getCluster().getDirectory())) {
            zone = transport.getConfig().regionalSettings().timeZone();
        }

        cordon.run("batch", "--resume", runId, "--deadline=" + LocalTime.ofInstant(deadline, zone), manifest)
                .assertSuccess();

        assertThat(cordon.run("batch", "status", "--json", runId)
                        .parseJson()
                        .get("verdict")
                        .asText())
                .isEqualTo("LATE");
    }

    @Test
    void jobWithoutFileOutputKeepsTheDirectoryThatItsSettingsName() throws IOException {
        createInput("count");
        runDriver("--replace-output", "count", "/count").assertSuccess();
        assertThat(readOutput("/count/out/count")).isEqualTo("ICU\t10\n");
    }

    @Test
    void failedJobLeavesNoFileOutsideItsOutputDirectory() throws IOException {
        createInput("failed");
        runDriver("--no-reuse", "-Dfails=true", "side", "/failed").assertFailure(1, "The reducer fails");
        assertThat(cordon.run("fs", "-ls", "-R", "/failed").output()).doesNotContain("part-");
    }

    @Test
    void splitsAreComputedAgainWhenAListedDirectoryIsGone() throws Exception {
        createInput("pruned");
        putFile("pruned/days/3/visits", "LAB\t1\n");
        Gate gate = closeGate("pruned");
        RunningCommand job = cordon.startCommand(
                "jar",
                "jobs.jar",
                ResumeJobs.class.getName(),
                "-Dlisting.gate=" + gate.directory(),
                "filtered",
                "/pruned");
        gate.waitUntilReached(job);
        cordon.run("fs", "-rm", "-r", "/pruned/days/2").assertSuccess();
        gate.open();
        job.result().join().assertSuccess();
        assertThat(readOutput("/pruned/out/filtered")).isEqualTo("LAB\t1\n");
    }

    @Test
    void endOfADriverClosesItsStreamsAndEndsItsThreadsUseOfTheCluster() throws IOException {
        String marker = "'-Dmarker=" + directory.resolve("exited") + "', ";
        cordon.run(
                        "batch",
                        writeManifest(
                                describeJob("unclosed", "unclosed, /ended"),
                                describeJob("exit", marker + "exit, /ended"),
                                describeJob("later", marker + "after-exit, /ended", "exit")))
                .assertSuccess();
        assertThat(cordon.run("fs", "-ls", "-C", "-R", "/ended/out").output().lines())
                .containsExactly("/ended/out/unclosed", "/ended/out/unclosed/report");
        assertThat(cordon.downloadTree("/ended/out")).isEqualTo(Map.of("unclosed/report", "total"));
    }

    @Test
    void driverUnderJobControlLetsOthersRun() throws Exception {
        createInput("controlled");
        Gate taskGate = closeGate("controlled");
        Gate driverGate = closeGate("other");
        RunningCommand batch = cordon.startCommand(
                "batch",
                writeManifest(
                        describeJob("slow", "'-Dtask.gate=" + taskGate.directory() + "', controlled, /controlled"),
                        describeJob("other", "'-Ddriver.gate=" + driverGate.directory() + "', unclosed, /controlled")));
        taskGate.waitUntilReached(batch);
        driverGate.open();
        waitUntil(() -> cordon.run("fs", "-test", "-e", "/controlled/out/unclosed/report")
                        .exitStatus()
                == 0);
        taskGate.open();
        batch.result().join().assertSuccess();
    }

    @Test
    void concurrentPutsPublishTheContentOfTheOneThatSucceeds() throws Exception {
        for (int round = 0; round < 4; round++) {
            String path = "/put-" + round;
            List<RunningCommand> puts =
                    List.of(cordon.startCommand("fs", "-put", "-", path), cordon.startCommand("fs", "-put", "-", path));
            for (int index = 0; index < puts.size(); index++) {
                // The write returns once the command reads, since it exceeds the pipe's capacity.
                OutputStream input = puts.get(index).process().getOutputStream();
                input.write(Integer.toString(index).repeat(200_000).getBytes(StandardCharsets.UTF_8));
                input.flush();
            }
            for (RunningCommand put : puts) {
                put.process().getOutputStream().close();
            }
            List<Integer> statuses =
                    puts.stream().map(put -> put.result().join().exitStatus()).toList();
            assertThat(statuses).containsExactlyInAnyOrder(0, 1);
            assertThat(cordon.run("fs", "-head", path).output()).startsWith(Integer.toString(statuses.indexOf(0)));
        }
    }

    @Test
    void readerFailsWhenRenamesSwapItsDirectory() throws Exception {
        for (String version : List.of("previous", "current")) {
            for (int index = 0; index < 3; index++) {
                Files.writeString(
                        Files.createDirectories(directory.resolve("swap/" + version))
                                .resolve("part-" + index),
                        version);
            }
            cordon.run("fs", "-mkdir", "-p", "/swap").assertSuccess();
            cordon.run("fs", "-put", "swap/" + version, "/swap/" + version).assertSuccess();
        }
        try (Transport transport = Transport.open(cordon.getCluster().getDirectory())) {
            CatalogClient catalog = new CatalogClient(transport.getCoordinator());
            ReadSet reader = new ReadSet(catalog);
            reader.onFileOpened(catalog.getFile("/swap/current/part-0"));
            reader.onFileOpened(catalog.getFile("/swap/current/part-1"));
            catalog.renamePath("/swap/current", "/swap/rejected", false);
            catalog.renamePath("/swap/previous", "/swap/current", false);
            assertThatThrownBy(() -> reader.onFileOpened(catalog.getFile("/swap/current/part-2")))
                    .hasMessageContaining("two versions");
        }
    }

    private static void createInput(String root) throws IOException {
        Files.writeString(
                Files.createDirectories(directory.resolve(root + "/days/2")).resolve("visits"), "ICU\t10\n");
        Files.writeString(
                Files.createDirectories(directory.resolve(root + "/rates")).resolve("rate"), "1\n");
        cordon.run("fs", "-put", root, "/" + root).assertSuccess();
    }

    /** Writes the local file and the cluster file of the same relative path. */
    private static void putFile(String path, String content) throws IOException {
        Files.createDirectories(directory.resolve(path).getParent());
        cordon.run("fs", "-mkdir", "-p", "/" + Path.of(path).getParent()).assertSuccess();
        cordon.run("fs", "-put", "-f", Files.writeString(directory.resolve(path), content), "/" + path)
                .assertSuccess();
    }

    private static void writeSettings(int factor) throws IOException {
        Files.writeString(
                directory.resolve("site.xml"),
                "<configuration><property><name>factor</name><value>" + factor + "</value></property></configuration>");
    }

    /** The zip file system renames a new file over the jar. */
    private static void addJarEntry(String name) throws IOException {
        try (FileSystem jar = FileSystems.newFileSystem(directory.resolve("jobs.jar"))) {
            Files.writeString(jar.getPath(name), name);
        }
    }

    private static Gate closeGate(String name) throws IOException {
        Gate gate = new Gate(directory.resolve(name + "-gate"));
        gate.close();
        return gate;
    }

    private static String describeJob(String name, String arguments, String... after) {
        return "- {name: %s, jar: jobs.jar, class: %s, args: [%s], after: %s}\n"
                .formatted(name, ResumeJobs.class.getName(), arguments, List.of(after));
    }

    private static Path writeManifest(String... jobs) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "night", ".yaml"), "jobs:\n" + String.join("", jobs));
    }

    private static CommandResult runDriver(String option, String... arguments) throws IOException {
        return cordon.run(
                Stream.concat(Stream.of("jar", option, "jobs.jar", ResumeJobs.class.getName()), Stream.of(arguments))
                        .toArray());
    }

    private static String getRunId(CommandResult batch) {
        return batch.output().strip();
    }

    private static String readOutput(String path) throws IOException {
        return cordon.run("fs", "-cat", path + "/part-*").assertSuccess().output();
    }

    private static List<String> listStates(String runId) throws IOException {
        return cordon.run("batch", "status", "--json", runId)
                .parseJson()
                .get("jobs")
                .findValuesAsText("state");
    }

    private static String getDatabaseUrl(String table) {
        return "jdbc:h2:" + directory.resolve(table).resolve("database");
    }

    private static int countRows(String table) throws Exception {
        try (URLClassLoader loader =
                new URLClassLoader(new URL[] {DATABASE_LIBRARY.toUri().toURL()})) {
            Driver driver =
                    (Driver) loader.loadClass("org.h2.Driver").getConstructor().newInstance();
            try (Connection connection =
                            driver.connect(getDatabaseUrl(table) + ";DB_CLOSE_ON_EXIT=FALSE", new Properties());
                    ResultSet count = connection.createStatement().executeQuery("select count(*) from " + table)) {
                count.next();
                return count.getInt(1);
            }
        }
    }
}
