package org.lanford.finance;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.math.BigDecimal;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableUtils;

/** A row count and a vector of exact decimal sums. */
public class TotalsWritable implements Writable {
    private long count;
    private BigDecimal[] amounts = new BigDecimal[0];

    public TotalsWritable() {
        // Required for deserialization.
    }

    public TotalsWritable(BigDecimal... amounts) {
        this.count = 1;
        this.amounts = amounts.clone();
    }

    public static TotalsWritable sumTotals(Iterable<TotalsWritable> values) {
        TotalsWritable sum = new TotalsWritable();
        for (TotalsWritable value : values) {
            sum.addTotals(value);
        }
        return sum;
    }

    public TotalsWritable addTotals(TotalsWritable other) {
        if (count == 0) {
            amounts = other.amounts.clone();
        } else {
            for (int i = 0; i < amounts.length; i++) {
                amounts[i] = amounts[i].add(other.amounts[i]);
            }
        }
        count += other.count;
        return this;
    }

    public long getCount() {
        return count;
    }

    public BigDecimal getAmount(int index) {
        return amounts[index];
    }

    @Override
    public void write(DataOutput out) throws IOException {
        WritableUtils.writeVLong(out, count);
        WritableUtils.writeVInt(out, amounts.length);
        for (BigDecimal amount : amounts) {
            out.writeUTF(amount.toString());
        }
    }

    @Override
    public void readFields(DataInput in) throws IOException {
        count = WritableUtils.readVLong(in);
        amounts = new BigDecimal[WritableUtils.readVInt(in)];
        for (int i = 0; i < amounts.length; i++) {
            amounts[i] = new BigDecimal(in.readUTF());
        }
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder().append(count);
        for (BigDecimal amount : amounts) {
            text.append('\t').append(FinanceUtil.formatMoney(amount));
        }
        return text.toString();
    }
}
