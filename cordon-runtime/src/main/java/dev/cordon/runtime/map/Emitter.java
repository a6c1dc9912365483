package dev.cordon.runtime.map;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.entry.BlockCollector;
import dev.cordon.runtime.symbolic.term.RowScope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the emissions of one run, gives them their positions, and drops those of a deferred row. */
final class Emitter {
    final EntryEncoder keys;
    final EntryEncoder values;
    private final EmissionBatch output;
    /** Null in the trusted pool. */
    private final @Nullable LateEmissions late;

    private long nextPosition;
    private int rowStartIndex;
    private boolean overflowed;

    Emitter(MapperInstance mapper, RowScope scope, EmissionBatch output, @Nullable LateEmissions late) {
        this.output = output;
        this.late = late;
        keys = new EntryEncoder(mapper.keyCodec, mapper.printsText, scope, output.getKeys());
        values = new EntryEncoder(mapper.valueCodec, mapper.printsText, scope, output.getValues());
    }

    void beginRow(int rowIndex) {
        advanceTo(EmissionBatch.getRowPosition(rowIndex));
        rowStartIndex = output.getSize();
    }

    /** Moves to the positions between a row and the one before it. */
    void beginGap(int rowIndex) {
        advanceTo((long) rowIndex << EmissionBatch.ORDINAL_BITS);
    }

    void discardRow() {
        output.truncate(rowStartIndex);
        if (late != null) {
            late.discardCurrentRow();
        }
    }

    /** Drops the current row's emissions, so that it can be mapped again. */
    void restartRow(int rowIndex) {
        discardRow();
        nextPosition = EmissionBatch.getRowPosition(rowIndex);
    }

    /** Returns equal lists for equal emissions of the current row. */
    List<Object> describeRow() {
        List<Object> parts = new ArrayList<>();
        for (int index = rowStartIndex; index < output.getSize(); index++) {
            parts.add(keys.describeEntry(index));
            parts.add(values.describeEntry(index));
        }
        if (late != null && late.hasCurrentRow()) {
            parts.add(late.describeCurrentRow());
        }
        return parts;
    }

    long getNextPosition() {
        return nextPosition;
    }

    /** Whether the positions ran into those of a later row, so that they cannot be merged with another batch's. */
    boolean hasOverflowed() {
        return overflowed;
    }

    void emit(Object key, Object value) throws IOException {
        try {
            addEmission(key, value);
            output.checkBlockLimit();
        } catch (IOException | RuntimeException e) {
            if (keys.getCodec().isObjectFailure(key, e) || values.getCodec().isObjectFailure(value, e)) {
                throw e;
            }
            throw BlockCollector.abortBlock(e);
        }
    }

    private void addEmission(Object key, Object value) throws IOException {
        long keyEntry = keys.encode(key);
        long valueEntry = values.encode(value);
        if (late != null && (late.hasCurrentRow() || keys.isLate(key, keyEntry) || values.isLate(value, valueEntry))) {
            moveRowToResidue(late);
            late.beginEmission();
            keys.writeLate(key, keyEntry, late);
            values.writeLate(value, valueEntry, late);
            nextPosition++;
        } else {
            output.add(nextPosition++, keyEntry, valueEntry);
        }
    }

    void moveRowToResidue(LateEmissions target) {
        for (int index = rowStartIndex; index < output.getSize(); index++) {
            target.beginEmission();
            keys.writeEntry(output.getKeys().getEntries()[index], target);
            values.writeEntry(output.getValues().getEntries()[index], target);
        }
        output.truncate(rowStartIndex);
    }

    void advanceTo(long position) {
        if (nextPosition > position) {
            overflowed = true;
        } else {
            nextPosition = position;
        }
    }
}
