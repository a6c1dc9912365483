package dev.cordon.format;

import static dev.cordon.format.CorruptBlockException.check;

import java.nio.ByteBuffer;

/**
 * One column's entry in the directory of a {@link ColumnTable}.
 *
 * <pre>
 * entry = u8 encoding, u8 facts (bit 0 ascii, then the order of ColumnFacts), i8 scale, u8 zero,
 *         u32 fieldCount, u32 withheldCount, u32 chunkBytes
 * </pre>
 */
record ColumnEntry(Encoding encoding, ColumnFacts facts, int scale, int fieldCount, int withheldCount, int chunkBytes) {
    static final int BYTES = 16;
    static final int CHUNK_BYTES_OFFSET = 12;
    private static final Encoding[] ENCODINGS = Encoding.values();

    static ColumnEntry createAlwaysWithheld(int fieldCount) {
        ColumnFacts facts = new ColumnFacts(true, true, false, false, false, false, false);
        return new ColumnEntry(Encoding.ALWAYS_WITHHELD, facts, -1, fieldCount, fieldCount, 0);
    }

    static ColumnEntry read(ByteBuffer directory, int offset) {
        int ordinal = directory.get(offset) & 0xFF;
        int bits = directory.get(offset + 1);
        int scale = directory.get(offset + 2);
        int fieldCount = directory.getInt(offset + 4);
        int withheldCount = directory.getInt(offset + 8);
        check(ordinal < ENCODINGS.length, "a column has an unknown encoding");
        check(fieldCount >= 0 && fieldCount <= BlockLimits.MAX_ROWS, "a column has too many fields");
        check(withheldCount >= 0 && withheldCount <= fieldCount, "a column has too many withheld fields");
        Encoding encoding = ENCODINGS[ordinal];
        if (encoding == Encoding.ALWAYS_WITHHELD) {
            return createAlwaysWithheld(fieldCount);
        }
        check(
                scale >= (encoding == Encoding.DECIMAL ? 0 : -1)
                        && scale < (encoding == Encoding.PLAIN ? 0 : Decimals.MAX_DIGITS),
                "a column has an invalid scale");
        ColumnFacts facts = ColumnFacts.fromBits(bits);
        return new ColumnEntry(
                encoding, facts, scale, fieldCount, withheldCount, directory.getInt(offset + CHUNK_BYTES_OFFSET));
    }

    void write(ByteBuffer directory) {
        directory
                .put((byte) encoding.ordinal())
                .put((byte) facts.toBits())
                .put((byte) scale)
                .put((byte) 0);
        directory.putInt(fieldCount).putInt(withheldCount).putInt(chunkBytes);
    }
}
