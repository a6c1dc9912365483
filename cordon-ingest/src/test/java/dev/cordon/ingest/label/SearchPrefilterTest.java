package dev.cordon.ingest.label;

import static dev.cordon.ingest.RandomTexts.generateTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import dev.cordon.ingest.label.dictionary.AbsentPrefixes;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.dictionary.ValueMatcher;
import dev.cordon.ingest.label.dictionary.WithholdingReason;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.Reading;
import dev.cordon.ingest.label.text.Subject;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.TableReader;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No filter or cache of a search rejects a text that its rule matches. */
class SearchPrefilterTest {
    private final NormalizedText text = new NormalizedText();

    private void setText(String source) {
        byte[] bytes = source.getBytes(UTF_8);
        text.setText(bytes, 0, bytes.length, UTF_8);
    }

    private static Records parseRows(String patterns, String rows) throws IOException {
        String policy = "{format: csv, single_header: true, columns: {note: scan}, patterns: [%s]}".formatted(patterns);
        byte[] file = ("name,note\n" + rows).getBytes(UTF_8);
        return Objects.requireNonNull(
                new TableReader(new ByteArrayInputStream(file), PolicyParser.parse(policy), UTF_8, 16 << 20)
                        .readBatch());
    }

    /** Covers every text of up to 8 characters of an alphabet that has plurals, numbers and separators. */
    @ParameterizedTest
    @ValueSource(strings = {"o", "ooo", "oooo", "ooooo", "oooooo", "ooooooo", "oo7"})
    void cachedPrefixesHideNoValue(String value) {
        EntrySet dictionary = new EntrySet();
        text.setValue(value);
        ValueMatcher.addEntries(
                text, 0, text.getTokenCount(), Entries.VALUE | Entries.IDENTIFIER, dictionary::addEntry);
        ValueMatcher plain = new ValueMatcher(dictionary);
        ValueMatcher cached = new ValueMatcher(dictionary, new AbsentPrefixes());
        int matchCount = 0;
        for (List<Character> characters : Lists.cartesianProduct(Collections.nCopies(7, Lists.charactersOf(" es7o")))) {
            String source = "o" + Joiner.on("").join(characters);
            setText(source);
            for (ValueMatcher.Scope scope : List.of(ValueMatcher.Scope.PUBLIC, ValueMatcher.Scope.SCAN)) {
                WithholdingReason expected = plain.findReason(text, scope, Subject.NONE, 0);
                if (cached.findReason(text, scope, Subject.NONE, 0) != expected) {
                    fail("'%s' in %s must have the reason %s", source, scope, expected);
                }
                matchCount += expected == null ? 0 : 1;
            }
        }
        assertThat(matchCount).isPositive();
    }

    /** Each filler word has the markers of a labeled text, so that the value is sought among many marked tokens. */
    @ParameterizedTest
    @ValueSource(strings = {"", "s", "es", " es"})
    void markedTokensHideNoValue(String suffix) {
        String filler = "abcdefgh ".repeat(20);
        for (String words : generateTexts(400, 14, "a|bb|cccc|dddddddd| | ")) {
            String value = "quil" + words + "ox";
            EntrySet dictionary = new EntrySet();
            for (String labeled : List.of(value, filler + filler + filler)) {
                text.setValue(labeled);
                ValueMatcher.addEntries(text, 0, text.getTokenCount(), Entries.VALUE, dictionary::addEntry);
            }
            ValueMatcher matcher = new ValueMatcher(dictionary, new AbsentPrefixes());

            setText(filler + value + suffix + " " + filler);
            assertThat(matcher.findReason(text, ValueMatcher.Scope.SCAN, Subject.NONE, 0))
                    .as(value)
                    .isNotNull();
            assertThat(matcher.findReason(text, ValueMatcher.Scope.SCAN, Subject.NONE, 0))
                    .as(value)
                    .isNotNull();
            setText(filler + value + "y " + filler);
            assertThat(matcher.findReason(text, ValueMatcher.Scope.SCAN, Subject.NONE, 0))
                    .as(value)
                    .isNull();
        }
    }

