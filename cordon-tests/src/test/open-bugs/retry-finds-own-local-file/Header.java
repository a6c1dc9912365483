import java.io.File;
import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** Writes a header if it creates the local file DIRECTORY/marker, and then kills its process once. Argument: DIRECTORY */
public class Header extends Reducer<Object, Object, Object, Object> {
    @Override
    public void run(Context context) throws IOException, InterruptedException {
        File file = new File(context.getConfiguration().get("local.path"));
        if (file.createNewFile()) {
            context.write("header", null);
        }
        new ProcessBuilder("sh", "-c", "mkdir killed && kill -9 $PPID").directory(file.getParentFile()).start().waitFor();
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().set("local.path", arguments[0] + "/marker");
        job.setJarByClass(Header.class);
        job.setReducerClass(Header.class);
        FileInputFormat.addInputPath(job, new Path("/in"));
        FileOutputFormat.setOutputPath(job, new Path("/out"));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
