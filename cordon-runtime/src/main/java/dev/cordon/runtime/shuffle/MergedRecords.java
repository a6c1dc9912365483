package dev.cordon.runtime.shuffle;

import dev.cordon.protocol.shuffle.ShuffleKey;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A cursor over the records of one partition, in key and position order. Entries are valid until it advances. */
public final class MergedRecords implements SortedRecords {
    private static final int MAX_FAN_IN = 1024;
    private static final int RECORDS_PER_PROGRESS_REPORT = 1 << 12;

    /** Holds the runs of intermediate merges. */
    private final ByteLog log;

    private final KeyOrder order;
    /** A binary min-heap; its root is at the current record. While there is a {@code tree}, only the root is valid. */
    private final RunReader[] heap;

    /** Replaces the heap until a key is too long for it. */
    private @Nullable LoserTree tree;

    private final EntryRef key = new EntryRef();
    private final KeyOrder.Grouping grouping;
    private final ComparatorCheck orderCheck;
    private int heapSize;
    private long recordCount;
    private boolean repeatsKey;
    private boolean startsGroup;
    private boolean isGrouping;
    /** The least key after the key range, until the last record has been compared with it. */
    private @Nullable EntryRef nextKey;

    private boolean endsWithinGroup;

    private MergedRecords(ByteLog log, List<ByteLog.Range> runs, KeyOrder order, EntryKind valueKind)
            throws IOException {
        this.log = log;
        this.order = order;
        grouping = order.createGrouping();
        orderCheck = new ComparatorCheck(order);
        heap = new RunReader[runs.size()];
        for (ByteLog.Range run : runs) {
            RunReader reader = new RunReader(run, order, valueKind);
            if (reader.readRecord() != RunReader.END) {
                heap[heapSize++] = reader;
            }
        }
        RunReader[] readers = Arrays.copyOf(heap, heapSize);
        if (heapSize > 1 && order.hasNaturalOrder() && Arrays.stream(readers).allMatch(LoserTree::acceptsKey)) {
            tree = new LoserTree(readers, this::precedes);
            heap[0] = tree.getWinner();
        } else {
            buildHeap(readers);
        }
    }

    /** Reads what each {@link SortBuffer#writePartition} wrote. The cursor starts before the first record. */
    public static MergedRecords open(
            KeyOrder order, EntryKind valueKind, List<ByteLog.Range> mapOutputs, SpillSpace spillSpace)
            throws IOException {
        ByteLog log = new ByteLog(spillSpace);
        try {
            List<ShuffleKey> nextKeys = new ArrayList<>();
            List<ByteLog.Range> runs = listRuns(mapOutputs, nextKeys);
            int fanIn = Math.clamp(spillSpace.getLimitBytes() / 8 / findLargestFrameBytes(runs), 4, MAX_FAN_IN);
            while (runs.size() > fanIn) {
                List<ByteLog.Range> merged = runs.subList(0, Math.min(fanIn, runs.size() - fanIn + 1));
                ByteLog.Range run = new MergedRecords(log, merged, order, valueKind).appendAsRun(valueKind);
                merged.clear();
                runs.add(run);
            }
            MergedRecords records = new MergedRecords(log, runs, order, valueKind);
            if (!nextKeys.isEmpty()) {
                records.nextKey = EntryRef.fromMessage(KeyRanges.findLeastKey(nextKeys, order));
            }
            return records;
        } catch (IOException | RuntimeException | Error e) {
            log.close();
            throw e;
        }
    }

    /** A reader holds one frame of its run, and a large record makes a large frame. */
    private static long findLargestFrameBytes(List<ByteLog.Range> runs) {
        long largestBytes = RunWriter.FRAME_TARGET_BYTES;
        for (ByteLog.Range run : runs) {
            for (long offset = 0; run.length() - offset > largestBytes; ) {
                long frameBytes = RunReader.readFrameLength(run, offset);
                largestBytes = Math.max(largestBytes, frameBytes);
                offset += frameBytes;
            }
        }
        return largestBytes;
    }

    @Override
    public boolean next() throws IOException {
        isGrouping = false;
        // After one repeat that stays in its group, the grouping comparator has nothing more to say about the key.
        return (repeatsKey && !startsGroup && heap[0].readBlockValue()) || mergeNext();
    }

    @Override
    public boolean repeatsKey() {
        return repeatsKey;
    }

    private boolean mergeNext() throws IOException {
        if (orderCheck.hasFailed()) {
            return false;
        }
        if (!advance()) {
            checkRangeEnd();
            return false;
        }
        if (!repeatsKey) {
            orderCheck.checkNextKey(key);
        }
        isGrouping = true;
        startsGroup = grouping.startsGroup(key, repeatsKey);
        return true;
    }

    @Override
    public EntryRef getKey() {
        return key;
    }

    @Override
    public EntryRef getValue() {
        return heap[0].value;
    }