    @Test
    void filterAndSignaturePassEveryOwnValue() {
        OwnValues values = new OwnValues();
        List<String> sources = generateTexts(200, 9, "a|b|ab|s|0|00|7|1234|56789| | ");
        int matchCount = 0;
        for (String value : generateTexts(200, 3, "a|b|7|1234|56789")) {
            text.setValue(value);
            byte[] bytes = text.copyTokens(0, text.getTokenCount());
            values.clear();
            values.addWord(text, 0, text.getTokenCount());
            for (String source : sources) {
                setText(source);
                boolean hasTokens = IntStream.range(0, text.getTokenCount())
                        .anyMatch(token -> text.matchesAt(token, bytes)
                                || (text.isPadded(token) && text.matchesUnpaddedAt(token, bytes)));
                if (hasTokens || values.occursIn(text, false)) {
                    assertThat(values.occursIn(text, false))
                            .as("%s in %s", value, source)
                            .isTrue();
                    assertThat(values.mayOccurIn(OwnValues.addToSignature(0, text), false))
                            .as("%s in %s", value, source)
                            .isTrue();
                    matchCount++;
                }
            }
        }
        assertThat(matchCount).isGreaterThan(1_000);
    }

    @ParameterizedTest
    @EnumSource(Reading.Origin.class)
    void signaturePassesALongNumberWithinAPublicField(Reading.Origin origin) {
        OwnValues values = new OwnValues();
        text.setValue("583920174");
        values.addValue(text, origin, false);
        setText("4458392017466");

        assertThat(values.occursIn(text, true)).isTrue();
        assertThat(values.mayOccurIn(OwnValues.addToSignature(0, text), true)).isTrue();
    }

    @Test
    void nameWithAWordOfNoLettersMatchesOnlyItsOtherWords() {
        OwnValues values = new OwnValues();
        text.setValue("Zelda ?? Quill");
        values.addValue(text, Reading.Origin.WHOLE, false);

        setText("saw Quill");
        assertThat(values.occursIn(text, false)).isTrue();
        assertThat(IntStream.range(0, 1000)).noneMatch(number -> {
            setText("saw " + number);
            return values.occursIn(text, false);
        });
    }

    @Test
    void cacheServesOnlyItsDictionaryAndPolicy() throws IOException {
        SearchCache cache = new SearchCache();
        Records notes = parseRows("", ",Quill came\n,ext 7\n");
        EntrySet names = ValueCollector.collectDictionary(List.of(parseRows("", "Quill,\n")));
        Records patterned = parseRows("'ext 7'", ",Quill came\n,ext 7\n");

        assertThat(countWithheldFields(notes, new EntrySet(), cache)).isZero();
        assertThat(countWithheldFields(notes, names, cache)).isEqualTo(1);
        assertThat(countWithheldFields(patterned, names, cache)).isEqualTo(2);
    }

    private static int countWithheldFields(Records records, EntrySet dictionary, SearchCache cache) throws IOException {
        return Labeler.labelRecords(records, dictionary, new long[0], cache).getWithheldFieldsCount();
    }

    @Test
    void fieldsThatOverflowTheCacheKeepTheirLabels() throws IOException {
        EntrySet names = ValueCollector.collectDictionary(List.of(parseRows("", "Quill,\n")));
        String rows = IntStream.range(0, 90_000)
                .mapToObj(row -> ",a remark of ward n%d by %s\n".formatted(row / 2, row % 2 == 0 ? "Quilt" : "Quill"))
                .collect(Collectors.joining());

        RecordLabels labels = Labeler.labelRecords(parseRows("", rows), names);

        // The first entry is the header.
        assertThat(labels.getWithheldCountsList().stream().skip(1).toList())
                .isEqualTo(IntStream.range(0, 90_000).mapToObj(row -> row % 2).toList());
    }
}
