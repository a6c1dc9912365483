package dev.cordon.trusted.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LineEndTest {
    @Test
    void searchByWordsEqualsSearchByBytes() {
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            byte[] text = new byte[random.nextInt(80)];
            for (int index = 0; index < text.length; index++) {
                text[index] = (byte) random.nextInt(random.nextInt(8) == 0 ? 16 : 256);
            }
            int start = random.nextInt(text.length + 1);
            int expected = IntStream.range(start, text.length)
                    .filter(index -> text[index] == '\n' || text[index] == '\r')
                    .findFirst()
                    .orElse(text.length);
            assertThat(VerifyingMapper.findLineEnd(text, start))
                    .as("round %s", round)
                    .isEqualTo(expected);
        }
    }
}
