package dev.cordon.format;

/**
 * Facts about one column of a block, over the fields that its view does not withhold.
 *
 * @param alwaysWithheld the column is sensitive, and the view holds nothing for it
 * @param hasOuterWhitespace some field starts or ends with a byte up to 0x20
 */
public record ColumnFacts(
        boolean alwaysWithheld,
        boolean ascii,
        boolean hasEmpty,
        boolean hasOuterWhitespace,
        boolean hasQuote,
        boolean hasDelimiter,
        boolean hasLineBreak) {
    /** The inverse of {@link #toBits}, for a column that is not always withheld. */
    public static ColumnFacts fromBits(int bits) {
        return new ColumnFacts(
                false,
                (bits & 1) != 0,
                (bits & 2) != 0,
                (bits & 4) != 0,
                (bits & 8) != 0,
                (bits & 16) != 0,
                (bits & 32) != 0);
    }

    public int toBits() {
        return (ascii ? 1 : 0)
                | (hasEmpty ? 2 : 0)
                | (hasOuterWhitespace ? 4 : 0)
                | (hasQuote ? 8 : 0)
                | (hasDelimiter ? 16 : 0)
                | (hasLineBreak ? 32 : 0);
    }
}
