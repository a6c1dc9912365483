import java.io.*;
import java.nio.file.Files;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.*;
import org.apache.hadoop.mapreduce.lib.output.*;

/** Each reducer appends its values to a scratch file, and emits that file's lines. Arguments: INPUT, OUTPUT, HAS_OWN_COMMITTER. */
public class ScratchJob {
    public static class ScratchReducer extends Reducer<LongWritable, Text, Text, NullWritable> {
        @Override
        protected void reduce(LongWritable offset, Iterable<Text> lines, Context context) throws IOException {
            try (Writer scratch = new FileWriter("scratch.txt", true)) {
                for (Text line : lines) scratch.write(line + "\n");
            }
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            for (String line : Files.readAllLines(new File("scratch.txt").toPath())) context.write(new Text(line), NullWritable.get());
        }
    }

    /** Overrides getOutputCommitter, as ParquetOutputFormat does. */
    public static class OwnFormat extends TextOutputFormat<Text, NullWritable> {
        @Override
        public OutputCommitter getOutputCommitter(TaskAttemptContext context) throws IOException {
            return new FileOutputCommitter(getOutputPath(context), context) {};
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(ScratchJob.class);
        job.setReducerClass(ScratchReducer.class);
        job.setNumReduceTasks(3);
        if (Boolean.parseBoolean(arguments[2])) job.setOutputFormatClass(OwnFormat.class);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
