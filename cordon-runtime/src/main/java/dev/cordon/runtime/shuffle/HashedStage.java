package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.ArrayCapacity;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.EntryTable;
import dev.cordon.runtime.hadoop.entry.IdSorter;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import dev.cordon.runtime.hadoop.entry.KeyPartitioner;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stage whose keys are hashed on arrival, so that only distinct keys are compared, and one counting sort then moves
 * the records. A <em>segment</em> is consecutive records that share a
 * position, usually a whole batch.
 */
final class HashedStage implements Stage {
    /** With fewer records for each key, sorting the keys dominates, and a larger stage sorts each of them less often. */
    static final int MIN_RECORDS_PER_KEY = 32;

    private static final int INITIAL_CAPACITY = 256;
    private static final int PREFETCH_COUNT = 64;

    private final EntryKind valueKind;
    private final EntryTable keys;
    /** The distinct {@code partition << 32 | keyId}; empty until a record arrives with its partition. */
    private final EntryTable partitionedKeys = new EntryTable(EntryKind.LONG);

    private final OutputBuffer valueBytes = new OutputBuffer();
    /** For each record, an ID in {@code partitionedKeys}, or in {@code keys} when that is empty. */
    private int[] recordIds = new int[INITIAL_CAPACITY];
    /** For each record, the fixed-width entry, or {@code offset << 32 | length} in {@code valueBytes}. */
    private long[] values = new long[INITIAL_CAPACITY];

    private long[] segmentPositions = new long[INITIAL_CAPACITY];
    private int[] segmentEnds = new int[INITIAL_CAPACITY];
    private int recordCount;
    private int segmentCount;

    HashedStage(EntryKind keyKind, EntryKind valueKind) {
        this.valueKind = valueKind;
        keys = new EntryTable(keyKind);
    }

    int getRecordCount() {
        return recordCount;
    }

    int getKeyCount() {
        return keys.getSize();
    }

    @Override
    public long getRetainedBytes() {
        return (long) (Integer.BYTES + Long.BYTES) * (values.length + segmentEnds.length)
                + valueBytes.getBytes().length
                + keys.getRetainedBytes()
                + partitionedKeys.getRetainedBytes();
    }

    @Override
    public void addRecords(EmissionBatch batch, long batchPosition, int @Nullable [] partitions) {
        int count = batch.getSize();
        if (recordCount + count > values.length) {
            int capacity = ArrayCapacity.growLength(values.length, (long) recordCount + count);
            recordIds = Arrays.copyOf(recordIds, capacity);
            values = Arrays.copyOf(values, capacity);
        }
        if (partitions != null && partitionedKeys.getSize() == 0) {
            // The earlier records keep their IDs.
            IntStream.range(0, keys.getSize())
                    .forEach(id -> partitionedKeys.internValue((long) KEY_PARTITION << 32 | id));
        }
        keys.internColumn(batch.getKeys(), count, recordIds, recordCount);
        if (partitions != null || partitionedKeys.getSize() > 0) {
            long[] pairs = new long[count];
            Arrays.setAll(
                    pairs,
                    index -> (long) (partitions == null ? KEY_PARTITION : partitions[index]) << 32
                            | recordIds[recordCount + index]);
            partitionedKeys.internValues(pairs, count, recordIds, recordCount);
        }
        addValues(batch.getValues(), count);
        if (batchPosition >= 0) {
            addSegment(batchPosition, recordCount + count);
        } else {
            for (int index = 0; index < count; index++) {
                addSegment(batch.getPositions()[index], recordCount + index + 1);
            }
        }
        recordCount += count;
    }

    @Override
    public RunSource sortRecords(KeyOrder order, KeyPartitioner partitioner) throws IOException {
        int[] ranks = order.rankKeys(keys);
        boolean partitioned = partitionedKeys.getSize() > 0;
        int idCount = partitioned ? partitionedKeys.getSize() : keys.getSize();
        int[] keyIds = new int[idCount];
        int[] partitions = new int[idCount];
        EntryRef entry = new EntryRef();
        for (int id = 0; id < idCount; id++) {
            keyIds[id] = partitioned ? (int) partitionedKeys.getEntry(id, entry).value : id;
            int partition = partitioned ? (int) (entry.value >> 32) : KEY_PARTITION;
            partitions[id] = partition == KEY_PARTITION
                    ? partitioner.getPartition(keys.getEntry(keyIds[id], entry), null)
                    : partition;
        }
        int[] buckets = partitioner.getPartitionCount() == 1 && !partitioned
                ? ranks
                : rankByPartition(partitions, keyIds, ranks);
        DistributedRecords sorted = new DistributedRecords(keyIds, partitions);
        sorted.distribute(buckets);
        return sorted;
    }

    /** Returns for each ID the dense rank of its pair of partition and key rank. */
    private static int[] rankByPartition(int[] partitions, int[] keyIds, int[] keyRanks) {
        long[] pairs = new long[partitions.length];
        Arrays.setAll(pairs, id -> (long) partitions[id] << 32 | keyRanks[keyIds[id]]);
        int[] ids = IntStream.range(0, pairs.length).toArray();
        IdSorter.sortByValue(ids, pairs);
        int[] buckets = new int[ids.length];
        for (int index = 1; index < ids.length; index++) {
            buckets[ids[index]] = buckets[ids[index - 1]] + (pairs[ids[index]] == pairs[ids[index - 1]] ? 0 : 1);
        }
        return buckets;
    }

