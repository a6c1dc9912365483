package dev.cordon.ingest.label;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one search of a column has read from the dictionary: the sorted keys, each with the flags that it had, and with
 * its location. A location is a row's index if one row has read the key. Otherwise it is negative, and has a bit for each
 * 31st of the rows.
 */
final class Postings {
    private static final int GROUP_COUNT = Integer.SIZE - 1;
    private static final int NO_ROWS = Integer.MIN_VALUE;
    private static final int ALL_ROWS = -1;
    private static final int BINARY_SEARCH_COST = 16;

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
    void findOutdated(Dictionary dictionary, @Nullable List<long[]> changedKeys, IntConsumer indexes) {
        if (changedKeys == null
                || changedKeys.stream().mapToLong(keys -> keys.length).sum() * BINARY_SEARCH_COST > size) {
            for (int index = 0; index < size; index++) {
                checkPosting(index, dictionary, indexes);
            }
            return;
        }
        for (long[] keys : changedKeys) {
            for (long key : keys) {
                checkPosting(findIndex(key), dictionary, indexes);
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
        int groupSize = Math.ceilDiv(rowCount, GROUP_COUNT);
        for (int group = 0; location < 0 && group * groupSize < rowCount; group++) {
            if ((location >> group & 1) != 0) {
                rows.set(group * groupSize, Math.min(rowCount, (group + 1) * groupSize));
            }
        }
        memory.setAtIndex(JAVA_INT, 2L * size + index, NO_ROWS);
    }

    private int getLocation(int index) {
        return memory.getAtIndex(JAVA_INT, 2L * size + index);
    }

    void erase() {
        memory.fill((byte) 0);
    }

    /** Passes on a dictionary's answers and records them. It repeats its first answer for a key. */
    static final class Recorder implements Dictionary {
        private final Dictionary dictionary;
        private final int groupSize;
        private long[] entries = new long[1 << 8];
        private int[] locations = new int[entries.length];
        private int size;
        /** What is read before the first row concerns all rows. */
        private int location = ALL_ROWS;

        Recorder(Dictionary dictionary, int rowCount) {
            this.dictionary = dictionary;
            groupSize = Math.max(1, Math.ceilDiv(rowCount, GROUP_COUNT));
        }

        void selectRow(int row) {
            location = row;
        }

        @Override
        public int getFlags(long key) {
            int slot = findSlot(key);
            if (entries[slot] == 0) {
                int flags = dictionary.getFlags(key);
                entries[slot] = key | flags;
                locations[slot] = location;
                if (++size > entries.length / 2) {
                    growTable();
                }
                return flags;
            }
            if (locations[slot] != location) {
                locations[slot] = convertToGroups(locations[slot]) | convertToGroups(location);
            }
            return Entries.getFlags(entries[slot]);
        }

        private int convertToGroups(int rows) {
            return rows < 0 ? rows : NO_ROWS | 1 << (rows / groupSize);
        }

        private int findSlot(long key) {
            int slot = (int) (key >>> Byte.SIZE) & (entries.length - 1);
            while (entries[slot] != 0 && Entries.getKey(entries[slot]) != key) {
                slot = (slot + 1) & (entries.length - 1);
            }
            return slot;
        }

        private void growTable() {
            long[] oldEntries = entries;
            int[] oldLocations = locations;
            entries = new long[4 * oldEntries.length];
            locations = new int[entries.length];
            for (int index = 0; index < oldEntries.length; index++) {
                if (oldEntries[index] != 0) {
                    int slot = findSlot(Entries.getKey(oldEntries[index]));
                    entries[slot] = oldEntries[index];
                    locations[slot] = oldLocations[index];
                }
            }
        }

        Postings writePostings(IndexMemory allocator) throws IOException {
            long[] sorted = new long[size];
            int count = 0;
            for (long entry : entries) {
                if (entry != 0) {
                    sorted[count++] = entry;
                }
            }
            Arrays.sort(sorted, 0, count);
            MemorySegment memory = allocator.allocate((long) count * (Long.BYTES + Integer.BYTES));
            for (int index = 0; index < count; index++) {
                memory.setAtIndex(JAVA_LONG, index, sorted[index]);
                memory.setAtIndex(JAVA_INT, 2L * count + index, locations[findSlot(Entries.getKey(sorted[index]))]);
            }
            return new Postings(memory, count);
        }
    }
}
