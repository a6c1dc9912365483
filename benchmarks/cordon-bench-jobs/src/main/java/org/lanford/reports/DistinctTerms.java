package org.lanford.reports;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
 * Counts the distinct matches of a regular expression in the notes, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN PATTERN
 */
public class DistinctTerms extends Configured implements Tool {

    public static class DistinctTermsMapper extends Mapper<LongWritable, Text, Text, Text> {
        private final Text outputKey = new Text();
        private final Text outputValue = new Text();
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
            String[] fields = value.toString().split(",");
            if (fields.length <= Columns.NOTE || "facility".equals(fields[Columns.FACILITY])) {
                return;
            }
            Matcher matcher = pattern.matcher(fields[Columns.NOTE]);
            while (matcher.find()) {
                outputKey.set(fields[keyColumn]);
                outputValue.set(matcher.group().toLowerCase());
                context.write(outputKey, outputValue);
            }
        }
    }

    public static class DistinctTermsReducer extends Reducer<Text, Text, Text, IntWritable> {

        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            Set<String> distinct = new HashSet<>();
            for (Text value : values) {
                distinct.add(value.toString());
            }
            context.write(key, new IntWritable(distinct.size()));
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.set("report.pattern", args[3]);
        Job job = Job.getInstance(conf, "distinct terms");
        job.setJarByClass(DistinctTerms.class);
        job.setMapperClass(DistinctTermsMapper.class);
        job.setReducerClass(DistinctTermsReducer.class);
        job.setMapOutputValueClass(Text.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new DistinctTerms(), args));
    }
}
