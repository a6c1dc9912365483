package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * Sums the outlook score of the notes by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN
 */
public class OutlookByCategory {

    public static class OutlookByCategoryMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private final Text outputKey = new Text();
        private final LongWritable outputValue = new LongWritable();
        private int keyColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields[0].equals("patient_id")) {
                return;
            }
            outputKey.set(fields[keyColumn]);
            outputValue.set(Lexicon.scoreOutlook(fields[Columns.NOTE]));
            context.write(outputKey, outputValue);
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "outlook by category");
        job.setJarByClass(OutlookByCategory.class);
        job.setMapperClass(OutlookByCategoryMapper.class);
        job.setCombinerClass(SumReducer.class);
        job.setReducerClass(SumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job;
    }

    public static void main(String[] args) throws Exception {
        System.exit(createJob(new Configuration(), args).waitForCompletion(true) ? 0 : 1);
    }
}
