package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.JobCatalog.RunningJob;
import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.Rename;
import dev.cordon.protocol.catalog.WithdrawBlocks;
import dev.cordon.protocol.catalog.WithdrawnBlock;
import dev.cordon.protocol.cataloglog.AddReplicas;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.cataloglog.SnapshotItem;
import dev.cordon.protocol.files.BlockRemainder;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.Split;
import dev.cordon.storage.Lease;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Metadata that must not grow with the number of jobs, or with files times columns. */
class ManifestTest {
    private final CatalogDriver driver = new CatalogDriver();

    @TempDir
    Path directory;

    @Test
    void jobsShareOneManifestAlsoAfterASnapshot() throws IOException {
        driver.replaceFiles(driver.createFile("/in/a", "", "s1"), driver.createFile("/in/b", "", "s2"));
        JobSpec first = driver.createJob("/out/1", "/in/a", "/in/b")
                .addSplits(Split.newBuilder().setLength(1))
                .build();
        assertThat(submitByHash(first, "/out/0").getStatusCode()).isEqualTo(Status.Code.FAILED_PRECONDITION.value());
        driver.submitJob(first.toBuilder());
        assertThat(submitByHash(first, "/out/2").getJobReport().getInputPathsList())
                .containsExactly("/in/a", "/in/b");

        List<SnapshotItem> snapshot = driver.catalog.createSnapshot();
        assertThat(snapshot).filteredOn(SnapshotItem::hasManifest).hasSize(1);
        assertThat(snapshot).allMatch(item -> item.getJob().getSpec().getSplitsCount() == 0);
        List<RunningJob> jobs = listRunningJobs(CatalogFormat.readSnapshot(writeSnapshot(snapshot)));
        assertThat(jobs.get(0).spec().getSplitsList())
                .isEqualTo(first.getSplitsList())
                .isSameAs(jobs.get(1).spec().getSplitsList());
        assertThat(jobs.get(0).inputs()).hasSize(2).isSameAs(jobs.get(1).inputs());
    }

    @Test
    void reportHasTheBytesThatWereWithdrawnAtTheSubmission() {
        FileEntry.Builder file = driver.createFile("/in/a", "", "s1", "s2", "s3").toBuilder();
        file.getBlocksBuilderList().forEach(block -> block.setSanitizedBytes(100));
        driver.replaceFiles(file.build());
        WithdrawnBlock.Builder withdrawal = WithdrawnBlock.newBuilder()
                .setFileVersion(driver.getFile("/in/a", 0).getVersion());
        driver.applyChange(driver.createChange()
                .setWithdrawBlocks(WithdrawBlocks.newBuilder()
                        .addBlocks(withdrawal.setSanitizedId(CatalogDriver.formatSanitizedId("s1")))
                        .addBlocks(withdrawal
                                .setSanitizedId(CatalogDriver.formatSanitizedId("s2"))
                                .setRemainder(BlockRemainder.newBuilder()
                                        .addWithdrawnColumns(0)
                                        .setSanitizedId(CatalogDriver.formatSanitizedId("r2"))
                                        .setSanitizedBytes(70)))));
        driver.submitJob(driver.createJob("/out/1", "/in/a"));

        JobReport report = driver.endJob(1, JobState.JOB_STATE_KILLED).getJobReport();

        assertThat(report.getInputSanitizedBytes()).isEqualTo(300);
        assertThat(report.getInputWithdrawnBytes()).isEqualTo(130);
    }

    @Test
    void withdrawalReachesAVersionThatHasLeftItsPath() {
        driver.replaceFiles(driver.createFile("/in/a", "", "s1"), driver.createFile("/in/b", "", "s2"));
        WithdrawBlocks.Builder request = WithdrawBlocks.newBuilder();
        for (String path : List.of("/in/a", "/in/b")) {
            FileEntry file = driver.getFile(path, 0);
            request.addBlocksBuilder()
                    .setPath(path)
                    .setFileVersion(file.getVersion())
                    .setSanitizedId(file.getBlocks(0).getSanitizedId());
        }
        driver.applyChange(driver.createChange()
                .setRename(Rename.newBuilder().setSource("/in/b").setTarget("/in/c")));
        driver.replaceFiles(driver.createFile("/in/b", "", "s2"));

        driver.applyChange(driver.createChange().setWithdrawBlocks(request));

        assertThat(List.of("/in/a", "/in/b", "/in/c"))
                .map(path -> driver.getFile(path, 0).getWithdrawnIdsCount())
                .containsExactly(1, 0, 1);
    }

