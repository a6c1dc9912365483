package dev.cordon.text;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.StringTokenizer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RoundCacheTest {
    private static final String TEXT = "one two three ".repeat(10);

    private final RoundCache cache = RoundCache.open();

    @AfterEach
    void closeCache() {
        cache.close();
    }

    @Test
    void sharesResultsWithinOneRoundOnly() {
        SharedCalls.addResult(7, "function", TEXT);
        cache.beginTurn();
        assertThat(SharedCalls.findResult("function", TEXT)).isEqualTo(7);
        assertThat(SharedCalls.findResult("other", TEXT)).isNull();
        assertThat(cache.endRound()).isGreaterThan(TEXT.length());
        assertThat(SharedCalls.findResult("function", TEXT)).isNull();
    }

    @Test
    void reportsLongTextForEachTurn() {
        SharedCalls.findResult("function", TEXT);
        assertThat(cache.hasLongText()).isTrue();
        cache.beginTurn();
        SharedCalls.findResult("function", "short");
        assertThat(cache.hasLongText()).isFalse();
    }

    @Test
    void stopsStoringResultsThatNoJobRepeats() {
        IntStream.range(0, 2000).forEach(index -> SharedCalls.addResult(index, "disjoint", TEXT + index));
        cache.endRound();
        SharedCalls.addResult(7, "disjoint", TEXT);
        assertThat(SharedCalls.findResult("disjoint", TEXT)).isNull();
    }

    @Test
    void answersShortArgumentsThatRepeatInOrder() {
        List<String> words = List.of("one", "three", "seven", "one", "eleven");
        int hitCount = 0;
        for (List<String> calls : List.of(words, words.reversed(), words.subList(1, 4), words)) {
            cache.beginTurn();
            hitCount = 0;
            for (String word : calls) {
                Object found = SharedCalls.findResult("short", word);
                hitCount += found == null ? 0 : 1;
                assertThat(found != null ? found : SharedCalls.addResult(word.length(), "short", word))
                        .isEqualTo(word.length());
            }
        }
        assertThat(hitCount).isEqualTo(words.size());
    }

    @Test
    void storesNoMutableElementAndReturnsCopies() {
        SharedCalls.addResult(new ArrayList<>(List.of(new StringBuilder())), "builders", TEXT);
        assertThat(SharedCalls.findResult("builders", TEXT)).isNull();

        List<String> words = new ArrayList<>(List.of(TEXT.substring(0, 1), ""));
        SharedCalls.addResult(words, "words", TEXT);
        words.clear();
        ((List<?>) Objects.requireNonNull(SharedCalls.findResult("words", TEXT))).clear();
        assertThat(SharedCalls.findResult("words", TEXT)).isEqualTo(List.of("o", ""));

        String[] pieces = TextCalls.split(TEXT, " ", 0);
        pieces[0] = "changed";
        assertThat(TextCalls.split(TEXT, " ", 0)).isEqualTo(TEXT.split(" "));
    }

    @Test
    void sharesTheAsciiCheckOnlyOfAsciiText() {
        for (int jobIndex = 0; jobIndex < 3; jobIndex++) {
            cache.beginTurn();
            for (String first : List.of("a", "b", "\u0120", "é")) {
                String text = first + TEXT.repeat(20);
                assertThat(TextCalls.split(text, "[ b]", 0)).isEqualTo(text.split("[ b]"));
                assertThat(TextCalls.replaceAll(text, "[ b]", "-" + jobIndex))
                        .isEqualTo(text.replaceAll("[ b]", "-" + jobIndex));
            }
        }
    }

    @Test
    void stopsStoringAtTheBudget() {
        String text = TEXT.repeat(1000);
        IntStream.range(0, 100).forEach(index -> SharedCalls.addResult(index, "function", text + index));
        assertThat(IntStream.range(0, 100).filter(index -> SharedCalls.findResult("function", text + index) != null))
                .hasSizeBetween(1, (int) (RoundCache.BUDGET_BYTES / text.length()) + 1);
    }

    @Test
    void cutsGeneratedTextAsTheJdkDoes() {
        Random random = new Random(1);
        List<String> regexes = List.of(" ", ",", "\\.", "\\t", "\\s+", "\\W", "[^a-c]+", "[ ,]", "a", "|", ", ?", "é");
        String[] pieces = {" ", " ", ",", ".", "\t", "a", "b", "c", "?", "\0", "\177", "bbbbbbbb", "cccccccc", "@"};
        for (int round = 0; round < 3000; round++) {
            StringBuilder builder = new StringBuilder();
            int firstPiece = random.nextInt(pieces.length);
            for (int count = random.nextInt(120); count > 0; count--) {
                builder.append(pieces[random.nextInt(firstPiece, pieces.length)]);
            }
            String wide = List.of("é", "\u0120", "\ud83d", "\ud83d\ude00").get(random.nextInt(4));
            String text = builder.insert(random.nextInt(builder.length() + 1), round % 5 == 0 ? wide : "")
                    .toString();
            cache.endRound();
            for (int pass = 0; pass < 2; pass++) {
                cache.beginTurn();
                for (String regex : regexes) {
                    int limit = random.nextInt(4) - 1;
                    assertThat(TextCalls.split(text, regex, limit)).isEqualTo(text.split(regex, limit));
                }
                if (SharedCalls.findTokens(text, " ,é") instanceof Tokens tokens) {
                    assertThat(List.<Object>copyOf(tokens))
                            .isEqualTo(Collections.list(new StringTokenizer(text, " ,é")));
                }
            }
        }
        assertThat(SharedCalls.findTokens(TEXT, " ,é")).isNotNull();
    }
}
