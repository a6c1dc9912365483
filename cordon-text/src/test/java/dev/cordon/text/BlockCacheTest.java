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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlockCacheTest {
    private static final String TEXT = "one two three ".repeat(10);

    private final Object block = new Object();

    @AfterEach
    void exitBlock() {
        BlockCache.exitBlock();
    }

    @Test
    void sharesResultsWithinOneBlockOnly() {
        enterAsSecondJob("function");
        SharedCalls.addResult(7, "function", TEXT);
        BlockCache.exitBlock();
        assertThat(SharedCalls.findResult("function", TEXT)).isNull();
        BlockCache.enterBlock(block);
        assertThat(SharedCalls.findResult("function", TEXT)).isEqualTo(7);
        assertThat(SharedCalls.findResult("other", TEXT)).isNull();
        BlockCache.enterBlock(new Object());
        assertThat(SharedCalls.findResult("function", TEXT)).isNull();
    }

    @Test
    void storesForTheFirstJobOnlyAfterABlockWithSeveralJobs() {
        enterAsSecondJob("repeated");
        for (Integer expected : new Integer[] {7, null}) {
            BlockCache.enterBlock(new Object());
            SharedCalls.addResult(7, "repeated", TEXT);
            assertThat(SharedCalls.findResult("repeated", TEXT)).isEqualTo(expected);
        }
    }

    @Test
    void storesNothingForJobsThatReadDifferentRows() {
        for (String text : List.of(TEXT + 1, TEXT + 2)) {
            BlockCache.enterBlock(block);
            SharedCalls.addResult(7, "disjoint", text);
            assertThat(SharedCalls.findResult("disjoint", text)).isNull();
        }
    }

    @Test
    void answersShortArgumentsInAnyOrder() {
        List<String> words = List.of("one", "three", "seven", "one", "eleven");
        int hitCount = 0;
        for (List<String> calls : List.of(words, words, words, words.reversed(), words.subList(1, 4), words)) {
            BlockCache.enterBlock(block);
            BlockCache.expectRows(1);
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

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void storesNoMutableElementAndReturnsCopies(int rowCount) {
        enterAsSecondJob("builders", "words");
        BlockCache.expectRows(rowCount);
        SharedCalls.addResult(new ArrayList<>(List.of(new StringBuilder())), "builders", TEXT);
        assertThat(SharedCalls.findResult("builders", TEXT)).isNull();
        SharedCalls.addResult(new ArrayList<>(List.of(TEXT.substring(0, 1), "")), "words", TEXT);
        ((List<?>) Objects.requireNonNull(SharedCalls.findResult("words", TEXT))).clear();
        assertThat(SharedCalls.findResult("words", TEXT)).isEqualTo(List.of("o", ""));
    }

    @Test
    void sharesTheAsciiCheckOnlyOfAsciiText() {
        for (int jobIndex = 0; jobIndex < 3; jobIndex++) {
            BlockCache.enterBlock(block);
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
        BlockCache.enterBlock(block, 10_000);
        enterAsSecondJob("function");
        IntStream.range(0, 1000).forEach(index -> SharedCalls.addResult(index, "function", TEXT + index));
        assertThat(IntStream.range(0, 1000).filter(index -> SharedCalls.findResult("function", TEXT + index) != null))
                .hasSizeBetween(1, 10_000 / TEXT.length());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void cutsGeneratedTextAsTheJdkDoes(int rowCount) {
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
            for (int pass = 0; pass < 2; pass++) {
                BlockCache.enterBlock(block);
                BlockCache.expectRows(rowCount);
                for (String regex : regexes) {
                    int limit = random.nextInt(4) - 1;
                    assertThat(TextCalls.split(text, regex, limit)).isEqualTo(text.split(regex, limit));
                }
                if (SharedCalls.findTokens(text, " ,é") instanceof TokenSequence tokens) {
                    assertThat(tokens.toList()).isEqualTo(Collections.list(new StringTokenizer(text, " ,é")));
                }
            }
        }
        assertThat(SharedCalls.findTokens(TEXT, " ,é")).isNotNull();
    }

    private void enterAsSecondJob(String... functions) {
        BlockCache.enterBlock(block);
        List.of(functions).forEach(function -> SharedCalls.findResult(function, TEXT));
        BlockCache.enterBlock(block);
        List.of(functions).forEach(function -> SharedCalls.findResult(function, TEXT));
    }
}
