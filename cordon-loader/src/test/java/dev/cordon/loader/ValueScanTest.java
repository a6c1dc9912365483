package dev.cordon.loader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import dev.cordon.ingest.label.ValueCollector;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.loader.SegmentBuilder.SegmentConsumer;
import dev.cordon.loader.ValueScan.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the entries of scans that read few files again with those of two whole passes over each file. */
class ValueScanTest {
    private static final String POLICY =
            "{format: csv, label_column: labels, columns: {a: public, b: public, c: public, d: public}}";
    private static final String HEADER = "a,b,c,d,labels\n";

    private final AtomicInteger readCount = new AtomicInteger();
    private final SetMultimap<String, Long> entriesByPath = Multimaps.synchronizedSetMultimap(HashMultimap.create());
    private final SetMultimap<String, Long> suspendedByPath = Multimaps.synchronizedSetMultimap(HashMultimap.create());

    private Source createSource(String path, String content) throws IOException {
        byte[] bytes = content.getBytes(UTF_8);
        return new Source(path, path, bytes.length, PolicyParser.parse(POLICY), UTF_8, () -> {
            readCount.incrementAndGet();
            return new ByteArrayInputStream(bytes);
        });
    }

    private static String generateRows(Random random, int byteCount, String labeledColumns) {
        StringBuilder rows = new StringBuilder();
        while (rows.length() < byteCount) {
            for (int column = 0; column < 4; column++) {
                int number = random.nextInt(60_000);
                rows.append(column == 3 ? "Seen by Marlow Q" + number + " at the northern ward" : "REF" + number)
                        .append(',');
            }
            rows.append(
                            labeledColumns.isEmpty() || random.nextInt(40) > 0
                                    ? ""
                                    : labeledColumns.charAt(random.nextInt(labeledColumns.length())))
                    .append('\n');
        }
        return rows.toString();
    }

    private void scanFiles(List<Source> sources, Limits limits) throws IOException {
        SegmentConsumer segments = (source, entries) -> addEntries(entriesByPath, source, entries);
        ValueScan.WitnessSearch search = new ValueScan.WitnessSearch() {
            @Override
            public List<ValueScan.Witness> findWitnesses(EntrySet candidateKeys) {
                return List.of();
            }

            @Override
            public SegmentConsumer getSuspendedSegments(String witnessHash) {
                return (source, entries) -> addEntries(suspendedByPath, source, entries);
            }
        };
        try (FilePasses passes = new LocalPasses(2, 2, segments, null, new RetainedBatches(0))) {
            ValueScan.scanFiles(sources, passes, segments, search, true, Progress.NONE, limits);
        }
    }

    private static void addEntries(SetMultimap<String, Long> target, Source source, long[] entries) {
        target.putAll(source.path(), LongStream.of(entries).boxed().toList());
    }

    /** Every entry that the file itself does not cancel must be stored, whether a witness suspends it or not. */
    private void verifyEntries(Source source) throws IOException {
        List<Records> batches = new ArrayList<>();
        source.readBatches(Hashing.crc32c(), batches::add);
        EntrySet actual = new EntrySet();
        entriesByPath.get(source.path()).forEach(actual::addEntry);
        suspendedByPath.get(source.path()).forEach(actual::addEntry);
        assertThat(Arrays.mismatch(
                        actual.toArray(),
                        ValueCollector.collectDictionary(batches).toArray()))
                .as(source.path())
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"abcd, a, 1, 1", "a, d, 1, 1", "'', abcd, 1, 1", "'', '', 1, 1", "ab, a, 4, 1", "a, d, 4, 2"})
    void scanClearsWhatASecondPassWould(
            String firstColumns, String laterColumns, int firstBatchCount, int expectedReadCount) throws IOException {
        Random random = new Random(1);
        int batchBytes = TableReader.DEFAULT_BATCH_BYTES;
        Source source = createSource(
                "/a.csv",
                HEADER
                        + generateRows(random, firstBatchCount * batchBytes + 10_000, firstColumns)
                        + generateRows(random, batchBytes / 3, laterColumns));

        scanFiles(List.of(source), new Limits(0, 0, 0, Long.MAX_VALUE));

        assertThat(readCount).hasValue(expectedReadCount);
        verifyEntries(source);
    }

    @ParameterizedTest
    @CsvSource({"12, 1000000", "3, 1000000", "12, 1000", "3, 1"})
    void onlyComparedFilesAreWitnessesAndEveryGroupKeepsItsEntries(int comparedCount, long maxGroupCandidates)
            throws IOException {
        Random random = new Random(2);
        List<Source> sources = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            sources.add(createSource("/" + index + ".csv", HEADER + generateRows(random, 100_000, "abcd")));
        }

        scanFiles(sources, new Limits(0, comparedCount, Long.MAX_VALUE, maxGroupCandidates));

        if (maxGroupCandidates == 1_000_000) {
            assertThat(readCount).hasValue(sources.size() + comparedCount);
        }
        assertThat(suspendedByPath.keySet()).hasSizeGreaterThan(sources.size() / 2);
        for (Source source : sources) {
            verifyEntries(source);
        }
    }

    @Test
    void valueIsSuspendedOnlyByACopyInAComparedFile() throws IOException {
        List<Source> sources = List.of(
                createSource("/compared.csv", HEADER + "REF11111,x,x,x,\n"),
                createSource("/copied.csv", HEADER + "REF11111,x,x,x,a\n"),
                createSource("/skipped.csv", HEADER + "REF22222,x,x,x,\n"),
                createSource("/kept.csv", HEADER + "REF22222,x,x,x,a\n"));

        scanFiles(sources, new Limits(1, 1, 0, Long.MAX_VALUE));

        assertThat(suspendedByPath.keySet()).containsExactly("/copied.csv");
        verifyEntries(sources.get(1));
        verifyEntries(sources.get(3));
    }

    @Test
    void logThatOverflowsGivesNoResult() throws IOException {
        Records batch = createSource("/a.csv", HEADER + generateRows(new Random(3), 20_000, "abcd"))
                .readFirstBatch()
                .orElseThrow();
        ValueCollector.Values values = ValueCollector.collectValues(batch);
        EntrySet candidateKeys = ValueCollector.collectCandidateKeys(List.of(values.candidates()));
        UnlabeledKeyLog log = new UnlabeledKeyLog(values.unlabeledKeys().getHeapBytes());

        log.addKeys(values.unlabeledKeys());
        assertThat(log.findClearedKeys(candidateKeys)).isPresent();
        log.addKeys(values.unlabeledKeys());
        assertThat(log.findClearedKeys(candidateKeys)).isEmpty();
    }
}
