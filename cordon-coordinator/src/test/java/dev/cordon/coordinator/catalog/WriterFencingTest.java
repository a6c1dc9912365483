package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.Delete;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.ListStatusRequest;
import dev.cordon.protocol.catalog.MakeDirectory;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.Rename;
import dev.cordon.protocol.catalog.RunClient;
import dev.cordon.protocol.catalog.TaskAttempt;
import dev.cordon.protocol.catalog.TaskStage;
import dev.cordon.protocol.cataloglog.AcceptedAttempts;
import dev.cordon.protocol.cataloglog.EndJob;
import dev.cordon.protocol.cataloglog.JobRead;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.OutputRule;
import dev.cordon.protocol.run.Run;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the catalog accepts from task attempts and batch commands that others have superseded. */
class WriterFencingTest {
    private final CatalogDriver driver = new CatalogDriver();

    @Test
    void refusesAnEarlierAttemptAlsoAfterASnapshotAndEveryAttemptOfAnEndedJob() {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        assertStatus(driver.applyChange(createWrite(jobId, "reduce-0", 8, "/extract")), Status.OK);
        long version = driver.getFile("/extract", 0).getVersion();

        Catalog restored =
                Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator());
        assertStatus(
                restored.applyRecord(LogRecord.newBuilder()
                        .setChange(createWrite(jobId, "reduce-0", 7, "/extract"))
                        .build()),
                Status.ABORTED);
        assertStatus(
                driver.applyChange(createWrite(jobId, "reduce-0", 7, "/")
                        .setDelete(Delete.newBuilder().setPath("/extract"))),
                Status.ABORTED);
        assertStatus(driver.applyChange(createWrite(jobId, "reduce-1", 7, "/other")), Status.OK);
        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED);
        assertStatus(driver.applyChange(createWrite(jobId, "reduce-0", 9, "/extract")), Status.ABORTED);

        assertThat(driver.getFile("/extract", 0).getVersion()).isEqualTo(version);
    }

    @ParameterizedTest
    @CsvSource({"1, DATA_LOSS", "2, OK"})
    void refusesTheCommitOfAnUndoneAttemptAlsoAfterASnapshot(long acceptedNumber, Status.Code expectedCode) {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/manifest"));
        startRetry(driver.catalog, jobId);
        Catalog restored =
                Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator());

        assertStatus(restored.applyRecord(createCommit(jobId, acceptedNumber).build()), expectedCode.toStatus());
        assertThat(restored.getJob(jobId).getState())
                .isEqualTo(expectedCode == Status.Code.OK ? JobState.JOB_STATE_SUCCEEDED : JobState.JOB_STATE_RUNNING);
    }

    @Test
    void refusesTheChangesOfAnUnacceptedAttemptUntilAnEnclosingAttemptHasUndoneThem() {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-1", 1, "/partial"));
        assertStatus(driver.apply(createCommit(jobId, 2)), Status.DATA_LOSS);

        Change.Builder enclosing = createWrite(jobId, "reduce-0", 3, "/complete");
        enclosing.getAttemptBuilder().addEnclosedStages(TaskStage.TASK_STAGE_REDUCE);
        driver.applyChange(enclosing);

        assertStatus(driver.apply(createCommit(jobId, 3)), Status.OK);
        assertThat(driver.listFilePaths()).containsExactly("/complete");
    }

    @Test
    void filesOfATaskThatWroteOutsideTheClusterOutliveItsRetryAndItsJob() {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.apply(LogRecord.newBuilder()
                .setUpdateJob(JobReport.newBuilder()
                        .setId(jobId)
                        .putExternalWrites(
                                0,
                                ExternalWrite.newBuilder().setAttemptNumber(1).build())));
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/landed/moved"));
        driver.applyChange(createWrite(jobId, "reduce-1", 2, "/landed/computed"));

        assertStatus(driver.applyChange(createWrite(jobId, "reduce-0", 3, "/landed/next")), Status.DATA_LOSS);
        driver.endJob(jobId, JobState.JOB_STATE_FAILED);

        assertThat(driver.listFilePaths()).containsExactly("/landed/moved");
    }

    private static LogRecord.Builder createCommit(long jobId, long acceptedNumber) {
        return LogRecord.newBuilder()
                .setEndJob(EndJob.newBuilder()
                        .setReport(JobReport.newBuilder().setId(jobId).setState(JobState.JOB_STATE_SUCCEEDED))
                        .setAcceptedAttempts(AcceptedAttempts.newBuilder().addNumbers(acceptedNumber)));
    }

    @Test
    void killedJobLeavesNoneOfItsFilesAndRestoresThoseThatItReplaced() {
        FileEntry earlier = driver.createFile("/replaced", "");
        driver.replaceFiles(earlier);
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        for (String path : new String[] {"/replaced", "/replaced", "/new", "/taken-over"}) {
            driver.applyChange(createWrite(jobId, "reduce-0", 1, path));
        }
        driver.replaceFiles(driver.createFile("/taken-over", ""));
        driver.advanceHorizonToNow();

        driver.endJob(jobId, JobState.JOB_STATE_KILLED);

        assertThat(driver.listFilePaths()).containsExactly("/replaced", "/taken-over");
        assertThat(driver.getFile("/replaced", 0).getBlocks(0).getBlobId())
                .isEqualTo(earlier.getBlocks(0).getBlobId());
    }

    @Test
    void failedJobRestoresTheFilesThatItsTasksMovedByACopyOrReplacedByARename() {
        driver.replaceFiles(driver.createFile("/inbox/claims", ""), driver.createFile("/state/table", "aa", "block"));
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/archive/claims"));
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/")
                .setDelete(Delete.newBuilder().setPath("/inbox").setRecursive(true)));
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/state/new"));
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/")
                .setRename(Rename.newBuilder()
                        .setSource("/state/new")
                        .setTarget("/state/table")
                        .setReplace(true)));

        driver.endJob(jobId, JobState.JOB_STATE_FAILED);

        assertThat(driver.listFilePaths()).containsExactly("/inbox/claims", "/state/table");
        assertThat(driver.getFile("/state/table", 0).getHeld()).isTrue();
    }

    @Test
    void retrySeesNoneOfTheFilesAndRenamedDirectoriesOfItsEarlierAttempt() {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-1", 1, "/reports/other"));
        driver.applyChange(createWrite(jobId, "reduce-0", 2, "/reports/temporary/rows"));
        driver.applyChange(createWrite(jobId, "reduce-0", 2, "/")
                .setRename(Rename.newBuilder().setSource("/reports/temporary").setTarget("/reports/final")));
        JobRead read = JobRead.newBuilder()
                .setJobId(jobId)
                .setPath("/reports")
                .setAttempt(TaskAttempt.newBuilder().setTaskId("reduce-0").setNumber(3))
                .build();

        assertThat(driver.catalog.needsRecord(read)).isTrue();
        driver.apply(LogRecord.newBuilder().setJobRead(read));

        assertThat(driver.catalog.listStatus(ListStatusRequest.newBuilder()
                        .setPath("/reports")
                        .setJobId(jobId)
                        .build()))
                .extracting(status -> status.getEntry().getPath())
                .containsExactly("/reports/other");
        assertThat(driver.catalog.needsRecord(read)).isFalse();
    }

    @Test
    void retryFindsTheFilesThatItsEarlierAttemptRotatedOrSwapped() {
        List<String> paths = List.of("/a", "/b", "/ledger", "/ledger.bak");
        paths.forEach(path -> driver.replaceFiles(driver.createFile(path, "")));
        Map<String, String> expected = listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE);
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/")
                .setDelete(Delete.newBuilder().setPath("/ledger.bak")));
        renameFile(jobId, "/ledger", "/ledger.bak");
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/ledger"));
        renameFile(jobId, "/a", "/swapped");
        renameFile(jobId, "/b", "/a");
        renameFile(jobId, "/swapped", "/b");

        Catalog restored =
                Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator());
        startRetry(restored, jobId);

        assertThat(listBlobIds(restored, 0, TaskStage.TASK_STAGE_REDUCE)).isEqualTo(expected);
    }

    @Test
    void eachStageSeesNoChangeOfALaterOneAndARetriedReducerSeesThoseOfTheMappers() {
        driver.replaceFiles(driver.createFile("/watermark", ""), driver.createFile("/seen", ""));
        Map<String, String> submitted = listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE);
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        Change.Builder mapWrite = createWrite(jobId, "map-0", 1, "/totals");
        mapWrite.getAttemptBuilder().setStage(TaskStage.TASK_STAGE_MAP);
        driver.applyChange(mapWrite);
        Map<String, String> mapped = listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE);
        for (String path : List.of("/watermark", "/totals", "/new/report")) {
            driver.applyChange(createWrite(jobId, "reduce-0", 1, path));
        }
        renameFile(jobId, "/seen", "/archived");

        Catalog restored =
                Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator());

        assertThat(listBlobIds(restored, jobId, TaskStage.TASK_STAGE_MAP)).isEqualTo(mapped);
        assertThat(listBlobIds(restored, jobId, TaskStage.TASK_STAGE_SETUP)).isEqualTo(submitted);
        startRetry(restored, jobId);
        assertThat(listBlobIds(restored, jobId, TaskStage.TASK_STAGE_REDUCE)).isEqualTo(mapped);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoFailedJobsThatOverwroteOneFileRestoreTheOriginal(boolean endsInOrder) {
        driver.replaceFiles(driver.createFile("/shared", ""));
        Map<String, String> expected = listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE);
        List<Long> jobIds = new ArrayList<>();
        for (String output : List.of("/first", "/second")) {
            jobIds.add(driver.submitJob(driver.createJob(output)).getJobReport().getId());
            driver.applyChange(createWrite(jobIds.getLast(), "reduce-0", 1, "/shared"));
        }

        for (long jobId : endsInOrder ? jobIds : jobIds.reversed()) {
            driver.endJob(jobId, JobState.JOB_STATE_FAILED);
            driver.advanceHorizonToNow();
        }

        assertThat(listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE)).isEqualTo(expected);
    }

    /** With one task, a retry restores every path. With several, the job's failure restores every file. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void randomChangesAreUndone(int taskCount) {
        List<String> paths = List.of("/a", "/b", "/d", "/d/a", "/d/e", "/d/e/a", "/n", "/n/a", "/a/a");
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            CatalogDriver seeded = new CatalogDriver();
            List.of("/a", "/b", "/d/a", "/d/e/a").forEach(path -> seeded.replaceFiles(seeded.createFile(path, "")));
            Map<String, String> expected = listBlobIds(seeded.catalog, 0, TaskStage.TASK_STAGE_REDUCE);
            long jobId =
                    seeded.submitJob(seeded.createJob("/out")).getJobReport().getId();
            for (int step = 0; step < 12; step++) {
                String path = paths.get(random.nextInt(paths.size()));
                Change.Builder change = seeded.createChange()
                        .setJobId(jobId)
                        .setAttempt(TaskAttempt.newBuilder()
                                .setTaskId("reduce-" + random.nextInt(taskCount))
                                .setNumber(taskCount == 1 ? step / 6 : 1));
                seeded.applyChange(
                        switch (random.nextInt(4)) {
                            case 0 ->
                                change.setDelete(
                                        Delete.newBuilder().setPath(path).setRecursive(true));
                            case 1 ->
                                change.setPublish(Publish.newBuilder()
                                        .setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_REPLACE)
                                        .addFiles(seeded.createFile(path, "")));
                            default ->
                                change.setRename(Rename.newBuilder()
                                        .setSource(path)
                                        .setTarget(paths.get(random.nextInt(paths.size())))
                                        .setReplace(true));
                        });
            }

            if (taskCount == 1) {
                startRetry(seeded.catalog, jobId);
            } else {
                seeded.endJob(jobId, JobState.JOB_STATE_FAILED);
            }

            Map<String, String> actual = listBlobIds(seeded.catalog, 0, TaskStage.TASK_STAGE_REDUCE);
            assertThat(Maps.filterEntries(
                            actual,
                            entry -> taskCount == 1
                                    || !entry.getValue().isEmpty()
                                    || expected.containsKey(entry.getKey())))
                    .as("seed %d", seed)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"true, tuesday, true", "true, monday, false", "false, tuesday, false"})
    void resumedJobKeepsTheFilesOfAJobThatItsDriverMayHaveSkipped(boolean maySkipJobs, String day, boolean isKept) {
        for (String clientId : List.of("first", "second")) {
            startRun("alice", clientId);
            JobSpec.Builder spec = createStage(clientId, "/history")
                    .setOutputRule(OutputRule.OUTPUT_RULE_ADD)
                    .setStageKey(clientId)
                    .setMaySkipJobs(maySkipJobs)
                    .putSettings("day", clientId.equals("first") ? "monday" : day);
            driver.endJob(
                    driver.submitJob(spec).getJobReport().getId(),
                    JobState.JOB_STATE_SUCCEEDED,
                    driver.createFile(clientId, ""));
        }

        assertThat(driver.listFilePaths())
                .isEqualTo(isKept ? List.of("/history/first", "/history/second") : List.of("/history/second"));
    }

    @ParameterizedTest
    @CsvSource({"reduce-0, /rejected/claims", "reduce-1, /inbox/claims"})
    void failedJobKeepsOnlyTheFilesThatItsFailedTaskMovedAway(String failedTaskId, String expectedPath) {
        driver.replaceFiles(driver.createFile("/inbox/claims", ""), driver.createFile("/ledger", ""));
        long ledgerVersion = driver.getFile("/ledger", 0).getVersion();
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        renameFile(jobId, "/inbox", "/rejected");
        renameFile(jobId, "/ledger", "/ledger.bak");
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/ledger"));
        driver.applyChange(createWrite(jobId, "reduce-1", 1, "/draft"));
        renameFile(jobId, "/draft", "/report");

        failJob(jobId, failedTaskId);

        assertThat(listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE))
                .containsOnlyKeys("/ledger", expectedPath, CatalogPaths.getParent(expectedPath));
        assertThat(driver.getFile("/ledger", 0).getVersion()).isEqualTo(ledgerVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryIsRefusedIfAnotherTaskMayHaveCopiedItsFile(boolean opensFile) {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/ledger"));
        driver.apply(LogRecord.newBuilder()
                .setJobRead(
                        JobRead.newBuilder().setJobId(jobId).setPath("/ledger").setOpensFile(opensFile)));
        driver.applyChange(createWrite(jobId, "reduce-1", 2, "/ledger"));
        Catalog restored =
                Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator());

        assertStatus(
                restored.applyRecord(LogRecord.newBuilder()
                        .setChange(createWrite(jobId, "reduce-0", 3, "/ledger"))
                        .build()),
                opensFile ? Status.DATA_LOSS : Status.OK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/inbox", "/claimed", "/extract"})
    void retryIsRefusedIfAnotherWriterHasMovedItsFileOrTakenItsEarlierPath(String path) {
        driver.replaceFiles(driver.createFile("/inbox", ""));
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        renameFile(jobId, "/inbox", "/claimed");
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/extract"));
        if (path.equals("/inbox")) {
            driver.replaceFiles(driver.createFile(path, ""));
        } else {
            driver.applyChange(driver.createChange()
                    .setRename(Rename.newBuilder().setSource(path).setTarget("/consumed")));
        }
        Map<String, String> expected = listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE);

        assertStatus(driver.applyChange(createWrite(jobId, "reduce-0", 2, "/claimed")), Status.DATA_LOSS);

        assertThat(listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE)).isEqualTo(expected);
    }

    @Test
    void attemptThatRunsAWholeStageUndoesAndSupersedesItsTasks() {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-1", 1, "/discarded"));
        for (String path : List.of("/first", "/second")) {
            Change.Builder write = createWrite(jobId, "reduce-0", 3, path);
            write.getAttemptBuilder().addEnclosedStages(TaskStage.TASK_STAGE_REDUCE);
            driver.applyChange(write);
        }

        assertStatus(driver.applyChange(createWrite(jobId, "reduce-2", 2, "/late")), Status.ABORTED);
        assertThat(driver.listFilePaths()).containsExactly("/first", "/second");
    }

    @ParameterizedTest
    @CsvSource({
        "write, /staging/a, true",
        "write, /side/report, true",
        "write, /side/report-2, false",
        "delete, /side, true",
        "mkdir, /side, false",
        "mkdir, /staging, true",
        "rename, /staging/b, true"
    })
    void repeatedMapTaskChangesNoPathThatAReducerHasChanged(String operation, String path, boolean expectsConflict) {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        for (String file : List.of("/staging/a", "/side/lines")) {
            Change.Builder first = createWrite(jobId, "map" + file, 1, file);
            first.getAttemptBuilder().setStage(TaskStage.TASK_STAGE_MAP);
            assertStatus(driver.applyChange(first), Status.OK);
        }
        assertStatus(driver.applyChange(createWrite(jobId, "reduce-0", 2, "/side/report")), Status.OK);
        assertStatus(
                driver.applyChange(createWrite(jobId, "reduce-0", 2, "/")
                        .setDelete(Delete.newBuilder().setPath("/staging").setRecursive(true))),
                Status.OK);

        Change.Builder repeated = createWrite(jobId, "map/staging/a", 3, path);
        repeated.getAttemptBuilder().setStage(TaskStage.TASK_STAGE_MAP);
        switch (operation) {
            case "delete" ->
                repeated.setDelete(Delete.newBuilder().setPath(path).setRecursive(true));
            case "mkdir" -> repeated.setMakeDirectory(MakeDirectory.newBuilder().setPath(path));
            case "rename" ->
                repeated.setRename(Rename.newBuilder().setSource("/side/lines").setTarget(path));
            default -> {}
        }

        assertStatus(driver.applyChange(repeated), expectsConflict ? Status.DATA_LOSS : Status.OK);
    }

    @ParameterizedTest
    @CsvSource({
        "/current, /previous, /current/a",
        "/current, /previous, /other",
        "/current, /new, /current/a",
        "/current/a, /previous/a, /other"
    })
    void failedRotationIsUndoneAsAWhole(String source, String target, String writtenPath) {
        for (String path : List.of("/current/a", "/current/b", "/previous/a", "/previous/c")) {
            driver.replaceFiles(driver.createFile(path, ""));
        }
        Map<String, String> submitted = listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE);
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.applyChange(createWrite(jobId, "reduce-0", 1, "/")
                .setDelete(Delete.newBuilder().setPath(target).setRecursive(true)));
        renameFile(jobId, source, target);
        assertStatus(driver.applyChange(createWrite(jobId, "reduce-0", 1, writtenPath)), Status.OK);

        failJob(jobId, "reduce-0");

        assertThat(listBlobIds(driver.catalog, 0, TaskStage.TASK_STAGE_REDUCE)).isEqualTo(submitted);
    }

    private void failJob(long jobId, String failedTaskId) {
        driver.apply(LogRecord.newBuilder()
                .setEndJob(EndJob.newBuilder()
                        .setReport(JobReport.newBuilder()
                                .setId(jobId)
                                .setState(JobState.JOB_STATE_FAILED)
                                .setFailedTaskId(failedTaskId))));
    }

    private void renameFile(long jobId, String source, String target) {
        assertStatus(
                driver.applyChange(createWrite(jobId, "reduce-0", 1, "/")
                        .setRename(Rename.newBuilder().setSource(source).setTarget(target))),
                Status.OK);
    }

    private static void startRetry(Catalog catalog, long jobId) {
        assertStatus(
                catalog.applyRecord(LogRecord.newBuilder()
                        .setJobRead(JobRead.newBuilder()
                                .setJobId(jobId)
                                .setPath("/")
                                .setAttempt(TaskAttempt.newBuilder()
                                        .setTaskId("reduce-0")
                                        .setNumber(2)))
                        .build()),
                Status.OK);
    }

    /** By path; empty for a directory. */
    private static Map<String, String> listBlobIds(Catalog catalog, long jobId, TaskStage stage) {
        return catalog
                .listStatus(ListStatusRequest.newBuilder()
                        .setPath("/")
                        .setRecursive(true)
                        .setIncludeBlocks(true)
                        .setJobId(jobId)
                        .setAttempt(TaskAttempt.newBuilder().setStage(stage))
                        .build())
                .stream()
                .collect(Collectors.toMap(
                        status -> status.getEntry().getPath(),
                        status -> status.getDirectory()
                                ? ""
                                : status.getEntry().getBlocks(0).getBlobId()));
    }

    @Test
    void replacedClientChangesNothingAndItsUnadoptedJobsEndWithTheResume() {
        startRun("alice", "first");
        long adoptedId =
                driver.submitJob(createStage("first", "/kept")).getJobReport().getId();
        long abandonedId = driver.submitJob(createStage("first", "/dropped"))
                .getJobReport()
                .getId();
        startRun("alice", "second");

        assertStatus(driver.submitJob(createStage("first", "/late")), Status.FAILED_PRECONDITION);
        assertStatus(
                driver.applyChange(createClientChange("first")
                        .setPublish(Publish.newBuilder().addFiles(driver.createFile("/late", "")))),
                Status.FAILED_PRECONDITION);
        assertThat(driver.submitJob(createStage("second", "/kept"))
                        .getJobReport()
                        .getId())
                .isEqualTo(adoptedId);
        driver.applyChange(createClientChange("second")
                .setUpdateRun(
                        Run.newBuilder().setId("night").setClientId("second").setEnded(true)));

        assertThat(driver.catalog.getJob(adoptedId).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
        assertThat(driver.catalog.getJob(abandonedId).getState()).isEqualTo(JobState.JOB_STATE_KILLED);
    }

    @Test
    void analystCannotResumeTheRunOfAnotherUserEvenAfterItsRecordIsEvicted() {
        startRun("alice", "first");
        driver.submitJob(createStage("first", "/out").setUser("alice"));
        assertStatus(startRun("bob", "second"), Status.PERMISSION_DENIED);
        for (int index = 0; index < RunTable.MAX_RUN_COUNT; index++) {
            driver.applyChange(
                    driver.createChange().setStartRun(Run.newBuilder().setId("short-" + index)));
        }
        assertStatus(startRun("bob", "second"), Status.PERMISSION_DENIED);
        assertStatus(startRun("alice", "second"), Status.OK);
    }

    private Change.Builder createWrite(long jobId, String taskId, long attemptNumber, String path) {
        return driver.createChange()
                .setJobId(jobId)
                .setAttempt(TaskAttempt.newBuilder().setTaskId(taskId).setNumber(attemptNumber))
                .setPublish(Publish.newBuilder()
                        .setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_REPLACE)
                        .addFiles(driver.createFile(path, "").toBuilder().setCreator(taskId)));
    }

    private Change.Builder createClientChange(String clientId) {
        return driver.createChange()
                .setRunClient(RunClient.newBuilder().setRunId("night").setClientId(clientId));
    }

    private JobSpec.Builder createStage(String clientId, String outputPath) {
        return driver.createJob(outputPath)
                .setRunId("night")
                .setClientId(clientId)
                .setStageName("driver/1");
    }

    private LogResult startRun(String user, String clientId) {
        return driver.apply(LogRecord.newBuilder()
                .setUser(user)
                .setChange(driver.createChange()
                        .setRequiresOwnership(true)
                        .setStartRun(Run.newBuilder().setId("night").setClientId(clientId))));
    }

    private static void assertStatus(LogResult result, Status expected) {
        assertThat(result.getStatusCode())
                .as(result.getStatusDescription())
                .isEqualTo(expected.getCode().value());
    }
}
