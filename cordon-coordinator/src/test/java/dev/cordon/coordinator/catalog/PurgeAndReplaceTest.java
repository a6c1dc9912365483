package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.cordon.protocol.catalog.AcknowledgePurge;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.ClusterSetting;
import dev.cordon.protocol.catalog.Delete;
import dev.cordon.protocol.catalog.DerivedOutput;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.TaskAttempt;
import dev.cordon.protocol.catalog.TaskStage;
import dev.cordon.protocol.cataloglog.EndJob;
import dev.cordon.protocol.cataloglog.JobRead;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.DriverState;
import dev.cordon.protocol.run.DriverStatus;
import dev.cordon.protocol.run.Run;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.JarPaths;
import dev.cordon.storage.RecoveryPaths;
import io.grpc.Status;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a purge reaches, what a replacement removes, and what a publication reports. */
class PurgeAndReplaceTest {
    private final CatalogDriver driver = new CatalogDriver();

    @ParameterizedTest
    @ValueSource(strings = {"JOB_STATE_FAILED", "JOB_STATE_KILLED", "JOB_STATE_SUCCEEDED"})
    void purgeMakesOrphansOfTheUnpublishedBlobsOfEndedJobs(JobState endState) {
        writeFiles("/cohort", "/visits");
        long endedJobId = driver.submitJob(driver.createJob("/ended", "/cohort"))
                .getJobReport()
                .getId();
        long runningJobId = driver.submitJob(driver.createJob("/running", "/visits"))
                .getJobReport()
                .getId();
        String unpublishedId = createJobBlobId(endedJobId);
        String runningId = createJobBlobId(runningJobId);
        FileEntry.Builder output = driver.createFile("part", "").toBuilder();
        output.getBlocksBuilder(0).setBlobId(createJobBlobId(endedJobId));
        driver.endJob(endedJobId, endState, output.build());

        purgePath("/cohort");

        assertThat(driver.catalog.isOrphan(unpublishedId)).isTrue();
        assertThat(driver.catalog.isOrphan(runningId)).isFalse();
        assertThat(driver.catalog.isOrphan(output.getBlocks(0).getBlobId()))
                .isEqualTo(endState != JobState.JOB_STATE_SUCCEEDED);
    }

    @Test
    void purgeListsNoOutputThatIsErased() {
        writeFiles("/visits");
        runJob("/out/first", "/visits", "part");
        runJob("/out/second", "/out/first/part", "part");
        runJob("/kept", "/out/second/part", "part");

        assertThat(List.of(purgePath("/out"), purgePath("/visits")))
                .allSatisfy(result -> assertThat(result.getDerivedOutputsList())
                        .extracting(DerivedOutput::getOutputPath)
                        .containsExactly("/kept"));
    }

