import java.io.*;
import java.nio.file.Files;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.*;
import org.apache.hadoop.mapreduce.lib.output.*;

import java.sql.*;
import org.apache.hadoop.mapreduce.lib.db.*;

/** Inserts one row for each ward. A large group is buffered in a temporary file. Arguments: INPUT, JDBC_URL. */
public class InsertWards {
    public record WardRow(String ward) implements DBWritable {
        public void write(PreparedStatement statement) throws SQLException { statement.setString(1, ward); }

        public void readFields(ResultSet row) { throw new UnsupportedOperationException(); }
    }

    public static class WardMapper extends Mapper<LongWritable, Text, IntWritable, NullWritable> {
        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            long startMillis = System.currentTimeMillis();
            context.write(new IntWritable(Integer.parseInt(line.toString())), NullWritable.get());
            context.getCounter("timing", "millis").increment(System.currentTimeMillis() - startMillis);
        }
    }

    public static class RowReducer extends Reducer<IntWritable, NullWritable, WardRow, NullWritable> {
        @Override
        protected void reduce(IntWritable ward, Iterable<NullWritable> values, Context context) throws IOException, InterruptedException {
            int valueCount = 0;
            for (NullWritable value : values) {
                if (++valueCount == 1000) {
                    Thread.sleep(8000); // Stands in for the time that a large partition takes.
                    File.createTempFile("ward", ".tmp").delete();
                }
            }
            context.write(new WardRow(ward.toString()), NullWritable.get());
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(InsertWards.class);
        job.setMapperClass(WardMapper.class);
        job.setReducerClass(RowReducer.class);
        job.setNumReduceTasks(2);
        job.setMapOutputKeyClass(IntWritable.class);
        job.setMapOutputValueClass(NullWritable.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        DBConfiguration.configureDB(job.getConfiguration(), "org.h2.Driver", arguments[1], "test", "test");
        DBOutputFormat.setOutput(job, "wards", "ward");
        if (!job.waitForCompletion(false)) throw new IOException(job.getStatus().getFailureInfo());
    }
}
