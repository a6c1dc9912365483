package dev.cordon.runtime.vector;

import java.util.Arrays;

/** Some rows of one tile. Index {@code i} selects a row of the block and that row's <em>lane</em> in the tile. */
final class Selection {
    final int[] rows;
    final int[] lanes;
    int size;
    /** By lane, and shared by all selections of the tile. The values of a rejected row are meaningless. */
    private final boolean[] rejections;

    /** Creates the empty selection of a new tile. */
    Selection(int capacity) {
        this(capacity, new boolean[capacity]);
    }

    private Selection(int capacity, boolean[] rejections) {
        rows = new int[capacity];
        lanes = new int[capacity];
        this.rejections = rejections;
    }

    void addRow(int rowIndex, int lane) {
        rows[size] = rowIndex;
        lanes[size++] = lane;
    }

    Selection createEmptySubset() {
        return new Selection(size, rejections);
    }

    /** The rows that are not rejected, and whose condition is nonzero or is zero. */
    Selection filterRows(long[] conditions, boolean selectsNonzero) {
        Selection subset = createEmptySubset();
        int count = 0;
        for (int index = 0; index < size; index++) {
            subset.rows[count] = rows[index];
            subset.lanes[count] = lanes[index];
            count += (conditions[index] != 0) == selectsNonzero && !isRejected(index) ? 1 : 0;
        }
        subset.size = count;
        return subset;
    }

    boolean isRejected(int index) {
        return rejections[lanes[index]];
    }

    void rejectRow(int index) {
        rejections[lanes[index]] = true;
    }

    /** Returns meaningless values for the rejected rows. */
    long[] rejectAllRows() {
        for (int index = 0; index < size; index++) {
            rejectRow(index);
        }
        return new long[size];
    }

    long[] repeatValue(long value) {
        long[] values = new long[size];
        Arrays.fill(values, value);
        return values;
    }
}
