package org.lanford.reports;

import java.io.IOException;
import java.util.Arrays;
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
 * Builds a histogram of a numeric column for each category; the last bucket is open-ended.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN VALUE_COLUMN BUCKET_WIDTH
 */
public class HistogramByCategory {
    private static final int BUCKET_COUNT = 10;

    public static class HistogramByCategoryMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private int keyColumn;
        private int valueColumn;
        private int bucketWidth;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            valueColumn = conf.getInt("report.value.column", 0);
            bucketWidth = conf.getInt("report.bucket.width", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields[0].equals("patient_id")) {
                return;
            }
            outputKey.set(fields[keyColumn]);
            outputValue.set(Math.min(Integer.parseInt(fields[valueColumn]) / bucketWidth, BUCKET_COUNT - 1));
            context.write(outputKey, outputValue);
        }
    }

    public static class HistogramByCategoryReducer extends Reducer<Text, IntWritable, Text, Text> {

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            long[] buckets = new long[BUCKET_COUNT];
            for (IntWritable value : values) {
                buckets[value.get()]++;
            }
            context.write(key, new Text(Arrays.toString(buckets)));
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.setInt("report.value.column", Integer.parseInt(args[3]));
        conf.setInt("report.bucket.width", Integer.parseInt(args[4]));
        Job job = Job.getInstance(conf, "histogram by category");
        job.setJarByClass(HistogramByCategory.class);
        job.setMapperClass(HistogramByCategoryMapper.class);
        job.setReducerClass(HistogramByCategoryReducer.class);
        job.setMapOutputValueClass(IntWritable.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job;
    }

    public static void main(String[] args) throws Exception {
        System.exit(createJob(new Configuration(), args).waitForCompletion(true) ? 0 : 1);
    }
}
