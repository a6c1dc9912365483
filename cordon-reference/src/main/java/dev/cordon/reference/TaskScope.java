package dev.cordon.reference;

import dev.cordon.jvm.TaskIsolation;
import java.io.Closeable;
import java.io.IOException;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Locale;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.FileOutputCommitter;
import org.apache.hadoop.mapred.FileOutputFormat;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapred.Reporter;
import org.apache.hadoop.mapred.TaskAttemptContextImpl;
import org.apache.hadoop.mapreduce.Counter;
import org.apache.hadoop.mapreduce.Counters;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.apache.hadoop.mapreduce.OutputCommitter;
import org.apache.hadoop.mapreduce.OutputFormat;
import org.apache.hadoop.mapreduce.RecordWriter;
import org.apache.hadoop.mapreduce.StatusReporter;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.util.ReflectionUtils;
import org.jspecify.annotations.Nullable;

/**
 * What one task has to itself: a class loader, process-wide state, a configuration and counters. It is the task's reporter in both APIs, and
 * holds the thread's context class loader until it is closed.
 */
final class TaskScope extends StatusReporter implements Reporter, Closeable {
    private final ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
    private final org.apache.hadoop.mapred.Counters taskCounters = new org.apache.hadoop.mapred.Counters();
    private final TaskIsolation.Scope processState = TaskIsolation.isolateTask();
    private final Closeable openFiles;
    private final URLClassLoader classLoader;
    private final BundledFileSystems fileSystems;
    private final CommittedFiles committedFiles;
    private final JobConf configuration;
    private final TaskAttemptContextImpl context;
    private org.apache.hadoop.mapred.@Nullable InputSplit inputSplit;

    /** From setupTask until commitTask has succeeded. */
    private @Nullable OutputCommitter pendingCommitter;

    TaskScope(
            JobConf jobConfiguration,
            URLClassLoader classLoader,
            TaskAttemptID attemptId,
            CommittedFiles committedFiles) {
        openFiles = ReferenceFileSystem.startProcessScope(
                jobConfiguration.get(MRJobConfig.WORKING_DIR) instanceof String name && name.startsWith("file:")
                        ? new Path(name)
                        : null);
        this.classLoader = classLoader;
        this.committedFiles = committedFiles;
        configuration = new JobConf(jobConfiguration);
        configuration.setClassLoader(classLoader);
        configuration.set(MRJobConfig.ID, attemptId.getJobID().toString());
        configuration.set(MRJobConfig.TASK_ID, attemptId.getTaskID().toString());
        configuration.set(MRJobConfig.TASK_ATTEMPT_ID, attemptId.toString());
        configuration.setBoolean(MRJobConfig.TASK_ISMAP, attemptId.getTaskType() == TaskType.MAP);
        configuration.setInt(MRJobConfig.TASK_PARTITION, attemptId.getTaskID().getId());
        context =
                new TaskAttemptContextImpl(configuration, org.apache.hadoop.mapred.TaskAttemptID.downgrade(attemptId)) {
                    @Override
                    public Counter getCounter(Enum<?> name) {
                        return taskCounters.findCounter(name);
                    }

                    @Override
                    public Counter getCounter(String group, String name) {
                        return taskCounters.findCounter(group, name);
                    }
                };
        fileSystems = new BundledFileSystems(classLoader);
        Thread.currentThread().setContextClassLoader(classLoader);
    }

    JobConf getJobConf() {
        return configuration;
    }

    TaskAttemptContextImpl getContext() {
        return context;
    }

    Counters getCounters() {
        return new Counters(taskCounters);
    }

    <T> T instantiate(Class<T> type) {
        return ReflectionUtils.newInstance(type, configuration);
    }

