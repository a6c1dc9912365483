package dev.cordon.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Sets;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.ingest.block.OriginalBlock;
import dev.cordon.ingest.label.Labeler;
import dev.cordon.ingest.label.dictionary.AllowedWords;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.DictionaryState;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.dictionary.WithholdingReason;
import dev.cordon.ingest.label.entry.IndexMemory;
import dev.cordon.ingest.label.index.LaterLabels;
import dev.cordon.ingest.label.index.ReadLogPool;
import dev.cordon.ingest.label.index.TokenIndex;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.ingest.testing.MemoryIngest;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the search through a block's index with the full search, while the dictionary grows. */
class TokenIndexTest {
    private static final String VISITS_POLICY =
            "{format: tsv, columns: {code: public, reference: public, note: scan, remark: scan}, subject: person}";
    private static final String JSON_VISITS_POLICY =
            "{format: jsonl, columns: {code: public, reference: public, note: scan, remarks.text: scan}, subject: person}";
    private static final String PEOPLE_POLICY =
            "{format: tsv, subject: person, common_values: [common], match_words: [words]}";
    private static final List<Integer> VISIBLE_COLUMNS = List.of(1, 2, 3, 4);
    private static final int SUBJECT_COUNT = 12;
    private static final ReadLogPool LOGS = new ReadLogPool();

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
        assertThat(compareWithFullSearch(new IndexMemory(directory))).isGreaterThan(300);
    }

    @Test
    void indexWithoutDiskSpaceSkipsNoSearch() throws IOException {
        assertThat(compareWithFullSearch(new IndexMemory(directory, _ -> 0))).isZero();
    }

    @Test
    void indexThatRunsOutOfDiskSpaceWithinAColumnFindsTheSameColumns() throws IOException {
        IndexMemory memory = new IndexMemory(directory, mappedBytes -> (4 << 20) - mappedBytes);
        memory.allocate(28 << 15);

        assertThat(compareWithFullSearch(memory)).isPositive();
        assertThatIOException().isThrownBy(() -> memory.allocate(1 << 15));
    }

    /** Returns the number of searches that the index has skipped. */
    private static int compareWithFullSearch(IndexMemory memory) throws IOException {
        int matchCount = 0;
        int skippedCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            List<Value> values =
                    IntStream.range(0, 80).mapToObj(_ -> generateValue(random)).toList();
            MemoryIngest.IngestedFile file = ingestVisits(random, values);
            OriginalBlock block = openBlock(file);
            TokenIndex index = new TokenIndex(memory, seed % 2 == 0 ? LOGS : new ReadLogPool(50 * seed));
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
        return skippedCount;
    }

    /** A short, repeated or long text, which may hold a copy at its start, at its end or across the key of a cached field. */
    private static String generateField(Random random, List<Value> values, boolean isRepeated) {
        Random choices = isRepeated ? new Random(random.nextInt(12)) : random;
        String filler = "the wound is dry and the dressing was changed at noon; ".repeat(7);
        int length = chooseElement(choices, List.of(0, 20, 45, 60, 230, 300));
        int position = choices.nextInt(length + 1);
        String copy = isRepeated || choices.nextInt(6) == 0
                ? chooseElement(choices, values).copy()
                : "as before";
        return (filler.substring(0, position) + " " + copy + " " + filler.substring(position, length)).strip();
    }

    private static String formatJsonVisit(Random random, String subject, List<String> fields) {
        List<String> tokens = fields.stream()
                .map(field -> '"' + (random.nextInt(4) == 0 ? field.replace("e", "\\u0065") : field) + '"')
                .toList();
        return "{\"person\":\"%s\",\"code\":%s,\"reference\":[\"x\",%s],\"note\":%s,\"remarks\":[{\"text\":\"y\"},{\"text\":%s}]}\n"
                .formatted(subject, tokens.get(0), tokens.get(1), tokens.get(2), tokens.get(3));
    }

    private static byte[] generateLongVisits(Random random, List<Value> values, boolean isJson) {
        StringBuilder file = new StringBuilder(isJson ? "" : "person\tcode\treference\tnote\tremark\n");
        boolean[] isRepeated = {random.nextBoolean(), random.nextBoolean(), random.nextBoolean(), random.nextBoolean()};
        for (int row = 0; row < 60; row++) {
            String subject = "S%03d".formatted(random.nextInt(SUBJECT_COUNT));
            List<String> fields = IntStream.range(0, isRepeated.length)
                    .mapToObj(
                            index -> generateField(random, values.subList(8 * index, 8 * index + 8), isRepeated[index]))
                    .toList();
            file.append(
                    isJson
                            ? formatJsonVisit(random, subject, fields)
                            : subject + "\t" + String.join("\t", fields) + "\n");
        }
        return file.toString().getBytes(UTF_8);
    }

    /** Each element is a row's index and one of its withheld columns. */
    private static Set<List<Integer>> listWithheldFields(Records records, Dictionary dictionary) throws IOException {
        RecordLabels labels = Labeler.labelRecords(records, dictionary);
        Set<List<Integer>> fields = new HashSet<>();
        for (int row = 0, position = 0; row < labels.getWithheldCountsCount(); row++) {
            for (int index = 0; index < labels.getWithheldCounts(row); index++) {
                fields.add(List.of(row, WithholdingReason.getColumnIndex(labels.getWithheldFields(position++))));
            }
        }
        return fields;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void indexFindsTheColumnsOfWhichALaterIngestWithholdsMore(boolean isJson) throws IOException {
        String policyText = isJson ? JSON_VISITS_POLICY : VISITS_POLICY;
        IndexMemory memory = new IndexMemory(directory);
        int matchCount = 0;
        for (int seed = 0; seed < 10; seed++) {
            Random random = new Random(seed);
            List<Value> values =
                    IntStream.range(0, 60).mapToObj(_ -> generateValue(random)).toList();
            byte[] content = generateLongVisits(random, values, isJson);
            MemoryIngest.IngestedFile file = MemoryIngest.ingest(policyText, content);
            Records records = new TableReader(
                            new ByteArrayInputStream(content),
                            PolicyParser.parse(policyText),
                            UTF_8,
                            TableReader.DEFAULT_BATCH_BYTES)
                    .readBatch();
            OriginalBlock block = openBlock(file);
            Schema schema = Schema.parse(file.table());
            EntrySet entries = (EntrySet) file.dictionary();
            Set<List<Integer>> initiallyWithheld = listWithheldFields(records, entries);
            TokenIndex index = new TokenIndex(memory, LOGS);
            List<long[]> changedKeys = new ArrayList<>();
            List<Integer> withdrawnColumns = new ArrayList<>();
            for (int day = 0; day < 30; day++) {
                DictionaryState state = new DictionaryState(entries, 0, List.copyOf(changedKeys));
                List<Integer> actual = index.needsSearch(state, withdrawnColumns)
                        ? index.findMatchingColumns(
                                block.getSanitizedView(), block::findColumn, schema, state, withdrawnColumns)
                        : List.of();
                assertThat(actual)
                        .as("seed %d, day %d", seed, day)
                        .containsExactlyInAnyOrderElementsOf(
                                Sets.difference(listWithheldFields(records, entries), initiallyWithheld).stream()
                                        .map(List::getLast)
                                        .filter(column ->
                                                !withdrawnColumns.contains(column) && !schema.isStructure(column))
                                        .collect(Collectors.toSet()));
                withdrawnColumns.addAll(actual);
                long[] added = collectEntries(
                        "S%03d".formatted(random.nextInt(SUBJECT_COUNT)),
                        chooseElement(random, values).labeled(),
                        random.nextInt(3));
                changedKeys.add(DictionaryState.listChangedKeys(entries, added));
                LongStream.of(added).forEach(entries::addEntry);
            }
            matchCount += withdrawnColumns.size();
        }
        assertThat(matchCount).isGreaterThan(10);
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
