package dev.cordon.runtime;

import java.util.Arrays;

/**
 * Map output of one slice, in columns, reused between slices.
 *
 * <p>An emission's <em>position</em> orders it within its slice. Positions ascend within a batch, stay below 2^40, and
 * are distinct over all batches of a slice, so {@code sliceIndex << 40 | position} orders a job's whole map output. A
 * block that is mapped in two parts uses {@code rowIndex << 20 | ordinal}: the ordinals of a row's own emissions start
 * at {@link #FIRST_ROW_ORDINAL}, and lower ones belong to whatever is emitted between that row and the one before.
 */
public final class EmissionBatch {
    public static final int POSITION_BITS = 40;
    public static final int ORDINAL_BITS = 20;
    public static final int FIRST_ROW_ORDINAL = 1 << (ORDINAL_BITS - 1);

    private static final long MAX_BLOCK_BYTES =
            Math.min(512 << 20, Runtime.getRuntime().maxMemory() / 4);

    private final long maxBlockBytes;
    private final EmissionColumn keys = new EmissionColumn();
    private final EmissionColumn values = new EmissionColumn();
    private long[] positions = new long[keys.getEntries().length];
    private int size;

    public EmissionBatch() {
        this(MAX_BLOCK_BYTES);
    }

    /** {@code maxBlockBytes} is the limit of {@link #checkBlockLimit}. */
    public EmissionBatch(long maxBlockBytes) {
        this.maxBlockBytes = maxBlockBytes;
    }

    /** Throws if the batch is too large for the output of a block, which cannot spill as that of a split does. */
    public void checkBlockLimit() {
        if (getByteCount() > maxBlockBytes) {
            throw new SplitsRequiredException("the output of one block exceeds " + (maxBlockBytes >> 20) + " MiB");
        }
    }

    /** The position of a row's first emission. */
    public static long getRowPosition(int rowIndex) {
        return (long) rowIndex << ORDINAL_BITS | FIRST_ROW_ORDINAL;
    }

    public int getSize() {
        return size;
    }

    public EmissionColumn getKeys() {
        return keys;
    }

    public EmissionColumn getValues() {
        return values;
    }

    public long[] getPositions() {
        return positions;
    }

    public long getSymbolByteCount() {
        return (long) keys.getSymbolByteCount() + values.getSymbolByteCount();
    }

    public long getByteCount() {
        return 3L * Long.BYTES * size + getSymbolByteCount();
    }

    public void add(long position, long keyEntry, long valueEntry) {
        if (size == positions.length) {
            grow(ArrayCapacity.growLength(size, size + 1L));
        }
        positions[size] = position;
        keys.getEntries()[size] = keyEntry;
        values.getEntries()[size] = valueEntry;
        size++;
    }

    /** Adds {@code count} emissions from index {@code from} of the arrays. */
    public void addAll(long[] newPositions, long[] keyEntries, long[] valueEntries, int from, int count) {
        reserveCapacity(count);
        System.arraycopy(newPositions, from, positions, size, count);
        System.arraycopy(keyEntries, from, keys.getEntries(), size, count);
        System.arraycopy(valueEntries, from, values.getEntries(), size, count);
        size += count;
    }

    /** Drops the emissions from index {@code newSize} on. Their symbols stay, so a symbol may be unused. */
    public void truncate(int newSize) {
        size = newSize;
    }

    /** Sets the size, for a caller that then fills the arrays. */
    public void resize(int newSize) {
        if (newSize > positions.length) {
            grow(newSize);
        }
        size = newSize;
    }

    /** Makes the arrays long enough for {@code count} more emissions. */
    public void reserveCapacity(int count) {
        if (count > positions.length - size) {
            grow(ArrayCapacity.growLength(positions.length, (long) size + count));
        }
    }

    private void grow(int capacity) {
        positions = Arrays.copyOf(positions, capacity);
        keys.grow(capacity);
        values.grow(capacity);
    }

    public void clear() {
        size = 0;
        keys.clear();
        values.clear();
    }
}
