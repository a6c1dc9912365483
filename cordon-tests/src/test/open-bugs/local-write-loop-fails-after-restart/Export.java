import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** The reducer writes each absent local file that the arguments name. */
public class Export {
    public static class ExportReducer extends Reducer<LongWritable, Text, LongWritable, Text> {
        @Override
        protected void cleanup(Context context) throws IOException {
            for (String path : context.getConfiguration().getStrings("export.paths")) {
                File file = new File(path);
                if (!file.exists()) {
                    Files.writeString(file.toPath(), "done");
                }
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(Export.class);
        job.setReducerClass(ExportReducer.class);
        job.getConfiguration().setStrings("export.paths", arguments);
        FileInputFormat.addInputPath(job, new Path("/in"));
        FileOutputFormat.setOutputPath(job, new Path("/out"));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
