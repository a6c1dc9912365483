package dev.cordon.runtime.combine;

import dev.cordon.runtime.hadoop.InputBuffer;
import dev.cordon.runtime.hadoop.OutputBuffer;
import dev.cordon.runtime.shuffle.PartialCodec;
import java.io.IOException;
import java.util.Arrays;

/**
 * A column of longs whose length the reader knows. An empty one is no bytes; any other is a mode and then varints:
 *
 * <pre>
 * 0  zigzag(value)                     all are equal
 * 1  zigzag(minimum) (value - minimum)*
 * 2  zigzag(value - previous)*
 * </pre>
 */
final class NumberColumns {
    private static final int CONSTANT = 0;
    private static final int OFFSETS = 1;
    private static final int DELTAS = 2;

    private NumberColumns() {}

    static void write(long[] values, int count, OutputBuffer output) {
        if (count == 0) {
            return;
        }
        long minimum = values[0];
        for (int index = 1; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
        }
        long offsetBits = 0;
        long deltaBits = 0;
        for (int index = 0; index < count; index++) {
            long delta = index == 0 ? 0 : values[index] - values[index - 1];
            offsetBits += Long.SIZE - Long.numberOfLeadingZeros(values[index] - minimum);
            deltaBits += Long.SIZE - Long.numberOfLeadingZeros((delta << 1) ^ (delta >> 63));
        }
        int mode = offsetBits == 0 ? CONSTANT : offsetBits <= deltaBits ? OFFSETS : DELTAS;
        output.write(mode);
        if (mode != DELTAS) {
            output.writeSignedVarint(minimum);
        }
        for (int index = 0; mode == OFFSETS && index < count; index++) {
            output.writeVarint(values[index] - minimum);
        }
        for (int index = 0; mode == DELTAS && index < count; index++) {
            output.writeSignedVarint(values[index] - (index == 0 ? 0 : values[index - 1]));
        }
    }

    /** Reads {@code count} values, and checks that each lies from {@code minimum} to {@code maximum}. */
    static long[] read(InputBuffer input, int count, long minimum, long maximum) throws IOException {
        long[] values = new long[count];
        read(input, count, values);
        for (long value : values) {
            PartialCodec.check(value >= minimum && value <= maximum, "number");
        }
        return values;
    }

    /** Reads {@code count} values into the start of {@code values}. */
    static void read(InputBuffer input, int count, long[] values) throws IOException {
        int mode = count == 0 ? DELTAS : PartialCodec.readCount(input, DELTAS);
        long base = mode == DELTAS ? 0 : input.readSignedVarint();
        if (mode == CONSTANT) {
            Arrays.fill(values, 0, count, base);
            return;
        }
        input.readVarints(values, count);
        if (mode == OFFSETS) {
            for (int index = 0; index < count; index++) {
                values[index] += base;
            }
            return;
        }
        for (int index = 0; index < count; index++) {
            base += InputBuffer.decodeZigzag(values[index]);
            values[index] = base;
        }
    }
}
