package dev.cordon.runtime.shuffle;

/** Converts the bits of a double that has few decimal digits, such as an amount of money, to an integer and back. */
final class DecimalEntries {
    private static final double[] FACTORS = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};

    /** The scale of entries that stay as they are. */
    static final int RAW_SCALE = FACTORS.length;

    private DecimalEntries() {}

    /** Returns a scale at which each of the first {@code count} entries is restored bit for bit. */
    static int findScale(long[] entries, int count) {
        int scale = 0;
        for (int index = 0; index < count; index++) {
            if (restoreEntry(scaleEntry(entries[index], scale), scale) != entries[index]) {
                // A large number may be exact only at a lower scale, so all entries are checked again.
                scale++;
                index = -1;
            }
        }
        return scale;
    }

    static long scaleEntry(long entry, int scale) {
        return scale == RAW_SCALE ? entry : Math.round(Double.longBitsToDouble(entry) * FACTORS[scale]);
    }

    static long restoreEntry(long scaled, int scale) {
        return scale == RAW_SCALE ? scaled : Double.doubleToRawLongBits(scaled / FACTORS[scale]);
    }
}
