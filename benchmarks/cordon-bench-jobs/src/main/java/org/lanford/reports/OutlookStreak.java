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
 * Finds the longest run of consecutive notes with a negative outlook, in input order, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN
 */
public class OutlookStreak {

    public static class OutlookStreakMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Encounter encounter = new Encounter();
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
            if (!encounter.parse(value)) {
                return;
            }
            outputKey.set(encounter.getString(keyColumn));
            outputValue.set(Lexicon.scoreOutlook(encounter.getNote()));
            context.write(outputKey, outputValue);
        }
    }

    public static class OutlookStreakReducer extends Reducer<Text, IntWritable, Text, IntWritable> {

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            int longest = 0;
            int current = 0;
            for (IntWritable value : values) {
                current = value.get() < 0 ? current + 1 : 0;
                longest = Math.max(longest, current);
            }
            context.write(key, new IntWritable(longest));
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "outlook streak");
        job.setJarByClass(OutlookStreak.class);
        job.setMapperClass(OutlookStreakMapper.class);
        job.setReducerClass(OutlookStreakReducer.class);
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
