package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.AllowedWords;
import dev.cordon.ingest.label.Dictionary;
import dev.cordon.ingest.label.DictionaryState;
import dev.cordon.ingest.label.EntrySet;
import dev.cordon.ingest.label.IndexMemory;
import dev.cordon.ingest.label.LaterLabels;
import dev.cordon.ingest.label.TokenIndex;
import dev.cordon.ingest.table.Schema;
import dev.cordon.ingest.testing.MemoryIngest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the search through a block's index with the full search, while the dictionary grows. */
class TokenIndexTest {
    private static final String VISITS_POLICY =
            "{format: tsv, columns: {code: public, reference: public, note: scan, remark: scan}, subject: person}";
    private static final String PEOPLE_POLICY =
            "{format: tsv, subject: person, common_values: [common], match_words: [words]}";
    private static final List<Integer> VISIBLE_COLUMNS = List.of(1, 2, 3, 4);
    private static final int SUBJECT_COUNT = 12;

    @TempDir
    Path directory;

    /** A labeled value, and another spelling that matches it. */
    private record Value(String labeled, String copy) {}

    private static String generateWord(Random random, int length) {
        return random.ints(length, 'a', 'z' + 1).mapToObj(Character::toString).collect(Collectors.joining());
    }

    private static Value generateValue(Random random) {
        String word = generateWord(random, 2 + random.nextInt(12));
        String code = "K" + (1_000_000 + random.nextInt(9_000_000)) + "X";
        String number = Long.toString(random.nextLong(1_000_000_000L, 9_000_000_000L));
        int day = 13 + random.nextInt(15);
        int year = 1940 + random.nextInt(60);
        return switch (random.nextInt(10)) {
            case 0 -> new Value(word, word.toUpperCase(Locale.ROOT));
            case 1 -> new Value(word, word + "s");
            case 2 -> new Value(word + " " + word + "e", word + "%20" + word + "&#101;");
            case 3 -> new Value(code, "77" + code + "ab1");
            case 4 -> new Value(number, "12" + number + "3");
            case 5 -> new Value(year + "-03-" + day, "March " + day + ", " + year);
            case 6 -> new Value(number.substring(0, 4), "room 00" + number.substring(0, 4));
            case 7 -> new Value(word + "é", word + "Ã©");
            // Shares its first markers with other values.
            case 8 -> new Value("Pretentious Vandermeulen " + word, "pretentiousVandermeulen-" + word);
            default -> new Value(word + ";" + code, "<b>" + code + "</b>");
        };
    }

    private static <T> T chooseElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** The first and last visible columns repeat their fields, and so have dictionary codes. */
    private static MemoryIngest.IngestedFile ingestVisits(Random random, List<Value> values) throws IOException {
        StringBuilder file = new StringBuilder("person\tcode\treference\tnote\tremark\n");
        for (int row = 0, rowCount = random.nextInt(10) == 0 ? 800 : 100; row < rowCount; row++) {
            file.append("S%03d\t%s\t%s\tline %d has %s today\t%s\n"
                    .formatted(
                            random.nextInt(SUBJECT_COUNT),
                            chooseElement(random, values.subList(0, 8)).copy(),
                            row % 8 == 0
                                    ? chooseElement(random, values.subList(8, 16))
                                            .copy()
                                    : "R" + row,
                            row,
                            row % 8 == 0
                                    ? chooseElement(random, values.subList(16, 24))
                                            .copy()
                                    : "nothing",
                            chooseElement(random, values.subList(24, 32)).copy()));
        }
        return MemoryIngest.ingest(VISITS_POLICY, file.toString().getBytes(UTF_8));
    }

    private static long[] collectEntries(String subject, String value, int columnIndex) throws IOException {
        String file = "person\tplain\tcommon\twords\n" + subject + "\t".repeat(1 + columnIndex) + value
                + "\t".repeat(2 - columnIndex) + "\n";
        return ((EntrySet)
                        MemoryIngest.ingest(PEOPLE_POLICY, file.getBytes(UTF_8)).dictionary())
                .toArray();
    }

