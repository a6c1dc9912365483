package org.lanford.reports;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * Finds the largest number that group 1 of a regular expression captures, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN PATTERN
 */
public class PeakMeasurement {

    public static class PeakMeasurementMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Encounter encounter = new Encounter();
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private int keyColumn;
        private Pattern pattern;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            pattern = Pattern.compile(conf.get("report.pattern"));
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (!encounter.parse(value)) {
                return;
            }
            Matcher matcher = pattern.matcher(encounter.getNote());
            while (matcher.find()) {
                outputKey.set(encounter.getString(keyColumn));
                outputValue.set(Integer.parseInt(matcher.group(1)));
                context.write(outputKey, outputValue);
            }
        }
    }

    public static class PeakMeasurementReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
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
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.set("report.pattern", args[3]);
        Job job = Job.getInstance(conf, "peak measurement");
        job.setJarByClass(PeakMeasurement.class);
        job.setMapperClass(PeakMeasurementMapper.class);
        job.setCombinerClass(PeakMeasurementReducer.class);
        job.setReducerClass(PeakMeasurementReducer.class);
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
