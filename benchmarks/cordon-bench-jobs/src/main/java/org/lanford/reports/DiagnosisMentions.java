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
 * Counts the matches of a regular expression in the notes, by diagnosis.
 *
 * <p>Arguments: INPUT OUTPUT PATTERN
 */
public class DiagnosisMentions {

    public static class DiagnosisMentionsMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private Pattern pattern;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            pattern = Pattern.compile(conf.get("report.pattern"));
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            context.write(
                    new Text(fields[Columns.DIAGNOSIS_CODE]),
                    new IntWritable(Notes.countMatches(pattern, fields[Columns.NOTE])));
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.set("report.pattern", args[2]);
        Job job = Job.getInstance(conf, "diagnosis mentions");
        job.setJarByClass(DiagnosisMentions.class);
        job.setMapperClass(DiagnosisMentionsMapper.class);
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
