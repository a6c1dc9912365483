package dev.cordon.ingest.label.dictionary;

import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.entry.FilteredEntryTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The union of dictionary segments. Nearly every probe is for a short entry, and those are few, so they have a table
 * of their own that stays in the processor's cache. One thread may add entries while others search.
 */
public final class DictionaryIndex implements Dictionary {
    private final FilteredEntryTable shortEntries;
    private final FilteredEntryTable longEntries;

    public DictionaryIndex(Path directory) throws IOException {
        this(new FilteredEntryTable(directory), new FilteredEntryTable(directory));
    }

    private DictionaryIndex(FilteredEntryTable shortEntries, FilteredEntryTable longEntries) {
        this.shortEntries = shortEntries;
        this.longEntries = longEntries;
    }

    /**
     * Returns the index that holds the old and new entries. The file of a table that they outgrow is released.
     *
     * @param rangeCount the entries are one of this many consecutive ranges of a sorted list. The tables are sized for
     *     all of them, since one range would otherwise collide in a small part of the slots.
     */
    public DictionaryIndex addEntries(long[] entries, int rangeCount) throws IOException {
        long[] shortOnes = new long[entries.length];
        long[] longOnes = new long[entries.length];
        int shortCount = 0;
        int longCount = 0;
        for (long entry : entries) {
            shortOnes[shortCount] = entry;
            longOnes[longCount] = entry;
            int increment = Entries.getShortKeyBit(entry);
            shortCount += increment;
            longCount += 1 - increment;
        }
        FilteredEntryTable shortTable = shortEntries.addEntries(Arrays.copyOf(shortOnes, shortCount), rangeCount);
        FilteredEntryTable longTable;
        try {
            longTable = longEntries.addEntries(Arrays.copyOf(longOnes, longCount), rangeCount);
        } catch (IOException | RuntimeException | Error e) {
            releaseIfReplaced(shortTable, shortEntries);
            throw e;
        }
        DictionaryIndex extended = new DictionaryIndex(shortTable, longTable);
        releaseIfReplaced(shortEntries, shortTable);
        releaseIfReplaced(longEntries, longTable);
        return extended;
    }

    private static void releaseIfReplaced(FilteredEntryTable table, FilteredEntryTable keptTable) {
        if (!table.equals(keptTable)) {
            table.releaseFile();
        }
    }

    /** As {@link FilteredEntryTable#releaseFile}. */
    public void releaseFiles() {
        shortEntries.releaseFile();
        longEntries.releaseFile();
    }

    @Override
    public void readFilterWords(long[] keys, int count, long[] words) {
        long[][] filters = {longEntries.filter, shortEntries.filter};
        int longShift = longEntries.filterShift;
        int shiftDifference = shortEntries.filterShift - longShift;
        // With few instructions and no branch for each load, the processor keeps many cache misses in flight.
        for (int index = 0; index < count; index++) {
            int table = Entries.getShortKeyBit(keys[index]);
            words[index] = filters[table][(int) (keys[index] >>> (longShift + (shiftDifference & -table)))];
        }
    }

    @Override
    public int getFlags(long key) {
        return (Entries.getShortKeyBit(key) != 0 ? shortEntries : longEntries).getFlags(key);
    }
}
