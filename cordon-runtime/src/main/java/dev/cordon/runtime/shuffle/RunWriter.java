package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.IdSorter;
import dev.cordon.runtime.hadoop.entry.InputBuffer;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run: the records of one partition in key and position order, as kept in memory, spilled and fetched.
 *
 * <pre>
 * run      = frame*
 * frame    = 'R' version:byte payloadLength:int32 crc32c:int32 record*
 * record   = 0 value | 1 position value | head key position value   a field that is left out repeats; a frame starts with a head of 2
 *          | 3 block                                                a {@link ValueBlock} of records with tag 0
 * head     = (shared * 4 + 2):byte                                  the key starts with that many bytes of the previous key;
 *                                                                   for a fixed-width kind, 1 says that it is a difference
 * position = sliceIndex:varint (row * 4 + n):varint                  for emission n < 3 of a row
 *          | sliceIndex:varint (positionInSlice * 4 + 3):varint
 * key, value = zigzag varint for a fixed-width kind | length:varint bytes
 * </pre>
 */
final class RunWriter {
    static final short FRAME_MAGIC = 'R' << 8 | 3;
    static final int FRAME_HEADER_BYTES = 10;
    static final int FRAME_TARGET_BYTES = 32 << 10;
    static final int SAME_POSITION = 0;
    static final int NEW_POSITION = 1;
    static final int NEW_KEY = 2;
    static final int VALUE_BLOCK = 3;
    static final int TAG_BITS = 2;
    static final int TAG_MASK = (1 << TAG_BITS) - 1;
    /** A longer key shares no bytes, so that a reader need not copy it. */
    static final int MAX_SHARING_KEY_BYTES = 256;

    private static final int MAX_SHARED_BYTES = 0xFF >>> TAG_BITS;

    private final boolean keyHasSymbols;
    private final EntryKind valueKind;
    private final boolean valueHasSymbols;
    private final OutputStream output;
    private final OutputBuffer payload = new OutputBuffer();
    private final InputBuffer encoded = new InputBuffer();
    private final EntryRef encodedKey = new EntryRef();
    private final EntryRef truncatedKey = new EntryRef();
    /** At most its first {@link #MAX_SHARED_BYTES}. */
    private final EntryRef previousKey = new EntryRef();

    private long previousPosition;
    private long writtenBytes;

    RunWriter(EntryKind keyKind, EntryKind valueKind, OutputStream output) {
        keyHasSymbols = keyKind.hasSymbols();
        valueHasSymbols = valueKind.hasSymbols();
        this.valueKind = valueKind;
        this.output = output;
    }

    /** {@code repeatsKey} may be true only if {@code key} equals the previous record's. */
    void appendRecord(EntryRef key, boolean repeatsKey, long position, EntryRef value) throws IOException {
        int tag = !repeatsKey || payload.getLength() == 0
                ? NEW_KEY
                : position == previousPosition ? SAME_POSITION : NEW_POSITION;
        if (tag == NEW_KEY) {
            appendKey(key);
            encodePositionAndValue(position, value, payload);
        } else {
            encodeRecord(tag, key, position, value, payload);
        }
        previousPosition = position;
        if (payload.getLength() >= FRAME_TARGET_BYTES) {
            finishFrame();
        }
    }

    /** Whether {@link #appendValues} may be called: the values have a fixed width, and the frame has a key. */
    boolean acceptsValues() {
        return !valueHasSymbols && payload.getLength() > 0;
    }

    /** Appends records with the previous one's key and position. Overwrites {@code entries}. */
    void appendValues(long[] entries, int count) throws IOException {
        payload.write(VALUE_BLOCK);
        ValueBlock.writeEntries(valueKind, entries, count, payload);
        if (payload.getLength() >= FRAME_TARGET_BYTES) {
            finishFrame();
        }
    }

    /**
     * Appends encoded records, of which the first has a key. Not to be mixed with appendRecord. Records of several keys
     * must be the writer's last.
     *
     * @param firstKey may be null if the first record shares nothing with an earlier one
     */
    void appendEncodedRecords(byte[] bytes, int offset, int length, @Nullable EntryRef firstKey) throws IOException {
        readEntry(encoded.reset(bytes, offset + 1, length - 1), keyHasSymbols, encodedKey);
        appendKey(firstKey == null ? encodedKey : firstKey);
        payload.write(bytes, offset + length - encoded.available(), encoded.available());
        if (payload.getLength() >= FRAME_TARGET_BYTES) {
            finishFrame();
        }
    }

