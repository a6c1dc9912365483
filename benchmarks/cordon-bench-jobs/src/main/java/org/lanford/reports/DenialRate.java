package org.lanford.reports;

import java.io.IOException;
import java.util.Locale;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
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
 * Reports the share of denied claims by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN
 */
public class DenialRate extends Configured implements Tool {

    public static class DenialRateMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private int keyColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields.length <= Columns.NOTE || "facility".equals(fields[Columns.FACILITY])) {
                return;
            }
            outputKey.set(fields[keyColumn].trim());
            outputValue.set(fields[Columns.CLAIM_STATUS].equals("CLM-DENY") ? 1 : 0);
            context.write(outputKey, outputValue);
        }
    }

    public static class DenialRateReducer extends Reducer<Text, IntWritable, Text, Text> {

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            int deniedCount = 0;
            int claimCount = 0;
            for (IntWritable value : values) {
                claimCount++;
                if (value.get() == 1) {
                    deniedCount++;
                }
            }
            context.write(
                    key,
                    new Text(String.format(Locale.ROOT, "%d\t%.4f", claimCount, (double) deniedCount / claimCount)));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "denial rate");
        job.setJarByClass(DenialRate.class);
        job.setMapperClass(DenialRateMapper.class);
        job.setReducerClass(DenialRateReducer.class);
        job.setMapOutputValueClass(IntWritable.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new DenialRate(), args));
    }
}
