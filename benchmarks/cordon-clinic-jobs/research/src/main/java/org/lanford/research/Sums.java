package org.lanford.research;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableUtils;

/** Vector of fixed-point sums (six decimals), so totals do not depend on summation order. */
public final class Sums implements Writable {
    private static final double SCALE = 1e6;
    private long[] values = new long[0];

    static Sums of(double... terms) {
        Sums sums = new Sums();
        sums.values =
                Arrays.stream(terms).mapToLong(term -> Math.round(term * SCALE)).toArray();
        return sums;
    }

    static Sums sumAll(Iterable<Sums> parts) {
        Sums total = new Sums();
        parts.forEach(total::addSums);
        return total;
    }

    Sums addSums(Sums other) {
        if (values.length < other.values.length) {
            values = Arrays.copyOf(values, other.values.length);
        }
        for (int index = 0; index < other.values.length; index++) {
            values[index] += other.values[index];
        }
        return this;
    }

    double getValue(int index) {
        return index < values.length ? values[index] / SCALE : 0;
    }

    @Override
    public void write(DataOutput output) throws IOException {
        WritableUtils.writeVInt(output, values.length);
        for (long value : values) {
            WritableUtils.writeVLong(output, value);
        }
    }

    @Override
    public void readFields(DataInput input) throws IOException {
        values = new long[WritableUtils.readVInt(input)];
        for (int index = 0; index < values.length; index++) {
            values[index] = WritableUtils.readVLong(input);
        }
    }
}
