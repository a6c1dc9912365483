import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.hadoop.conf.*;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.*;
import org.apache.hadoop.mapreduce.lib.output.*;

public class Nightly {
    static final boolean IS_CONTROL = "1".equals(System.getenv("CONTROL"));

    static Job createJob(Configuration configuration, String input) throws IOException {
        configuration.setBoolean("control", IS_CONTROL);
        Job job = Job.getInstance(configuration);
        job.setJarByClass(Nightly.class);
        FileInputFormat.addInputPath(job, new Path(input));
        FileOutputFormat.setOutputPath(job, new Path("out"));
        return job;
    }

    public static class CheckingMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        protected void setup(Context context) throws IOException {
            Path input = ((FileSplit) context.getInputSplit()).getPath();
            if (input.getName().equals("b")) {
                if (!context.getConfiguration().getBoolean("control", false)) FileSystem.get(context.getConfiguration()).rename(input, new Path("rejected-b"));
                throw new IOException("malformed file " + input);
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        FileSystem files = FileSystem.get(new Configuration());
        for (int attempt = 0; attempt < 3; attempt++) {
            files.delete(new Path("out"), true);
            Job job = createJob(new Configuration(), "in");
            job.setMapperClass(CheckingMapper.class);
            if (job.waitForCompletion(false)) return;
            if (IS_CONTROL) files.rename(new Path("in/b"), new Path("rejected-b"));
        }
        System.exit(1);
    }
}
