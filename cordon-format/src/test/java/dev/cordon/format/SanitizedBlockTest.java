package dev.cordon.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SanitizedBlockTest {
    private static final List<IntFunction<String>> COLUMNS = List.of(
            row -> "code" + row % 3,
            row -> (row * 37 - 100) + "." + row % 10,
            row -> "é" + row,
            row -> ("word" + row + " ").repeat(200));

    private static boolean isWithheld(int row) {
        return row % 7 == 3;
    }

    private static byte[] encode(int rowCount, List<IntFunction<String>> columns) {
        return SanitizedBlock.encode(rowCount, new RecordLayout.Delimited(','), table -> {
            for (IntFunction<String> column : columns) {
                FieldList fields = new FieldList(0);
                for (int row = 0; row < rowCount; row++) {
                    byte[] field = column.apply(row).getBytes(UTF_8);
                    if (isWithheld(row)) {
                        fields.addWithheld();
                    } else {
                        fields.addField(field, 0, field.length);
                    }
                }
                table.addColumn(fields);
            }
        });
    }

    private static void readEverything(byte[] bytes) {
        SanitizedBlock block = SanitizedBlock.open(bytes);
        for (int column = 0; column < block.getColumnCount(); column++) {
            ColumnVector vector = block.getColumn(column);
            IntStream.range(0, block.getRowCount()).forEach(vector::getString);
            if (vector.getDecimalScale() >= 0) {
                assertThat(vector.getUnscaledValues()).hasSize(block.getRowCount());
            }
        }
    }

    @Test
    void readsBackEachEncoding() {
        SanitizedBlock block = SanitizedBlock.open(encode(500, COLUMNS));

        for (int column = 0; column < COLUMNS.size(); column++) {
            assertThat(block.getWithheldRows(column))
                    .isEqualTo(IntStream.range(0, 500)
                            .filter(row -> isWithheld(row))
                            .toArray());
            for (int row :
                    IntStream.range(0, 500).filter(row -> !isWithheld(row)).toArray()) {
                assertThat(block.getColumn(column).getString(row))
                        .isEqualTo(COLUMNS.get(column).apply(row));
            }
        }
        assertThat(block.getColumn(0).getDictionarySize()).isEqualTo(3);
        assertThat(block.getColumn(1).getUnscaledValues()).startsWith(-1000, -631, -262);
        assertThat(block.getFacts(2)).isEqualTo(new ColumnFacts(false, false, false, false, false, false, false));
        assertThat(block.getFacts(3)).isEqualTo(new ColumnFacts(false, true, false, true, false, false, false));
    }

    @ParameterizedTest
    @ValueSource(chars = {'é', '"', ',', '\n', '\r', '\t'})
    void factsShowACharacterAtEveryOffset(char character) {
        ColumnFacts expected = new ColumnFacts(
                false,
                character != 'é',
                false,
                false,
                character == '"',
                character == ',',
                character == '\n' || character == '\r');
        for (int offset = 1; offset < 20; offset++) {
            String field = "w".repeat(offset) + character + "w".repeat(20 - offset);
            assertThat(SanitizedBlock.open(encode(1, List.of(_ -> field))).getFacts(0))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0,-1,0",
        "-0.01,0.00,2",
        "999999999999999999,-999999999999999999,0",
        "1,1.0,-1",
        "1,-0,-1",
        "1,01,-1",
        "1,+1,-1",
        "1.5,.5,-1",
        "1,1.,-1",
        "1,-,-1",
        "1,'',-1",
        "1,9999999999999999999,-1",
        "0.5,-0.0,-1"
    })
    void onlyCanonicalNumbersAreDecimal(String first, String second, int expectedScale) {
        ColumnVector column = SanitizedBlock.open(encode(2, List.of(row -> row == 0 ? first : second)))
                .getColumn(0);

        assertThat(column.getDecimalScale()).isEqualTo(expectedScale);
        assertThat(List.of(column.getString(0), column.getString(1))).containsExactly(first, second);
    }

    @Test
    void readsOnlyTheRequestedPage() {
        byte[] bytes = encode(500, COLUMNS);
        bytes[bytes.length - 1] ^= 1;
        ColumnVector notes = SanitizedBlock.open(bytes).getColumn(3);

        assertThat(notes.getString(0)).startsWith("word0 ");
        assertThatThrownBy(() -> notes.getString(499)).isInstanceOf(CorruptBlockException.class);
    }

    @Test
    void detectsEveryChangedByteAndEveryTruncation() {
        byte[] bytes = encode(20, COLUMNS);
        for (int offset = 0; offset < bytes.length; offset++) {
            byte[] changed = bytes.clone();
            changed[offset] ^= (byte) (1 << offset % 8);
            byte[] truncated = Arrays.copyOf(bytes, offset);

            assertThatThrownBy(() -> readEverything(changed)).isInstanceOf(CorruptBlockException.class);
            assertThatThrownBy(() -> readEverything(truncated)).isInstanceOf(CorruptBlockException.class);
        }
    }

    @Test
    void changesWithValidChecksumsThrowNothingButCorruptBlockException() {
        byte[] bytes = encode(20, COLUMNS);
        ByteBuffer original = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        List<Integer> frameStarts = new ArrayList<>(List.of(0));
        while (frameStarts.getLast() < bytes.length) {
            int start = frameStarts.getLast();
            frameStarts.add(start + FrameWriter.FRAME_HEADER_BYTES + original.getInt(start + 8));
        }
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int trial = 0; trial < 30_000; trial++) {
            int frame = random.nextInt(frameStarts.size() - 1);
            int start = frameStarts.get(frame) + Integer.BYTES;
            int end = frameStarts.get(frame + 1);
            byte[] changed = bytes.clone();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                changed[random.nextInt(start, end)] =
                        (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 4));
            }
            CRC32C checksum = new CRC32C();
            checksum.update(changed, start, end - start);
            ByteBuffer.wrap(changed).order(ByteOrder.LITTLE_ENDIAN).putInt(start - Integer.BYTES, (int)
                    checksum.getValue());
            try {
                readEverything(changed);
            } catch (CorruptBlockException e) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(10_000, 29_000);
    }
}
