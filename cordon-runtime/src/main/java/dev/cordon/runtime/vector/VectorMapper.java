package dev.cordon.runtime.vector;

/** The traced {@code map} method of one job, for one thread at a time. */
public final class VectorMapper {
    private static final int MIN_JUDGED_ROWS = 16;
    private static final int MAX_ROWS_PER_MAPPED_ROW = 4;
    private static final int SKIPPED_TILE_COUNT = 32;

    private final MapPlan plan;
    private int tilesToSkip;

    /** {@code mapper} is an instance of the unmodified class that is set up, and that no row is ever passed to. */
    public VectorMapper(Object mapper, boolean usesNewApi, OutputTypes outputTypes) {
        plan = MapTracer.traceMapper(mapper, usesNewApi, outputTypes);
    }

    public boolean rejectsAllRows() {
        return plan == MapPlan.REJECTION;
    }

    /** Returns the plan for the next tile. Evaluation pauses after a tile whose rows were mostly rejected. */
    MapPlan takePlan() {
        if (tilesToSkip == 0) {
            return plan;
        }
        tilesToSkip--;
        return MapPlan.REJECTION;
    }

    void recordTile(int rowCount, int mappedRowCount) {
        if (rowCount >= MIN_JUDGED_ROWS && mappedRowCount * MAX_ROWS_PER_MAPPED_ROW < rowCount) {
            tilesToSkip = SKIPPED_TILE_COUNT;
        }
    }
}
