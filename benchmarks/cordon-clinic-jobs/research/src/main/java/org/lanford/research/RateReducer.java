package org.lanford.research;

import java.io.IOException;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Reducer;

/** Converts (denominator, numerator) sums to a proportion with its 95% Wilson interval. */
public final class RateReducer extends Reducer<Text, Sums, Text, Text> {
    @Override
    protected void reduce(Text key, Iterable<Sums> values, Context context) throws IOException, InterruptedException {
        Sums total = Sums.sumAll(values);
        double count = total.getValue(0);
        double rate = total.getValue(1) / count;
        double zSquared = 1.96 * 1.96;
        double center = (rate + zSquared / (2 * count)) / (1 + zSquared / count);
        double margin =
                1.96 * Math.sqrt(rate * (1 - rate) / count + zSquared / (4 * count * count)) / (1 + zSquared / count);
        context.write(
                key,
                Reports.formatText(
                        "%.0f\t%.0f\t%.4f\t%.4f\t%.4f",
                        count, total.getValue(1), rate, Math.max(0, center - margin), Math.min(1, center + margin)));
    }
}
