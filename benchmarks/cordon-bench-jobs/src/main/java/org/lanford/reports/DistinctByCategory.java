package org.lanford.reports;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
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
 * Counts the distinct values of a column by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN VALUE_COLUMN
 */
public class DistinctByCategory extends Configured implements Tool {

    public static class DistinctByCategoryMapper extends Mapper<LongWritable, Text, Text, Text> {
        private final Encounter encounter = new Encounter();
        private final Text outputKey = new Text();
        private final Text outputValue = new Text();
        private int keyColumn;
        private int valueColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            valueColumn = conf.getInt("report.value.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (!encounter.parse(value)) {
                return;
            }
            outputKey.set(encounter.getString(keyColumn));
            outputValue.set(encounter.getString(valueColumn));
            context.write(outputKey, outputValue);
        }
    }

    public static class DistinctByCategoryReducer extends Reducer<Text, Text, Text, IntWritable> {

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
        conf.setInt("report.value.column", Integer.parseInt(args[3]));
        Job job = Job.getInstance(conf, "distinct by category");
        job.setJarByClass(DistinctByCategory.class);
        job.setMapperClass(DistinctByCategoryMapper.class);
        job.setReducerClass(DistinctByCategoryReducer.class);
        job.setMapOutputValueClass(Text.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new DistinctByCategory(), args));
    }
}
