package dev.cordon.text;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * One bit for each string key of a hash table, among 64 or more. A table is up to three quarters full, so a lookup of an
 * absent word takes unpredictable branches; this test rejects it with a predictable one. Immutable.
 */
final class KeyFilter {
    private static final int MIN_LOOKUP_COUNT = 256;
    private static final int LOOKUPS_PER_KEY = 8;
    private static final int MIN_WORD_COUNT = 64;
    private static final int MAX_WORD_COUNT = 1 << 16;

    private static final int MAX_SAMPLED_KEY_COUNT = 1024;

    /** With more keys, too many tokens have the fingerprint of one. */
    private static final int MAX_FINGERPRINT_COUNT = 512;

    private final long @Nullable [] fingerprints;
    private final long[] words;
    /** Whether a few characters tell the keys apart. The loop of a new string's hash code ends unpredictably. */
    private final boolean samplesCharacters;

    KeyFilter(Collection<?> keys) {
        fingerprints = keys.size() <= MAX_FINGERPRINT_COUNT ? Fingerprints.createSet(keys) : null;
        words = new long[Math.clamp(2L * Integer.highestOneBit(keys.size()), MIN_WORD_COUNT, MAX_WORD_COUNT)];
        samplesCharacters = keys.size() <= MAX_SAMPLED_KEY_COUNT && 8 * countSamples(keys) >= 7L * keys.size();
        for (Object key : keys) {
            if (key instanceof String string) {
                int hash = hashKey(string);
                words[getWordIndex(hash)] |= 1L << hash;
            }
        }
    }

    /** Whether {@code lookupCount} lookups since the last insertion repay a filter of {@code keyCount} keys. */
    static boolean isDue(int lookupCount, int keyCount) {
        return lookupCount >= MIN_LOOKUP_COUNT && lookupCount / LOOKUPS_PER_KEY >= keyCount;
    }

    /** Whether {@code key} is surely not one of the keys. */
    boolean excludes(@Nullable Object key) {
        if (key instanceof String string) {
            int hash = hashKey(string);
            return (words[getWordIndex(hash)] & 1L << hash) == 0;
        }
        return false;
    }

    /** Returns the keys' set of {@link Fingerprints}, which nobody may modify; null if they are too many. */
    long @Nullable [] findFingerprints() {
        return fingerprints;
    }

    private static long countSamples(Collection<?> keys) {
        return keys.stream()
                .mapToInt(key -> key instanceof String string ? sampleCharacters(string) : 0)
                .distinct()
                .count();
    }

    private int hashKey(String key) {
        return samplesCharacters ? sampleCharacters(key) : key.hashCode();
    }

    private static int sampleCharacters(String key) {
        int length = key.length();
        return length == 0
                ? 0
                : ((length * 31 + key.charAt(0)) * 31 + key.charAt(length >> 1)) * 31 + key.charAt(length - 1);
    }

    private int getWordIndex(int hash) {
        return (hash * 0x9e3779b9 >>> 16) & (words.length - 1);
    }
}
