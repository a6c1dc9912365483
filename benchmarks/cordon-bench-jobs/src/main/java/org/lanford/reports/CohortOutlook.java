package org.lanford.reports;

import java.io.IOException;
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
 * Counts, by category, the notes of a diagnosis cohort with a negative outlook.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN DIAGNOSIS_PREFIX
 */
public class CohortOutlook extends Configured implements Tool {

    public static class CohortOutlookMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private static final IntWritable ONE = new IntWritable(1);
        private final Text outputKey = new Text();
        private int keyColumn;
        private String diagnosisPrefix;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
            diagnosisPrefix = conf.get("report.diagnosis.prefix");
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            String[] fields = value.toString().split(",");
            if (fields.length <= Columns.NOTE || "facility".equals(fields[Columns.FACILITY])) {
                return;
            }
            if (!fields[Columns.DIAGNOSIS_CODE].startsWith(diagnosisPrefix)) {
                return;
            }
            if (Lexicon.scoreOutlook(fields[Columns.NOTE]) < 0) {
                outputKey.set(fields[keyColumn]);
                context.write(outputKey, ONE);
            }
        }
    }

    @Override
    public int run(String[] args) throws Exception {
        Configuration conf = getConf();
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        conf.set("report.diagnosis.prefix", args[3]);
        Job job = Job.getInstance(conf, "cohort outlook");
        job.setJarByClass(CohortOutlook.class);
        job.setMapperClass(CohortOutlookMapper.class);
        job.setReducerClass(CountReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(IntWritable.class);
        job.setInputFormatClass(TextInputFormat.class);
        FileInputFormat.addInputPath(job, new Path(args[0]));
        FileOutputFormat.setOutputPath(job, new Path(args[1]));
        return job.waitForCompletion(true) ? 0 : 1;
    }

    public static void main(String[] args) throws Exception {
        System.exit(ToolRunner.run(new CohortOutlook(), args));
    }
}
