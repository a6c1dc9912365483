package dev.cordon.trusted.reduce;

import com.google.common.collect.Multimaps;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.MapStrategy;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.OutputKind;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.shuffle.KeyRange;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.JobPlan;
import dev.cordon.protocol.task.ReduceFinished;
import dev.cordon.protocol.task.ReduceTask;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.shuffle.ByteLog;
import dev.cordon.runtime.shuffle.KeyRanges;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.StatefulMerge;
import dev.cordon.trusted.NodeFaults;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Attempt;
import dev.cordon.trusted.job.AttemptOutput;
import dev.cordon.trusted.job.AttemptOutput.PendingFileRule;
import dev.cordon.trusted.job.ExclusiveProcess;
import dev.cordon.trusted.job.HadoopTask;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.PrintedOutput;
import dev.cordon.trusted.job.RecordSink;
import dev.cordon.trusted.job.SplitRunner;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.job.WorkerJob;
import dev.cordon.trusted.job.WorkerJobs;
import dev.cordon.trusted.store.CounterValues;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.TaskType;
import org.jspecify.annotations.Nullable;

/**
 * Reduces one partition, or one key range of it, and stores its files; or answers with the ranges of a large partition.
 * The first range of partition 0 also runs the job's committer, on its own files; when the job has its own committer
 * class, it is the only task, and holds all files. It then also maps the splits, if they must follow setupJob.
 */
public final class Reduction extends Task {
    private final TaskServices services;
    private final ReduceTask message;
    private final @Nullable WorkerJob job;
    private final FetchedPartition fetched;
    private final MapOutputEndpoint localStores;
    private final @Nullable ExclusiveProcess process;
    private final List<FetchedPartition> laterPartitions = new ArrayList<>();
    private final AttemptOutput output;
    private final Map<String, FileEntry> files = new TreeMap<>();
    private final ReduceFinished.Builder finished = ReduceFinished.newBuilder();
    private final PartitionQuery query;
    /** Not empty when other tasks are to reduce the partition. */
    private List<KeyRange> ranges = List.of();

    private long cpuNanos;

    public Reduction(
            TaskServices services,
            ReduceTask message,
            WorkerJobs jobs,
            MapOutputEndpoint localStores,
            @Nullable ExclusiveProcess process) {
        this.process = process;
        this.services = services;
        this.message = message;
        this.localStores = localStores;
        PartitionQuery.Builder selected = PartitionQuery.newBuilder().setPartition(message.getPartition());
        query = (message.hasRange() ? selected.setRange(message.getRange()) : selected).build();
        job = jobs.findJob(message.getJobId());
        fetched = new FetchedPartition(services, localStores);
        output = job == null
                ? new AttemptOutput(services, 0, JobSpec.getDefaultInstance())
                : new AttemptOutput(services, job.getJobId(), job.getSpec());
    }

    @Override
    public long getTaskId() {
        return message.getTaskId();
    }

    @Override
    public Kind getKind() {
        return Kind.REDUCE;
    }

    @Override
    public void prepare() throws IOException {
        getJob().loadResources();
        if (message.getMaxRangeCount() > 1 && splitPartition()) {
            return;
        }
        fetched.fetchStores(message, query, this);
        checkMapFiles(path -> hasOwnCommitter() || !AttemptOutput.isScratchPath(path));
        if (!hasOwnCommitter()) {
            if (KeyRanges.isFirstRange(query)) {
                AttemptOutput.commitEntries(listMapFiles()).stream()
                        .map(file -> file.toBuilder().setFromMapTask(true).build())
                        .forEach(file -> files.put(file.getPath(), file));
            }
            if (getJob().getSpec().getReduceCount() > 0) {
                listMapFiles().forEach(output::addMapFile);
            }
            return;
        }
        for (int partition = 1; partition < getJob().getSpec().getReduceCount(); partition++) {
            laterPartitions.add(new FetchedPartition(services, localStores));
            laterPartitions
                    .getLast()
                    .fetchStores(
                            message, query.toBuilder().setPartition(partition).build(), this);
        }
    }

    @Override
    public boolean needsCpuThread() {
        return ranges.isEmpty();
    }

    @Override
    public void run() {
        long startNanos = ThreadCpuTime.readNanos();
        Attempt attempt = new Attempt(getJob(), output);
        TaskCounters counters = callAttempt(attempt, () -> {
            int partition = message.getPartition();
            if (getJob().getSpec().getReduceCount() == 0) {
                return partition == 0 ? runWithCommitter(attempt) : writeMapOutput(attempt);
            }
            return hasOwnCommitter()
                    ? runWithCommitter(attempt)
                    : runReducer(attempt, fetched.listMapOutputs(), partition, KeyRanges.isFirstRange(query));
        });
        CounterValues.addAll(fetched.getCounters(), counters);
        cpuNanos += ThreadCpuTime.readNanos() - startNanos;
    }

