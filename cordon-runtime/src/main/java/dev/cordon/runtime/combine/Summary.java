package dev.cordon.runtime.combine;

import com.google.protobuf.ByteString;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.shuffle.Shuffle;

/**
 * A decoded partial.
 *
 * @param recordCount the emissions that it stands for; of the partials of one split by key, the first has them all
 * @param sums for each of the layout's sums, a number for each key
 * @param rows the values that were kept, with job positions; each key entry is an index into {@code keys}
 * @param encoded the partial as it arrived
 */
record Summary(
        Coverage coverage,
        long recordCount,
        int keyCount,
        EmissionColumn keys,
        long[][] sums,
        EmissionBatch rows,
        long[] repeatCounts,
        ByteString encoded)
        implements Shuffle.Partial {
    /** Shared, and never modified. */
    static final EmissionBatch NO_ROWS = new EmissionBatch();

    static Summary createEmpty(Coverage coverage, int sumCount) {
        return new Summary(
                coverage, 0, 0, NO_ROWS.getKeys(), new long[sumCount][0], NO_ROWS, new long[0], ByteString.EMPTY);
    }
}
