package dev.cordon.trusted.map;

import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.ExternalWrite;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.MapFinished;
import dev.cordon.protocol.task.MapStatistics;
import dev.cordon.protocol.task.MapTask;
import dev.cordon.protocol.task.TaskFailure;
import dev.cordon.protocol.task.WorkerEvent;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.ThreadCpuTime;
import dev.cordon.runtime.hadoop.EmissionCodec;
import dev.cordon.runtime.hadoop.EntryRef;
import dev.cordon.runtime.hadoop.JobClassLoaders;
import dev.cordon.runtime.hadoop.KeyPartitioner;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.StatefulSorter;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.job.Attempt;
import dev.cordon.trusted.job.AttemptOutput;
import dev.cordon.trusted.job.HadoopTask;
import dev.cordon.trusted.job.JobResources;
import dev.cordon.trusted.job.JobTable;
import dev.cordon.trusted.job.RecordSink;
import dev.cordon.trusted.job.ReplayStage;
import dev.cordon.trusted.job.SplitMapper;
import dev.cordon.trusted.job.Task;
import dev.cordon.trusted.job.TaskServices;
import dev.cordon.trusted.reduce.FetchedPartition;
import dev.cordon.trusted.reduce.MapOutputEndpoint;
import dev.cordon.trusted.store.CounterValues;
import dev.cordon.trusted.store.Store;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.TaskType;
import org.jspecify.annotations.Nullable;

/** Maps one split for one job, or replays its trace. */
public final class SplitMapping extends Task {
    private static final int MAX_BATCH_EMISSIONS = 1 << 15;
    private static final int MAX_BATCH_SYMBOL_BYTES = 2 << 20;

    private final TaskServices services;
    private final MapTask message;
    private final FetchedPartition traces;
    private final SliceWriter writer;
    private @Nullable AttemptOutput output;
    private @Nullable TaskCounters counters;
    private @Nullable CachedSplit cached;
    private boolean isReused;
    private long cpuNanos;
    private volatile @Nullable ExternalWrite finishedWrite;

