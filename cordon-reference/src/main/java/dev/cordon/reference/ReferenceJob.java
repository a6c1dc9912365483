package dev.cordon.reference;

import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.FileOutputFormat;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.JobContextImpl;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskID;
import org.apache.hadoop.mapreduce.TaskType;

/** Runs one submitted job: its map tasks one after another in input order, then its reduce tasks, then the commit. */
final class ReferenceJob {
    private final JobID jobId;
    private final JobConf configuration;
    private final File directory;
    private final Counters counters;

    /** {@code directory} holds the submitted files and takes the spills; {@code counters} receives the totals. */
    ReferenceJob(JobID jobId, JobConf configuration, File directory, Counters counters) {
        this.jobId = jobId;
        this.configuration = configuration;
        this.directory = directory;
        this.counters = counters;
    }

    void runJob() throws Exception {
        try (JobFiles files = JobFiles.localize(configuration, directory);
                TaskScope scope = openScope(files, TaskType.JOB_SETUP, 0)) {
            OutputCommitter committer = scope.createCommitter(
                    configuration.getNumReduceTasks() > 0
                            ? configuration.getUseNewReducer()
                            : configuration.getUseNewMapper());
            JobContextImpl context =
                    new JobContextImpl(scope.getJobConf(), org.apache.hadoop.mapred.JobID.downgrade(jobId));
            committer.setupJob(context);
            try {
                runTasks(files, SubmittedSplit.readInInputOrder(jobId, scope.getJobConf(), directory));
                committer.commitJob(context);
            } catch (Exception | Error e) {
                committer.abortJob(context, JobStatus.State.FAILED);
                deleteEmptyOutputDirectory();
                throw e;
            }
        }
    }

    private void runTasks(JobFiles files, List<SubmittedSplit> splits) throws Exception {
        Optional<SavedMapOutputs> saved = SavedMapOutputs.find(configuration);
        String mappedFiles = configuration.get(ReferenceSettings.MAPPED_FILES);
        if (saved.isPresent() && mappedFiles != null) {
            for (SubmittedSplit split : splits) {
                if (split.position().path().matches(mappedFiles)) {
                    saved.get().save(split, runMapTask(files, split));
                }
            }
            return;
        }
        List<SortedRun> runs = new ArrayList<>();
        for (SubmittedSplit split : splits) {
            Optional<MapOutput> loaded = saved.isPresent() ? saved.get().load(split) : Optional.empty();
            MapOutput output = loaded.isPresent() ? loaded.get() : runMapTask(files, split);
            runs.addAll(output.runs());
            counters.incrAllCounters(output.counters());
        }
        for (int partition = 0; partition < configuration.getNumReduceTasks(); partition++) {
            try (TaskScope scope = openScope(files, TaskType.REDUCE, partition);
                    RunMerger input =
                            new RunMerger(runs, partition, scope.getJobConf().getOutputKeyComparator())) {
                new ReduceTask(scope, input).runTask();
                counters.incrAllCounters(scope.getCounters());
            }
        }
    }

    private MapOutput runMapTask(JobFiles files, SubmittedSplit split) throws Exception {
        try (TaskScope scope = openScope(files, TaskType.MAP, split.taskIndex())) {
            return new MapOutput(new MapTask(scope, split, directory).runTask(), new Counters(scope.getCounters()));
        }
    }

    private TaskScope openScope(JobFiles files, TaskType type, int taskIndex) {
        return new TaskScope(
                configuration, files.createClassLoader(), new TaskAttemptID(new TaskID(jobId, type, taskIndex), 0));
    }

    /** Hadoop leaves the empty directory of a failed job, which would make a corrected run fail. */
    private void deleteEmptyOutputDirectory() throws IOException {
        Path output = FileOutputFormat.getOutputPath(configuration);
        if (output != null) {
            FileSystem fileSystem = output.getFileSystem(configuration);
            if (fileSystem.exists(output) && fileSystem.listStatus(output).length == 0) {
                fileSystem.delete(output, false);
            }
        }
    }
}
