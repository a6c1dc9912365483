package dev.cordon.ingest.label.index;

import dev.cordon.format.BlockView;
import dev.cordon.format.ColumnVector;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.DictionaryState;
import dev.cordon.ingest.label.entry.ChangedKeys;
import dev.cordon.ingest.label.entry.IndexMemory;
import dev.cordon.ingest.label.text.Subject;
import dev.cordon.ingest.table.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The index of one block's tokens and subjects: the {@link Postings} of a search by {@link LaterLabels}. The search of a
 * row is a function of the flags that it reads, so a row without a match has none until one of those keys has other flags.
 * This holds under every matching rule. Only such rows are searched again. Thread-safe.
 */
public final class TokenIndex {
    /** A column that was searched in part this many times is then searched whole, which drops its superseded postings. */
    private static final int MAX_SEARCHES_PER_COLUMN = 64;

    private final IndexMemory memory;
    private final ReadLogPool logs;
    private final Map<Integer, ColumnIndex> indexesByColumn = new HashMap<>();
    private DictionaryState.@Nullable Position position;
    private int rowCount;

    /** Each row is among {@code pendingRows}, or has postings for all that a search without a match has read. */
    private static final class ColumnIndex {
        final List<Postings> postings = new ArrayList<>(1);
        final BitSet pendingRows = new BitSet();
        int searchCount;
    }

    public TokenIndex(IndexMemory memory, ReadLogPool logs) {
        this.memory = memory;
        this.logs = logs;
    }

    /** Returns false only if no column but the withdrawn ones shows a value of the dictionary. */
    public synchronized boolean needsSearch(DictionaryState state, List<Integer> withdrawnColumns) {
        if (position == null) {
            return true;
        }
        ChangedKeys changedKeys = state.findChangesSince(position);
        boolean hasPendingRows = false;
        for (Map.Entry<Integer, ColumnIndex> column : indexesByColumn.entrySet()) {
            BitSet pendingRows = column.getValue().pendingRows;
            for (Postings postings : column.getValue().postings) {
                postings.findOutdated(
                        state.getDictionary(), changedKeys, index -> postings.takeRows(index, rowCount, pendingRows));
            }
            hasPendingRows |= !pendingRows.isEmpty() && !withdrawnColumns.contains(column.getKey());
        }
        position = state.getPosition();
        return hasPendingRows;
    }

    /**
     * Returns the columns of {@code sanitized} in which {@link LaterLabels#occurIn} would find a value, ascending.
     *
     * @param sanitized the same block in each call, as it is stored
     */
    public synchronized List<Integer> findMatchingColumns(
            BlockView sanitized,
            IntFunction<@Nullable ColumnVector> originalColumns,
            Schema schema,
            DictionaryState state,
            List<Integer> withdrawnColumns) {
        if (position == null) {
            rowCount = sanitized.getRowCount();
            LaterLabels.listSearchedColumns(sanitized, schema)
                    .forEach(column -> indexesByColumn.put(column, new ColumnIndex()));
            indexesByColumn.values().forEach(this::resetColumn);
            position = state.getPosition();
        }
        List<Integer> matchingColumns = new ArrayList<>();
        @Nullable Subject[] subjectsByRow = new Subject[rowCount];
        ReadLog log = logs.takeLog();
        for (int column : needsSearch(state, withdrawnColumns) ? indexesByColumn.keySet() : List.<Integer>of()) {
            ColumnIndex index = Objects.requireNonNull(indexesByColumn.get(column));
            if (index.pendingRows.isEmpty() || withdrawnColumns.contains(column)) {
                continue;
            }
            ColumnVector vector = sanitized.getColumn(column);
            addRowsWithEqualCodes(vector, index.pendingRows);
            if (index.searchCount == MAX_SEARCHES_PER_COLUMN || index.pendingRows.cardinality() > rowCount / 2) {
                resetColumn(index);
            }
            PostingsRecorder recorder = memory.isFull()
                    ? null
                    : new PostingsRecorder(state.getDictionary(), rowCount, memory, log, index.postings::add);
            Dictionary dictionary = recorder == null ? state.getDictionary() : recorder;
            if (new LaterLabels(sanitized, schema, dictionary, originalColumns, subjectsByRow)
                    .occurInRows(vector, column, index.pendingRows, recorder == null ? _ -> {} : recorder::selectRow)) {
                resetColumn(index);
                matchingColumns.add(column);
            } else if (recorder != null) {
                index.searchCount++;
                if (recorder.finishPostings()) {
                    index.pendingRows.clear();
                }
            }
        }
        logs.returnLog(log);
        return matchingColumns.stream().sorted().toList();
    }

    private void resetColumn(ColumnIndex index) {
        index.postings.forEach(postings -> postings.erase(memory));
        index.postings.clear();
        index.searchCount = 0;
        index.pendingRows.set(0, rowCount);
    }

    /** A posting names only one of the rows that have the same code. */
    private void addRowsWithEqualCodes(ColumnVector vector, BitSet rows) {
        if (vector.getDictionarySize() == 0 || rows.cardinality() == rowCount) {
            return;
        }
        int[] codes = vector.getCodes();
        BitSet withheldRows = BitSet.valueOf(vector.getWithheldBits());
        BitSet selectedCodes = new BitSet();
        rows.stream().filter(row -> !withheldRows.get(row)).forEach(row -> selectedCodes.set(codes[row]));
        for (int row = withheldRows.nextClearBit(0); row < rowCount; row = withheldRows.nextClearBit(row + 1)) {
            if (selectedCodes.get(codes[row])) {
                rows.set(row);
            }
        }
    }

    /** Overwrites the postings, which are as sensitive as the block. A later search starts a new index. */
    public synchronized void erase() {
        indexesByColumn.values().forEach(this::resetColumn);
        indexesByColumn.clear();
        position = null;
    }
}