    /** The record's key shares nothing with an earlier one. */
    void encodeRecord(int tag, EntryRef key, long position, EntryRef value, OutputBuffer target) {
        target.write(tag);
        if (tag == NEW_KEY) {
            writeEntry(key, keyHasSymbols, target);
        }
        if (tag == SAME_POSITION) {
            writeEntry(value, valueHasSymbols, target);
        } else {
            encodePositionAndValue(position, value, target);
        }
    }

    /** Writes the buffered records, and returns the number of bytes written so far. */
    long finishFrame() throws IOException {
        int length = payload.getLength();
        if (length > 0) {
            CRC32C checksum = new CRC32C();
            checksum.update(payload.getBytes(), 0, length);
            output.write(ByteBuffer.allocate(FRAME_HEADER_BYTES)
                    .putShort(FRAME_MAGIC)
                    .putInt(length)
                    .putInt((int) checksum.getValue())
                    .array());
            output.write(payload.getBytes(), 0, length);
            writtenBytes += FRAME_HEADER_BYTES + length;
            payload.reset();
        }
        return writtenBytes;
    }

    static void readEntry(InputBuffer source, boolean hasSymbols, EntryRef target) throws IOException {
        if (hasSymbols) {
            source.readBytes(source.readVarint(), target);
        } else {
            target.value = source.readSignedVarint();
        }
    }

    static long readPosition(InputBuffer source) throws IOException {
        long sliceStart = source.readVarint() << EmissionBatch.POSITION_BITS;
        long encoded = source.readVarint();
        long emission = encoded & TAG_MASK;
        return sliceStart
                | (emission == TAG_MASK
                        ? encoded >>> TAG_BITS
                        : EmissionBatch.getRowPosition((int) (encoded >>> TAG_BITS)) + emission);
    }

    private void appendKey(EntryRef key) {
        boolean startsFrame = payload.getLength() == 0;
        if (!keyHasSymbols) {
            payload.write(startsFrame ? NEW_KEY : 1 << TAG_BITS | NEW_KEY);
            payload.writeSignedVarint(startsFrame ? key.value : key.value - previousKey.value);
            previousKey.value = key.value;
            return;
        }
        int sharedCount = startsFrame || key.length > MAX_SHARING_KEY_BYTES ? 0 : countSharedBytes(key);
        payload.write(sharedCount << TAG_BITS | NEW_KEY);
        payload.writeVarint(key.length - sharedCount);
        payload.write(key.bytes, key.offset + sharedCount, key.length - sharedCount);
        previousKey.copyFrom(truncatedKey.setBytes(key.bytes, key.offset, Math.min(key.length, MAX_SHARED_BYTES)));
    }

    private int countSharedBytes(EntryRef key) {
        int limit = Math.min(key.length, previousKey.length);
        for (int start = 0; start < limit; start += Long.BYTES) {
            long difference = IdSorter.readWord(key.bytes, key.offset + start, limit - start)
                    ^ IdSorter.readWord(previousKey.bytes, start, limit - start);
            if (difference != 0) {
                return start + Long.numberOfLeadingZeros(difference) / Byte.SIZE;
            }
        }
        return limit;
    }

    private void encodePositionAndValue(long position, EntryRef value, OutputBuffer target) {
        long inSlice = position & ((1L << EmissionBatch.POSITION_BITS) - 1);
        long emission = (position & ((1L << EmissionBatch.ORDINAL_BITS) - 1)) - EmissionBatch.FIRST_ROW_ORDINAL;
        target.writeVarint(position >>> EmissionBatch.POSITION_BITS);
        target.writeVarint(
                emission >= 0 && emission < TAG_MASK
                        ? inSlice >>> EmissionBatch.ORDINAL_BITS << TAG_BITS | emission
                        : inSlice << TAG_BITS | TAG_MASK);
        writeEntry(value, valueHasSymbols, target);
    }

    private static void writeEntry(EntryRef entry, boolean hasSymbols, OutputBuffer target) {
        if (hasSymbols) {
            target.writeVarint(entry.length);
            target.write(entry.bytes, entry.offset, entry.length);
        } else {
            target.writeSignedVarint(entry.value);
        }
    }
}
