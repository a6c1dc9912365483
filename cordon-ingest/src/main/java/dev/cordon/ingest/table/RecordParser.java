package dev.cordon.ingest.table;

import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A cursor over records and their fields. As in Hadoop, a line ends at LF, CR or CR LF. */
public abstract sealed class RecordParser permits DelimitedParser, LineParser {
    public static final int SHAPE_COUNT = 32;
    static final int QUOTED = 1;
    static final int HAS_DELIMITER = 2;
    static final int HAS_LINE_BREAK = 4;
    static final int HAS_ESCAPE = 8;
    static final int NOT_STORABLE = 16;

    final byte[] bytes;
    final Charset encoding;
    int limit;
    int recordStart;
    int contentEnd;
    int recordEnd;
    int fieldCount;
    boolean hasLineBreak;
    boolean hasStrayQuote;
    Status status = Status.WELL_FORMED;
    private int[] starts = new int[16];
    private int[] ends = new int[16];

    public enum Status {
        /** Field {@code i} is column {@code i}; any further field is a sensitive value with no column. */
        WELL_FORMED,
        /** As well-formed, but with a stray quote. */
        MISQUOTED,
        /** The fields cannot be assigned to columns. */
        MISALIGNED,
        BLANK
    }

    RecordParser(byte[] bytes, int start, int end, Charset encoding) {
        this.bytes = bytes;
        this.encoding = encoding;
        recordEnd = start;
        limit = end;
    }

    /** Goes on with the whole records in {@code bytes[start, end)}. */
    public final void setRange(int start, int end) {
        recordEnd = start;
        limit = end;
    }

    /** Moves to the next record; returns false at the end. */
    public final boolean parseNextRecord() {
        if (recordEnd == limit) {
            return false;
        }
        recordStart = recordEnd;
        fieldCount = 0;
        hasLineBreak = false;
        hasStrayQuote = false;
        status = Status.WELL_FORMED;
        contentEnd = parseFields();
        boolean crLf = contentEnd + 1 < limit && bytes[contentEnd] == '\r' && bytes[contentEnd + 1] == '\n';
        recordEnd = Math.min(limit, contentEnd + (crLf ? 2 : 1));
        return true;
    }

    /** Adds the fields of the record at {@link #recordStart}, and returns the offset of its line terminator. */
    abstract int parseFields();

    final void addField(int start, int end) {
        if (fieldCount == starts.length) {
            starts = Arrays.copyOf(starts, 2 * fieldCount);
            ends = Arrays.copyOf(ends, 2 * fieldCount);
        }
        setField(fieldCount++, start, end);
    }

    final void setField(int index, int start, int end) {
        starts[index] = start;
        ends[index] = end;
    }

    public final Status getStatus() {
        return status;
    }

    /** Whether a quoted field of the record has several lines. */
    public final boolean hasLineBreak() {
        return hasLineBreak;
    }

    /** Whether a quote of the record is never closed, or stands where RFC 4180 allows none. */
    public final boolean hasStrayQuote() {
        return hasStrayQuote;
    }

    public final int getRecordStart() {
        return recordStart;
    }

    public final int getContentEnd() {
        return contentEnd;
    }

    public final int getRecordEnd() {
        return recordEnd;
    }

    public final int getFieldCount() {
        return fieldCount;
    }

    /** The array that field offsets refer to. */
    public byte[] getFieldData() {
        return bytes;
    }

    public Charset getFieldEncoding() {
        return encoding;
    }

    public final int getFieldStart(int index) {
        return starts[index];
    }

    public final int getFieldLength(int index) {
        return ends[index] - starts[index];
    }

    /** The field without its quoting. */
    public String getFieldText(int index) {
        return new String(getFieldData(), starts[index], getFieldLength(index), getFieldEncoding());
    }

    /** The offset in {@link #getFieldData} of what a block stores for the column. */
    public int getStoredStart(int index) {
        return getFieldStart(index);
    }

    public int getStoredLength(int index) {
        return getFieldLength(index);
    }

    /** About the bytes that a block stores for the column. */
    public int getFieldWeight(int index) {
        return getFieldLength(index);
    }

    /** The column in whose array or object a field beyond the columns is nested, or -1. */
    public int findParentColumn(int field) {
        return -1;
    }

    /** Whether {@code field} is the name of a nested member. It may be data, or an ordinary word such as City. */
    public boolean isMapKey(int field) {
        return false;
    }

    /** The member names within an unlabeled column's array or object. */
    Collection<String> listNestedNames(int column) {
        return List.of();
    }

    /** A record whose fields are the entries of a field below a list, or the values and names nested in it; null if it has none. */
    public @Nullable RecordParser parseEntries(int field) {
        return null;
    }

    /** The scalars in the column's array or object; empty if it is neither. */
    public List<String> listNestedValues(int column) {
        return List.of();
    }

    /** Whether the stored fields describe the well-formed record as its block's format specifies. */
    public boolean isStorable() {
        return true;
    }

    /** Whether the stored field determines the value that a parser of the record reads. */
    public boolean isFieldStorable(int index) {
        return true;
    }

    /**
     * Whether {@code RowInputFormat} takes the record for a total row. The content of the fields that {@code isWithheld}
     * selects is not read: they count as blank before the word "Total", and as amounts after it.
     */
    public boolean isTotalRow(IntPredicate isWithheld) {
        return false;
    }

    /** Whether the row is irregular, as {@code OriginalView.hasIrregularRow} defines it. */
    public boolean isIrregular() {
        return isTotalRow(_ -> false);
    }

    /** What may make one parser read the field differently from another, as a number below {@link #SHAPE_COUNT}. */
    public int getFieldShape(int index) {
        return 0;
    }
}