    public SplitMapping(TaskServices services, MapTask message, JobTable jobs, MapOutputEndpoint localStores) {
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
            traces.fetchStores(message.getTraces(), query, this);
        }
        output = new AttemptOutput(services, writer.getJob().getSpec().getOutputPath());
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
                    .build();
            if (cached != null && !isReused) {
                cached.saveResult(counters, cpuNanos);
            }
            // The prefix's output records are those of its trace.
            traces.getCounters().getCounter(TaskCounter.MAP_OUTPUT_RECORDS).setValue(0);
            CounterValues.addAll(counters, traces.getCounters());
            List<FileEntry> files = Objects.requireNonNull(output).storeFiles();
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
        if (columnarCounters != null) {
            return columnarCounters;
        }
        JobConf configuration = JobClassLoaders.createMapConfiguration(job.getJob());
        return runTask(
                attempt, configuration, (task, sink) -> new SplitMapper(task, job.getSpec(), split).mapSplit(sink));
    }

    private TaskCounters replaySplit(Attempt attempt) throws Exception {
        JobResources job = attempt.getResources();
        ReplayStage replay = Objects.requireNonNull(job.findReplay());
        Split split = getSplit(job);
        String path = job.getSpec().getInputFiles(split.getFileIndex()).getPath();
        try (Shuffle.ReduceInput input = replay.getTraceShuffle()
                .openPartition(split.getTaskIndex(), traces.listMapOutputs(), services.spillSpace())) {
            return runTask(
                    attempt,
                    replay.createConfiguration(job.selectMapper(path).getJob()),
                    (task, sink) -> new SplitMapper(task, job.getSpec(), split)
                            .mapRecords(replay.openReader(input, task), sink));
        }
    }

    private Split getSplit(JobResources job) {
        return job.getSpec().getSplits(writer.getSlice().getSliceIndex());
    }

    private TaskCounters runTask(Attempt attempt, JobConf configuration, MapperRun mapper) throws Exception {
        JobResources job = attempt.getResources();
        try {
            HadoopTask task = new HadoopTask(
                    attempt, configuration, TaskType.MAP, getSplit(job).getTaskIndex());
            task.setUpTask();
            Shuffle shuffle = job.findStoreShuffle(writer.getSlice().getStoreKind());
            if (shuffle == null) {
                try (RecordSink sink = task.openOutput(TaskCounter.MAP_OUTPUT_RECORDS)) {
                    mapper.run(task, sink);
                    sink.markComplete();
                }
            } else {
                try (BatchCollector collector = new BatchCollector(attempt, configuration, shuffle)) {
                    mapper.run(task, task.createSink(TaskCounter.MAP_OUTPUT_RECORDS, collector, () -> {}));
                    collector.flushBatch();
                }
            }
            return task.commitTask();
        } finally {
            JobClassLoaders.releaseLoader(configuration);
        }
    }

    private interface MapperRun {
        void run(HadoopTask task, RecordSink output) throws Exception;
    }

    /** Passes the split's emissions to the store in batches. */
    private final class BatchCollector implements RecordSink.Consumer, Closeable {
        private final Attempt attempt;
        private final Shuffle shuffle;
        private final EmissionCodec keys;
        private final EmissionCodec values;
        private final KeyPartitioner partitioner;
        /** Null unless this task sorts its own output. */
        private final @Nullable StatefulSorter sorter;

        private final int @Nullable [] partitions;
        private final EmissionBatch batch = new EmissionBatch();
        private long emissionCount;

        BatchCollector(Attempt attempt, JobConf configuration, Shuffle shuffle) {
            this.attempt = attempt;
            this.shuffle = shuffle;
            keys = EmissionCodec.forKeys(configuration);
            values = EmissionCodec.forValues(configuration);
            partitioner = new KeyPartitioner(configuration);
            sorter = writer.getJob().getPlan().getSortsInMapTask()
                    ? new StatefulSorter(configuration, writer.getSlice().getSliceIndex(), services.spillSpace())
                    : null;
            partitions = sorter != null || partitioner.dependsOnKeyEntryOnly() ? null : new int[MAX_BATCH_EMISSIONS];
        }

        @Override
        public void accept(Object key, Object value) throws IOException {
            if (sorter != null) {
                addToSorter(sorter, key, value);
                return;
            }
            if (partitions != null) {
                partitions[batch.getSize()] = partitioner.partitionObjects(key, value);
            }
            batch.add(emissionCount++, keys.encode(key, batch.getKeys()), values.encode(value, batch.getValues()));
            if (batch.getSize() == MAX_BATCH_EMISSIONS || batch.getSymbolByteCount() > MAX_BATCH_SYMBOL_BYTES) {
                flushBatch();
            }
        }

        private void addToSorter(StatefulSorter target, Object key, Object value) throws IOException {
            int partition = partitioner.partitionObjects(key, value);
            batch.clear();
            long keyEntry = keys.encode(key, batch.getKeys());
            long valueEntry = values.encode(value, batch.getValues());
            if (target.addRecord(
                    partition,
                    new EntryRef().set(keys.getKind(), keyEntry, batch.getKeys()),
                    new EntryRef().set(values.getKind(), valueEntry, batch.getValues()))) {
                flushBatch();
            }
        }

        @Override
        public void close() throws IOException {
            if (sorter != null) {
                sorter.close();
            }
        }

        void flushBatch() {
            try {
                int sliceIndex = writer.getSlice().getSliceIndex();
                captureOutput(batch);
                if (sorter != null) {
                    writer.openBuffer(shuffle).addSortedRuns(sorter);
                } else if (partitions == null) {
                    writer.openBuffer(shuffle).addBatch(sliceIndex, batch);
                } else {
                    writer.openBuffer(shuffle).addPartitionedBatch(sliceIndex, batch, partitions);
                }
            } catch (IOException | RuntimeException | Error e) {
                // The mapper may catch the exception, but the batch is lost.
                TaskException reason = TaskException.classify(e, FailureKind.FAILURE_KIND_JOB);
                attempt.abort(reason);
                throw reason;
            } finally {
                batch.clear();
            }
        }
    }
}
