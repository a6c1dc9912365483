package dev.cordon.tests.wiring.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Jobs that use the common pool, unclosed streams, or class path entries other than jars. Arguments: KIND INPUT OUTPUT. */
public final class IdiomJobs {
    private IdiomJobs() {}

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().setStrings("arguments", arguments);
        job.setJarByClass(IdiomJobs.class);
        job.setMapperClass(IdiomMapper.class);
        FileInputFormat.addInputPath(job, new Path(arguments[1], "rows.txt"));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2], "job"));
        if (arguments[0].equals("class-path")) {
            job.addFileToClassPath(new Path(arguments[1], "rows.txt"));
            job.addFileToClassPath(new Path(arguments[1], "resources"));
        } else if (arguments[0].equals("unclosed")) {
            changeOpenFiles(job.getConfiguration(), new Path(arguments[2], "driver"));
        }
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }

    private static void changeOpenFiles(Configuration configuration, Path root) throws IOException {
        FileSystem files = FileSystem.get(configuration);
        files.create(new Path(root, "staged/data")).close();
        files.create(new Path(root, "staged/READY"));
        files.create(new Path(root, "lock"));
        files.create(new Path(root, "archive/MANIFEST"));
        files.create(new Path(root, "part")).close();
        files.rename(new Path(root, "part"), new Path(root, "archive"));
        OutputStream first = files.create(new Path(root, "twice"));
        first.write('1');
        first.flush();
        try (OutputStream second = files.create(new Path(root, "twice"))) {
            second.write('2');
        }
        try (OutputStream report = files.create(new Path(root, "report.tmp"))) {
            FileSystem other = FileSystem.get(configuration);
            List<Boolean> results = List.of(
                    other.exists(new Path(root, "lock")),
                    other.createNewFile(new Path(root, "lock")),
                    other.delete(new Path(root, "lock"), false),
                    other.rename(new Path(root, "staged"), new Path(root, "published")),
                    other.rename(new Path(root, "report.tmp"), new Path(root, "report")));
            report.write(results.toString().getBytes(UTF_8));
        }
    }

    public static final class IdiomMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            String[] arguments = configuration.getStrings("arguments");
            Path lookup = new Path(arguments[1], "resources/wards/names.txt");
            Object result = switch (arguments[0]) {
                case "async" -> {
                    var text = CompletableFuture.supplyAsync(() -> readOptionalFile(new Configuration(), lookup));
                    // A join could run the supplier on this thread.
                    while (!text.isDone()) {
                        Thread.sleep(1);
                    }
                    yield text.join();
                }
                case "parallel" ->
                    IntStream.range(0, 64)
                            .parallel()
                            .mapToObj(_ -> readOptionalFile(configuration, lookup))
                            .toList();
                case "spliterator" ->
                    StreamSupport.intStream(IntStream.range(0, 64).spliterator(), true)
                            .mapToObj(_ -> readOptionalFile(configuration, lookup))
                            .toList();
                case "class-path" -> {
                    try (InputStream input = getClass().getResourceAsStream("/wards/names.txt")) {
                        yield new String(input.readAllBytes(), UTF_8);
                    }
                }
                default -> {
                    changeOpenFiles(configuration, new Path(arguments[2], "task"));
                    yield line;
                }
            };
            context.write(offset, new Text(result.toString()));
        }

        private static String readOptionalFile(Configuration configuration, Path path) {
            try (InputStream input = FileSystem.get(configuration).open(path)) {
                return new String(input.readAllBytes(), UTF_8);
            } catch (IOException e) {
                return "absent";
            }
        }
    }
}
