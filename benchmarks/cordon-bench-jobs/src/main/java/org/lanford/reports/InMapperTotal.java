package org.lanford.reports;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * Sums a numeric column by category, combining in the mapper.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN VALUE_COLUMN
 */
public class InMapperTotal {

    public static class InMapperTotalMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Map<String, Long> totals = new HashMap<>();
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
            String[] fields = value.toString().split(",");
            if (fields[0].equals("patient_id")) {
                return;
            }
            totals.merge(fields[keyColumn], Long.parseLong(fields[valueColumn]), Long::sum);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (Map.Entry<String, Long> total : totals.entrySet()) {
                context.write(new Text(total.getKey()), new LongWritable(total.getValue()));
            }
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.setInt("report.value.column", Integer.parseInt(args[3]));
        Job job = Job.getInstance(conf, "in mapper total");
        job.setJarByClass(InMapperTotal.class);
        job.setMapperClass(InMapperTotalMapper.class);
        job.setReducerClass(SumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job;
    }

    public static void main(String[] args) throws Exception {
        System.exit(createJob(new Configuration(), args).waitForCompletion(true) ? 0 : 1);
    }
}
