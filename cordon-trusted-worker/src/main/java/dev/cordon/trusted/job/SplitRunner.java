package dev.cordon.trusted.job;

import dev.cordon.jvm.FileSystemScope;
import dev.cordon.protocol.job.Split;
import dev.cordon.protocol.task.FailureKind;
import dev.cordon.protocol.task.StoreKind;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyPartitioner;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.StatefulSorter;
import dev.cordon.trusted.TaskException;
import dev.cordon.trusted.store.CounterValues;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.apache.hadoop.mapreduce.TaskType;
import org.apache.hadoop.mapreduce.counters.GenericCounter;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;
import org.jspecify.annotations.Nullable;

/** Runs one split's mapper as a task of Hadoop's, and passes its emissions to a buffer or to the output format. */
public final class SplitRunner {
    private static final int MAX_BATCH_EMISSIONS = 1 << 15;
    private static final int MAX_BATCH_SYMBOL_BYTES = 2 << 20;

    private final Attempt attempt;
    private final int sliceIndex;
    private final StoreKind storeKind;
    private final FunctionRaisingIOE<Shuffle, Shuffle.MapOutputBuffer> buffers;
    private final Consumer<EmissionBatch> observer;
    private @Nullable ObservedSplit observed;

    /** Feeds a mapper its records. */
    public interface MapperRun {
        void run(SplitMapper mapper, HadoopTask task, RecordSink output) throws Exception;
    }

    /** {@code observer} sees each batch before the buffer does. */
    public SplitRunner(
            Attempt attempt,
            int sliceIndex,
            StoreKind storeKind,
            FunctionRaisingIOE<Shuffle, Shuffle.MapOutputBuffer> buffers,
            Consumer<EmissionBatch> observer) {
        this.attempt = attempt;
        this.sliceIndex = sliceIndex;
        this.storeKind = storeKind;
        this.buffers = buffers;
        this.observer = observer;
    }

    /** As {@link #mapSplit()}, but restores or records the result if {@code observedSplit} is given. */
    public TaskCounters mapSplit(@Nullable ObservedSplit observedSplit) throws Exception {
        observed = observedSplit;
        if (observedSplit != null
                && attempt.getResources().findStoreShuffle(storeKind) instanceof Shuffle shuffle
                && observedSplit.findHitWithoutTask() instanceof ObservedSplit.Hit hit) {
            try (BatchCollector collector =
                    new BatchCollector(attempt.getResources().getJob().configuration(), shuffle)) {
                observedSplit.restoreEmissions(hit, collector.getObservedOutput());
                collector.finishRestoring();
            }
            return CounterValues.fromMessages(hit.counters());
        }
        attempt.setInputRecorder(observedSplit == null ? null : observedSplit.getRecorder());
        try {
            return mapSplit();
        } finally {
            attempt.setInputRecorder(null);
        }
    }

    /** Maps what the job's own input format reads. */
    public TaskCounters mapSplit() throws Exception {
        JobResources job = attempt.getResources();
        return runTask(
                JobClassLoaders.leaseMapConfiguration(
                        observed == null ? job.getJob() : job.getObservedJob().getTracedJob()),
                (mapper, _, output) -> mapper.mapSplit(output));
    }

    public TaskCounters runTask(JobConf configuration, MapperRun run) throws Exception {
        JobResources job = attempt.getResources();
        Split split = job.getSpec().getSplits(sliceIndex);
        try (var _ = FileSystemScope.separateEntries()) {
            HadoopTask task = new HadoopTask(attempt, configuration, TaskType.MAP, split.getTaskIndex());
            return task.runAndCommit(() -> {
                Shuffle shuffle = job.findStoreShuffle(storeKind);
                if (shuffle == null) {
                    try (RecordSink sink = task.openOutput(TaskCounter.MAP_OUTPUT_RECORDS)) {
                        writeOutput(task, sink, output -> run.run(new SplitMapper(task, job, split), task, output));
                        sink.markComplete();
                    }
                } else {
                    collectOutput(task, shuffle, output -> run.run(new SplitMapper(task, job, split), task, output));
                }
            });
        } finally {
            JobClassLoaders.releaseLoader(configuration);
        }
    }

