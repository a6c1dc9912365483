package dev.cordon.tests.nightly;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.hadoop.ReadSet;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.LiveDirectories;
import dev.cordon.tests.TestCluster.RunningCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes runs after interruptions, and lets superseded commands and drivers continue. */
class ResumeInterruptionTest extends ResumeFixture {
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

    @ParameterizedTest
    @CsvSource({
        "writing, 'task local out append-local gate append-local', 1",
        "prepared, 'append-local, task local out gate append-local', 1",
        "waiting, 'task local out gate read-local append-local append-local', 0"
    })
    void resumeLetsTheLoadOfAKilledCommandFinish(String name, String steps, int expectedStatus) throws Exception {
        putFile(name + "/local/rows", "a");
        Gate gate = closeGate(name + "-task");
        Path manifest = writeManifest(describeSteps("/" + name, steps));
        RunningCommand first = cordon.startCommand("batch", manifest);
        gate.waitUntilReached(first);
        first.process().destroyForcibly();
        String runId = getRunId(first.result().join());

        RunningCommand resume = cordon.startCommand("batch", "--resume", runId, manifest);
        waitUntil(() -> expectedStatus == 0
                ? cordon.run("audit", "--access", "--path=/" + name + "/local")
                                .output()
                                .lines()
                                .filter(line -> line.contains(" job "))
                                .count()
                        > 1
                : cordon.run("batch", "status", runId).output().contains("Failed: " + name));
        gate.open();
        CommandResult result = resume.result().join();

        assertThat(result.exitStatus()).as(result.errors()).isEqualTo(expectedStatus);
        assertThat(listRefusedNames(result)).hasSize(expectedStatus);
        assertThat(listStates(runId)).containsExactly("SUCCEEDED");
        assertThat(directory.resolve(name + ".txt")).hasContent("line\nline");
    }

