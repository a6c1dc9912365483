package org.lanford.reports;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * Averages the highest systolic pressure of each note by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN
 */
public class MeanBloodPressure extends Configured implements Tool {

    public static class MeanBloodPressureMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final Pattern PRESSURE =
                Pattern.compile("(?:BP|blood pressure)\\s+(\\d{2,3})/(\\d{2,3})", Pattern.CASE_INSENSITIVE);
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
            String line = value.toString();
            if (line.startsWith("patient_id")) {
                return;
            }
            String[] fields = line.split(",");
            Matcher matcher = PRESSURE.matcher(fields[Columns.NOTE]);
            int highest = 0;
            while (matcher.find()) {
                highest = Math.max(highest, Integer.parseInt(matcher.group(1)));
            }
            if (highest > 0) {
                outputKey.set(fields[keyColumn]);
                outputValue.set(highest);
                context.write(outputKey, outputValue);
            }
        }
    }

    public static class MeanBloodPressureReducer extends Reducer<Text, IntWritable, Text, DoubleWritable> {

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            long sum = 0;
            long count = 0;
            for (IntWritable value : values) {
                sum += value.get();
                count++;
            }
            context.write(key, new DoubleWritable((double) sum / count));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "mean blood pressure");
        job.setJarByClass(MeanBloodPressure.class);
        job.setMapperClass(MeanBloodPressureMapper.class);
        job.setReducerClass(MeanBloodPressureReducer.class);
        job.setMapOutputValueClass(IntWritable.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(DoubleWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new MeanBloodPressure(), args));
    }
}
