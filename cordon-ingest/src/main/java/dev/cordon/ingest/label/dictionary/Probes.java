package dev.cordon.ingest.label.dictionary;

import dev.cordon.ingest.label.entry.Entries;
import java.util.Arrays;

/** A reusable list of keys to look up, each with the range of tokens that it stands for. */
final class Probes {
    private long[] keys = new long[64];
    private long[] ranges = new long[keys.length];
    private long[] filterWords = new long[keys.length];
    private int size;

    void clear() {
        size = 0;
    }

    void addProbe(long key, int firstToken, int endToken) {
        if (size == keys.length) {
            growArrays();
        }
        keys[size] = key;
        ranges[size++] = (long) firstToken << Integer.SIZE | endToken;
    }

    private void growArrays() {
        keys = Arrays.copyOf(keys, 2 * size);
        ranges = Arrays.copyOf(ranges, 2 * size);
        filterWords = new long[2 * size];
    }

    /**
     * Removes the keys that the dictionary's filter rejects. No load or branch
     * depends on another key's result, so the cache misses of a large filter overlap.
     */
    void retainCandidates(Dictionary dictionary) {
        if (size == 0) {
            return;
        }
        dictionary.readFilterWords(keys, size, filterWords);
        int keptCount = 0;
        for (int index = 0; index < size; index++) {
            long key = keys[index];
            keys[keptCount] = key;
            ranges[keptCount] = ranges[index];
            keptCount += Long.numberOfTrailingZeros(Entries.getFilterMask(key) & ~filterWords[index]) / Long.SIZE;
        }
        size = keptCount;
    }

    int getSize() {
        return size;
    }

    long getKey(int index) {
        return keys[index];
    }

    int getFirstToken(int index) {
        return (int) (ranges[index] >>> Integer.SIZE);
    }

    int getEndToken(int index) {
        return (int) ranges[index];
    }
}
