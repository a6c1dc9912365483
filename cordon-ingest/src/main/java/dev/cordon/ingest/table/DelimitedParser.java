package dev.cordon.ingest.table;

import dev.cordon.api.StrayQuotes;
import dev.cordon.api.TotalRows;
import java.nio.charset.Charset;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** RFC 4180 records. A field keeps its quotes, and a quote opens a quoted section only at the start of a field. */
sealed class DelimitedParser extends RecordParser permits TypedRowParser {

    private final int delimiter;
    private final int columnCount;

    DelimitedParser(byte[] bytes, int start, int end, Charset encoding, int delimiter, int columnCount) {
        super(bytes, start, end, encoding);
        this.delimiter = delimiter;
        this.columnCount = columnCount;
    }

    @Override
    int parseFields() {
        int position = recordStart;
        while (true) {
            int start = position;
            boolean quoted = position < limit && bytes[position] == '"';
            int textStart = quoted ? skipQuotedSection(position) : position;
            position = ByteSearch.findFieldEnd(bytes, textStart, limit, delimiter);
            if ((quoted && position > textStart) || (position < limit && bytes[position] == '"')) {
                markMisquoted();
                position = ByteSearch.findAny(bytes, position, limit, delimiter, delimiter, '\n', '\r');
            }
            addField(start, position);
            if (position == limit || bytes[position] != delimiter) {
                break;
            }
            position++;
        }
        if (hasLineBreak && status == Status.WELL_FORMED && enclosesRecords()) {
            status = Status.MISALIGNED;
        }
        // In a table of one column, quotes tell an empty value from a blank line.
        if (fieldCount == 1
                && !(columnCount == 1 && bytes[recordStart] == '"')
                && getFieldText(0).isBlank()) {
            status = Status.BLANK;
        } else if (fieldCount != columnCount) {
            status = Status.MISALIGNED;
        }
        return position;
    }

    private int skipQuotedSection(int start) {
        int position = start;
        do {
            position = ByteSearch.findQuote(bytes, position + 1, limit) + 1;
        } while (position < limit && bytes[position] == '"');
        if (position > limit) {
            hasStrayQuote = true;
            status = Status.MISALIGNED;
            return limit;
        }
        if (spansRecords(start, position)) {
            status = Status.MISALIGNED;
        }
        return position;
    }

    /**
     * Two stray quotes in one column of different lines look like one valid field, which then holds the sensitive
     * values between them. Such a field has exactly one record's delimiters for each line break.
     */
    private boolean spansRecords(int start, int end) {
        if (columnCount == 1 || ByteSearch.findLineEnd(bytes, start, end) == end) {
            return false;
        }
        hasLineBreak = true;
        int delimiterCount = 0;
        int breakCount = 0;
        for (int index = start + 1; index < end; index++) {
            delimiterCount += bytes[index] == delimiter ? 1 : 0;
            breakCount += isLineBreak(bytes[index]) && !isLineBreak(bytes[index - 1]) ? 1 : 0;
        }
        return delimiterCount >= (long) breakCount * (columnCount - 1);
    }

    /** As {@link #spansRecords}, if some of the lines are short. A file with padded fields has no columns for rows. */
    private boolean enclosesRecords() {
        StrayQuotes quotes = new StrayQuotes((char) delimiter, false, columnCount);
        return IntStream.range(0, fieldCount)
                .anyMatch(field -> ByteSearch.findLineEnd(
                                        bytes, getFieldStart(field), getFieldStart(field) + getFieldLength(field))
                                < getFieldStart(field) + getFieldLength(field)
                        && quotes.enclosesRecords(getFieldText(field), field, fieldCount - 1 - field));
    }

    private static boolean isLineBreak(byte value) {
        return value == '\n' || value == '\r';
    }

    private void markMisquoted() {
        hasStrayQuote = true;
        if (status == Status.WELL_FORMED) {
            status = Status.MISQUOTED;
        }
    }

    @Override
    public String getFieldText(int index) {
        String text = super.getFieldText(index);
        return text.length() >= 2 && text.startsWith("\"") && text.endsWith("\"")
                ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
                : text;
    }

    @Override
    public boolean isTotalRow(IntPredicate isWithheld) {
        int first = 0;
        while (first < fieldCount && (getFieldLength(first) == 0 || isWithheld.test(first))) {
            first++;
        }
        if (first == fieldCount || !TotalRows.mayStartWith(bytes[getFieldStart(first)])) {
            return false;
        }
        while (first < fieldCount
                && (isWithheld.test(first) || getFieldText(first).trim().isEmpty())) {
            first++;
        }
        int labelIndex = first;
        return TotalRows.matches(
                fieldCount, index -> !isWithheld.test(index) ? getFieldText(index) : index < labelIndex ? "" : "0");
    }

    @Override
    public int getFieldShape(int index) {
        int start = getFieldStart(index);
        int end = start + getFieldLength(index);
        if (start == end || bytes[start] != '"') {
            return 0;
        }
        boolean hasDelimiter = ByteSearch.findAny(bytes, start, end, delimiter, delimiter, delimiter, delimiter) < end;
        boolean hasLineBreak = ByteSearch.findLineEnd(bytes, start, end) < end;
        boolean hasEscape = ByteSearch.findQuote(bytes, start + 1, end) < end - 1;
        return QUOTED
                | (hasDelimiter ? HAS_DELIMITER : 0)
                | (hasLineBreak ? HAS_LINE_BREAK : 0)
                | (hasEscape ? HAS_ESCAPE : 0);
    }
}
