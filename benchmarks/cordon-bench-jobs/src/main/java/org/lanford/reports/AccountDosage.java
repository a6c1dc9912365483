package org.lanford.reports;

import java.io.IOException;
import java.util.regex.Matcher;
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
 * Sums the doses that group 1 of a regular expression captures, by account.
 *
 * <p>Arguments: INPUT OUTPUT PATTERN
 */
public class AccountDosage {

    public static class AccountDosageMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Text outputKey = new Text();
        private final LongWritable outputValue = new LongWritable();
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
            Matcher matcher = pattern.matcher(fields[Columns.NOTE]);
            long dose = 0;
            while (matcher.find()) {
                dose += Long.parseLong(matcher.group(1));
            }
            outputKey.set(fields[Columns.ACCOUNT_ID]);
            outputValue.set(dose);
            context.write(outputKey, outputValue);
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.set("report.pattern", args[2]);
        Job job = Job.getInstance(conf, "account dosage");
        job.setJarByClass(AccountDosage.class);
        job.setMapperClass(AccountDosageMapper.class);
        job.setReducerClass(SumReducer.class);
        job.setNumReduceTasks(4);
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
