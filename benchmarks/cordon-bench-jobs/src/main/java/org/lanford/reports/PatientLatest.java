package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.TextInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/**
 * Reports a column's value at each patient's latest encounter; the first one wins a tie.
 *
 * <p>Arguments: INPUT OUTPUT VALUE_COLUMN
 */
public class PatientLatest {

    public static class PatientLatestMapper extends Mapper<LongWritable, Text, Text, Text> {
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
            String line = value.toString();
            if (line.startsWith("patient_id")) {
                return;
            }
            String[] fields = line.split(",");
            outputKey.set(fields[Columns.PATIENT_ID]);
            outputValue.set(fields[Columns.SERVICE_DATE] + "|" + fields[valueColumn]);
            context.write(outputKey, outputValue);
        }
    }

    public static class PatientLatestReducer extends Reducer<Text, Text, Text, Text> {

        @Override
        protected void reduce(Text key, Iterable<Text> values, Context context)
                throws IOException, InterruptedException {
            String latestDate = "";
            String latestValue = "";
            for (Text value : values) {
                String[] parts = value.toString().split("\\|");
                if (parts[0].compareTo(latestDate) > 0) {
                    latestDate = parts[0];
                    latestValue = parts[1];
                }
            }
            context.write(key, new Text(latestDate + "\t" + latestValue));
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.value.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "patient latest");
        job.setJarByClass(PatientLatest.class);
        job.setMapperClass(PatientLatestMapper.class);
        job.setReducerClass(PatientLatestReducer.class);
        job.setNumReduceTasks(4);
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