    @Override
    public void finish() throws IOException {
        if (output.hasScratchLookup()) {
            // The default committer publishes no scratch file, so a conflict matters only to a reducer that uses one.
            checkMapFiles(AttemptOutput::isScratchPath);
        }
        output.storeFiles(hasOwnCommitter() ? PendingFileRule.KEEP_ALL : PendingFileRule.DROP_ALL)
                .forEach(file -> files.put(file.getPath(), file));
        if (hasOwnCommitter() && output.findDirectoryDeletion() instanceof FileEntry deletion) {
            files.put(deletion.getPath(), deletion);
        }
    }

    @Override
    public WorkerEvent complete(@Nullable TaskFailure failure) {
        fetched.close();
        laterPartitions.forEach(FetchedPartition::close);
        output.close();
        finished.setTaskId(message.getTaskId()).setCpuNanos(cpuNanos + fetched.getCpuNanos());
        if (failure == null) {
            fetched.describeLayouts(finished);
            finished.addAllRanges(ranges)
                    .setHasMapFiles(!fetched.getFiles().isEmpty())
                    .addAllFiles(files.values())
                    .addAllCounters(CounterValues.toMessages(fetched.getCounters()));
        } else if (failure.getKind() == FailureKind.FAILURE_KIND_STORE_LOST && failure.getLostStoresCount() == 0) {
            // Corrupt bytes cannot be traced to one store.
            finished.setFailure(failure.toBuilder().addAllLostStores(message.getStoresList()));
        } else {
            finished.setFailure(failure);
        }
        return WorkerEvent.newBuilder().setReduceFinished(finished).build();
    }

    /** Samples the partition, and returns whether it is to be reduced as {@link #ranges}. */
    private boolean splitPartition() throws IOException {
        int sampleCount = KeyRanges.getSampleCount(message.getMaxRangeCount(), message.getStoresCount());
        try (FetchedPartition sample = new FetchedPartition(services, localStores)) {
            sample.fetchStores(
                    message, query.toBuilder().setSampleCount(sampleCount).build(), this);
            cpuNanos += sample.getCpuNanos();
            Attempt attempt = new Attempt(getJob(), null);
            List<KeyRange> chosen = callAttempt(
                    attempt,
                    () -> KeyRanges.chooseRanges(
                            sample.listLayouts(),
                            message.getMaxRangeCount(),
                            attempt.getResources().getJob()));
            if (chosen.size() > 1) {
                ranges = chosen;
                sample.describeLayouts(finished);
            }
        } catch (TaskException e) {
            // The job's comparators may fail on keys that the whole partition never compares, so that decides.
            if (e.getFailure().getKind() != FailureKind.FAILURE_KIND_JOB) {
                throw e;
            }
        }
        return !ranges.isEmpty();
    }

    private WorkerJob getJob() {
        if (job == null) {
            throw TaskException.forCancellation();
        }
        job.throwIfReleased();
        return job;
    }

    private boolean hasOwnCommitter() {
        return getJob().getPlan().getHasOwnCommitter();
    }

    /** Runs the fetched partitions between setupJob and commitJob. */
    private TaskCounters runWithCommitter(Attempt attempt) throws Exception {
        boolean hasReducer = getJob().getSpec().getReduceCount() > 0;
        JobConf configuration =
                JobClassLoaders.leaseReduceConfiguration(attempt.getResources().getJob());
        HadoopTask committer = new HadoopTask(attempt, configuration, hasReducer ? TaskType.REDUCE : TaskType.MAP, 0);
        committer.setUpJob();
        TaskCounters counters = new TaskCounters();
        JobPlan plan = getJob().getPlan();
        try {
            if (JobPlans.defersMapStage(plan)) {
                runBothStages(attempt, counters);
            } else {
                runFetchedPartitions(attempt, counters);
            }
            Thread.currentThread().setContextClassLoader(configuration.getClassLoader());
            committer.commitJob();
        } catch (Exception | Error e) {
            // If this worker died before its answer, another attempt would lack what separate map tasks have committed.
            if (plan.getMapsInCommitTask() || MapStrategy.of(plan).mapsBlocks()) {
                committer.abortJob(e);
            }
            throw e;
        }
        JobClassLoaders.releaseLoader(configuration);
        return counters;
    }

    private void runFetchedPartitions(Attempt attempt, TaskCounters counters) throws Exception {
        if (hasOwnCommitter()) {
            restoreMapFiles(attempt);
        }
        if (getJob().getSpec().getReduceCount() == 0) {
            attempt.callNestedTask(process, () -> writeMapOutput(attempt));
            return;
        }
        counters.addAll(runNestedReducer(attempt, fetched.listMapOutputs(), 0));
        for (int index = 0; index < laterPartitions.size(); index++) {
            counters.addAll(runNestedReducer(attempt, laterPartitions.get(index).listMapOutputs(), index + 1));
        }
    }

