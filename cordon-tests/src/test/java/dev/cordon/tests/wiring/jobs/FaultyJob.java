package dev.cordon.tests.wiring.jobs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Counts lines, and misbehaves in one stage. Arguments: FAULT map|reduce INPUT OUTPUT TASK_TIMEOUT_MILLIS */
public final class FaultyJob {
    private static final List<long[]> RETAINED = new ArrayList<>();

    private FaultyJob() {}

    public static class FaultyMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            injectFault(context.getConfiguration().get("fault.map", "none"));
            context.write(new Text("lines"), new LongWritable(1));
        }
    }

    public static class FaultyReducer extends LongSumReducer<Text> {
        @Override
        protected void cleanup(Context context) {
            injectFault(context.getConfiguration().get("fault.reduce", "none"));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance(new Configuration(), arguments[0] + "-" + arguments[1]);
        job.getConfiguration().set("fault." + arguments[1], arguments[0]);
        job.getConfiguration().set("mapreduce.task.timeout", arguments[4]);
        job.setJarByClass(FaultyJob.class);
        job.setMapperClass(FaultyMapper.class);
        job.setReducerClass(FaultyReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.setInputPaths(job, new Path(arguments[2]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[3]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }

    /** The shell's child outlives the shell unless it is killed too. */
    private static void waitForSubprocess() {
        try {
            Process shell = new ProcessBuilder("sh", "-c", "sleep 900 & echo $!; wait").start();
            System.out.println("subprocess " + shell.inputReader().readLine() + " started");
            shell.inputReader().readLine();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void injectFault(String fault) {
        switch (fault) {
            case "throw" -> throw new IllegalStateException("thrown by the job");
            case "exit" -> System.exit(0);
            case "recurse" -> injectFault(fault);
            case "backtrack" -> "a".repeat(200).matches("(a|aa)+\\1(a|aa)+b");
            case "loop" -> {
                System.out.println("looping");
                while (true) {
                    Thread.onSpinWait();
                }
            }
            case "spawn" -> waitForSubprocess();
            case "allocate" -> {
                while (true) {
                    RETAINED.add(new long[64]);
                }
            }
            default -> {}
        }
    }
}
