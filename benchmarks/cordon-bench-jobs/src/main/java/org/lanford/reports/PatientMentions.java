package org.lanford.reports;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/**
 * Counts the matches of a regular expression in the notes of each patient.
 *
 * <p>Arguments: INPUT OUTPUT PATTERN
 */
public class PatientMentions extends Configured implements Tool {

    public static class PatientMentionsMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private Pattern pattern;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            pattern = Pattern.compile(conf.get("report.pattern"));
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields.length <= Columns.NOTE || "facility".equals(fields[Columns.FACILITY])) {
                return;
            }
            int count = Notes.countMatches(pattern, fields[Columns.NOTE]);
            if (count > 0) {
                outputKey.set(fields[Columns.PATIENT_ID]);
                outputValue.set(count);
                context.write(outputKey, outputValue);
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.set("report.pattern", args[2]);
        Job job = Job.getInstance(conf, "patient mentions");
        job.setJarByClass(PatientMentions.class);
        job.setMapperClass(PatientMentionsMapper.class);
        job.setCombinerClass(CountReducer.class);
        job.setReducerClass(CountReducer.class);
        job.setNumReduceTasks(4);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new PatientMentions(), args));
    }
}
