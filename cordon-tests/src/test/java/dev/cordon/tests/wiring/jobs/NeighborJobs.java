package dev.cordon.tests.wiring.jobs;

import dev.cordon.tests.Signals;
import dev.cordon.tests.slf4j.Log;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.Queue;
import java.util.TimeZone;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.VIntWritable;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.io.WritableName;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.map.RegexMapper;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Jobs that read or change what their JVM shares. Arguments: [-DNAME=VALUE]... MAPPER INPUT OUTPUT */
public final class NeighborJobs extends Configured implements Tool {
    private static final LongWritable ONE = new LongWritable(1);

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new NeighborJobs(), arguments));
    }

    @Override
    @SuppressWarnings("unchecked")
    public int run(String[] arguments) throws Exception {
        if (getConf().get("driver.zone") instanceof String zone) {
            TimeZone.setDefault(TimeZone.getTimeZone(zone));
        }
        Job job = Job.getInstance(getConf(), arguments[0]);
        job.setJarByClass(NeighborJobs.class);
        job.setMapperClass(
                (Class<? extends Mapper<?, ?, ?, ?>>) Class.forName(NeighborJobs.class.getName() + "$" + arguments[0]));
        job.setReducerClass(
                getConf().getBoolean("reducer.describes", false) ? DescribingReducer.class : LongSumReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.setInputPaths(job, new Path(arguments[1]));
        Path output = new Path(arguments[2]);
        FileOutputFormat.setOutputPath(job, output);
        boolean succeeded = job.waitForCompletion(false);
        try (OutputStream file = output.getFileSystem(getConf()).create(new Path(output, "driver"))) {
            file.write(TimeZone.getDefault().getID().getBytes(StandardCharsets.UTF_8));
        }
        return succeeded ? 0 : 1;
    }

    static String describeProcess() {
        return String.join(
                " ",
                TimeZone.getDefault().getID(),
                Locale.getDefault().toString(),
                Charset.defaultCharset().name(),
                System.getProperty("ward", "-"));
    }

    /** Emits one key for each line. */
    public abstract static class KeyMapper extends Mapper<Object, Text, Text, LongWritable> {
        abstract String createKey(String line);

        @Override
        protected void map(Object offset, Text line, Context context) throws IOException, InterruptedException {
            context.write(new Text(createKey(line.toString())), new LongWritable(1));
        }
    }

    public static class Plain extends KeyMapper {
        @Override
        String createKey(String line) {
            return "lines";
        }
    }

    public static class Registering extends Plain {
        @Override
        protected void setup(Context context) {
            WritableComparator.define(BytesWritable.class, new Text.Comparator());
        }
    }

    /** Emits Hadoop's name of a class, which the setting {@code route} may have it change first. */
    public static class Naming extends KeyMapper {
        @Override
        protected void setup(Context context) throws IOException {
            try {
                switch (context.getConfiguration().get("route", "")) {
                    case "handle" ->
                        MethodHandles.lookup()
                                .findStatic(
                                        WritableName.class,
                                        "setName",
                                        MethodType.methodType(void.class, Class.class, String.class))
                                .invoke(VIntWritable.class, "ward");
                    case "field" -> RegexMapper.GROUP = "ward";
                    default -> {}
                }
            } catch (Throwable e) {
                throw new IOException(e);
            }
        }

        @Override
        String createKey(String line) {
            return WritableName.getName(VIntWritable.class) + " " + RegexMapper.GROUP;
        }
    }

    public static class Trigonometric extends KeyMapper {
        @Override
        String createKey(String line) {
            return Double.toString(Math.sin(line.length()));
        }
    }

    public static class Zoned extends KeyMapper {
        @Override
        String createKey(String line) {
            return Instant.ofEpochSecond(line.length())
                    .atZone(ZoneId.of("America/Lima"))
                    .toString();
        }
    }

    public static class Formatting extends KeyMapper {
        @Override
        String createKey(String line) {
            return String.format("%.1f", 0.5);
        }
    }

    public static class Describing extends KeyMapper {
        @Override
        String createKey(String line) {
            return describeProcess();
        }
    }

    /** Each task sees the cluster's settings first, and then its own. */
    public static class Changing extends KeyMapper {
        private String before = "";

        @Override
        protected void setup(Context context) throws IOException {
            before = describeProcess();
            switch (context.getConfiguration().get("change")) {
                case "locale" -> Locale.setDefault(Locale.JAPAN);
                case "properties" -> System.getProperties().put("ward", "icu");
                default -> {
                    try {
                        TimeZone.class
                                .getMethod("setDefault", TimeZone.class)
                                .invoke(null, TimeZone.getTimeZone("Pacific/Fiji"));
                    } catch (Throwable e) {
                        before = "caught";
                    }
                }
            }
        }

        @Override
        String createKey(String line) {
            return before + " > " + describeProcess();
        }
    }

    public static class DescribingReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            context.write(new Text(key + " | " + describeProcess()), ONE);
        }
    }

    /** Its table takes an eighth of the tests' heap. */
    public static class Table extends KeyMapper {
        private long[][] table = new long[0][];

        @Override
        protected void setup(Context context) {
            table = new long[3000][1000];
        }

        @Override
        String createKey(String line) {
            return "rate " + table[line.length()][0];
        }
    }

    public static class StaticTable extends KeyMapper {
        private static final long[][] TABLE = new long[3000][1000];
        private static final ThreadLocal<Plain> HELPER = ThreadLocal.withInitial(Plain::new);

        @Override
        String createKey(String line) {
            return HELPER.get().createKey(line) + " " + TABLE[line.length()][0];
        }
    }

    /** Holds its thread while another job fills the heap, and swallows every error. */
    public static class Tolerant extends KeyMapper {
        @Override
        String createKey(String line) {
            try {
                Thread.sleep(500);
                return "size " + new byte[24 << 20].length;
            } catch (Throwable e) {
                return "malformed";
            }
        }
    }

    public static class Hoarding extends KeyMapper {
        private static final Queue<long[]> RETAINED = new ArrayDeque<>();

        @Override
        String createKey(String line) {
            while (true) {
                RETAINED.add(new long[1024]);
            }
        }
    }

    public static class Looping extends KeyMapper {
        @Override
        String createKey(String line) {
            long number = line.length();
            while (number != 0) {
                number = number * 3 | 1;
            }
            return line;
        }
    }

    public static class Libraries extends KeyMapper {
        @Override
        String createKey(String line) {
            return Stream.of(
                            "org.apache.log4j.Logger",
                            "org.apache.commons.math3.util.FastMath",
                            "com.google.gson.Gson",
                            "io.grpc.Channel",
                            "org.objectweb.asm.Type")
                    .filter(Libraries::isLoadable)
                    .map(name -> name.substring(name.lastIndexOf('.') + 1))
                    .collect(Collectors.joining(" "));
        }

        private static boolean isLoadable(String className) {
            try {
                Class.forName(className);
                return true;
            } catch (ClassNotFoundException e) {
                return false;
            }
        }
    }

    /** Writes a file outside its output directory; its first attempt then ends its own JVM. */
    public static class Crashing extends Plain {
        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            Thread thread = new Thread(() -> {});
            thread.start();
            // This gives the job a JVM that runs one task at a time.
            new File("scratch").createNewFile();
            FileSystem files = FileSystem.get(context.getConfiguration());
            Path sideFile = new Path(context.getConfiguration()
                    .get("side.file")
                    .replace("TASK", context.getTaskAttemptID().getTaskID().getId() + ""));

            files.create(sideFile, false).close();
            if (context.getTaskAttemptID().getTaskID().getId() == 0
                    && Signals.createFile(new File(context.getConfiguration().get("marker.file")))) {
                Log.startProcess(
                                "sh", "-c", "kill -9 " + ProcessHandle.current().pid())
                        .waitFor();
            }
        }
    }

    /** Once, ends a thread with an exception that the worker cannot trace to a job, as if the thread were its own. */
    public static class FailingThread extends Plain {
        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            // The first thread voids an attempt on reused classes, which must not have consumed the marker.
            runThread(() -> {});
            if (Signals.createFile(new File(context.getConfiguration().get("marker.file")))) {
                runThread(() -> {
                    throw new IllegalStateException("failed on purpose");
                });
            }
        }

        private static void runThread(Runnable body) throws IOException, InterruptedException {
            Thread thread;
            try {
                // A direct call of this constructor would give the job a process of its own.
                thread = Thread.class
                        .getConstructor(ThreadGroup.class, Runnable.class, String.class, long.class, boolean.class)
                        .newInstance(null, body, "essential", 0L, false);
                Thread.class.getMethod("start").invoke(thread);
            } catch (ReflectiveOperationException e) {
                throw new IOException(e);
            }
            thread.join();
        }
    }
}
