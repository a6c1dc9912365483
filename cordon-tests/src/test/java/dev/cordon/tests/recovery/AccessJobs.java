package dev.cordon.tests.recovery;

import com.github.luben.zstd.Zstd;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.logging.FileHandler;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.RecordWriter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/** Map-only jobs whose mapper makes one kind of access. Arguments: KIND OUTPUT LOCAL_FILE */
public final class AccessJobs {
    private AccessJobs() {}

    public static class AccessingMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            File local = new File(context.getConfiguration().get("local"));
            switch (context.getJobName()) {
                case "temporary-file" ->
                    Files.writeString(Files.createTempDirectory("access").resolve("spill"), "text");
                case "native-codec" -> Zstd.compress(new byte[100]);
                case "log" -> new FileHandler(local.getPath(), true).close();
                case "absent-deletion" -> new File(local + ".absent").delete();
                case "working-file" -> new File("spill").createNewFile();
                case "lookup" -> local.exists();
                case "shared-library-read" -> FileUtils.readFileToString(local, StandardCharsets.UTF_8);
                case "reflective-write" -> {
                    try {
                        FileOutputStream.class
                                .getConstructor(File.class)
                                .newInstance(local)
                                .close();
                    } catch (ReflectiveOperationException e) {
                        throw new IOException(e);
                    }
                }
                case "write-through-link" ->
                    Files.writeString(Files.createSymbolicLink(new File("link").toPath(), local.toPath()), "text");
                case "subprocess" -> new ProcessBuilder("true").start().waitFor();
                case "socket" ->
                    new Socket(
                                    InetAddress.getLoopbackAddress(),
                                    context.getConfiguration().getInt("port", 0))
                            .close();
                default -> {}
            }
            context.write(new Text("done"), NullWritable.get());
        }
    }

    /** Sends one request to the setting {@code address}. The job's name selects the client and the request. */
    public static class RequestingMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            String[] words = context.getJobName().split("-");
            String address = context.getConfiguration().get("address");
            switch (words[1]) {
                case "url" -> {
                    HttpURLConnection request =
                            (HttpURLConnection) URI.create(address).toURL().openConnection();
                    request.setDoOutput(words[2].equals("POST"));
                    request.connect();
                    if (request.getDoOutput()) {
                        request.getOutputStream().close();
                    }
                    request.getInputStream().close();
                }
                case "client" -> {
                    try (HttpClient client = HttpClient.newHttpClient()) {
                        client.send(
                                HttpRequest.newBuilder(URI.create(address))
                                        .method(words[2], HttpRequest.BodyPublishers.noBody())
                                        .build(),
                                HttpResponse.BodyHandlers.discarding());
                    }
                }
                case "hdfs" -> {
                    Path path = new Path(address.replace("http", "hdfs"), "/file");
                    FileSystem files = path.getFileSystem(context.getConfiguration());
                    try {
                        System.out.println(words[2].equals("exists") ? files.exists(path) : files.delete(path, true));
                    } catch (IOException e) {
                        System.out.println("The test's server speaks no Hadoop RPC");
                    }
                }
                default ->
                    runStatement(
                            address + (words[2].equals("init") ? ";INIT=drop table if exists absent" : ""), words[2]);
            }
        }

        private static void runStatement(String url, String kind) throws IOException {
            try (Connection connection = DriverManager.getConnection(url, "test", "test");
                    Statement statement = connection.createStatement()) {
                statement.execute(kind.equals("drop") ? "drop table if exists absent" : "select 1");
            } catch (SQLException e) {
                throw new IOException(e);
            }
        }
    }

    /** Copies the local file to a record and to an open stream, deletes it, and never finishes. */
    public static class ConsumingMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            File local = new File(context.getConfiguration().get("local"));
            String content = Files.readString(local.toPath());
            context.write(new Text(content), NullWritable.get());
            FileSystem.get(context.getConfiguration())
                    .create(new Path(FileOutputFormat.getOutputPath(context), "copy"))
                    .writeBytes(content);
            Files.delete(local.toPath());
            if (context.getJobName().equals("fail")) {
                throw new IOException("failed on purpose");
            }
            if (context.getJobName().equals("exit")) {
                System.exit(1);
            }
            Thread.sleep(Long.MAX_VALUE);
        }
    }

    /** Appends the committer's steps to LOCAL_FILE.events. */
    public static class RecordingFormat extends TextOutputFormat<Text, NullWritable> {
        @Override
        public synchronized OutputCommitter getOutputCommitter(TaskAttemptContext task) throws IOException {
            return new FileOutputCommitter(getOutputPath(task), task) {
                @Override
                public void setupJob(JobContext job) throws IOException {
                    super.setupJob(job);
                    recordEvent(job, "setupJob");
                }

                @Override
                public void abortTask(TaskAttemptContext context) throws IOException {
                    super.abortTask(context);
                    recordEvent(context, "abortTask");
                }

                @Override
                public void abortJob(JobContext job, JobStatus.State state) throws IOException {
                    super.abortJob(job, state);
                    recordEvent(job, "abortJob " + state);
                }
            };
        }

        private static void recordEvent(JobContext job, String event) throws IOException {
            Files.writeString(
                    new File(job.getConfiguration().get("local") + ".events").toPath(),
                    event + "\n",
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        }
    }

    /** Keeps its records in memory until it is closed, as the writers of Parquet and ORC do. */
    public static class BufferingFormat extends RecordingFormat {
        @Override
        public RecordWriter<Text, NullWritable> getRecordWriter(TaskAttemptContext task)
                throws IOException, InterruptedException {
            RecordWriter<Text, NullWritable> file = super.getRecordWriter(task);
            StringBuilder buffer = new StringBuilder();
            return new RecordWriter<>() {
                @Override
                public void write(Text key, NullWritable value) {
                    buffer.append(key);
                }

                @Override
                public void close(TaskAttemptContext context) throws IOException, InterruptedException {
                    Text encoded = new Text();
                    for (byte value : buffer.toString().getBytes(StandardCharsets.UTF_8)) {
                        encoded.append(new byte[] {value}, 0, 1);
                    }
                    file.write(encoded, NullWritable.get());
                    file.close(context);
                }
            };
        }
    }

    public static void main(String[] allArguments) throws Exception {
        Configuration configuration = new Configuration();
        String[] arguments = new GenericOptionsParser(configuration, allArguments).getRemainingArgs();
        configuration.set("local", arguments[2]);
        if (arguments[0].endsWith("time-out")) {
            configuration.setLong("mapreduce.task.timeout", 5000);
        }
        Job job = Job.getInstance(configuration, arguments[0]);
        job.setJarByClass(AccessJobs.class);
        job.setMapperClass(arguments[0].startsWith("request") ? RequestingMapper.class : AccessingMapper.class);
        if (arguments[0].matches("fail|exit|.*time-out|wait")) {
            job.setMapperClass(ConsumingMapper.class);
            job.setOutputFormatClass(
                    arguments[0].startsWith("buffered") ? BufferingFormat.class : RecordingFormat.class);
        }
        job.setNumReduceTasks(0);
        FileInputFormat.addInputPath(job, new Path("/input/line00"));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
