package dev.cordon.runtime.combine;

import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.hadoop.EntryRef;
import dev.cordon.runtime.shuffle.KeyDictionary;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The keys of one table, as a subset of a {@link KeyDictionary}. Not thread-safe. */
final class SharedKeys {
    private final KeyDictionary dictionary;
    private KeyDictionary.Snapshot snapshot;
    private boolean[] present = new boolean[0];

    SharedKeys(KeyDictionary dictionary) {
        this.dictionary = dictionary;
        snapshot = dictionary.takeSnapshot();
    }

    /** Exceeds every ID of the table. */
    int getIdLimit() {
        return snapshot.size();
    }

    long getRetainedBytes() {
        return present.length;
    }

    void internColumn(EmissionColumn column, int count, int[] ids) {
        dictionary.internColumn(column, count, ids);
        snapshot = dictionary.takeSnapshot();
        if (present.length < snapshot.size()) {
            present = Arrays.copyOf(present, Math.max(snapshot.size(), present.length + present.length / 2));
        }
        boolean[] marks = present;
        for (int index = 0; index < count; index++) {
            marks[ids[index]] = true;
        }
    }

    EntryRef getKey(int id, EntryRef target) {
        return snapshot.getKey(id, target);
    }

    int[] listIds() {
        return IntStream.range(0, present.length).filter(id -> present[id]).toArray();
    }

    /** Returns the indexes of {@code ids}, the result of {@link #listIds}, in key order. */
    int[] sortIndexes(int[] ids) {
        int[] successorIndexes = new int[getIdLimit()];
        for (int index = 0; index < ids.length; index++) {
            successorIndexes[ids[index]] = index + 1;
        }
        int[] sortedIds = dictionary.getSortedIds(getIdLimit());
        int[] indexes = new int[ids.length];
        for (int rank = 0, count = 0; count < indexes.length; rank++) {
            int successor = sortedIds[rank] < successorIndexes.length ? successorIndexes[sortedIds[rank]] : 0;
            indexes[count] = successor - 1;
            count += successor == 0 ? 0 : 1;
        }
        return indexes;
    }
}
