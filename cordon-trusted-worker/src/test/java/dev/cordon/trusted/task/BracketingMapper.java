package dev.cordon.trusted.task;

import java.io.IOException;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Mapper;

public class BracketingMapper extends Mapper<LongWritable, Text, Text, Text> {
    @Override
    protected void setup(Context context) throws IOException, InterruptedException {
        context.getCounter("test", "setups").increment(1);
        context.write(new Text("1"), new Text("setup"));
    }

    @Override
    protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
        context.write(new Text(line.getLength() < 2 ? "1" : "2"), new Text(offset + ":" + line));
    }

    @Override
    protected void cleanup(Context context) throws IOException, InterruptedException {
        context.getCounter("test", "cleanups").increment(1);
        context.write(new Text("1"), new Text("cleanup"));
    }
}
