package dev.cordon.ingest.label.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class NumericFormsTest {
    private static final String DIGITS = "0000012";
    private static final String OTHER_CHARACTERS = "0Z.:-+ Te%AM'";

    /** A prefix of a timestamp with many zeros, in which a few characters are replaced. */
    private static String generateText(Random random) {
        StringBuilder text = new StringBuilder();
        for (char character : "2000-00-00T00:00:00.0000000000".toCharArray()) {
            text.append(
                    random.nextInt(40) == 0
                            ? OTHER_CHARACTERS.charAt(random.nextInt(OTHER_CHARACTERS.length()))
                            : character == '0' ? DIGITS.charAt(random.nextInt(DIGITS.length())) : character);
        }
        String prefix = text.substring(0, 10 + random.nextInt(text.length() - 9));
        return (random.nextBoolean() ? prefix : prefix.replace('T', ' ')) + (random.nextBoolean() ? "Z" : "");
    }

    @Test
    void timestampAfterMidnightHasNoDecoding() {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int index = 0; index < 50_000; index++) {
            String text = generateText(random);
            if (NumericForms.isTimestampAfterMidnight(text.getBytes(UTF_8), 0, text.length())) {
                acceptedCount++;
                assertThat(Escapes.listDecodings(text, -1, false)).containsOnly(text);
                assertThat(Escapes.listDecodings(text, -1, true)).containsOnly(text);
                assertThat(Escapes.maskLetters(text, -1, false)).isEmpty();
                assertThat(Escapes.isUndecodable(text, -1)).isFalse();
            }
        }
        assertThat(acceptedCount).isGreaterThan(10_000);
    }
}
