package org.lanford.reports;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.hadoop.io.Writable;

/** The count, total and maximum of some amounts. */
public class AmountSummary implements Writable {
    private long count;
    private long total;
    private long maximum;

    public void set(long amount) {
        count = 1;
        total = amount;
        maximum = amount;
    }

    public void add(AmountSummary other) {
        count += other.count;
        total += other.total;
        maximum = Math.max(maximum, other.maximum);
    }

    @Override
    public void write(DataOutput out) throws IOException {
        out.writeLong(count);
        out.writeLong(total);
        out.writeLong(maximum);
    }

    @Override
    public void readFields(DataInput in) throws IOException {
        count = in.readLong();
        total = in.readLong();
        maximum = in.readLong();
    }

    @Override
    public String toString() {
        return count + "\t" + total + "\t" + maximum;
    }
}