    private interface Mapping {
        void mapInto(RecordSink output) throws Exception;
    }

    private void writeOutput(HadoopTask task, RecordSink sink, Mapping mapping) throws Exception {
        if (observed instanceof ObservedSplit split) {
            if (ObservedSplit.printsOutput(task)) {
                split.startRecording(task);
                PrintedEmissions printed = new PrintedEmissions(task.getConfiguration(), sink, split);
                split.restoreOrMap(task, printed, () -> {
                    mapping.mapInto(new RecordSink(attempt, new GenericCounter(), printed, () -> {}));
                    printed.captureBatch();
                });
                return;
            }
            split.refuse("it has no reducer, and another output format than TextOutputFormat");
        }
        mapping.mapInto(sink);
    }

    private void collectOutput(HadoopTask task, Shuffle shuffle, Mapping mapping) throws Exception {
        if (observed != null
                && attempt.getResources().getPlan().getSplits().getSortsInMapTask()
                && Attempt.hasOwnSortOrder(task.getConfiguration())) {
            observed.refuse("its comparator may depend on its mapper's state");
        }
        if (observed != null) {
            // The partitioner is created with the collector, and may read inputs too.
            observed.startRecording(task);
        }
        try (BatchCollector collector = new BatchCollector(task.getConfiguration(), shuffle)) {
            HadoopTask.Step step = () -> {
                mapping.mapInto(task.createSink(TaskCounter.MAP_OUTPUT_RECORDS, collector, () -> {}));
                collector.flushBatch();
                if (collector.sortedEmissions != null) {
                    collector.sortedEmissions.captureBatch();
                }
            };
            if (observed == null) {
                step.run();
            } else {
                observed.restoreOrMap(task, collector.getObservedOutput(), step);
                if (observed.isReused()) {
                    collector.finishRestoring();
                }
            }
        }
    }

    /** Passes the split's emissions to the store in batches. */
    private final class BatchCollector implements RecordSink.Consumer, ObservedSplit.BatchOutput, Closeable {
        private final Shuffle shuffle;
        private final EmissionCodec keys;
        private final EmissionCodec values;
        private final KeyPartitioner partitioner;
        /** Null unless this task sorts its own output. */
        private final @Nullable StatefulSorter sorter;

        private final int @Nullable [] partitions;
        private final EmissionBatch batch = new EmissionBatch();
        private final @Nullable SortedEmissions sortedEmissions;
        private long emissionCount;

        BatchCollector(JobConf configuration, Shuffle shuffle) {
            this.shuffle = shuffle;
            keys = EmissionCodec.forKeys(configuration);
            values = EmissionCodec.forValues(configuration);
            partitioner = new KeyPartitioner(configuration);
            sorter = attempt.getResources().getPlan().getSplits().getSortsInMapTask()
                    ? new StatefulSorter(
                            configuration, sliceIndex, attempt.getResources().getSpillSpace())
                    : null;
            sortedEmissions = sorter != null && observed != null ? new SortedEmissions(sorter, observed) : null;
            partitions = sorter != null || partitioner.dependsOnKeyEntryOnly() ? null : new int[MAX_BATCH_EMISSIONS];
        }

        @Override
        public void accept(Object key, Object value) throws IOException {
            int partition = sorter != null || partitions != null ? partitioner.partitionObjects(key, value) : 0;
            try {
                if (sorter != null) {
                    addToSorter(sorter, partition, key, value);
                } else {
                    addToBatch(partition, key, value);
                }
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                if (keys.isObjectFailure(key, e) || values.isObjectFailure(value, e)) {
                    throw e;
                }
                throw JobExecution.abortCurrent(e);
            }
        }

