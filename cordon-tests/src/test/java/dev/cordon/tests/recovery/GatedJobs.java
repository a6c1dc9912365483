package dev.cordon.tests.recovery;

import com.google.common.base.Throwables;
import dev.cordon.tests.Signals;
import io.grpc.Context;
import java.io.File;
import java.io.FileWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Random;
import java.util.UUID;
import org.apache.hadoop.conf.Configurable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Partitioner;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.db.DBConfiguration;
import org.apache.hadoop.mapreduce.lib.db.DBInputFormat;
import org.apache.hadoop.mapreduce.lib.db.DBOutputFormat;
import org.apache.hadoop.mapreduce.lib.db.DBWritable;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;
import org.apache.hadoop.util.GenericOptionsParser;

/**
 * Jobs that copy each line once. The last task waits in its cleanup until the file {@code open} exists in the directory
 * that {@code gate} names, after it has created a file there that is named by its process ID. Arguments: KIND INPUT TARGET
 */
public final class GatedJobs {
    static final int TASK_COUNT = 3;

    private GatedJobs() {}

    public static class LineMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            context.write(line, NullWritable.get());
        }
    }

    public static class ScratchMapper extends LineMapper {
        @Override
        protected void setup(Context context) throws IOException {
            File file = File.createTempFile("intermediate", ".tmp");
            Files.writeString(file.toPath(), "intermediate");
            Files.delete(file.toPath());
        }
    }

    public static class RandomPartitioner extends Partitioner<Text, NullWritable> {
        private final Random random = new Random();

        @Override
        public int getPartition(Text key, NullWritable value, int count) {
            return random.nextInt(count);
        }
    }

    public static class LineRow extends Text implements DBWritable {
        @Override
        public void write(PreparedStatement statement) throws SQLException {
            statement.setString(1, toString());
        }

        @Override
        public void readFields(ResultSet row) throws SQLException {
            set(row.getString(1));
        }
    }

    /** Has an effect outside the cluster for each row that DBInputFormat reads. The job's name selects the kind of call. */
    public static class WritingRow extends LineRow implements Configurable {
        private Configuration configuration = new Configuration(false);

        @Override
        public void setConf(Configuration newConfiguration) {
            configuration = newConfiguration;
        }

        @Override
        public Configuration getConf() {
            return configuration;
        }

        @Override
        public void readFields(ResultSet row) throws SQLException {
            super.readFields(row);
            Connection connection = row.getStatement().getConnection();
            String insert = "insert into seen values ('" + this + "'); commit";
            try (Statement statement = connection.createStatement()) {
                switch (configuration.get("mapreduce.job.name")) {
                    case "import-reflection" ->
                        Statement.class.getMethod("executeUpdate", String.class).invoke(statement, insert);
                    case "import-handle" ->
                        MethodHandles.lookup()
                                .bind(statement, "execute", MethodType.methodType(boolean.class, String.class))
                                .invoke(insert);
                    case "import-query" ->
                        Statement.class.getMethod("execute", String.class).invoke(statement, "select 1");
                    default -> new Socket(InetAddress.getLoopbackAddress(), configuration.getInt("port", 0)).close();
                }
            } catch (Throwable e) {
                Throwables.throwIfUnchecked(e);
                throw new SQLException(e);
            }
        }
    }

    public static class RowMapper extends Mapper<LongWritable, Text, LineRow, NullWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            context.write(createRow(line), NullWritable.get());
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            waitAtGate(context);
        }
    }

    public static class ImportingMapper extends Mapper<LongWritable, LineRow, Text, NullWritable> {
        @Override
        protected void map(LongWritable index, LineRow row, Context context) throws IOException, InterruptedException {
            context.write(new Text(row), NullWritable.get());
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            waitAtGate(context);
        }
    }

    public static class RowReducer extends Reducer<Text, NullWritable, LineRow, NullWritable> {
        @Override
        protected void reduce(Text line, Iterable<NullWritable> values, Context context)
                throws IOException, InterruptedException {
            context.write(createRow(line), NullWritable.get());
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            waitAtGate(context);
        }
    }

    /** The last task creates a temporary file once it has passed the gate. */
    public static class SpillingReducer extends RowReducer {
        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            super.cleanup(context);
            if (context.getTaskAttemptID().getTaskID().getId() == TASK_COUNT - 1) {
                new File("values.tmp").createNewFile();
            }
        }
    }

    /** Emits nothing once a reducer has written its file. */
    public static class IncrementalMapper extends LineMapper {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            if (FileSystem.get(configuration).globStatus(new Path(configuration.get("side"), "backup-*")).length == 0) {
                super.run(context);
            }
        }
    }

    /** Renames its file outside the output directory to a backup, and writes the backup's lines and its own to a new one. */
    public static class RotatingReducer extends Reducer<Text, NullWritable, Text, NullWritable> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            FileSystem files = FileSystem.get(context.getConfiguration());
            int partition = context.getTaskAttemptID().getTaskID().getId();
            Path file = new Path(context.getConfiguration().get("side"), "lines-" + partition);
            Path backup = new Path(file.getParent(), "backup-" + partition);
            files.delete(backup, false);
            files.rename(file, backup);
            try (InputStream earlier = files.open(backup);
                    FSDataOutputStream output = files.create(file, false)) {
                earlier.transferTo(output);
                while (context.nextKey()) {
                    output.writeBytes(context.getCurrentKey() + "\n");
                }
            }
            waitAtGate(context);
        }
    }

    /** Commits each row at once. */
    public static class InsertingReducer extends RowReducer {
        @Override
        protected void reduce(Text line, Iterable<NullWritable> values, Context context) throws IOException {
            try (Connection connection = new DBConfiguration(context.getConfiguration()).getConnection();
                    PreparedStatement insert = connection.prepareStatement("insert into lines values (?)")) {
                insert.setString(1, line.toString());
                insert.executeUpdate();
            } catch (SQLException | ClassNotFoundException e) {
                throw new IOException(e);
            }
        }
    }

    /** Also syncs its lines to a cluster file below /ledger, which it leaves open. */
    public static class AppendingReducer extends RowReducer {
        private FSDataOutputStream ledger;

        @Override
        protected void setup(Context context) throws IOException {
            ledger = FileSystem.get(context.getConfiguration())
                    .create(new Path(
                            "/ledger/" + context.getTaskAttemptID().getTaskID().getId()));
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            ledger.hsync();
            super.cleanup(context);
        }

        @Override
        protected void reduce(Text line, Iterable<NullWritable> values, Context context) throws IOException {
            try (Writer writer = new FileWriter(context.getConfiguration().get("side"), StandardCharsets.UTF_8, true)) {
                writer.write(line + "\n");
            }
            ledger.writeBytes(line + "\n");
        }
    }

    /** Writes its lines to one file in the local directory {@code side}, or renames a file there. */
    public static class SpoolingReducer extends Reducer<Text, NullWritable, Text, NullWritable> {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            String partition =
                    Integer.toString(context.getTaskAttemptID().getTaskID().getId());
            String name = context.getJobName().equals("random-name")
                    ? UUID.randomUUID().toString()
                    : partition;
            File file = new File(configuration.get("side"), name);
            if (context.getJobName().equals("renamed-file")) {
                new File(configuration.get("side"), "queued-" + partition).renameTo(file);
            } else {
                File written = context.getJobName().equals("temporary-name")
                        ? new File(configuration.get("side"), UUID.randomUUID().toString())
                        : file;
                try (Writer writer = Files.newBufferedWriter(written.toPath())) {
                    while (context.nextKey()) {
                        writer.write(context.getCurrentKey() + "\n");
                    }
                }
                if (!written.equals(file)) {
                    Files.move(written.toPath(), file.toPath(), StandardCopyOption.ATOMIC_MOVE);
                }
            }
            // This restarts a job that does not have its own process yet.
            new File("values.tmp").createNewFile();
            waitAtGate(context);
        }
    }

    /** Writes a script beside the directory {@code side} unless it exists, and runs it. */
    public static class InstallingReducer extends SpoolingReducer {
        @Override
        public void run(Context context) throws IOException, InterruptedException {
            File script = new File(
                    new File(context.getConfiguration().get("side")).getParent(),
                    "script-" + context.getTaskAttemptID().getTaskID().getId());
            if (!script.exists()) {
                Files.writeString(script.toPath(), "true\n");
            }
            new ProcessBuilder("sh", script.getPath()).start().waitFor();
            super.run(context);
        }
    }

    private static LineRow createRow(Text line) {
        LineRow row = new LineRow();
        row.set(line);
        return row;
    }

    private static void waitAtGate(TaskAttemptContext context) throws IOException, InterruptedException {
        // This throws in an attempt that the engine has stopped, whose cleanup runs too.
        context.progress();
        String gate = context.getConfiguration().get("gate");
        if (context.getTaskAttemptID().getTaskID().getId() == TASK_COUNT - 1) {
            Signals.createFile(
                    new File(gate, Long.toString(ProcessHandle.current().pid())));
            while (!Signals.hasFile(new File(gate, "open"))) {
                Thread.sleep(20);
            }
        }
    }

    public static void main(String[] allArguments) throws Exception {
        Configuration configuration = new Configuration();
        String[] arguments = new GenericOptionsParser(configuration, allArguments).getRemainingArgs();
        DBConfiguration.configureDB(configuration, "org.h2.Driver", arguments[2], "test", "test");
        Job job = Job.getInstance(configuration, arguments[0]);
        job.setJarByClass(GatedJobs.class);
        job.setMapperClass(LineMapper.class);
        job.setMapOutputKeyClass(Text.class);
        job.setMapOutputValueClass(NullWritable.class);
        job.setReducerClass(RowReducer.class);
        job.setNumReduceTasks(TASK_COUNT);
        FileInputFormat.addInputPath(job, new Path(arguments[1]));
        switch (arguments[0]) {
            case "random" -> {
                job.setPartitionerClass(RandomPartitioner.class);
                FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
            }
            case "statements" -> {
                job.setReducerClass(InsertingReducer.class);
                job.setOutputFormatClass(NullOutputFormat.class);
            }
            case "append" -> {
                job.setReducerClass(AppendingReducer.class);
                job.getConfiguration().set("side", arguments[2]);
                FileOutputFormat.setOutputPath(job, new Path("/appended"));
            }
            case "scratch-file" -> {
                job.setMapperClass(ScratchMapper.class);
                FileOutputFormat.setOutputPath(job, new Path(arguments[2]));
            }
            case "import" -> {
                job.setMapperClass(ImportingMapper.class);
                job.setNumReduceTasks(0);
                job.getConfiguration().setInt("mapreduce.job.maps", TASK_COUNT);
                DBInputFormat.setInput(job, LineRow.class, "lines", null, "line", "line");
                FileOutputFormat.setOutputPath(job, new Path("/imported"));
            }
            case "import-reflection", "import-handle", "import-query", "import-socket" -> {
                job.setMapperClass(ImportingMapper.class);
                job.setNumReduceTasks(0);
                job.getConfiguration().setInt("mapreduce.job.maps", TASK_COUNT);
                DBInputFormat.setInput(job, WritingRow.class, "lines", null, "line", "line");
                FileOutputFormat.setOutputPath(job, new Path("/imported-" + UUID.randomUUID()));
            }
            case "fixed-name", "random-name", "temporary-name", "renamed-file", "script" -> {
                job.setReducerClass(arguments[0].equals("script") ? InstallingReducer.class : SpoolingReducer.class);
                job.getConfiguration().set("side", arguments[2]);
                FileOutputFormat.setOutputPath(job, new Path("/spooled", new File(arguments[2]).getName()));
            }
            case "temporary-file" -> {
                job.setPartitionerClass(RandomPartitioner.class);
                job.setReducerClass(SpillingReducer.class);
                DBOutputFormat.setOutput(job, "lines", "line");
            }
            case "side-files" -> {
                job.setMapperClass(IncrementalMapper.class);
                job.setReducerClass(RotatingReducer.class);
                job.getConfiguration().set("side", arguments[2]);
                FileOutputFormat.setOutputPath(job, new Path(arguments[2], "output"));
                for (int partition = 0; partition < TASK_COUNT; partition++) {
                    try (FSDataOutputStream file =
                            FileSystem.get(configuration).create(new Path(arguments[2], "lines-" + partition))) {
                        file.writeBytes("earlier\n");
                    }
                }
            }
            case "export" -> {
                job.setMapperClass(RowMapper.class);
                job.setNumReduceTasks(0);
                DBOutputFormat.setOutput(job, "lines", "line");
            }
            default -> DBOutputFormat.setOutput(job, "lines", "line");
        }
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
