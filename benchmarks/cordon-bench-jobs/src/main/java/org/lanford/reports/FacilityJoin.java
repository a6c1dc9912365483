package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.MultipleInputs;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * Joins encounters with the facility table and reports a numeric column's total for each bed.
 *
 * <p>Arguments: INPUT OUTPUT VALUE_COLUMN FACILITIES
 */
public class FacilityJoin {
    public static class FacilityMapper extends Mapper<LongWritable, Text, Text, Text> {

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            context.write(new Text(fields[0]), new Text("F:" + fields[1] + ":" + fields[2]));
        }
    }

    public static class FacilityJoinMapper extends Mapper<LongWritable, Text, Text, Text> {
        private final Text outputKey = new Text();
        private final Text outputValue = new Text();
        private int valueColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            valueColumn = conf.getInt("report.value.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            outputKey.set(fields[Columns.FACILITY]);
            outputValue.set("E:" + fields[valueColumn]);
            context.write(outputKey, outputValue);
        }
    }

    public static class FacilityJoinReducer extends Reducer<Text, Text, Text, Text> {

        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            String name = "unknown";
            int bedCount = 1;
            long total = 0;
            for (Text value : values) {
                String[] parts = value.toString().split(":");
                if (parts[0].equals("F")) {
                    name = parts[1];
                    bedCount = Integer.parseInt(parts[2]);
                } else {
                    total += Long.parseLong(parts[1]);
                }
            }
            context.write(key, new Text(name + "\t" + total / bedCount));
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.value.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "facility join");
        job.setJarByClass(FacilityJoin.class);
        job.setReducerClass(FacilityJoinReducer.class);
        job.setNumReduceTasks(2);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        MultipleInputs.addInputPath(job, new Path(args[0]), TextInputFormat.class, FacilityJoinMapper.class);
        MultipleInputs.addInputPath(job, new Path(args[3]), TextInputFormat.class, FacilityMapper.class);
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job;
    }

    public static void main(String[] args) throws Exception {
        System.exit(createJob(new Configuration(), args).waitForCompletion(true) ? 0 : 1);
    }
}
