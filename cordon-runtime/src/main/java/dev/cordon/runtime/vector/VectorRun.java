package dev.cordon.runtime.vector;

import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.JobExecution;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.symbolic.RowScope;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Evaluates a {@link VectorMapper} on some rows of one original block, a tile at a time, as the caller reaches them. */
public final class VectorRun {
    /** The emission count of a row that the job's own code must map. */
    static final int REJECTED = -1;

    private static final ThreadLocal<Deque<Tile>> IDLE_TILES = ThreadLocal.withInitial(ArrayDeque::new);

    private final VectorMapper mapper;
    private final BitSet rows;
    private final TaskCounters counters;
    private final Evaluator evaluator;
    private final Tile tile = IDLE_TILES.get().poll() instanceof Tile idle ? idle : new Tile();
    private final EmissionBatch output;
    private int nextLane;
    private int mappedRowCount;

    /**
     * Creates a run that adds emissions to {@code output} and counts to {@code counters}.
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
        this.output = output;
        evaluator = new Evaluator(scope, blockOffset, rows.cardinality(), output);
        tile.allRows.size = 0;
    }

    /**
     * Emits consecutive rows of the run from {@code firstRowIndex} on, at their own positions, and returns how many. It stops before
     * {@code endRowIndex}, before a rejected row, or earlier; zero means that the job's own code must map the first row.
     * The caller goes through the rows in ascending order.
     */
    public int emitRows(int firstRowIndex, int endRowIndex) {
        Selection selection = tile.allRows;
        if (nextLane == selection.size) {
            evaluateTile(firstRowIndex);
        }
        int firstLane = nextLane;
        if (firstLane == selection.size || selection.rows[firstLane] != firstRowIndex) {
            return 0;
        }
        int endLane = firstLane;
        int emissionCount = 0;
        for (; endLane < selection.size && selection.rows[endLane] < endRowIndex; endLane++) {
            boolean followsGap = endLane > firstLane && selection.rows[endLane] != selection.rows[endLane - 1] + 1;
            if (tile.emissionCounts[endLane] == REJECTED || followsGap) {
                break;
            }
            emissionCount += tile.emissionCounts[endLane];
        }
        if (endLane == firstLane) {
            nextLane++;
            return 0;
        }
        copyEntries(firstLane, endLane, emissionCount);
        nextLane = endLane;
        return endLane - firstLane;
    }

    /** Ends the run, and leaves its working arrays to the thread's next one. */
    public void releaseTile() {
        IDLE_TILES.get().push(tile);
    }

    private void copyEntries(int firstLane, int endLane, int emissionCount) {
        int target = output.getSize();
        output.reserveCapacity(emissionCount + 1);
        long[] positions = output.getPositions();
        long[] keys = output.getKeys().getEntries();
        long[] values = output.getValues().getEntries();
        long[] firstKeys = tile.entries[0];
        long[] firstValues = tile.entries[1];
        for (int lane = firstLane; lane < endLane; lane++) {
            int count = tile.emissionCounts[lane];
            long position = EmissionBatch.getRowPosition(tile.allRows.rows[lane]);
            // The first emission is stored without a branch; the next row overwrites it if there is none.
            positions[target] = position;
            keys[target] = firstKeys[lane];
            values[target] = firstValues[lane];
            for (int ordinal = 1; ordinal < count; ordinal++) {
                positions[target + ordinal] = position + ordinal;
                keys[target + ordinal] = tile.entries[2 * ordinal][lane];
                values[target + ordinal] = tile.entries[2 * ordinal + 1][lane];
            }
            target += count;
        }
        output.resize(target);
    }

    private void evaluateTile(int firstRowIndex) {
        JobExecution.checkCancellation();
        tile.loadRows(rows, firstRowIndex);
        nextLane = 0;
        MapPlan plan = mapper.takePlan();
        if (plan != MapPlan.REJECTION) {
            mappedRowCount = 0;
            evaluator.beginTile();
            executePlan(plan, tile.allRows);
            mapper.recordTile(tile.allRows.size, mappedRowCount);
        }
    }

    private void executePlan(MapPlan plan, Selection selection) {
        int takenCount = tile.getTakenCount();
        if (selection.size > 0 && plan instanceof MapPlan.Branch branch) {
            executeBranch(branch, selection);
        } else if (selection.size > 0 && plan instanceof MapPlan.Return effects) {
            applyEffects(effects, selection);
        }
        tile.releaseArrays(takenCount);
    }

    private void executeBranch(MapPlan.Branch branch, Selection selection) {
        if (evaluator.findUniformValue(branch.condition()) instanceof Long condition) {
            executePlan(condition != 0 ? branch.ifNonzero() : branch.ifZero(), selection);
        } else {
            long[] conditions = evaluator.evaluate(branch.condition(), selection);
            executePlan(branch.ifNonzero(), selection.filterRows(conditions, true));
            executePlan(branch.ifZero(), selection.filterRows(conditions, false));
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
                tile.emissionCounts[selection.lanes[index]] = emissionCount;
                acceptedCount++;
            }
        }
        mappedRowCount += acceptedCount;
        for (int index = 0; acceptedCount > 0 && index < amounts.length; index++) {
            addAmounts(increments.get(index).counter(), amounts[index], selection);
        }
    }

    private void storeEntries(int entryIndex, long[] values, Selection selection) {
        long[] target = tile.entries[entryIndex];
        for (int index = 0; index < selection.size; index++) {
            target[selection.lanes[index]] = values[index];
        }
    }

    private void addAmounts(MapPlan.Counter counter, long[] amounts, Selection selection) {
        long total = 0;
        for (int index = 0; index < selection.size; index++) {
            total += selection.isRejected(index) ? 0 : amounts[index];
        }
        counters.getCounter(counter.group(), counter.name()).increment(total);
    }
}
