package dev.cordon.tests.wiring.jobs;

import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Joins records with their categories through MultipleInputs, in small splits. Arguments: input and output directory. */
public final class JoinJob {
    private JoinJob() {}

    /** Drops the first line of each split, as jobs that mean to skip the header do. */
    public static class RecordMapper extends Mapper<LongWritable, Text, Text, Text> {
        private boolean isFirst = true;

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (isFirst) {
                isFirst = false;
                return;
            }
            String[] fields = value.toString().split(",", -1);
            context.write(new Text(fields[1]), new Text(fields[0] + ":" + fields[2]));
        }
    }

    /** Emits each category's title. */
    public static class CategoryMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",", -1);
            context.write(new Text(fields[0]), new Text(fields[1]));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(JoinJob.class);
        job.setJobName("join");
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileInputFormat.setMaxInputSplitSize(job, 12_000);
        MultipleInputs.addInputPath(job, new Path(arguments[0], "records"), TextInputFormat.class, RecordMapper.class);
        MultipleInputs.addInputPath(
                job, new Path(arguments[0], "categories"), TextInputFormat.class, CategoryMapper.class);
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
