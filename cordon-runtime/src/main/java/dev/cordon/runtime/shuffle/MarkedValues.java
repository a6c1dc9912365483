package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.Closeable;
import java.io.IOException;

/** The values that a reducer has read since it marked its iterator, so that it can read them again. They may spill. */
final class MarkedValues implements Closeable {
    private final EmissionCodec codec;
    private final SpillSpace spillSpace;
    private final EmissionBatch scratch = new EmissionBatch();
    private final EntryRef entry = new EntryRef();
    private EntryLog values;
    private long markOffset;

    /** The offset of the value that was returned last, or that of the mark after a reset. */
    private long currentOffset;

    private long nextOffset;
    private boolean cleared;

    MarkedValues(EmissionCodec codec, SpillSpace spillSpace) {
        this.codec = codec;
        this.spillSpace = spillSpace;
        values = new EntryLog(codec.getKind(), spillSpace);
    }

    /** Moves the mark to {@code current}, the value that was returned last. */
    void mark(Object current) throws IOException {
        cleared = false;
        if (hasNext()) {
            markOffset = currentOffset;
        } else {
            values.close();
            values = new EntryLog(codec.getKind(), spillSpace);
            markOffset = 0;
            append(current);
        }
    }

    /** Values that were read ahead of the current one stay available. */
    void clearMark() {
        cleared = true;
    }

    /** Returns false when there is no mark. */
    boolean reset() {
        if (!cleared) {
            currentOffset = markOffset;
            nextOffset = markOffset;
        }
        return !cleared;
    }

    void append(Object value) throws IOException {
        if (!cleared) {
            scratch.clear();
            EmissionColumn column = scratch.getValues();
            entry.set(codec.getKind(), codec.encode(value, column), column);
            try {
                values.appendEntry(entry);
            } catch (RuntimeException | OutOfMemoryError e) {
                throw JobExecution.abortCurrent(e);
            }
            nextOffset = values.getLength();
        }
    }

    boolean hasNext() {
        return nextOffset < values.getLength();
    }

    Object readNext(Object reused) throws IOException {
        currentOffset = nextOffset;
        try {
            nextOffset = values.readEntry(currentOffset, entry);
        } catch (RuntimeException | OutOfMemoryError e) {
            throw JobExecution.abortCurrent(e);
        }
        return codec.decode(entry, reused);
    }

    @Override
    public void close() throws IOException {
        values.close();
    }
}
