package dev.cordon.ingest.label.dictionary;

import dev.cordon.ingest.label.entry.Entries;
import java.util.Arrays;

/**
 * An open-addressing set of {@link Entries} on the heap, with one entry for each key. Concurrent reads are safe while
 * nothing is added.
 */
public final class EntrySet implements Dictionary {
    private long[] slots = new long[1 << 10];
    private int size;

    /** Adds the flags of {@code entry} to those of its key. Returns false when the key has them already. */
    public boolean addEntry(long entry) {
        int slot = findSlot(Entries.getKey(entry));
        long stored = slots[slot];
        slots[slot] = stored | entry;
        if (stored != 0) {
            return slots[slot] != stored;
        }
        if (++size > slots.length / 2) {
            long[] old = slots;
            slots = new long[2 * old.length];
            for (long moved : old) {
                if (moved != 0) {
                    slots[findSlot(Entries.getKey(moved))] = moved;
                }
            }
        }
        return true;
    }

    @Override
    public int getFlags(long key) {
        return Entries.getFlags(slots[findSlot(key)]);
    }

    public int getSize() {
        return size;
    }

    /** In ascending order: insertion in slot order would make another set's probe sequences long. */
    public long[] toArray() {
        long[] entries = new long[size + 1];
        int count = 0;
        for (long entry : slots) {
            entries[count] = entry;
            count += Long.signum(entry) & 1;
        }
        Arrays.sort(entries, 0, size);
        return Arrays.copyOf(entries, size);
    }

    private int findSlot(long key) {
        int slot = (int) (key >>> Byte.SIZE) & (slots.length - 1);
        while (slots[slot] != 0 && Entries.getKey(slots[slot]) != key) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
