package dev.cordon.ingest.label;

import static java.lang.foreign.ValueLayout.JAVA_CHAR;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one search of a column has read from the dictionary: the sorted keys, each with the flags that it had and the rows
 * that read it.
 *
 * <pre>
 * postings = i64 entry (key and flags) for each, i32 location for each, lists
 * location = the index of the only row; or the complement of a list's index in u16
 * list     = u16 (count &lt;&lt; 5 | shift), then count times u16 (row &gt;&gt; shift)
 * </pre>
 */
final class Postings {
    /** A key of more rows has its ranges of rows listed, which are as many at most. */
    private static final int MAX_LISTED_ROWS = Long.SIZE;

    private static final int SHIFT_BITS = 5;
    private static final int NO_ROWS = Integer.MIN_VALUE;
    private static final int ALL_ROWS = -1;
    private static final int BINARY_SEARCH_COST = 32;

    private final MemorySegment memory;
    private final int size;

    private Postings(MemorySegment memory, int size) {
        this.memory = memory;
        this.size = size;
    }

    /**
     * Gives the index of each posting whose key has other flags now.
     *
     * @param changedKeys all keys that can have, or null if any can
     */
    void findOutdated(Dictionary dictionary, @Nullable ChangedKeys changedKeys, IntConsumer indexes) {
        if (changedKeys != null && changedKeys.keys.length < size / BINARY_SEARCH_COST) {
            for (long key : changedKeys.keys) {
                checkPosting(findIndex(key), dictionary, indexes);
            }
            return;
        }
        for (int index = 0; index < size; index++) {
            if (changedKeys == null || changedKeys.mayContain(memory.getAtIndex(JAVA_LONG, index))) {
                checkPosting(index, dictionary, indexes);
            }
        }
    }

    private void checkPosting(int index, Dictionary dictionary, IntConsumer indexes) {
        long entry = memory.getAtIndex(JAVA_LONG, index);
        if (dictionary.getFlags(Entries.getKey(entry)) != Entries.getFlags(entry) && getLocation(index) != NO_ROWS) {
            indexes.accept(index);
        }
    }

    /** The index of the posting of {@code key} if there is one, and otherwise of a neighbor. */
    private int findIndex(long key) {
        int low = 0;
        for (int high = size - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Entries.getKey(memory.getAtIndex(JAVA_LONG, middle)) >> Byte.SIZE < key >> Byte.SIZE) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        // A short and a long key may have the same hash.
        return low + 1 < size && Entries.getKey(memory.getAtIndex(JAVA_LONG, low + 1)) == key ? low + 1 : low;
    }

    /** Adds the rows of a posting to {@code rows}, and removes them from the posting. */
    void takeRows(int index, int rowCount, BitSet rows) {
        int location = getLocation(index);
        if (location >= 0) {
            rows.set(location);
        }
        long listIndex = 6L * size + ~location;
        int header = location < 0 ? memory.getAtIndex(JAVA_CHAR, listIndex) : 0;
        int shift = header & ((1 << SHIFT_BITS) - 1);
        for (int element = 1; element <= header >> SHIFT_BITS; element++) {
            int firstRow = memory.getAtIndex(JAVA_CHAR, listIndex + element) << shift;
            if (firstRow < rowCount) {
                rows.set(firstRow, Math.min(rowCount, firstRow + (1 << shift)));
            }
        }
        memory.setAtIndex(JAVA_INT, 2L * size + index, NO_ROWS);
    }

    private int getLocation(int index) {
        return memory.getAtIndex(JAVA_INT, 2L * size + index);
    }

    /** No method may be called afterwards. */
    void erase(IndexMemory allocator) {
        allocator.release(memory);
    }

    /** Passes on a dictionary's answers and records them. It repeats its first answer for a key. */
    static final class Recorder implements Dictionary {
        /** The longs of a slot: the entry; a bit for each range of rows; and the row count with the last node's index. */
        private static final int SLOT_LONGS = 3;

        private final Dictionary dictionary;
        private final int rowShift;
        private final int rangeShift;
        private long[] slots = new long[SLOT_LONGS << 8];
        private int slotMask = (1 << 8) - 1;
        private int size;
        /** Linked lists. A node has a row in its upper half, and the previous node's index in its lower. */
        private long[] nodes = new long[1 << 8];

        private int nodeCount;
        /** What is read before the first row concerns all rows. */
        private int row = ALL_ROWS;

