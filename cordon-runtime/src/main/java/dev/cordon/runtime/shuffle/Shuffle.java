package dev.cordon.runtime.shuffle;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.shuffle.PartitionLayout;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.runtime.CombinerRejectedException;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.codec.SourceBlock;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/**
 * Carries one job's map output to its reducer: as ordered values, or as the states of a derived combiner. Thread-safe.
 * A combining shuffle throws {@link CombinerRejectedException} from any method when a run-time check fails.
 */
public interface Shuffle {
    /** Encodes a batch compactly for the link. Runs in the untrusted pool, without the partitioner or comparators. */
    ByteString encodePartial(int sliceIndex, EmissionBatch batch, SourceBlock source);

    /** Encodes a partial that can be decoded without its block. */
    default ByteString encodePartial(int sliceIndex, EmissionBatch batch) {
        return encodePartial(sliceIndex, batch, SourceBlock.NONE);
    }

    /** Checks and decodes a partial in bounded memory, without changing any buffer. */
    Partial decodePartial(int sliceIndex, ByteString encoded, SourceBlock source) throws UnusableResultException;

    default Partial decodePartial(int sliceIndex, ByteString encoded) throws UnusableResultException {
        return decodePartial(sliceIndex, encoded, SourceBlock.NONE);
    }

    /** Whether {@code partial} and {@code remainder} together give the same result as {@code expected}, whose positions are in order but otherwise its own. */
    boolean matches(int sliceIndex, Partial partial, EmissionBatch remainder, EmissionBatch expected);

    /**
     * Encodes all output of a block, so that it can be decoded under any slice index. Throws
     * {@link IllegalArgumentException} when it is too large.
     */
    ByteString encodeResult(int sliceIndex, @Nullable Partial partial, EmissionBatch remainder);

    /** Decodes what {@link #encodeResult} gave, as the slice with {@code sliceIndex}. */
    Partial decodeResult(int sliceIndex, ByteString encoded) throws UnusableResultException;

    MapOutputBuffer createBuffer(SpillSpace spillSpace);

    /** Merges what each buffer's {@link MapOutputBuffer#writePartition} wrote, in the job's key order. */
    ReduceInput openPartition(int partition, List<ByteLog.Range> mapOutputs, SpillSpace spillSpace) throws IOException;

    /** A decoded partial; opaque outside its shuffle. */
    interface Partial {}

    /** A partial that is not combined. */
    record Emissions(EmissionBatch batch) implements Partial {}

    /**
     * One trusted worker's map output for the job. Thread-safe. Slices arrive in any order, a split possibly as many
     * batches. After an exception from an add, the buffer must be discarded.
     */
    interface MapOutputBuffer extends Closeable {
        void addBatch(int sliceIndex, EmissionBatch batch) throws IOException;

        /** Adds a batch for which the map task has called the partitioner, on the mapper's own objects. */
        default void addPartitionedBatch(int sliceIndex, EmissionBatch batch, int[] partitions) throws IOException {
            addBatch(sliceIndex, batch);
        }

        /** Sorts and takes the records of {@code sorter}, for a {@link StatefulMerge}. */
        default void addSortedRuns(StatefulSorter sorter) throws IOException {
            throw new UnsupportedOperationException("A job that sorts in its map tasks has no combiner");
        }

        /** Adds a block that was mapped in two parts. */
        void addPartial(int sliceIndex, Partial partial, EmissionBatch remainder) throws IOException;

        /** Roughly the size of all partitions. It never waits for a sort. */
        long estimateBytes();

        /** May be called repeatedly, and adds may follow it. */
        PartitionLayout writePartition(PartitionQuery query, OutputStream output) throws IOException;

        default void writePartition(int partition, OutputStream output) throws IOException {
            writePartition(PartitionQuery.newBuilder().setPartition(partition).build(), output);
        }
    }

    /** The groups of one partition, with Hadoop's reuse of key and value objects. */
    interface ReduceInput extends Closeable {
        /** Hadoop's message, which a reducer may catch. */
        String PAST_LAST_VALUE = "iterate past last value";
        /**
         * The task's own configuration, whose class loader defines the reducer, keys and values. The caller adds the
         * task's settings before it calls {@link #createReducer}.
         */
        JobConf getConfiguration();

        /** Creates the job's reducer of either API, with fresh statics; rewritten when it is given combined states. */
        Object createReducer();

        /** Says that the reducer does not change its key, and cannot tell equal strings apart. */
        default void assumeUnchangedKey() {}

        boolean nextGroup() throws IOException;

        /** Null before the first group. */
        @Nullable
        Object getKey();

        Iterable<Object> getValues();

        /** Steps one record, for a new-API reducer that overrides {@code run}. Such a reducer is never decomposed. */
        default boolean nextRecord() throws IOException {
            throw new UnsupportedOperationException("The input has no single records");
        }

        /** The current record's value; see {@link #nextRecord}. */
        default @Nullable Object getValue() {
            throw new UnsupportedOperationException("The input has no single records");
        }

        /** The reference's count of reduce input records so far. */
        long getRecordCount();
    }
}
