package dev.cordon.runtime.vector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Some rows of a tile. Index {@code i} selects a row of the block and that row's <em>lane</em> in the tile. */
final class Selection {
    final Tile tile;
    final int[] rows = new int[Tile.MAX_ROWS];
    final int[] lanes = new int[Tile.MAX_ROWS];
    int size;
    private @Nullable Selection subset;

    Selection(Tile tile) {
        this.tile = tile;
    }

    void addRow(int rowIndex, int lane) {
        rows[size] = rowIndex;
        lanes[size++] = lane;
    }

    /** Returns an empty selection, which replaces this one's previous subset. */
    Selection beginSubset() {
        if (subset == null) {
            subset = new Selection(tile);
        }
        subset.size = 0;
        return subset;
    }

    /** Returns the subset whose condition is nonzero, or is zero. */
    Selection filterRows(long[] conditions, boolean selectsNonzero) {
        Selection filtered = beginSubset();
        int count = 0;
        for (int index = 0; index < size; index++) {
            filtered.rows[count] = rows[index];
            filtered.lanes[count] = lanes[index];
            count += (conditions[index] != 0) == selectsNonzero ? 1 : 0;
        }
        filtered.size = count;
        return filtered;
    }

    /** The values of a rejected row are meaningless. */
    boolean isRejected(int index) {
        return tile.hasRejections && tile.rejections[lanes[index]];
    }

    void rejectRow(int index) {
        tile.hasRejections = true;
        tile.rejections[lanes[index]] = true;
    }

    /** Returns meaningless values for the rejected rows. */
    long[] rejectAllRows() {
        for (int index = 0; index < size; index++) {
            rejectRow(index);
        }
        return tile.takeArray();
    }

    long[] repeatValue(long value) {
        long[] values = tile.takeArray();
        Arrays.fill(values, 0, size, value);
        return values;
    }
}
