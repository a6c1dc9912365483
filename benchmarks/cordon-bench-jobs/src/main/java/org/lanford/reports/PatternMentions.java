package org.lanford.reports;

import java.io.IOException;
import java.util.regex.Pattern;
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
 * Counts the matches of a regular expression in the notes, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN PATTERN
 */
public class PatternMentions {

    public static class PatternMentionsMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Text outputKey = new Text();
        private final LongWritable outputValue = new LongWritable();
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
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            int count = Notes.countMatches(pattern, fields[Columns.NOTE]);
            if (count > 0) {
                outputKey.set(fields[keyColumn]);
                outputValue.set(count);
                context.write(outputKey, outputValue);
            }
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.set("report.pattern", args[3]);
        Job job = Job.getInstance(conf, "pattern mentions");
        job.setJarByClass(PatternMentions.class);
        job.setMapperClass(PatternMentionsMapper.class);
        job.setCombinerClass(SumReducer.class);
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
