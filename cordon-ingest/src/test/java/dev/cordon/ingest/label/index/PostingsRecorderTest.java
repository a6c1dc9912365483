package dev.cordon.ingest.label.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.format.BlockLimits;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.entry.ChangedKeys;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.entry.IndexMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the recorded postings with a map from each key to the rows that read it. */
class PostingsRecorderTest {
    private static final int MAX_BATCH_KEYS = 8;

    /** Most keys share their leading bits, at both ends of the table and in its middle, and some share their hash. */
    private static long[] generateKeys(Random random) {
        long[] bases = {Long.MIN_VALUE, Long.MAX_VALUE - (1L << 30), -(1L << 29), random.nextLong() / 2};
        return LongStream.generate(() -> random.nextInt(4) == 0
                        ? random.nextLong()
                        : bases[random.nextInt(bases.length)] + random.nextLong(1L << 30))
                .limit(1 + random.nextInt(1_000))
                .flatMap(hash -> LongStream.of(Entries.createKey(hash, true), Entries.createKey(hash, hash % 3 == 0)))
                .distinct()
                .toArray();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 63, 64, 65, 1_000, 65_534, 65_535, 65_536, 65_537, BlockLimits.MAX_ROWS})
    void changedKeyGivesEveryRowThatReadIt(int rowCount, @TempDir Path directory) throws IOException {
        IndexMemory memory = new IndexMemory(directory);
        for (int seed = 0; seed < 4; seed++) {
            Random random = new Random(31L * rowCount + seed);
            long[] keys = generateKeys(random);
            EntrySet dictionary = new EntrySet();
            LongStream.of(keys)
                    .filter(_ -> random.nextInt(4) == 0)
                    .forEach(key -> dictionary.addEntry(key | Entries.MARKER));
            List<Postings> written = new ArrayList<>();
            ReadLog log = new ReadLog(seed % 2 == 0 ? ReadLog.DEFAULT_MAX_READS : 1 + random.nextInt(2_000));
            PostingsRecorder recorder = new PostingsRecorder(dictionary, rowCount, memory, log, written::add);
            Map<Long, BitSet> rowsByKey = readKeys(random, keys, rowCount, recorder, dictionary);

            assertThat(recorder.finishPostings()).isTrue();

            for (long key : keys) {
                dictionary.addEntry(key | Entries.VALUE);
                BitSet actual = new BitSet();
                ChangedKeys changed = random.nextInt(20) == 0 ? null : new ChangedKeys(List.of(new long[] {key}));
                for (Postings postings : written) {
                    postings.findOutdated(dictionary, changed, index -> postings.takeRows(index, rowCount, actual));
                }
                BitSet expected = rowsByKey.getOrDefault(key, new BitSet());
                if (rowCount < Postings.ALL_ROWS && expected.cardinality() < Postings.MAX_LISTED_ROWS / 4) {
                    assertThat(actual).as("seed %d, key %x", seed, key).isEqualTo(expected);
                }
                expected.andNot(actual);
                assertThat(expected.nextSetBit(0))
                        .as("missing row, seed %d, key %x", seed, key)
                        .isNegative();
            }
            written.forEach(postings -> postings.erase(memory));
        }
    }

    @Test
    void logOfDistinctKeysIsWrittenWheneverItIsFull(@TempDir Path directory) {
        List<Postings> written = new ArrayList<>();
        PostingsRecorder recorder =
                new PostingsRecorder(new EntrySet(), 1, new IndexMemory(directory), new ReadLog(1_000), written::add);
        recorder.selectRow(0);

        new Random(1).longs(100_000).forEach(hash -> recorder.getFlags(Entries.createKey(hash, false)));

        assertThat(written).hasSize(100);
    }

    @Test
    void keyWhoseFlagsChangeDuringTheSearchGivesTheRowsThatReadTheEarlierFlags(@TempDir Path directory) {
        long key = Entries.createKey(Entries.mix(1), false);
        EntrySet dictionary = new EntrySet();
        List<Postings> written = new ArrayList<>();
        PostingsRecorder recorder =
                new PostingsRecorder(dictionary, 200, new IndexMemory(directory), new ReadLog(1_000), written::add);
        for (int row = 0; row < 200; row++) {
            recorder.selectRow(row);
            recorder.getFlags(Entries.createKey(Entries.mix(2 + row), false));
            if (row == 7 || row == 9) {
                recorder.getFlags(key);
                dictionary.addEntry(key | Entries.MARKER);
            }
        }
        assertThat(recorder.finishPostings()).isTrue();

        BitSet rows = new BitSet();
        Postings postings = written.getFirst();
        postings.findOutdated(
                dictionary, new ChangedKeys(List.of(new long[] {key})), index -> postings.takeRows(index, 200, rows));

        assertThat(rows.stream()).containsExactly(7);
    }

    /** Rows come in any order, and the first keys are read most often. */
    private static Map<Long, BitSet> readKeys(
            Random random, long[] keys, int rowCount, PostingsRecorder recorder, Dictionary dictionary) {
        Map<Long, BitSet> rowsByKey = new HashMap<>();
        long earlyKey = keys[keys.length / 2];
        assertThat(recorder.getFlags(earlyKey)).isEqualTo(dictionary.getFlags(earlyKey));
        rowsByKey.computeIfAbsent(earlyKey, _ -> new BitSet()).set(0, rowCount);
        for (int step = 0; step < 1_000; step++) {
            int row = step == 0 ? rowCount - 1 : random.nextInt(rowCount);
            recorder.selectRow(row);
            long[] batch = LongStream.generate(() -> keys[(int) (keys.length * Math.pow(random.nextDouble(), 4))])
                    .limit(1 + random.nextInt(MAX_BATCH_KEYS))
                    .toArray();
            long[] words = new long[batch.length];
            boolean usesFilter = random.nextBoolean();
            if (usesFilter) {
                recorder.readFilterWords(batch, batch.length, words);
            }
            for (int index = 0; index < batch.length; index++) {
                int expectedFlags = dictionary.getFlags(batch[index]);
                if (usesFilter) {
                    assertThat(words[index]).isEqualTo(expectedFlags == 0 ? 0 : -1);
                } else {
                    assertThat(recorder.getFlags(batch[index])).isEqualTo(expectedFlags);
                }
                rowsByKey.computeIfAbsent(batch[index], _ -> new BitSet()).set(row);
            }
        }
        return rowsByKey;
    }
}