    private void addValues(EmissionColumn column, int count) {
        long[] entries = column.getEntries();
        if (!valueKind.hasSymbols()) {
            System.arraycopy(entries, 0, values, recordCount, count);
            return;
        }
        int[] offsets = column.getSymbolOffsets();
        long base = valueBytes.getLength();
        valueBytes.write(column.getSymbolBytes(), 0, offsets[column.getSymbolCount()]);
        for (int index = 0; index < count; index++) {
            int symbol = (int) entries[index];
            values[recordCount + index] = (base + offsets[symbol]) << 32 | (offsets[symbol + 1] - offsets[symbol]);
        }
    }

    private void addSegment(long position, int end) {
        if (segmentCount == segmentEnds.length) {
            segmentEnds = Arrays.copyOf(segmentEnds, segmentCount * 2);
            segmentPositions = Arrays.copyOf(segmentPositions, segmentCount * 2);
        }
        segmentPositions[segmentCount] = position;
        segmentEnds[segmentCount++] = end;
    }

    /** The stage's records in the order of partition, key and position. */
    private final class DistributedRecords implements RunSource {
        private final int[] keyIds;
        private final int[] partitions;
        /** Two elements for each record, so that it fills one cache line: {@code segment << 32 | id}, and the value. */
        private final long[] records = new long[2 * recordCount];

        private final long[] blockEntries = new long[Math.min(recordCount, ValueBlock.MAX_COUNT)];

        /** Also receives the loads whose only purpose is to fill the cache, so that the compiler keeps them. */
        private final int[] prefetchedIds = new int[PREFETCH_COUNT];

        private DistributedRecords(int[] keyIds, int[] partitions) {
            this.keyIds = keyIds;
            this.partitions = partitions;
        }

        @Override
        public long[] writeRuns(RunWriter writer, int partitionCount) throws IOException {
            long[] offsets = new long[partitionCount + 1];
            EntryRef key = new EntryRef();
            EntryRef value = new EntryRef();
            int partition = 0;
            int previousId = -1;
            for (int index = 0, prefetchedEnd = 0; index < records.length; index += 2) {
                if (index >= prefetchedEnd) {
                    prefetchedEnd = Math.min(records.length, index + 2 * PREFETCH_COUNT);
                    prefetchRecords(index, prefetchedEnd);
                }
                int id = (int) records[index];
                if (id != previousId) {
                    keys.getEntry(keyIds[id], key);
                    while (partition < partitions[id]) {
                        offsets[++partition] = writer.finishFrame();
                    }
                }
                long entry = records[index + 1];
                if (valueKind.hasSymbols()) {
                    value.setBytes(valueBytes.getBytes(), (int) (entry >>> 32), (int) entry);
                } else {
                    value.value = entry;
                }
                writer.appendRecord(key, id == previousId, segmentPositions[(int) (records[index] >>> 32)], value);
                previousId = id;
                index += 2 * appendRepeats(index, writer);
            }
            Arrays.fill(offsets, partition + 1, offsets.length, writer.finishFrame());
            return offsets;
        }

        /** Loads what the records refer to, in loops without branches, so that their cache misses overlap. */
        private void prefetchRecords(int from, int to) {
            long loaded = 0;
            byte[] bytes = valueBytes.getBytes();
            for (int index = from; valueKind.hasSymbols() && index < to; index += 2) {
                int offset = (int) (records[index + 1] >>> 32);
                loaded += bytes[Math.max(0, offset - 1)] + bytes[Math.max(0, offset + (int) records[index + 1] - 1)];
            }
            int count = (to - from) / 2;
            for (int index = 0; index < count; index++) {
                long record = records[from + 2 * index];
                prefetchedIds[index] = keyIds[(int) record];
                loaded += partitions[(int) record] + segmentPositions[(int) (record >>> 32)];
            }
            keys.prefetchEntries(prefetchedIds, 0, count);
            prefetchedIds[0] = (int) loaded;
        }

        /** Appends a block of the records that share the key and position of the one at {@code index}; returns their count. */
        private int appendRepeats(int index, RunWriter writer) throws IOException {
            int maxCount = Math.min(ValueBlock.MAX_COUNT, (records.length - index) / 2 - 1);
            if (maxCount < ValueBlock.MIN_COUNT
                    || records[index + 2 * ValueBlock.MIN_COUNT] != records[index]
                    || !writer.acceptsValues()) {
                return 0;
            }
            int count = 0;
            while (count < maxCount && records[index + 2 * count + 2] == records[index]) {
                blockEntries[count] = records[index + 2 * count + 3];
                count++;
            }
            if (count > 0) {
                writer.appendValues(blockEntries, count);
            }
            return count;
        }

        private void distribute(int[] buckets) {
            int[] starts = new int[buckets.length + 1];
            for (int index = 0; index < recordCount; index++) {
                starts[buckets[recordIds[index]] + 1]++;
            }
            for (int bucket = 1; bucket < starts.length; bucket++) {
                starts[bucket] += starts[bucket - 1];
            }
            int[] segments = IntStream.range(0, segmentCount).toArray();
            IdSorter.sortByValue(segments, segmentPositions);
            for (int segment : segments) {
                for (int index = segment == 0 ? 0 : segmentEnds[segment - 1]; index < segmentEnds[segment]; index++) {
                    int target = 2 * starts[buckets[recordIds[index]]]++;
                    records[target] = (long) segment << 32 | recordIds[index];
                    records[target + 1] = values[index];
                }
            }
        }
    }
}
