package org.lanford.reports;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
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
 * Counts the notes at each reading grade level, by category.
 *
 * <p>Arguments: INPUT OUTPUT KEY_COLUMN
 */
public class ReadabilityHistogram {

    public static class ReadabilityHistogramMapper extends Mapper<LongWritable, Text, Text, IntWritable> {
        private final Encounter encounter = new Encounter();
        private final Text outputKey = new Text();
        private final IntWritable outputValue = new IntWritable();
        private int keyColumn;

        @Override
        protected void setup(Context context) {
            Configuration conf = context.getConfiguration();
            keyColumn = conf.getInt("report.key.column", 0);
        }

        @Override
        protected void map(LongWritable key, Text value, Context context) throws IOException, InterruptedException {
            if (!encounter.parse(value)) {
                return;
            }
            outputKey.set(encounter.getString(keyColumn));
            outputValue.set((int) Notes.computeGradeLevel(encounter.getNote()));
            context.write(outputKey, outputValue);
        }
    }

    public static class ReadabilityHistogramReducer extends Reducer<Text, IntWritable, Text, Text> {

        @Override
        protected void reduce(Text key, Iterable<IntWritable> values, Context context)
                throws IOException, InterruptedException {
            Map<Integer, Integer> counts = new TreeMap<>();
            for (IntWritable value : values) {
                counts.put(value.get(), counts.getOrDefault(value.get(), 0) + 1);
            }
            context.write(key, new Text(counts.toString()));
        }
    }

    public static Job createJob(Configuration conf, String[] args) throws IOException {
        conf.setInt("report.key.column", Integer.parseInt(args[2]));
        Job job = Job.getInstance(conf, "readability histogram");
        job.setJarByClass(ReadabilityHistogram.class);
        job.setMapperClass(ReadabilityHistogramMapper.class);
        job.setReducerClass(ReadabilityHistogramReducer.class);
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
