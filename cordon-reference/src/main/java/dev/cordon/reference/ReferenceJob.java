package dev.cordon.reference;

import dev.cordon.jvm.JvmOptions;
import dev.cordon.jvm.TaskIsolation;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.JobContextImpl;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.JobID;
import org.apache.hadoop.mapreduce.JobStatus;
import org.apache.hadoop.mapreduce.MRConfig;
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
    private boolean isInStageProcess;

    /** {@code directory} holds the submitted files and takes the spills; {@code counters} receives the totals. */
    ReferenceJob(JobID jobId, JobConf configuration, File directory, Counters counters) {
        this.jobId = jobId;
        this.configuration = configuration;
        this.directory = directory;
        this.counters = counters;
    }

    void runJob() throws Exception {
        try (JobFiles files = JobFiles.localize(configuration, directory);
                var _ = TaskIsolation.isolateJob();
                TaskScope scope = openScope(files.getClassPath(), TaskType.JOB_SETUP, 0)) {
            OutputCommitter committer = scope.createCommitter(
                    configuration.getNumReduceTasks() > 0
                            ? configuration.getUseNewReducer()
                            : configuration.getUseNewMapper());
            JobContextImpl context =
                    new JobContextImpl(scope.getJobConf(), org.apache.hadoop.mapred.JobID.downgrade(jobId));
            committer.setupJob(context);
            try {
                runStages(files.getClassPath(), scope);
                committer.commitJob(context);
            } catch (Exception | Error e) {
                committer.abortJob(context, JobStatus.State.FAILED);
                new CommittedFiles(directory).deleteFiles(configuration);
                throw e;
            }
        }
    }

    /** Runs one stage in this JVM, which {@link StageProcess} has started. Map outputs pass through the job's directory. */
    void runStage(TaskType stage, List<URL> classPath) throws Exception {
        isInStageProcess = true;
        List<SubmittedSplit> splits;
        try (TaskScope scope = openScope(classPath, TaskType.JOB_SETUP, 0)) {
            splits = SubmittedSplit.readInInputOrder(jobId, scope.getJobConf(), directory);
        }
        List<SortedRun> runs = new ArrayList<>();
        for (SubmittedSplit split : splits) {
            SavedMapOutputs saved = new SavedMapOutputs(directory.toPath().resolve("map-" + split.taskIndex()));
            if (stage == TaskType.MAP) {
                MapOutput output = runMapTask(classPath, split);
                saved.save(split, output);
                counters.incrAllCounters(output.counters());
            } else {
                runs.addAll(saved.load(split).orElseThrow().runs());
            }
        }
        if (stage == TaskType.REDUCE) {
            runReduceTasks(classPath, runs);
        }
    }

    private void runStages(List<URL> classPath, TaskScope jobScope) throws Exception {
        Map<TaskType, JvmOptions> stages = new EnumMap<>(Map.of(
                TaskType.MAP,
                JvmOptions.forMapTasks(configuration),
                TaskType.REDUCE,
                JvmOptions.forReduceTasks(configuration)));
        String charset = System.getProperty(
                ReferenceSettings.CHARSET, Charset.defaultCharset().name());
        if (!Charset.forName(charset).equals(Charset.defaultCharset())) {
            stages.replaceAll((stage, options) -> options.withDefaultProperty("file.encoding", charset));
        }
        if (configuration.getNumReduceTasks() == 0) {
            stages.remove(TaskType.REDUCE);
        }
        boolean hasOptions = stages.entrySet().stream()
                .anyMatch(stage -> stage.getValue()
                                .findUnsharedOption(_ -> true, _ -> true)
                                .isPresent()
                        || !LaunchScript.listAssignments(configuration, stage.getKey())
                                .isEmpty());
        if (!hasOptions
                && (SavedMapOutputs.find(configuration).isPresent() || !LocalFileWrites.isPossible(configuration))) {
            runTasks(classPath, SubmittedSplit.readInInputOrder(jobId, jobScope.getJobConf(), directory));
            return;
        }
        if (SavedMapOutputs.find(configuration).isPresent()) {
            throw new IOException(
                    ReferenceSettings.MAP_OUTPUTS + " does not support a job that needs JVM options of its own");
        }
        for (Map.Entry<TaskType, JvmOptions> stage : stages.entrySet()) {
            counters.incrAllCounters(StageProcess.runStage(
                    stage.getKey(), stage.getValue(), jobId, configuration, directory, classPath));
        }
    }

    private void runTasks(List<URL> classPath, List<SubmittedSplit> splits) throws Exception {
        Optional<SavedMapOutputs> saved = SavedMapOutputs.find(configuration);
        String mappedFiles = configuration.get(ReferenceSettings.MAPPED_FILES);
        if (saved.isPresent() && mappedFiles != null) {
            for (SubmittedSplit split : splits) {
                if (split.position().path().matches(mappedFiles)) {
                    saved.get().save(split, runMapTask(classPath, split));
                }
            }
            return;
        }
        List<SortedRun> runs = new ArrayList<>();
        for (SubmittedSplit split : splits) {
            Optional<MapOutput> loaded = saved.isPresent() ? saved.get().load(split) : Optional.empty();
            MapOutput output = loaded.isPresent() ? loaded.get() : runMapTask(classPath, split);
            runs.addAll(output.runs());
            counters.incrAllCounters(output.counters());
        }
        runReduceTasks(classPath, runs);
    }

    private void runReduceTasks(List<URL> classPath, List<SortedRun> runs) throws Exception {
        for (int partition = 0; partition < configuration.getNumReduceTasks(); partition++) {
            try (TaskScope scope = openScope(classPath, TaskType.REDUCE, partition);
                    RunMerger input =
                            new RunMerger(runs, partition, scope.getJobConf().getOutputKeyComparator())) {
                // Hadoop spills marked values there, under a name that all jobs share.
                scope.getJobConf().set(MRConfig.LOCAL_DIR, new File(directory, "local").getPath());
                new ReduceTask(scope, input).runTask();
                counters.incrAllCounters(scope.getCounters());
            }
        }
    }

    private MapOutput runMapTask(List<URL> classPath, SubmittedSplit split) throws Exception {
        try (TaskScope scope = openScope(classPath, TaskType.MAP, split.taskIndex())) {
            return new MapOutput(new MapTask(scope, split, directory).runTask(), new Counters(scope.getCounters()));
        }
    }

    private TaskScope openScope(List<URL> classPath, TaskType type, int taskIndex) throws IOException {
        if (isInStageProcess) {
            StageProcess.resetDirectory(directory);
        }
        return new TaskScope(
                configuration,
                new TaskClassLoader(classPath, configuration),
                new TaskAttemptID(new TaskID(jobId, type, taskIndex), 0),
                new CommittedFiles(directory));
    }
}
