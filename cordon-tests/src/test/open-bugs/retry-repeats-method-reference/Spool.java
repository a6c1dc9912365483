import java.io.FileWriter;
import java.io.IOException;
import java.io.Writer;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

public class Spool extends Reducer<Object, Object, Object, Object> {
    interface Opener {
        Writer openFile(String path, boolean appends) throws IOException;
    }

    @Override
    protected void cleanup(Context context) throws IOException, InterruptedException {
        Opener opener = FileWriter::new;
        try (Writer writer = opener.openFile(context.getConfiguration().get("spool"), true)) {
            writer.write("row\n");
        }
        new ProcessBuilder("sh", context.getConfiguration().get("script")).start().waitFor();
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.getConfiguration().set("script", arguments[0]);
        job.getConfiguration().set("spool", arguments[1]);
        job.setJarByClass(Spool.class);
        job.setReducerClass(Spool.class);
        FileInputFormat.addInputPath(job, new Path("in"));
        FileOutputFormat.setOutputPath(job, new Path("out"));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
