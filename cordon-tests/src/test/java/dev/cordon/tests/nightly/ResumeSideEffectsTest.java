package dev.cordon.tests.nightly;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster.RunningCommand;
import dev.cordon.tests.TestJars;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes runs whose drivers and jobs move files or write to databases. */
class ResumeSideEffectsTest extends ResumeFixture {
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
    void loadOfAFailedDriverIsReusedIfItsInputHasTheSameContentAndRefusedOtherwise() throws Exception {
        createInput("loads");
        List<String> tables = List.of("staged", "stamped", "unlocked", "replaced", "retained");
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
                .anyMatch(line -> line.contains("retained"))
                .noneMatch(line -> line.contains("replaced"))
                .noneMatch(line -> line.contains("staged"));
    }

    @Test
    void resumeRefusesADeletionBeforeItRunsOrWritesTheRowsAgain() throws Exception {
        record Load(String table, String options, int expectedRowCount, String expectedError) {}
        List<Load> loads = List.of(
                new Load("twice", "-Dload.count=2, '-Ddeletion=delete from twice t where t.amount = 10'", 2, ""),
                new Load("qualified", "'-Ddeletion=truncate table public.qualified'", 1, ""),
                new Load("secondary", "'-Ddeletion=delete from secondary where amount = 10'", 1, ""),
                new Load("saved", "-Dexecution=savepoint, '-Ddeletion=delete from saved'", 1, ""),
                new Load("published", "-Dtable=incoming, -Dpublished.table=published", 1, "their only copy"),
                new Load("batched", "-Dexecution=batch, '-Ddeletion=delete from batched where amount = 10'", 1, ""),
                new Load("expired", "'-Ddeletion=delete from expired where amount < 50'", 1, "SQL was not run"),
                new Load("prepared", "-Dexecution=none, '-Ddeletion=delete from prepared'", 1, "would repeat"),
                new Load("undone", "-Dexecution=rollback, '-Ddeletion=delete from undone'", 1, "would repeat"),
                new Load("other", "-Dexecution=staging, '-Ddeletion=drop table if exists other'", 1, "SQL was not run"),
                new Load(
                        "incomplete",
                        "-Dload.count=2, '-Ddeletion=delete from incomplete where amount = 10 limit 1'",
                        2,
                        "check for repeated rows"));
        createInput("deletions");
        Path manifest = writeManifest(loads.stream()
                .map(load -> describeJob(
                        load.table,
                        "'-Ddatabase=%s', -Dtable=%s, %s, reload, /deletions"
                                .formatted(getDatabaseUrl(load.table), load.table, load.options)))
                .toArray(String[]::new));
        Path failure = Files.createFile(directory.resolve("fails"));
        String runId = getRunId(cordon.run("batch", manifest));
        Path laterFailure = Files.move(failure, directory.resolve("fails-after-deletion"));
        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "fails after its deletion");
        Files.delete(laterFailure);

        CommandResult resume = cordon.run("batch", "--resume", runId, manifest);

        for (Load load : loads) {
            assertThat(countRows(load.table)).as(load.table).isEqualTo(load.expectedRowCount);
            List<String> errors = resume.errors()
                    .lines()
                    .filter(line -> line.contains(load.table) && line.contains("of this run"))
                    .toList();
            if (load.expectedError.isEmpty()) {
                assertThat(errors).isEmpty();
            } else {
                assertThat(errors).anyMatch(line -> line.contains(load.expectedError));
            }
        }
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
    void driverThatAppendsToALocalFileIsCalledAgainOnlyIfAFileOfItsLibraryChanges() throws IOException {
        createInput("ledger");
        Path manifest = writeManifest("- {name: job, jar: ledger.jar, class: %s, args: [%s, /ledger, ledger.txt]}\n"
                .formatted(LedgerJob.class.getName(), String.join(", ", createPluginOptions())));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(directory.resolve("ledger.txt")).hasContent("1\n");

        Files.writeString(directory.resolve("plugin-rate"), "20");
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(directory.resolve("ledger.txt")).hasContent("1\n20\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void driverLoadsALibraryClassInAnExplanationAndOnTheReference(boolean usesReference) throws IOException {
        String root = "plugin-" + usesReference;
        createInput(root);
        List<String> words = new ArrayList<>(usesReference ? List.of("jar", "--reference") : List.of("explain"));
        words.addAll(List.of("ledger.jar", LedgerJob.class.getName()));
        words.addAll(createPluginOptions());
        words.addAll(List.of(usesReference ? root : "/" + root, root + ".txt"));

        cordon.run(words.toArray()).assertSuccess();
    }

    /** Writes the jars of {@link LedgerJob} and {@link RatePlugin}, and returns the generic options that select the plugin. */
    private static List<String> createPluginOptions() throws IOException {
        TestJars.writeJar(directory.resolve("ledger.jar"), LedgerJob.class);
        TestJars.writeJar(directory.resolve("plugin.jar"), RatePlugin.class);
        Files.writeString(directory.resolve("plugin-rate"), "1");
        return List.of("-libjars", "plugin.jar", "-Dplugin=" + RatePlugin.class.getName());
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
    void resumeRefusesADirectoryThatHoldsOtherFiles() throws IOException {
        createInput("occupied");
        putFile("occupied/out/plain/monday", "ICU\t1\n");
        Path manifest = writeManifest(describeJob("job", "plain, /occupied"));
        String runId = getRunId(cordon.run("batch", manifest));
        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "already exists");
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
    void changesOfLaterDriversRecallNoDriver() throws IOException {
        for (String name : List.of("totals", "inbox")) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("later/" + name)).resolve("visits"), "ICU\t7\n");
        }
        createInput("later");
        Path manifest = writeManifest(
                describeJob("report", "-Dinput=inbox, '-Dfactor=${FACTOR}', plain, /later"),
                describeJob("archive", "-Dinput=inbox/visits, move, /later", "report"),
                describeJob("daily", "-Doutput.name=daily, sum, /later"),
                describeJob("first", "-Dinput=out/daily, accumulate, /later", "daily"),
                describeJob("second", "accumulate, /later", "first"),
                describeJob("cleanup", "-Dinput=out/daily, delete, /later", "first"));
        String runId = getRunId(cordon.run("batch", "--set=FACTOR=1", manifest).assertSuccess());
        Map<String, String> expected = cordon.downloadTree("/later");

