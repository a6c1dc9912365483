package dev.cordon.runtime.shuffle;

import com.google.common.primitives.Longs;
import dev.cordon.analysis.reducer.ReducerAnalyzer;
import dev.cordon.protocol.shuffle.PartitionLayout;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.StorageException;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import dev.cordon.runtime.hadoop.entry.KeyPartitioner;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/**
 * Collects records and turns them into sorted runs, in bounded memory. Thread-safe. {@link #writePartition} writes
 * {@code runCount:int64 (length:int64 run)* nextKey?}, which {@link MergedRecords} reads. The least key after a key
 * range is a delimited {@code ShuffleKey}.
 */
public final class SortBuffer implements Closeable {
    /** A stage of this size sorts within the processor's caches. */
    private static final long SMALL_STAGE_BYTES = 12 << 20;
    /** With so many records for each key, merging a run costs almost nothing, and one block's records suffice for it. */
    private static final int AMPLE_RECORDS_PER_KEY = 128;

    private static final int MIN_STAGE_RECORDS = 1 << 15;

    /** A larger table exceeds the processor's caches, and is faster only with {@link #MIN_RECORDS_PER_HASHED_KEY}. */
    private static final int MAX_CACHED_KEYS = 1 << 16;

    private static final int MIN_RECORDS_PER_HASHED_KEY = 4;
    private static final int MIN_BUDGET_BYTES_PER_KEY = 1024;

    private static final long MAX_STAGE_BYTES = 256 << 20;
    /** An estimate of the decoded key that a job's own comparator needs while its stage is sorted. */
    private static final int DECODED_KEY_BYTES = 160;

    private final LoadedJob job;
    private final EntryKind keyKind;
    private final EntryKind valueKind;
    private final boolean partitionsEachRecord;
    private final boolean hasNaturalOrder;
    private final int partitionCount;
    private final SpillSpace spillSpace;
    private final ByteLog log;
    private final Queue<KeyFunctions> idleFunctions = new ConcurrentLinkedQueue<>();
    /** Adds share it, since they sort outside the monitor; a reader excludes them to see every earlier add. */
    private final ReadWriteLock addLock = new ReentrantReadWriteLock();
    /** For each stage, the offset of each partition's run in {@code log}, and the end offset. Guarded by the log. */
    private final List<long[]> runOffsets = new ArrayList<>();

    /** The runs that were sampled or cut. */
    private final Map<ByteLog.Range, IndexedRun> indexedRuns = new ConcurrentHashMap<>();

    /** Changes only forward. Guarded by this object, as is the stage. */
    private Mode mode = Mode.HASHED_UNTIL_KEYS_ARE_MANY;

    private @Nullable Stage stage;
    private volatile long stageBytes;
    private volatile long runBytes;
    private @Nullable Throwable failure;

    private enum Mode {
        HASHED_UNTIL_KEYS_ARE_MANY,
        PAGED,
        HASHED
    }

    /** The job code that one thread at a time may call. */
    private record KeyFunctions(JobConf configuration, KeyOrder order, KeyPartitioner partitioner) {}

    private interface Sorter {
        RunSource sortRecords(KeyFunctions functions) throws IOException;
    }

    /** With {@code hasOpaqueValues}, the values are not the job's, and its partitioner is passed null for them. */
    public SortBuffer(LoadedJob job, EntryKind valueKind, boolean hasOpaqueValues, SpillSpace spillSpace) {
        this.job = job;
        this.valueKind = valueKind;
        this.spillSpace = spillSpace;
        log = new ByteLog(spillSpace);
        KeyFunctions functions = acquireFunctions();
        keyKind = functions.order().getKind();
        hasNaturalOrder = functions.order().hasNaturalOrder();
        partitionCount = functions.partitioner().getPartitionCount();
        partitionsEachRecord = !hasOpaqueValues
                && !functions.partitioner().dependsOnKeyEntryOnly()
                && !ReducerAnalyzer.partitionsByKey(job.code(), job.configuration());
        idleFunctions.add(functions);
    }

    /**
     * Adds emissions between which no other batch of the slice has a position.
     *
     * @param partitions each emission's partition, or null to call the job's partitioner
     */
    public void addBatch(int sliceIndex, EmissionBatch batch, int @Nullable [] partitions) throws IOException {
        addRecords(batch, (long) sliceIndex << EmissionBatch.POSITION_BITS | batch.getPositions()[0], partitions);
    }

    void addRuns(RunSource sorted) throws IOException {
        appendRuns(_ -> sorted);
    }

