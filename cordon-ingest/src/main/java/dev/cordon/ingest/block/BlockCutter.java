package dev.cordon.ingest.block;

import dev.cordon.format.BlockLimits;
import dev.cordon.ingest.label.WithholdingReason;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.ingest.RecordLabels;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Groups a file's records into blocks, by their labels alone. A block ends after the row with the largest hash among
 * those that would give it 1/2 to 3/2 of the target weight. Weights and hashes come only from fields that are not
 * withheld, so boundaries reveal nothing else, and an edit to a file moves few of them.
 *
 * <p>A block is the labels of its parts. It has several when it withholds too much for one blob.
 */
public final class BlockCutter {
    /** A part holds at most this many times the target weight in bytes, or else one entry. */
    private static final int PART_SIZE_RATIO = 3;
    /** The weight of a row with a withheld text, until the file has shown a row without one. */
    private static final int INITIAL_TEXT_ROW_WEIGHT = 4_096;

    private static final int MAX_RUN_RECORDS = BlockLimits.MAX_ROWS / 8;
    private static final int[] NO_FIELDS = {};

    private final Schema schema;
    private final int targetWeight;
    private final Deque<Entry> pending = new ArrayDeque<>();
    private long pendingWeight;

    /** Covers the last 32 rows. A hash of one row has ties where rows repeat, and boundaries then never realign. */
    private int rollingHash;

    private int lastVisibleWeight = INITIAL_TEXT_ROW_WEIGHT;

    /** A row, or with weight 0 a run of excluded records, so that memory does not grow with their number. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(int length, int recordCount, int weight, int hash, int[] withheldFields) {}

    public BlockCutter(Schema schema, int targetWeight) {
        this.schema = schema;
        this.targetWeight = targetWeight;
    }

    /** Returns the blocks that the next batch's {@code labels} complete. */
    public List<List<RecordLabels>> addLabels(RecordLabels labels) {
        List<List<RecordLabels>> blocks = new ArrayList<>();
        int field = 0;
        for (int record = 0; record < labels.getLengthsCount(); record++) {
            if (labels.getWeights(record) <= 0) {
                addExcludedRecord(labels.getLengths(record));
                continue;
            }
            int withheldCount = labels.getWithheldCounts(record);
            int[] withheldFields = withheldCount == 0 ? NO_FIELDS : new int[withheldCount];
            for (int index = 0; index < withheldCount; index++) {
                withheldFields[index] = labels.getWithheldFields(field++);
            }
            int weight = estimateWeight(labels.getWeights(record), withheldFields);
            rollingHash = (rollingHash << 1) + labels.getHashes(record);
            pending.add(new Entry(labels.getLengths(record), 1, weight, rollingHash, withheldFields));
            pendingWeight += weight;
            while (pendingWeight > getUpperWeight()) {
                blocks.add(takeBlock(chooseEntryCount()));
            }
        }
        return blocks;
    }

    /** Returns the file's last block, if records remain. */
    public List<List<RecordLabels>> finishFile() {
        return pending.isEmpty() ? List.of() : List.of(takeBlock(pending.size()));
    }

    private void addExcludedRecord(int length) {
        Entry last = pending.peekLast();
        if (last != null
                && last.weight() == 0
                && last.recordCount() < MAX_RUN_RECORDS
                && last.length() + length <= targetWeight) {
            pending.removeLast();
            pending.add(new Entry(last.length() + length, last.recordCount() + 1, 0, 0, NO_FIELDS));
        } else {
            pending.add(new Entry(length, 1, 0, 0, NO_FIELDS));
        }
    }

    /** A row with a withheld text weighs as much as the last row without one, whose size the untrusted pool sees. */
    private int estimateWeight(int weight, int[] withheldFields) {
        for (int field : withheldFields) {
            if (!schema.getColumn(WithholdingReason.getColumnIndex(field)).isPublic()) {
                return Math.max(weight, lastVisibleWeight);
            }
        }
        lastVisibleWeight = weight;
        return weight;
    }

    private long getUpperWeight() {
        return targetWeight + targetWeight / 2L;
    }

    private int chooseEntryCount() {
        long weight = 0;
        long bestHash = Long.MIN_VALUE;
        int bestCount = 0;
        int count = 0;
        for (Entry entry : pending) {
            count++;
            weight += entry.weight();
            if (weight > getUpperWeight()) {
                break;
            }
            if (entry.weight() > 0 && weight >= targetWeight - targetWeight / 2 && entry.hash() > bestHash) {
                bestHash = entry.hash();
                bestCount = count;
            }
        }
        return bestCount > 0 ? bestCount : count;
    }

    private List<RecordLabels> takeBlock(int entryCount) {
        List<RecordLabels> parts = new ArrayList<>();
        RecordLabels.Builder part = RecordLabels.newBuilder();
        long byteCount = 0;
        int recordCount = 0;
        for (int index = 0; index < entryCount; index++) {
            Entry entry = pending.removeFirst();
            if (recordCount > 0
                    && (byteCount + entry.length() > (long) PART_SIZE_RATIO * targetWeight
                            || recordCount + entry.recordCount() > BlockLimits.MAX_ROWS)) {
                parts.add(part.build());
                part.clear();
                byteCount = 0;
                recordCount = 0;
            }
            part.addLengths(entry.length()).addWeights(entry.weight()).addWithheldCounts(entry.withheldFields().length);
            for (int field : entry.withheldFields()) {
                part.addWithheldFields(field);
            }
            byteCount += entry.length();
            recordCount += entry.recordCount();
            pendingWeight -= entry.weight();
        }
        parts.add(part.build());
        return parts;
    }
}
