package dev.cordon.tests.nightly;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.io.IntWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.NullWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapred.FileAlreadyExistsException;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.db.DBConfiguration;
import org.apache.hadoop.mapreduce.lib.db.DBWritable;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileSplit;
import org.apache.hadoop.mapreduce.lib.jobcontrol.ControlledJob;
import org.apache.hadoop.mapreduce.lib.jobcontrol.JobControl;
import org.apache.hadoop.mapreduce.lib.map.TokenCounterMapper;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.MultipleOutputs;
import org.apache.hadoop.mapreduce.lib.output.NullOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;
import org.apache.hadoop.util.ShutdownHookManager;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Drivers that multiply the numbers below ROOT/days. Arguments: [GENERIC_OPTIONS] MODE ROOT. */
public final class ResumeJobs extends Configured implements Tool {
    /** Multiplies by the setting "factor", the number in the file "rate.path", and an attribute of "attribute.path". */
    public static final class ScaleMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        private long factor;

        @Override
        protected void setup(Context context) throws IOException, InterruptedException {
            Configuration configuration = context.getConfiguration();
            passGate(configuration.get("task.gate"));
            factor = configuration.getLong("factor", 1);
            if (configuration.get("attribute.path") instanceof String path) {
                byte[] rate = FileSystem.get(configuration).getXAttr(new Path(path), "user.rate");
                factor *= Long.parseLong(new String(rate, UTF_8));
            }
            if (configuration.get("rate.path") != null) {
                Path ratePath = new Path(configuration.get("rate.path"));
                try (InputStream rate = ratePath.getFileSystem(configuration).open(ratePath)) {
                    factor *= Long.parseLong(new String(rate.readAllBytes(), UTF_8).strip());
                }
            }
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split("\t");
            context.write(new Text(fields[0]), new LongWritable(factor * Long.parseLong(fields[1])));
        }
    }

    /** Copies its input file, and moves it beside its directory. */
    public static final class MovingMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void cleanup(Context context) throws IOException {
            Path source = ((FileSplit) context.getInputSplit()).getPath();
            if (!FileSystem.get(context.getConfiguration())
                    .rename(source, source.getParent().suffix("-archived"))) {
                throw new IOException("Cannot rename " + source);
            }
        }
    }

    /** Also writes each value below "copy.path", or else to a subdirectory that is named after its key. */
    public static final class CopyingReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        private MultipleOutputs<Text, LongWritable> outputs;

        @Override
        protected void setup(Context context) {
            outputs = new MultipleOutputs<>(context);
        }

        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            for (LongWritable value : values) {
                context.write(key, value);
                outputs.write(key, value, context.getConfiguration().get("copy.path", key.toString()) + "/part");
            }
            if (context.getConfiguration().getBoolean("fails", false)) {
                throw new IOException("The reducer fails");
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            outputs.close();
        }
    }

    /** Accepts an existing directory after Hadoop's check has refused it. */
    public static final class AcceptingFormat extends TextOutputFormat<Text, LongWritable> {
        @Override
        public void checkOutputSpecs(JobContext job) throws IOException {
            try {
                super.checkOutputSpecs(job);
            } catch (FileAlreadyExistsException e) {
                System.err.println("The job adds a file to " + getOutputPath(job));
            }
        }
    }

    /** One row of the table. */
    public record Row(long amount) implements DBWritable {
        @Override
        public void write(PreparedStatement statement) throws SQLException {
            statement.setLong(1, amount);
        }

        @Override
        public void readFields(ResultSet row) {}
    }

    /** Inserts each value. */
    public static final class InsertingReducer extends Reducer<Text, LongWritable, Row, NullWritable> {
        @Override
        protected void reduce(Text key, Iterable<LongWritable> values, Context context)
                throws IOException, InterruptedException {
            for (LongWritable value : values) {
                context.write(new Row(value.get()), NullWritable.get());
            }
        }
    }

    /** Waits at "listing.gate" between the listing of a directory and that of its entries. */
    public static final class GatedFilter extends Configured implements PathFilter {
        @Override
        public boolean accept(Path path) {
            try {
                passGate(getConf().get("listing.gate"));
                return true;
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    static void passGate(String directory) throws IOException, InterruptedException {
        if (directory != null) {
            GateFiles.waitWhileClosed(java.nio.file.Path.of(directory));
        }
    }

    private Job createJob(Path input, Path output) throws IOException {
        Job job = Job.getInstance(getConf(), output.getName());
        job.setJarByClass(ResumeJobs.class);
        job.setMapperClass(ScaleMapper.class);
        job.setReducerClass(CopyingReducer.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPath(job, input);
        FileOutputFormat.setOutputPath(job, output);
        return job;
    }

    private static void runJob(Job job) throws Exception {
        if (!job.waitForCompletion(false)) {
            throw new IOException(job.getJobName() + " failed");
        }
    }

    @Override
    public int run(String[] arguments) throws Exception {
        String mode = arguments[0];
        FileSystem files = FileSystem.get(getConf());
        Path root = new Path(arguments[1]);
        Path input = new Path(root, getConf().get("input", "days/*"));
        Path output = new Path(root, "out/" + getConf().get("output.name", mode));
        passGate(getConf().get("driver.gate"));
        switch (mode) {
            case "plain" -> runJob(createJob(input, output));
            case "sum" -> {
                files.delete(output, true);
                Job job = createJob(input, output);
                job.setReducerClass(LongSumReducer.class);
                runJob(job);
            }
            case "move" -> files.rename(input, new Path(root, "archived"));
            case "task-move" -> {
                Job job = createJob(input, output);
                job.setMapperClass(MovingMapper.class);
                job.setNumReduceTasks(0);
                runJob(job);
            }
            case "merge" -> {
                try (OutputStream merged = files.create(new Path(output, "part-merged"))) {
                    for (FileStatus file : files.listStatus(input)) {
                        try (InputStream content = files.open(file.getPath())) {
                            content.transferTo(merged);
                        }
                    }
                }
            }
            case "delete" -> files.delete(input, true);
            case "lookup" -> {
                getConf().set("rate.path", root + "/rates/rate");
                runJob(createJob(input, output));
            }
            case "cache" -> {
                Job job = createJob(input, output);
                job.addCacheFile(new Path(root, "rates").toUri());
                job.getConfiguration().set("rate.path", root + "/rates/rate");
                runJob(job);
            }
            case "side" -> {
                files.delete(output, true);
                files.delete(output.suffix("-copy"), true);
                getConf().set("copy.path", output + "-copy");
                runJob(createJob(input, output));
            }
            case "chain" -> runChain(files, root, output);
            case "daily" -> {
                FileStatus[] days = files.listStatus(new Path(root, "days"));
                Arrays.sort(days);
                for (FileStatus day : days) {
                    runJob(createJob(
                            day.getPath(), new Path(output, day.getPath().getName())));
                }
            }
            case "count" -> {
                runJob(createJob(input, output));
                Job count = createJob(input, output);
                count.setReducerClass(Reducer.class);
                count.setOutputFormatClass(NullOutputFormat.class);
                runJob(count);
            }
            case "history" -> {
                Job job = createJob(input, output);
                job.setReducerClass(Reducer.class);
                job.setOutputFormatClass(AcceptingFormat.class);
                runJob(job);
            }
            case "cleared" -> {
                getConf().addResource(java.nio.file.Path.of("site.xml").toUri().toURL());
                files.delete(output, true);
                Job job = createJob(input, output);
                job.getConfiguration()
                        .set(TextOutputFormat.SEPARATOR, "=" + getConf().get("factor") + "=");
                job.setMapperClass(TokenCounterMapper.class);
                job.setReducerClass(Reducer.class);
                job.setOutputValueClass(IntWritable.class);
                runJob(job);
            }
            case "accumulate" -> {
                Path totals = new Path(root, "totals");
                Job job = createJob(input, output);
                job.setReducerClass(LongSumReducer.class);
                FileInputFormat.addInputPath(job, totals);
                runJob(job);
                files.delete(totals, true);
                files.rename(output, totals);
            }
            case "archive" -> {
                files.delete(output, true);
                Job job = createJob(new Path(root, "inbox"), output);
                job.setReducerClass(LongSumReducer.class);
                runJob(job);
                files.rename(new Path(root, "inbox/visits"), new Path(root, "archived"));
            }
            case "numbered" -> {
                Path target = new Path(root, "rates/" + files.listStatus(new Path(root, "rates")).length);
                Job job = createJob(input, output);
                job.setReducerClass(LongSumReducer.class);
                runJob(job);
                files.rename(output, target);
            }
            case "queried" -> {
                HttpURLConnection connection = (HttpURLConnection)
                        URI.create(getConf().get("factor.url")).toURL().openConnection();
                connection.setRequestMethod("GET");
                try (InputStream factor = connection.getInputStream()) {
                    getConf().set("factor", new String(factor.readAllBytes(), UTF_8));
                }
                runJob(createJob(input, output));
            }
            case "subprocess" -> {
                Process reader = new ProcessBuilder("cat", "queried/factor").start();
                getConf().set("factor", new String(reader.getInputStream().readAllBytes(), UTF_8));
                Job job = createJob(input, output);
                job.setReducerClass(Reducer.class);
                runJob(job);
            }
            case "variable" -> {
                getConf().set("source", "${report.factor}");
                getConf().setLong("factor", getConf().getLong("source", 1));
                getConf().unset("source");
                files.delete(output, true);
                runJob(createJob(input, output));
            }
            case "expanded" -> {
                getConf()
                        .addResource(java.nio.file.Path.of(getConf().get("resource"))
                                .toUri()
                                .toURL());
                Job job = createJob(input, output.suffix("-new"));
                job.getConfiguration().set(FileInputFormat.INPUT_DIR, root + "/days/${report.day}");
                runJob(job);
                files.delete(output, true);
                files.rename(output.suffix("-new"), output);
            }
            case "named" -> {
                for (FileStatus day : files.listStatus(new Path(root, "days"))) {
                    Path marker = new Path(output, day.getPath().getName());
                    if (!files.exists(marker)) {
                        Job job = createJob(day.getPath(), marker);
                        runJob(job);
                        files.create(new Path(root, "ids/" + job.getJobID())).close();
                    }
                }
            }
            case "filtered" -> {
                Job job = createJob(input, output);
                FileInputFormat.setInputPathFilter(job, GatedFilter.class);
                runJob(job);
            }
            case "controlled" -> runControlled(createJob(input, output));
            case "unclosed" -> {
                files.mkdirs(output.suffix("/temporary"));
                files.deleteOnExit(output.suffix("/temporary"));
                FSDataOutputStream report = files.create(output.suffix("/report"));
                report.writeBytes("total");
                report.hsync();
            }
            case "synced" -> {
                Path rate = new Path(root, "rates/rate");
                getConf().set("rate.path", rate.toString());
                try (FSDataOutputStream stream = files.create(rate)) {
                    stream.writeBytes("7");
                    stream.hsync();
                    runJob(createJob(input, output));
                    long publicationMillis = files.getFileStatus(rate).getModificationTime();
                    stream.writeBytes("0");
                    stream.hsync();
                    for (FileStatus status :
                            List.of(files.getFileStatus(rate), files.listStatus(rate.getParent())[0])) {
                        if (status.getLen() != 2) {
                            throw new IOException("The length of " + rate + " omits synced bytes");
                        }
                        if (status.getModificationTime() != publicationMillis) {
                            throw new IOException("A status request rewrote " + rate);
                        }
                    }
                }
            }
            case "locking" -> {
                DBConfiguration.configureDB(
                        getConf(), "org.h2.Driver", getConf().get("database"));
                Connection connection = new DBConfiguration(getConf()).getConnection();
                try (Statement statement = connection.createStatement()) {
                    statement.execute("create table if not exists locks (id int primary key)");
                    connection.setAutoCommit(false);
                    statement.execute("insert into locks values (1)");
                }
            }
            case "exit" -> {
                Files.writeString(
                        java.nio.file.Path.of(getConf().get("marker")),
                        "" + ProcessHandle.current().pid());
                PrintWriter writer = new PrintWriter(files.create(output), false, UTF_8);
                writer.print("buffered");
                ShutdownHookManager.get().addShutdownHook(writer::close, FileSystem.SHUTDOWN_HOOK_PRIORITY + 1);
                Thread.ofPlatform().start(() -> System.exit(0));
                Thread.sleep(Long.MAX_VALUE);
            }
            case "after-exit" -> {
                if (ProcessHandle.of(Long.parseLong(
                                Files.readString(java.nio.file.Path.of(getConf().get("marker")))))
                        .isPresent()) {
                    throw new IOException("The threads of the earlier driver still run");
                }
            }
            default -> throw new IllegalArgumentException(mode);
        }
        passGate(getConf().get("end.gate"));
        return 0;
    }

    /** Its factor comes from a local file and a cluster directory's existence, and it deletes its intermediate output. */
    private void runChain(FileSystem files, Path root, Path output) throws Exception {
        Path intermediate = new Path(root, "temporary");
        Job second = createJob(new Path(intermediate, "part-*"), output);
        second.getConfiguration().set("rate.path", root + "/rates/rate");
        try (BufferedReader local = new BufferedReader(new FileReader("chain-factor", UTF_8))) {
            getConf()
                    .setLong(
                            "factor",
                            Long.parseLong(local.readLine()) + (files.exists(new Path(root, "flag")) ? 100 : 0));
        }
        runJob(createJob(new Path(root, "days/*"), intermediate));
        runJob(second);
        files.delete(intermediate, true);
    }

    private static void runControlled(Job job) throws Exception {
        System.setProperty("report.environment", "test");
        JobControl control = new JobControl("night");
        control.addJob(new ControlledJob(job, null));
        new Thread(control).start();
        while (!control.allFinished()) {
            Thread.sleep(200);
            if (System.getProperty("report.environment") == null) {
                throw new IllegalStateException("The driver has lost its property");
            }
        }
        control.stop();
    }

    public static void main(String[] arguments) throws Exception {
        System.exit(ToolRunner.run(new Configuration(), new ResumeJobs(), arguments));
    }
}
