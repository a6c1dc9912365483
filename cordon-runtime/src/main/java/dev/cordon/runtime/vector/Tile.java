package dev.cordon.runtime.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The rows that a thread evaluates together, and its working arrays, which are reused so that they stay in the cache. */
final class Tile {
    static final int MAX_ROWS = 1024;

    final Selection allRows = new Selection(this);
    /** These arrays are indexed by lane. */
    final boolean[] rejections = new boolean[MAX_ROWS];

    final int[] emissionCounts = new int[MAX_ROWS];
    final long[][] entries = new long[HadoopModels.MAX_ENTRIES_PER_ROW][MAX_ROWS];
    final SymbolWriter symbols = new SymbolWriter();
    boolean hasRejections;

    private final List<long[]> arrays = new ArrayList<>();
    private int takenCount;

    /** Makes this the next {@code rows} from {@code firstRowIndex} on, none of them mapped or rejected yet. */
    void loadRows(BitSet rows, int firstRowIndex) {
        int size = 0;
        for (int start = rows.nextSetBit(firstRowIndex); start >= 0 && size < MAX_ROWS; ) {
            int count = Math.min(rows.nextClearBit(start) - start, MAX_ROWS - size);
            for (int offset = 0; offset < count; offset++) {
                allRows.rows[size + offset] = start + offset;
                allRows.lanes[size + offset] = size + offset;
            }
            size += count;
            start = rows.nextSetBit(start + count);
        }
        allRows.size = size;
        Arrays.fill(rejections, 0, size, false);
        Arrays.fill(emissionCounts, 0, size, VectorRun.REJECTED);
        hasRejections = false;
        takenCount = 0;
    }

    /** Returns an array of {@link #MAX_ROWS} arbitrary values. */
    long[] takeArray() {
        if (takenCount == arrays.size()) {
            arrays.add(new long[MAX_ROWS]);
        }
        return arrays.get(takenCount++);
    }

    int getTakenCount() {
        return takenCount;
    }

    /** Releases the arrays that were taken since {@link #getTakenCount} returned {@code count}. */
    void releaseArrays(int count) {
        takenCount = count;
    }

    /** As {@link #releaseArrays}, but keeps and returns {@code result}, which is one of them. */
    long[] releaseOtherArrays(int count, long[] result) {
        Collections.swap(arrays, count, arrays.indexOf(result));
        takenCount = count + 1;
        return result;
    }
}
