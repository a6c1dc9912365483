package dev.cordon.runtime.map;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.cordon.runtime.hadoop.TaskCounters;
import java.util.BitSet;
import java.util.List;
import java.util.Random;

/**
 * Tests a declaration of independent libraries on one block: a second mapper, in a class loader of its own, takes the rows in
 * another order, and must give the same emissions and counts for each. That detects mistakes, but proves nothing.
 */
final class OrderCheck {
    private static final int MIN_SAMPLE_SIZE = 32;
    private static final int ROWS_PER_SAMPLED_ROW = 100;

    /** The sums of the first mapper's hashes for each row, less the second's. */
    private final long[] differences;

    private final BitSet mappedRows = new BitSet();
    private boolean isSecondMapper;

    OrderCheck(int rowCount) {
        differences = new long[rowCount];
    }

    /** Call after each run of the row, with {@code counters} marked before it. */
    void addRun(int rowIndex, Emitter emitter, TaskCounters counters) {
        Hasher hasher = Hashing.murmur3_128().newHasher().putLong(counters.hashUpdates());
        emitter.describeRow().forEach(part -> addPart(hasher, part));
        long hash = hasher.hash().asLong();
        differences[rowIndex] += isSecondMapper ? -hash : hash;
        mappedRows.set(rowIndex);
    }

    void removeRow(int rowIndex) {
        mappedRows.clear(rowIndex);
    }

    /** Returns, in order, a sample of the rows that have had no run. */
    int[] sampleOtherRows(Random random) {
        return random.ints(
                        differences.length == 0 ? 0 : MIN_SAMPLE_SIZE + differences.length / ROWS_PER_SAMPLED_ROW,
                        0,
                        Math.max(1, differences.length))
                .filter(rowIndex -> !mappedRows.get(rowIndex))
                .sorted()
                .distinct()
                .toArray();
    }

    /** Returns the rows that the first mapper has mapped, in order. Later runs are the second mapper's. */
    List<Integer> beginSecondMapper() {
        isSecondMapper = true;
        return Ints.asList(mappedRows.stream().toArray());
    }

    /** Call after the second mapper's runs of the row. */
    boolean hasSameResults(int rowIndex) {
        return differences[rowIndex] == 0;
    }

    private static void addPart(Hasher hasher, Object part) {
        switch (part) {
            case ByteString bytes -> hasher.putInt(bytes.size()).putBytes(bytes.asReadOnlyByteBuffer());
            case List<?> parts -> parts.forEach(inner -> addPart(hasher, inner));
            default -> hasher.putLong((Long) part);
        }
    }
}
