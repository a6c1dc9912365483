package dev.cordon.ingest.label.record;

import com.google.common.base.Utf8;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.table.ByteSearch;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.RecordParser.Status;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over a batch that fails closed: it reports as malformed each record that another CSV dialect would read
 * differently, and each line that may be the rest of a malformed record.
 */
public final class RecordFraming {
    private static final int SAMPLE_RECORDS = 2_000;
    /** How many lines a misquoted field is assumed to have at most. */
    private static final int MAX_FIELD_LINES = 100;
    /** A quote whose next lines are mostly shaped like records, and at least this many, is a stray one. */
    private static final int MAX_ENCLOSED_LINES = 20;

    final RecordParser record;

    private final Records records;
    private final Schema schema;
    private final byte[] bytes;
    private final boolean isSampling;
    private final boolean isBatchDecodable;
    private @Nullable ColumnShapes shapes;
    private @Nullable Exclusion defect;
    private int end;
    /** The lines before this offset may be within a quoted field. */
    private int quotedEnd;
    /** That field has so few lines that their shapes prove nothing. */
    private boolean isQuoteShort;
    /** The previous record may continue on this line. */
    private boolean isEndInDoubt;

    RecordFraming(Records records) {
        this(records, false);
    }

    private RecordFraming(Records records, boolean isSampling) {
        this.records = records;
        this.isSampling = isSampling;
        schema = records.schema();
        bytes = records.bytes();
        record = records.createParser();
        end = records.preambleBytes();
        isBatchDecodable = isSampling || isDecodable(end, records.length());
    }

    /** Moves to the next record; returns false at the end. */
    boolean readNextRecord() {
        record.setRange(end, records.length());
        if (!record.parseNextRecord()) {
            return false;
        }
        defect = record.getStatus() == Status.BLANK ? null : findDefect();
        end = record.getRecordEnd();
        return true;
    }

    /** Why the record cannot be a row whatever its labels say, or null. */
    @Nullable
    Exclusion getDefect() {
        return defect;
    }

    /** Whether the record's fields are known to be its columns. */
    public boolean isAligned() {
        return schema.getDelimiter() < 0
                ? record.getStatus() != Status.MISALIGNED
                : defect == null || defect == Exclusion.UNDECODABLE || schema.hasExactFraming();
    }

    /** Whether the record may be a line of a misquoted field. */
    boolean mayBeWithinQuotes() {
        return record.getRecordStart() < quotedEnd;
    }

    public ColumnShapes getShapes() {
        if (shapes == null) {
            ColumnShapes sample = new ColumnShapes(schema);
            RecordFraming framing = new RecordFraming(records, true);
            for (int count = 0; !isSampling && count < SAMPLE_RECORDS && framing.readNextRecord(); ) {
                if (framing.defect == null && framing.record.getStatus() == Status.WELL_FORMED) {
                    sample.addRecord(framing.record);
                    count++;
                }
            }
            shapes = sample;
        }
        return shapes;
    }

    private @Nullable Exclusion findDefect() {
        Exclusion framingDefect = schema.getDelimiter() >= 0 && !schema.hasExactFraming()
                ? findDelimitedDefect()
                : record.getStatus() == Status.WELL_FORMED ? null : Exclusion.MALFORMED;
        return framingDefect != null || isBatchDecodable || isDecodable(record.getRecordStart(), record.getContentEnd())
                ? framingDefect
                : Exclusion.UNDECODABLE;
    }

    private @Nullable Exclusion findDelimitedDefect() {
        boolean followsDoubtfulEnd = isEndInDoubt;
        isEndInDoubt = false;
        if (record.getStatus() == Status.WELL_FORMED
                && !hasOtherDialect()
                && !fitsOtherDelimiter()
                && !(record.hasLineBreak() && countEnclosedRecords() > 0)) {
            boolean mayContinue = (record.getRecordStart() < quotedEnd
                            && (isQuoteShort || !getShapes().isRecord(record)))
                    || (followsDoubtfulEnd && !getShapes().isRecord(record));
            return mayContinue ? Exclusion.AFTER_MALFORMED : null;
        }
        if (mayHaveStrayQuote() && countEnclosedRecords() >= MAX_ENCLOSED_LINES) {
            record.setRange(record.getRecordStart(), findNextLine(record.getRecordStart()));
            record.parseNextRecord();
            isEndInDoubt = true;
            return Exclusion.UNCLOSED_QUOTE;
        }
        if (record.getRecordStart() >= quotedEnd && leavesQuoteOpen()) {
            quotedEnd = findClosingLine();
        }
        isEndInDoubt = record.getFieldCount() != schema.getColumnCount() || bytes[record.getContentEnd() - 1] == '\\';
        return Exclusion.MALFORMED;
    }

    /** Finds a delimiter, line break or quote after a backslash, and a delimiter within single quotes. */
    private boolean hasOtherDialect() {
        boolean isInSingleQuotes = false;
        for (int field = 0; field < record.getFieldCount(); field++) {
            int start = record.getFieldStart(field);
            int last = start + record.getFieldLength(field) - 1;
            if (last < start) {
                continue;
            }
            if (isEscaped(start, bytes[last] == '"' ? last : last + 1) || (isInSingleQuotes && bytes[last] == '\'')) {
                return true;
            }
            isInSingleQuotes |= bytes[start] == '\'' && (bytes[last] != '\'' || last == start);
        }
        return false;
    }