    private void runBothStages(Attempt attempt, TaskCounters counters) throws Exception {
        JobResources resources = attempt.getResources();
        int reduceCount = resources.getSpec().getReduceCount();
        try (Shuffle.MapOutputBuffer buffer =
                reduceCount == 0 ? null : resources.getOutputShuffle().createBuffer(services.spillSpace())) {
            for (int index = 0; index < resources.getSpec().getSplitsCount(); index++) {
                SplitRunner runner = new SplitRunner(
                        attempt, index, StoreKind.STORE_KIND_MAIN, _ -> Objects.requireNonNull(buffer), _ -> {});
                counters.addAll(attempt.callNestedTask(process, runner::mapSplit));
            }
            for (int partition = 0; partition < reduceCount; partition++) {
                try (ByteLog mapOutput = new ByteLog(services.spillSpace())) {
                    Objects.requireNonNull(buffer).writePartition(partition, mapOutput);
                    counters.addAll(runNestedReducer(attempt, List.of(mapOutput.getContent()), partition));
                }
            }
        }
    }

    /** In the order of their commits, which they carry as their versions. */
    private List<FileEntry> listMapFiles() {
        return fetched.getFiles().stream()
                .sorted(Comparator.comparingLong(FileEntry::getVersion))
                .map(file -> file.toBuilder().clearVersion().build())
                .toList();
    }

    /** A map task may have chosen another name, appended or failed, had it seen another one's file. */
    private void checkMapFiles(Predicate<String> isSelectedPath) {
        List<FileEntry> changes = fetched.getFiles().stream()
                .filter(file -> file.getOutputKind() != OutputKind.OUTPUT_KIND_DIRECTORY)
                .filter(file -> isSelectedPath.test(file.getPath()))
                .toList();
        Multimaps.index(changes, FileEntry::getPath).asMap().forEach((path, entries) -> {
            if (entries.size() > 1 && entries.stream().anyMatch(FileEntry::getFollowsLookup)) {
                throw new TaskException(
                        FailureKind.FAILURE_KIND_CONFLICTING_WRITES,
                        "two map tasks changed " + path + " in the output directory");
            }
        });
    }

    private void restoreMapFiles(Attempt attempt) {
        for (FileEntry file : listMapFiles()) {
            attempt.recordProgress();
            try {
                output.restoreFile(file);
            } catch (IOException e) {
                // Nothing repairs an unpublished blob, so only its map task can supply the file again.
                throw NodeFaults.isLocalFault(e)
                        ? TaskException.classify(e, FailureKind.FAILURE_KIND_TRANSIENT)
                        : TaskException.forLostStores(
                                "A file of the map stage is unreadable: " + e, message.getStoresList());
            }
        }
    }

    private TaskCounters runNestedReducer(Attempt attempt, List<ByteLog.Range> data, int partition) throws Exception {
        return attempt.callNestedTask(process, () -> runReducer(attempt, data, partition, false));
    }

    private TaskCounters runReducer(Attempt attempt, List<ByteLog.Range> data, int partition, boolean commitsJob)
            throws Exception {
        try (Shuffle.ReduceInput input = openInput(attempt.getResources().getOutputShuffle(), data, partition)) {
            HadoopTask task = new HadoopTask(attempt, input.getConfiguration(), TaskType.REDUCE, partition);
            if (getJob().getPlan().getKeepsReduceKey()) {
                input.assumeUnchangedKey();
            }
            // A reducer that may be split is proven to do no I/O.
            RecordSink committed = getJob().getPlan().getSplitsReduce()
                    ? task.tryOpenCommittedOutput(TaskCounter.REDUCE_OUTPUT_RECORDS, output, commitsJob)
                    : null;
            if (committed != null) {
                ReducerRunner.runReducer(task, input, committed, null);
                return task.copyCounters();
            }
            if (commitsJob) {
                task.setUpJob();
            }
            TaskCounters counters = task.runAndCommit(() -> ReducerRunner.runReducer(
                    task, input, task.openOutput(TaskCounter.REDUCE_OUTPUT_RECORDS), task.getCommitter()));
            if (commitsJob) {
                task.commitJob();
            }
            return counters;
        }
    }

    /** For a job with no reducer. */
    private TaskCounters writeMapOutput(Attempt attempt) throws Exception {
        PrintedOutput printed = attempt.getResources().findPrintedOutput();
        if (printed != null) {
            try (Shuffle.ReduceInput input =
                    openInput(printed.getShuffle(), fetched.listMapOutputs(), message.getPartition())) {
                printed.writeFiles(attempt, message.getPartition(), input);
            }
        }
        return new TaskCounters();
    }

    private Shuffle.ReduceInput openInput(Shuffle shuffle, List<ByteLog.Range> data, int partition) throws IOException {
        return getJob().getPlan().getSplits().getSortsInMapTask()
                ? StatefulMerge.openPartition(getJob().loadResources().getJob(), data, services.spillSpace())
                : shuffle.openPartition(partition, data, services.spillSpace());
    }
}
