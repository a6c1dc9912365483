package dev.cordon.runtime.combine;

import dev.cordon.runtime.hadoop.EntryRef;
import dev.cordon.runtime.hadoop.OutputBuffer;

/** Encodes the records of {@link CombiningBuffer}. Each is valid until the next is encoded. */
final class StateEncoder {
    private final boolean valueHasSymbols;
    private final int sumCount;
    private final OutputBuffer record = new OutputBuffer();
    private final EntryRef encoded = new EntryRef();

    StateEncoder(CombinerProgram program) {
        valueHasSymbols = program.valueKind.hasSymbols();
        sumCount = program.layout.getSumCount();
    }

    /** The record also stands for a key that has neither sums nor values. */
    boolean needsSumRecord(boolean hasValues) {
        return sumCount > 0 || !hasValues;
    }

    EntryRef encodeValue(EntryRef value, long repeatCount) {
        record.reset();
        record.writeVarint(repeatCount);
        if (valueHasSymbols) {
            record.write(value.bytes, value.offset, value.length);
        } else {
            record.writeSignedVarint(value.value);
        }
        return encoded.setBytes(record.getBytes(), 0, record.getLength());
    }

    /** {@code sums} has a column for each sum, in which {@code keyId} is the index. */
    EntryRef encodeSums(long[][] sums, int keyId) {
        record.reset();
        record.write(0);
        for (long[] column : sums) {
            record.writeSignedVarint(column[keyId]);
        }
        return encoded.setBytes(record.getBytes(), 0, record.getLength());
    }
}
