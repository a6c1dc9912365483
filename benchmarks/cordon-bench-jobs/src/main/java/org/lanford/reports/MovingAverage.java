package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DoubleWritable;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * Reports the exponential moving average of a numeric column, in input order, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN VALUE_COLUMN
 */
public class MovingAverage extends Configured implements Tool {

    public static class MovingAverageMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private int keyColumn;
        private int valueColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            valueColumn = conf.getInt("report.value.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            outputKey.set(fields[keyColumn]);
            outputValue.set(Integer.parseInt(fields[valueColumn]));
            context.write(outputKey, outputValue);
        }
    }

    public static class MovingAverageReducer extends Reducer<Text, IntWritable, Text, DoubleWritable> {

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            double average = 0;
            for (IntWritable value : values) {
                average = 0.99 * average + 0.01 * value.get();
            }
            context.write(key, new DoubleWritable(average));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.setInt("report.value.column", Integer.parseInt(args[3]));
        Job job = Job.getInstance(conf, "moving average");
        job.setJarByClass(MovingAverage.class);
        job.setMapperClass(MovingAverageMapper.class);
        job.setReducerClass(MovingAverageReducer.class);
        job.setMapOutputValueClass(IntWritable.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(DoubleWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new MovingAverage(), args));
    }
}
