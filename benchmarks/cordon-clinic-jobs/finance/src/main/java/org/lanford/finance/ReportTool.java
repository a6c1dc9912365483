package org.lanford.finance;

import java.io.IOException;
import java.util.Arrays;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;

/** Driver boilerplate shared by the reports on the mapreduce API. */
public abstract class ReportTool extends Configured implements Tool {
    protected static void checkArguments(String[] args, String usage) {
        if (args.length != usage.split(" ").length) {
            throw new IllegalArgumentException("Expected arguments: " + usage + "; got " + Arrays.toString(args));
        }
    }

    protected Job createJob(String outputDirectory) throws IOException {
        Job job = Job.getInstance(getConf(), getClass().getSimpleName());
        job.setJarByClass(getClass());
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(Text.class);
        FileOutputFormat.setOutputPath(job, new Path(outputDirectory));
        return job;
    }

    protected Job createTotalsJob(
            Class<? extends Mapper<?, ?, Text, TotalsWritable>> mapperClass,
            String inputDirectory,
            String outputDirectory)
            throws IOException {
        Job job = createJob(outputDirectory);
        FileInputFormat.addInputPath(job, new Path(inputDirectory));
        job.setMapperClass(mapperClass);
        job.setCombinerClass(TotalsReducer.class);
        job.setReducerClass(TotalsReducer.class);
        job.setMapOutputValueClass(TotalsWritable.class);
        job.setOutputValueClass(TotalsWritable.class);
        return job;
    }

    /** Adds file to the distributed cache and returns the name of its symbolic link. */
    protected static String addLookup(Job job, String file) {
        Path path = new Path(file);
        job.addCacheFile(path.toUri());
        return path.getName();
    }
}
