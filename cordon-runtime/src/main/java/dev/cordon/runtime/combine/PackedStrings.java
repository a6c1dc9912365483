package dev.cordon.runtime.combine;

import org.jspecify.annotations.Nullable;

/**
 * Holds a Latin-1 string of up to 15 characters in two words, which compare as the string does: the characters from the
 * highest byte on, zeros, and the length in the lowest byte.
 */
final class PackedStrings {
    private static final int MAX_LENGTH = 15;
    private static final long NOT_PACKED = -1;

    private PackedStrings() {}

    /** Returns two words for each object. */
    static long[] packObjects(@Nullable Object[] objects) {
        long[] words = new long[2 * objects.length];
        for (int index = 0; index < objects.length; index++) {
            packObject(objects[index], words, 2 * index);
        }
        return words;
    }

    /** Fills {@code words[offset]} and the next word, with a marker if {@code object} is not such a string. */
    static void packObject(@Nullable Object object, long[] words, int offset) {
        words[offset + 1] = NOT_PACKED;
        if (!(object instanceof String string) || string.length() > MAX_LENGTH) {
            return;
        }
        long high = 0;
        long low = string.length();
        int characterBits = 0;
        for (int index = 0; index < string.length(); index++) {
            char character = string.charAt(index);
            characterBits |= character;
            if (index < Long.BYTES) {
                high |= (long) character << getShift(index);
            } else {
                low |= (long) character << getShift(index);
            }
        }
        if (characterBits <= 0xFF) {
            words[offset] = high;
            words[offset + 1] = low;
        }
    }

    static boolean isPacked(long[] words, int offset) {
        return words[offset + 1] != NOT_PACKED;
    }

    static int compareStrings(long[] first, int firstOffset, long[] second, int secondOffset) {
        int index = first[firstOffset] == second[secondOffset] ? 1 : 0;
        return Long.compareUnsigned(first[firstOffset + index], second[secondOffset + index]);
    }

    static String unpackString(long[] words, int offset) {
        char[] characters = new char[(int) words[offset + 1] & 0xFF];
        for (int index = 0; index < characters.length; index++) {
            characters[index] = (char) (words[offset + index / Long.BYTES] >>> getShift(index) & 0xFF);
        }
        return new String(characters);
    }

    private static int getShift(int index) {
        return Long.SIZE - Byte.SIZE * (1 + (index & (Long.BYTES - 1)));
    }
}
