package org.lanford.quality;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableUtils;

/** Additive measures. Element 0 is the denominator. */
public class Tally implements Writable {
    private long[] values;

    public Tally() {
        values = new long[0];
    }

    public Tally(long... values) {
        this.values = values;
    }

    public static Tally fromFlags(boolean... flags) {
        long[] counts = new long[flags.length + 1];
        counts[0] = 1;
        for (int i = 0; i < flags.length; i++) {
            counts[i + 1] = flags[i] ? 1 : 0;
        }
        return new Tally(counts);
    }

    public static Tally sumAll(Iterable<Tally> tallies) {
        Tally total = new Tally();
        for (Tally tally : tallies) {
            total.add(tally);
        }
        return total;
    }

    public Tally add(Tally other) {
        if (values.length < other.values.length) {
            values = Arrays.copyOf(values, other.values.length);
        }
        for (int i = 0; i < other.values.length; i++) {
            values[i] += other.values[i];
        }
        return this;
    }

    public long get(int index) {
        return values[index];
    }

    @Override
    public void write(DataOutput out) throws IOException {
        WritableUtils.writeVInt(out, values.length);
        for (long value : values) {
            WritableUtils.writeVLong(out, value);
        }
    }

    @Override
    public void readFields(DataInput in) throws IOException {
        values = new long[WritableUtils.readVInt(in)];
        for (int i = 0; i < values.length; i++) {
            values[i] = WritableUtils.readVLong(in);
        }
    }
}
