package dev.cordon.runtime.combine;

import dev.cordon.protocol.shuffle.PartitionLayout;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.StorageException;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.runtime.shuffle.GroupedRecords;
import dev.cordon.runtime.shuffle.KeyRanges;
import dev.cordon.runtime.shuffle.Shuffle;
import dev.cordon.runtime.shuffle.SortBuffer;
import dev.cordon.runtime.shuffle.SpillSpace;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Combines map output in hash tables, one for each concurrent add. A table that outgrows the memory budget, or is
 * read, becomes records of a {@link SortBuffer}, which partitions, sorts and spills them.
 *
 * <p>When the tables of many jobs compete for the budget, or most rows of a large table are new, the buffer keeps its
 * adds as {@link PendingAdds} instead. If their keys turn out to repeat, the jobs take turns to combine them in one
 * large table. Otherwise each emission becomes an uncombined record.
 *
 * <pre>
 * partition = recordCount:int64 sortedRuns      the whole buffer's count in partition 0, and zero in any other
 * record    = 0 zigzag(sum)*                    at position 0, so that it precedes the key's values
 *           | 1 value                           an uncombined value, which no sum includes, at its position plus one
 *           | (repeatCount + 1):varint value    a value that a table kept, at its position plus one
 * value     = a zigzag entry, or a symbol's bytes
 * </pre>
 */
final class CombiningBuffer implements Shuffle.MapOutputBuffer {
    /** Keeps each array of a table well within the range of an int. */
    private static final long MAX_TABLE_BYTES = 1L << 30;

    private static final int MIN_KEYS_PER_RUN = 1024;
    private static final int RECORDS_PER_BATCH = 8192;

    /** Pending rows for each byte of the budget: enough to fill the reserve with keys that occur a few times each. */
    private static final double MAX_PENDING_ROWS_PER_BYTE = 1.0 / 32;

    /** One thread replays a log, so beyond this size a log grows only while that makes more of its rows combine. */
    private static final int MIN_PENDING_ROWS = 1 << 21;

    private static final int AMPLE_ROWS_PER_ENTRY = 32;

    /** A table with fewer entries stays in the processor's caches, and is cheap even if nothing repeats. */
    private static final int CACHED_ENTRY_COUNT = 1 << 16;

    private final CombinerProgram program;
    private final SpillSpace spillSpace;
    private final SortBuffer sorted;
    private final Deque<CombinerTable> idleTables = new ConcurrentLinkedDeque<>();
    private final AtomicLong tableBytes = new AtomicLong();
    private final AtomicLong pendingBytes = new AtomicLong();
    private final AtomicLong flushedRecordCount = new AtomicLong();
    /** Adds share it; a reader excludes them, to see every earlier add. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private volatile boolean postponesAdds;

    /** Guarded by this object, as are {@code repeats} and {@code closed}. */
    private @Nullable PendingAdds pending;

    private final RepeatEstimate repeats;

    private boolean closed;

    CombiningBuffer(LoadedJob job, CombinerProgram program, SpillSpace spillSpace) {
        this.program = program;
        this.spillSpace = spillSpace;
        repeats = new RepeatEstimate(program);

        sorted = new SortBuffer(job, EntryKind.SERIALIZED, true, spillSpace);
    }

    @Override
    public void addBatch(int sliceIndex, EmissionBatch batch) throws IOException {
        addPartial(sliceIndex, Summary.createEmpty(Coverage.ofSlice(0), program.layout.getSumCount()), batch);
    }

    @Override
    public void addPartial(int sliceIndex, Shuffle.Partial partial, EmissionBatch remainder) throws IOException {
        if (partial instanceof Shuffle.Emissions(EmissionBatch batch)) {
            addBatch(sliceIndex, batch);
            addBatch(sliceIndex, remainder);
            return;
        }

        lock.readLock().lock();
        try {
            if (remainder.getSize() == 0 && tryAddAsRuns((Summary) partial)) {
                return;
            }
            if (postponesAdds) {
                combinePending(postponeAdd(sliceIndex, (Summary) partial, remainder));
            } else {
                combineAdd(sliceIndex, (Summary) partial, remainder);
            }
        } finally {
            lock.readLock().unlock();
        }
    }

