package dev.cordon.trusted.map;

import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.protocol.task.JobSlice;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.shuffle.KeyRanges;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Attempt;
import dev.cordon.trusted.job.AttemptOutput;
import dev.cordon.trusted.job.AttemptOutput.PendingFileRule;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.ObservedSplit;
import dev.cordon.trusted.job.ReplayStage;
import dev.cordon.trusted.job.SplitRunner;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.job.WorkerJob;
import dev.cordon.trusted.job.WorkerJobs;
import dev.cordon.trusted.plan.TaggedSplits;
import dev.cordon.trusted.reduce.FetchedPartition;
import dev.cordon.trusted.reduce.MapOutputEndpoint;
import dev.cordon.trusted.store.CounterValues;
import dev.cordon.trusted.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.lib.input.CombineFileSplit;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.jspecify.annotations.Nullable;

/** Maps one split for one job, or replays its trace. */
public final class SplitMapping extends Task {
    private final TaskServices services;
    private final MapTask message;
    private final FetchedPartition traces;
    private final SliceWriter writer;
    private @Nullable AttemptOutput output;
    private @Nullable TaskCounters counters;
    private @Nullable CachedSplit cached;
    private @Nullable ObservedSplit observed;
    private boolean isReused;
    private long cpuNanos;
    private volatile @Nullable ExternalWrite finishedWrite;

    public SplitMapping(TaskServices services, MapTask message, WorkerJobs jobs, MapOutputEndpoint localStores) {
        this.services = services;
        this.message = message;
        traces = new FetchedPartition(services, localStores);
        writer = new SliceWriter(
                this, message.getJobs(0), jobs.findJob(message.getJobs(0).getJobId()));
    }

    @Override
    public long getTaskId() {
        return message.getTaskId();
    }

    @Override
    public Kind getKind() {
        return Kind.MAP;
    }

    @Override
    public void prepare() throws IOException {
        JobResources job = writer.getJob().loadResources();
        if (message.hasTraces()) {
            PartitionQuery query = PartitionQuery.newBuilder()
                    .setPartition(getSplit(job).getTaskIndex())
                    .build();
            if (message.hasTraceBytes() && !KeyRanges.isFirstRange(query)) {
                traces.fetchLocatedStores(message.getTraces(), query, message.getTraceBytes(), this);
            } else {
                traces.fetchStores(message.getTraces(), query, this);
            }
        }
        output = new AttemptOutput(
                services, writer.getJob().getJobId(), writer.getJob().getSpec());
    }

    @Override
    public void run() {
        if (writer.begin() && !writer.getSlice().hasFinishedWrite()) {
            long startNanos = ThreadCpuTime.readNanos();
            Attempt attempt = new Attempt(writer.getJob(), output);
            counters = callAttempt(attempt, () -> restoreOrMapSplit(attempt));
            cpuNanos = ThreadCpuTime.readNanos() - startNanos;
        }
    }

    @Override
    public void finish() throws IOException {
        if (writer.getSlice().hasFinishedWrite() && !writer.hasOutcome()) {
            ExternalWrite earlier = writer.getSlice().getFinishedWrite();
            counters = CounterValues.fromMessages(earlier.getCountersList());
            MapStatistics statistics = MapStatistics.newBuilder()
                    .setRowsMappedTrusted(
                            counters.getCounter(TaskCounter.MAP_INPUT_RECORDS).getValue())
                    .build();
            writer.commit(new Store.SliceResult(counters, earlier.getFilesList(), statistics, ""), 0);
        } else if (counters != null) {
            long rowCount = counters.getCounter(TaskCounter.MAP_INPUT_RECORDS).getValue();
            MapStatistics statistics = MapStatistics.newBuilder()
                    .setRowsMappedTrusted(isReused ? 0 : rowCount)
                    .setRowsReused(isReused ? rowCount : 0)
                    .setCpuNanos(cpuNanos + traces.getCpuNanos())
                    .setReuseObstacle(observed == null ? "" : observed.getObstacle())
                    .build();
            if (observed != null) {
                observed.saveResult(cpuNanos);
            }
            if (cached != null && !isReused) {
                cached.saveResult(counters, cpuNanos);
            }
            CounterValues.addAll(counters, traces.getCounters());
            int commitIndex = getCommitIndex();
            List<FileEntry> files = Objects.requireNonNull(output).storeFiles(getPendingFileRule()).stream()
                    .map(file -> file.toBuilder().setVersion(commitIndex).build())
                    .toList();
            if (getWritePermit().isGranted()) {
                finishedWrite = ExternalWrite.newBuilder()
                        .setFinished(true)
                        .addAllCounters(CounterValues.toMessages(counters))
                        .addAllFiles(files)
                        .build();
            }
            writer.commit(new Store.SliceResult(counters, files, statistics, ""), 0);
        }
    }

