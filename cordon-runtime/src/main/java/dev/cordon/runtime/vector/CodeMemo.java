package dev.cordon.runtime.vector;

import dev.cordon.format.ColumnVector;
import java.util.List;
import java.util.function.Function;

/** The values of one expression, computed once for each combination of its columns' dictionary codes. */
final class CodeMemo {
    private static final byte UNKNOWN = 0;
    private static final byte PENDING = 1;
    private static final byte KNOWN = 2;
    private static final byte REJECTED = 3;

    private final List<ColumnVector> columns;
    private final long[] values;
    private final byte[] states;

    /** {@code combinationCount} is the product of the columns' dictionary sizes. */
    CodeMemo(List<ColumnVector> columns, int combinationCount) {
        this.columns = columns;
        values = new long[combinationCount];
        states = new byte[combinationCount];
    }

    long[] getValues(Selection selection, Function<Selection, long[]> compute) {
        long[] keys = combineCodes(selection);
        long[] results = selection.tile.takeArray();
        boolean isComplete = true;
        for (int index = 0; index < selection.size; index++) {
            results[index] = values[(int) keys[index]];
            isComplete &= states[(int) keys[index]] == KNOWN;
        }
        if (!isComplete) {
            computeMissingValues(selection, keys, compute);
            for (int index = 0; index < selection.size; index++) {
                results[index] = values[(int) keys[index]];
                if (states[(int) keys[index]] != KNOWN) {
                    selection.rejectRow(index);
                }
            }
        }
        return results;
    }

    private void computeMissingValues(Selection selection, long[] keys, Function<Selection, long[]> compute) {
        Selection misses = selection.beginSubset();
        for (int index = 0; index < selection.size; index++) {
            if (states[(int) keys[index]] == UNKNOWN && !selection.isRejected(index)) {
                states[(int) keys[index]] = PENDING;
                misses.addRow(selection.rows[index], selection.lanes[index]);
            }
        }
        long[] computed = compute.apply(misses);
        long[] missingKeys = combineCodes(misses);
        for (int index = 0; index < misses.size; index++) {
            values[(int) missingKeys[index]] = computed[index];
            states[(int) missingKeys[index]] = misses.isRejected(index) ? REJECTED : KNOWN;
        }
    }

    private long[] combineCodes(Selection selection) {
        long[] keys = selection.repeatValue(0);
        int[] rows = selection.rows;
        for (ColumnVector column : columns) {
            int[] codes = column.getCodes();
            int radix = column.getDictionarySize();
            for (int index = 0; index < selection.size; index++) {
                keys[index] = keys[index] * radix + codes[rows[index]];
            }
        }
        return keys;
    }
}