    /** A large merged key range shares few keys with anything else in the buffer, so a table would not shrink it. */
    private boolean tryAddAsRuns(Summary partial) throws IOException {
        if (partial.coverage().slices().getCount() < 2
                || partial.keyCount() < MIN_KEYS_PER_RUN
                || !sorted.acceptsGroupedRecords()) {
            return false;
        }
        SummaryRecords records = new SummaryRecords(program, partial);
        if (!records.isOrdered()) {
            return false;
        }
        sorted.addGroupedRecords(records);
        flushedRecordCount.addAndGet(partial.recordCount());
        return true;
    }

    private void combineAdd(int sliceIndex, Summary partial, EmissionBatch remainder) throws IOException {
        CombinerTable idle = idleTables.pollFirst();
        CombinerTable table = idle != null ? idle : new CombinerTable(program);
        long oldBytes = idle != null ? idle.getRetainedBytes() : 0;
        int oldEntryCount = table.getEntryCount();
        table.addSummary(partial);
        table.addBatch(sliceIndex, remainder);
        long newBytes = table.getRetainedBytes();
        account(newBytes - oldBytes);
        idleTables.addFirst(table);
        boolean isMostlyNew = table.getEntryCount() > CACHED_ENTRY_COUNT
                && table.getEntryCount() - oldEntryCount > Math.max(partial.recordCount(), remainder.getSize()) / 2;
        // A table needs twice its size while it grows.
        if (isMostlyNew
                || newBytes > MAX_TABLE_BYTES
                || spillSpace.shouldSpill(2 * newBytes)
                || spillSpace.isContended(newBytes)) {
            postponesAdds = true;
            flushIdleTables();
        }
    }

    /** Returns the pending adds when they are due to be combined. */
    private @Nullable PendingAdds postponeAdd(int sliceIndex, Summary partial, EmissionBatch remainder)
            throws IOException {
        OutputBuffer encoded = PendingAdds.encodeAdd(program, partial, remainder);
        RepeatEstimate added = new RepeatEstimate(program);
        added.addRows(partial, remainder);
        synchronized (this) {
            if (closed) {
                throw new StorageException(new IOException("The buffer is closed"));
            }
            if (pending == null) {
                pending = new PendingAdds(program, spillSpace);
            }
            pending.append(
                    sliceIndex, encoded, partial.keyCount() + partial.rows().getSize() + remainder.getSize());
            pendingBytes.addAndGet(encoded.getLength());
            repeats.addAll(added);
            double usefulRowCount =
                    repeats.isCombiningCheaper() ? AMPLE_ROWS_PER_ENTRY * repeats.estimateEntryCount() : 0;
            boolean isDue = pending.getRowCount() > spillSpace.getLimitBytes() * MAX_PENDING_ROWS_PER_BYTE
                    || pending.getRowCount() > Math.max(MIN_PENDING_ROWS, usefulRowCount);
            return isDue ? takePending() : null;
        }
    }

    private synchronized boolean isCombiningCheaper() {
        return repeats.isCombiningCheaper();
    }

    private synchronized @Nullable PendingAdds takePending() {
        PendingAdds taken = pending;
        pending = null;
        pendingBytes.set(0);
        return taken;
    }

    private void combinePending(@Nullable PendingAdds adds) throws IOException {
        if (adds != null) {
            try (adds) {
                spillSpace.runWithReserve(reserveBytes -> replayAdds(adds, reserveBytes));
            }
        }
    }

    private void replayAdds(PendingAdds adds, long reserveBytes) throws IOException {
        long maxBytes = Math.min(MAX_TABLE_BYTES, Math.max(reserveBytes, spillSpace.getLimitBytes() / 64));
        boolean combines = isCombiningCheaper();
        EmissionBatch batch = new EmissionBatch();
        EmissionBatch records = new EmissionBatch();
        for (int index = 0; index < adds.getAddCount(); ) {
            CombinerTable table = new CombinerTable(program);
            do {
                JobExecution.reportProgress();
                int sliceIndex = adds.getSliceIndex(index);
                Summary partial = adds.readAdd(index++, batch);
                table.addSummary(partial);
                if (combines || partial.keyCount() > 0) {
                    table.addBatch(sliceIndex, batch);
                } else {
                    addUncombined(sliceIndex, batch, records);
                }
            } while (index < adds.getAddCount() && table.getRetainedBytes() < maxBytes);
            flush(table);
        }
    }

