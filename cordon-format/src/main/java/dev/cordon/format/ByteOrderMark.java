package dev.cordon.format;

import java.util.Arrays;

/** The UTF-8 byte-order mark, which Hadoop removes from the first line of a file. */
public final class ByteOrderMark {
    private static final byte[] BYTES = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    public static final int LENGTH = BYTES.length;

    private ByteOrderMark() {}

    /** Whether {@code bytes[start, end)} starts with the mark. */
    public static boolean isPrefixOf(byte[] bytes, int start, int end) {
        return end - start >= LENGTH && Arrays.equals(bytes, start, start + LENGTH, BYTES, 0, LENGTH);
    }
}
