package org.lanford.reports;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.StringTokenizer;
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
 * Counts findings that follow a negation within three words, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN FINDINGS
 */
public class NegatedFindings extends Configured implements Tool {

    public static class NegatedFindingsMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final int WINDOW = 3;
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private int keyColumn;
        private Set<String> findings;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            findings = new HashSet<>(Arrays.asList(conf.getStrings("report.findings")));
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            StringTokenizer tokens = new StringTokenizer(fields[Columns.NOTE].toLowerCase(), " .;:/");
            int wordsSinceNegation = WINDOW;
            int count = 0;
            while (tokens.hasMoreTokens()) {
                String token = tokens.nextToken();
                if (token.equals("no") || token.equals("denies") || token.equals("without")) {
                    wordsSinceNegation = 0;
                } else {
                    if (findings.contains(token) && wordsSinceNegation < WINDOW) {
                        count++;
                    }
                    wordsSinceNegation++;
                }
            }
            outputKey.set(fields[keyColumn]);
            outputValue.set(count);
            context.write(outputKey, outputValue);
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.set("report.findings", args[3]);
        Job job = Job.getInstance(conf, "negated findings");
        job.setJarByClass(NegatedFindings.class);
        job.setMapperClass(NegatedFindingsMapper.class);
        job.setCombinerClass(CountReducer.class);
        job.setReducerClass(CountReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new NegatedFindings(), args));
    }
}