    /** In the last stage Hadoop's own committers default to the algorithm 1, which shows no part file before the job commits. */
    OutputCommitter createCommitter(boolean usesNewApi) throws Exception {
        OutputCommitter committer = instantiateCommitter(usesNewApi);
        boolean precedesReducers =
                configuration.getBoolean(MRJobConfig.TASK_ISMAP, false) && configuration.getNumReduceTasks() > 0;
        String setting =
                org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION;
        boolean isSetByJob = configuration.getPropertySources(setting) instanceof String[] sources
                && !List.of(sources).contains("mapred-default.xml");
        if (precedesReducers
                || isSetByJob
                || (committer.getClass() != FileOutputCommitter.class
                        && committer.getClass() != org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter.class)) {
            return committer;
        }
        configuration.setInt(setting, 1);
        return instantiateCommitter(usesNewApi);
    }

    private OutputCommitter instantiateCommitter(boolean usesNewApi) throws Exception {
        return usesNewApi
                ? instantiate(context.getOutputFormatClass()).getOutputCommitter(context)
                : configuration.getOutputCommitter();
    }

    OutputCommitter setUpTask(boolean usesNewApi) throws Exception {
        OutputCommitter committer = createCommitter(usesNewApi);
        Path output = FileOutputFormat.getOutputPath(configuration);
        if (output != null) {
            FileOutputFormat.setWorkOutputPath(
                    configuration,
                    committer instanceof FileOutputCommitter files ? files.getTaskAttemptPath(context) : output);
        }
        committer.setupTask(context);
        pendingCommitter = committer;
        return committer;
    }

    void commitTask(OutputCommitter committer) throws IOException {
        ReferenceFileSystem.flushOpenStreams();
        if (committer.needsTaskCommit(context)) {
            committedFiles.addTaskFiles(committer, configuration);
            committer.commitTask(context);
        }
        pendingCommitter = null;
    }

    /** Opens the task's output file, through the output format of either API. */
    @SuppressWarnings("unchecked")
    TaskOutput openOutput(boolean usesNewApi, TaskCounter recordCounter) throws Exception {
        if (usesNewApi) {
            var format = (OutputFormat<Object, Object>) instantiate(context.getOutputFormatClass());
            return new TaskOutput(format.getRecordWriter(context), getCounter(recordCounter));
        }
        String name = String.format(
                Locale.ROOT, "part-%05d", context.getTaskAttemptID().getTaskID().getId());
        org.apache.hadoop.mapred.RecordWriter<Object, Object> writer = configuration
                .getOutputFormat()
                .getRecordWriter(FileSystem.get(configuration), configuration, name, this);
        return new TaskOutput(
                new RecordWriter<>() {
                    @Override
                    public void write(Object key, Object value) throws IOException {
                        writer.write(key, value);
                    }

                    @Override
                    public void close(TaskAttemptContext taskContext) throws IOException {
                        writer.close(TaskScope.this);
                    }
                },
                getCounter(recordCounter));
    }

    void setInputSplit(org.apache.hadoop.mapred.InputSplit split) {
        inputSplit = split;
    }

    @Override
    public org.apache.hadoop.mapred.InputSplit getInputSplit() {
        if (inputSplit == null) {
            throw new UnsupportedOperationException("Only a map task has an input split");
        }
        return inputSplit;
    }

    @Override
    public org.apache.hadoop.mapred.Counters.Counter getCounter(Enum<?> name) {
        return taskCounters.findCounter(name);
    }

    @Override
    public org.apache.hadoop.mapred.Counters.Counter getCounter(String group, String name) {
        return taskCounters.findCounter(group, name);
    }

    @Override
    public void incrCounter(Enum<?> name, long amount) {
        getCounter(name).increment(amount);
    }

    @Override
    public void incrCounter(String group, String name, long amount) {
        getCounter(group, name).increment(amount);
    }

    @Override
    public void progress() {}

    @Override
    public float getProgress() {
        return 0;
    }

    @Override
    public void setStatus(String status) {}

    @Override
    public void close() throws IOException {
        try (classLoader;
                processState;
                fileSystems;
                openFiles) {
            if (pendingCommitter != null) {
                pendingCommitter.abortTask(context);
            }
        } finally {
            Thread.currentThread().setContextClassLoader(previousLoader);
        }
    }
}
