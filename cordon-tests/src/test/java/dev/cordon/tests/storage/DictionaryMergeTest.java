package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cordon.ingest.label.dictionary.DictionarySegment;
import dev.cordon.loader.DictionaryMerger;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.StorageClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares a merged file that several workers wrote with the counts of the contents' segments. */
class DictionaryMergeTest {
    private static final int MAX_RANGE_COUNT = 6;

    private EmbeddedCluster cluster;
    private StorageClient storage;

    @BeforeEach
    void ingestFiles(@TempDir Path root) throws Exception {
        cluster = new EmbeddedCluster(root, 1, 3);
        storage = StorageClient.create(cluster.transport);
        ingestPatients("/first", 32);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    private void ingestPatients(String directory, int fileCount) throws IOException {
        CatalogIncarnationTest.ingestFiles(
                cluster,
                directory,
                fileCount,
                file -> IntStream.range(100 * file, 100 * file + 500)
                        .mapToObj(patient -> "Patient " + patient + "," + directory + "\n")
                        .collect(Collectors.joining()));
    }

    private void mergeRanges(long minRangeBytes) throws IOException {
        new DictionaryMerger(cluster.transport, storage, Progress.NONE, minRangeBytes).mergeIfDue();
    }

    @Test
    void rangesHoldEachEntryWithItsCountAlsoWhenAWorkerIsDown() throws Exception {
        ingestPatients("/second", 5);
        cluster.catalog.purgePath("/first/31.csv");
        mergeRanges(1);
        assertThat(verifyMergedFile()).isEqualTo(MAX_RANGE_COUNT);

        // The bounds of these ranges are within the earlier ones.
        cluster.catalog.purgePath("/first/30.csv");
        mergeRanges(cluster.catalog.listFiles(DictionaryPaths.MERGED).getFirst().getLength() / 4);
        assertThat(verifyMergedFile()).isBetween(4, 5);

        ingestPatients("/third", 3);
        cluster.catalog.purgePath("/first/0.csv");
        cluster.stopNode("trusted-2");
        mergeRanges(1);
        assertThat(verifyMergedFile()).isEqualTo(MAX_RANGE_COUNT);
    }

    @Test
    void concurrentMergesBothReturnAndLeaveOneFile() throws Exception {
        for (int index = 0; index < 3; index++) {
            cluster.catalog.purgePath("/first/" + index + ".csv");
            CompletableFuture<?> other =
                    CompletableFuture.runAsync(() -> assertThatNoException().isThrownBy(() -> mergeRanges(1)));
            mergeRanges(1);
            other.join();
            verifyMergedFile();
        }
    }

    @Test
    void purgeDuringAMergeStartsItOver() throws Exception {
        cluster.catalog.purgePath("/first/0.csv");
        AtomicBoolean isPurged = new AtomicBoolean();
        Progress purging = new Progress() {
            @Override
            public void reportProgress(double fraction, String phase) {
                if (!isPurged.getAndSet(true)) {
                    assertThatNoException().isThrownBy(() -> cluster.catalog.purgePath("/first/31.csv"));
                }
            }

            @Override
            public void reportWarning(String message) {}
        };

        new DictionaryMerger(cluster.transport, storage, purging, 1).mergeIfDue();

        assertThat(isPurged).isTrue();
        assertThat(cluster.catalog.listFilePaths(DictionaryPaths.REMOVED)).isEmpty();
        verifyMergedFile();
    }

    @Test
    void releaseMergesWhatIsDue() throws Exception {
        cluster.catalog.setHeld("/first/5.csv", true);
        cluster.catalog.purgePath("/first/0.csv");

        try (Ingester ingester = CatalogIncarnationTest.createIngester(cluster)) {
            assertThat(ingester.releaseFiles("/first")).hasSize(1);
        }

        verifyMergedFile();
    }

    /** Returns the number of its segments. */
    private int verifyMergedFile() throws IOException {
        Map<Long, Integer> expected = new TreeMap<>();
        for (FileEntry file : cluster.catalog.listFiles(DictionaryPaths.CONTENTS)) {
            LongStream.of(readSegment(file.getBlocks(0)).entries())
                    .forEach(entry -> expected.merge(entry, 1, Integer::sum));
        }
        assertThat(DictionaryPaths.selectIndexedPaths(cluster.catalog.listFilePaths(DictionaryPaths.STATE)))
                .hasSize(1);
        List<Block> blocks =
                cluster.catalog.listFiles(DictionaryPaths.MERGED).getFirst().getBlocksList();
        List<Map.Entry<Long, Integer>> actual = new ArrayList<>();
        for (Block block : blocks) {
            DictionarySegment segment = readSegment(block);
            for (int index = 0; index < segment.entries().length; index++) {
                actual.add(Map.entry(segment.entries()[index], segment.referenceCounts()[index]));
            }
        }
        assertThat(actual).hasSizeGreaterThan(3_000).isEqualTo(List.copyOf(expected.entrySet()));
        return blocks.size();
    }

    private DictionarySegment readSegment(Block block) throws IOException {
        return DictionarySegment.decode(storage.blobs().readBlob(block));
    }
}
