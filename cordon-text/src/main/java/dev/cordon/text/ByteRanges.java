package dev.cordon.text;

import static dev.cordon.text.AsciiBuffer.EACH_BYTE;
import static dev.cordon.text.AsciiBuffer.HIGH_BITS;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A set of ASCII characters as ranges, which finds its members in a text without a branch on any character. Each range
 * is tested on words of 8 characters, in a loop that the JIT compiler vectorizes.
 */
final class ByteRanges {
    /** The product of a word's high bits with it has them in its top byte, in order. */
    private static final long GATHER = 0x0002040810204081L;

    /** The first member and the end of each range. */
    private final int[] limits;

    ByteRanges(IntPredicate isMember) {
        int[] found = new int[CharacterSet.SIZE + 1];
        int count = 0;
        for (int character = 0; character <= CharacterSet.SIZE; character++) {
            if ((character < CharacterSet.SIZE && isMember.test(character)) != (count % 2 == 1)) {
                found[count++] = character;
            }
        }
        limits = Arrays.copyOf(found, count);
    }

    /** Returns a bit set of the members among the buffer's first {@code length} bytes. It has room for a bit at {@code length}. */
    long[] markMembers(AsciiBuffer buffer, int length) {
        long[] marks = buffer.getMarks();
        int wordCount = Math.ceilDiv(length, Long.BYTES);
        for (int index = 0; index < limits.length; index += 2) {
            markRange(buffer.getBytes(), marks, wordCount, limits[index], limits[index + 1]);
        }
        long[] bits = new long[length / Long.SIZE + 1];
        gatherMarks(marks, wordCount, bits);
        Arrays.fill(marks, 0, wordCount, 0);
        bits[bits.length - 1] &= ~(-1L << length);
        return bits;
    }

    private static void markRange(byte[] bytes, long[] marks, int wordCount, int first, int end) {
        // A sum has its high bit set from that limit on.
        long firstAddend = (CharacterSet.SIZE - first) * EACH_BYTE;
        long endAddend = (CharacterSet.SIZE - end) * EACH_BYTE;
        for (int word = 0; word < wordCount; word++) {
            long characters = AsciiBuffer.readWord(bytes, 8 * word);
            marks[word] |= ((characters + firstAddend) ^ (characters + endAddend)) & HIGH_BITS;
        }
    }

    private static void gatherMarks(long[] marks, int wordCount, long[] bits) {
        for (int first = 0; first < wordCount; first += Long.BYTES) {
            long gathered = 0;
            for (int word = 0; word < Long.BYTES; word++) {
                gathered |= (marks[first + word] * GATHER >>> 56) << 8 * word;
            }
            bits[first / Long.BYTES] = gathered;
        }
    }

    /** Returns the start and the end of each longest run of set bits. It overwrites {@code bits}, whose last bit is clear. */
    static int[] listRuns(long[] bits) {
        long carry = 0;
        for (int index = 0; index < bits.length; index++) {
            long word = bits[index];
            bits[index] = word ^ (word << 1 | carry);
            carry = word >>> 63;
        }
        return listBits(bits);
    }

    static int[] listBits(long[] bits) {
        int count = 0;
        for (long word : bits) {
            count += Long.bitCount(word);
        }
        int[] indexes = new int[count];
        count = 0;
        for (int index = 0; index < bits.length; index++) {
            for (long word = bits[index]; word != 0; word &= word - 1) {
                indexes[count++] = index * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
        return indexes;
    }
}
