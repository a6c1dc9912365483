package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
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
 * Reports the count, total and maximum of a numeric column for each account.
 *
 * <p>Arguments: INPUT OUTPUT VALUE_COLUMN
 */
public class AccountSummary extends Configured implements Tool {

    public static class AccountSummaryMapper extends Mapper<LongWritable, Text, Text, AmountSummary> {
        private final Encounter encounter = new Encounter();
        private final Text outputKey = new Text();
        private final AmountSummary outputValue = new AmountSummary();
        private int valueColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            valueColumn = conf.getInt("report.value.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (!encounter.parse(value)) {
                return;
            }
            outputKey.set(encounter.getString(Columns.ACCOUNT_ID));
            outputValue.set(encounter.getLong(valueColumn));
            context.write(outputKey, outputValue);
        }
    }

    public static class AccountSummaryReducer extends Reducer<Text, AmountSummary, Text, AmountSummary> {

        @Override
        protected void reduce(Text key, Iterable<AmountSummary> values, Context context)
                throws IOException, InterruptedException {
            AmountSummary summary = new AmountSummary();
            for (AmountSummary value : values) {
                summary.add(value);
            }
            context.write(key, summary);
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.value.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "account summary");
        job.setJarByClass(AccountSummary.class);
        job.setMapperClass(AccountSummaryMapper.class);
        job.setReducerClass(AccountSummaryReducer.class);
        job.setNumReduceTasks(8);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(AmountSummary.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new AccountSummary(), args));
    }
}
