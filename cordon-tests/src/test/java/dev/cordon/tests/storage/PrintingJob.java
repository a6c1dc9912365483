package dev.cordon.tests.storage;

import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Prints each line of its input to the job's log. Arguments: INPUT OUTPUT */
public final class PrintingJob {
    private PrintingJob() {}

    public static class PrintingMapper extends Mapper<Object, Text, Text, Text> {
        @Override
        protected void map(Object offset, Text line, Context context) {
            System.out.println(line);
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(PrintingJob.class);
        job.setMapperClass(PrintingMapper.class);
        FileInputFormat.setInputPaths(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
