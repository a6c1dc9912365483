package dev.cordon.runtime.symbolic.term;

import dev.cordon.format.FieldBytes;
import dev.cordon.format.typed.EntryList;
import dev.cordon.format.typed.ValueType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one row of a {@link dev.cordon.format.typed typed table}, from a block's columns or from a parsed line. An
 * entry's address is its column and its index there. A read of a withheld entry defers the row.
 */
public final class TypedRow {
    /**
     * A column of the table.
     *
     * @param type null for the lengths of a list and the presence marks of a struct
     */
    public record Source(
            int columnIndex,
            boolean repeated,
            boolean nullable,
            @Nullable ValueType type) {}

    /** Null for parsed lines. */
    private final @Nullable RowScope scope;

    private final EntryList line = new EntryList();
    private final EntryList singleEntry = new EntryList();
    private @Nullable RepeatedField[] repeatedFields = {};
    private long serial;

    private static final class RepeatedField {
        final EntryList entries = new EntryList();
        long serial = -1;
        int[] childIndexes = {0};
        int childIndexCount;
    }

    /** Reads the current row of {@code scope}; with null, the lines of {@link #parseLine}. */
    public TypedRow(@Nullable RowScope scope) {
        this.scope = scope;
        if (scope != null) {
            scope.hasTypedRecords = true;
        }
    }

    /** Call after the scope has begun a row. */
    public void beginRow() {
        serial++;
    }

    /** Begins the row that starts at {@code offset}, and returns the offset after its line break. */
    public int parseLine(byte[] bytes, int offset, int limit) {
        serial++;
        return line.parseLine(bytes, offset, limit);
    }

    public int getParsedColumnCount() {
        return line.getCount();
    }

    /** Identifies the current row for {@link #requireSerial}. */
    public long getSerial() {
        return serial;
    }

    /** Abandons the run if the row with {@code expected} has ended, since real readers may or may not reuse its objects. */
    public void requireSerial(long expected) {
        if (serial != expected) {
            throw RowScope.abandonRun();
        }
    }

    /** A withheld entry outside lists is assumed not to be null, which the trusted pool verifies. */
    public boolean isNull(Source source, int index) {
        if (!source.nullable) {
            return false;
        }
        return scope != null && !source.repeated
                ? !scope.getField(source.columnIndex).test(TextTest.HAS_MINIMUM_LENGTH, "", 1)
                : readEntries(source).isNull(index);
    }

    /** Defers the row if the field is withheld. */
    public void requireVisible(Source source) {
        if (scope != null) {
            scope.getField(source.columnIndex).requireVisibleRow();
        }
    }

    /** The length of a list that is not null. */
    public int getLength(Source source, int index) {
        return (int) readEntries(source).parseInteger(index);
    }

    /** The index, in the columns below a list or a nullable struct, of the first entry below its entry with {@code index}. */
    public int getChildIndex(Source source, int index) {
        if (index == 0) {
            return 0;
        }
        RepeatedField field = readRepeatedField(source);
        if (field.childIndexes.length <= index) {
            field.childIndexes = Arrays.copyOf(field.childIndexes, 2 * index);
        }
        for (; field.childIndexCount < index; field.childIndexCount++) {
            int earlier = field.childIndexCount;
            field.childIndexes[earlier + 1] = field.childIndexes[earlier]
                    + (field.entries.isNull(earlier) ? 0 : (int) field.entries.parseInteger(earlier));
        }
        return field.childIndexes[index];
    }

    /** Returns what {@link ValueType#parseLong} does. */
    public long getLong(Source source, int index) {
        ValueType type = Objects.requireNonNull(source.type);
        if (scope != null && !source.repeated && type.kind() == ValueType.Kind.INTEGER) {
            Column column = scope.getColumn(source.columnIndex);
            int rowIndex = column.getTerm().requireVisibleRow();
            if (column.getDecimalScale() == 0) {
                return column.getUnscaledValue(rowIndex);
            }
        }
        return readRegularEntries(source, index).parseLong(index, type);
    }

    public BigDecimal getDecimal(Source source, int index) {
        return new BigDecimal(readEntries(source).getText(index));
    }

    /** Returns the bytes that the file has for the entry. */
    public byte[] getBytes(Source source, int index) {
        ValueType type = Objects.requireNonNull(source.type);
        if (!type.holdsText()) {
            return type.parseBytes(readRegularEntries(source, index).getText(index));
        }
        EntryList entries = readEntries(source);
        return entries.isIrregular(index)
                ? HexFormat.of().parseHex(entries.getText(index))
                : entries.getText(index).getBytes(StandardCharsets.UTF_8);
    }

    /** Returns a real string. */
    public String getText(Source source, int index) {
        if (scope != null && !source.repeated) {
            return scope.getColumn(source.columnIndex).getUnquoted().getTerm().materialize();
        }
        String text = readEntries(source).getText(index);
        if (scope != null) {
            scope.characterCount += text.length();
        }
        return text;
    }

    /** As {@link #getText}, but may return a placeholder outside lists, which late-binds a withheld string. For models. */
    public String getPlaceholder(Source source, int index) {
        return scope != null && !source.repeated
                ? scope.getColumn(source.columnIndex).getUnquoted().getValue(scope.generation)
                : getText(source, index);
    }

    private EntryList readRegularEntries(Source source, int index) {
        EntryList entries = readEntries(source);
        if (entries.isIrregular(index)) {
            throw RowScope.deferCurrentRow("the table does not keep the exact bits of a value");
        }
        return entries;
    }

    /** For a column that is not repeated, the result is valid until the next read. */
    private EntryList readEntries(Source source) {
        if (source.repeated) {
            return readRepeatedField(source).entries;
        }
        if (scope == null) {
            singleEntry.selectEntry(line, source.columnIndex);
        } else {
            FieldBytes field = readField(scope, source);
            singleEntry.setEntry(field.array, field.offset, field.length);
        }
        return singleEntry;
    }

    private RepeatedField readRepeatedField(Source source) {
        if (repeatedFields.length <= source.columnIndex) {
            repeatedFields = Arrays.copyOf(repeatedFields, source.columnIndex + 1);
        }
        RepeatedField field = repeatedFields[source.columnIndex];
        if (field == null) {
            field = new RepeatedField();
            repeatedFields[source.columnIndex] = field;
        }
        if (field.serial != serial) {
            field.entries.parseField(readEntries(new Source(source.columnIndex, false, true, null)));
            field.childIndexCount = 0;
            field.serial = serial;
        }
        return field;
    }

    private static FieldBytes readField(RowScope scope, Source source) {
        Column column = scope.getColumn(source.columnIndex);
        return column.readField(column.getTerm().requireVisibleRow());
    }
}
