package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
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
 * Sums a numeric column by account, over encounters from a given date.
 *
 * <p>Arguments: INPUT OUTPUT VALUE_COLUMN FIRST_DATE
 */
public class AccountTotal extends Configured implements Tool {

    public static class AccountTotalMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Text outputKey = new Text();
        private final LongWritable outputValue = new LongWritable();
        private int valueColumn;
        private String firstDate;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            valueColumn = conf.getInt("report.value.column", 0);
            firstDate = conf.get("report.first.date");
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            if (fields[Columns.SERVICE_DATE].compareTo(firstDate) >= 0) {
                outputKey.set(fields[Columns.ACCOUNT_ID]);
                outputValue.set(Long.parseLong(fields[valueColumn]));
                context.write(outputKey, outputValue);
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.value.column", Integer.parseInt(args[2]));
        conf.set("report.first.date", args[3]);
        Job job = Job.getInstance(conf, "account total");
        job.setJarByClass(AccountTotal.class);
        job.setMapperClass(AccountTotalMapper.class);
        job.setCombinerClass(SumReducer.class);
        job.setReducerClass(SumReducer.class);
        job.setNumReduceTasks(8);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new AccountTotal(), args));
    }
}
