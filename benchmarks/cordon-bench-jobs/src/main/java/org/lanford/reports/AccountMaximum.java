package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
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

/**
 * Finds the largest value of a numeric column for each account.
 *
 * <p>Arguments: INPUT OUTPUT VALUE_COLUMN
 */
public class AccountMaximum {

    public static class AccountMaximumMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private int valueColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            valueColumn = conf.getInt("report.value.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields[0].equals("patient_id")) {
                return;
            }
            context.write(new Text(fields[Columns.ACCOUNT_ID]), new IntWritable(Integer.parseInt(fields[valueColumn])));
        }
    }

    public static class AccountMaximumReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private final IntWritable result = new IntWritable();

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            int maximum = Integer.MIN_VALUE;
            for (IntWritable value : values) {
                maximum = Math.max(maximum, value.get());
            }
            result.set(maximum);
            context.write(key, result);
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.value.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "account maximum");
        job.setJarByClass(AccountMaximum.class);
        job.setMapperClass(AccountMaximumMapper.class);
        job.setReducerClass(AccountMaximumReducer.class);
        job.setNumReduceTasks(4);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job;
    }

    public static void main(String[] args) throws Exception {
        System.exit(createJob(new Configuration(), args).waitForCompletion(true) ? 0 : 1);
    }
}
