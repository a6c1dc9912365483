package dev.cordon.tests.wiring.jobs;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Each reducer writes some settings, and then deprecates one. The driver deprecates OLD_NAME. Arguments: OLD_NAME INPUT OUTPUT */
public final class DeprecationJob extends Reducer<LongWritable, Text, Text, Text> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
        for (String name : new String[] {"first.name", "second.name", "new.name", "task.name", "mapred.reduce.tasks"}) {
            context.write(new Text(name + "=" + context.getConfiguration().get(name)), null);
        }
        Configuration.addDeprecation("task.name", "new.name");
    }

    public static void main(String[] arguments) throws Exception {
        Configuration.addDeprecation(arguments[0], "new.name");
        Job job = Job.getInstance();
        job.getConfiguration().set("first.name", "1");
        job.getConfiguration().set("second.name", "2");
        job.setJarByClass(DeprecationJob.class);
        job.setReducerClass(DeprecationJob.class);
        job.setNumReduceTasks(4);
        FileInputFormat.addInputPath(job, new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