    /** Adds records whose positions are {@code sliceIndex << 40 | position}, in any order; they may be equal. */
    public void addPositionedRecords(EmissionBatch batch) throws IOException {
        addRecords(batch, -1, null);
    }

    /** Whether {@link #addGroupedRecords} may be called: no two distinct keys sort as equal. */
    public boolean acceptsGroupedRecords() {
        return hasNaturalOrder && !partitionsEachRecord;
    }

    /** Turns the records of {@code source} into runs at once, without hashing the keys again or sorting records. */
    public void addGroupedRecords(GroupedRecords.Source source) throws IOException {
        appendRuns(functions -> new GroupedRecords(keyKind, valueKind, source, functions.partitioner()));
    }

    /** Makes every later read fail, because {@code error} lost records: as the job's failure, unless it is the worker's or its task was cancelled. */
    public void recordFailure(Throwable error) {
        Throwable cause =
                JobExecution.isCurrentCancelled() ? StorageException.forCorruption("A sort was cancelled") : error;
        synchronized (log) {
            failure = failure == null ? cause : failure;
        }
    }

    /** See {@link Shuffle.MapOutputBuffer#estimateBytes}. A stage takes about twice the size of its runs. */
    public long estimateBytes() {
        return runBytes + stageBytes / 2;
    }

    public PartitionLayout writePartition(PartitionQuery query, OutputStream output) throws IOException {
        int partition = query.getPartition();
        long[] partitionBytes = new long[KeyRanges.isFirstRange(query) ? partitionCount : 0];
        List<ByteLog.Range> runs = new ArrayList<>();
        addLock.writeLock().lock();
        try {
            spillSpace.runSort(stageBytes, () -> flushStage(takeStage()));
            synchronized (log) {
                if (failure instanceof OutOfMemoryError || failure instanceof StorageException) {
                    throw StorageException.forCorruption("The buffer lost records to " + failure);
                } else if (failure != null) {
                    throw new IOException("An earlier sort of the buffer failed", failure);
                }
                for (long[] offsets : runOffsets) {
                    runs.add(new ByteLog.Range(log, offsets[partition], offsets[partition + 1] - offsets[partition]));
                    Arrays.setAll(partitionBytes, index -> partitionBytes[index] + offsets[index + 1] - offsets[index]);
                }
            }
        } finally {
            addLock.writeLock().unlock();
        }
        DataOutputStream data = new DataOutputStream(output);
        PartitionLayout.Builder layout = PartitionLayout.newBuilder()
                .addAllPartitionBytes(Longs.asList(partitionBytes))
                .setByteCount(runs.stream().mapToLong(ByteLog.Range::length).sum());
        if (query.getSampleCount() > 0 || query.hasRange()) {
            searchRuns(runs, query, data, layout);
        } else {
            data.writeLong(runs.size());
            for (ByteLog.Range run : runs) {
                data.writeLong(run.length());
                run.writeTo(output);
            }
        }
        return layout.build();
    }

    @Override
    public void close() throws IOException {
        Stage unsorted = takeStage();
        if (unsorted != null) {
            spillSpace.addUsedBytes(-unsorted.getRetainedBytes());
        }
        idleFunctions.forEach(functions -> JobClassLoaders.releaseLoader(functions.configuration()));
        log.close();
    }

    private void searchRuns(
            List<ByteLog.Range> runs, PartitionQuery query, DataOutputStream output, PartitionLayout.Builder layout)
            throws IOException {
        List<IndexedRun> indexed = runs.stream()
                .filter(run -> run.length() > 0)
                .map(run -> indexedRuns.computeIfAbsent(run, _ -> new IndexedRun(run, valueKind)))
                .toList();
        KeyFunctions functions = acquireFunctions();
        if (query.getSampleCount() > 0) {
            KeyRanges.addSamples(indexed, query.getSampleCount(), functions.order(), layout);
        } else {
            KeyRanges.writeRange(indexed, query.getRange(), functions.order(), output, layout);
        }
        idleFunctions.add(functions);
    }

    private void addRecords(EmissionBatch batch, long batchPosition, int @Nullable [] knownPartitions)
            throws IOException {
        if (batch.getSize() == 0) {
            return;
        }
        int[] partitions = knownPartitions == null && partitionsEachRecord ? computePartitions(batch) : knownPartitions;
        addLock.readLock().lock();
        try {
            if (getMode() == Mode.PAGED && !PagedStage.acceptsBatch(batch, keyKind, valueKind)) {
                endPaging();
                flushStage(takeStage());
            }
            flushStage(addToStage(batch, batchPosition, partitions));
        } finally {
            addLock.readLock().unlock();
        }
    }

