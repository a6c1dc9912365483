package org.lanford.research;

import java.io.IOException;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Reducer;

/** Adds vectors element by element. */
public final class SumsCombiner extends Reducer<Text, Sums, Text, Sums> {
    @Override
    protected void reduce(Text key, Iterable<Sums> values, Context context) throws IOException, InterruptedException {
        context.write(key, Sums.sumAll(values));
    }
}