    @Test
    void resumeComputesOutputAgainThatHasLostItsBlobs() throws IOException {
        createInput("lost");
        putFile("lost/days/3/visits", "LAB\t1\n");
        Path manifest = writeManifest(
                describeJob("reused", "plain, /lost"),
                describeJob("skipped", "daily, /lost"),
                describeJob("copying", "-Dcopy.path=/lost/copy, -Doutput.name=copying, plain, /lost"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        Map<String, String> expected = cordon.downloadTree("/lost");
        deleteBlobs(List.of("/lost/out/plain", "/lost/out/daily/3", "/lost/copy"), _ -> true);

        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(cordon.downloadTree("/lost")).isEqualTo(expected);
        assertThat(listStates(runId))
                .as("four jobs, and the three that are repeated")
                .hasSize(7);
    }

    @Test
    void driverFailsIfItLeavesAnOutputFileWithoutBlobs() throws IOException {
        createInput("unreadable");
        Path manifest = writeManifest(describeJob("job", "plain, /unreadable"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        putFile("unreadable/out/plain/summary", "1\n");
        deleteBlobs(List.of("/unreadable/out"), path -> path.endsWith("/summary"));

        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "/unreadable/out/plain/summary");
    }

    @Test
    void endedCallKeepsItsPartialRecords() throws IOException {
        createInput("partial");
        putFile("partial/out/sum/earlier", "1\n");
        Path manifest = writeManifest(describeJob("job", "sum, /partial"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());

        assertThat(deleteBlobs(List.of("/.cordon/runs/" + runId), path -> path.contains(".partial/")))
                .as("the blobs that a backup during the call names")
                .isNotEmpty();
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
    }

    @Test
    void resumeCallsNoDriverIfARecordHasLostItsBlobs() throws IOException {
        createInput("records");
        Path manifest = writeManifest(describeJob("job", "sum, /records"));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        String callsDirectory = "/.cordon/runs/" + runId + "/calls-2";
        deleteBlobs(List.of(callsDirectory), _ -> true);

        cordon.run("batch", "--resume", runId, manifest).assertFailure(1, callsDirectory);

        assertThat(listStates(runId)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runWithExpiredRecordsOrThoseOfAnEarlierReleaseCallsNoDriverUnasked(boolean hasExpired) throws IOException {
        String root = "unrecorded-" + hasExpired;
        createInput(root);
        Path manifest = writeManifest(describeJob("job", "sum, /" + root));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        String runDirectory = "/.cordon/runs/" + runId;
        (hasExpired
                        ? cordon.run("fs", "-rm", "-r", runDirectory)
                        : cordon.run("fs", "-mv", runDirectory + "/calls-2", runDirectory + "/calls"))
                .assertSuccess();

        for (int attempt = 0; attempt < 2; attempt++) {
            cordon.run("batch", "--resume", runId, manifest).assertFailure(1, "of an earlier release");
        }
        assertThat(listStates(runId)).hasSize(1);

        cordon.run("batch", "--resume", runId, "--rerun=job", manifest).assertSuccess();
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(listStates(runId)).hasSize(2);
    }

    /** Deletes every replica of the selected files below {@code directories}, and returns the blob IDs. */
    private static List<String> deleteBlobs(List<String> directories, Predicate<String> isSelectedPath)
            throws IOException {
        List<String> blobIds = new ArrayList<>();
        try (Transport transport = Transport.open(cordon.getCluster().getDirectory())) {
            CatalogClient catalog = new CatalogClient(transport.getCoordinator());
            for (String path : directories) {
                catalog.listStatus(path, true, true).stream()
                        .filter(status -> isSelectedPath.test(status.getEntry().getPath()))
                        .flatMap(status -> status.getEntry().getBlocksList().stream())
                        .forEach(block -> blobIds.add(block.getBlobId()));
            }
        }
        for (String workerId : List.of("trusted-1", "trusted-2")) {
            for (Path replica : LiveDirectories.listFiles(directory.resolve("cluster/nodes/" + workerId + "/blobs"))) {
                if (blobIds.stream().anyMatch(replica.toString()::contains)) {
                    Files.delete(replica);
                }
            }
        }
        return blobIds;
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
    void resumeKeepsAMissedDeadlineAndRefusesAnotherRunOrManifest() throws Exception {
        Path manifest = writeManifest(describeJob("job", "plain, /late"));
        String runId = getRunId(cordon.run("batch", manifest));
        cordon.run("batch", "--resume", "20270101-000000-00000000", manifest).assertFailure(1, "no record of run");
        cordon.run("batch", "--resume", runId, writeManifest(describeJob("other", "plain, /late")))
                .assertFailure(1, "none of the jobs");
        cordon.run("batch", "--rerun=job", manifest).assertFailure(2, "--rerun needs --resume");
        cordon.run("batch", "--resume", runId, "--skip=other", manifest).assertFailure(2, "'other', which is no job");
        cordon.run("batch", "--resume", runId, "--skip=job", "--rerun=job", manifest)
                .assertFailure(2, "both name");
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
    void endOfADriverRunsItsHooksClosesItsStreamsAndEndsItsThreads() throws IOException {
        String marker = "'-Dmarker=" + directory.resolve("exited") + "', ";
        cordon.run(
                        "batch",
                        writeManifest(
                                describeJob("unclosed", "unclosed, /ended"),
                                describeJob("exit", marker + "exit, /ended"),
                                describeJob("later", marker + "after-exit, /ended", "exit")))
                .assertSuccess();
        assertThat(cordon.run("fs", "-ls", "-C", "-R", "/ended/out").output().lines())
                .containsExactly("/ended/out/exit", "/ended/out/unclosed", "/ended/out/unclosed/report");
        assertThat(cordon.downloadTree("/ended/out")).isEqualTo(Map.of("exit", "buffered", "unclosed/report", "total"));
    }

    @Test
    void syncedRowsSurviveTheirCommand() throws Exception {
        Gate gate = closeGate("ledger-driver");
        RunningCommand command =
                cordon.startCommand("batch", writeManifest(describeSteps("/ledger", "sync rows, gate")));
        gate.waitUntilReached(command);
        List<ProcessHandle> drivers = command.process().children().toList();

        command.process().destroyForcibly();

        assertThat(drivers).hasSize(1);
        command.result().join();
        assertThat(cordon.run("fs", "-cat", "/ledger/rows").output()).isEqualTo("synced");
    }

    @Test
    void jobReadsASyncedStreamThatWasRenamed() throws IOException {
        cordon.run(
                        "jar",
                        "jobs.jar",
                        FileSteps.class.getName(),
                        "/renamed",
                        "sync in/_new",
                        "rename in/_new in/rows",
                        "job in out")
                .assertSuccess();
        assertThat(readOutput("/renamed/out")).isEqualTo("0\tsynced\n");
    }

    @Test
    void jobReadsASyncedStreamAndEndOfADriverClosesItsConnections() throws IOException {
        createInput("synced");
        // Each driver has its own copy of the database's classes, and the first one locks the file until it is closed.
        String arguments = "'-Ddatabase=" + getDatabaseUrl("locks") + "', locking, /synced";

        cordon.run(
                        "batch",
                        writeManifest(
                                describeJob("synced", "synced, /synced"),
                                describeJob("first", arguments),
                                describeJob("second", arguments, "first")))
                .assertSuccess();

        assertThat(cordon.downloadTree("/synced"))
                .containsEntry("out/synced/part-r-00000", "ICU\t70\n")
                .containsEntry("rates/rate", "70");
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
            ReadSet lister = new ReadSet(catalog);
            lister.onDirectoryListed("/swap/current", catalog.listStatus("/swap/current", false, false));
            catalog.renamePath("/swap/current", "/swap/rejected", false);
            // A file that was only listed, in another directory, is no part of this read.
            lister.onFileOpened(catalog.getFile("/swap/previous/part-0"));
            catalog.renamePath("/swap/previous", "/swap/current", false);
            assertThatThrownBy(() -> reader.onFileOpened(catalog.getFile("/swap/current/part-2")))
                    .hasMessageContaining("two versions");
        }
    }
}
