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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes runs whose drivers and jobs have effects on files, servers and subprocesses. */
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
        assertThat(listRefusedNames(cordon.run("batch", "--resume", runId, manifest)))
                .containsExactly("archive");
        cordon.run("batch", "--resume", runId, "--rerun=archive", manifest).assertSuccess();
        assertThat(readOutput("/moved/out/archive")).isEqualTo("LAB\t1\n");
    }

    @Test
    void inputThatAFailedTaskHasMovedIsAnEffect() throws IOException {
        putFile("lost/inbox/rows", "a\n");
        Path manifest = writeManifest(describeSteps("/lost", "task inbox out archive-and-fail"));
        String runId = getRunId(cordon.run("batch", manifest));

        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "whose tasks changed /lost/inbox/rows");
    }

    @Test
    void firstJobsOfTwoDriversHaveDifferentNumbers() throws IOException {
        putFile("numbers/inbox/rows", "a\n");
        String job = describeSteps("/numbers", "name-after-job inbox out");

        cordon.run("batch", writeManifest(job, job.replaceFirst("numbers", "other")))
                .assertSuccess();

        assertThat(cordon.downloadTree("/numbers/out")).hasSize(2);
    }

    @Test
    void streamingJobIsResumedOnceItsInputHasArrived() throws IOException {
        Path manifest = writeManifest(
                "- {name: count, jar: %s, class: org.apache.hadoop.streaming.HadoopStreaming, args: [%s]}\n"
                        .formatted(
                                Path.of("target/published-jobs/hadoop-streaming.jar")
                                        .toAbsolutePath(),
                                "-mapper, cat, -reducer, cat, -input, /streamed/inbox, -output, /streamed/out"));
        String runId = getRunId(cordon.run("batch", manifest));
        putFile("streamed/inbox/rows", "ICU\t7\n");

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(readOutput("/streamed/out")).isEqualTo("ICU\t7\n");
    }

    @Test
    void changeOfAnExtendedAttributeIsAnEffect() throws IOException {
        putFile("marked/inbox/rows", "a\n");
        Path manifest = writeManifest(describeSteps("/marked", "extend-attribute inbox"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(cordon.run("fs", "-getfattr", "-d", "-e", "hex", "/marked/inbox")
                        .output())
                .containsPattern("(?m)^user.watermark=0x00$");
    }

    @Test
    void jobWhoseTaskHasReadALocalFileIsNotReused() throws IOException {
        putFile("rated/local/rate", "1");
        Path manifest = writeManifest(describeSteps("/rated", "task local out read-local"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        Files.writeString(directory.resolve("rated/local/rate"), "20");

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(readOutput("/rated/out")).isEqualTo("20\n");
    }

    @Test
    void driverWithANewOutputDirectoryInEachCallAddsNoSecondResult() throws IOException {
        putFile("stamped/inbox/rows", "a\n");
        putFile("stamped-twice/inbox/rows", "a\n");
        Path manifest = writeManifest(
                describeSteps("/stamped", "stamped-job inbox out"),
                describeSteps("/stamped-twice", "job inbox work, stamped-job work out"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(listRefusedNames(cordon.run("batch", "--resume", runId, manifest)))
                    .containsExactly("stamped");
        }

        assertThat(readOutput("/stamped*/out/*")).hasLineCount(2);
    }

    @Test
    void writeOfAThreadThatIsInterruptedOrInheritsNothingIsAnEffect() throws IOException {
        putFile("task-thread/inbox/rows", "a\n");
        Path manifest = writeManifest(
                describeSteps("/interrupted", "append-interrupted"),
                describeSteps("/driver-thread", "append-on-thread"),
                describeSteps("/task-thread", "delete out, task inbox out append-on-thread"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(List.of("interrupted", "driver-thread", "task-thread"))
                .allSatisfy(name -> assertThat(directory.resolve(name + ".txt")).hasContent("line"));
    }

    @Test
    void commandWithARunIdIsRefusedWhileAnotherRunsAndIsASafeRetryAfterwards() throws Exception {
        putFile("scheduled/inbox/rows", "a\n");
        Path manifest = writeManifest(describeSteps("/scheduled", "gate, job inbox out, append-local"));
        Gate gate = closeGate("scheduled-driver");
        Object[] command = {"batch", "--run-id=nightly_2027-01-31", manifest};
        List<RunningCommand> commands = List.of(cordon.startCommand(command), cordon.startCommand(command));
        CommandResult refused = (CommandResult) CompletableFuture.anyOf(
                        commands.getFirst().result(), commands.getLast().result())
                .join();
        refused.assertFailure(1, "nother batch command");
        gate.open();
        assertThat(commands.stream().map(running -> running.result().join().exitStatus()))
                .containsExactlyInAnyOrder(0, 1);

        assertThat(getRunId(cordon.run(command).assertSuccess())).isEqualTo("nightly_2027-01-31");

        assertThat(directory.resolve("scheduled.txt")).hasContent("line");
        assertThat(listStates("nightly_2027-01-31")).containsExactly("SUCCEEDED");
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
    void driverThatReadsAUrlOrASubprocessIsCalledAgainOnlyOnRequest() throws IOException {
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
            assertThat(listRefusedNames(cordon.run("batch", "--resume", runId, manifest)))
                    .containsExactlyInAnyOrder("url", "cat");
            assertThat(readOutput("/queried/out/*")).isEqualTo("ICU\t20\n".repeat(2));
            cordon.run("batch", "--resume", runId, "--rerun=url", "--rerun=cat", manifest)
                    .assertSuccess();
        } finally {
            server.stop(0);
        }
        assertThat(readOutput("/queried/out/*")).isEqualTo("ICU\t30\n".repeat(2));
    }

    @Test
    void driverThatAppendsToALocalFileIsRefusedOnceAFileOfItsLibraryChanges() throws IOException {
        createInput("ledger");
        Path manifest = writeManifest("- {name: job, jar: ledger.jar, class: %s, args: [%s, /ledger, ledger.txt]}\n"
                .formatted(LedgerJob.class.getName(), String.join(", ", createPluginOptions())));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(directory.resolve("ledger.txt")).hasContent("1\n");

        Files.writeString(directory.resolve("plugin-rate"), "20");
        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "plugin-rate has changed");
        assertThat(directory.resolve("ledger.txt")).hasContent("1\n");
        cordon.run("batch", "--resume", runId, "--rerun=job", manifest).assertSuccess();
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
                .assertFailure(1, "used /later/inbox/visits, which driver archive changed later");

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
        cordon.run("batch", "--resume", runId, "--set=FACTOR=2", manifest).assertFailure(1, "--rerun merge");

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

        assertThat(listRefusedNames(cordon.run("batch", "--resume", runId, manifest)))
                .containsExactlyInAnyOrderElementsOf(modes);

        assertThat(cordon.downloadTree("/killed"))
                .containsEntry("totals/part-r-00000", "ICU\t17\n")
                .containsEntry("out/archive/part-r-00000", "ICU\t7\n");
    }
}
