package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.Delete;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.ListStatusRequest;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.Rename;
import dev.cordon.protocol.catalog.RunClient;
import dev.cordon.protocol.catalog.TaskAttempt;
import dev.cordon.protocol.cataloglog.JobRead;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.Run;
import io.grpc.Status;
import org.junit.jupiter.api.Test;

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
