package org.lanford.quality;

import java.io.IOException;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Reducer;

/** Sums partial tallies. */
public class TallyCombiner extends Reducer<Text, Tally, Text, Tally> {
    @Override
    protected void reduce(Text key, Iterable<Tally> values, Context context) throws IOException, InterruptedException {
        context.write(key, Tally.sumAll(values));
    }
}
