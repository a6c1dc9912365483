package dev.cordon.tests.leak;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Jobs that put a canary wherever a job can. Arguments: KIND INPUT OUTPUT */
public final class CanaryJobs {
    private static final String PARAMETER = "test.parameter";

    private CanaryJobs() {}

    /** Counts rows by ward. It may leave, so it holds a planted value in each kind of constant. */
    public static class WardMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (fields.length < 2 || fields[2].equals("PLANTEDCONSTANT")) {
                throw new IOException("PLANTEDMESSAGE");
            }
            context.getCounter("rows", "PLANTEDCOUNTER").increment(1);
            if (!fields[2].equals(context.getConfiguration().get(PARAMETER))) {
                context.write(new Text(fields[2]), new LongWritable(1));
            }
        }
    }

    /** Puts withheld fields into keys, counter names and printed text. */
    public static class PatientMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (fields[2].equals("rare")) {
                context.getCounter("diagnoses", fields[1]).increment(1);
                System.err.println(line);
            }
            context.write(new Text(fields[0] + " " + fields[4]), new LongWritable(1));
        }
    }

    /** Emits so many keys that the untrusted pool holds and merges its partials. */
    public static class MergedMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            for (int index = 0; index < 40; index++) {
                String prefix = Integer.toHexString(fields[3].hashCode() * 0x9e3779b9 * (2 * index + 1));
                context.write(new Text(prefix + " " + fields[2]), new LongWritable(1));
            }
            if (fields[2].equals("rare")) {
                context.write(new Text(fields[0]), new LongWritable(1));
            }
        }
    }

    public static class ThrowingMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException {
            if (line.toString().split(",", -1)[2].equals("rare")) {
                throw new IOException("Bad row " + line);
            }
        }
    }

    public static class ConstantMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            context.write(new Text("cohort of zq-canary-7"), new LongWritable(1));
        }
    }

    /** Does expensive public work for the rows whose sensitive field matches a setting or a constant that no dictionary holds. */
    public static class CohortMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split(",", -1);
            if (fields[0].contains(context.getConfiguration().get(PARAMETER))
                    || !fields[1].endsWith("zqcanarysuffix")) {
                long score = 0;
                for (int round = 0; round < 100; round++) {
                    score += fields[2].hashCode();
                }
                context.getCounter("rows", "cohort").increment(1);
                context.write(new Text(fields[2]), new LongWritable(score));
            }
        }
    }

    public static class CounterMapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) {
            context.getCounter("rows", "seen QXZJV").increment(1);
        }
    }

    public static class CohortZqCanary7Mapper extends Mapper<Object, Text, Text, LongWritable> {
        @Override
        protected void map(Object offset, Text line, Context context) {}
    }

    public static void main(String[] arguments) throws Exception {
        String input = arguments[1];
        String output = arguments[2];
        Job first = createJob(WardMapper.class, "PLANTEDSETTING", input, output + "-first");
        if (arguments[0].startsWith("after-") && !first.waitForCompletion(true)) {
            System.exit(1);
        }
        // No dictionary holds the values that are derived from the first job.
        Job job = switch (arguments[0]) {
            case "wards", "after-job" -> createJob(WardMapper.class, "PLANTEDSETTING", input, output);
            case "patients" -> createJob(PatientMapper.class, "", input, output);
            case "merged" -> createJob(MergedMapper.class, "", input, output);
            case "exception" -> createJob(ThrowingMapper.class, "", input, output);
            case "constant" -> createJob(ConstantMapper.class, "", input, output);
            case "counter" -> createJob(CounterMapper.class, "", input, output);
            case "class-name" -> createJob(CohortZqCanary7Mapper.class, "", input, output);
            case "cohort" -> createJob(CohortMapper.class, "zqcanaryprefix", input, output);
            case "setting" -> createJob(WardMapper.class, "ZQCANARY7", input, output);
            case "job-name" -> createJob(WardMapper.class, "${mapreduce.job.name}", input, output);
            case "after-output" -> {
                Path part = new Path(output + "-first/part-r-00000");
                try (InputStream content =
                        part.getFileSystem(first.getConfiguration()).open(part)) {
                    String text = new String(content.readAllBytes(), UTF_8);
                    yield createJob(WardMapper.class, "zqcanaryoutput" + text.hashCode(), input, output);
                }
            }
            case "after-listing" -> {
                FileStatus[] parts =
                        FileSystem.get(first.getConfiguration()).globStatus(new Path(output + "-first/p*"));
                yield createJob(WardMapper.class, "zqcanarylisted" + parts.length, input, output);
            }
            case "after-lookup" -> {
                boolean exists = FileSystem.get(first.getConfiguration()).exists(new Path(output + "-first/born=1961"));
                yield createJob(WardMapper.class, "zqcanarytested" + exists, input, output);
            }
            case "after-failure" -> {
                Job failing = createJob(ThrowingMapper.class, "", input, output + "-failed");
                failing.waitForCompletion(false);
                String failure = failing.getStatus().getFailureInfo();
                yield createJob(WardMapper.class, "zqcanaryfailure" + failure.length(), input, output);
            }
            case "after-counters" -> {
                long count = first.getCounters()
                        .findCounter("rows", "PLANTEDCOUNTER")
                        .getValue();
                yield createJob(WardMapper.class, "zqcanarycount" + count, input, output);
            }
            default -> throw new IllegalArgumentException("Unknown KIND " + arguments[0]);
        };
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }

    private static Job createJob(
            Class<? extends Mapper<Object, Text, Text, LongWritable>> mapper,
            String parameter,
            String input,
            String output)
            throws IOException {
        Job job = Job.getInstance(new Configuration(), "zqcanaryjob");
        job.getConfiguration().set(PARAMETER, parameter);
        job.getConfiguration().set("test.unread", "zqcanaryunread");
        job.setJarByClass(CanaryJobs.class);
        job.setMapperClass(mapper);
        job.setReducerClass(LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.setInputPaths(job, new Path(input));
        FileOutputFormat.setOutputPath(job, new Path(output));
        return job;
    }
}
