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

    private final long[] words;

    KeyFilter(Collection<?> keys) {
        words = new long[Math.clamp(2L * Integer.highestOneBit(keys.size()), MIN_WORD_COUNT, MAX_WORD_COUNT)];
        for (Object key : keys) {
            if (key instanceof String string) {
                int hash = string.hashCode();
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
            int hash = string.hashCode();
            return (words[getWordIndex(hash)] & 1L << hash) == 0;
        }
        return false;
    }

    private int getWordIndex(int hash) {
        return (hash * 0x9e3779b9 >>> 16) & (words.length - 1);
    }
}
