package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyPartitioner;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Records that are already grouped by naturally ordered keys. They are encoded in ID order, which reads their source
 * sequentially, and then copied in key order, which costs one cache miss for each key.
 */
public final class GroupedRecords implements RunSource {
    private static final int PREFETCH_COUNT = 64;

    private final OutputBuffer encoded = new OutputBuffer();
    private final EntryRef key = new EntryRef();
    private final RunWriter encoder;

    /** For each key in run order, {@code offset << 32 | length} in {@code encoded}. */
    private final long[] ranges;

    private final int[] partitionEnds;
    private final byte[] prefetched = new byte[PREFETCH_COUNT];
    private int nextTag;

    /** The records of each key. */
    public interface Source {
        /** Returns the IDs of all keys, which count from zero, in key order. */
        int[] sortKeyIds();

        EntryRef getKey(int keyId, EntryRef target);

        /** Calls {@link #addRecord} on {@code target} for each record of the key, in position order. IDs ascend. */
        void writeRecords(int keyId, GroupedRecords target);
    }

    GroupedRecords(EntryKind keyKind, EntryKind valueKind, Source source, KeyPartitioner partitioner)
            throws IOException {
        encoder = new RunWriter(keyKind, valueKind, OutputStream.nullOutputStream());
        int[] ids = source.sortKeyIds();
        int keyCount = ids.length;
        // For each ID, the partition and the offset in the high and low halves; a last element ends the last range.
        long[] locations = new long[keyCount + 1];
        int[] nextIndexes = new int[partitioner.getPartitionCount() + 1];
        for (int id = 0; id < keyCount; id++) {
            int partition = partitioner.getPartition(source.getKey(id, key), null);
            nextIndexes[partition + 1]++;
            locations[id] = (long) partition << 32 | encoded.getLength();
            nextTag = RunWriter.NEW_KEY;
            source.writeRecords(id, this);
        }
        locations[keyCount] = encoded.getLength();
        for (int partition = 1; partition < nextIndexes.length; partition++) {
            nextIndexes[partition] += nextIndexes[partition - 1];
        }
        ranges = new long[keyCount];
        for (int id : ids) {
            int offset = (int) locations[id];
            ranges[nextIndexes[(int) (locations[id] >>> 32)]++] =
                    (long) offset << 32 | ((int) locations[id + 1] - offset);
        }
        partitionEnds = nextIndexes;
    }

    public void addRecord(long position, EntryRef value) {
        encoder.encodeRecord(nextTag, key, position, value, encoded);
        nextTag = RunWriter.NEW_POSITION;
    }

    @Override
    public long[] writeRuns(RunWriter writer, int partitionCount) throws IOException {
        long[] offsets = new long[partitionCount + 1];
        byte[] bytes = encoded.getBytes();
        for (int partition = 0, index = 0; partition < partitionCount; partition++) {
            for (; index < partitionEnds[partition]; index++) {
                if (index % PREFETCH_COUNT == 0) {
                    for (int ahead = 0; ahead < Math.min(PREFETCH_COUNT, ranges.length - index); ahead++) {
                        prefetched[ahead] = bytes[Math.min((int) (ranges[index + ahead] >>> 32), bytes.length - 1)];
                    }
                }
                writer.appendEncodedRecords(bytes, (int) (ranges[index] >>> 32), (int) ranges[index], null);
            }
            offsets[partition + 1] = writer.finishFrame();
        }
        return offsets;
    }
}