    /** The record's job position, or that of its batch's first record. */
    public long getPosition() {
        return heap[0].position;
    }

    @Override
    public boolean isGrouping() {
        return isGrouping;
    }

    @Override
    public boolean startsGroup() {
        return startsGroup;
    }

    /** Throws when the order was inconsistent, or a key range ended within a group: the reducer could catch an exception from {@link #next}. */
    @Override
    public void close() throws IOException {
        log.close();
        orderCheck.throwIfFailed();
        if (endsWithinGroup) {
            throw new IOException("Under the job's comparators, a key range does not end between two groups");
        }
    }

    /** Takes the step that a merge of the whole partition would take next, which must start a group. */
    private void checkRangeEnd() {
        EntryRef next = nextKey;
        nextKey = null;
        if (next != null && recordCount > 0) {
            // This remains if a comparator throws.
            endsWithinGroup = true;
            KeyOrder.SortKey last = order.createSortKey().set(key);
            KeyOrder.SortKey following = order.createSortKey().set(next);
            endsWithinGroup = order.compare(last, following) >= 0
                    || order.compare(following, last) <= 0
                    || !grouping.startsGroup(next, false);
        }
    }

    static List<ByteLog.Range> listRuns(List<ByteLog.Range> mapOutputs, List<ShuffleKey> nextKeys) throws IOException {
        List<ByteLog.Range> runs = new ArrayList<>();
        for (ByteLog.Range mapOutput : mapOutputs) {
            long start = Long.BYTES;
            for (long remaining = mapOutput.readLong(0); remaining > 0; remaining--) {
                ByteLog.Range run = mapOutput.getPart(start + Long.BYTES, mapOutput.readLong(start));
                start += Long.BYTES + run.length();
                if (run.length() > 0) {
                    runs.add(run);
                }
            }
            if (start < mapOutput.length()) {
                ByteArrayOutputStream message = new ByteArrayOutputStream();
                mapOutput.skipBytes(start).writeTo(message);
                nextKeys.add(ShuffleKey.parseDelimitedFrom(new ByteArrayInputStream(message.toByteArray())));
            }
        }
        return runs;
    }

    private ByteLog.Range appendAsRun(EntryKind valueKind) throws IOException {
        long offset = log.getLength();
        RunWriter writer = new RunWriter(order.getKind(), valueKind, log);
        while (advance()) {
            writer.appendRecord(key, repeatsKey, getPosition(), getValue());
        }
        return new ByteLog.Range(log, offset, writer.finishFrame());
    }

    private boolean advance() throws IOException {
        if (heapSize == 0) {
            return false;
        }
        if (++recordCount % RECORDS_PER_PROGRESS_REPORT == 0) {
            JobExecution.reportProgress();
        }
        if (recordCount > 1) {
            int tag = heap[0].readRecord();
            if (tag == RunWriter.SAME_POSITION) {
                repeatsKey = true;
                return true;
            }
            if (tree instanceof LoserTree runs) {
                if (tag == RunReader.END || LoserTree.acceptsKey(heap[0])) {
                    return advanceTree(runs, tag != RunReader.END);
                }
                tree = null;
                buildHeap(runs.listReaders());
            } else if (tag == RunReader.END) {
                heap[0] = heap[--heapSize];
                if (heapSize == 0) {
                    return false;
                }
            }
            siftDown(0);
        }
        repeatsKey = recordCount > 1 && key.hasSameContent(heap[0].key);
        if (!repeatsKey) {
            key.copyFrom(heap[0].key);
        }
        return true;
    }

    private boolean advanceTree(LoserTree runs, boolean hasRecord) {
        if (!runs.replaceWinner(hasRecord)) {
            heapSize = 0;
            return false;
        }
        heap[0] = runs.getWinner();
        repeatsKey = runs.repeatsKey();
        if (!repeatsKey) {
            key.copyFrom(heap[0].key);
        }
        return true;
    }

    private void buildHeap(RunReader[] readers) {
        heapSize = readers.length;
        System.arraycopy(readers, 0, heap, 0, heapSize);
        for (int index = heapSize / 2 - 1; index >= 0; index--) {
            siftDown(index);
        }
    }

    private void siftDown(int start) {
        RunReader moved = heap[start];
        int index = start;
        for (int child = 2 * index + 1; child < heapSize; child = 2 * index + 1) {
            if (child + 1 < heapSize && precedes(heap[child + 1], heap[child])) {
                child++;
            }
            if (!precedes(heap[child], moved)) {
                break;
            }
            heap[index] = heap[child];
            index = child;
        }
        heap[index] = moved;
    }

    private boolean precedes(RunReader first, RunReader second) {
        int comparison = order.compare(first.getSortKey(), second.getSortKey());
        return comparison != 0 ? comparison < 0 : first.position < second.position;
    }
}
