package org.lanford.reports;

import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DoubleWritable;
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
 * Sums the decimal numbers that group 1 of a regular expression captures, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN PATTERN
 */
public class LabValueTotal extends Configured implements Tool {

    public static class LabValueTotalMapper extends Mapper<LongWritable, Text, Text, DoubleWritable> {
        private final Text outputKey = new Text();
        private final DoubleWritable outputValue = new DoubleWritable();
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
            String line = value.toString();
            if (line.startsWith("patient_id")) {
                return;
            }
            String[] fields = line.split(",");
            Matcher matcher = pattern.matcher(fields[Columns.NOTE]);
            double total = 0;
            while (matcher.find()) {
                total += Double.parseDouble(matcher.group(1));
            }
            outputKey.set(fields[keyColumn]);
            outputValue.set(total);
            context.write(outputKey, outputValue);
        }
    }

    public static class LabValueTotalReducer extends Reducer<Text, DoubleWritable, Text, DoubleWritable> {

        @Override
        protected void reduce(Text key, Iterable<DoubleWritable> values, Context context)
                throws IOException, InterruptedException {
            double sum = 0;
            for (DoubleWritable value : values) {
                sum += value.get();
            }
            context.write(key, new DoubleWritable(sum));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.set("report.pattern", args[3]);
        Job job = Job.getInstance(conf, "lab value total");
        job.setJarByClass(LabValueTotal.class);
        job.setMapperClass(LabValueTotalMapper.class);
        job.setReducerClass(LabValueTotalReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(DoubleWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new LabValueTotal(), args));
    }
}
