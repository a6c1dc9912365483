package dev.cordon.bench.chaos;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** A job that must fail, and harm no other. Arguments: the name of a {@link Fault.Action}, the input and the output. */
public final class MisbehavingJob {
    private static final String ACTION_SETTING = "misbehaving.action";
    private static final long TASK_TIMEOUT_MILLIS = 3_000;

    private MisbehavingJob() {}

    public static void main(String[] arguments) throws IOException, InterruptedException, ClassNotFoundException {
        Configuration configuration = new Configuration();
        configuration.set(ACTION_SETTING, arguments[0]);
        configuration.setLong("mapreduce.task.timeout", TASK_TIMEOUT_MILLIS);
        Job job = Job.getInstance(configuration, arguments[0]);
        job.setJarByClass(MisbehavingJob.class);
        job.setMapperClass(MisbehavingMapper.class);
        FileInputFormat.setInputPaths(job, new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }

    /** Misbehaves on its first record. */
    public static final class MisbehavingMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        private final List<long[]> retainedArrays = new ArrayList<>();

        @Override
        protected void map(LongWritable offset, Text line, Context context) {
            switch (context.getConfiguration().get(ACTION_SETTING)) {
                case "JOB_EXITS" -> System.exit(0);
                case "JOB_LOOPS" -> {
                    while (true) {
                        Thread.onSpinWait();
                    }
                }
                case "JOB_EXHAUSTS_MEMORY" -> {
                    while (true) {
                        retainedArrays.add(new long[1024]);
                    }
                }
                default -> {
                    TimeZone.setDefault(TimeZone.getTimeZone("Pacific/Kiritimati"));
                    Locale.setDefault(Locale.GERMANY);
                    throw new IllegalStateException("The job has changed the default time zone and locale");
                }
            }
        }
    }
}
