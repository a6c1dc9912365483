package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.SharedSymbols;
import dev.cordon.runtime.StorageException;
import dev.cordon.runtime.hadoop.EntryKind;
import dev.cordon.runtime.hadoop.EntryRef;
import dev.cordon.runtime.hadoop.EntryTable;
import dev.cordon.runtime.hadoop.IdSorter;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * IDs for the text keys of the running jobs that group by one column. A block's fields are hashed once for all of them,
 * the keys are stored and sorted once, and each job keeps only its states, in arrays by ID. Thread-safe.
 */
public final class KeyDictionary {
    final int columnIndex;
    /** Guarded by the owner. */
    int userCount;

    private final KeyDictionaries owner;
    private final EntryTable keys = new EntryTable(EntryKind.TEXT);
    private int[] sortedIds = new int[0];
    private long retainedBytes;
    private boolean closed;
    /** An error, such as an exhausted heap, may have left the table unable to take keys. Its old keys stay valid. */
    private boolean failed;

    private volatile boolean full;

    /** The keys with IDs below {@code size}. Later keys never overwrite them, so reading needs no lock. */
    public record Snapshot(int size, byte[] bytes, int[] offsets) {
        public EntryRef getKey(int id, EntryRef target) {
            return target.setBytes(bytes, offsets[id], offsets[id + 1] - offsets[id]);
        }
    }

    KeyDictionary(KeyDictionaries owner, int columnIndex) {
        this.owner = owner;
        this.columnIndex = columnIndex;
    }

    /** A full dictionary still takes keys, but its users must release it after their current batches. */
    public boolean isFull() {
        return full;
    }

    /** Stores the IDs of the column's first {@code count} entries in {@code ids}. */
    public void internColumn(EmissionColumn column, int count, int[] ids) {
        Map.Entry<SharedSymbols, Integer> shared = column.findSharedSymbols();
        int[] sharedIds = shared == null ? new int[0] : shared.getKey().getIds(this, this::internSymbols);
        int firstSymbol = shared == null ? 0 : shared.getValue();
        long[] entries = column.getEntries();
        int otherCount = 0;
        for (int index = 0; index < count; index++) {
            int sharedIndex = (int) entries[index] - firstSymbol;
            if (sharedIndex >= 0 && sharedIndex < sharedIds.length) {
                ids[index] = sharedIds[sharedIndex];
            } else {
                ids[index] = -1;
                otherCount++;
            }
        }
        if (otherCount > 0) {
            internOtherEntries(column, otherCount, ids);
        }
    }

    public synchronized Snapshot takeSnapshot() {
        return new Snapshot(keys.getSize(), keys.getSymbolBytes(), keys.getSymbolOffsets());
    }

    /** Returns the IDs below {@code minSize}, and possibly later ones, in key order. Callers must not modify it. */
    public synchronized int[] getSortedIds(int minSize) {
        if (sortedIds.length < minSize) {
            int[] ids = IntStream.range(0, keys.getSize()).toArray();
            IdSorter.sortNaturally(keys, EntryKind.TEXT, ids);
            sortedIds = ids;
        }
        return sortedIds;
    }

    /** Leaves the budget. An add that races with the closing of its buffer may still use the dictionary. */
    synchronized void close() {
        closed = true;
        owner.recordGrowth(0, -retainedBytes);
    }

    /** Fills the {@code otherCount} negative elements at the start of {@code ids}. */
    private void internOtherEntries(EmissionColumn column, int otherCount, int[] ids) {
        long[] entries = new long[otherCount];
        int[] indexes = new int[otherCount];
        for (int index = 0, other = 0; other < otherCount; index++) {
            entries[other] = column.getEntries()[index];
            indexes[other] = index;
            other += ids[index] < 0 ? 1 : 0;
        }
        int[] otherIds = internEntries(column, entries);
        for (int other = 0; other < otherCount; other++) {
            ids[indexes[other]] = otherIds[other];
        }
    }

    private int[] internSymbols(EmissionColumn column) {
        return internEntries(
                column, LongStream.range(0, column.getSymbolCount()).toArray());
    }

    private synchronized int[] internEntries(EmissionColumn column, long[] entries) {
        int[] ids = new int[entries.length];
        if (failed) {
            throw StorageException.forCorruption("The key dictionary lost keys to an earlier error");
        }
        try {
            keys.internEntries(column, entries, entries.length, ids, 0);
        } catch (RuntimeException | Error e) {
            failed = true;
            full = true;
            throw e;
        }
        long newBytes = keys.getRetainedBytes() + (long) Integer.BYTES * keys.getSize();
        if (!closed && !owner.recordGrowth(newBytes, newBytes - retainedBytes)) {
            full = true;
        }
        retainedBytes = newBytes;
        return ids;
    }
}
