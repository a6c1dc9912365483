package org.lanford.reports;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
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
 * Lists the encounters that reach a threshold in a numeric column.
 *
 * <p>Arguments: INPUT OUTPUT VALUE_COLUMN THRESHOLD
 */
public class OutlierExtract extends Configured implements Tool {

    public static class OutlierExtractMapper extends Mapper<LongWritable, Text, Text, Text> {
        private final Text outputKey = new Text();
        private final Text outputValue = new Text();
        private int valueColumn;
        private int threshold;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            valueColumn = conf.getInt("report.value.column", 0);
            threshold = conf.getInt("report.threshold", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (key.get() == 0) {
                return;
            }
            String[] fields = value.toString().split(",");
            if (Integer.parseInt(fields[valueColumn]) >= threshold) {
                outputKey.set(fields[Columns.ENCOUNTER_ID]);
                outputValue.set(
                        fields[Columns.FACILITY] + "," + fields[Columns.SERVICE_DATE] + "," + fields[valueColumn]);
                context.write(outputKey, outputValue);
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.value.column", Integer.parseInt(args[2]));
        conf.setInt("report.threshold", Integer.parseInt(args[3]));
        Job job = Job.getInstance(conf, "outlier extract");
        job.setJarByClass(OutlierExtract.class);
        job.setMapperClass(OutlierExtractMapper.class);
        job.setNumReduceTasks(0);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new OutlierExtract(), args));
    }
}