    private static OriginalBlock openBlock(MemoryIngest.IngestedFile file) {
        return OriginalBlock.open(file.blocks().getFirst().originalBytes());
    }

    private static boolean occursInColumn(MemoryIngest.IngestedFile file, int column, Dictionary dictionary)
            throws IOException {
        OriginalBlock block = openBlock(file)
                .withdrawColumns(VISIBLE_COLUMNS.stream()
                        .filter(other -> other != column)
                        .toList());
        return LaterLabels.occurIn(block.getSanitizedView(), block::findColumn, Schema.parse(file.table()), dictionary);
    }

    @Test
    void indexFindsTheColumnsThatTheFullSearchFinds() throws IOException {
        IndexMemory memory = new IndexMemory(directory);
        int matchCount = 0;
        int skippedCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            List<Value> values =
                    IntStream.range(0, 80).mapToObj(_ -> generateValue(random)).toList();
            MemoryIngest.IngestedFile file = ingestVisits(random, values);
            OriginalBlock block = openBlock(file);
            TokenIndex index = new TokenIndex(memory);
            EntrySet entries = new EntrySet();
            List<long[]> changedKeys = new ArrayList<>();
            List<Integer> withdrawnColumns = new ArrayList<>();
            Dictionary dictionary = entries;
            long epoch = 0;
            for (int day = 0; day < 30; day++) {
                String labeled = chooseElement(random, values).labeled();
                long[] added = collectEntries(
                        "S%03d".formatted(random.nextInt(2 * SUBJECT_COUNT)), labeled, random.nextInt(3));
                changedKeys.add(DictionaryState.listChangedKeys(entries, added));
                LongStream.of(added).forEach(entries::addEntry);
                if (random.nextInt(6) == 0) {
                    dictionary = new AllowedWords(entries, List.of(labeled));
                    changedKeys.clear();
                    epoch++;
                }
                if (random.nextInt(4) == 0) {
                    continue;
                }
                List<Integer> expected = new ArrayList<>();
                for (int column : VISIBLE_COLUMNS) {
                    if (!withdrawnColumns.contains(column) && occursInColumn(file, column, dictionary)) {
                        expected.add(column);
                    }
                }
                DictionaryState state = new DictionaryState(dictionary, epoch, List.copyOf(changedKeys));
                boolean needsSearch = index.needsSearch(state, withdrawnColumns);
                List<Integer> actual = needsSearch
                        ? index.findMatchingColumns(
                                block.getSanitizedView(),
                                block::findColumn,
                                Schema.parse(file.table()),
                                state,
                                withdrawnColumns)
                        : List.of();
                assertThat(actual).as("seed %d, day %d", seed, day).isEqualTo(expected);
                withdrawnColumns.addAll(actual);
                matchCount += actual.size();
                skippedCount += !needsSearch && withdrawnColumns.size() < VISIBLE_COLUMNS.size() ? 1 : 0;
            }
        }
        assertThat(matchCount).isGreaterThan(100);
        assertThat(skippedCount).isGreaterThan(300);
    }

    @Test
    void remainderHasNothingOfAWithdrawnColumnAndTheOriginalIsUnchanged() throws IOException {
        List<byte[]> remainders = new ArrayList<>();
        for (String note : List.of("met Drevany", "a longer, other note")) {
            byte[] file = ("person\tcode\treference\tnote\tremark\nS001\tA1\tR1\t" + note + "\tfine\n").getBytes(UTF_8);
            OriginalBlock block =
                    openBlock(MemoryIngest.ingest(VISITS_POLICY, file)).withdrawColumns(List.of(3));
            assertThat(block.readBytes()).isEqualTo(file);
            remainders.add(block.readSanitizedBytes());
        }

        assertThat(remainders.getFirst()).isEqualTo(remainders.getLast());
        SanitizedBlock remainder = SanitizedBlock.open(remainders.getFirst());
        assertThat(remainder.getFacts(3).alwaysWithheld()).isTrue();
        assertThat(remainder.getColumn(4).getString(0)).isEqualTo("fine");
    }
}
