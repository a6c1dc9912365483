package dev.cordon.tests.wiring.jobs;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.compress.GzipCodec;
import org.apache.hadoop.mapreduce.InputSplit;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.KeyValueTextInputFormat;
import org.apache.hadoop.mapreduce.lib.join.CompositeInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Jobs whose tasks need more of the submission than settings and classes. Arguments: MODE INPUT OUTPUT [ARCHIVE]. */
public final class SubmissionJobs extends Configured implements Tool {
    /** The jar declares it in META-INF/services. */
    public static final class PackedCodec extends GzipCodec {
        @Override
        public String getDefaultExtension() {
            return ".packed";
        }
    }

    /** Reads a secret, in a form that the analysis may offload. */
    public static final class SecretMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        private String secret;

        @Override
        protected void setup(Context context) {
            secret = new String(context.getCredentials().getSecretKey(new Text("salt")), StandardCharsets.UTF_8);
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            context.write(new Text(secret + line), NullWritable.get());
        }
    }

    /** Writes what its mode observes. */
    public static final class ObservingMapper extends Mapper<Object, Object, Text, NullWritable> {
        @Override
        protected void map(Object key, Object value, Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            Object observed = switch (configuration.get("mode")) {
                case "id" -> context.getJobID();
                case "archive" ->
                    configuration.getResource("archived.txt") != null && configuration.get("tmpfiles.dir") != null;
                case "jdbc" -> queryProductName();
                case "cache" -> describeCache(context);
                case "directories" ->
                    List.of(
                            Files.readString(Paths.get("tables/nested/version.txt")),
                            Files.readString(Paths.get("linked/nested/version.txt")),
                            readText(configuration.getConfResourceAsInputStream("resource.txt")),
                            Files.isDirectory(Paths.get("tables/nested/empty")),
                            Files.isDirectory(Paths.get("linked/nested/empty")));
                case "link" -> Files.readString(Paths.get("duplicate"));
                case "version" -> Versioned.getName();
                default -> value;
            };
            context.write(new Text(observed.toString()), NullWritable.get());
        }
    }

    /** The jar has another version of it, in which "base" is "next". */
    public static final class Versioned {
        static String getName() {
            return "base";
        }
    }

    /** Replaces its input once, after it has computed the splits. */
    public static final class ReplacingFormat extends CompositeInputFormat<Text> {
        private static boolean hasReplaced;

        @Override
        public List<InputSplit> getSplits(JobContext job) throws IOException, InterruptedException {
            List<InputSplit> splits = super.getSplits(job);
            if (!hasReplaced) {
                hasReplaced = true;
                try (OutputStream input =
                        FileSystem.get(job.getConfiguration()).create(FileInputFormat.getInputPaths(job)[0])) {
                    input.write("a\t1\nb\t2\nc\t3\nd\t4\n".getBytes(StandardCharsets.UTF_8));
                }
            }
            return splits;
        }
    }

    private static String describeCache(JobContext context) throws IOException {
        Configuration configuration = context.getConfiguration();
        StringBuilder text = new StringBuilder();
        for (URI uri : context.getCacheFiles()) {
            text.append(uri + "=" + readText(FileSystem.get(uri, configuration).open(new Path(uri))) + " ");
        }
        return text + "sizes=" + configuration.get("mapreduce.job.cache.files.filesizes") + " timestamps="
                + context.getFileTimestamps().length + " classPath=" + List.of(context.getFileClassPaths());
    }

    private static String readText(InputStream input) throws IOException {
        try (input) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private static String queryProductName() throws IOException {
        try (Connection connection = DriverManager.getConnection("jdbc:h2:mem:")) {
            return connection.getMetaData().getDatabaseProductName();
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    @Override
    public int run(String[] arguments) throws Exception {
        getConf().set("mode", arguments[0]);
        getConf().set("tmpfiles.dir", "own");
        Job job = Job.getInstance(getConf());
        job.setJarByClass(SubmissionJobs.class);
        job.setMapperClass(ObservingMapper.class);
        job.setNumReduceTasks(0);
        FileInputFormat.addInputPath(job, new Path(arguments[1]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
        switch (arguments[0]) {
            case "secret" -> {
                job.setMapperClass(SecretMapper.class);
                job.getCredentials().addSecretKey(new Text("salt"), "key-".getBytes(StandardCharsets.UTF_8));
            }
            case "archive" -> job.addArchiveToClassPath(new Path(arguments[3]));
            case "jdbc" -> queryProductName();
            case "cache" -> {
                Stream.of(arguments[3].split(",")).map(URI::create).forEach(job::addCacheFile);
                job.addFileToClassPath(new Path("/codes"));
            }
            case "directories" -> job.addCacheFile(URI.create(arguments[3]));
            case "wrapped" -> {
                job.setInputFormatClass(ReplacingFormat.class);
                job.getConfiguration()
                        .set(
                                CompositeInputFormat.JOIN_EXPR,
                                CompositeInputFormat.compose("inner", KeyValueTextInputFormat.class, arguments[1]));
            }
            default -> {}
        }
        boolean succeeded = job.waitForCompletion(false);
        System.out.println(job.getJobID());
        return succeeded ? 0 : 1;
    }

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new SubmissionJobs(), arguments));
    }
}
