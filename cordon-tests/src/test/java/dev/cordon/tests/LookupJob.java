package dev.cordon.tests;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Composes paths from its rows, and fails if it can allow a word. Arguments: the input, and a jar for the class path. */
public final class LookupJob {
    private LookupJob() {}

    public static final class LookupMapper extends Mapper<LongWritable, Text, Text, Text> {
        @Override
        protected void map(LongWritable offset, Text row, Context context) throws IOException {
            FileSystem files = FileSystem.get(context.getConfiguration());
            if (!files.exists(new Path("/opt-out/" + row))) {
                files.delete(new Path("/locks/" + row), false);
            }
            try {
                files.create(new Path("/.cordon/dictionary/state/allowed/word")).close();
            } catch (IOException e) {
                if (String.valueOf(e.getMessage()).contains("A task may not change")) {
                    return;
                }
                throw e;
            }
            throw new IOException("The task has allowed a word");
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance(new Configuration(), "lookup");
        job.setJarByClass(LookupJob.class);
        job.setMapperClass(LookupMapper.class);
        job.setNumReduceTasks(0);
        job.addFileToClassPath(new Path(arguments[1]));
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path("/lookups"));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
