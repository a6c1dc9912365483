package dev.cordon.api;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells a quoted field of several lines from the records between two stray quotes. It is public for ingest, which
 * leaves every such record out of a block's columns, so that a mapper of columns meets it in the record reader too.
 *
 * @param isPadded whether a space follows the file's delimiters; otherwise a delimiter before a space is punctuation
 * @param columnCount of the table
 */
public record StrayQuotes(char delimiter, boolean isPadded, int columnCount) {
    /**
     * Whether the lines of {@code field} would be records without its quotes: either the first and the last, with at least
     * one delimiter for each line that is short, or most lines.
     *
     * @param field without its quoting
     * @param earlierFieldCount the fields of its record before it
     * @param laterFieldCount the fields of its record after it
     */
    public boolean enclosesRecords(String field, int earlierFieldCount, int laterFieldCount) {
        List<String> lines = splitLines(field);
        if (columnCount == 1 || lines.size() == 1) {
            return false;
        }
        int delimiterCount = 0;
        int recordCount = 0;
        int mismatchCount = 0;
        boolean completesOuterRecords = true;
        for (int index = 0; index < lines.size(); index++) {
            boolean isLast = index == lines.size() - 1;
            int expectedCount = columnCount - 1 - (index == 0 ? earlierFieldCount : isLast ? laterFieldCount : 0);
            int count = countDelimiters(lines.get(index));
            boolean isOuter = index == 0 || isLast;
            if (hasEscapedQuote(lines.get(index), isOuter)) {
                return false;
            }
            if (count == expectedCount) {
                delimiterCount += expectedCount;
                recordCount += expectedCount > 0 ? 1 : 0;
            } else {
                mismatchCount += isOuter || count < expectedCount ? 1 : 0;
                completesOuterRecords &= !isOuter;
            }
        }
        return completesOuterRecords ? delimiterCount >= Math.max(1, mismatchCount) : recordCount > mismatchCount;
    }

    /** Splits at each run of line terminators. A pattern would take most of the time of reading a note. */
    private static List<String> splitLines(String field) {
        String text = field.replace('\r', '\n');
        List<String> lines = new ArrayList<>();
        int start = 0;
        for (int end = text.indexOf('\n'); end >= 0; end = text.indexOf('\n', start)) {
            if (end > start || start == 0) {
                lines.add(text.substring(start, end));
            }
            start = end + 1;
        }
        lines.add(text.substring(start));
        return lines;
    }

    /** A writer that doubles the quotes within a field leaves no stray ones. An inner line's empty string is no such quote. */
    private boolean hasEscapedQuote(String line, boolean isOuter) {
        return line.contains("\"")
                && (isOuter
                        || Stream.of(line.split(Pattern.quote(String.valueOf(delimiter))))
                                .anyMatch(piece -> piece.length() > 1 && piece.contains("\"")));
    }

    private int countDelimiters(String line) {
        int count = 0;
        for (int index = line.indexOf(delimiter); index >= 0; index = line.indexOf(delimiter, index + 1)) {
            count += isPadded || delimiter == '\t' || !line.startsWith(" ", index + 1) ? 1 : 0;
        }
        return count;
    }
}
