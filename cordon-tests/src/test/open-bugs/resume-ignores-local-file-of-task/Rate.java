import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** The reducer writes the content of the local file DIRECTORY/rate. Argument: DIRECTORY */
public class Rate extends Reducer<Object, Object, Object, Object> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
        File file = new File(context.getConfiguration().get("local.path"));
        context.write(Files.readString(file.toPath()).strip(), null);
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().set("local.path", arguments[0] + "/rate");
        job.setJarByClass(Rate.class);
        job.setReducerClass(Rate.class);
        FileInputFormat.addInputPath(job, new Path("/in"));
        FileOutputFormat.setOutputPath(job, new Path("/out"));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
