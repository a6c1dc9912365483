import java.io.*;
import java.nio.file.Files;
import java.util.*;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.*;
import org.apache.hadoop.mapreduce.lib.output.*;

/** Installs a script unless it exists, runs it, and writes a status file named after the task. The argument is a local directory. */
public class Install {
    public static class InstallMapper extends Mapper<LongWritable, Text, Text, NullWritable> {
        private File directory;

        protected void setup(Context context) throws IOException, InterruptedException {
            directory = new File(context.getConfiguration().get("local.directory"));
            File script = new File(directory, "check.sh");
            if (!script.exists()) {
                Files.writeString(script.toPath(), "mkdir '" + directory + "/killed' && kill -9 $PPID\n");
            }
            new ProcessBuilder("sh", script.getPath()).start().waitFor();
        }

        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            context.write(line, NullWritable.get());
        }

        protected void cleanup(Context context) throws IOException {
            Files.writeString(new File(directory, "status-" + context.getTaskAttemptID().getTaskID().getId()).toPath(), "done\n");
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance(new Configuration(), "install");
        job.getConfiguration().set("local.directory", arguments[0]);
        job.setJarByClass(Install.class);
        job.setMapperClass(InstallMapper.class);
        job.setOutputKeyClass(Text.class);
        job.setOutputValueClass(NullWritable.class);
        FileInputFormat.addInputPath(job, new Path("/in"));
        FileOutputFormat.setOutputPath(job, new Path("/out"));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