        cordon.run("batch", "--resume", runId, "--set=FACTOR=1", manifest).assertSuccess();
        cordon.run("batch", "--resume", runId, "--set=FACTOR=2", manifest)
                .assertFailure(1, "input /later/inbox/visits");

        assertThat(listStates(runId)).hasSize(4);
        assertThat(cordon.downloadTree("/later"))
                .isEqualTo(expected)
                .containsEntry("totals/part-r-00000", "ICU\t27\n")
                .containsEntry("out/plain/part-r-00000", "ICU\t7\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputThatTasksHaveArchivedRecallsNoDriverWithOrWithoutAJob(boolean isInterrupted) throws Exception {
        String root = "archived-" + isInterrupted;
        createInput(root);
        Path manifest = writeManifest(
                describeJob("report", "-Dinput=days/2, plain, /" + root),
                describeJob("merge", "-Dinput=days/2, '-Dfactor=${FACTOR}', merge, /" + root),
                describeJob(
                        "archive",
                        "'-Dend.gate=%s', -Dinput=days/2, task-move, /%s"
                                .formatted(directory.resolve(root + "-gate"), root),
                        "report",
                        "merge"));
        String runId;
        if (isInterrupted) {
            Gate gate = closeGate(root);
            RunningCommand first = cordon.startCommand("batch", "--set=FACTOR=1", manifest);
            gate.waitUntilReached(first);
            first.process().destroyForcibly();
            runId = getRunId(first.result().join());
            gate.open();
        } else {
            runId = getRunId(cordon.run("batch", "--set=FACTOR=1", manifest).assertSuccess());
        }
        Map<String, String> expected = cordon.downloadTree("/" + root);

        CommandResult resume = cordon.run("batch", "--resume", runId, "--set=FACTOR=1", manifest);
        cordon.run("batch", "--resume", runId, "--set=FACTOR=2", manifest).assertFailure(1, "restore that input");

        assertThat(resume.exitStatus()).as(resume.errors()).isEqualTo(isInterrupted ? 1 : 0);
        assertThat(cordon.downloadTree("/" + root))
                .isEqualTo(expected)
                .containsEntry("out/plain/part-r-00000", "ICU\t10\n")
                .containsEntry("out/merge/part-merged", "ICU\t10\n");
    }

    @Test
    void killedDriverDoesNotReplaceTheResultOfInputThatItHasMoved() throws Exception {
        for (String name : List.of("totals", "inbox")) {
            Files.writeString(
                    Files.createDirectories(directory.resolve("killed/" + name)).resolve("visits"), "ICU\t7\n");
        }
        createInput("killed");
        List<String> modes = List.of("accumulate", "archive");
        Path manifest = writeManifest(modes.stream()
                .map(mode -> describeJob(
                        mode, "'-Dend.gate=" + directory.resolve(mode + "-gate") + "', " + mode + ", /killed"))
                .toArray(String[]::new));
        List<Gate> gates = List.of(closeGate("accumulate"), closeGate("archive"));
        RunningCommand first = cordon.startCommand("batch", manifest);
        for (Gate gate : gates) {
            gate.waitUntilReached(first);
        }
        first.process().destroyForcibly();
        String runId = getRunId(first.result().join());
        for (Gate gate : gates) {
            gate.open();
        }

        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "restore that input");

        assertThat(cordon.downloadTree("/killed"))
                .containsEntry("totals/part-r-00000", "ICU\t17\n")
                .containsEntry("out/archive/part-r-00000", "ICU\t7\n");
    }
}
