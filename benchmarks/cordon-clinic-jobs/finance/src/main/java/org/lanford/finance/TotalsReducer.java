package org.lanford.finance;

import java.io.IOException;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Reducer;

/** Sums totals per key; also used as a combiner. */
public class TotalsReducer extends Reducer<Text, TotalsWritable, Text, TotalsWritable> {
    @Override
    protected void reduce(Text key, Iterable<TotalsWritable> values, Context context)
            throws IOException, InterruptedException {
        context.write(key, TotalsWritable.sumTotals(values));
    }
}
