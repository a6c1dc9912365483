package org.lanford.quality;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Reducer;

/** Writes the count, mean, median, 90th percentile and maximum of durations in minutes. */
public class PercentileReducer extends Reducer<Text, LongWritable, Text, Text> {
    @Override
    protected void reduce(Text key, Iterable<LongWritable> values, Context context)
            throws IOException, InterruptedException {
        TreeMap<Long, Long> histogram = new TreeMap<>();
        long count = 0;
        long sum = 0;
        for (LongWritable value : values) {
            histogram.merge(value.get(), 1L, Long::sum);
            count++;
            sum += value.get();
        }
        context.write(
                key,
                new Text(String.format(
                        Locale.ROOT,
                        "%d\t%.1f\t%d\t%d\t%d",
                        count,
                        (double) sum / count,
                        findQuantile(histogram, count, 0.5),
                        findQuantile(histogram, count, 0.9),
                        histogram.lastKey())));
    }

    private static long findQuantile(TreeMap<Long, Long> histogram, long count, double fraction) {
        long remaining = (long) Math.ceil(count * fraction);
        for (Map.Entry<Long, Long> bucket : histogram.entrySet()) {
            remaining -= bucket.getValue();
            if (remaining <= 0) {
                return bucket.getKey();
            }
        }
        return histogram.lastKey();
    }
}
