package dev.cordon.runtime.shuffle;

import com.google.protobuf.ByteString;
import dev.cordon.protocol.shuffle.PartitionLayout;
import dev.cordon.protocol.shuffle.PartitionQuery;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.codec.PartialCodec;
import dev.cordon.runtime.codec.SourceBlock;
import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Gives the unmodified reducer every value of a key, in input order. */
public final class OrderedShuffle implements Shuffle {
    private static final ThreadLocal<EmissionBatch> MERGED = ThreadLocal.withInitial(EmissionBatch::new);

    private final LoadedJob job;
    private final EntryKind keyKind;
    private final EntryKind valueKind;
    private final boolean acceptsPartials;
    private final PartialCodec partialCodec;

    public OrderedShuffle(LoadedJob job) {
        this.job = job;
        EmissionCodec keys = EmissionCodec.forKeys(job.configuration());
        EmissionCodec values = EmissionCodec.forValues(job.configuration());
        keyKind = keys.getKind();
        valueKind = values.getKind();
        acceptsPartials = keys.acceptsUntrustedBytes() && values.acceptsUntrustedBytes();
        partialCodec = new PartialCodec(keyKind, valueKind);
    }

    @Override
    public ByteString encodePartial(int sliceIndex, EmissionBatch batch, SourceBlock source) {
        return partialCodec.encode(sliceIndex, batch, source);
    }

    @Override
    public Partial decodePartial(int sliceIndex, ByteString encoded, SourceBlock source)
            throws UnusableResultException {
        if (!acceptsPartials) {
            throw new UnusableResultException("The map output classes are not Writables");
        }
        return new Emissions(partialCodec.decode(sliceIndex, encoded, source));
    }

    @Override
    public ByteString encodeResult(int sliceIndex, @Nullable Partial partial, EmissionBatch remainder) {
        return encodePartial(0, partial == null ? remainder : mergeParts(partial, remainder));
    }

    @Override
    public Partial decodeResult(int sliceIndex, ByteString encoded) throws UnusableResultException {
        return decodePartial(0, encoded);
    }

    @Override
    public boolean matches(int sliceIndex, Partial partial, EmissionBatch remainder, EmissionBatch expected) {
        EmissionBatch actual = mergeParts(partial, remainder);
        return actual.getSize() == expected.getSize()
                && hasSameEntries(keyKind, actual.getKeys(), expected.getKeys(), actual.getSize())
                && hasSameEntries(valueKind, actual.getValues(), expected.getValues(), actual.getSize());
    }

    @Override
    public MapOutputBuffer createBuffer(SpillSpace spillSpace) {
        SortBuffer buffer = new SortBuffer(job, valueKind, false, spillSpace);
        return new MapOutputBuffer() {
            @Override
            public void addBatch(int sliceIndex, EmissionBatch batch) throws IOException {
                buffer.addBatch(sliceIndex, batch, null);
            }

            @Override
            public void addPartitionedBatch(int sliceIndex, EmissionBatch batch, int[] partitions) throws IOException {
                buffer.addBatch(sliceIndex, batch, partitions);
            }

            @Override
            public void addSortedRuns(StatefulSorter sorter) throws IOException {
                buffer.addRuns(sorter.sortRecords());
            }

            @Override
            public void addPartial(int sliceIndex, Partial partial, EmissionBatch remainder) throws IOException {
                addBatch(sliceIndex, mergeParts(partial, remainder));
            }

            @Override
            public long estimateBytes() {
                return buffer.estimateBytes();
            }

            @Override
            public PartitionLayout writePartition(PartitionQuery query, OutputStream output) throws IOException {
                return buffer.writePartition(query, output);
            }

            @Override
            public void close() throws IOException {
                buffer.close();
            }
        };
    }

    @Override
    public ReduceInput openPartition(int partition, List<ByteLog.Range> mapOutputs, SpillSpace spillSpace)
            throws IOException {
        JobConf configuration = JobClassLoaders.leaseReduceConfiguration(job);
        MergedRecords records = MergedRecords.open(new KeyOrder(configuration), valueKind, mapOutputs, spillSpace);
        try {
            return OrderedGroups.open(configuration, records, spillSpace);
        } catch (RuntimeException | Error e) {
            records.close();
            throw e;
        }
    }

    /** Returns the emissions of both parts of a block in position order; valid until the thread's next call. */
    public static EmissionBatch mergeParts(Partial partial, EmissionBatch remainder) {
        EmissionBatch first = ((Emissions) partial).batch();
        if (first.getSize() == 0 || remainder.getSize() == 0) {
            return first.getSize() == 0 ? remainder : first;
        }
        EmissionBatch merged = MERGED.get();
        merged.clear();
        merged.resize(first.getSize() + remainder.getSize());
        merged.getKeys().addSymbols(first.getKeys());
        merged.getValues().addSymbols(first.getValues());
        int keyBase = merged.getKeys().addSymbols(remainder.getKeys());
        int valueBase = merged.getValues().addSymbols(remainder.getValues());
        int left = 0;
        for (int right = 0; right < remainder.getSize(); right++) {
            long position = remainder.getPositions()[right];
            int end = left;
            while (end < first.getSize() && first.getPositions()[end] < position) {
                end++;
            }
            copyEmissions(first, left, merged, left + right, end - left);
            left = end;
            merged.getPositions()[left + right] = position;
            merged.getKeys().getEntries()[left + right] = remainder.getKeys().getEntries()[right] + keyBase;
            merged.getValues().getEntries()[left + right] =
                    remainder.getValues().getEntries()[right] + valueBase;
        }
        copyEmissions(first, left, merged, left + remainder.getSize(), first.getSize() - left);
        return merged;
    }

    private static void copyEmissions(EmissionBatch source, int from, EmissionBatch target, int to, int count) {
        System.arraycopy(source.getPositions(), from, target.getPositions(), to, count);
        System.arraycopy(source.getKeys().getEntries(), from, target.getKeys().getEntries(), to, count);
        System.arraycopy(
                source.getValues().getEntries(), from, target.getValues().getEntries(), to, count);
    }

    private static boolean hasSameEntries(EntryKind kind, EmissionColumn first, EmissionColumn second, int count) {
        EntryRef left = new EntryRef();
        EntryRef right = new EntryRef();
        for (int index = 0; index < count; index++) {
            left.set(kind, first.getEntries()[index], first);
            if (!left.hasSameContent(right.set(kind, second.getEntries()[index], second))) {
                return false;
            }
        }
        return true;
    }
}
