import java.io.IOException;
import java.sql.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.db.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;

/** Executes each SQL, loads /wards.txt into the table visits, and prints its row count. Arguments: URL SQL... */
public class Reload {
    public record Row(String ward) implements DBWritable {
        @Override public void write(PreparedStatement statement) throws SQLException { statement.setString(1, ward); }
        @Override public void readFields(ResultSet row) { throw new UnsupportedOperationException(); }
    }

    public static class InsertingReducer extends Reducer<LongWritable, Text, Row, NullWritable> {
        @Override protected void reduce(LongWritable offset, Iterable<Text> lines, Context context) throws IOException, InterruptedException {
            for (Text line : lines) context.write(new Row(line.toString()), NullWritable.get());
        }
    }

    public static void main(String[] arguments) throws Exception {
        Class.forName("org.h2.Driver");
        try (Connection connection = DriverManager.getConnection(arguments[0], "test", "test");
                Statement statement = connection.createStatement()) {
            statement.execute("create table if not exists visits (ward varchar, night int default 1)");
            for (int index = 1; index < arguments.length; index++) {
                statement.execute(arguments[index]);
            }
            Configuration configuration = new Configuration();
            DBConfiguration.configureDB(configuration, "org.h2.Driver", arguments[0], "test", "test");
            Job job = Job.getInstance(configuration, "reload");
            job.setJarByClass(Reload.class);
            job.setReducerClass(InsertingReducer.class);
            FileInputFormat.addInputPath(job, new Path("/wards.txt"));
            DBOutputFormat.setOutput(job, "visits", "ward");
            if (!job.waitForCompletion(false)) System.exit(1);
            ResultSet rows = statement.executeQuery("select count(*) from visits");
            rows.next();
            System.err.println("visits has " + rows.getLong(1) + " rows");
        }
    }
}
