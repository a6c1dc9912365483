package dev.cordon.tests.wiring.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.map.InverseMapper;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Appends each key to a local file, which stands for a database, and is slow for one. Arguments: input, output, file. */
public final class DatabaseJob extends Reducer<Text, LongWritable, Text, LongWritable> {
    private static final String FILE_SETTING = "database.file";
    private static final long DELAY_MILLIS = 2000;

    @Override
    protected void reduce(Text key, Iterable<LongWritable> values, Context context)
            throws IOException, InterruptedException {
        Files.writeString(
                java.nio.file.Path.of(context.getConfiguration().get(FILE_SETTING)),
                key + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.APPEND);
        Thread.sleep(key.toString().equals("c1") ? DELAY_MILLIS : 0);
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().set(FILE_SETTING, arguments[2]);
        job.setJarByClass(DatabaseJob.class);
        job.setMapperClass(InverseMapper.class);
        job.setReducerClass(DatabaseJob.class);
        job.setNumReduceTasks(4);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
