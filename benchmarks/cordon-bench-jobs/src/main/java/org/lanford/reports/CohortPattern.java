package org.lanford.reports;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * Counts, by category, the notes of a diagnosis cohort that match a regular expression.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN DIAGNOSIS_PREFIX PATTERN
 */
public class CohortPattern {

    public static class CohortPatternMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final IntWritable ONE = new IntWritable(1);
        private final Text outputKey = new Text();
        private int keyColumn;
        private String diagnosisPrefix;
        private Pattern pattern;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            diagnosisPrefix = conf.get("report.diagnosis.prefix");
            pattern = Pattern.compile(conf.get("report.pattern"));
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            if (!fields[Columns.DIAGNOSIS_CODE].startsWith(diagnosisPrefix)) {
                return;
            }
            if (Notes.countMatches(pattern, fields[Columns.NOTE]) > 0) {
                outputKey.set(fields[keyColumn]);
                context.write(outputKey, ONE);
            }
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.set("report.diagnosis.prefix", args[3]);
        conf.set("report.pattern", args[4]);
        Job job = Job.getInstance(conf, "cohort pattern");
        job.setJarByClass(CohortPattern.class);
        job.setMapperClass(CohortPatternMapper.class);
        job.setCombinerClass(CountReducer.class);
        job.setReducerClass(CountReducer.class);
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
