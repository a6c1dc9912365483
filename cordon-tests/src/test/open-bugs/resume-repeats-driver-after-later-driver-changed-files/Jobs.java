import java.io.*;
import java.sql.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.db.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.reduce.LongSumReducer;

/** Drivers over lines of KEY, a tab and COUNT. The first argument selects the driver. */
public class Jobs {
    public static class CountMapper extends Mapper<LongWritable, Text, Text, LongWritable> {
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            String[] fields = line.toString().split("\t");
            context.write(new Text(fields[0]), new LongWritable(Long.parseLong(fields[1])));
        }
    }

    public static class Row implements DBWritable {
        String ward;
        long count;
        public void write(PreparedStatement statement) throws SQLException { statement.setString(1, ward); statement.setLong(2, count); }
        public void readFields(ResultSet result) {}
    }

    public static class RowReducer extends Reducer<Text, LongWritable, Row, NullWritable> {
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            Row row = new Row();
            row.ward = key.toString();
            for (LongWritable value : values) row.count += value.get();
            context.write(row, NullWritable.get());
        }

        protected void cleanup(Context context) throws IOException {
            String path = context.getConfiguration().get("summary.path");
            if (path != null) {
                try (OutputStream output = FileSystem.get(context.getConfiguration()).create(new Path(path))) {
                    output.write("loaded\n".getBytes());
                }
            }
        }
    }

    /** Inserts each sum, and also writes it to the job's output. */
    public static class InsertReducer extends Reducer<Text, LongWritable, Text, LongWritable> {
        protected void reduce(Text key, Iterable<LongWritable> values, Context context) throws IOException, InterruptedException {
            long sum = 0;
            for (LongWritable value : values) sum += value.get();
            Configuration settings = context.getConfiguration();
            executeSql(settings.get("database.url"), "insert into " + settings.get("database.table") + " values ('" + key + "', " + sum + ")");
            context.write(key, new LongWritable(sum));
        }
    }

    static void executeSql(String url, String text) throws IOException {
        try {
            Class.forName("org.h2.Driver");
            try (Connection connection = DriverManager.getConnection(url, "test", "test"); Statement statement = connection.createStatement()) {
                statement.execute(text);
            }
        } catch (SQLException | ClassNotFoundException e) {
            throw new IOException(e);
        }
    }

    static Job createJob(Configuration settings, String inputs) throws IOException {
        Job job = Job.getInstance(settings);
        job.setJarByClass(Jobs.class);
        job.setMapperClass(CountMapper.class);
        job.setMapOutputKeyClass(Text.class);
        job.setMapOutputValueClass(LongWritable.class);
        FileInputFormat.addInputPaths(job, inputs);
        return job;
    }

    static void runJob(Job job) throws Exception {
        if (!job.waitForCompletion(false)) System.exit(1);
    }

    static void runSum(Configuration settings, String inputs, String output) throws Exception {
        Job job = createJob(settings, inputs);
        job.setReducerClass(LongSumReducer.class);
        FileOutputFormat.setOutputPath(job, new Path(output));
        runJob(job);
    }

    static void archiveFiles(FileSystem files, String source, String target) throws IOException {
        files.mkdirs(new Path(target));
        for (FileStatus status : files.listStatus(new Path(source))) files.rename(status.getPath(), new Path(target));
    }

    public static void main(String[] arguments) throws Exception {
        Configuration settings = new Configuration();
        FileSystem files = FileSystem.get(settings);
        switch (arguments[0]) {
            case "sum" -> runSum(settings, arguments[1], arguments[2]);
            case "archive" -> archiveFiles(files, arguments[1], arguments[2]);
            case "delete" -> files.delete(new Path(arguments[1]), true);
            case "require" -> System.exit(files.exists(new Path(arguments[1])) ? 0 : 1);
            case "accumulate" -> { // INPUT TOTALS
                runSum(settings, arguments[1] + "," + arguments[2], arguments[2] + ".new");
                files.delete(new Path(arguments[2]), true);
                files.rename(new Path(arguments[2] + ".new"), new Path(arguments[2]));
            }
            case "chain" -> { // INPUT DAILY ARCHIVE SECOND_INPUT REPORT
                runSum(settings, arguments[1], arguments[2]);
                archiveFiles(files, arguments[1], arguments[3]);
                runSum(settings, arguments[2] + "," + arguments[4], arguments[5]);
            }
            case "load" -> { // INPUT URL TABLE OPTION...
                String output = null;
                for (int index = 4; index < arguments.length; index++) {
                    String[] option = arguments[index].split("=", 2);
                    switch (option[0]) {
                        case "sql" -> executeSql(arguments[2], option[1]);
                        case "summary" -> settings.set("summary.path", option[1]);
                        case "timestamp" -> settings.setLong("load.time", System.currentTimeMillis());
                        case "output" -> files.delete(new Path(output = option[1]), true);
                        default -> throw new IllegalArgumentException(arguments[index]);
                    }
                }
                settings.set("database.url", arguments[2]);
                settings.set("database.table", arguments[3]);
                DBConfiguration.configureDB(settings, "org.h2.Driver", arguments[2], "test", "test");
                Job job = createJob(settings, arguments[1]);
                if (output == null) {
                    job.setReducerClass(RowReducer.class);
                    DBOutputFormat.setOutput(job, arguments[3], "ward", "visit_count");
                } else {
                    job.setReducerClass(InsertReducer.class);
                    FileOutputFormat.setOutputPath(job, new Path(output));
                }
                runJob(job);
            }
            default -> throw new IllegalArgumentException(arguments[0]);
        }
    }
}
