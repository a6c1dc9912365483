package dev.cordon.ingest.label;

import static dev.cordon.ingest.table.ByteSearch.readWord;

import dev.cordon.ingest.table.RecordParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open-addressing table of short fields in which a search found no match. Most columns repeat their values, and each is
 * then searched once. Fields are compared byte for byte. A full table is emptied.
 */
final class CleanFields {
    private static final int MIN_SLOT_BITS = 10;
    private static final int MAX_SLOT_BITS = 16;
    private static final int MAX_FIELD_BYTES = 256;
    private static final int MAX_TAIL_BYTES = 1 << 20;
    private static final int MAX_OWN_KEY_COUNT = 1 << 17;
    private static final int HEAD_BYTES = 2 * Long.BYTES;

    /** The first 16 bytes; the signature; and the tail's offset, the condition's number and the tag. */
    private static final int SLOT_WORDS = 4;

    private static final int ENTRY_KIND = 2;
    private static final int TAG_BITS = 12;
    private static final int CONDITION_BITS = 20;

    /** A condition's number is its index plus one. */
    private final List<Condition> conditions = new ArrayList<>();

    private int slotBits = MIN_SLOT_BITS;
    private long[] slots = new long[SLOT_WORDS << MIN_SLOT_BITS];
    private int size;
    private int ownKeyCount;

    /** The bytes after the first 16 of each field. */
    private byte[] tails = new byte[MAX_FIELD_BYTES];

    private int tailsSize;
    private int selectedSlot;
    private long[] hashes = {};

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long prefetchedSum;

    /**
     * A search that met entries may end otherwise for a subject that has one of {@code ownKeys}.
     *
     * @param columnIndex the only column in which the field is known to be clean, or -1 for all of its class
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Condition(int columnIndex, long[] ownKeys) {}

    static boolean isCacheable(RecordParser record, int field) {
        return record.getFieldLength(field) <= MAX_FIELD_BYTES;
    }

    /** The other methods take this for what, besides its bytes, a field's search depends on. */
    static int getKind(boolean isPublic, boolean isEntry) {
        return (isPublic ? 1 : 0) | (isEntry ? ENTRY_KIND : 0);
    }

    /** Hashes the fields of {@code record}, and loads their slots together, so that the cache misses overlap. */
    void prefetchFields(RecordParser record, int[] kinds) {
        if (hashes.length != kinds.length) {
            hashes = new long[kinds.length];
        }
        byte[] data = record.getFieldData();
        for (int field = 0; field < hashes.length; field++) {
            int start = record.getFieldStart(field);
            int length = record.getFieldLength(field);
            hashes[field] = length > MAX_FIELD_BYTES ? 0 : hashField(data, start, start + length, kinds[field]);
        }
        long sum = 0;
        for (long hash : hashes) {
            // A slot may span two cache lines, and the field may be in the next slot.
            int slot = getHomeSlot(hash);
            sum += slots[slot] + slots[(slot + 2 * SLOT_WORDS - 1) & (slots.length - 1)];
        }
        prefetchedSum = sum;
    }

    private static long hashField(byte[] data, int start, int end, int kind) {
        long hash = hashWord(computeTag(end - start, kind), readWord(data, start, end));
        for (int position = start + Long.BYTES; position < end; position += Long.BYTES) {
            hash = hashWord(hash, readWord(data, position, end));
        }
        return hash;
    }

    private int getHomeSlot(long hash) {
        return SLOT_WORDS * (int) (hash >>> (Long.SIZE - slotBits));
    }

    /**
     * Selects a {@link #isCacheable cacheable} field for the getters, and returns whether it is cached. Unless the field is an entry,
     * {@code record} is that of the last {@link #prefetchFields}.
     */
    boolean selectField(RecordParser record, int field, int kind) {
        byte[] data = record.getFieldData();
        int start = record.getFieldStart(field);
        int end = start + record.getFieldLength(field);
        long tag = computeTag(end - start, kind);
        long first = readWord(data, start, end);
        long second = readWord(data, Math.min(start + Long.BYTES, end), end);
        long hash = kind < ENTRY_KIND ? hashes[field] : hashField(data, start, end, kind);
        long[] table = slots;
        for (int slot = getHomeSlot(hash); ; slot = (slot + SLOT_WORDS) & (table.length - 1)) {
            long state = table[slot + 3];
            long difference =
                    (table[slot] ^ first) | (table[slot + 1] ^ second) | (state ^ tag) << (Long.SIZE - TAG_BITS);
            if (state == 0 || (difference == 0 && (end - start <= HEAD_BYTES || hasTail(state, data, start, end)))) {
                selectedSlot = slot;
                return state != 0;
            }
        }
    }

    private boolean hasTail(long state, byte[] data, int start, int end) {
        int offset = (int) (state >>> Integer.SIZE);
        return Arrays.equals(tails, offset, offset + end - start - HEAD_BYTES, data, start + HEAD_BYTES, end);
    }

    private static long computeTag(int length, int kind) {
        return 4L * (length + 1) + kind;
    }

    private static long hashWord(long hash, long word) {
        return (Long.rotateLeft(hash, 29) ^ word) * 0x9E3779B97F4A7C15L;
    }

    /** The cached field's {@link OwnValues#addToSignature signature}. */
    long getSignature() {
        return slots[selectedSlot + 2];
    }

    /** Null if the cached field is clean in every column of its class, and for every subject. */
    @Nullable
    Condition getCondition() {
        int number = (int) slots[selectedSlot + 3] >>> TAG_BITS;
        return number == 0 ? null : conditions.get(number - 1);
    }

    /** Caches the selected field, with the {@code signature} of all its spellings. */
    void addField(RecordParser record, int field, int kind, long signature, @Nullable Condition condition) {
        byte[] data = record.getFieldData();
        int start = record.getFieldStart(field);
        int end = start + record.getFieldLength(field);
        if (condition != null) {
            conditions.add(condition);
            ownKeyCount += 1 + condition.ownKeys().length;
        }
        long conditionNumber = condition == null ? 0 : conditions.size();
        size += slots[selectedSlot + 3] == 0 ? 1 : 0;
        slots[selectedSlot] = readWord(data, start, end);
        slots[selectedSlot + 1] = readWord(data, Math.min(start + Long.BYTES, end), end);
        slots[selectedSlot + 2] = signature;
        slots[selectedSlot + 3] = (long) tailsSize << (CONDITION_BITS + TAG_BITS)
                | conditionNumber << TAG_BITS
                | computeTag(end - start, kind);
        if (end - start > HEAD_BYTES) {
            if (tailsSize + MAX_FIELD_BYTES > tails.length) {
                tails = Arrays.copyOf(tails, 2 * tails.length);
            }
            System.arraycopy(data, start + HEAD_BYTES, tails, tailsSize, end - start - HEAD_BYTES);
            tailsSize += end - start - HEAD_BYTES;
        }
        if (size > 1 << (slotBits - 1)
                || tailsSize + MAX_FIELD_BYTES > MAX_TAIL_BYTES
                || ownKeyCount > MAX_OWN_KEY_COUNT) {
            slotBits = Math.min(MAX_SLOT_BITS, slotBits + 2);
            clear();
        }
    }

    void clear() {
        if (slots.length == SLOT_WORDS << slotBits) {
            Arrays.fill(slots, 0);
        } else {
            slots = new long[SLOT_WORDS << slotBits];
        }
        conditions.clear();
        size = 0;
        ownKeyCount = 0;
        tailsSize = 0;
    }
}
