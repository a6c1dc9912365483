package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.StorageException;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.InputBuffer;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A cursor over one run in the format of {@link RunWriter}. */
final class RunReader {
    static final int END = -1;

    /** A merge reads more runs at once than the processor prefetches. */
    private static final int PREFETCH_BYTES = 128;

    final EntryRef key = new EntryRef();
    final EntryRef value = new EntryRef();
    /** Null for a reader that does not prepare its keys for a {@link KeyOrder}. */
    private final KeyOrder.@Nullable SortKey sortKey;

    long position;

    private final ByteLog log;
    private final long endOffset;
    private final boolean keyHasSymbols;
    private final boolean valueHasSymbols;
    private final InputBuffer records = new InputBuffer();
    private byte[] frame = new byte[RunWriter.FRAME_HEADER_BYTES];
    private long offset;
    private int payloadLength;
    private long[] blockEntries = new long[0];
    private int blockSize;
    private int blockIndex;
    /** Holds a key that shares bytes with the previous one. */
    private final byte[] keyBytes = new byte[RunWriter.MAX_SHARING_KEY_BYTES];

    private final EntryRef keySuffix = new EntryRef();

    /** Receives the loads whose only purpose is to fill the cache, so that the compiler keeps them. */
    int prefetched;

    RunReader(ByteLog.Range run, KeyOrder order, EntryKind valueKind) {
        this(run, order.getKind(), valueKind, order.createSortKey());
    }

    RunReader(ByteLog.Range run, EntryKind keyKind, EntryKind valueKind, KeyOrder.@Nullable SortKey sortKey) {
        log = run.log();
        offset = run.offset();
        endOffset = run.offset() + run.length();
        keyHasSymbols = keyKind.hasSymbols();
        valueHasSymbols = valueKind.hasSymbols();
        this.sortKey = sortKey;
    }

    KeyOrder.SortKey getSortKey() {
        return Objects.requireNonNull(sortKey);
    }

    /** Returns the length, with its header, of the frame at {@code frameOffset} of {@code run}. */
    static long readFrameLength(ByteLog.Range run, long frameOffset) {
        // The magic, the payload's length, and half of the checksum.
        long payloadLength = run.readLong(frameOffset) >>> Short.SIZE & 0xFFFFFFFFL;
        return run.getPart(frameOffset, RunWriter.FRAME_HEADER_BYTES + payloadLength)
                .length();
    }

    /** The offset after the current record in the payload of its frame. */
    int getPayloadOffset() {
        return payloadLength - records.available();
    }

    /** Returns the next record's tag, or {@link #END}. */
    int readRecord() throws IOException {
        if (readBlockValue()) {
            return RunWriter.SAME_POSITION;
        }
        int tag = records.read();
        if (tag == RunWriter.VALUE_BLOCK) {
            readBlock();
            return RunWriter.SAME_POSITION;
        }
        if (tag == END) {
            if (offset == endOffset) {
                return END;
            }
            readFrame();
            tag = records.read();
        }
        prefetched += frame[Math.min(getPayloadOffset() + PREFETCH_BYTES, payloadLength - 1)];
        if ((tag & RunWriter.TAG_MASK) == RunWriter.NEW_KEY) {
            readKey(tag >>> RunWriter.TAG_BITS);
            if (sortKey != null) {
                sortKey.set(key);
            }
        }
        if (tag != RunWriter.SAME_POSITION) {
            position = RunWriter.readPosition(records);
        }
        RunWriter.readEntry(records, valueHasSymbols, value);
        return tag & RunWriter.TAG_MASK;
    }

    /** Reads the next record if it is in the current block, and so has the same key and position. */
    boolean readBlockValue() {
        if (blockIndex == blockSize) {
            return false;
        }
        value.value = blockEntries[blockIndex++];
        return true;
    }

    private void readBlock() throws IOException {
        JobExecution.reportProgress();
        if (blockEntries.length == 0) {
            blockEntries = new long[ValueBlock.MAX_COUNT];
        }
        blockSize = ValueBlock.readEntries(records, blockEntries);
        blockIndex = 0;
        readBlockValue();
    }

    private void readKey(int sharedCount) throws IOException {
        if (sharedCount == 0) {
            RunWriter.readEntry(records, keyHasSymbols, key);
        } else if (keyHasSymbols) {
            if (key.bytes != keyBytes) {
                OutputBuffer.copyWords(key.bytes, key.offset, keyBytes, 0, sharedCount);
            }
            records.readBytes(records.readVarint(), keySuffix);
            OutputBuffer.copyWords(keySuffix.bytes, keySuffix.offset, keyBytes, sharedCount, keySuffix.length);
            key.setBytes(keyBytes, 0, sharedCount + keySuffix.length);
        } else {
            key.value += records.readSignedVarint();
        }
    }

    /** Reads and checks the next frame. Returns an array that starts with its payload. */
    byte[] readFrame() {
        log.readFully(offset, frame, RunWriter.FRAME_HEADER_BYTES);
        offset += RunWriter.FRAME_HEADER_BYTES;
        ByteBuffer header = ByteBuffer.wrap(frame);
        short magic = header.getShort();
        int length = header.getInt();
        int expectedChecksum = header.getInt();
        if (magic != RunWriter.FRAME_MAGIC || length <= 0 || length > endOffset - offset) {
            throw StorageException.forCorruption("A frame of map output has an invalid header");
        }
        if (length > frame.length) {
            frame = new byte[length + length / 8];
        }
        log.readFully(offset, frame, length);
        offset += length;
        CRC32C checksum = new CRC32C();
        checksum.update(frame, 0, length);
        if ((int) checksum.getValue() != expectedChecksum) {
            throw StorageException.forCorruption("A frame of map output fails its checksum");
        }
        records.reset(frame, 0, length);
        payloadLength = length;
        return frame;
    }
}