    /** Without a header, nothing else shows that an export with another delimiter was appended. */
    private boolean fitsOtherDelimiter() {
        Policy policy = schema.getPolicy();
        if (policy.hasHeader() || policy.delimiter() != null || schema.getColumnCount() == 1) {
            return false;
        }
        for (char delimiter : Policy.DELIMITERS) {
            // Commas and semicolons are also ordinary text.
            if (delimiter != schema.getDelimiter()
                    && delimiter != ','
                    && delimiter != ';'
                    && countBytes(delimiter, record.getRecordStart(), record.getContentEnd())
                            == schema.getColumnCount() - 1) {
                return true;
            }
        }
        return false;
    }

    /** A valid record has two stray quotes only if its first and last lines would be whole records without them. */
    private boolean mayHaveStrayQuote() {
        if (record.hasStrayQuote() || record.getFieldCount() != schema.getColumnCount()) {
            return true;
        }
        int start = record.getRecordStart();
        int lastLineStart = record.getContentEnd();
        while (lastLineStart > start && bytes[lastLineStart - 1] != '\n' && bytes[lastLineStart - 1] != '\r') {
            lastLineStart--;
        }
        int delimiterCount = schema.getColumnCount() - 1;
        return countBytes(schema.getDelimiter(), start, findNextLine(start)) == delimiterCount
                && countBytes(schema.getDelimiter(), lastLineStart, record.getContentEnd()) == delimiterCount;
    }

    private int countBytes(int value, int start, int endOffset) {
        int count = 0;
        for (int index = start; index < endOffset; index++) {
            count += bytes[index] == value ? 1 : 0;
        }
        return count;
    }

    /** Whether an odd number of backslashes precedes {@code position}. */
    private boolean isEscaped(int start, int position) {
        int index = position;
        while (index > start && bytes[index - 1] == '\\') {
            index--;
        }
        return (position - index) % 2 == 1;
    }

    /** Counts the lines shaped like records among the first that the record's quotes enclose. */
    private int countEnclosedRecords() {
        RecordParser line = records.createParser();
        int start = findNextLine(record.getRecordStart());
        int recordCount = 0;
        for (int lineCount = 0;
                !isSampling && lineCount < MAX_ENCLOSED_LINES * 5 / 4 && start < record.getContentEnd();
                lineCount++) {
            line.setRange(start, findNextLine(start));
            line.parseNextRecord();
            if (line.getStatus() == Status.WELL_FORMED && getShapes().isRecord(line)) {
                recordCount++;
            }
            start = line.getRecordEnd();
        }
        return recordCount;
    }

    /** Whether a field starts with a quote that the record does not close, if inner quotes are not doubled. */
    private boolean leavesQuoteOpen() {
        boolean hasOpenField = false;
        for (int field = 0; field < record.getFieldCount(); field++) {
            int start = record.getFieldStart(field);
            int fieldEnd = start + record.getFieldLength(field);
            while (start < fieldEnd && bytes[start] == ' ') {
                start++;
            }
            hasOpenField |= start < fieldEnd
                    && bytes[start] == '"'
                    && (hasOddQuotes(start, fieldEnd) || bytes[fieldEnd - 1] != '"');
        }
        int afterQuote = record.getContentEnd();
        while (afterQuote > record.getRecordStart()
                && (bytes[afterQuote - 1] != '"' || isEscaped(record.getRecordStart(), afterQuote - 1))) {
            afterQuote--;
        }
        return hasOpenField
                && (hasOddQuotes(record.getRecordStart(), record.getContentEnd())
                        || (afterQuote < record.getContentEnd() && bytes[afterQuote] != schema.getDelimiter()));
    }

    /** Returns the end of the next line that could close the quote, or 0 when none is near. */
    private int findClosingLine() {
        int start = record.getRecordEnd();
        for (int lineCount = 0; lineCount < MAX_FIELD_LINES && start < records.length(); lineCount++) {
            int next = findNextLine(start);
            if (hasOddQuotes(start, next)) {
                isQuoteShort = lineCount < MAX_ENCLOSED_LINES;
                return next;
            }
            start = next;
        }
        return 0;
    }

    /** Does not count a quote after a backslash. */
    private boolean hasOddQuotes(int start, int endOffset) {
        boolean isOdd = false;
        for (int index = start; index < endOffset; index += bytes[index] == '\\' ? 2 : 1) {
            isOdd ^= bytes[index] == '"';
        }
        return isOdd;
    }

    /** Returns the offset after the terminator of the line that holds {@code offset}. */
    public int findNextLine(int offset) {
        for (int index = offset; index < records.length() - 1; index++) {
            if (bytes[index] == '\n' || (bytes[index] == '\r' && bytes[index + 1] != '\n')) {
                return index + 1;
            }
        }
        return records.length();
    }

    private boolean isDecodable(int start, int endOffset) {
        if (schema.getEncoding().equals(StandardCharsets.UTF_8)) {
            int firstNonAscii = ByteSearch.findNonAscii(bytes, start, endOffset);
            return Utf8.isWellFormed(bytes, firstNonAscii, endOffset - firstNonAscii);
        }
        try {
            schema.getEncoding().newDecoder().decode(ByteBuffer.wrap(bytes, start, endOffset - start));
            return true;
        } catch (CharacterCodingException e) {
            return false;
        }
    }
}
