package dev.cordon.tests.wiring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.BundledFileSystemJob;
import dev.cordon.tests.wiring.jobs.CommitterFormats;
import dev.cordon.tests.wiring.jobs.DeprecationJob;
import dev.cordon.tests.wiring.jobs.EnvironmentJobs;
import dev.cordon.tests.wiring.jobs.FileSystemJobs;
import dev.cordon.tests.wiring.jobs.LocalCacheJob;
import dev.cordon.tests.wiring.jobs.SideResourceJob;
import dev.cordon.tests.wiring.jobs.StagingJobs;
import dev.cordon.tests.wiring.jobs.TaskProcessJob;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Committers, file systems, local files and default resources, as a task has them on Hadoop. */
@Timeout(600)
class TaskEnvironmentTest {
    private static final String JOBS = EnvironmentJobs.class.getName();
    private static final String RECORDING =
            "-Dmapreduce.job.outputformat.class=" + CommitterFormats.RecordingFormat.class.getName();
    private static final String MANIFEST =
            "-Dmapreduce.fileoutputcommitter.marksuccessfuljobs=false -Dmapreduce.outputcommitter.factory.class="
                    + "org.apache.hadoop.mapreduce.lib.output.committer.manifest.ManifestCommitterFactory";

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Path input;
    private static Path jar;
    private static Path committerJar;
    private static Path stagingJar;

