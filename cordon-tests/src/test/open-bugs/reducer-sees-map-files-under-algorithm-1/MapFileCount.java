import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.mapreduce.lib.output.MultipleOutputs;

/** Arguments: INPUT OUTPUT COMMIT_ALGORITHM. The reducer writes the number of map task files that it lists in OUTPUT. */
public class MapFileCount {
    public static class CopyMapper extends Mapper<LongWritable, Text, LongWritable, Text> {
        private MultipleOutputs<LongWritable, Text> outputs;

        @Override
        protected void setup(Context context) {
            outputs = new MultipleOutputs<>(context);
        }

        @Override
        protected void map(LongWritable offset, Text line, Context context) throws IOException, InterruptedException {
            outputs.write(offset, line, "copy");
            context.write(offset, line);
        }

        @Override
        protected void cleanup(Context context) throws IOException, InterruptedException {
            outputs.close();
        }
    }

    public static class CountReducer extends Reducer<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void reduce(LongWritable offset, Iterable<Text> lines, Context context)
                throws IOException, InterruptedException {
            Path pattern = new Path(FileOutputFormat.getOutputPath(context), "copy-m-*");
            int fileCount = pattern.getFileSystem(context.getConfiguration()).globStatus(pattern).length;
            context.write(new LongWritable(fileCount), new Text("files"));
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(MapFileCount.class);
        job.setMapperClass(CopyMapper.class);
        job.setReducerClass(CountReducer.class);
        job.getConfiguration().set(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, arguments[2]);
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
