package dev.cordon.coordinator.catalog;

import static dev.cordon.protocol.catalog.ExistingFileRule.EXISTING_FILE_RULE_FAIL;
import static dev.cordon.protocol.catalog.ExistingFileRule.EXISTING_FILE_RULE_REPLACE_DIFFERENT;
import static dev.cordon.protocol.catalog.ExistingFileRule.EXISTING_FILE_RULE_REPLACE_VERSION;
import static dev.cordon.protocol.catalog.ExistingFileRule.EXISTING_FILE_RULE_SKIP_IDENTICAL;
import static dev.cordon.protocol.job.JobState.JOB_STATE_FAILED;
import static dev.cordon.protocol.job.JobState.JOB_STATE_KILLED;
import static dev.cordon.protocol.job.JobState.JOB_STATE_RUNNING;
import static dev.cordon.protocol.job.JobState.JOB_STATE_SUCCEEDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.CommitDictionaryMerge;
import dev.cordon.protocol.catalog.DeclareIngest;
import dev.cordon.protocol.catalog.Delete;
import dev.cordon.protocol.catalog.DerivedOutput;
import dev.cordon.protocol.catalog.ListStatusRequest;
import dev.cordon.protocol.catalog.MakeDirectory;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.cataloglog.JobLinkBytes;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.pool.LinkBytes;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.Lease;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest {
    private final CatalogDriver driver = new CatalogDriver();

    private static void assertStatus(LogResult result, Status expected) {
        assertThat(Status.fromCodeValue(result.getStatusCode()))
                .as(result.getStatusDescription())
                .isEqualTo(expected);
    }

    @Test
    void showsAJobItsOwnChangesOnly() {
        driver.replaceFiles(driver.createFile("/side/old", ""), driver.createFile("/side/deleted", ""));
        long writer =
                driver.submitJob(driver.createJob("/out/1")).getJobReport().getId();
        long bystander =
                driver.submitJob(driver.createJob("/out/2")).getJobReport().getId();
        driver.replaceFiles(driver.createFile("/new/foreign", ""));
        driver.applyChange(driver.createChange()
                .setJobId(writer)
                .setPublish(Publish.newBuilder().addFiles(driver.createFile("/new/own", ""))));
        driver.applyChange(driver.createChange()
                .setJobId(writer)
                .setDelete(Delete.newBuilder().setPath("/side/deleted")));

        for (Catalog catalog : List.of(
                driver.catalog,
                Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator()))) {
            assertThat(listPaths(catalog, "/", writer)).containsExactly("/new", "/side");
            assertThat(listPaths(catalog, "/new", writer)).containsExactly("/new/own");
            assertThat(listPaths(catalog, "/side", writer)).containsExactly("/side/old");
            assertThat(listPaths(catalog, "/", bystander)).containsExactly("/side");
            assertThat(listPaths(catalog, "/side", bystander)).containsExactly("/side/deleted", "/side/old");
        }
        driver.purgePath("/side/old");
        assertThatThrownBy(() -> driver.getFile("/side/old", writer)).hasMessageContaining("was purged");
        driver.endJob(writer, JOB_STATE_FAILED);
        driver.endJob(bystander, JOB_STATE_FAILED);
        assertThat(driver.catalog.createSnapshot()).noneMatch(item -> item.hasFormerNode());
    }

    private static List<String> listPaths(Catalog catalog, String directory, long jobId) {
        return catalog
                .listStatus(ListStatusRequest.newBuilder()
                        .setPath(directory)
                        .setJobId(jobId)
                        .build())
                .stream()
                .map(status -> status.getEntry().getPath())
                .toList();
    }

    @Test
    void publishesAllFilesOrNone() {
        driver.replaceFiles(driver.createFile("/d/a", "aa"));
        FileEntry added = driver.createFile("/d/b", "bb");
        assertStatus(
                driver.publishFiles(EXISTING_FILE_RULE_FAIL, added, driver.createFile("/d/a", "aa")),
                Status.ALREADY_EXISTS);
        assertStatus(
                driver.publishFiles(EXISTING_FILE_RULE_SKIP_IDENTICAL, added, driver.createFile("/d/a", "cc")),
                Status.ALREADY_EXISTS);
        assertStatus(
                driver.publishFiles(EXISTING_FILE_RULE_REPLACE_VERSION, added, driver.createFile("/d/a", "cc")),
                Status.ABORTED);
        assertStatus(driver.replaceFiles(added, driver.createFile("/d/b/c", "")), Status.INVALID_ARGUMENT);
        assertStatus(driver.replaceFiles(added, driver.createFile("/d/../c", "")), Status.INVALID_ARGUMENT);
        assertThat(driver.listFilePaths()).containsExactly("/d/a");

        ChangeResult result = driver.publishFiles(
                        EXISTING_FILE_RULE_REPLACE_DIFFERENT, added, driver.createFile("/d/a", "aa"))
                .getChangeResult();
        assertThat(result.getSkippedPathsList()).containsExactly("/d/a");
        assertThat(driver.listFilePaths()).containsExactly("/d/a", "/d/b");
    }

    @Test
    void resentRequestNeverTakesEffectTwice() {
        driver.replaceFiles(driver.createFile("/a", ""));
        Change.Builder delete =
                driver.createChange().setDelete(Delete.newBuilder().setPath("/a"));
        LogResult first = driver.applyChange(delete);
        driver.replaceFiles(driver.createFile("/a", ""));
        assertThat(driver.applyChange(delete)).isEqualTo(first);
        for (int index = 0; index < RequestHistory.REQUEST_LIMIT; index++) {
            driver.applyChange(driver.createChange()
                    .setMakeDirectory(MakeDirectory.newBuilder().setPath("/d")));
        }
        assertStatus(driver.applyChange(delete), Status.FAILED_PRECONDITION);
        assertThat(driver.listFilePaths()).containsExactly("/a");
    }

    @Test
    void runningJobKeepsItsInputAndItsUncommittedOutput() {
        driver.replaceFiles(driver.createFile("/in", ""));
        FileEntry pinned = driver.getFile("/in", 0);
        JobSpec.Builder stale = driver.createJob("/stale", "/in");
        long jobId =
                driver.submitJob(driver.createJob("/out", "/in")).getJobReport().getId();
        FileEntry output = driver.createFile("part-r-00000", "");
        driver.replaceFiles(driver.createFile("/in", ""));
        assertStatus(driver.submitJob(stale), Status.ABORTED);
        driver.timeMillis += 100 * Lease.GRACE_MILLIS;
        driver.advanceHorizonToNow();

        assertThat(driver.getFile("/in", jobId)).isEqualTo(pinned);
        assertThat(driver.catalog.isOrphan(pinned.getBlocks(0).getBlobId())).isFalse();
        assertStatus(driver.purgePath("/in"), Status.FAILED_PRECONDITION);
        assertStatus(driver.endJob(jobId, JOB_STATE_SUCCEEDED, output), Status.OK);
        driver.advanceHorizonToNow();
        assertThat(driver.catalog.isOrphan(pinned.getBlocks(0).getBlobId())).isTrue();
        assertThat(driver.catalog.isOrphan(output.getBlocks(0).getBlobId())).isFalse();
    }

    @Test
    void commitsOneOutputWithTwoReplicas() {
        JobSpec.Builder spec = driver.createJob("/out");
        long jobId = driver.submitJob(spec).getJobReport().getId();
        assertThat(driver.submitJob(spec).getJobReport().getId()).isEqualTo(jobId);
        assertStatus(driver.submitJob(driver.createJob("/out")), Status.ALREADY_EXISTS);
        FileEntry.Builder single = driver.createFile("part", "").toBuilder();
        single.getBlocksBuilder(0).setReplicas(1, "w1");
        assertStatus(driver.endJob(jobId, JOB_STATE_SUCCEEDED, single.build()), Status.FAILED_PRECONDITION);
        assertThat(driver.catalog.getJob(jobId).getState()).isEqualTo(JOB_STATE_RUNNING);

        driver.endJob(jobId, JOB_STATE_SUCCEEDED, driver.createFile("_SUCCESS", ""), driver.createFile("first", ""));
        driver.endJob(jobId, JOB_STATE_SUCCEEDED, driver.createFile("late", ""));
        assertThat(driver.endJob(jobId, JOB_STATE_KILLED).getJobReport().getState())
                .isEqualTo(JOB_STATE_SUCCEEDED);
        assertStatus(driver.submitJob(driver.createJob("/out")), Status.ALREADY_EXISTS);

        long replacingId = driver.submitJob(driver.createJob("/out").setReplaceOutput(true))
                .getJobReport()
                .getId();
        assertThat(driver.listFilePaths()).containsExactly("/out/_SUCCESS", "/out/first");
        driver.endJob(replacingId, JOB_STATE_SUCCEEDED, driver.createFile("second", ""));
        assertThat(driver.listFilePaths()).containsExactly("/out/second");
    }

    @Test
    void outputThatCollidesWithAFileFailsTheJob() {
        long jobId = driver.submitJob(driver.createJob("/out")).getJobReport().getId();
        driver.replaceFiles(driver.createFile("/out/b", ""));
        LogResult result =
                driver.endJob(jobId, JOB_STATE_SUCCEEDED, driver.createFile("a", ""), driver.createFile("b", ""));
        assertThat(result.getJobReport().getState()).isEqualTo(JOB_STATE_FAILED);
        assertThat(driver.listFilePaths()).containsExactly("/out/b");
    }

    @Test
    void reusesAStageOnlyWhileItsOutputIsInPlace() {
        long firstId = submitStage();
        assertThat(submitStage()).isEqualTo(firstId);
        driver.endJob(firstId, JOB_STATE_SUCCEEDED, driver.createFile("part", ""));
        assertThat(submitStage()).isEqualTo(firstId);
        driver.deletePath("/out");
        long secondId = submitStage();
        assertThat(secondId).isGreaterThan(firstId);
        driver.endJob(secondId, JOB_STATE_FAILED);
        assertThat(submitStage()).isGreaterThan(secondId);
    }

    @Test
    void changedStageReplacesOnlyItsOwnOutputAndOnlyOnSuccess() {
        driver.endJob(
                submitStage(), JOB_STATE_SUCCEEDED, driver.createFile("old", ""), driver.createFile("_SUCCESS", ""));
        driver.replaceFiles(driver.createFile("/out/other", ""));
        assertStatus(driver.submitJob(createStage("another stage", "changed")), Status.ALREADY_EXISTS);
        assertStatus(driver.submitJob(createStage("stage", "changed").setRunId("another run")), Status.ALREADY_EXISTS);

        driver.endJob(
                driver.submitJob(createStage("stage", "changed")).getJobReport().getId(), JOB_STATE_FAILED);
        assertThat(listOutputPaths()).containsExactly("/out/_SUCCESS", "/out/old", "/out/other");
        long jobId =
                driver.submitJob(createStage("stage", "changed")).getJobReport().getId();
        driver.endJob(jobId, JOB_STATE_SUCCEEDED, driver.createFile("new", ""), driver.createFile("_SUCCESS", ""));
        assertThat(listOutputPaths()).containsExactly("/out/_SUCCESS", "/out/new", "/out/other");

        driver.replaceFiles(driver.createFile("/out/_SUCCESS", ""));
        assertStatus(driver.submitJob(createStage("stage", "changed again")), Status.ALREADY_EXISTS);
    }

    private List<String> listOutputPaths() {
        return driver
                .catalog
                .listStatus(ListStatusRequest.newBuilder().setPath("/out").build())
                .stream()
                .map(status -> status.getEntry().getPath())
                .toList();
    }

    @Test
    void countsEachGatewayProcessOnceAlsoAfterTheJobEnded() {
        long jobId = driver.submitJob(driver.createJob("")).getJobReport().getId();
        recordLinkBytes(jobId, 1, 100);
        assertThat(driver.endJob(jobId, JOB_STATE_SUCCEEDED).getJobReport().getLinkBytesToTrusted())
                .isEqualTo(100);
        recordLinkBytes(jobId, 2, 7);
        recordLinkBytes(jobId, 1, 130);
        recordLinkBytes(jobId, 1, 130);
        recordLinkBytes(jobId, 1, 100);
        recordLinkBytes(jobId, 2, 9);
        recordLinkBytes(jobId + 1, 2, 1_000);
        assertThat(driver.catalog.getJob(jobId).getLinkBytesToTrusted()).isEqualTo(139);
    }

    private void recordLinkBytes(long jobId, long incarnation, long byteCount) {
        driver.apply(LogRecord.newBuilder()
                .setJobLinkBytes(JobLinkBytes.newBuilder()
                        .setIncarnation(incarnation)
                        .putBytesByJob(
                                jobId,
                                LinkBytes.newBuilder().setToTrusted(byteCount).build())));
    }

    private long submitStage() {
        return driver.submitJob(createStage("stage", "key")).getJobReport().getId();
    }

    private JobSpec.Builder createStage(String name, String key) {
        return driver.createJob("/out").setRunId("run").setStageName(name).setStageKey(key);
    }

    @Test
    void purgeFollowsRenamedOutputs() {
        driver.replaceFiles(driver.createFile("/in", ""), driver.createFile("/shared/other", ""));
        runJob("/temporary", "/in");
        driver.renamePath("/temporary", "/published", false);
        runJob("/second", "/published/part");
        driver.renamePath("/second/part", "/shared/report", false);

        assertThat(driver.purgePath("/in").getChangeResult().getDerivedOutputsList())
                .extracting(DerivedOutput::getOutputPath)
                .containsExactly("/published", "/second", "/shared/report");
    }

    private void runJob(String outputPath, String inputPath) {
        long jobId = driver.submitJob(driver.createJob(outputPath, inputPath))
                .getJobReport()
                .getId();
        driver.endJob(jobId, JOB_STATE_SUCCEEDED, driver.createFile("part", ""), driver.createFile("_SUCCESS", ""));
    }

    @Test
    void historyDropsOnlyEndedJobs() {
        long runningId = driver.submitJob(driver.createJob("")).getJobReport().getId();
        for (int index = 0; index < JobTable.HISTORY_LIMIT + 10; index++) {
            driver.endJob(driver.submitJob(driver.createJob("")).getJobReport().getId(), JOB_STATE_SUCCEEDED);
        }
        assertThat(driver.catalog.listJobs())
                .hasSize(JobTable.HISTORY_LIMIT + 1)
                .first()
                .matches(job -> job.getId() == runningId);
    }

    @Test
    void stageIsAdoptedUntilTheHistoryDropsItsJob() {
        long firstId = submitStageWithoutOutput();
        driver.endJob(firstId, JOB_STATE_SUCCEEDED);
        assertThat(submitStageWithoutOutput()).isEqualTo(firstId);
        for (int index = 0; index < JobTable.HISTORY_LIMIT; index++) {
            driver.endJob(driver.submitJob(driver.createJob("")).getJobReport().getId(), JOB_STATE_SUCCEEDED);
        }
        assertThat(submitStageWithoutOutput()).isEqualTo(firstId + JobTable.HISTORY_LIMIT + 1);
    }

    private long submitStageWithoutOutput() {
        return driver.submitJob(createStage("stage", "key").clearOutputPath())
                .getJobReport()
                .getId();
    }

    @Test
    void purgeReachesCollectedVersionsDictionarySegmentsAndReports() {
        for (String hash : new String[] {"aa", "bb", "cc"}) {
            driver.replaceFiles(
                    driver.createFile("/old/file", hash, hash),
                    driver.createFile("/.cordon/dictionary/contents/" + hash + "/0", ""));
            driver.advanceHorizonToNow();
        }
        driver.replaceFiles(driver.createFile("/copy", "bb", "bb"));
        driver.renamePath("/old", "/new", false);
        FileEntry current = driver.getFile("/new/file", 0);
        long failedId = driver.submitJob(driver.createJob("/failed", "/new/file"))
                .getJobReport()
                .getId();
        driver.endJob(failedId, JOB_STATE_FAILED);
        driver.endJob(
                driver.submitJob(driver.createJob("/derived", "/new/file"))
                        .getJobReport()
                        .getId(),
                JOB_STATE_SUCCEEDED,
                driver.createFile("part", ""));

        ChangeResult result = driver.purgePath("/new").getChangeResult();
        assertThat(driver.listFilePaths())
                .containsExactly(
                        "/.cordon/dictionary/contents/bb/0",
                        "/.cordon/dictionary/last-purge",
                        "/.cordon/dictionary/state/added/0000000000000000005-",
                        "/.cordon/dictionary/state/revision/0000000000000000013-",
                        "/copy",
                        "/derived/part");
        assertThat(result.getDerivedOutputsList())
                .singleElement()
                .matches(output -> output.getOutputPath().equals("/derived"));
        assertThat(driver.catalog.getJob(failedId).getFailure()).doesNotContain("canary");
        assertThat(driver.catalog.isOrphan(current.getBlocks(0).getBlobId())).isTrue();
        assertStatus(driver.replaceFiles(current), Status.FAILED_PRECONDITION);
    }

    @Test
    void aDictionaryMergeFailsAndLosesItsBlobsWhenItsInputsChange() {
        for (String hash : List.of("aa", "bb")) {
            driver.replaceFiles(
                    driver.createFile("/" + hash, hash, hash),
                    driver.createFile(DictionaryPaths.getContentDirectory(hash) + "/0", ""));
        }
        String blobId = BlobNames.createId(driver.timeMillis, "0000000a");
        FileEntry outdated = driver.createFile(DictionaryPaths.formatMergedPath("1", "a"), "");
        driver.applyChange(driver.createChange()
                .setDeclareIngest(DeclareIngest.newBuilder()
                        .addFiles(FileEntry.newBuilder()
                                .setPath(DictionaryPaths.MERGED)
                                .setWriterTag(BlobNames.getWriterTag(blobId)))));
        List<String> inputPaths = listDictionaryState();

        driver.purgePath("/aa");
        assertThat(driver.catalog.isOrphan(blobId)).isTrue();
        assertStatus(commitMerge(inputPaths, outdated), Status.ABORTED);

        FileEntry merged = driver.createFile(DictionaryPaths.formatMergedPath("2", "b"), "");
        FileEntry concurrent = driver.createFile(DictionaryPaths.formatMergedPath("2", "c"), "");
        assertStatus(commitMerge(listDictionaryState(), merged), Status.OK);
        assertStatus(commitMerge(List.of(), concurrent), Status.ABORTED);
        assertThat(listDictionaryState()).containsExactly(merged.getPath());
    }

    private List<String> listDictionaryState() {
        return driver.listFilePaths().stream()
                .filter(path -> DictionaryPaths.isIn(DictionaryPaths.STATE, path))
                .toList();
    }

    private LogResult commitMerge(List<String> inputPaths, FileEntry merged) {
        return driver.applyChange(driver.createChange()
                .setCommitDictionaryMerge(CommitDictionaryMerge.newBuilder()
                        .addAllInputPaths(inputPaths)
                        .setMerged(merged)));
    }

    @Test
    void purgeReachesAnIngestThatHasNotPublished() {
        FileEntry file = driver.createFile("/data/file", "aa", "aa");
        String blobId = file.getBlocks(0).getBlobId();
        driver.replaceFiles(driver.createFile("/.cordon/dictionary/contents/aa/0", ""));
        driver.applyChange(driver.createChange()
                .setDeclareIngest(DeclareIngest.newBuilder()
                        .addFiles(file.toBuilder().setWriterTag(BlobNames.getWriterTag(blobId)))));
        assertThat(driver.catalog.isOrphan(blobId)).isFalse();

        assertThat(driver.purgePath("/data").getChangeResult().getFileCount()).isZero();
        assertThat(driver.listFilePaths())
                .containsExactly(
                        "/.cordon/dictionary/last-purge", "/.cordon/dictionary/state/revision/0000000000000000004-");
        assertThat(Catalog.restoreSnapshot(driver.catalog.createSnapshot().iterator())
                        .isOrphan(blobId))
                .isTrue();
        assertStatus(driver.replaceFiles(file), Status.FAILED_PRECONDITION);
    }

    @Test
    void purgeRedactsReadersOfFormerPathsSideFilesAndDerivedOutputs() {
        driver.replaceFiles(driver.createFile("/old", ""), driver.createFile("/other", ""));
        driver.submitJob(driver.createJob("/derived", "/old"));
        driver.endJob(1, JOB_STATE_SUCCEEDED, driver.createFile("part", ""));
        driver.submitJob(driver.createJob("/a", "/derived/part"));
        driver.submitJob(
                driver.createJob("/b", "/other").putSettings("mapreduce.job.cache.files", "cordon:///old#link"));
        driver.submitJob(driver.createJob("/c", "/other"));
        for (long jobId = 2; jobId <= 4; jobId++) {
            driver.endJob(jobId, JOB_STATE_FAILED);
        }
        driver.renamePath("/old", "/new", false);

        driver.purgePath("/new");
        assertThat(driver.catalog.listJobs())
                .extracting(report -> report.getFailure().contains("canary"))
                .containsExactly(false, false, false, true);
        assertThat(driver.catalog.getPurgeState().getLastPurgedJobId()).isEqualTo(4);
    }

    @Test
    void uploadsExpireAWeekAfterTheirLastRenewal() {
        driver.replaceFiles(
                driver.createFile("/.cordon/jars/old.jar", ""),
                driver.createFile("/.cordon/files/aa/renewed", ""),
                driver.createFile("/.cordon/runs/1/marker", ""),
                driver.createFile("/data", ""));
        driver.timeMillis += Duration.ofDays(4).toMillis();
        driver.replaceFiles(driver.createFile("/.cordon/files/aa/renewed", ""));
        driver.timeMillis += Duration.ofDays(4).toMillis();
        driver.advanceHorizonToNow();
        assertThat(driver.listFilePaths()).containsExactly("/.cordon/files/aa/renewed", "/data");
    }

    @Test
    void refusesEveryTruncatedOrAlteredSnapshot(@TempDir Path directory) throws IOException {
        driver.replaceFiles(driver.createFile("/a", ""));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        CatalogFormat.encodeSnapshot(driver.catalog.createSnapshot()).forEachRemaining(output::writeBytes);
        Path file = Files.write(directory.resolve("snapshot"), output.toByteArray());
        assertThat(CatalogFormat.readSnapshot(file).createSnapshot()).isEqualTo(driver.catalog.createSnapshot());
        for (int offset = 0; offset < output.size(); offset++) {
            byte[] altered = output.toByteArray();
            altered[offset] ^= 1;
            for (byte[] content : new byte[][] {altered, Arrays.copyOf(altered, offset)}) {
                Files.write(file, content);
                assertThatThrownBy(() -> CatalogFormat.readSnapshot(file)).isInstanceOf(IOException.class);
            }
        }
    }
}
