package dev.cordon.tests.wiring.jobs;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.ShutdownHookManager;

/** Each map task emits one line about its process. Arguments: KIND INPUT OUTPUT LOCAL_FILE */
public final class TaskProcessJob {
    private TaskProcessJob() {}

    public static class ObservingMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            String line = switch (context.getJobName()) {
                case "working-directory" ->
                    changeDirectory(
                            configuration,
                            ((FileSplit) context.getInputSplit()).getPath().getParent());
                case "variables" ->
                    System.getenv("HADOOP_SITE_CODE") + " "
                            + (new File(System.getenv("LOOKUP")).isAbsolute()
                                    && new File(System.getenv("LOOKUP")).exists())
                            + " " + System.getenv("PATH").replaceFirst(":/.*", "");
                default -> throw new IOException("Unknown kind " + context.getJobName());
            };
            context.write(new Text(line), NullWritable.get());
        }

        private static String changeDirectory(Configuration configuration, Path directory) throws IOException {
            Path relative = new Path("a.txt");
            boolean isInherited = relative.getFileSystem(configuration).exists(relative);
            FileSystem.get(configuration).setWorkingDirectory(directory);
            try (FileSystem separate = FileSystem.newInstance(configuration)) {
                separate.setWorkingDirectory(new Path("/"));
                return separate.makeQualified(new Path("marker")).toUri().getPath() + " "
                        + relative.getFileSystem(configuration).exists(relative) + " " + isInherited;
            }
        }
    }

    public static class WritingMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            String line = "created";
            switch (context.getJobName()) {
                case "hooks" -> addHooks(new File(configuration.get("local")));
                case "job-directory" ->
                    File.createTempFile("scratch", "", new File(configuration.get("mapreduce.job.local.dir") + ""));
                default -> {
                    File spool = new File("spool.txt");
                    appendLine(spool, "row");
                    line = Files.readAllLines(spool.toPath()).size() + " lines";
                }
            }
            context.write(new Text(line), NullWritable.get());
        }

        private static void addHooks(File log) {
            Thread removed = new Thread(() -> appendLine(log, "removed"));
            Runtime.getRuntime().addShutdownHook(removed);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                throw new IllegalStateException("The other hooks still run");
            }));
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                throw new AssertionError("The other hooks still run");
            }));
            Thread taskThread = Thread.currentThread();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                try {
                    taskThread.join();
                } catch (InterruptedException e) {
                    throw new IllegalStateException(e);
                }
                appendLine(log, "jvm");
            }));
            ShutdownHookManager.get().addShutdownHook(() -> appendLine(log, "hadoop"), 50);
            Runtime.getRuntime().removeShutdownHook(removed);
        }

        private static void appendLine(File file, String line) {
            try {
                Files.writeString(file.toPath(), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance(new Configuration(), arguments[0]);
        job.setJarByClass(TaskProcessJob.class);
        job.setMapperClass(
                arguments[0].matches("working-directory|variables") ? ObservingMapper.class : WritingMapper.class);
        job.setNumReduceTasks(0);
        job.getConfiguration().set("local", arguments[3]);
        if (arguments[0].equals("variables")) {
            job.addCacheFile(new java.net.URI("file://" + arguments[3] + "#lookup.txt"));
            job.getConfiguration()
                    .set("mapreduce.map.env", "HADOOP_SITE_CODE=north,LOOKUP=$PWD/lookup.txt,PATH=venv/bin:$PATH");
        }
        FileInputFormat.addInputPath(job, new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
