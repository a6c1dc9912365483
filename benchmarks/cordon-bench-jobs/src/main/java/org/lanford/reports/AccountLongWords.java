package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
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
 * Finds the largest number of long words in one note of each account.
 *
 * <p>Arguments: INPUT OUTPUT MINIMUM_SYLLABLES
 */
public class AccountLongWords extends Configured implements Tool {

    public static class AccountLongWordsMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private int minimumSyllables;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            minimumSyllables = conf.getInt("report.minimum.syllables", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            int count = 0;
            for (String word : Notes.tokenize(fields[Columns.NOTE])) {
                if (Notes.countSyllables(word) >= minimumSyllables) {
                    count++;
                }
            }
            outputKey.set(fields[Columns.ACCOUNT_ID]);
            outputValue.set(count);
            context.write(outputKey, outputValue);
        }
    }

    public static class AccountLongWordsReducer extends Reducer<Text, IntWritable, Text, IntWritable> {
        private final IntWritable result = new IntWritable();

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            int maximum = Integer.MIN_VALUE;
            for (IntWritable value : values) {
                maximum = Math.max(maximum, value.get());
            }
            result.set(maximum);
            context.write(key, result);
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.minimum.syllables", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "account long words");
        job.setJarByClass(AccountLongWords.class);
        job.setMapperClass(AccountLongWordsMapper.class);
        job.setCombinerClass(AccountLongWordsReducer.class);
        job.setReducerClass(AccountLongWordsReducer.class);
        job.setNumReduceTasks(4);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new AccountLongWords(), args));
    }
}