    @Test
    void repeatedPurgeListsTheOutputsDerivedUnderAFormerPath() {
        writeFiles("/landing", "/other");
        runJob("/first", "/landing", "part");
        runJob("/second", "/first/part", "part");
        driver.renamePath("/landing", "/archive", false);

        assertThat(List.of(purgePath("/archive"), purgePath("/archive")))
                .allSatisfy(result -> assertThat(result.getDerivedOutputsList())
                        .extracting(DerivedOutput::getOutputPath)
                        .containsExactly("/first", "/second"));
        assertThat(purgePath("/other").getDerivedOutputsList()).isEmpty();
        acknowledgePurge("/archive");
        assertThat(purgePath("/archive").getDerivedOutputsList()).hasSize(2);
        writeFiles("/archive");
        assertThat(purgePath("/archive").getDerivedOutputsList()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"/visits/other, /visits", "/visits/day1/new, /visits/day1", "/visits/day1/new, /visits/day1/new"})
    void overlappingPurgeKeepsTheOutputsOfAnInterruptedPurge(String newPath, String overlappingPath) {
        writeFiles("/staging/file", "/visits/day0");
        runJob("/derived", "/staging/file", "part");
        driver.renamePath("/staging", "/visits/day1", false);
        assertThat(purgePath("/visits/day1").getDerivedOutputsList()).hasSize(1);
        acknowledgePurge("/visits/day0");
        writeFiles(newPath);

        assertThat(List.of(purgePath(overlappingPath), purgePath("/visits/day1")))
                .allSatisfy(result -> assertThat(result.getDerivedOutputsList())
                        .extracting(DerivedOutput::getOutputPath)
                        .containsExactly("/derived"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeListsTheRecoveryDirectoryOfAFailedJobAndWhatWasDerivedFromIt(boolean isRenamed) {
        writeFiles("/cohort", "/other");
        long jobId = driver.submitJob(driver.createJob("/failed", "/cohort"))
                .getJobReport()
                .getId();
        String recoveryDirectory = RecoveryPaths.getJobDirectory(jobId);
        writeFiles(recoveryDirectory + "/part");
        driver.endJob(jobId, JobState.JOB_STATE_FAILED);
        runJob("/second", recoveryDirectory + "/part", "part");
        if (isRenamed) {
            driver.renamePath(recoveryDirectory, "/rescued", false);
        }

        assertThat(purgePath("/other").getDerivedOutputsList()).isEmpty();
        assertThat(purgePath("/cohort").getDerivedOutputsList())
                .extracting(DerivedOutput::getOutputPath)
                .containsExactly(isRenamed ? "/rescued" : recoveryDirectory, "/second");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeCoversTheRecoveryFilesThatAKilledJobAddsLater(boolean hasEarlierFile) {
        writeFiles("/cohort");
        long jobId = driver.submitJob(driver.createJob("/killed", "/cohort"))
                .getJobReport()
                .getId();
        driver.apply(LogRecord.newBuilder()
                .setEndJob(EndJob.newBuilder()
                        .setReport(JobReport.newBuilder()
                                .setId(jobId)
                                .setState(JobState.JOB_STATE_KILLED)
                                .putExternalWrites(0, ExternalWrite.getDefaultInstance()))));
        String recoveryDirectory = RecoveryPaths.getJobDirectory(jobId);

        assertThat(purgePath("/cohort").getDerivedOutputsList())
                .extracting(DerivedOutput::getOutputPath)
                .containsExactly(recoveryDirectory);
        if (hasEarlierFile) {
            writeFiles(recoveryDirectory + "/1/part");
        }
        assertThat(purgePath(recoveryDirectory)).isNotEqualTo(ChangeResult.getDefaultInstance());

        assertThat(driver.replaceFiles(driver.createFile(recoveryDirectory + "/2/part", ""))
                        .getStatusCode())
                .isEqualTo(Status.Code.FAILED_PRECONDITION.value());
        assertThat(purgePath("/cohort").getDerivedOutputsList()).isEmpty();
        writeFiles(recoveryDirectory + "0/part");
    }

    private void acknowledgePurge(String path) {
        driver.applyChange(driver.createChange()
                .setAcknowledgePurge(AcknowledgePurge.newBuilder().setPath(path)));
    }

    private String createJobBlobId(long jobId) {
        return BlobNames.createId(driver.timeMillis, BlobNames.computeJobWriterTag(jobId));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void purgeWaitsForAJobWithItsSideFileOrItsDerivedOutput(boolean isSideFile) {
        writeFiles("/cohort", "/visits");
        runJob("/first", "/cohort", "part");
        JobSpec.Builder spec = isSideFile
                ? driver.createJob("/second", "/visits").putSettings("mapreduce.job.cache.files", "cordon:/cohort#link")
                : driver.createJob("/second", "/first/part");
        long jobId = driver.submitJob(spec).getJobReport().getId();

        assertThat(driver.purgePath("/cohort").getStatusCode()).isEqualTo(Status.Code.FAILED_PRECONDITION.value());
        assertThat(driver.listFilePaths()).contains("/cohort");

        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, driver.createFile("part", ""));
        assertThat(purgePath("/cohort").getDerivedOutputsList())
                .extracting(DerivedOutput::getOutputPath)
                .containsExactly("/first", "/second");
    }

    @ParameterizedTest
    @CsvSource({
        "/lookup/2027/cohort, PATH_DEPTH_STATUS, JOB_STATE_SUCCEEDED",
        "/lookup/2027/cohort, PATH_DEPTH_STATUS, JOB_STATE_FAILED",
        "/lookup/2027, PATH_DEPTH_LISTING, JOB_STATE_KILLED",
        "/lookup, PATH_DEPTH_TREE, JOB_STATE_FAILED"
    })
    void purgeFindsAJobWhoseTaskOpenedTheFile(String readPath, PathDepth depth, JobState endState) {
        writeFiles("/lookup/2027/cohort", "/visits", "/other/file");
        long jobId = submitReader(readPath, depth);

        assertThat(driver.purgePath("/lookup/2027/cohort").getStatusDescription())
                .contains("is read by a running job");
        driver.endJob(jobId, endState);
        assertThat(purgePath("/other/file").getRedactedJobCount()).isZero();
        assertThat(purgePath("/lookup/2027/cohort").getRedactedJobCount()).isOne();
        assertThat(driver.catalog.getJob(jobId).getFailure()).doesNotContain("canary");
    }

    @Test
    void purgeFindsAJobThatReadAndDeletedTheFile() {
        writeFiles("/queue", "/visits");
        long jobId = submitReader("/queue", PathDepth.PATH_DEPTH_STATUS);
        driver.applyChange(driver.createChange()
                .setJobId(jobId)
                .setDelete(Delete.newBuilder().setPath("/queue")));
        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED);

        assertThat(purgePath("/queue").getRedactedJobCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"kept", "renamed", "collected", "renamed and collected"})
    void purgeFollowsTheFilesThatTasksWroteOutsideTheOutputDirectory(String fate) {
        writeFiles("/cohort", "/rejects/unrelated");
        long jobId = driver.submitJob(driver.createJob("/first", "/cohort"))
                .getJobReport()
                .getId();
        driver.applyChange(driver.createChange()
                .setJobId(jobId)
                .setAttempt(TaskAttempt.newBuilder().setTaskId("reduce-0").setStage(TaskStage.TASK_STAGE_REDUCE))
                .setPublish(Publish.newBuilder().addFiles(driver.createFile("/rejects/rows", ""))));
        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, driver.createFile("part", ""));
        String sidePath = fate.contains("renamed") ? "/rejects/archived" : "/rejects/rows";
        driver.renamePath("/rejects/rows", sidePath, false);
        runJob("/second", sidePath, "part");
        runJob("/other", "/rejects/unrelated", "part");
        if (fate.contains("collected")) {
            driver.deletePath(sidePath);
            driver.advanceHorizonToNow();
        }

        assertThat(purgePath("/cohort").getDerivedOutputsList())
                .extracting(DerivedOutput::getOutputPath)
                .isEqualTo(
                        fate.contains("collected")
                                ? List.of("/first", "/second")
                                : List.of("/first", sidePath, "/second"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void versionThatALaggingCatalogNamesOutlastsOnlyAReplacementWithEqualBytes(boolean isEqual) {
        writeFiles("/file");
        FileEntry backedUp = driver.getFile("/file", 0);
        recordSnapshot(RecoverySettings.LAGGING_CATALOG);
        FileEntry.Builder replacement = driver.createFile("/file", "").toBuilder();
        replacement.getBlocksBuilder(0).setStoredCrc32C(isEqual ? 0 : 1);
        driver.replaceFiles(replacement.build());
        driver.advanceHorizonToNow();

        assertThat(driver.catalog.isOrphan(backedUp.getBlocks(0).getBlobId())).isEqualTo(!isEqual);
    }

    @ParameterizedTest
    @CsvSource({"abcdef, true", "a|bcde|f, true", "abc|deg, false", "def|abc, false", "abc|def|g, false"})
    void versionThatALaggingCatalogNamesIsComparedRegardlessOfBlockBoundaries(String blockContents, boolean isKept) {
        assertThat(isKeptAfterReplacement(createRawFile("abc|def"), createRawFile(blockContents)))
                .isEqualTo(isKept);
    }

    @ParameterizedTest
    @CsvSource({"a, true", "ab, false"})
    void rawVersionThatALaggingCatalogNamesOutlastsAnIngestOfEqualLength(String content, boolean isKept) {
        assertThat(isKeptAfterReplacement(createRawFile(content), driver.createFile("/file", "ab", "block")))
                .isEqualTo(isKept);
    }

    private boolean isKeptAfterReplacement(FileEntry original, FileEntry replacement) {
        driver.replaceFiles(original);
        recordSnapshot(RecoverySettings.LAGGING_CATALOG);
        driver.replaceFiles(replacement);
        driver.advanceHorizonToNow();
        return !driver.catalog.isOrphan(original.getBlocks(0).getBlobId());
    }

    private void recordSnapshot(String settingName) {
        driver.applyChange(driver.createChange()
                .setPutSetting(ClusterSetting.newBuilder()
                        .setName(settingName)
                        .setValue(RecoverySettings.describeBackup(
                                driver.catalog.createSnapshot().getFirst().getHeader()))));
    }

    /** A vertical bar in {@code blockContents} separates two blocks. */
    private FileEntry createRawFile(String blockContents) {
        FileEntry.Builder file = FileEntry.newBuilder().setPath("/file");
        for (String content : Splitter.on('|').split(blockContents)) {
            file.setLength(file.getLength() + content.length())
                    .addBlocks(driver.createFile("/file", "").getBlocks(0).toBuilder()
                            .setLength(content.length())
                            .setStoredBytes(content.length())
                            .setStoredCrc32C(Hashing.crc32c()
                                    .hashString(content, StandardCharsets.UTF_8)
                                    .asInt()));
        }
        return file.build();
    }

    private long submitReader(String readPath, PathDepth depth) {
        long jobId = driver.submitJob(driver.createJob("/out", "/visits"))
                .getJobReport()
                .getId();
        driver.apply(LogRecord.newBuilder()
                .setJobRead(
                        JobRead.newBuilder().setJobId(jobId).setPath(readPath).setDepth(depth)));
        return jobId;
    }

    @Test
    void purgeErasesThePathsThatTasksComposed() {
        writeFiles("/visits", "/consents/MRN1");
        long jobId = driver.submitJob(
                        driver.createJob("/out", "/visits").setRunId("night").setClientId("client"))
                .getJobReport()
                .getId();
        writeFiles("/.cordon/runs/night/call");
        for (String path : List.of("/consents/MRN1", "/opt-out/MRN2")) {
            driver.apply(LogRecord.newBuilder()
                    .setJobRead(JobRead.newBuilder().setJobId(jobId).setPath(path)));
        }
        TaskAttempt attempt =
                TaskAttempt.newBuilder().setTaskId("reduce").setNumber(1).build();
        driver.applyChange(driver.createChange()
                .setJobId(jobId)
                .setAttempt(attempt)
                .setDelete(Delete.newBuilder().setPath("/locks/MRN3")));
        driver.applyChange(driver.createChange()
                .setJobId(jobId)
                .setAttempt(attempt)
                .setPublish(Publish.newBuilder().addFiles(driver.createFile("/letters/MRN4", ""))));
        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, driver.createFile("part", ""));
        assertThat(driver.catalog.createSnapshot().toString()).contains("MRN1", "MRN2", "MRN3", "MRN4");

        assertThat(List.of(purgePath("/visits"), purgePath("/consents"), purgePath("/consents")))
                .allSatisfy(result -> assertThat(result.getDerivedOutputsList())
                        .extracting(DerivedOutput::getOutputPath)
                        .containsExactly("/out", "/letters", "/.cordon/runs/night"));
        purgePath("/letters");

        assertThat(driver.catalog.createSnapshot().toString()).doesNotContain("MRN");
    }

    @ParameterizedTest
    @CsvSource({"/lib/cohort.zip, /lib/cohort.zip", "/lib/cohort.zip, /lib", "/lib, /lib/cohort.zip"})
    void purgeErasesTheCopyOfAClassPathEntry(String sourcePath, String purgedPath) {
        String copyPath = JarPaths.getJarPath(Hashing.sha256().hashInt(1), sourcePath);
        String otherPath = JarPaths.getJarPath(Hashing.sha256().hashInt(1), "/library");
        writeFiles("/visits", "/lib/cohort.zip", copyPath, otherPath);
        String blobId = driver.getFile(copyPath, 0).getBlocks(0).getBlobId();
        long jobId = driver.submitJob(driver.createJob("/out", "/visits").addJarPaths(copyPath))
                .getJobReport()
                .getId();
        assertThat(driver.purgePath(purgedPath).getStatusDescription()).contains("running job");
        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, driver.createFile("part", ""));

        assertThat(purgePath(purgedPath).getDerivedOutputsList())
                .extracting(DerivedOutput::getOutputPath)
                .containsExactly("/out");

        assertThat(driver.catalog.isOrphan(blobId)).isTrue();
        assertThat(driver.listFilePaths()).contains(otherPath).doesNotContain(copyPath);
    }

    @Test
    void purgeFindsTheReadersOfCollectedVersions() {
        writeFiles("/renamed", "/deleted");
        runJob("/counts", "/renamed", "part");
        long failedId = driver.submitJob(driver.createJob("/parsed", "/deleted"))
                .getJobReport()
                .getId();
        driver.endJob(failedId, JobState.JOB_STATE_FAILED);
        driver.renamePath("/renamed", "/cohort", false);
        writeFiles("/cohort");
        driver.deletePath("/deleted");
        driver.advanceHorizonToNow();

        assertThat(purgePath("/deleted").getRedactedJobCount()).isEqualTo(1);
        assertThat(driver.catalog.getPurgeState().getLastPurgedJobId()).isEqualTo(failedId);
        assertThat(purgePath("/cohort").getDerivedOutputsList())
                .extracting(DerivedOutput::getOutputPath)
                .containsExactly("/counts");
    }

    @Test
    void purgeOfTheOldPathErasesOnlyWhatWasDeletedThere() {
        writeFiles("/old/deleted", "/old/moved");
        driver.deletePath("/old/deleted");
        driver.renamePath("/old", "/new", false);
        writeFiles("/new/moved");

        assertThat(purgePath("/old").getPurgedBlockCount()).isEqualTo(1);
        assertThat(purgePath("/new/moved").getPurgedBlockCount()).isEqualTo(2);
    }

    @Test
    void purgeErasesTheDictionaryBasesOfACollectedVersion() {
        driver.replaceFiles(
                driver.createFile("/old/file", "aa", "first"),
                driver.createFile("/.cordon/dictionary/contents/aa/0", ""));
        driver.replaceFiles(driver.createFile("/old/file", "bb", "second").toBuilder()
                .addDictionaryBases("aa")
                .build());
        driver.renamePath("/old", "/new", false);
        assertThat(purgePath("/old").getPurgedDictionarySegmentCount()).isZero();
        driver.deletePath("/new");
        driver.advanceHorizonToNow();

        assertThat(purgePath("/new").getPurgedDictionarySegmentCount()).isOne();
    }

    @Test
    void driverThatRanDuringAPurgeRecordsNoFailure() {
        RunTable runs = new RunTable();
        Run.Builder run = Run.newBuilder().setId("night");
        run.addDriversBuilder().setName("earlier").setState(DriverState.DRIVER_STATE_RUNNING);
        run.addDriversBuilder().setName("later");
        runs.startRun(run.build(), 1, 1, "alice");
        runs.redactFailures(true);
        run.getDriversBuilderList()
                .forEach(status ->
                        status.setState(DriverState.DRIVER_STATE_FAILED).setFailure("MRN"));
        runs.updateRun(run.build(), 2, 2);

        assertThat(runs.listRuns().getFirst().getDriversList())
                .extracting(DriverStatus::getFailure)
                .containsExactly("", "MRN");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementChangesFilesAndDirectoriesUnlessItsRecordIsOld(boolean isOldRecord) {
        writeFiles("/input", "/out/a", "/out/b/data");
        driver.formatVersion = isOldRecord ? 0 : driver.formatVersion;
        long jobId = driver.submitJob(driver.createJob("/out", "/input").setReplaceOutput(true))
                .getJobReport()
                .getId();
        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, driver.createFile("a/data", ""), driver.createFile("b", ""));

        assertThat(driver.listFilePaths())
                .containsExactly(
                        "/input", isOldRecord ? "/out/a" : "/out/a/data", isOldRecord ? "/out/b/data" : "/out/b");
    }

    @Test
    void outputReplacesNoIngestedFile() {
        long jobId = driver.submitJob(driver.createJob("/data").setReplaceOutput(true))
                .getJobReport()
                .getId();
        driver.replaceFiles(driver.createFile("/data/visits/day=1/a.csv", "aa", "block"));

        assertThat(driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, driver.createFile("part", ""))
                        .getJobReport()
                        .getFailure())
                .contains("holds the ingested file /data/visits/day=1/a.csv");
        assertThat(driver.submitJob(driver.createJob("/data/visits").setReplaceOutput(true))
                        .toString())
                .contains("holds the ingested file");
        assertThat(driver.listFilePaths()).containsExactly("/data/visits/day=1/a.csv");
    }

    @Test
    void latestBackupKeepsEveryFileThatItNamesButAPurgedOne() {
        List<FileEntry> named = Stream.of("/replaced", "/deleted", "/purged")
                .map(path -> driver.createFile(path, "%x".formatted(path.length() + path.charAt(1)), path))
                .toList();
        named.forEach(driver::replaceFiles);
        recordSnapshot(RecoverySettings.LATEST_BACKUP);
        FileEntry later = driver.createFile("/later", "");
        driver.replaceFiles(later, driver.createFile("/replaced", "bb", "other"));
        driver.deletePath("/deleted");
        driver.deletePath("/later");
        driver.purgePath("/purged");
        driver.advanceHorizonToNow();
        Predicate<FileEntry> isCollected =
                file -> driver.catalog.isOrphan(file.getBlocks(0).getBlobId());

        assertThat(isCollected.test(later)).isTrue();
        assertThat(named).filteredOn(isCollected).containsExactly(named.getLast());
        recordSnapshot(RecoverySettings.LATEST_BACKUP);
        driver.advanceHorizonToNow();
        assertThat(named).allMatch(isCollected);
    }

    @Test
    void publicationNamesTheFilesThatItHoldsOrReleases() {
        FileEntry held = driver.createFile("/table", "aa", "block").toBuilder()
                .setHeld(true)
                .build();
        assertThat(driver.replaceFiles(held).getChangeResult().getHeldPathsList())
                .containsExactly("/table");
        assertThat(driver.replaceFiles(held).getChangeResult().getHeldPathsList())
                .isEmpty();
        assertThat(driver.replaceFiles(held.toBuilder().clearHeld().build())
                        .getChangeResult()
                        .getReleasedPathsList())
                .containsExactly("/table");
    }

    private void writeFiles(String... paths) {
        for (String path : paths) {
            assertThat(driver.replaceFiles(driver.createFile(path, "")).getStatusCode())
                    .isZero();
        }
    }

    private void runJob(String outputPath, String inputPath, String fileName) {
        long jobId = driver.submitJob(driver.createJob(outputPath, inputPath))
                .getJobReport()
                .getId();
        driver.endJob(jobId, JobState.JOB_STATE_SUCCEEDED, driver.createFile(fileName, ""));
    }

    private ChangeResult purgePath(String path) {
        LogResult result = driver.purgePath(path);
        assertThat(result.getStatusDescription()).isEmpty();
        return result.getChangeResult();
    }
}
