import java.io.IOException;
import java.util.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.*;

/** Arguments: INPUT OUTPUT LOCAL_FILE TARGET. The mapper moves LOCAL_FILE to TARGET, and then the reducer fails. */
public class Collect {
    public static class MovingMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void cleanup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            FileSystem.get(configuration).copyFromLocalFile(new Path(configuration.get("source")), new Path(configuration.get("target")));
            new java.io.File(configuration.get("source")).delete();
        }
    }

    public static class FailingReducer extends Reducer<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void cleanup(Context context) throws IOException {
            throw new IOException("malformed record");
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(Collect.class);
        job.setMapperClass(MovingMapper.class);
        job.setReducerClass(FailingReducer.class);
        job.getConfiguration().set("source", arguments[2]);
        job.getConfiguration().set("target", arguments[3]);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
