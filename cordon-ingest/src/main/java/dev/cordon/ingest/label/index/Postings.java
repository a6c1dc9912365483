package dev.cordon.ingest.label.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.entry.ChangedKeys;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.entry.IndexMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What a search of a column, or a part of one, has read from the dictionary: the sorted keys, each with the flags that it had
 * and the rows that read it.
 *
 * <pre>
 * postings = i64 entry (key and flags) for each, i32 index of the first row of every 64th, u16 (row &gt;&gt; rowShift) for
 *            each listed row, u8 count of listed rows for each
 * </pre>
 *
 * A posting that lists no row concerns all rows. The highest bit of its count is set once its rows are taken.
 */
final class Postings {
    /** A key of more rows concerns all rows. */
    static final int MAX_LISTED_ROWS = 64;

    /** No row has this number. */
    static final char ALL_ROWS = Character.MAX_VALUE;

    private static final int POSTINGS_PER_OFFSET = 64;
    private static final int TAKEN_BIT = 1 << 7;
    private static final int BINARY_SEARCH_COST = 32;

    private final MemorySegment memory;
    private final int size;
    private final int rowShift;
    private final long rowsOffset;
    private final long countsOffset;

    private Postings(IndexMemory allocator, int size, int listedRowCount, int rowShift) throws IOException {
        this.size = size;
        this.rowShift = rowShift;
        rowsOffset = (long) size * Long.BYTES + (long) Math.ceilDiv(size, POSTINGS_PER_OFFSET) * Integer.BYTES;
        countsOffset = rowsOffset + (long) listedRowCount * Character.BYTES;
        memory = allocator.allocate(countsOffset + size);
    }

    /** @param lists {@linkplain ReadList#groupReads grouped}, and in the order of their entries */
    static Postings writeLists(ReadList[] lists, int rowShift, IndexMemory allocator) throws IOException {
        int size = 0;
        int listedRowCount = 0;
        for (ReadList list : lists) {
            size += list.size;
            listedRowCount += list.listedRowCount;
        }
        Postings postings = new Postings(allocator, size, listedRowCount, rowShift);
        MemorySegment memory = postings.memory;
        long index = 0;
        int rowIndex = 0;
        for (ReadList list : lists) {
            if (list.size == 0) {
                continue;
            }
            long rowOffset = postings.rowsOffset + (long) rowIndex * Character.BYTES;
            MemorySegment.copy(list.entries, 0, memory, JAVA_LONG, index * Long.BYTES, list.size);
            MemorySegment.copy(list.rows, 0, memory, JAVA_CHAR, rowOffset, list.listedRowCount);
            MemorySegment.copy(list.rowCounts, 0, memory, JAVA_BYTE, postings.countsOffset + index, list.size);
            for (int element = 0; element < list.size; element++, index++) {
                if (index % POSTINGS_PER_OFFSET == 0) {
                    memory.setAtIndex(JAVA_INT, 2L * size + index / POSTINGS_PER_OFFSET, rowIndex);
                }
                rowIndex += list.rowCounts[element];
            }
        }
        return postings;
    }

    /**
     * Gives the index of each posting whose key has other flags now.
     *
     * @param changedKeys all keys that can have, or null if any can
     */
    void findOutdated(Dictionary dictionary, @Nullable ChangedKeys changedKeys, IntConsumer indexes) {
        if (changedKeys != null && changedKeys.keys.length < size / BINARY_SEARCH_COST) {
            for (long key : changedKeys.keys) {
                // A short and a long key may have the same hash, and a key whose flags changed during the search has
                // two.
                long hash = key >> Byte.SIZE;
                for (int index = findFirstIndex(hash); index < size && getEntry(index) >> Byte.SIZE == hash; index++) {
                    checkPosting(index, dictionary, indexes);
                }
            }
            return;
        }
        for (int index = 0; index < size; index++) {
            if (changedKeys == null || changedKeys.mayContain(getEntry(index))) {
                checkPosting(index, dictionary, indexes);
            }
        }
    }

    private void checkPosting(int index, Dictionary dictionary, IntConsumer indexes) {
        long entry = getEntry(index);
        if (dictionary.getFlags(Entries.getKey(entry)) != Entries.getFlags(entry)
                && (memory.get(JAVA_BYTE, countsOffset + index) & TAKEN_BIT) == 0) {
            indexes.accept(index);
        }
    }

    /** The index of the first posting whose hash is at least {@code hash}. */
    private int findFirstIndex(long hash) {
        int low = 0;
        for (int high = size; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getEntry(middle) >> Byte.SIZE < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Adds the rows of a posting to {@code rows}, and removes them from the posting. */
    void takeRows(int index, int rowCount, BitSet rows) {
        int count = getListedCount(index);
        if (count == 0) {
            rows.set(0, rowCount);
        }
        long firstIndex = memory.getAtIndex(JAVA_INT, 2L * size + index / POSTINGS_PER_OFFSET);
        for (int earlier = index - index % POSTINGS_PER_OFFSET; earlier < index; earlier++) {
            firstIndex += getListedCount(earlier);
        }
        for (long element = firstIndex; element < firstIndex + count; element++) {
            int firstRow = memory.get(JAVA_CHAR, rowsOffset + element * Character.BYTES) << rowShift;
            rows.set(firstRow, Math.min(rowCount, firstRow + (1 << rowShift)));
        }
        memory.set(JAVA_BYTE, countsOffset + index, (byte) (count | TAKEN_BIT));
    }

    private long getEntry(int index) {
        return memory.getAtIndex(JAVA_LONG, index);
    }

    private int getListedCount(int index) {
        return memory.get(JAVA_BYTE, countsOffset + index) & (TAKEN_BIT - 1);
    }

    /** No method may be called afterwards. */
    void erase(IndexMemory allocator) {
        allocator.release(memory);
    }
}
