package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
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

/**
 * Reports the dates on which the running total of a numeric column passes each power of ten, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN VALUE_COLUMN
 */
public class BudgetMilestones {

    public static class BudgetMilestonesMapper extends Mapper<LongWritable, Text, DatedKey, IntWritable> {
        private final DatedKey outputKey = new DatedKey();
        private final IntWritable outputValue = new IntWritable();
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
            String[] fields = value.toString().split(",");
            if (fields.length <= Columns.NOTE || "facility".equals(fields[Columns.FACILITY])) {
                return;
            }
            outputKey.set(fields[keyColumn], fields[Columns.SERVICE_DATE]);
            outputValue.set(Integer.parseInt(fields[valueColumn]));
            context.write(outputKey, outputValue);
        }
    }

    public static class BudgetMilestonesReducer extends Reducer<DatedKey, IntWritable, Text, Text> {

        @Override
        protected void reduce(DatedKey key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            long total = 0;
            long milestone = 1000;
            for (IntWritable value : values) {
                total += value.get();
                while (total >= milestone) {
                    context.write(new Text(key.getCategory()), new Text(milestone + "\t" + key.getDate()));
                    milestone *= 10;
                }
            }
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.setInt("report.value.column", Integer.parseInt(args[3]));
        Job job = Job.getInstance(conf, "budget milestones");
        job.setJarByClass(BudgetMilestones.class);
        job.setMapperClass(BudgetMilestonesMapper.class);
        job.setReducerClass(BudgetMilestonesReducer.class);
        job.setNumReduceTasks(4);
        job.setPartitionerClass(DatedKey.CategoryPartitioner.class);
        job.setGroupingComparatorClass(DatedKey.CategoryComparator.class);
        job.setMapOutputKeyClass(DatedKey.class);
        job.setMapOutputValueClass(IntWritable.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job;
    }

    public static void main(String[] args) throws Exception {
        System.exit(createJob(new Configuration(), args).waitForCompletion(true) ? 0 : 1);
    }
}
