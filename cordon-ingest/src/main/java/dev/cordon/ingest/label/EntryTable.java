package dev.cordon.ingest.label;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A set of nonzero hashes: an open-addressing table in a memory-mapped file, so it need not fit in memory, behind a
 * Bloom filter on the heap. The file is unlinked at once, so a restart leaves nothing.
 */
final class EntryTable {
    private static final int MIN_SLOT_BITS = 16;
    /** The filter has one word for every 8 slots, so 11 to 21 bits for each entry, up to a 16th of the heap. */
    private static final int SLOTS_PER_FILTER_WORD = 8;

    private static final long MAX_FILTER_WORDS =
            Math.min(1 << 30, Long.highestOneBit(Runtime.getRuntime().maxMemory() / 16 / Long.BYTES));

    private final Path directory;
    private final MemorySegment slots;
    private final long[] filter;
    private final int filterShift;
    private final int slotBits;
    private final long slotMask;
    private long size;

    EntryTable(Path directory) throws IOException {
        this(directory, MIN_SLOT_BITS);
    }

    private EntryTable(Path directory, int slotBits) throws IOException {
        this.directory = directory;
        this.slotBits = slotBits;
        slotMask = (1L << slotBits) - 1;
        filter = new long[(int) Math.min(MAX_FILTER_WORDS, (1L << slotBits) / SLOTS_PER_FILTER_WORD)];
        filterShift = Long.SIZE - Integer.numberOfTrailingZeros(filter.length);
        try (FileChannel channel = openTemporaryFile(directory)) {
            long slotBytes = (long) Long.BYTES << slotBits;
            slots = channel.map(FileChannel.MapMode.READ_WRITE, 0, slotBytes, Arena.ofAuto());
        }
    }

    static FileChannel openTemporaryFile(Path directory) throws IOException {
        return FileChannel.open(
                Files.createTempFile(Files.createDirectories(directory), "dictionary", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Returns the table that holds the old and new entries, at most 3/4 full: this one, or a larger one. */
    EntryTable addEntries(long[] entries, int rangeCount) throws IOException {
        int bits = slotBits;
        while (Math.max(size + entries.length, (long) entries.length * rangeCount) > 3L << (bits - 2)) {
            bits++;
        }
        EntryTable target = this;
        if (bits > slotBits) {
            target = new EntryTable(directory, bits);
            for (long slot = 0; slot <= slotMask; slot++) {
                target.addEntry(slots.getAtIndex(JAVA_LONG, slot));
            }
        }
        for (long entry : entries) {
            target.addEntry(entry);
        }
        return target;
    }

    /** As {@link Dictionary#probeFilter}. */
    int probeFilter(long entry) {
        return Long.numberOfTrailingZeros(getFilterMask(entry) & ~filter[(int) (entry >>> filterShift)]) / Long.SIZE;
    }

    boolean containsEntry(long entry) {
        return probeFilter(entry) != 0 && slots.getAtIndex(JAVA_LONG, findSlot(entry)) == entry;
    }

    private void addEntry(long entry) {
        if (entry == 0) {
            return;
        }
        long slot = findSlot(entry);
        if (slots.getAtIndex(JAVA_LONG, slot) == 0) {
            slots.setAtIndex(JAVA_LONG, slot, entry);
            filter[(int) (entry >>> filterShift)] |= getFilterMask(entry);
            size++;
        }
    }

    /** The slot that holds {@code entry}, or else the empty one that would. */
    private long findSlot(long entry) {
        for (long slot = getHomeSlot(entry); ; slot = (slot + 1) & slotMask) {
            long stored = slots.getAtIndex(JAVA_LONG, slot);
            if (stored == entry || stored == 0) {
                return slot;
            }
        }
    }

    /** The high bits, so that a sorted segment is inserted in one sweep over the file. */
    private long getHomeSlot(long entry) {
        return entry >>> (Long.SIZE - slotBits);
    }

    private static long getFilterMask(long entry) {
        return 1L << (entry >>> 2) | 1L << (entry >>> 8) | 1L << (entry >>> 14);
    }
}
