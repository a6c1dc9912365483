package dev.cordon.text;

import java.util.Collection;

/**
 * A token's fingerprint is 12 bits of its length and three of its characters, in which the case of ASCII letters does not
 * count. A set of fingerprints is a bit set.
 */
final class Fingerprints {
    static final int WORD_COUNT = 64;
    static final long[] EMPTY_SET = new long[WORD_COUNT];

    private static final int CASE_BITS = 0x202020;

    private Fingerprints() {}

    static char computeFingerprint(String token) {
        return computeFingerprint(token, 0, token.length());
    }

    static char computeFingerprint(String text, int start, int end) {
        return start == end
                ? 0
                : hashSample(end - start, text.charAt(start), text.charAt((start + end) >>> 1), text.charAt(end - 1));
    }

    /** Returns the fingerprints of the tokens of an ASCII text, given the start and the end of each. */
    static char[] computeFingerprints(byte[] text, int[] bounds) {
        char[] fingerprints = new char[bounds.length / 2];
        for (int index = 0; index < fingerprints.length; index++) {
            int start = bounds[2 * index];
            int end = bounds[2 * index + 1];
            if (start != end) {
                fingerprints[index] = hashSample(end - start, text[start], text[(start + end) >>> 1], text[end - 1]);
            }
        }
        return fingerprints;
    }

    private static char hashSample(int length, int first, int middle, int last) {
        return (char) (((length << 24 ^ first << 16 ^ middle << 8 ^ last) | CASE_BITS) * 0x9e3779b97f4a7c15L >>> 52);
    }

    /** Returns the set of the strings among {@code keys}. */
    static long[] createSet(Collection<?> keys) {
        long[] bits = new long[WORD_COUNT];
        for (Object key : keys) {
            if (key instanceof String string) {
                addFingerprint(bits, computeFingerprint(string));
            }
        }
        return bits;
    }

    static void addFingerprint(long[] bits, char fingerprint) {
        bits[fingerprint >>> 6] |= 1L << fingerprint;
    }

    static boolean containsFingerprint(long[] bits, char fingerprint) {
        return (bits[fingerprint >>> 6] >>> fingerprint & 1) != 0;
    }
}
