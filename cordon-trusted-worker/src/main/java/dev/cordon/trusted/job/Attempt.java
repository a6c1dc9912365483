package dev.cordon.trusted.job;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.jvm.FileSystemScope;
import dev.cordon.jvm.OpenFiles;
import dev.cordon.jvm.ProcessStateGuard;
import dev.cordon.jvm.TaskExit;
import dev.cordon.jvm.TaskLocal;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.cache.ObservedInput;
import dev.cordon.protocol.catalog.TaskAttempt;
import dev.cordon.protocol.catalog.TaskStage;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.runtime.hadoop.isolation.JobClassLoader;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.storage.RecoveryPaths;
import dev.cordon.storage.hadoop.CordonFileSystem;
import dev.cordon.storage.hadoop.LastLookup;
import dev.cordon.storage.hadoop.PendingFiles;
import dev.cordon.trusted.NodeFaults;
import dev.cordon.trusted.TaskException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.MRJobConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One job's part of a task. Everything that may call the job's code runs in {@link #call}. */
public final class Attempt {
    private static final TaskLocal<Attempt> CURRENT = new TaskLocal<>();
    private static final Logger LOG = LoggerFactory.getLogger(Attempt.class);

    private final WorkerJob job;
    private final JobResources resources;
    private final @Nullable AttemptOutput output;
    private final JobExecution execution;
    private final TaskAccesses accesses;
    private final AtomicBoolean hasReadExternally = new AtomicBoolean();
    private final AtomicBoolean hasKeptOutput = new AtomicBoolean();

    private final AtomicReference<@Nullable TaskException> abortReason = new AtomicReference<>();
    private final PendingFiles pendingFiles = new PendingFiles();
    private final LastLookup lastLookup = new LastLookup();
    private volatile OpenFiles openFiles = new OpenFiles();
    private volatile AtomicReference<@Nullable Path> workingDirectory = new AtomicReference<>();
    private volatile boolean runsNestedTask;
    private volatile boolean readsOriginal;
    /** The catalog cannot tell the renames of the committer or of finished nested tasks from those of the failing one. */
    private volatile boolean followsRenames;

    private volatile long number;
    private volatile String kind = "";
    private volatile String taskId = "";
    private volatile WritePermit writePermit = new WritePermit();
    private volatile LongConsumer externalReadListener = _ -> {};
    private volatile @Nullable InputRecorder inputRecorder;
    private volatile @Nullable Thread cleanupThread;
    /** The wait for another job is not the task's own lack of progress. */
    private volatile boolean waitsForSideFiles;

    private long progressNanos;
    private long silentNanos;

    /** Without {@code output}, the job's file system refuses writes under the output path. */
    public Attempt(WorkerJob job, @Nullable AttemptOutput output) {
        this.job = job;
        this.output = output;
        resources = job.loadResources();
        execution = new JobExecution(resources.getJob().configuration().getClassLoader(), job.getLog());
        execution.setExternalWriteListener(this::beforeExternalWrite);
        accesses = new TaskAccesses(this, execution);
        execution.setAccessObserver(accesses);
        execution.setCaughtFailureListener(this::inspectCaughtFailure);
        execution.setSideResources(this::findSideResource);
        execution.setCommonPoolListener(() -> {
            CURRENT.shareWithPool();
            TaskExit.shareWithPool();
        });
    }

    /** The attempt whose job code runs on this thread, or started it. */
    static @Nullable Attempt findCurrent() {
        return CURRENT.get();
    }

    public JobResources getResources() {
        return resources;
    }

    /** {@code number} is the scheduler's task ID, which is higher for a later attempt. A reduce task may act as a map task, to commit a job. */
    void setTask(Task.Kind kind, long number) {
        this.kind = kind.name();
        this.number = number;
    }

    /** Refuses an aborted attempt, whose code closes its streams while it unwinds. They would publish partial files. */
    TaskAttempt identifyAttempt() throws InterruptedIOException {
        if (abortReason.get() != null) {
            throw new InterruptedIOException("The attempt was aborted, so it changes no file");
        }
        return TaskAttempt.newBuilder()
                .setTaskId(getCatalogTaskId())
                .setNumber(number)
                .setStage(kind.equals(Task.Kind.REDUCE.name()) ? TaskStage.TASK_STAGE_REDUCE : TaskStage.TASK_STAGE_MAP)
                .addAllEnclosedStages(listEnclosedStages())
                .build();
    }

    /** Before a restart, separate tasks may have run these stages. */
    private List<TaskStage> listEnclosedStages() {
        if (!kind.equals(Task.Kind.REDUCE.name()) || !resources.getPlan().getHasOwnCommitter()) {
            return List.of();
        }
        return JobPlans.defersMapStage(resources.getPlan())
                ? List.of(TaskStage.TASK_STAGE_MAP, TaskStage.TASK_STAGE_REDUCE)
                : List.of(TaskStage.TASK_STAGE_REDUCE);
    }

    private String getCatalogTaskId() {
        return kind + " " + taskId;
    }

    /** Lets the task's renames outlast the job's failure, unless an open stream may have been about to replace a renamed file. */
    private TaskException addFailedTask(TaskException error) {
        return error.getFailure().getKind() == FailureKind.FAILURE_KIND_JOB
                        && !followsRenames
                        && !pendingFiles.replacesMovedFile()
                ? new TaskException(error.getFailure().toBuilder()
                        .setFailedTaskId(getCatalogTaskId())
                        .build())
                : error;
    }

    /** A task that has written outside the cluster cannot run again. */
    private TaskException addAttemptLimit(TaskException error) {
        return holdsWritePermit()
                ? error
                : StreamingFailures.addAttemptLimit(
                        error, resources.getJob().configuration(), kind.equals(Task.Kind.MAP.name()));
    }

    /** Nested tasks are repeated together, so their changes of the cluster count as the enclosing task's. */
    void setTaskId(String taskId) {
        if (!runsNestedTask) {
            this.taskId = taskId;
        }
    }

    @Nullable
    AttemptOutput getOutput() {
        return output;
    }

    /** Runs {@code body}, and throws only {@link TaskException}. */
    public <T> T call(Callable<T> body) {
        job.addAttempt(this);
        CURRENT.set(this);
        waitsForSideFiles = true;
        try (Closeable _ = resources.linkSideFiles()) {
            execution.recordProgress();
            waitsForSideFiles = false;
            return execution.call(() -> {
                T result = mapsBlock() ? body.call() : callUntilExit(body);
                openFiles.close();
                keepOutput();
                return result;
            });
        } catch (Throwable e) {
            keepOutput();
            TaskException reason = abortReason.get();
            throw reason != null ? reason : addAttemptLimit(addFailedTask(classifyFailure(e)));
        } finally {
            accesses.deleteTemporaryFiles();
            CURRENT.set(null);
            job.removeAttempt(this);
        }
    }

    /**
     * Runs one of Hadoop's tasks within {@link #call}, between the methods of a job's committer. It shares no open streams, cached file systems,
     * local files or process-wide state with them. Without a {@code process}, job code cannot change the latter two.
     */
    public <T> T callNestedTask(@Nullable ExclusiveProcess process, Callable<T> body) throws Exception {
        OpenFiles committerFiles = openFiles;
        AtomicReference<@Nullable Path> committerDirectory = workingDirectory;
        openFiles = new OpenFiles();
        workingDirectory = new AtomicReference<>();
        runsNestedTask = true;
        followsRenames = pendingFiles.hasMovedFiles();
        try (Closeable _ = process == null ? () -> {} : process.suspendState();
                Closeable _ = FileSystemScope.separateEntries()) {
            T result = callUntilExit(body);
            openFiles.close();
            followsRenames = pendingFiles.hasMovedFiles();
            return result;
        } finally {
            runsNestedTask = false;
            openFiles = committerFiles;
            workingDirectory = committerDirectory;
        }
    }

    private <T> T callUntilExit(Callable<T> body) throws Exception {
        // The hooks run after the task's inputs and effects were recorded.
        try (TaskExit _ = TaskExit.open(() -> preventReuse("adds a shutdown hook"), JobExecution::isCurrentCancelled)) {
            return body.call();
        }
    }

    /** The working directory of the task's cached file system, which is null until job code sets it. */
    AtomicReference<@Nullable Path> getWorkingDirectory() {
        return workingDirectory;
    }

    /** A fault of this worker's disk is the job's own only if it recurs on other workers. */
    static TaskException classifyFailure(Throwable error) {
        TaskException failure = TaskException.classify(error, FailureKind.FAILURE_KIND_JOB);
        return failure.getFailure().getKind() == FailureKind.FAILURE_KIND_JOB && NodeFaults.isLocalFault(error)
                ? TaskException.forUnexplainedError(failure.getFailure().getMessage())
                : failure;
    }

    /** Throws after a fault of the disk, so that the job's code keeps nothing that it has built from a partial file. */
    void inspectCaughtFailure(Throwable error) {
        if (NodeFaults.isResourceFault(error)) {
            abort(TaskException.forUnexplainedError("The job's code caught a failure of a local file: " + error));
            execution.recordProgress();
        }
    }

    /** Returns this attempt's view of {@code files}, which is its job's. */
    CordonFileSystem createView(CordonFileSystem files) throws IOException {
        return files.getAttemptView(this::identifyAttempt)
                .trackPendingFiles(pendingFiles)
                .trackLastLookup(lastLookup);
    }

    PendingFiles getPendingFiles() {
        return pendingFiles;
    }

    OpenFiles getOpenFiles() {
        return openFiles;
    }

    /** Ends the attempt with the first reason given, whatever the job's code does with the resulting exceptions. */
    public void abort(TaskException reason) {
        abortReason.compareAndSet(null, reason);
        // Also for a later reason: the first caller may not have cancelled the execution yet.
        execution.cancel();
    }

    void connectToLeader(WritePermit permit, LongConsumer readListener) {
        writePermit = permit;
        externalReadListener = readListener;
    }

    /** Whether a mapper that this attempt sets up may serve later ones. */
    boolean mapsBlock() {
        return kind.equals(Task.Kind.MAP.name())
                && !readsOriginal
                && MapStrategy.of(resources.getPlan()).mapsBlocks();
    }

    /** Set while an {@link OwnRecordReader} is open. Its mapper serves no later attempt. */
    void setReadsOriginal(boolean readsOriginal) {
        this.readsOriginal = readsOriginal;
    }

    void setInputRecorder(@Nullable InputRecorder recorder) {
        inputRecorder = recorder;
    }

    /** Null unless the current thread's inputs are being recorded. */
    @Nullable
    InputRecorder findInputRecorder() {
        return inputRecorder instanceof InputRecorder recorder && recorder.isRecording() ? recorder : null;
    }

    void recordClusterRead(ObservedInput.Kind kind, String path) {
        if (findInputRecorder() instanceof InputRecorder recorder) {
            recorder.recordClusterRead(kind, path);
        }
    }

    private @Nullable URL findSideResource(String name) {
        URL resource = resources.getLocalInputs().findResource(name);
        if (findInputRecorder() instanceof InputRecorder recorder) {
            recorder.recordResourceLookup(name, resource != null);
        }
        return resource;
    }

    /** Keeps the task's result out of the cache, because of the {@code action} that its code has asked for. */
    void preventReuse(String action) {
        if (findInputRecorder() instanceof InputRecorder recorder) {
            recorder.refuseCurrentCall(action);
        }
    }

    void beforeExternalRead() {
        if (hasReadExternally.compareAndSet(false, true)) {
            job.recordExternalRead();
            externalReadListener.accept(job.getJobId());
        }
    }

    boolean holdsWritePermit() {
        return writePermit.isGranted();
    }

    /** The buffers of such a task may have the only copy of their data, so it still writes them to its files. */
    boolean isCancelledPermitHolder() {
        return holdsWritePermit() && (abortReason.get() != null || JobExecution.isCurrentCancelled());
    }

    /** Closes the task's record writer. A cancellation would stop the loops of one that the job bundles. */
    void closeWriter(AutoCloseable writer) throws Exception {
        if (!isCancelledPermitHolder()) {
            writer.close();
            return;
        }
        ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
        runCleanup(() -> {
            Thread.currentThread().setContextClassLoader(classLoader);
            try {
                writer.close();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
        });
    }

    /**
     * Copies the output of a task that holds the write permit to the job's recovery directory, once. The task may have deleted its
     * source, and the job may yet fail.
     */
    void keepOutput() {
        if (output instanceof AttemptOutput files && holdsWritePermit() && hasKeptOutput.compareAndSet(false, true)) {
            String directory = RecoveryPaths.getJobDirectory(job.getJobId()) + "/" + number;
            runCleanup(() -> {
                try {
                    openFiles.flushStreams();
                } catch (IOException | RuntimeException e) {
                    LOG.warn("Cannot flush a stream of job {}: {}", job.getJobId(), e.toString());
                }
                try {
                    files.copyFiles(directory);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    /** Runs {@code step} on a thread that an abort neither interrupts nor stops, and waits for it. */
    void runCleanup(Runnable step) {
        JobExecution cleanup =
                new JobExecution(resources.getJob().configuration().getClassLoader(), job.getLog());
        cleanup.setSideResources(this::findSideResource);
        Thread thread = Thread.ofPlatform().daemon().name("task-cleanup").unstarted(() -> {
            try {
                cleanup.call(Executors.callable(step));
            } catch (Exception | Error e) {
                LOG.warn(
                        "The cleanup of a task of job {} failed: {}",
                        job.getJobId(),
                        e.getClass().getName());
            }
        });
        cleanupThread = thread;
        thread.start();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    public boolean hasStartedCleanup() {
        return cleanupThread != null;
    }

    /** Returns once the task holds the write permit. Throws if it must not write, or the job has to restart first. */
    void beforeExternalWrite(String operation) {
        if (Thread.currentThread() == cleanupThread) {
            return;
        }
        preventReuse("calls " + operation);
        if (!writePermit.isGranted()) {
            requireFinalPlan(operation);
        }
        acquireWritePermit();
    }

    /** Causes now each restart that the job's code could cause later, when it would repeat a write outside the cluster. */
    void requireFinalPlan(String operation) {
        execution.beforeOperation(operation, ProcessStateGuard.Effect.REPLACES_STATE);
        JobConf configuration = resources.getJob().configuration();
        if (resources.getSpec().getReduceCount() > 0
                && !resources.getPlan().getSplits().getSortsInMapTask()
                && hasOwnSortOrder(configuration)) {
            abort(
                    new TaskException(
                            FailureKind.FAILURE_KIND_INCONSISTENT_ORDER,
                            "the job has its own sort order and writes outside the cluster, so each split is sorted in its map task"));
            execution.recordProgress();
        }
    }

    static boolean hasOwnSortOrder(JobConf configuration) {
        return configuration.get(MRJobConfig.KEY_COMPARATOR) != null
                || configuration.getMapOutputKeyClass().getClassLoader() instanceof JobClassLoader;
    }

    /** Returns once the catalog has recorded that this task writes outside the cluster. Throws if it must not. */
    private void acquireWritePermit() {
        execution.recordProgress();
        if (!writePermit.tryAcquire()) {
            abort(TaskException.forCancellation());
        }
        execution.recordProgress();
    }

    boolean hasSubprocesses() {
        return execution.hasSubprocesses();
    }

    /** Throws after an abort, except within {@link #runCleanup}. */
    public void recordProgress() {
        if (Thread.currentThread() != cleanupThread) {
            execution.recordProgress();
        }
    }

    /** Called periodically, by one thread. */
    void enforceTimeout(long nowNanos) {
        long timeoutMillis = resources.getTaskTimeoutMillis();
        boolean waitedForSideFiles = waitsForSideFiles;
        if (execution.takeProgress()) {
            progressNanos = nowNanos;
        }
        silentNanos = nowNanos - progressNanos;
        if (timeoutMillis > 0
                && !waitedForSideFiles
                && Duration.ofNanos(silentNanos).toMillis() > timeoutMillis) {
            abort(new TaskException(
                    FailureKind.FAILURE_KIND_JOB,
                    "A task read, wrote and reported nothing for " + timeoutMillis + " ms (mapreduce.task.timeout)"));
        }
    }

    public @Nullable TaskException findAbortReason() {
        return abortReason.get();
    }

    /** The time without progress, as of the last {@link #enforceTimeout}, whose thread calls this. */
    public long getSilentNanos() {
        return silentNanos;
    }

    public long getSetupBytes() {
        return execution.getSetupBytes();
    }
}
