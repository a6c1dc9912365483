package dev.cordon.runtime.vector;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.JobExecution;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.symbolic.RowScope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Evaluates a {@link VectorMapper} on some rows of one original block, a tile at a time, as the caller reaches them. */
public final class VectorRun {
    /** The result of {@link #takeRow} for a row that the job's own code must map. */
    public static final int REJECTED = -1;

    private static final int TILE_ROWS = 1024;

    private final VectorMapper mapper;
    private final BitSet rows;
    private final TaskCounters counters;
    private final Evaluator evaluator;
    private final int tileCapacity;
    /** The arrays are indexed by lane. */
    private final int[] emissionCounts;

    private final long[][] entries = new long[HadoopModels.MAX_ENTRIES_PER_ROW][];
    private Selection tile = new Selection(0);
    private int nextLane;
    private int mappedRowCount;

    /**
     * Creates a run that adds symbols to {@code output} and counts to {@code counters}.
     *
     * @param rows each is one physical line that does not start its file
     */
    public VectorRun(
            VectorMapper mapper,
            RowScope scope,
            long blockOffset,
            BitSet rows,
            EmissionBatch output,
            TaskCounters counters) {
        this.mapper = mapper;
        this.rows = rows;
        this.counters = counters;
        int rowCount = rows.cardinality();
        evaluator = new Evaluator(scope, blockOffset, rowCount, output);
        tileCapacity = Math.min(rowCount, TILE_ROWS);
        emissionCounts = new int[tileCapacity];
    }

    /** Returns the row's emission count, or {@link #REJECTED}. Call once for each of the rows, in ascending order. */
    public int takeRow(int rowIndex) {
        if (nextLane == tile.size) {
            evaluateTile(rowIndex);
        }
        return nextLane < tile.size && tile.rows[nextLane] == rowIndex ? emissionCounts[nextLane++] : REJECTED;
    }

    /** The key of one emission of the row that was last taken. */
    public long getKeyEntry(int ordinal) {
        return entries[2 * ordinal][nextLane - 1];
    }

    public long getValueEntry(int ordinal) {
        return entries[2 * ordinal + 1][nextLane - 1];
    }

    private void evaluateTile(int firstRowIndex) {
        JobExecution.checkCancellation();
        tile = new Selection(tileCapacity);
        for (int start = rows.nextSetBit(firstRowIndex); start >= 0 && tile.size < tileCapacity; ) {
            int end = Math.min(rows.nextClearBit(start), start + tileCapacity - tile.size);
            for (int rowIndex = start; rowIndex < end; rowIndex++) {
                tile.addRow(rowIndex, tile.size);
            }
            start = rows.nextSetBit(end);
        }
        nextLane = 0;
        Arrays.fill(emissionCounts, REJECTED);
        MapPlan plan = mapper.takePlan();
        if (plan != MapPlan.REJECTION) {
            mappedRowCount = 0;
            evaluator.beginTile();
            executePlan(plan, tile);
            mapper.recordTile(tile.size, mappedRowCount);
        }
    }

    private void executePlan(MapPlan plan, Selection selection) {
        if (selection.size > 0 && plan instanceof MapPlan.Branch branch) {
            long[] conditions = evaluator.evaluate(branch.condition(), selection);
            int nonzeroCount = 0;
            for (long condition : conditions) {
                nonzeroCount += condition != 0 ? 1 : 0;
            }
            if (nonzeroCount == 0 || nonzeroCount == selection.size) {
                executePlan(nonzeroCount == 0 ? branch.ifZero() : branch.ifNonzero(), selection);
            } else {
                executePlan(branch.ifNonzero(), selection.filterRows(conditions, true));
                executePlan(branch.ifZero(), selection.filterRows(conditions, false));
            }
        } else if (selection.size > 0 && plan instanceof MapPlan.Return effects) {
            applyEffects(effects, selection);
        }
    }

    private void applyEffects(MapPlan.Return effects, Selection selection) {
        for (Expression check : effects.checks()) {
            evaluator.evaluate(check, selection);
        }
        List<MapPlan.Increment> increments = effects.increments();
        long[][] amounts = new long[increments.size()][];
        for (int index = 0; index < amounts.length; index++) {
            amounts[index] = evaluator.evaluate(increments.get(index).amount(), selection);
        }
        for (int index = 0; index < effects.entries().size(); index++) {
            storeEntries(index, evaluator.evaluate(effects.entries().get(index), selection), selection);
        }

        int emissionCount = effects.entries().size() / 2;
        int acceptedCount = 0;
        for (int index = 0; index < selection.size; index++) {
            if (!selection.isRejected(index)) {
                emissionCounts[selection.lanes[index]] = emissionCount;
                acceptedCount++;
            }
        }
        mappedRowCount += acceptedCount;
        for (int index = 0; acceptedCount > 0 && index < amounts.length; index++) {
            addAmounts(increments.get(index).counter(), amounts[index], selection);
        }
    }

    private void storeEntries(int entryIndex, long[] values, Selection selection) {
        if (entries[entryIndex] == null) {
            entries[entryIndex] = new long[tileCapacity];
        }
        long[] target = entries[entryIndex];
        for (int index = 0; index < values.length; index++) {
            target[selection.lanes[index]] = values[index];
        }
    }

    private void addAmounts(MapPlan.Counter counter, long[] amounts, Selection selection) {
        long total = 0;
        for (int index = 0; index < amounts.length; index++) {
            total += selection.isRejected(index) ? 0 : amounts[index];
        }
        counters.getCounter(counter.group(), counter.name()).increment(total);
    }
}
