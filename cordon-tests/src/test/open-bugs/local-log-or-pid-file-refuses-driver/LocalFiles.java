import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;

/** The argument selects a scenario, and names its local file, on which no result depends. */
public class LocalFiles {
    public static void main(String[] arguments) throws Exception {
        String scenario = arguments[0];
        FileSystem files = FileSystem.get(new Configuration());
        File localFile = new File(scenario + ".txt");
        if (scenario.equals("log")) {
            if (localFile.exists()) {
                Files.writeString(localFile.toPath(), "started");
            }
            for (FileStatus file : files.listStatus(new Path("/inbox"))) {
                files.open(file.getPath()).close();
                files.rename(file.getPath(), new Path("/archived"));
            }
        } else {
            if (scenario.equals("rotation")) {
                localFile.renameTo(new File("rotation.1"));
            } else if (localFile.exists()) {
                System.err.println("Stale lock of process " + Files.readString(localFile.toPath()));
                localFile.delete();
            }
            files.delete(new Path("/out"), true);
            Job job = Job.getInstance();
            job.setJarByClass(LocalFiles.class);
            FileInputFormat.addInputPath(job, new Path("/in"));
            FileOutputFormat.setOutputPath(job, new Path("/out"));
            job.waitForCompletion(false);
        }
        if (!new File("repaired").exists()) {
            throw new IOException("transient failure");
        }
    }
}
