package dev.cordon.ingest.label.index;

import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.entry.IndexMemory;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Passes on a dictionary's answers, and records each as {@link Postings}, of which a large search gives several.
 *
 * <p>Most reads of a text are of few keys. A small table therefore holds the entries that are known to concern all rows,
 * and a read of one of those needs neither the dictionary nor the log. Which entries it holds changes no result.
 */
final class PostingsRecorder implements Dictionary {
    private static final int MIN_FREQUENT_SLOTS = 1 << 6;

    /** The table and its counts stay in the processor's cache. */
    private static final int MAX_FREQUENT_SLOTS = 1 << 15;

    /** The table grows when the logged reads outnumber its slots by this factor. */
    private static final int READS_PER_SLOT = 4;

    private final Dictionary dictionary;
    private final IndexMemory allocator;
    private final ReadLog log;
    private final Consumer<Postings> output;
    private final int rowShift;

    /** Each slot has 0, or an entry that the log has for all rows. */
    private long[] frequentEntries = new long[MIN_FREQUENT_SLOTS];

    /** For each slot, the majority vote among its keys: 8 bits of the leading key, its last row, and its lead in rows. */
    private int[] votes = new int[MIN_FREQUENT_SLOTS];

    private long[] otherKeys = {};
    private long[] otherWords = {};
    private int[] otherIndexes = {};
    private long loggedCount;

    /** What is read before the first row concerns all rows. */
    private char row = Postings.ALL_ROWS;

    private boolean hasFailed;

    /** @param log is emptied */
    PostingsRecorder(
            Dictionary dictionary, int rowCount, IndexMemory allocator, ReadLog log, Consumer<Postings> output) {
        this.dictionary = dictionary;
        this.allocator = allocator;
        this.log = log;
        this.output = output;
        int shift = 0;
        while (rowCount >> shift >= Postings.ALL_ROWS) {
            shift++;
        }
        rowShift = shift;
        log.clear();
    }

    void selectRow(int selectedRow) {
        row = (char) (selectedRow >> rowShift);
        if (loggedCount > (long) READS_PER_SLOT * votes.length && votes.length < MAX_FREQUENT_SLOTS) {
            growTable();
        }
    }

    private void growTable() {
        long[] oldEntries = frequentEntries;
        frequentEntries = new long[Math.min(MAX_FREQUENT_SLOTS, 8 * oldEntries.length)];
        votes = new int[frequentEntries.length];
        for (long entry : oldEntries) {
            frequentEntries[getSlot(entry)] |= entry;
        }
    }

    @Override
    public void readFilterWords(long[] keys, int count, long[] words) {
        if (otherKeys.length < count) {
            otherKeys = new long[2 * count];
            otherWords = new long[otherKeys.length];
            otherIndexes = new int[otherKeys.length];
        }
        int otherCount = 0;
        // No branch depends on a key, since none could be predicted.
        for (int index = 0; index < count; index++) {
            long key = keys[index];
            long entry = frequentEntries[getSlot(key)];
            long difference = Entries.getKey(entry) ^ key;
            words[index] = -(entry - Entries.getKey(entry)) >> (Long.SIZE - 1);
            otherKeys[otherCount] = key;
            otherIndexes[otherCount] = index;
            otherCount += (int) ((difference | -difference) >>> (Long.SIZE - 1));
        }
        dictionary.readFilterWords(otherKeys, otherCount, otherWords);
        for (int index = 0; index < otherCount; index++) {
            long key = otherKeys[index];
            int flags = (Entries.getFilterMask(key) & ~otherWords[index]) == 0 ? dictionary.getFlags(key) : 0;
            words[otherIndexes[index]] = flags != 0 ? -1 : 0;
            recordRead(key | flags);
        }
    }

    @Override
    public int getFlags(long key) {
        long entry = frequentEntries[getSlot(key)];
        if (Entries.getKey(entry) != key) {
            entry = key | dictionary.getFlags(key);
            recordRead(entry);
        }
        return Entries.getFlags(entry);
    }

    private int getSlot(long entry) {
        return (int) (entry >>> Short.SIZE) & (frequentEntries.length - 1);
    }

    private void recordRead(long entry) {
        int slot = getSlot(entry);
        int tag = (int) entry >>> Byte.SIZE << 24;
        int vote = votes[slot];
        int lead = vote & 0xFF;
        char loggedRow = row;
        if (lead > 0 && (vote & 0xFF000000) != tag) {
            vote--;
        } else if (lead == 0 || (char) (vote >>> Byte.SIZE) != row) {
            vote = tag | row << Byte.SIZE | (lead + 1);
            if (lead == Postings.MAX_LISTED_ROWS) {
                frequentEntries[slot] = entry;
                loggedRow = Postings.ALL_ROWS;
                vote = 0;
            }
        }
        votes[slot] = vote;
        loggedCount++;
        if (log.addRead(entry, loggedRow)) {
            flushLog();
        }
    }

    private void flushLog() {
        if (hasFailed) {
            log.clear();
            return;
        }
        try {
            output.accept(log.writePostings(rowShift, allocator));
        } catch (IOException e) {
            hasFailed = true;
        }
    }

    /** Returns whether the postings that were given have every read. */
    boolean finishPostings() {
        flushLog();
        return !hasFailed;
    }
}
