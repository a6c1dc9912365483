package dev.cordon.ingest.label.index;

import java.util.Arrays;

/** Reads of the dictionary, each an entry and a row, which {@link #groupReads} turns into postings. */
final class ReadList {
    private static final int MIN_CAPACITY = 16;
    private static final int MAX_INSERTION_SORT_READS = 24;
    private static final int MAX_RADIX_BITS = 12;

    long[] entries = {};
    char[] rows = {};

    /** For each posting, the number of its elements of {@code rows}. */
    byte[] rowCounts = {};

    /** The number of reads, or of postings. */
    int size;

    int listedRowCount;

    void addRead(long entry, char row) {
        if (size == entries.length) {
            reserveCapacity(Math.max(MIN_CAPACITY, 2 * size));
        }
        entries[size] = entry;
        rows[size++] = row;
    }

    private void reserveCapacity(int capacity) {
        if (entries.length < capacity) {
            entries = Arrays.copyOf(entries, capacity);
            rows = Arrays.copyOf(rows, capacity);
        }
    }

    /** Leaves each entry once, ascending, and the consecutive lists of their rows. Overwrites {@code spare}. */
    void groupReads(ReadList spare) {
        int readCount = size;
        spare.reserveCapacity(entries.length);
        sortRange(0, readCount, spare);
        if (rowCounts.length < readCount) {
            rowCounts = new byte[entries.length];
        }
        size = 0;
        listedRowCount = 0;
        for (int read = 0; read < readCount; size++) {
            long entry = entries[read];
            int firstIndex = listedRowCount;
            boolean concernsAllRows = false;
            for (int previousRow = -1; read < readCount && entries[read] == entry; read++) {
                char row = rows[read];
                concernsAllRows |= row == Postings.ALL_ROWS;
                rows[listedRowCount] = row;
                listedRowCount += row == previousRow ? 0 : 1;
                previousRow = row;
            }
            if (concernsAllRows || listedRowCount - firstIndex > Postings.MAX_LISTED_ROWS) {
                listedRowCount = firstIndex;
            }
            entries[size] = entry;
            rowCounts[size] = (byte) (listedRowCount - firstIndex);
        }
    }

    /** A stable radix sort from the highest bits that differ. Entries are hashes, so few levels leave short ranges. */
    private void sortRange(int start, int end, ReadList spare) {
        if (end - start <= MAX_INSERTION_SORT_READS) {
            sortByInsertion(start, end);
            return;
        }
        long differingBits = 0;
        for (int index = start; index < end; index++) {
            differingBits |= entries[index] ^ entries[start];
        }
        if (differingBits == 0) {
            return;
        }
        int radixBits = Math.min(MAX_RADIX_BITS, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(end - start));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(differingBits) - radixBits);
        int bucketStart = start;
        for (int bucketEnd : distributeRange(start, end, shift, (1 << radixBits) - 1, spare)) {
            if (bucketEnd - bucketStart > 1) {
                sortRange(bucketStart, bucketEnd, spare);
            }
            bucketStart = bucketEnd;
        }
    }

    /** Returns the end of each bucket. */
    private int[] distributeRange(int start, int end, int shift, int mask, ReadList spare) {
        int[] nextIndexes = new int[mask + 1];
        for (int index = start; index < end; index++) {
            nextIndexes[(int) ((entries[index] ^ Long.MIN_VALUE) >>> shift) & mask]++;
        }
        for (int bucket = 0, next = start; bucket <= mask; bucket++) {
            int count = nextIndexes[bucket];
            nextIndexes[bucket] = next;
            next += count;
        }
        for (int index = start; index < end; index++) {
            int target = nextIndexes[(int) ((entries[index] ^ Long.MIN_VALUE) >>> shift) & mask]++;
            spare.entries[target] = entries[index];
            spare.rows[target] = rows[index];
        }
        System.arraycopy(spare.entries, start, entries, start, end - start);
        System.arraycopy(spare.rows, start, rows, start, end - start);
        return nextIndexes;
    }

    private void sortByInsertion(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            long entry = entries[index];
            char row = rows[index];
            int target = index;
            for (; target > start && entries[target - 1] > entry; target--) {
                entries[target] = entries[target - 1];
                rows[target] = rows[target - 1];
            }
            entries[target] = entry;
            rows[target] = row;
        }
    }
}
