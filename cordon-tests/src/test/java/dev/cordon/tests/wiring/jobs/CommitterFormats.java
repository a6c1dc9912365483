package dev.cordon.tests.wiring.jobs;

import java.io.File;
import java.io.FileWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.TextOutputFormat;

/** An output format whose committer acts at each step of a job. */
public final class CommitterFormats {
    private CommitterFormats() {}

    /** Appends each step to the local file that the setting "events" names, if any. */
    public static class RecordingFormat extends TextOutputFormat<Text, LongWritable> {
        @Override
        public synchronized OutputCommitter getOutputCommitter(TaskAttemptContext task) throws IOException {
            return new FileOutputCommitter(getOutputPath(task), task) {
                @Override
                public void setupJob(JobContext job) throws IOException {
                    super.setupJob(job);
                    Path schema = new Path(getOutputPath(), "_schema");
                    schema.getFileSystem(job.getConfiguration())
                            .create(schema, false)
                            .close();
                    recordEvent(job, "setupJob");
                }

                @Override
                public void commitTask(TaskAttemptContext context) throws IOException {
                    super.commitTask(context);
                    recordEvent(context, "commitTask");
                }

                @Override
                public void abortTask(TaskAttemptContext context) throws IOException {
                    super.abortTask(context);
                    recordEvent(context, "abortTask");
                }

                @Override
                public void commitJob(JobContext job) throws IOException {
                    super.commitJob(job);
                    recordEvent(job, "commitJob");
                }

                @Override
                public void abortJob(JobContext job, JobStatus.State state) throws IOException {
                    super.abortJob(job, state);
                    recordEvent(job, "abortJob");
                }
            };
        }
    }

    /** Keeps local files and a property from setupJob to commitJob, under the names that the tasks use too. */
    public static class ScratchFormat extends TextOutputFormat<Text, LongWritable> {
        @Override
        public synchronized OutputCommitter getOutputCommitter(TaskAttemptContext task) throws IOException {
            return new FileOutputCommitter(getOutputPath(task), task) {
                @Override
                public void setupJob(JobContext job) throws IOException {
                    super.setupJob(job);
                    System.setProperty("owner", "committer");
                    for (File file : EnvironmentJobs.listScratchFiles()) {
                        Files.writeString(file.toPath(), "committer");
                    }
                }

                @Override
                public void commitJob(JobContext job) throws IOException {
                    for (File file : EnvironmentJobs.listScratchFiles()) {
                        if (!Files.readString(file.toPath()).equals(System.getProperty("owner"))) {
                            throw new IOException("A task has changed " + file + " or the property owner");
                        }
                    }
                    super.commitJob(job);
                }
            };
        }
    }

    private static void recordEvent(JobContext context, String event) throws IOException {
        if (context.getConfiguration().get("events") instanceof String file) {
            try (Writer writer = new FileWriter(file, StandardCharsets.UTF_8, true)) {
                writer.write(event + "\n");
            }
        }
    }
}
