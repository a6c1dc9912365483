package dev.cordon.ingest.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches eight bytes at a time. Each search returns {@code end} when there is no match. */
public final class ByteSearch {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    private static final int SHORT_FIELD_BYTES = 32;

    private ByteSearch() {}

    public static int findNonAscii(byte[] bytes, int start, int end) {
        int index = start;
        while (index <= end - Long.BYTES && ((long) LONGS.get(bytes, index) & HIGH_BITS) == 0) {
            index += Long.BYTES;
        }
        while (index < end && bytes[index] >= 0) {
            index++;
        }
        return index;
    }

    /** The eight bytes from {@code index}, with zeros from {@code end} on. */
    public static long readWord(byte[] bytes, int index, int end) {
        long word = index <= bytes.length - Long.BYTES ? (long) LONGS.get(bytes, index) : readLastWord(bytes, index);
        // A shift by 64 bits takes two steps.
        int halfShift = Math.min(end - index, Long.BYTES) * (Byte.SIZE / 2);
        return word & ~(-1L << halfShift << halfShift);
    }

    private static long readLastWord(byte[] bytes, int index) {
        long word = 0;
        for (int position = bytes.length - 1; position >= index; position--) {
            word = word << Byte.SIZE | (bytes[position] & 0xFF);
        }
        return word;
    }

    /** The high bit of each byte from {@code first} to {@code last}, if all of {@code word} is ASCII. */
    public static long matchRange(long word, char first, char last) {
        return (word + (0x80 - first) * ONES) & ~(word + (0x7F - last) * ONES) & HIGH_BITS;
    }

    /** For ASCII {@code bytes}: the first one from {@code first} to {@code last}. */
    public static int findInRange(byte[] bytes, int start, int end, char first, char last) {
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long matches = matchRange((long) LONGS.get(bytes, index), first, last);
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >> 3);
            }
        }
        while (index < end && (bytes[index] < first || bytes[index] > last)) {
            index++;
        }
        return index;
    }

    /** The first quote, line terminator or ASCII {@code delimiter}. */
    static int findFieldEnd(byte[] bytes, int start, int end, int delimiter) {
        int index = start;
        for (int last = Math.min(start + SHORT_FIELD_BYTES, end - Long.BYTES); index <= last; index += Long.BYTES) {
            long matches = matchAny((long) LONGS.get(bytes, index), delimiter, '"', '\n', '\r');
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >> 3);
            }
        }
        return findAny(bytes, skipPlainText(bytes, index, end, delimiter * ONES), end, delimiter, '"', '\n', '\r');
    }

    /** Skips blocks of 32 bytes without a quote, a control character or the byte of {@code delimiters}. */
    private static int skipPlainText(byte[] bytes, int start, int end, long delimiters) {
        int index = start;
        for (; index <= end - 4 * Long.BYTES; index += 4 * Long.BYTES) {
            long matches = matchSpecial((long) LONGS.get(bytes, index), delimiters)
                    | matchSpecial((long) LONGS.get(bytes, index + Long.BYTES), delimiters)
                    | matchSpecial((long) LONGS.get(bytes, index + 2 * Long.BYTES), delimiters)
                    | matchSpecial((long) LONGS.get(bytes, index + 3 * Long.BYTES), delimiters);
            if ((matches & HIGH_BITS) != 0) {
                break;
            }
        }
        return index;
    }

    /** With its second bit flipped, a quote is the only printable character up to a space. */
    private static long matchSpecial(long word, long delimiters) {
        return (((word ^ (2 * ONES)) - (' ' + 1) * ONES) | ((word ^ delimiters) - ONES)) & ~word;
    }

    static int findQuote(byte[] bytes, int start, int end) {
        int index = start;
        while (index <= end - Long.BYTES && match((long) LONGS.get(bytes, index), '"') == 0) {
            index += Long.BYTES;
        }
        return findAny(bytes, index, end, '"', '"', '"', '"');
    }

    static int findLineEnd(byte[] bytes, int start, int end) {
        return findAny(bytes, start, end, '\n', '\r', '\n', '\r');
    }

    static int findAny(byte[] bytes, int start, int end, int first, int second, int third, int fourth) {
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long matches = matchAny((long) LONGS.get(bytes, index), first, second, third, fourth);
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >> 3);
            }
        }
        for (; index < end; index++) {
            byte value = bytes[index];
            if (value == first || value == second || value == third || value == fourth) {
                break;
            }
        }
        return index;
    }

    /** As {@link #match}, for four ASCII values, which share the last two operations. */
    private static long matchAny(long word, int first, int second, int third, int fourth) {
        long borrows = ((word ^ (first * ONES)) - ONES)
                | ((word ^ (second * ONES)) - ONES)
                | ((word ^ (third * ONES)) - ONES)
                | ((word ^ (fourth * ONES)) - ONES);
        return borrows & ~word & HIGH_BITS;
    }

    /** The lowest set bit marks the first byte of {@code word} that equals {@code value}. */
    private static long match(long word, int value) {
        long difference = word ^ (value * ONES);
        return (difference - ONES) & ~difference & HIGH_BITS;
    }
}