        Recorder(Dictionary dictionary, int rowCount) {
            this.dictionary = dictionary;
            int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rowCount);
            rowShift = Math.max(0, rowBits - Character.SIZE);
            rangeShift = Math.max(0, rowBits - Integer.numberOfTrailingZeros(MAX_LISTED_ROWS));
        }

        void selectRow(int selectedRow) {
            row = selectedRow;
        }

        @Override
        public int getFlags(long key) {
            int slot = findSlot(key);
            if (slots[slot] == 0) {
                if (++size > slotMask / 2) {
                    growTable();
                    slot = findSlot(key);
                }
                slots[slot] = key | dictionary.getFlags(key);
            }
            int rowCount = getRowCount(slot);
            if (row == ALL_ROWS) {
                slots[slot + 1] = -1;
                slots[slot + 2] = (MAX_LISTED_ROWS + 1L) << Integer.SIZE;
            } else {
                slots[slot + 1] |= 1L << (row >> rangeShift);
                if (rowCount <= MAX_LISTED_ROWS && (rowCount == 0 || getRow((int) slots[slot + 2]) != row)) {
                    if (nodeCount == nodes.length) {
                        nodes = Arrays.copyOf(nodes, 2 * nodeCount);
                    }
                    nodes[nodeCount] = (long) row << Integer.SIZE | (int) slots[slot + 2];
                    slots[slot + 2] = (rowCount + 1L) << Integer.SIZE | nodeCount++;
                }
            }
            return Entries.getFlags(slots[slot]);
        }

        private int getRowCount(int slot) {
            return (int) (slots[slot + 2] >> Integer.SIZE);
        }

        private int getRow(int node) {
            return (int) (nodes[node] >> Integer.SIZE);
        }

        private int findSlot(long key) {
            int index = (int) (key >>> Byte.SIZE) & slotMask;
            while (slots[SLOT_LONGS * index] != 0 && Entries.getKey(slots[SLOT_LONGS * index]) != key) {
                index = (index + 1) & slotMask;
            }
            return SLOT_LONGS * index;
        }

        private void growTable() {
            long[] old = slots;
            slots = new long[2 * old.length];
            slotMask = 2 * slotMask + 1;
            for (int slot = 0; slot < old.length; slot += SLOT_LONGS) {
                if (old[slot] != 0) {
                    System.arraycopy(old, slot, slots, findSlot(Entries.getKey(old[slot])), SLOT_LONGS);
                }
            }
        }

        private int countListElements(int slot) {
            return getRowCount(slot) > MAX_LISTED_ROWS ? Long.bitCount(slots[slot + 1]) : getRowCount(slot);
        }

        Postings writePostings(IndexMemory allocator) throws IOException {
            long[] sorted = new long[size];
            int count = 0;
            long listLength = 0;
            for (int slot = 0; slot < slots.length; slot += SLOT_LONGS) {
                if (slots[slot] != 0) {
                    sorted[count++] = slots[slot];
                    listLength += getRowCount(slot) == 1 ? 0 : 1 + countListElements(slot);
                }
            }
            Arrays.sort(sorted, 0, count);
            MemorySegment memory = allocator.allocate((6L * count + listLength) * Character.BYTES);
            MemorySegment lists = memory.asSlice(6L * count * Character.BYTES);
            for (int index = 0, listIndex = 0; index < count; index++) {
                int slot = findSlot(Entries.getKey(sorted[index]));
                boolean hasList = getRowCount(slot) > 1;
                memory.setAtIndex(JAVA_LONG, index, sorted[index]);
                memory.setAtIndex(JAVA_INT, 2L * count + index, hasList ? ~listIndex : getRow((int) slots[slot + 2]));
                listIndex = hasList ? writeList(slot, lists, listIndex) : listIndex;
            }
            return new Postings(memory, count);
        }

        /** Returns the index after the list. */
        private int writeList(int slot, MemorySegment lists, int listIndex) {
            boolean hasRanges = getRowCount(slot) > MAX_LISTED_ROWS;
            int count = countListElements(slot);
            lists.setAtIndex(JAVA_CHAR, listIndex, (char) (count << SHIFT_BITS | (hasRanges ? rangeShift : rowShift)));
            long ranges = slots[slot + 1];
            int node = (int) slots[slot + 2];
            for (int element = 1; element <= count; element++) {
                int value = hasRanges ? Long.numberOfTrailingZeros(ranges) : getRow(node) >> rowShift;
                lists.setAtIndex(JAVA_CHAR, (long) listIndex + element, (char) value);
                ranges &= ranges - 1;
                node = hasRanges ? 0 : (int) nodes[node];
            }
            return listIndex + count + 1;
        }
    }
}
