package org.lanford.reports;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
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
 * Finds the provider whose note has the most distinct words in each category; the first one wins a tie.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN
 */
public class RichestVocabulary extends Configured implements Tool {

    public static class RichestVocabularyMapper extends Mapper<LongWritable, Text, Text, Text> {
        private final Text outputKey = new Text();
        private final Text outputValue = new Text();
        private int keyColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",", -1);
            if (fields[Columns.CHARGE].equals("charge")) {
                return;
            }
            Set<String> words = new HashSet<>();
            for (String word : fields[Columns.NOTE].split(" ")) {
                words.add(word.toLowerCase());
            }
            outputKey.set(fields[keyColumn]);
            outputValue.set(fields[Columns.PROVIDER_ID] + ":" + words.size());
            context.write(outputKey, outputValue);
        }
    }

    public static class RichestVocabularyReducer extends Reducer<Text, Text, Text, Text> {

        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            long highest = Long.MIN_VALUE;
            String provider = "";
            for (Text value : values) {
                String[] parts = value.toString().split(":");
                long amount = Long.parseLong(parts[1]);
                if (amount > highest) {
                    highest = amount;
                    provider = parts[0];
                }
            }
            context.write(key, new Text(provider + "\t" + highest));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "richest vocabulary");
        job.setJarByClass(RichestVocabulary.class);
        job.setMapperClass(RichestVocabularyMapper.class);
        job.setReducerClass(RichestVocabularyReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new RichestVocabulary(), args));
    }
}