    @Override
    public WorkerEvent complete(@Nullable TaskFailure failure) {
        if (failure != null) {
            writer.fail(new TaskException(failure));
        }
        traces.close();
        if (output != null) {
            output.close();
        }
        MapFinished.Builder finished =
                MapFinished.newBuilder().setTaskId(getTaskId()).addOutcomes(writer.getOutcome());
        if (finishedWrite instanceof ExternalWrite write) {
            finished.setFinishedWrite(write);
        }
        return WorkerEvent.newBuilder().setMapFinished(finished).build();
    }

    private TaskCounters restoreOrMapSplit(Attempt attempt) throws Exception {
        if (JobPlans.defersMapStage(writer.getJob().getPlan())) {
            return new TaskCounters();
        }
        cached = CachedSplit.find(services.cache(), attempt.getResources(), message, writer);
        if (cached != null && cached.tryRestoreOutput() instanceof TaskCounters restored) {
            isReused = true;
            return restored;
        }
        return TrapWatch.callMapper(
                writer.getJob().getPlan(), () -> message.hasTraces() ? replaySplit(attempt) : mapSplit(attempt));
    }

    private void captureOutput(EmissionBatch batch) {
        if (cached != null) {
            cached.captureOutput(batch);
        }
    }

    private TaskCounters mapSplit(Attempt attempt) throws Exception {
        JobResources job = attempt.getResources();
        Split split = getSplit(job);
        TaskCounters columnarCounters = job.getColumnarSplits()
                .tryMapSplit(split, SplitComparison::verifyBlock, batch -> {
                    attempt.recordProgress();
                    captureOutput(batch);
                    writer.openBuffer(job.getRuntime().getShuffle())
                            .addBatch(writer.getSlice().getSliceIndex(), batch);
                });
        observed =
                ObservedSplit.find(services.cache(), attempt, writer.getSlice().getSliceIndex());
        if (columnarCounters != null) {
            if (observed != null) {
                observed.refuse("its splits are mapped from their columns, where no inputs are recorded");
            }
            return columnarCounters;
        }
        TaskCounters mapped = createRunner(attempt).mapSplit(observed);
        isReused = observed != null && observed.isReused();
        return mapped;
    }

    private TaskCounters replaySplit(Attempt attempt) throws Exception {
        JobResources job = attempt.getResources();
        ReplayStage replay = Objects.requireNonNull(job.findReplay());
        Split split = getSplit(job);
        // The files of a combined split have one mapper.
        String path = TaggedSplits.readTag(split).combined() instanceof CombineFileSplit combined
                ? combined.getPath(0).toUri().getPath()
                : job.getSpec().getInputFiles(split.getFileIndex()).getPath();
        try (Shuffle.ReduceInput input = replay.getTraceShuffle()
                .openPartition(split.getTaskIndex(), traces.listMapOutputs(), services.spillSpace())) {
            return createRunner(attempt)
                    .runTask(
                            replay.createConfiguration(job.selectMapper(path).getJob()),
                            (mapper, task, sink) -> mapper.mapRecords(replay.openReader(input, task), sink));
        }
    }

    /**
     * Orders the files that several tasks write under one name. The reference commits them in input order under the
     * algorithm 2, and by the tasks' numbers under 1.
     */
    private int getCommitIndex() {
        WorkerJob job = writer.getJob();
        return (job.getSpec().getReduceCount() == 0 && !job.getPlan().getHasOwnCommitter())
                        || job.getSpec()
                                .getSettingsOrDefault(FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION, "")
                                .equals("1")
                ? getSplit(job.loadResources()).getTaskIndex()
                : writer.getSlice().getSliceIndex();
    }

    private PendingFileRule getPendingFileRule() {
        WorkerJob job = writer.getJob();
        if (job.getPlan().getHasOwnCommitter()) {
            return PendingFileRule.KEEP_ALL;
        }
        return job.getSpec().getReduceCount() > 0 ? PendingFileRule.DROP_TASK_ATTEMPTS : PendingFileRule.DROP_ALL;
    }

    private Split getSplit(JobResources job) {
        return job.getSpec().getSplits(writer.getSlice().getSliceIndex());
    }

    private SplitRunner createRunner(Attempt attempt) {
        JobSlice slice = writer.getSlice();
        return new SplitRunner(
                attempt, slice.getSliceIndex(), slice.getStoreKind(), writer::openBuffer, this::captureOutput);
    }
}
