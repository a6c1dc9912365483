package dev.cordon.runtime.symbolic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.text.RoundCache;
import java.util.Random;
import java.util.StringTokenizer;
import org.junit.jupiter.api.Test;

class SymbolicTokenizerTest {
    /** A job that runs alone cuts a long text by itself, and the jobs of a round share the tokens. */
    @Test
    void equalsTheJdkOnRealText() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            String alphabet = round % 5 == 0 ? "abc ,;é" : "abc ,;";
            StringBuilder builder = new StringBuilder();
            random.ints(random.nextInt(1500), 0, alphabet.length())
                    .forEach(index -> builder.append(alphabet.charAt(index)));
            compareCalls(builder + "a", random);
            try (RoundCache cache = RoundCache.open()) {
                for (int jobIndex = 0; jobIndex < 2; jobIndex++) {
                    cache.beginTurn();
                    compareCalls(builder + "a", random);
                }
            }
        }
    }

    private static void compareCalls(String text, Random random) {
        boolean returnsDelimiters = random.nextInt(10) == 0;
        StringTokenizer expected = new StringTokenizer(text, " ,", returnsDelimiters);
        StringTokenizer actual = new SymbolicTokenizer(text, " ,", returnsDelimiters);
        while (expected.hasMoreTokens()) {
            assertThat(actual.hasMoreTokens()).isTrue();
            switch (random.nextInt(100)) {
                case 0 -> assertThat(actual.nextToken(";#")).isEqualTo(expected.nextToken(";#"));
                case 1 -> assertThat(actual.countTokens()).isEqualTo(expected.countTokens());
                default -> assertThat(actual.nextToken()).isEqualTo(expected.nextToken());
            }
        }
        assertThat(actual.hasMoreTokens()).isFalse();
    }
}
