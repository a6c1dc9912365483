package dev.cordon.tests.storage;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.format.BlockView;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.loader.Ingester;
import dev.cordon.loader.Progress;
import dev.cordon.loader.Source;
import dev.cordon.loader.SourceList;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Role;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.PurgeReceipt;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IngestTest {
    private static final String POLICY = "format: csv\ncolumns: {name: sensitive, note: scan}\n";
    private static final Ingester.Options PLAIN = new Ingester.Options(false, false, "");
    private static final int NOTE = 1;
    /** Reads of a file before the one that sanitizes it, when no public field is labeled. */
    private static final int SCAN_READ_COUNT = 1;

    private static final int SANITIZING_READ_COUNT = 1;

    private static EmbeddedCluster cluster;
    private static Ingester ingester;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new EmbeddedCluster(directory, 1, 3);
        ingester = createIngester(4);
    }

    private static Ingester createIngester(int parallelism) {
        return new Ingester(cluster.transport, parallelism, new Progress() {
            @Override
            public void reportProgress(double fraction, String phase) {}

            @Override
            public void reportWarning(String message) {
                throw new AssertionError(message);
            }
        });
    }

    @AfterAll
    static void stopCluster() {
        ingester.close();
        cluster.close();
    }

    private interface Rows {
        String readRows() throws IOException;
    }

    private static Source createSource(String path, Rows rows) throws IOException {
        return new Source(
                path,
                path,
                1,
                PolicyParser.parse(POLICY),
                UTF_8,
                () -> new ByteArrayInputStream(("name,note\n" + rows.readRows()).getBytes(UTF_8)));
    }

    private static Ingester.Result ingest(String path, String rows, Ingester.Options options) throws IOException {
        return ingester.ingestFiles(List.of(createSource(path, () -> rows)), options);
    }

    private static int[] readWithheldNotes(String path) throws IOException {
        FileEntry file = cluster.catalog.getFile(path);
        BlockView view = OriginalBlock.open(cluster.storage.blobs().readBlob(file.getBlocks(0)))
                .getSanitizedView();
        return view.getWithheldRows(NOTE);
    }

    /** A block's last replica is added in the background. */
    private static FileEntry clearReplicas(FileEntry file) {
        FileEntry.Builder cleared = file.toBuilder();
        cleared.getBlocksBuilderList().forEach(block -> block.clearReplicas());
        return cleared.build();
    }

    private static String readText(String path) throws IOException {
        return new String(cluster.readFile(cluster.catalog.getFile(path)), UTF_8);
    }

    @Test
    void aRepeatedIngestChangesNothingAndOtherContentNeedsReplace() throws IOException {
        ingest("/repeat/a.csv", "Al,x\n", PLAIN);
        ingest("/repeat/b.csv", "Al,x\n", PLAIN);
        FileEntry first = clearReplicas(cluster.catalog.getFile("/repeat/a.csv"));

        assertThat(ingest("/repeat/a.csv", "Al,x\n", PLAIN).skipped())
                .map(IngestTest::clearReplicas)
                .containsExactly(first);
        assertThatThrownBy(() -> ingest("/repeat/a.csv", "Al,y\n", PLAIN)).hasMessageContaining("--replace");
        assertThat(clearReplicas(cluster.catalog.getFile("/repeat/a.csv"))).isEqualTo(first);

        ingest("/repeat/a.csv", "Al,y\n", new Ingester.Options(false, true, "/repeat"));
        assertThat(readText("/repeat/a.csv")).isEqualTo("name,note\nAl,y\n");
        assertThat(cluster.catalog.listFilePaths("/repeat")).containsExactly("/repeat/a.csv");
        assertThat(ingester.findInheritedPolicy("/repeat/day=2").policy().text())
                .isEqualTo(POLICY);
    }

    @Test
    void aFaultyFileIngestsNothing() throws IOException {
        List<String> segments = cluster.catalog.listFilePaths(DictionaryPaths.CONTENTS);
        Source good = createSource("/faulty/good.csv", () -> "Faulty Person,x\n");
        Source bad = new Source(
                "bad.csv", "/faulty/bad.csv", 1, good.policy(), UTF_8, () -> new ByteArrayInputStream(new byte[9]));

        assertThatThrownBy(() -> ingester.ingestFiles(List.of(good, bad), PLAIN))
                .hasMessageStartingWith("bad.csv: ");
        assertThat(cluster.catalog.findStatus("/faulty")).isEmpty();
        assertThat(cluster.catalog.listFilePaths(DictionaryPaths.CONTENTS)).isEqualTo(segments);
    }

    @Test
    void aFileThatChangesBetweenPassesIsRefused() throws IOException {
        AtomicInteger readCount = new AtomicInteger();
        Source source = createSource("/changing/a.csv", () -> "Person " + readCount.incrementAndGet() + ",x\n");

        assertThatThrownBy(() -> ingester.ingestFiles(List.of(source), PLAIN)).hasMessageContaining("changed");
        assertThat(cluster.catalog.findStatus("/changing")).isEmpty();
    }

    @Test
    void releaseAndRelabelApplyValuesThatWereLabeledLater() throws IOException {
        String rows = "Al,fine\nBo,met Quentin Later\n";
        ingest("/held/a.csv", rows, new Ingester.Options(true, false, ""));
        ingest("/sent/a.csv", rows, PLAIN);
        ingest("/later/a.csv", "Quentin Later,x\n", PLAIN);
        assertThat(cluster.catalog.getFile("/held/a.csv").getHeld()).isTrue();
        assertThat(readWithheldNotes("/held/a.csv")).isEmpty();

        ingester.releaseFiles("/held");
        ingester.relabelFiles("/sent", null);

        for (String path : List.of("/held/a.csv", "/sent/a.csv")) {
            assertThat(cluster.catalog.getFile(path).getHeld()).isFalse();
            assertThat(readWithheldNotes(path)).containsExactly(1);
            assertThat(readText(path)).endsWith(rows);
        }
    }

    @Test
    void valuesOfAnIngestThatOverlapsSanitizingAreNotMissed() throws IOException {
        AtomicInteger readCount = new AtomicInteger();
        Source source = createSource("/overlap/a.csv", () -> {
            if (readCount.getAndIncrement() == SCAN_READ_COUNT) {
                ingest("/overlap/b.csv", "Rhea Concurrent,x\n", PLAIN);
            }
            return "Al,met Rhea Concurrent\n";
        });

        ingester.ingestFiles(List.of(source), PLAIN);

        assertThat(readWithheldNotes("/overlap/a.csv")).containsExactly(0);
        assertThat(readCount).hasValue(SCAN_READ_COUNT + 2 * SANITIZING_READ_COUNT);
    }

    @Test
    void slowIngestsAnnounceTheirValuesAndMissNoneOfEachOthers() throws Exception {
        CountDownLatch hasFastScanEnded = new CountDownLatch(1);
        Source slow = createSource("/waiting/b.csv", () -> {
            Uninterruptibles.awaitUninterruptibly(hasFastScanEnded);
            return "Selma Slowscan,x\n";
        });
        AtomicInteger readCount = new AtomicInteger();
        Source fast = createSource("/waiting/a.csv", () -> {
            while (readCount.get() == 0 && !hasAnnouncements(2)) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            }
            readCount.incrementAndGet();
            return "Al,met Selma Slowscan\n";
        });
        try (Ingester other = createIngester(1);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            Future<?> slowIngest = threads.submit(() -> other.ingestFiles(List.of(slow), PLAIN));
            Future<?> fastIngest = threads.submit(() -> ingester.ingestFiles(List.of(fast), PLAIN));
            while (!fastIngest.isDone() && (readCount.get() == 0 || !hasAnnouncements(1))) {
                Thread.sleep(50);
            }
            hasFastScanEnded.countDown();
            slowIngest.get();
            fastIngest.get();
        }

        assertThat(readWithheldNotes("/waiting/a.csv")).containsExactly(0);
        assertThat(hasAnnouncements(0)).isTrue();
    }

    private static boolean hasAnnouncements(int count) throws IOException {
        return cluster.catalog.findStatus("/.cordon/scans").isPresent()
                && cluster.catalog.listStatus("/.cordon/scans", false, false).size() == count;
    }

    @Test
    void reloadsStoreEachValueOnceAndKeepItWhileAVersionNeedsIt() throws IOException {
        String patients = IntStream.range(0, 1_000)
                .mapToObj(index -> "Reloaded " + index + ",x\n")
                .collect(Collectors.joining());
        Ingester.Options replace = new Ingester.Options(false, true, "");
        long initialBytes = measureDictionaryBytes();
        ingest("/reload/a.csv", patients, PLAIN);
        long loadedBytes = measureDictionaryBytes();
        for (int night = 0; night < Integer.getInteger("cordon.reloadNights", 5); night++) {
            ingest("/reload/a.csv", patients + "Reloaded 0,night " + night + "\n", replace);
        }
        assertThat(measureDictionaryBytes()).isEqualTo(loadedBytes);

        cluster.catalog.renamePath("/reload/a.csv", "/renamed.csv", false);
        cluster.catalog.purgePath("/reload");
        assertThat(measureDictionaryBytes()).isEqualTo(loadedBytes);
        cluster.catalog.purgePath("/renamed.csv");
        assertThat(measureDictionaryBytes()).isEqualTo(initialBytes).isLessThan(loadedBytes);
    }

    @Test
    void filesThatRepeatValuesAreMergedAndAValueLeavesWithItsLastPurge() throws IOException {
        String mentions = "Al,met Shared Patient\nAl,met Single 0\nAl,met Single 1\n";
        List<Source> sources = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            String rows = "Shared Patient,x\nSingle " + index + ",x\n";
            sources.add(createSource("/merged/" + index, () -> rows));
        }
        ingester.ingestFiles(sources, PLAIN);
        assertThat(DictionaryPaths.selectIndexedPaths(cluster.catalog.listFilePaths(DictionaryPaths.STATE)))
                .singleElement()
                .asString()
                .startsWith(DictionaryPaths.MERGED);
        ingest("/mentions/a.csv", mentions, PLAIN);
        assertThat(readWithheldNotes("/mentions/a.csv")).containsExactly(0, 1, 2);

        List<Block> erasedBlocks = new ArrayList<>(
                cluster.catalog.listFiles(DictionaryPaths.MERGED).getFirst().getBlocksList());
        cluster.catalog.purgePath("/merged/0");
        erasedBlocks.addAll(
                cluster.catalog.listFiles(DictionaryPaths.REMOVED).getFirst().getBlocksList());
        Ingester.erasePurgedEntries(cluster.transport);
        PurgeReceipt.collectConfirmations(cluster.transport);
        assertThat(erasedBlocks).allMatch(block -> cluster.countReplicas(block.getBlobId()) == 0);
        assertThat(ingestAgain("/mentions/a.csv", mentions)).containsExactly(0, 2);

        // The same segment is both removed and added in one merge.
        cluster.catalog.purgePath("/merged/1");
        ingester.ingestFiles(List.of(sources.get(1)), PLAIN);
        assertThat(ingestAgain("/mentions/a.csv", mentions)).containsExactly(0, 2);

        cluster.catalog.purgePath("/merged");
        assertThat(ingestAgain("/mentions/a.csv", mentions)).isEmpty();
    }

    @Test
    void relabelingUnderACorrectedPolicyRemovesTheValuesThatItStopsLabeling() throws IOException {
        Policy wrong = PolicyParser.parse("format: csv\ncolumns: {name: sensitive, note: sensitive}");
        for (String note : List.of("yesterday phrase", "today phrase")) {
            Source source = createSource("/corrected/a.csv", () -> "Kept Person," + note + "\n");
            ingester.ingestFiles(
                    List.of(new Source(source.name(), source.path(), 1, wrong, UTF_8, source.opener())),
                    new Ingester.Options(false, true, ""));
        }
        String mentions = "Al,yesterday phrase\nAl,today phrase\nAl,met Kept Person\n";
        ingest("/affected/a.csv", mentions, PLAIN);
        ingester.relabelFiles("/corrected", null);
        ingester.relabelFiles("/affected", null);
        assertThat(readWithheldNotes("/affected/a.csv")).containsExactly(0, 1, 2);

        ingester.relabelFiles("/corrected", PolicyParser.parse(POLICY));
        ingester.relabelFiles("/affected", null);

        assertThat(readWithheldNotes("/corrected/a.csv")).isEmpty();
        assertThat(readWithheldNotes("/affected/a.csv")).containsExactly(0, 2);

        cluster.catalog.purgePath("/corrected");
        ingest("/corrected/a.csv", "Kept Person,today phrase\n", PLAIN);
        assertThat(ingestAgain("/affected/a.csv", mentions)).containsExactly(2);
    }

    @Test
    void aRefusalNamesTheFileAndTheLine() {
        assertThatThrownBy(() -> ingest("/refused/a.csv", "Al,x\r\nnote,name\nx,Bo\n", PLAIN))
                .hasMessageStartingWith("/refused/a.csv: line 3: a second header");
    }

    /** A relabel would keep what the file withheld before a purge, so only a new file shows the dictionary. */
    private static int[] ingestAgain(String path, String rows) throws IOException {
        cluster.catalog.deletePath(path, false);
        ingest(path, rows, PLAIN);
        return readWithheldNotes(path);
    }

    private static long measureDictionaryBytes() throws IOException {
        long byteCount = 0;
        for (String path : cluster.catalog.listFilePaths(DictionaryPaths.CONTENTS)) {
            byteCount += cluster.catalog.getFile(path).getLength();
        }
        return byteCount;
    }

    @Test
    void aLargeFileSurvivesTheLossOfAWorker() throws Exception {
        String rows = ("Al," + "text ".repeat(2_000) + "\n").repeat(5_000);
        String workerId = cluster.listIds(Role.TRUSTED_WORKER).getFirst();
        cluster.stopNode(workerId);
        try {
            assertThat(ingest("/large/a.csv", rows, PLAIN).ingested().getFirst().getBlocksCount())
                    .isGreaterThan(1);
            assertThat(readText("/large/a.csv").equals("name,note\n" + rows)).isTrue();
        } finally {
            cluster.startNode(workerId);
        }
    }

    @Test
    void aCompressedUtf16FileKeepsItsBytesAndHasAUtf8Table(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("_SUCCESS"), "");
        Path file = Files.createDirectory(directory.resolve("day=1")).resolve("a.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write("name,note\nZoë,é\n".getBytes(UTF_16));
        }
        Policy policy = PolicyParser.parse(POLICY + "encoding: utf-16");
        SourceList sources = new SourceList(policy, "/tree");
        sources.addDirectory(directory);

        ingester.ingestFiles(sources.getSources(), PLAIN);

        ingester.relabelFiles("/tree", null);

        assertThat(cluster.catalog.listFilePaths("/tree")).containsExactly("/tree/day=1/a.csv.gz");
        FileEntry stored = cluster.catalog.getFile("/tree/day=1/a.csv.gz");
        assertThat(cluster.readFile(stored)).isEqualTo(Files.readAllBytes(file));
        assertThat(cluster.readFile(FileBlocks.getConvertedFile(stored)))
                .asString(UTF_8)
                .isEqualTo("name,note\nZoë,é\n");
    }

    @Test
    void ingestsWithMoreCallsThanTheWorkersQueue() throws IOException {
        int fileCount = 80;
        List<Source> sources = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            String rows = "x,visit " + index + "\n";
            sources.add(createSource("/queued/" + index, () -> rows));
        }
        try (Ingester parallel = createIngester(fileCount)) {
            parallel.ingestFiles(sources, PLAIN);
        }
        for (int index = 0; index < fileCount; index++) {
            assertThat(readText("/queued/" + index)).isEqualTo("name,note\nx,visit " + index + "\n");
        }
    }
}
