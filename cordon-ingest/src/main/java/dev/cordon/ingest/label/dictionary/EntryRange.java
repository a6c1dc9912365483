package dev.cordon.ingest.label.dictionary;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** The entries from {@code first} to {@code last}, inclusive. */
public record EntryRange(long first, long last) {
    /** An entry's index in a segment of n hashes has a standard deviation of at most half the square root of n. */
    private static final double MARGIN_DEVIATIONS = 4;

    /** Reads a part of an encoded {@link DictionarySegment}. */
    public interface ByteRangeReader {
        /** Empty if the bytes cannot be read in this way. */
        Optional<ByteBuffer> tryReadBytes(long offset, int length);
    }

    /** One of {@code rangeCount} consecutive ranges of equal width, which hold all entries. */
    public static EntryRange create(int rangeIndex, int rangeCount) {
        long width = Long.divideUnsigned(-1L, rangeCount);
        long first = Long.MIN_VALUE + width * rangeIndex;
        return new EntryRange(first, rangeIndex == rangeCount - 1 ? Long.MAX_VALUE : first + width - 1);
    }

    /** The part of {@code segment} within this range. */
    public DictionarySegment selectEntries(DictionarySegment segment) {
        long[] entries = segment.entries();
        int start = countEntries(entries, first, false);
        int end = countEntries(entries, last, true);
        int[] counts = segment.referenceCounts();
        return new DictionarySegment(
                Arrays.copyOfRange(entries, start, end),
                counts.length == 0 ? counts : Arrays.copyOfRange(counts, start, end));
    }

    /** The number of the sorted {@code entries} that are below {@code bound}, or if {@code includesBound} not above it. */
    private static int countEntries(long[] entries, long bound, boolean includesBound) {
        int low = 0;
        for (int high = entries.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (entries[middle] < bound || (includesBound && entries[middle] == bound)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Reads this range's entries of a segment without reference counts, from where uniform hashes would have them. The read
     * for the first range also checks the segment's header.
     *
     * @return empty if they are not all there, or are most of the segment. The caller then reads all of it.
     */
    public Optional<long[]> tryReadEntries(long segmentBytes, ByteRangeReader reader) throws IOException {
        int entryCount = DictionarySegment.computeEntryCount(segmentBytes);
        double margin = MARGIN_DEVIATIONS * Math.sqrt(entryCount) / 2 + 1;
        int start = (int) Math.max(0, computeFraction(first) * entryCount - margin);
        int end = (int) Math.min(entryCount, computeFraction(last) * entryCount + margin + 1);
        if (end - start >= entryCount / 2) {
            return Optional.empty();
        }
        long offset = start == 0 ? 0 : DictionarySegment.HEADER_BYTES + (long) start * Long.BYTES;
        Optional<ByteBuffer> bytes =
                reader.tryReadBytes(offset, (int) (DictionarySegment.HEADER_BYTES + (long) end * Long.BYTES - offset));
        if (bytes.isEmpty()) {
            return Optional.empty();
        }
        ByteBuffer content = bytes.get().slice();
        if (start == 0 && DictionarySegment.readHeader(content) != entryCount) {
            return Optional.empty();
        }
        long[] entries = new long[end - start];
        content.asLongBuffer().get(entries);
        return (start == 0 || entries[0] < first) && (end == entryCount || entries[entries.length - 1] > last)
                ? Optional.of(selectEntries(new DictionarySegment(entries)).entries())
                : Optional.empty();
    }

    private static double computeFraction(long entry) {
        return 0.5 + entry / 0x1p64;
    }
}
