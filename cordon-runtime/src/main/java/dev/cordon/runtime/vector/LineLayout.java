package dev.cordon.runtime.vector;

import dev.cordon.format.ColumnFacts;
import dev.cordon.runtime.symbolic.RowScope;

/**
 * What a block's column facts prove about each of its lines.
 *
 * @param delimiter -1 when a line has a single field
 * @param alignedColumnCount this many leading columns hold no delimiter
 * @param filledColumnCount the column before this index is never empty, and holds no delimiter
 * @param isTrimmed no line starts or ends with a character that {@link String#trim} removes
 */
record LineLayout(int delimiter, int columnCount, int alignedColumnCount, int filledColumnCount, boolean isTrimmed) {
    static LineLayout fromScope(RowScope scope) {
        int columnCount = scope.getView().getColumnCount();
        int delimiter = columnCount < 2 ? -1 : scope.getView().getDelimiter();
        int alignedCount = 0;
        int filledCount = 0;
        for (int index = 0; index < columnCount; index++) {
            ColumnFacts facts = scope.getColumn(index).getFacts();
            if (!facts.hasDelimiter()) {
                alignedCount += alignedCount == index ? 1 : 0;
                filledCount = facts.hasEmpty() ? filledCount : index + 1;
            }
        }
        boolean isTrimmed = delimiter > ' '
                && !scope.getColumn(0).getFacts().hasOuterWhitespace()
                && !scope.getColumn(columnCount - 1).getFacts().hasOuterWhitespace();
        return new LineLayout(delimiter, columnCount, alignedCount, filledCount, isTrimmed);
    }

    /** Whether every line holds a delimiter, and {@code text} holds none. */
    boolean isDelimiterAbsentFrom(String text) {
        return delimiter >= 0 && text.indexOf(delimiter) < 0;
    }

    /** A lower bound on the number of pieces of any line. */
    int getMinPieceCount(Expression.Split split) {
        return split.keepsTrailingPieces() ? columnCount : filledColumnCount;
    }
}
