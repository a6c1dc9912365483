package dev.cordon.ingest.label.index;

import dev.cordon.ingest.label.entry.IndexMemory;
import java.io.IOException;
import java.util.Arrays;

/**
 * A bounded number of reads of the dictionary, in lists by their highest bits, each of which is sorted within the
 * processor's cache.
 */
final class ReadLog {
    /** The notes of a block have about as many. The log then takes about 50 MB of heap. */
    static final int DEFAULT_MAX_READS = 15 << 18;

    private static final int LIST_BITS = 8;
    private static final int MAX_LATEST_READS = 1 << 16;

    private final int maxReads;
    private final ReadList[] lists = new ReadList[1 << LIST_BITS];
    private final ReadList latest = new ReadList();
    private final ReadList spare = new ReadList();
    private int size;

    ReadLog(int maxReads) {
        this.maxReads = maxReads;
        Arrays.setAll(lists, _ -> new ReadList());
    }

    /** Returns whether the log is full. */
    boolean addRead(long entry, char row) {
        latest.addRead(entry, row);
        if (latest.size == MAX_LATEST_READS) {
            distributeLatest();
        }
        return ++size == maxReads;
    }

    /** In one loop, the lists' ends stay in the cache. Between the steps of a search they would not. */
    private void distributeLatest() {
        for (int index = 0; index < latest.size; index++) {
            long entry = latest.entries[index];
            lists[(int) ((entry ^ Long.MIN_VALUE) >>> (Long.SIZE - LIST_BITS))].addRead(entry, latest.rows[index]);
        }
        latest.size = 0;
    }

    void clear() {
        for (ReadList list : lists) {
            list.size = 0;
        }
        latest.size = 0;
        size = 0;
    }

    /** Empties the log, also when it fails. */
    Postings writePostings(int rowShift, IndexMemory allocator) throws IOException {
        try {
            distributeLatest();
            for (ReadList list : lists) {
                list.groupReads(spare);
            }
            return Postings.writeLists(lists, rowShift, allocator);
        } finally {
            clear();
        }
    }
}