    @Test
    void sharedVersionsStayPinnedUntilTheLastJobEnds() {
        driver.replaceFiles(driver.createFile("/in/a", "", "s1"));
        JobSpec first = driver.createJob("/out/1", "/in/a").build();
        driver.submitJob(first.toBuilder());
        submitByHash(first, "/out/2");
        driver.endJob(1, JobState.JOB_STATE_KILLED);
        assertThat(driver.purgePath("/in").getStatusDescription()).contains("running job");
        driver.endJob(2, JobState.JOB_STATE_KILLED);
        assertThat(driver.purgePath("/in").getChangeResult().getFileCount()).isEqualTo(1);
        assertThat(driver.catalog.createSnapshot()).noneMatch(SnapshotItem::hasManifest);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replace", "delete", "rename"})
    void submissionByHashIsRefusedOnceAnInputHasChanged(String change) {
        driver.replaceFiles(driver.createFile("/in/a", ""), driver.createFile("/other/a", ""));
        JobSpec first = driver.createJob("/out/1", "/in/a").build();
        driver.submitJob(first.toBuilder());
        assertThat(submitByHash(first, "/out/2").getStatusCode()).isZero();
        long stamp = driver.catalog.getChangeStamp("/");
        long otherStamp = driver.catalog.getChangeStamp("/other");
        switch (change) {
            case "replace" -> driver.replaceFiles(driver.createFile("/in/a", ""));
            case "delete" -> driver.deletePath("/in");
            default -> driver.renamePath("/in", "/moved", false);
        }
        assertThat(submitByHash(first, "/out/3").getStatusCode()).isEqualTo(Status.Code.ABORTED.value());
        assertThat(driver.catalog.getChangeStamp("/")).isNotEqualTo(stamp);
        assertThat(driver.catalog.getChangeStamp("/other")).isEqualTo(otherStamp);
    }

    @Test
    void largeRecordTakesEffectWithItsLastPartAlsoAcrossASnapshot() throws IOException {
        List<LogRecord> parts = splitLargePublication();
        assertThat(parts).hasSize(3);
        driver.apply(parts.get(0).toBuilder());
        driver.apply(parts.get(1).toBuilder());
        assertThat(driver.listFiles()).isEmpty();

        Catalog restored = CatalogFormat.readSnapshot(writeSnapshot(driver.catalog.createSnapshot()));
        driver.recordObserver = restored::applyRecord;
        assertThat(driver.apply(parts.get(2).toBuilder()).getChangeResult().getFileCount())
                .isEqualTo(10);
        assertThat(restored.createSnapshot())
                .isEqualTo(driver.catalog.createSnapshot())
                .noneMatch(SnapshotItem::hasPart);
        assertThat(Files.size(writeSnapshot(restored.createSnapshot())))
                .as("one table for ten files")
                .isLessThan(2 << 20);
    }

    @Test
    void snapshotIsUnaffectedByLaterRecords() {
        FileEntry file = driver.createFile("/in/a", "", "s1");
        driver.replaceFiles(file);
        List<SnapshotItem> snapshot = driver.catalog.createSnapshot();
        List<SnapshotItem> expected = List.copyOf(snapshot);
        driver.apply(LogRecord.newBuilder()
                .setAddReplicas(AddReplicas.newBuilder()
                        .setWorkerId("w3")
                        .addBlobIds(file.getBlocks(0).getBlobId())));
        driver.setHeld("/in", true);
        driver.renamePath("/in", "/moved", false);
        assertThat(driver.getFile("/moved/a", 0).getBlocks(0).getReplicasList()).contains("w3");
        assertThat(snapshot).isEqualTo(expected);
    }

    @Test
    void abandonedPartsExpire() {
        List<LogRecord> parts = splitLargePublication();
        driver.apply(parts.get(0).toBuilder());
        driver.timeMillis += 2 * Lease.GRACE_MILLIS;
        driver.advanceHorizonToNow();
        assertThat(driver.apply(parts.get(1).toBuilder()).getStatusCode()).isEqualTo(Status.Code.UNAVAILABLE.value());
        assertThat(driver.catalog.createSnapshot()).noneMatch(SnapshotItem::hasPart);
    }

    private List<LogRecord> splitLargePublication() {
        Table table = Table.newBuilder().setPolicy("#".repeat(1 << 20)).build();
        Publish.Builder publish = Publish.newBuilder();
        for (int index = 0; index < 10; index++) {
            publish.addFiles(driver.createFile("/in/" + index, "").toBuilder().setTable(table));
        }
        return RecordParts.splitRecord(LogRecord.newBuilder()
                .setChange(driver.createChange().setPublish(publish))
                .build());
    }

    private LogResult submitByHash(JobSpec spec, String outputPath) {
        return driver.submitJob(driver.createJob(outputPath)
                .setManifestHash(InputManifest.extract(spec).getHash()));
    }

    private Path writeSnapshot(List<SnapshotItem> items) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CatalogFormat.encodeSnapshot(items).forEachRemaining(bytes::writeBytes);
        return Files.write(directory.resolve("snapshot"), bytes.toByteArray());
    }

    private static List<RunningJob> listRunningJobs(Catalog catalog) {
        List<RunningJob> jobs = new ArrayList<>();
        JobCatalog.Listener listener = new JobCatalog.Listener() {
            @Override
            public void onJobStarted(RunningJob job) {
                jobs.add(job);
            }

            @Override
            public void onLeadershipAcquired(long term) {}

            @Override
            public void onLeadershipLost() {}

            @Override
            public void onJobEnded(JobReport report) {}
        };
        catalog.startLeading(1, List.of(listener), List.of());
        return jobs;
    }
}