    @BeforeAll
    @Timeout(600)
    static void startCluster() throws IOException {
        cordon = TestCluster.start(directory, 2, 0);
        jar = TestJars.writeJar(directory.resolve("jobs.jar"), EnvironmentJobs.class);
        try (FileSystem entries = FileSystems.newFileSystem(jar)) {
            Files.writeString(
                    Files.createDirectory(entries.getPath("META-INF")).resolve("MANIFEST.MF"),
                    "Manifest-Version: 1.0\nImplementation-Version: 2.7\n");
            Files.writeString(
                    entries.getPath("factor.xml"),
                    "<configuration><property><name>factor</name><value>100</value></property></configuration>");
        }
        committerJar =
                TestJars.writeJar(directory.resolve("committers.jar"), EnvironmentJobs.class, CommitterFormats.class);
        stagingJar = TestJars.writeJar(directory.resolve("staging.jar"), StagingJobs.class);
        input = Files.createDirectory(directory.resolve("input"));
        Files.writeString(input.resolve("a.txt"), "a\nb\n");
        Files.writeString(input.resolve("b.txt"), "a\nc\nd\n");
        cordon.run("fs", "-put", input, "/input").assertSuccess();
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @TestFactory
    Stream<DynamicTest> outputsEqualThoseOfTheReference() throws IOException {
        Path fileSystemJar = TestJars.writeJar(directory.resolve("file-system.jar"), FileSystemJobs.class);
        return new Comparison()
                .add("algorithm-1", fileSystemJar, FileSystemJobs.class.getName(), "1 IN OUT")
                .add("algorithm-2", fileSystemJar, FileSystemJobs.class.getName(), "2 IN OUT")
                .add("manifest", jar, JOBS, MANIFEST + " rejects IN OUT")
                .add("manifest-no-reducer", jar, JOBS, MANIFEST + " -Dreducers=0 rejects IN OUT")
                .add("recording", committerJar, JOBS, RECORDING + " files IN OUT")
                .add("recording-no-reducer", committerJar, JOBS, RECORDING + " -Dreducers=0 rejects IN OUT")
                .add("elsewhere", jar, JOBS, "elsewhere IN OUT")
                .add("files", jar, JOBS, "files IN OUT")
                .add("existing", jar, JOBS, "existing IN OUT")
                .add("empty-directory", jar, JOBS, "empty-directory IN OUT")
                .add("map-files", jar, JOBS, "map-files IN OUT")
                .add("version", jar, JOBS, "version IN OUT")
                .add("jar", jar, JOBS, "jar IN OUT")
                .add("pool", jar, JOBS, "pool IN OUT")
                .add("link", jar, JOBS, "link IN OUT")
                .run(cordon, input, "/input");
    }

    @Test
    void sideFilesAreResourcesOfTheirOwnJob() throws IOException {
        Path jobJar = TestJars.writeJar(directory.resolve("side.jar"), SideResourceJob.class);
        String driver = SideResourceJob.class.getName();
        Path files = Files.createDirectory(directory.resolve("side-files"));
        for (Map.Entry<String, String> sideJar : Map.of(
                        "rates.jar", "in-jar.txt", "archive.jar", "in-archive.txt", "hidden.jar", "in-hidden.txt")
                .entrySet()) {
            Files.createFile(files.resolve(sideJar.getValue()));
            TestJars.runTool("jar", List.of("cf", files.resolve(sideJar.getKey()), "-C", files, sideJar.getValue()));
        }
        for (String rate : List.of("5", "6")) {
            Files.writeString(files.resolve("rate.txt"), rate);
            Files.writeString(
                    files.resolve("rate.xml"),
                    "<configuration><property><name>rate</name><value>" + rate + "</value></property></configuration>");
            cordon.run("jar", jobJar, driver, "/input", "/side-" + rate, files).assertSuccess();
            assertThat(cordon.downloadTree("/side-" + rate))
                    .containsEntry("part-r-00000", "rates\tR R R true\n".replace("R", rate));
        }
        Path output = directory.resolve("side-reference");
        cordon.run("jar", "--reference", jobJar, driver, input, output, files).assertSuccess();
        assertThat(output.resolve("part-r-00000")).hasContent("rates\t6 6 6 true");
    }

    /** The rewritten and the unmodified classes both map an ingested block, and a committer's task runs both reducers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void taskGetsNoCachedFileSystemOfOtherClassesInItsAttempt(boolean hasOwnCommitter) throws IOException {
        Path table = Files.writeString(directory.resolve("wards.csv"), "ward\nICU\n");
        String inputPath = "/wards-" + hasOwnCommitter;
        if (hasOwnCommitter) {
            cordon.run("fs", "-put", table, inputPath).assertSuccess();
        } else {
            Path policy = Files.writeString(directory.resolve("wards.yaml"), "{format: csv, default: public}");
            cordon.run("ingest", "--policy", policy, table, inputPath).assertSuccess();
        }
        Path jobJar =
                TestJars.writeJar(directory.resolve("archive-" + hasOwnCommitter + ".jar"), BundledFileSystemJob.class);

        cordon.run("jar", jobJar, BundledFileSystemJob.class.getName(), inputPath, inputPath + "-out", hasOwnCommitter)
                .assertSuccess();

        assertThat(String.join("", cordon.downloadTree(inputPath + "-out").values())
                        .lines())
                .containsExactlyInAnyOrder("ICU\t", "ward\t");
    }

    @Test
    void unclosedStreamsAndEmptyDirectoriesAreKept() throws IOException {
        cordon.run("jar", jar, JOBS, "files", "/input", "/kept").assertSuccess();
        assertThat(cordon.downloadTree("/kept"))
                .doesNotContainKey("marked-0")
                .containsEntry("unclosed-0", "\0".repeat(40_000));
        cordon.run("fs", "-test", "-d", "/kept/empty").assertSuccess();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committerIsCalledInHadoopsOrder(boolean fails) throws IOException {
        Path events = directory.resolve("events-" + fails);
        CommandResult result = cordon.run(
                "jar",
                committerJar,
                JOBS,
                RECORDING,
                "-Devents=" + events,
                "-Dfails=" + fails,
                "-Dreducers=1",
                "rejects",
                "/input",
                "/order-" + fails);

        assertThat(result.exitStatus()).isEqualTo(fails ? 1 : 0);
        assertThat(Files.readAllLines(events))
                .isEqualTo(
                        fails
                                ? List.of("setupJob", "abortTask", "abortJob")
                                : List.of("setupJob", "commitTask", "commitTask", "commitTask", "commitJob"));
    }

    @ParameterizedTest
    @CsvSource({"glob-parent, staging", "rename-parent, staging", "rename-output, staging/day=1"})
    void committerMovesTheOutputDirectory(String kind, String removedPath) throws IOException {
        String base = "/" + kind;
        cordon.run("jar", stagingJar, StagingJobs.class.getName(), kind, "/input/a.txt", base)
                .assertSuccess();

        assertThat(cordon.downloadTree(base))
                .containsOnlyKeys("table/day=1/_SUCCESS", "table/day=1/part-r-00000")
                .containsEntry("table/day=1/part-r-00000", "0\ta\n2\tb\n");
        assertThat(cordon.run("fs", "-test", "-e", base + "/" + removedPath).exitStatus())
                .isEqualTo(1);
    }

    @Test
    void jdkReadsTheLocalPathOfACacheFileOnlyIfItHasTheSubmittedContent() throws IOException {
        Path cacheJar = TestJars.writeJar(directory.resolve("local-cache.jar"), LocalCacheJob.class);
        String driver = LocalCacheJob.class.getName();

        cordon.run("jar", cacheJar, driver, "/input/a.txt", "/equal-cache", directory.resolve("equal"), "ICU")
                .assertSuccess();
        assertThat(cordon.downloadTree("/equal-cache")).containsEntry("part-r-00000", "a\tICU\nb\tICU\n");

        cordon.run("jar", cacheJar, driver, "/input/a.txt", "/other-cache", directory.resolve("other"), "LAB")
                .assertFailure(1, "differs from the one in the distributed cache");
    }

    @Test
    void stagingTreeThatReplacesTheParentTakesTheExistingOutput() throws IOException {
        cordon.run("fs", "-mkdir", "-p", "/swapped/staging/day=1").assertSuccess();
        cordon.run("fs", "-put", input.resolve("a.txt"), "/swapped/staging/day=1/old")
                .assertSuccess();

        cordon.run("jar", stagingJar, StagingJobs.class.getName(), "swap-parent", "/input/a.txt", "/swapped")
                .assertSuccess();

        assertThat(cordon.downloadTree("/swapped"))
                .containsOnlyKeys("staging/day=1/_SUCCESS", "staging/day=1/old", "staging/day=1/part-r-00000");
    }

    @Test
    void parentRenamedAwayAndBackKeepsExistingOutput() throws IOException {
        cordon.run("fs", "-mkdir", "-p", "/restored/staging/day=1").assertSuccess();
        cordon.run("fs", "-put", input.resolve("a.txt"), "/restored/staging/day=1/old")
                .assertSuccess();

        cordon.run("jar", stagingJar, StagingJobs.class.getName(), "restore-parent", "/input/a.txt", "/restored")
                .assertSuccess();

        assertThat(cordon.downloadTree("/restored/staging/day=1"))
                .containsOnlyKeys("_SUCCESS", "added", "old")
                .containsEntry("added", "0\ta\n2\tb\n")
                .containsEntry("old", "a\nb\n");
    }

    @ParameterizedTest
    @CsvSource({"side-files", "side-scratch"})
    void consumedAndUnreadMapFilesDoNotConflictAfterAnExternalWrite(String kind) throws IOException {
        cordon.run(
                        "jar",
                        stagingJar,
                        StagingJobs.class.getName(),
                        kind,
                        "/input",
                        "/" + kind,
                        input.resolveSibling(kind + ".log"))
                .assertSuccess();

        assertThat(cordon.downloadTree("/" + kind + "/staging/day=1"))
                .containsOnlyKeys("_SUCCESS", "part-r-00000", "part-r-00001");
    }

    @Test
    void reducerSeesAnEarlierReducersRewriteOfATemporaryMapFile() throws IOException {
        cordon.run("jar", stagingJar, StagingJobs.class.getName(), "counts-rewritten", "/input", "/rewritten-counts")
                .assertSuccess();

        assertThat(cordon.downloadTree("/rewritten-counts/staging/day=1"))
                .containsOnlyKeys("_SUCCESS", "part-r-00000", "part-r-00001")
                .containsEntry("part-r-00000", "6\trows\n")
                .containsEntry("part-r-00001", "7\trows\n");
    }

    @Test
    void conflictingRewritesOfATemporaryMapFileFailAfterAnExternalWrite() throws IOException {
        var result = cordon.run(
                "jar",
                stagingJar,
                StagingJobs.class.getName(),
                "counts-rewritten",
                "/input",
                "/logged-counts",
                input.resolveSibling("counts.log"));

        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.toString()).contains("two reducers changed the same file");
    }

    @Test
    void reducersReadTemporaryMapFilesThatAreNotPublished() throws IOException {
        cordon.run("jar", stagingJar, StagingJobs.class.getName(), "counts", "/input", "/counts")
                .assertSuccess();

        assertThat(cordon.downloadTree("/counts/staging/day=1"))
                .containsOnlyKeys("_SUCCESS", "part-r-00000", "part-r-00001")
                .containsEntry("part-r-00000", "5\trows\n")
                .containsEntry("part-r-00001", "5\trows\n");
    }

    @ParameterizedTest
    @CsvSource({
        "working-directory, /marker true false",
        "job-directory, created",
        "variables, north true venv/bin",
        "spool, 1 lines"
    })
    void taskHasTheProcessOfHadoop(String kind, String expectedLine) throws IOException {
        Path jobJar = TestJars.writeJar(directory.resolve("process-" + kind + ".jar"), TaskProcessJob.class);
        String driver = TaskProcessJob.class.getName();
        Path referenceOutput = directory.resolve("process-" + kind);

        cordon.run("jar", jobJar, driver, kind, "/input", "/process-" + kind, input.resolve("a.txt"))
                .assertSuccess();
        cordon.run("jar", "--reference", jobJar, driver, kind, input, referenceOutput, input.resolve("a.txt"))
                .assertSuccess();

        assertThat(List.of(cordon.downloadTree("/process-" + kind), TestCluster.readTree(referenceOutput)))
                .allSatisfy(files -> assertThat(String.join("", files.values()).lines())
                        .containsExactly(expectedLine, expectedLine));
    }

    @Test
    void endOfATaskRunsItsShutdownHooksInEveryRun() throws IOException {
        Path jobJar = TestJars.writeJar(directory.resolve("hooks.jar"), TaskProcessJob.class);
        for (String run : List.of("1", "2")) {
            Path log = directory.resolve("hooks.log");
            Files.deleteIfExists(log);

            cordon.run("jar", jobJar, TaskProcessJob.class.getName(), "hooks", "/input", "/hooks-" + run, log)
                    .assertSuccess();

            assertThat(Files.readAllLines(log)).containsExactlyInAnyOrder("jvm", "jvm", "hadoop", "hadoop");
        }
    }

    @Test
    void eachTaskStartsInEmptyLocalDirectories() throws IOException {
        cordon.run("jar", jar, JOBS, "scratch", "/input", "/scratch").assertSuccess();
        assertThat(String.join("", cordon.downloadTree("/scratch").values())
                        .lines()
                        .filter(line -> line.startsWith("is new")))
                .hasSize(6)
                .containsOnly("is new: true");
    }

    @ParameterizedTest
    @CsvSource({
        "jobs.jar, EnvironmentJobs$ListingFormat, scratch, 6",
        "jobs.jar, EnvironmentJobs$ListingFormat, property, 3",
        "jobs.jar, EnvironmentJobs$ListingFormat, xml, 3",
        "jobs.jar, EnvironmentJobs$ListingFormat, json, 3",
        "committers.jar, CommitterFormats$ScratchFormat, scratch, 6",
        "committers.jar, CommitterFormats$ScratchFormat, property, 3"
    })
    void tasksOfAnOwnCommitterShareNoLocalState(String jarName, String format, String kind, int expectedCount)
            throws IOException {
        String output = "/own-" + jarName + "-" + kind;
        String setting = "-Dmapreduce.job.outputformat.class=" + EnvironmentJobs.class.getPackageName() + "." + format;
        cordon.run("jar", jarName, JOBS, setting, kind, "/input", output).assertSuccess();
        assertThat(cordon.run("fs", "-cat", output + "/part-*")
                        .output()
                        .lines()
                        .filter(line -> line.startsWith("is new")))
                .hasSize(expectedCount)
                .containsOnly("is new: true");
    }

    @ParameterizedTest
    @CsvSource({"-Dunused=1, 3", "-Dmapreduce.fileoutputcommitter.algorithm.version=1, 0"})
    void ownCommitterGetsTheAlgorithmOfTheJob(String setting, String expectedPartCount) throws IOException {
        String format = "-Dmapreduce.job.outputformat.class=" + EnvironmentJobs.ListingFormat.class.getName();
        String name = "parts-" + expectedPartCount;
        cordon.run("jar", jar, JOBS, format, setting, "plain", "/input", "/" + name)
                .assertSuccess();
        cordon.run("jar", "--reference", jar, JOBS, format, setting, "plain", input, directory.resolve(name))
                .assertSuccess();
        assertThat(List.of(cordon.downloadTree("/" + name), TestCluster.readTree(directory.resolve(name))))
                .allSatisfy(files -> assertThat(files).containsEntry("_PARTS", expectedPartCount));
    }

    @Test
    void restartForALocalFileKeepsTheFilesThatATaskHasMoved() throws IOException {
        cordon.run("fs", "-put", input, "/inbox").assertSuccess();
        cordon.run("jar", jar, JOBS, "-Dreducers=1", "move", "/input", "/moved").assertSuccess();
        assertThat(cordon.downloadTree("/archive")).isEqualTo(TestCluster.readTree(input));
    }

    @ParameterizedTest
    @CsvSource({"map-files, rejected", "free-name, batch-1", "version, version 2.7"})
    void reducerSeesTheFilesOfEarlierTasksAndTheVersionOfItsJar(String kind, String expectedText) throws IOException {
        cordon.run("jar", jar, JOBS, kind, "/input", "/" + kind).assertSuccess();
        assertThat(cordon.downloadTree("/" + kind).get("part-r-00001")).contains(expectedText);
    }

    @Test
    void fileOfADiscardedAttemptIsRemovedAlthoughTheRetryUsesNoFile() throws IOException {
        Path marker = directory.resolve("first-attempt");
        cordon.run("jar", jar, JOBS, "-Dmarker=" + marker, "-Dreducers=1", "first-attempt", "/input", "/retried")
                .assertSuccess();
        assertThat(marker).exists();
        assertThat(cordon.run("fs", "-test", "-e", "/discarded").exitStatus()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"map-free-name, 0, a.txt, b.txt", "map-free-name, 2, a.txt, b.txt", "reduce-free-name, 2, 0, 1"})
    void tasksThatTakeTheNextFreeNameWriteOneFileEach(String kind, int reduceCount, String first, String second)
            throws IOException {
        String output = "/" + kind + reduceCount;
        cordon.run("jar", jar, JOBS, "-Dreducers=" + reduceCount, kind, "/input", output)
                .assertSuccess();

        assertThat(cordon.downloadTree(output)).containsEntry("batch-0", first).containsEntry("batch-1", second);
        assertThat(cordon.downloadTree(output + "-side").values()).containsExactlyInAnyOrder(first, second);
    }

    @Test
    void fileThatTheFailedMapperMovedAwayStaysThere() throws IOException {
        cordon.run("fs", "-put", input, "/unchecked").assertSuccess();

        cordon.run("jar", jar, JOBS, "quarantine", "/unchecked", "/checked").assertFailure(1, "b.txt is malformed");

        assertThat(cordon.downloadTree("/unchecked")).containsOnlyKeys("a.txt");
        assertThat(cordon.run("fs", "-cat", "/rejected.txt").output()).isEqualTo("a\nc\nd\n");
    }

    @Test
    void failedReducerKeepsNoRenameOfTheMappersInItsCommittersTask() throws IOException {
        cordon.run("fs", "-put", input, "/unarchived").assertSuccess();

        cordon.run("jar", committerJar, JOBS, RECORDING, "archive", "/unarchived", "/archive-report")
                .assertFailure(1, "the reducer has failed");

        assertThat(cordon.downloadTree("/unarchived")).containsOnlyKeys("a.txt", "b.txt");
    }

    @Test
    void renameOntoAFileAcrossTheOutputDirectoryReturnsFalse() throws IOException {
        cordon.run("jar", jar, JOBS, "-Dreducers=1", "rename", "/input", "/renamed")
                .assertSuccess();

        assertThat(cordon.downloadTree("/renamed").get("part-r-00000")).endsWith("false false false\n");
    }

    @Test
    void commitJobFindsTheLocalFilesOfItsTasks() throws IOException {
        String format = "-Dmapreduce.job.outputformat.class=" + EnvironmentJobs.ListingFormat.class.getName();
        cordon.run("jar", jar, JOBS, format, "spool", "/input", "/spooled").assertSuccess();
        assertThat(cordon.downloadTree("/spooled")).containsEntry("_SPOOLED", "true true");
    }

    @Test
    void closeOfAFileSystemDeletesItsMarkedPaths() throws IOException {
        cordon.run("jar", jar, JOBS, "-Dreducers=1", "close", "/input", "/closed")
                .assertSuccess();
        assertThat(cordon.downloadTree("/closed").get("part-r-00000")).endsWith("exists: false\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"swallowed-fault", "caught-fault", "thrown-fault"})
    void attemptRunsAgainAfterAFaultOfTheDisk(String kind) throws IOException {
        Path marker = directory.resolve(kind);
        cordon.run("jar", jar, JOBS, "-Dmarker=" + marker, "-Dreducers=1", kind, "/input", "/" + kind)
                .assertSuccess();
        assertThat(marker).exists();
        assertThat(cordon.downloadTree("/" + kind)).containsEntry("part-r-00000", "a\t2\nb\t1\nc\t1\nd\t1\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defaultResourceStaysWithItsDriver(boolean usesReference) throws IOException {
        Path manifest = Files.writeString(directory.resolve("defaults.yaml"), """
                jobs:
                - {name: first, jar: jobs.jar, class: %1$s, args: [defaults, "${IN}", "${OUT}/first"]}
                - {name: second, jar: jobs.jar, class: %1$s, args: [plain, "${IN}", "${OUT}/second"], after: [first]}
                """.formatted(JOBS));
        Map<String, String> files = runBatch(manifest, "defaults", usesReference);
        assertThat(files.get("first/part-r-00002")).contains("a\t200\n");
        assertThat(files.get("second/part-r-00002")).contains("a\t2\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deprecationStaysWithItsDriverOrTask(boolean usesReference) throws IOException {
        TestJars.writeJar(directory.resolve("deprecation.jar"), DeprecationJob.class);
        Path manifest = Files.writeString(
                directory.resolve("deprecations.yaml"), """
                jobs:
                - {name: first, jar: deprecation.jar, class: %1$s, args: [first.name, "${IN}", "${OUT}/1"]}
                - {name: second, jar: deprecation.jar, class: %1$s, args: [second.name, "${IN}", "${OUT}/2"]}
                """.formatted(DeprecationJob.class.getName()));

        Map<String, String> files = runBatch(manifest, "deprecations", usesReference);

        for (String value : List.of("1", "2")) {
            for (int partition = 0; partition < 4; partition++) {
                assertThat(files.get(value + "/part-r-0000" + partition).lines())
                        .containsExactly(
                                "first.name=1",
                                "second.name=2",
                                "new.name=" + value,
                                "task.name=null",
                                "mapred.reduce.tasks=4");
            }
        }
    }

    /** Returns the files below the manifest's variable OUT. */
    private static Map<String, String> runBatch(Path manifest, String outputName, boolean usesReference)
            throws IOException {
        if (usesReference) {
            Path output = directory.resolve(outputName);
            cordon.run("batch", "--reference", "--set=IN=" + input, "--set=OUT=" + output, manifest)
                    .assertSuccess();
            return TestCluster.readTree(output);
        }
        cordon.run("batch", "--set=IN=/input", "--set=OUT=/" + outputName, manifest)
                .assertSuccess();
        return cordon.downloadTree("/" + outputName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tested-marker", "exclusive-marker"})
    void jobRestartsBeforeItCreatesALocalMarker(String kind) throws IOException {
        cordon.run("jar", jar, JOBS, "-Dmarker=" + directory.resolve(kind), "-Dreducers=1", kind, "/input", "/" + kind)
                .assertSuccess();
        assertThat(cordon.downloadTree("/" + kind).get("part-r-00000")).contains("is new: true");
    }

    @Test
    void nodesEncodeFileNamesInUtf8() throws IOException {
        long processId =
                cordon.getCluster().findProcess("trusted-1").orElseThrow().pid();
        assertThat(Files.readString(Path.of("/proc/" + processId + "/environ"), StandardCharsets.ISO_8859_1)
                        .split("\0"))
                .contains("LC_ALL=C.UTF-8");
    }

    @Test
    void shellTakesGenericOptionsAndSetsTimes() throws IOException {
        cordon.run("fs", "-D", "io.file.buffer.size=65536", "-touch", "/marker").assertSuccess();
        cordon.run("fs", "-touch", "/marker").assertSuccess();
        cordon.run("fs", "-touch", "-t", "20200615:120000", "/marker").assertSuccess();
        assertThat(cordon.run("fs", "-stat", "%y", "/marker").output()).startsWith("2020-06-1");
        cordon.run("fs", "-truncate", "1", "/input/a.txt").assertFailure(1, "immutable");
    }
}
