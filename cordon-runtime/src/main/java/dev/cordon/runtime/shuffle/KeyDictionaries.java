package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.SharedSymbols;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A worker's key dictionaries, by column index. Each lasts as long as a job uses it. Thread-safe. */
public final class KeyDictionaries {
    private final SpillSpace spillSpace;
    private final Map<Integer, KeyDictionary> dictionaries = new HashMap<>();
    private final AtomicLong totalBytes = new AtomicLong();

    KeyDictionaries(SpillSpace spillSpace) {
        this.spillSpace = spillSpace;
    }

    /** Returns null when no other job has these keys, since a private table needs no lock. The caller releases it. */
    public synchronized @Nullable KeyDictionary tryAcquireDictionary(SharedSymbols keys) {
        KeyDictionary dictionary = keys.isReused()
                ? dictionaries.computeIfAbsent(keys.getColumnIndex(), index -> new KeyDictionary(this, index))
                : dictionaries.get(keys.getColumnIndex());
        if (dictionary == null || dictionary.isFull()) {
            return null;
        }
        dictionary.userCount++;
        return dictionary;
    }

    public void releaseDictionary(KeyDictionary dictionary) {
        synchronized (this) {
            if (--dictionary.userCount > 0) {
                return;
            }
            dictionaries.remove(dictionary.columnIndex);
        }
        dictionary.close();
    }

    /** Returns whether a dictionary that has grown by {@code deltaBytes} to {@code dictionaryBytes} may stay in use. */
    boolean recordGrowth(long dictionaryBytes, long deltaBytes) {
        spillSpace.addUsedBytes(deltaBytes);
        long limitBytes = spillSpace.getLimitBytes();
        return totalBytes.addAndGet(deltaBytes) <= limitBytes / 4 && dictionaryBytes <= limitBytes / 6;
    }
}
