package dev.cordon.ingest.label.entry;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A set of {@link Entries}, one for each key: an open-addressing table behind a Bloom filter on the heap. A large table is in a
 * memory-mapped file, so it need not fit in memory. The file is unlinked at once, so a restart leaves nothing.
 */
public final class FilteredEntryTable {
    private static final int MIN_SLOT_BITS = 16;
    private static final long MAX_HEAP_SLOT_BYTES = 4 << 20;
    /** The filter has one word for every 4 slots, so 21 to 43 bits for each entry, up to a 16th of the heap. */
    private static final int SLOTS_PER_FILTER_WORD = 8;

    private static final long MAX_FILTER_WORDS =
            Math.min(1 << 30, Long.highestOneBit(Runtime.getRuntime().maxMemory() / 16 / Long.BYTES));

    /** A key's word has the index {@code key >>> filterShift}. */
    public final long[] filter;

    public final int filterShift;

    private final Path directory;
    private final @Nullable Arena arena;
    private final MemorySegment slots;
    private final int slotBits;
    private final long slotMask;
    private long size;

    public FilteredEntryTable(Path directory) throws IOException {
        this(directory, MIN_SLOT_BITS);
    }

    @SuppressWarnings("MustBeClosedChecker") // releaseFile closes the arena.
    private FilteredEntryTable(Path directory, int slotBits) throws IOException {
        this.directory = directory;
        this.slotBits = slotBits;
        slotMask = (1L << slotBits) - 1;
        filter = new long[(int) Math.min(MAX_FILTER_WORDS, (1L << slotBits) / SLOTS_PER_FILTER_WORD)];
        filterShift = Long.SIZE - Integer.numberOfTrailingZeros(filter.length);
        long slotBytes = (long) Long.BYTES << slotBits;
        arena = slotBytes <= MAX_HEAP_SLOT_BYTES ? null : Arena.ofShared();
        slots = arena == null ? MemorySegment.ofArray(new long[1 << slotBits]) : mapSlots(directory, slotBytes, arena);
    }

    /** Frees the file, if there is one. A lookup that needs it then throws {@link IllegalStateException}, also a concurrent one. */
    public void releaseFile() {
        if (arena != null && arena.scope().isAlive()) {
            arena.close();
        }
    }

    /** Writes every byte first, since on a full disk a store into a sparse mapping ends the process. */
    static MemorySegment mapSlots(Path directory, long slotBytes, Arena arena) throws IOException {
        try (FileChannel channel = openTemporaryFile(directory)) {
            byte[] zeros = new byte[1 << 20];
            while (channel.size() < slotBytes) {
                channel.write(ByteBuffer.wrap(zeros));
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, slotBytes, arena);
        }
    }

    /** The file is unlinked at once. */
    public static FileChannel openTemporaryFile(Path directory) throws IOException {
        return FileChannel.open(
                Files.createTempFile(Files.createDirectories(directory), "dictionary", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    /** Returns the table that holds the old and new entries, at most 3/4 full: this one, or a larger one. */
    public FilteredEntryTable addEntries(long[] entries, int rangeCount) throws IOException {
        int bits = slotBits;
        while (Math.max(size + entries.length, (long) entries.length * rangeCount) > 3L << (bits - 2)) {
            bits++;
        }
        FilteredEntryTable target = this;
        if (bits > slotBits) {
            target = new FilteredEntryTable(directory, bits);
            for (long slot = 0; slot <= slotMask; slot++) {
                target.addEntry(slots.getAtIndex(JAVA_LONG, slot));
            }
        }
        for (long entry : entries) {
            target.addEntry(entry);
        }
        return target;
    }

    /** As {@link dev.cordon.ingest.label.dictionary.Dictionary#getFlags}. */
    public int getFlags(long key) {
        if ((Entries.getFilterMask(key) & ~filter[(int) (key >>> filterShift)]) != 0) {
            return 0;
        }
        long stored = slots.getAtIndex(JAVA_LONG, findSlot(key));
        // Another thread may have filled the empty slot.
        return Entries.getKey(stored) == key ? Entries.getFlags(stored) : 0;
    }

    private void addEntry(long entry) {
        if (entry == 0) {
            return;
        }
        long key = Entries.getKey(entry);
        long slot = findSlot(key);
        long stored = slots.getAtIndex(JAVA_LONG, slot);
        slots.setAtIndex(JAVA_LONG, slot, stored | key | Entries.getFlags(entry));
        if (stored == 0) {
            filter[(int) (key >>> filterShift)] |= Entries.getFilterMask(key);
            size++;
        }
    }

    /** The slot that holds {@code key}, or else the empty one that would. */
    private long findSlot(long key) {
        for (long slot = getHomeSlot(key); ; slot = (slot + 1) & slotMask) {
            long stored = slots.getAtIndex(JAVA_LONG, slot);
            if (Entries.getKey(stored) == key || stored == 0) {
                return slot;
            }
        }
    }

    /** The high bits, so that a sorted segment is inserted in one sweep over the file. */
    private long getHomeSlot(long entry) {
        return entry >>> (Long.SIZE - slotBits);
    }
}
