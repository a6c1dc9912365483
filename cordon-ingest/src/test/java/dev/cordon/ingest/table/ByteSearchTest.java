package dev.cordon.ingest.table;

import static dev.cordon.ingest.RandomTexts.generateTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteSearchTest {
    @ParameterizedTest
    @ValueSource(chars = {',', ';', '\t', '\u0001'})
    void findsTheFirstByteThatEndsAField(char delimiter) {
        String parts = "no-pain!#1|x-ray.|é|¢|ª|a|".repeat(8) + " |,|;|\t|\u0001|\"|\n|\r";
        for (String text : generateTexts(3_000, 40, parts)) {
            byte[] bytes = text.getBytes(UTF_8);
            int start = bytes.length % 2;
            int end = Math.max(start, bytes.length - bytes.length % 3);
            int expected = start;
            while (expected < end && (delimiter + "\"\n\r").indexOf(bytes[expected]) < 0) {
                expected++;
            }
            assertThat(ByteSearch.findFieldEnd(bytes, start, end, delimiter))
                    .as(text)
                    .isEqualTo(expected);
        }
    }
}
