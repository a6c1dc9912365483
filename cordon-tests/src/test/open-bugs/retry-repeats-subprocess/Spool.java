import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

public class Spool extends Reducer<Object, Object, Object, Object> {
    @Override
    protected void cleanup(Context context) throws IOException, InterruptedException {
        new ProcessBuilder("sh", context.getConfiguration().get("script")).start().waitFor();
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().set("script", arguments[0]);
        job.setJarByClass(Spool.class);
        job.setReducerClass(Spool.class);
        FileInputFormat.addInputPath(job, new Path("in"));
        FileOutputFormat.setOutputPath(job, new Path("out"));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
