package org.lanford.quality;

import java.io.IOException;
import java.util.Locale;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Reducer;

/** Writes each measure's total and its ratio to the denominator. */
public class RateReducer extends Reducer<Text, Tally, Text, Text> {
    static final String LABELS = "quality.measure.labels";

    @Override
    protected void reduce(Text key, Iterable<Tally> values, Context context) throws IOException, InterruptedException {
        Tally total = Tally.sumAll(values);
        String[] labels = context.getConfiguration().getStrings(LABELS);
        StringBuilder line = new StringBuilder(labels[0]).append('=').append(total.get(0));
        for (int i = 1; i < labels.length; i++) {
            line.append(String.format(
                    Locale.ROOT, "\t%s=%d\t%.4f", labels[i], total.get(i), (double) total.get(i) / total.get(0)));
        }
        context.write(key, new Text(line.toString()));
    }
}