        private void addToBatch(int partition, Object key, Object value) throws IOException {
            if (partitions != null) {
                partitions[batch.getSize()] = partition;
            }
            batch.add(emissionCount++, keys.encode(key, batch.getKeys()), values.encode(value, batch.getValues()));
            if (batch.getSize() == MAX_BATCH_EMISSIONS || batch.getSymbolByteCount() > MAX_BATCH_SYMBOL_BYTES) {
                flushBatch();
            }
        }

        ObservedSplit.BatchOutput getObservedOutput() {
            return sortedEmissions != null ? sortedEmissions : this;
        }

        @Override
        public void addPartial(Shuffle.Partial partial) throws IOException {
            buffers.apply(shuffle).addPartial(sliceIndex, partial, new EmissionBatch());
        }

        void finishRestoring() {
            if (sorter != null) {
                flushBatch();
            }
        }

        private void addToSorter(StatefulSorter target, int partition, Object key, Object value) throws IOException {
            batch.clear();
            long keyEntry = keys.encode(key, batch.getKeys());
            long valueEntry = values.encode(value, batch.getValues());
            EntryRef keyRef = new EntryRef().set(keys.getKind(), keyEntry, batch.getKeys());
            EntryRef valueRef = new EntryRef().set(values.getKind(), valueEntry, batch.getValues());
            if (sortedEmissions != null) {
                sortedEmissions.addEmission(partition, keyRef, valueRef);
            }
            if (target.addRecord(partition, keyRef, valueRef)) {
                flushBatch();
            }
        }

        /** Keeps the emissions that the sorter gets one by one, and gives it those of a cached result. */
        private final class SortedEmissions implements ObservedSplit.BatchOutput {
            private final StatefulSorter target;
            private final ObservedSplit split;
            private final EmissionBatch kept = new EmissionBatch();
            private final int[] keptPartitions = new int[MAX_BATCH_EMISSIONS];

            SortedEmissions(StatefulSorter target, ObservedSplit split) {
                this.target = target;
                this.split = split;
            }

            void addEmission(int partition, EntryRef key, EntryRef value) throws IOException {
                keptPartitions[kept.getSize()] = partition;
                kept.add(
                        kept.getSize(),
                        key.addTo(keys.getKind(), kept.getKeys()),
                        value.addTo(values.getKind(), kept.getValues()));
                if (kept.getSize() == MAX_BATCH_EMISSIONS || kept.getSymbolByteCount() > MAX_BATCH_SYMBOL_BYTES) {
                    captureBatch();
                }
            }

            void captureBatch() throws IOException {
                split.captureBatch(this);
                kept.clear();
            }

            @Override
            public EmissionBatch getBatch() {
                return kept;
            }

            @Override
            public int[] getPartitions() {
                return keptPartitions;
            }

            @Override
            public void flushBatch() throws IOException {
                for (int index = 0; index < kept.getSize(); index++) {
                    if (target.addRecord(
                            keptPartitions[index],
                            new EntryRef().set(keys.getKind(), kept.getKeys().getEntries()[index], kept.getKeys()),
                            new EntryRef()
                                    .set(values.getKind(), kept.getValues().getEntries()[index], kept.getValues()))) {
                        BatchCollector.this.flushBatch();
                    }
                }
                kept.clear();
            }
        }

        @Override
        public void close() throws IOException {
            if (sorter != null) {
                sorter.close();
            }
        }

        @Override
        public EmissionBatch getBatch() {
            return batch;
        }

        @Override
        public int @Nullable [] getPartitions() {
            return partitions;
        }

        @Override
        public void flushBatch() {
            try {
                if (observed != null && sorter == null) {
                    observed.captureBatch(this);
                }
                observer.accept(batch);
                if (sorter != null) {
                    buffers.apply(shuffle).addSortedRuns(sorter);
                } else if (partitions == null) {
                    buffers.apply(shuffle).addBatch(sliceIndex, batch);
                } else {
                    buffers.apply(shuffle).addPartitionedBatch(sliceIndex, batch, partitions);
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
