package dev.cordon.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.coordinator.SanitizedBlockListener;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.cataloglog.SnapshotItem;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.storage.Lease;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Applies seeded random records, and checks the catalog's invariants after each. */
class CatalogRandomizedTest implements SanitizedBlockListener {
    private final CatalogDriver driver = new CatalogDriver();
    private final Map<String, Block> announcedBlocks = new HashMap<>();
    private final Map<Long, List<FileEntry>> submittedFilesByJobId = new HashMap<>();
    private Catalog follower = new Catalog();
    private Random random;

    @RepeatedTest(10)
    void invariantsHold(RepetitionInfo repetition) {
        random = new Random(repetition.getCurrentRepetition());
        driver.catalog.startLeading(1, List.of(), List.of(this));
        driver.recordObserver = record -> follower.applyRecord(record);
        for (int step = 0; step < 300; step++) {
            List<SnapshotItem> before = copyStateWithoutRequests();
            if (applyRandomRecord().getStatusCode() != 0) {
                assertThat(copyStateWithoutRequests())
                        .as("a refused record changes nothing")
                        .isEqualTo(before);
            }
            assertThat(follower.createSnapshot())
                    .as("a follower that restores snapshots")
                    .isEqualTo(driver.catalog.createSnapshot());
            if (step % 7 == 0) {
                follower = Catalog.restoreSnapshot(follower.createSnapshot().iterator());
            }
            checkBlocks();
            listRunningJobIds().forEach(this::checkJobView);
        }
    }

    /** The first call for a job follows its submission at once. */
    private void checkJobView(long jobId) {
        List<FileEntry> submitted = submittedFilesByJobId.computeIfAbsent(jobId, _ -> driver.listFiles());
        try {
            assertThat(driver.listFiles(jobId))
                    .map(file -> Map.entry(file.getPath(), file.getVersion()))
                    .isEqualTo(submitted.stream()
                            .map(file -> Map.entry(file.getPath(), file.getVersion()))
                            .toList());
            for (FileEntry file : submitted) {
                assertThat(driver.getFile(file.getPath(), jobId).getBlocksList())
                        .isEqualTo(file.getBlocksList())
                        .allMatch(block ->
                                driver.catalog.findBlock(block.getBlobId()).isPresent());
            }
        } catch (StatusRuntimeException e) {
            assertThat(e).hasMessageContaining("was purged after the job was submitted");
        }
    }

    private List<SnapshotItem> copyStateWithoutRequests() {
        return driver.catalog.createSnapshot().stream()
                .filter(item -> !item.hasRequest())
                .toList();
    }

    private void checkBlocks() {
        List<FileEntry> usedFiles = new ArrayList<>(driver.listFiles());
        listRunningJobIds()
                .forEach(jobId -> driver.catalog
                        .getPinnedInputs(jobId)
                        .forEach(input -> usedFiles.add(driver.getFile(input.getPath(), jobId))));
        assertThat(usedFiles)
                .flatMap(FileEntry::getBlocksList)
                .allMatch(block -> driver.catalog.findBlock(block.getBlobId()).isPresent());
        List<Block> releasedBlocks = driver.listFiles().stream()
                .filter(file -> file.hasTable() && !file.getHeld())
                .flatMap(file -> file.getBlocksList().stream())
                .toList();
        assertThat(announcedBlocks.keySet())
                .isEqualTo(releasedBlocks.stream().map(Block::getSanitizedId).collect(Collectors.toSet()));
        assertThat(announcedBlocks.values()).isSubsetOf(releasedBlocks);
    }

    private List<Long> listRunningJobIds() {
        return driver.catalog.listJobs().stream()
                .filter(job -> job.getState() == JobState.JOB_STATE_RUNNING)
                .map(JobReport::getId)
                .toList();
    }

    private LogResult applyRandomRecord() {
        List<FileEntry> files = driver.listFiles();
        List<Long> jobIds = listRunningJobIds();
        return switch (random.nextInt(12)) {
            case 0 -> driver.deletePath(choosePath());
            case 1 -> driver.renamePath(choosePath(), choosePath(), random.nextBoolean());
            case 2 -> driver.setHeld(choosePath(), random.nextBoolean());
            case 3 -> driver.purgePath(choosePath());
            case 4 -> {
                driver.timeMillis += Lease.GRACE_MILLIS;
                driver.advanceHorizonToNow();
                yield LogResult.getDefaultInstance();
            }
            case 5 ->
                driver.submitJob(driver.createJob(
                                choosePath(),
                                files.stream()
                                        .filter(_ -> random.nextBoolean())
                                        .map(FileEntry::getPath)
                                        .toArray(String[]::new))
                        .setReplaceOutput(random.nextBoolean()));
            case 6, 7 ->
                driver.endJob(
                        jobIds.isEmpty() ? 1 : jobIds.getFirst(),
                        JobState.JOB_STATE_SUCCEEDED,
                        driver.createFile("a", ""),
                        driver.createFile("b/a", ""));
            case 8 ->
                driver.replaceFiles(files.stream()
                        .limit(1)
                        .map(file -> file.toBuilder().setPath(choosePath()).build())
                        .toArray(FileEntry[]::new));
            default ->
                driver.replaceFiles(
                        driver.createFile(
                                choosePath(),
                                "a" + random.nextInt(4),
                                "s" + random.nextInt(9),
                                "s" + random.nextInt(9)),
                        driver.createFile(choosePath(), ""));
        };
    }

    private String choosePath() {
        StringBuilder path = new StringBuilder();
        for (int depth = random.nextInt(3); depth >= 0; depth--) {
            path.append('/').append(List.of("a", "a.b", "b").get(random.nextInt(3)));
        }
        return path.toString();
    }

    @Override
    public void onLeadershipAcquired(long term, List<SanitizedBlock> blocks) {
        onBlocksChanged(blocks, List.of());
    }

    @Override
    public void onLeadershipLost() {
        announcedBlocks.clear();
    }

    @Override
    public void onBlocksChanged(List<SanitizedBlock> addedBlocks, List<String> removedSanitizedIds) {
        addedBlocks.stream()
                .map(added -> added.block().toBlock())
                .forEach(block -> announcedBlocks.put(block.getSanitizedId(), block));
        removedSanitizedIds.forEach(announcedBlocks::remove);
    }
}
