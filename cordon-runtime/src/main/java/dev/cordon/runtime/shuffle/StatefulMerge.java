package dev.cordon.runtime.shuffle;

import dev.cordon.runtime.hadoop.LoadedJob;
import dev.cordon.runtime.hadoop.entry.EmissionCodec;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.isolation.JobClassLoaders;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.hadoop.io.RawComparator;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Merges and groups the runs of {@link StatefulSorter}s, with the same calls of the comparators as the reference. */
public final class StatefulMerge implements SortedRecords {
    private final EmissionCodec keyCodec;
    private final PriorityQueue<Head> heads;
    /** Null under the old API, whose groups compare their key objects. */
    private final @Nullable RawComparator<?> grouping;

    private @Nullable Head current;
    private boolean startsGroup;
    private boolean isGrouping;

    /** The next record of a run. */
    private record Head(RunReader reader, long position, EntryRef key, EntryRef serializedKey, EntryRef value) {}

    private StatefulMerge(JobConf configuration, List<ByteLog.Range> runs) throws IOException {
        keyCodec = EmissionCodec.forKeys(configuration);
        RawComparator<?> comparator = configuration.getOutputKeyComparator();
        heads = new PriorityQueue<>(Comparator.comparing(
                        Head::serializedKey, (first, second) -> StatefulSorter.compareKeys(comparator, first, second))
                .thenComparingLong(Head::position));
        EntryKind valueKind = EmissionCodec.forValues(configuration).getKind();
        List<Head> firstHeads = new ArrayList<>();
        for (ByteLog.Range run : runs) {
            firstHeads.add(Objects.requireNonNull(readHead(new RunReader(run, keyCodec.getKind(), valueKind, null))));
        }
        firstHeads.sort(Comparator.comparingLong(Head::position));
        heads.addAll(firstHeads);
        grouping = configuration.getUseNewReducer() ? configuration.getOutputValueGroupingComparator() : null;
    }

    /** Reads what each {@link SortBuffer#writePartition} wrote for a whole partition. */
    public static Shuffle.ReduceInput openPartition(
            LoadedJob job, List<ByteLog.Range> mapOutputs, SpillSpace spillSpace) throws IOException {
        JobConf configuration = JobClassLoaders.createReduceConfiguration(job);
        return OrderedGroups.open(
                configuration,
                new StatefulMerge(configuration, MergedRecords.listRuns(mapOutputs, new ArrayList<>())),
                spillSpace);
    }

    @Override
    public boolean next() throws IOException {
        isGrouping = false;
        JobExecution.reportProgress();
        Head previous = current;
        Head head = heads.poll();
        if (head == null) {
            return false;
        }
        current = head;
        if (readHead(head.reader) instanceof Head following) {
            heads.add(following);
        }
        isGrouping = true;
        startsGroup = previous == null
                || grouping == null
                || StatefulSorter.compareKeys(grouping, previous.serializedKey, head.serializedKey) != 0;
        return true;
    }

    @Override
    public EntryRef getKey() {
        return Objects.requireNonNull(current).key;
    }

    @Override
    public EntryRef getValue() {
        return Objects.requireNonNull(current).value;
    }

    @Override
    public boolean repeatsKey() {
        return false;
    }

    @Override
    public boolean isGrouping() {
        return isGrouping;
    }

    @Override
    public boolean startsGroup() {
        return startsGroup;
    }

    @Override
    public void close() {}

    private @Nullable Head readHead(RunReader reader) throws IOException {
        if (reader.readRecord() == RunReader.END) {
            return null;
        }
        Head head =
                new Head(reader, reader.position, new EntryRef(), keyCodec.serializeEntry(reader.key), new EntryRef());
        head.key.copyFrom(reader.key);
        head.value.copyFrom(reader.value);
        return head;
    }
}
