import java.io.*;
import java.nio.file.Files;
import org.apache.hadoop.fs.*;
import org.apache.hadoop.io.*;
import org.apache.hadoop.mapreduce.*;
import org.apache.hadoop.mapreduce.lib.input.*;
import org.apache.hadoop.mapreduce.lib.output.*;

/** Its committer lists the committed part files in _MANIFEST, before Hadoop's writes _SUCCESS. Arguments: INPUT, OUTPUT, CONTROL. */
public class ManifestJob {
    public static class ManifestFormat extends TextOutputFormat<Object, Object> {
        @Override
        public OutputCommitter getOutputCommitter(TaskAttemptContext task) throws IOException {
            Path output = getOutputPath(task);
            return new FileOutputCommitter(output, task) {
                @Override
                public void commitJob(JobContext job) throws IOException {
                    FileSystem files = output.getFileSystem(job.getConfiguration());
                    try (FSDataOutputStream manifest = files.create(new Path(output, "_MANIFEST"))) {
                        for (FileStatus part : files.globStatus(new Path(output, "part-*"))) manifest.writeBytes(part.getPath().getName() + "\n");
                    }
                    super.commitJob(job);
                }
            };
        }
    }

    public static void main(String[] arguments) throws Exception {
        Job job = Job.getInstance();
        job.setJarByClass(ManifestJob.class);
        job.setNumReduceTasks(2);
        job.setOutputFormatClass(ManifestFormat.class);
        if (arguments[2].equals("1")) job.getConfiguration().set(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, "02");
        FileInputFormat.addInputPath(job, new Path(arguments[0]));
        FileOutputFormat.setOutputPath(job, new Path(arguments[1]));
        System.exit(job.waitForCompletion(false) ? 0 : 1);
    }
}
