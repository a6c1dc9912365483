package dev.cordon.tests.recovery;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Arguments: INPUT OUTPUT LOCAL_FILE REDUCER_FAILS. The mapper moves LOCAL_FILE to OUTPUT/moved. */
public final class MovingJob {
    private MovingJob() {}

    public static final class MovingMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void cleanup(Context context) throws IOException {
            Configuration configuration = context.getConfiguration();
            FileSystem.get(configuration)
                    .moveFromLocalFile(
                            new Path(configuration.get("source")),
                            new Path(FileOutputFormat.getOutputPath(context), "moved"));
        }
    }

    public static final class FailingReducer extends Reducer<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void cleanup(Context context) throws IOException {
            if (context.getConfiguration().getBoolean("reducer.fails", false)) {
                throw new IOException("reducer.fails is true");
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(MovingJob.class);
        job.setMapperClass(MovingMapper.class);
        job.setReducerClass(FailingReducer.class);
        job.getConfiguration().set("source", arguments[2]);
        job.getConfiguration().set("reducer.fails", arguments[3]);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