    /** Returns the stage when it is full. */
    private synchronized @Nullable Stage addToStage(
            EmissionBatch batch, long batchPosition, int @Nullable [] partitions) {
        if (stage == null) {
            stage = mode == Mode.PAGED ? new PagedStage(keyKind, valueKind) : new HashedStage(keyKind, valueKind);
        }
        try {
            stage.addRecords(batch, batchPosition, partitions);
        } finally {
            spillSpace.addUsedBytes(stage.getRetainedBytes() - stageBytes);
            stageBytes = stage.getRetainedBytes();
        }
        boolean isFull = switch (stage) {
            case PagedStage paged -> exceedsMemory(getDecodedKeyBytes() * paged.getRecordCount());
            case HashedStage hashed -> tryStartPaging(hashed) || isFull(hashed);
        };
        return isFull ? takeStage() : null;
    }

    private long getDecodedKeyBytes() {
        return hasNaturalOrder ? 0 : DECODED_KEY_BYTES;
    }

    private boolean exceedsMemory(long sortBytes) {
        return stageBytes + sortBytes > MAX_STAGE_BYTES || spillSpace.shouldSpill(stageBytes + sortBytes);
    }

    private boolean isFull(HashedStage hashed) {
        int recordCount = hashed.getRecordCount();
        int keyCount = hashed.getKeyCount();
        return exceedsMemory(getDecodedKeyBytes() * keyCount)
                || (recordCount > MIN_STAGE_RECORDS && recordCount / AMPLE_RECORDS_PER_KEY > keyCount)
                || (stageBytes > SMALL_STAGE_BYTES && recordCount / HashedStage.MIN_RECORDS_PER_KEY > keyCount);
    }

    private boolean tryStartPaging(HashedStage hashed) {
        boolean starts = mode == Mode.HASHED_UNTIL_KEYS_ARE_MANY
                && hashed.getKeyCount()
                        > Math.min(MAX_CACHED_KEYS, spillSpace.getLimitBytes() / MIN_BUDGET_BYTES_PER_KEY)
                && hashed.getRecordCount() / MIN_RECORDS_PER_HASHED_KEY < hashed.getKeyCount();
        mode = starts ? Mode.PAGED : mode;
        return starts;
    }

    private synchronized Mode getMode() {
        return mode;
    }

    private synchronized void endPaging() {
        mode = Mode.HASHED;
    }

    /** The stage stays in the memory budget until the caller has sorted or dropped it. */
    private synchronized @Nullable Stage takeStage() {
        Stage taken = stage;
        stage = null;
        stageBytes = 0;
        return taken;
    }

    private void flushStage(@Nullable Stage full) throws IOException {
        if (full == null) {
            return;
        }
        try {
            appendRuns(functions -> full.sortRecords(functions.order(), functions.partitioner()));
            if (full instanceof PagedStage paged && paged.prefersHashing()) {
                endPaging();
            }
        } finally {
            spillSpace.addUsedBytes(-full.getRetainedBytes());
        }
    }

    private void appendRuns(Sorter sorter) throws IOException {
        try {
            KeyFunctions functions = acquireFunctions();
            RunSource sorted = sorter.sortRecords(functions);
            idleFunctions.add(functions);
            synchronized (log) {
                long start = log.getLength();
                long[] offsets = sorted.writeRuns(new RunWriter(keyKind, valueKind, log), partitionCount);
                for (int index = 0; index < offsets.length; index++) {
                    offsets[index] += start;
                }
                runOffsets.add(offsets);
                runBytes = log.getLength();
            }
        } catch (IOException | RuntimeException | Error e) {
            recordFailure(e);
            throw e;
        }
    }

    private int[] computePartitions(EmissionBatch batch) throws IOException {
        KeyFunctions functions = acquireFunctions();
        EntryRef key = new EntryRef();
        EntryRef value = new EntryRef();
        int[] partitions = new int[batch.getSize()];
        for (int index = 0; index < partitions.length; index++) {
            key.set(keyKind, batch.getKeys().getEntries()[index], batch.getKeys());
            value.set(valueKind, batch.getValues().getEntries()[index], batch.getValues());
            partitions[index] = functions.partitioner().getPartition(key, value);
        }
        idleFunctions.add(functions);
        return partitions;
    }

    private KeyFunctions acquireFunctions() {
        KeyFunctions idle = idleFunctions.poll();
        if (idle != null) {
            return idle;
        }
        JobConf configuration = JobClassLoaders.createReduceConfiguration(job);
        return new KeyFunctions(configuration, new KeyOrder(configuration), new KeyPartitioner(configuration));
    }
}