    /** Overwrites {@code records}. */
    private void addUncombined(int sliceIndex, EmissionBatch batch, EmissionBatch records) throws IOException {
        if (program.layout.getSumCount() == 0) {
            // Without a record of sums, the reducer cannot tell whether a table has dropped values of the same key.
            program.evaluate(batch.getValues(), batch.getSize());
        }
        new StateEncoder(program).encodeUncombined(sliceIndex, batch, records);
        sorted.addPositionedRecords(records);
        flushedRecordCount.addAndGet(batch.getSize());
    }

    private void flushIdleTables() throws IOException {
        for (CombinerTable table = idleTables.poll(); table != null; table = idleTables.poll()) {
            // The table is about to be dropped, and must not make the sort buffer spill in small runs.
            account(-table.getRetainedBytes());
            flush(table);
        }
    }

    private void account(long deltaBytes) {
        tableBytes.addAndGet(deltaBytes);
        spillSpace.addUsedBytes(deltaBytes);
    }

    private void flush(CombinerTable table) throws IOException {
        RecordWriter writer = new RecordWriter(table);
        if (writer.keyIds.length > 0 && sorted.acceptsGroupedRecords() && !table.keepsDistinctValues()) {
            sorted.addGroupedRecords(writer);
        } else {
            writer.addPositionedRecords();
        }
        flushedRecordCount.addAndGet(table.getRecordCount());
    }

    @Override
    public long estimateBytes() {
        return sorted.estimateBytes() + tableBytes.get() / 2 + pendingBytes.get();
    }

    @Override
    public PartitionLayout writePartition(PartitionQuery query, OutputStream output) throws IOException {
        lock.writeLock().lock();
        try {
            spillSpace.runSort(tableBytes.get(), this::flushIdleTables);
            combinePending(takePending());
        } catch (IOException | RuntimeException | Error e) {
            sorted.recordFailure(e);
            throw e;
        } finally {
            lock.writeLock().unlock();
        }
        new DataOutputStream(output).writeLong(KeyRanges.isFirstRange(query) ? flushedRecordCount.get() : 0);
        return sorted.writePartition(query, output);
    }

    @Override
    public void close() throws IOException {
        synchronized (this) {
            closed = true;
        }

        idleTables.clear();
        spillSpace.addUsedBytes(-tableBytes.getAndSet(0));
        try (PendingAdds _ = takePending()) {
            sorted.close();
        }
    }

    private final class RecordWriter implements Rows.Consumer, GroupedRecords.Source {
        private final CombinerTable table;
        private final int[] keyIds;
        private final EmissionBatch batch = new EmissionBatch();
        private final StateEncoder encoder = new StateEncoder(program);
        private final EntryRef key = new EntryRef();
        private final BitSet keysWithRows = new BitSet();

        RecordWriter(CombinerTable table) {
            this.table = table;
            keyIds = table.listKeyIds();
        }

        @Override
        public int[] sortKeyIds() {
            return table.sortKeyIds();
        }

        @Override
        public EntryRef getKey(int keyId, EntryRef target) {
            return table.keys.getEntry(keyId, target);
        }

        @Override
        public void writeRecords(int keyId, GroupedRecords target) {
            int count = table.loadBestValues(keyId);
            if (encoder.needsSumRecord(count > 0)) {
                target.addRecord(0, encoder.encodeSums(table.getSums(), keyId));
            }
            for (int best = 0; best < count; best++) {
                target.addRecord(table.bestPositions[best] + 1, encoder.encodeValue(table.bestValues[best], 1));
            }
        }

        void addPositionedRecords() throws IOException {
            try {
                table.forEachRow(keyIds, this);
                for (int keyId : keyIds) {
                    if (encoder.needsSumRecord(keysWithRows.get(keyId))) {
                        addRecord(keyId, 0, encoder.encodeSums(table.getSums(), keyId));
                    }
                }
                flushBatch();
            } catch (UncheckedIOException e) {
                throw e.getCause();
            }
        }

        @Override
        public void accept(int keyId, EntryRef value, long position, long repeatCount) {
            keysWithRows.set(keyId);
            addRecord(keyId, position + 1, encoder.encodeValue(value, repeatCount));
        }

        private void addRecord(int keyId, long position, EntryRef value) {
            batch.add(
                    position,
                    getKey(keyId, key).addTo(program.keyKind, batch.getKeys()),
                    batch.getValues().addSymbol(value.bytes, value.offset, value.length));
            if (batch.getSize() == RECORDS_PER_BATCH) {
                flushBatch();
            }
        }

        private void flushBatch() {
            try {
                sorted.addPositionedRecords(batch);
                batch.clear();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
