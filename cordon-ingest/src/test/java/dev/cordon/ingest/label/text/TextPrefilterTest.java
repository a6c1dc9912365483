package dev.cordon.ingest.label.text;

import static dev.cordon.ingest.RandomTexts.generateTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fast path gives what the rule that it skips would give. */
class TextPrefilterTest {
    private static final String ASCII_PARTS = "a|pain|HIV|Z|x|7|042| | |-|_|@|`|[|{|/|:|\n";

    private final NormalizedText text = new NormalizedText();

    private List<String> describeTokens(String source, boolean isValue, int ignoredCount) {
        byte[] bytes = source.getBytes(UTF_8);
        if (isValue) {
            text.setValue(bytes, 0, bytes.length, UTF_8);
        } else {
            text.setText(bytes, 0, bytes.length, UTF_8);
        }
        int[] numbers =
                IntStream.range(0, text.getTokenCount()).filter(text::isNumber).toArray();
        assertThat(IntStream.range(0, text.getNumberCount())
                        .map(text::getNumberToken)
                        .toArray())
                .isEqualTo(numbers);
        assertThat(text.countDigits(0, text.getTokenCount()))
                .isEqualTo(IntStream.of(numbers)
                        .map(token -> text.getLength(token, token + 1))
                        .sum());
        return IntStream.range(0, text.getTokenCount() - ignoredCount)
                .mapToObj(token -> text.formatTokens(token, token + 1) + "@" + text.findRunStart(token))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {ASCII_PARTS, ASCII_PARTS + "|é|Ñ|ß|’|•|\u202F|\u0301|\u200B|ﬁ|½|７|\u00AD"})
    void chunksHaveTheTokensOfSingleCharacters(String parts) {
        for (String source : generateTexts(3_000, 120, parts)) {
            boolean isValue = source.length() % 2 == 0;
            // A Cyrillic letter takes the whole text to the tokenizer of single characters.
            assertThat(describeTokens(source, isValue, 0))
                    .as(source)
                    .isEqualTo(describeTokens(source + " ж", isValue, 1));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%", "&", "<", "=", "?", "[", "\\", "_x", "7e", "7E"})
    void escapeIsNoticedAtEveryOffset(String escape) {
        for (int offset = 0; offset < 140; offset++) {
            byte[] bytes = ("w".repeat(offset) + escape + "w").getBytes(UTF_8);
            text.setText(bytes, 0, bytes.length, UTF_8);
            assertThat(text.mayHaveEscapes()).as("offset %d", offset).isTrue();
        }
    }

    @Test
    void peekedTrigramStartsTheTokens() {
        int knownCount = 0;
        for (String source : generateTexts(10_000, 9, ASCII_PARTS + "|   |é|\u0301")) {
            byte[] bytes = source.getBytes(UTF_8);
            int trigram = TokenBuffer.peekTrigram(bytes, 0, bytes.length);
            text.setValue(source);
            assertThat(trigram).as(source).isIn(-1, (int) text.getWindow(0) & 0xFFFFFF);
            knownCount += trigram >= 0 ? 1 : 0;
        }
        assertThat(knownCount).isGreaterThan(3_000);
    }

    @Test
    void absentFeatureSkipsNoDecoding() {
        for (String source :
                generateTexts(10_000, 4, "ab|Ã|ã|Å|â|á|Þ|ô|©|º|€|Š|œ|ÿ|Μ|\u0081|√|’|?|\uFFFD|\u200B|％| ")) {
            int features = TextFeatures.findFeatures(source);
            assertThat(new HashSet<>(Escapes.listDecodings(source, features, false)))
                    .as(source)
                    .isEqualTo(new HashSet<>(
                            Escapes.listDecodings(source, ~TextFeatures.HIDDEN_SYNTAX | features, false)));
            assertThat(Escapes.maskLetters(source, features, false)).isEqualTo(Escapes.maskLetters(source, -1, false));
            assertThat(Escapes.isUndecodable(source, features)).as(source).isEqualTo(Escapes.isUndecodable(source, -1));
        }
    }

    @Test
    void rejectedValueIsNoDate() {
        int dateCount = 0;
        for (String value :
                generateTexts(40_000, 5, "1961-|3/|14 |03-|61|4|859|19610314|0930|Mar |MAY|Mon |rd|T|–| ")) {
            if (!TypedValues.listDateReadings(value).isEmpty()) {
                assertThat(TypedValues.mayBeDate(value)).as(value).isTrue();
                dateCount++;
            }
        }
        assertThat(dateCount).isGreaterThan(200);
    }

    @Test
    void valueIsCutIntoTheMatchesOfThePattern() {
        for (String value : generateTexts(30_000, 9, "Quill|b|7|09|30|617|.|_|@|?|-|'|’|/|:|(|)| | |,|é|\u2010")) {
            CutText words = new CutText(value, false);
            assertThat(IntStream.range(0, words.getWordCount())
                            .mapToObj(words::getWord)
                            .toList())
                    .as(value)
                    .isEqualTo(CutText.WORD
                            .matcher(value)
                            .results()
                            .map(MatchResult::group)
                            .toList());
        }
    }
}
