package dev.cordon.ingest.block;

import static dev.cordon.format.CorruptBlockException.check;

import dev.cordon.format.BlockLimits;
import dev.cordon.format.BlockView;
import dev.cordon.format.ColumnFacts;
import dev.cordon.format.ColumnTable;
import dev.cordon.format.ColumnVector;
import dev.cordon.format.FieldBytes;
import dev.cordon.format.FrameReader;
import dev.cordon.format.OriginalView;
import dev.cordon.format.PatchedVector;
import dev.cordon.format.RecordLayout;
import dev.cordon.format.SanitizedBlock;
import dev.cordon.format.StoredBytes;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sanitized block and everything that it leaves out. Opening one reads only headers and directories.
 *
 * <pre>
 * block  = integers (magic, version, fileBytes, sanitizedBytes, layoutBytes), sanitized block, layout, column table
 * layout = integers (each excluded record's next row), integers (each row's bytes, with its terminator)
 * table  = each column's withheld fields, the columns of {@link Extra}, and an empty one if a row is irregular
 * </pre>
 */
public final class OriginalBlock implements OriginalView {
    /** "CRDO". */
    static final int MAGIC = 0x4352444F;

    static final int VERSION = 1;
    private static final int[] NO_ROWS = {};

    /** The columns that follow the withheld fields. */
    enum Extra {
        COLUMN_NAMES,
        EXCLUDED_RECORDS,
        /** What follows a row's joined fields: its terminator, or the whole record when there is no delimiter. */
        ROW_SUFFIXES
    }

    private final int fileBytes;
    private final StoredBytes sanitizedBytes;
    private final SanitizedBlock sanitized;
    /** {@link #sanitized}, less its withdrawn columns. */
    private SanitizedBlock released;

    private final StoredBytes layoutBytes;
    private final ColumnTable table;
    private final boolean hasIrregularRow;
    private final @Nullable ColumnVector[] columns;
    private int @Nullable [] rowOffsets;
    private @Nullable List<ExcludedRecord> excludedRecords;

    private OriginalBlock(StoredBytes bytes) {
        FrameReader reader = new FrameReader(bytes);
        int[] header = reader.readExactInts(5, Integer.MAX_VALUE);
        check(header[0] == MAGIC, "not an original block");
        check(header[1] == VERSION, "unsupported version");
        fileBytes = header[2];
        sanitizedBytes = reader.takeSlice(header[3]);
        sanitized = SanitizedBlock.open(sanitizedBytes);
        released = sanitized;
        layoutBytes = reader.takeSlice(header[4]);
        table = new ColumnTable(reader.takeRest());
        columns = new ColumnVector[sanitized.getColumnCount()];
        int extraCount = table.getColumnCount() - columns.length;
        hasIrregularRow = extraCount == Extra.values().length + 1;
        check(hasIrregularRow || extraCount == Extra.values().length, "the column counts differ");
    }

    /** The view reads {@code bytes} lazily, so they must outlive it. */
    public static OriginalBlock open(StoredBytes bytes) {
        return new OriginalBlock(bytes);
    }

    public static OriginalBlock open(ByteBuffer bytes) {
        return open(StoredBytes.of(MemorySegment.ofBuffer(bytes)));
    }

    public static OriginalBlock open(byte[] bytes) {
        return open(StoredBytes.of(MemorySegment.ofArray(bytes)));
    }

    /** Removes columns from the sanitized view and bytes, and from nothing else. Returns this block. */
    public OriginalBlock withdrawColumns(List<Integer> columnIndexes) {
        released = released.withdrawColumns(columnIndexes);
        return this;
    }

    /** The only bytes of the block that may leave the trusted pool. */
    public byte[] readSanitizedBytes() {
        return released.equals(sanitized) ? sanitizedBytes.read().toArray(ValueLayout.JAVA_BYTE) : released.copyBytes();
    }

    @Override
    public BlockView getSanitizedView() {
        return released;
    }

    @Override
    public int getRowCount() {
        return sanitized.getRowCount();
    }

    @Override
    public int getColumnCount() {
        return columns.length;
    }

    @Override
    public RecordLayout getLayout() {
        return sanitized.getLayout();
    }

    @Override
    public List<String> getColumnNames() {
        return IntStream.range(0, columns.length)
                .mapToObj(getExtra(Extra.COLUMN_NAMES)::getString)
                .toList();
    }

    @Override
    public ColumnFacts getFacts(int columnIndex) {
        return mergeFacts(
                sanitized.getFacts(columnIndex), table.getColumn(columnIndex).getFacts());
    }

    static ColumnFacts mergeFacts(ColumnFacts first, ColumnFacts second) {
        return new ColumnFacts(
                false,
                first.ascii() && second.ascii(),
                first.hasEmpty() || second.hasEmpty(),
                first.hasOuterWhitespace() || second.hasOuterWhitespace(),
                first.hasQuote() || second.hasQuote(),
                first.hasDelimiter() || second.hasDelimiter(),
                first.hasLineBreak() || second.hasLineBreak());
    }

    @Override
    public int[] getWithheldRows(int columnIndex) {
        return NO_ROWS;
    }

    @Override
    public ColumnVector getColumn(int columnIndex) {
        ColumnVector column = columns[columnIndex];
        if (column == null) {
            column = PatchedVector.combine(sanitized.getStoredColumn(columnIndex), table.getColumn(columnIndex));
            columns[columnIndex] = column;
        }
        return column;
    }

    /** As {@link #getColumn}, but null when this is a joined block and only its parts have the withheld fields. */
    public @Nullable ColumnVector findColumn(int columnIndex) {
        boolean isComplete = columns[columnIndex] != null
                || getWithheldColumn(columnIndex).getFieldCount()
                        == sanitized.getStoredColumn(columnIndex).getWithheldCount();
        return isComplete ? getColumn(columnIndex) : null;
    }

    /** The indexes of the columns that {@link #getColumn} has returned. */
    public int[] listDecodedColumns() {
        return IntStream.range(0, columns.length)
                .filter(index -> columns[index] != null)
                .toArray();
    }

    @Override
    public boolean hasIrregularRow() {
        return hasIrregularRow;
    }

    @Override
    public long getRowOffset(int rowIndex) {
        return (rowOffsets == null ? readLayout() : rowOffsets)[rowIndex];
    }

    @Override
    public void readRecord(int rowIndex, FieldBytes record) {
        getExtra(Extra.ROW_SUFFIXES).readField(rowIndex, record);
        while (record.length > 0
                && (record.array[record.offset + record.length - 1] == '\n'
                        || record.array[record.offset + record.length - 1] == '\r')) {
            record.length--;
        }
    }

    @Override
    public List<ExcludedRecord> getExcludedRecords() {
        if (excludedRecords == null && getExtraColumn(Extra.EXCLUDED_RECORDS).getFieldCount() > 0) {
            readLayout();
        }
        return excludedRecords == null ? List.of() : excludedRecords;
    }

    @Override
    public List<byte[]> readParts() {
        return List.of(readBytes());
    }

    /** The bytes of the file that this block holds. */
    public byte[] readBytes() {
        check(fileBytes <= BlockLimits.MAX_COLUMN_BYTES, "the block is too large");
        byte[] bytes = new byte[fileBytes];
        for (ExcludedRecord record : getExcludedRecords()) {
            System.arraycopy(record.bytes(), 0, bytes, (int) record.offset(), record.bytes().length);
        }
        int delimiter = getLayout().getSpecialByte();
        ColumnVector[] vectors = IntStream.range(0, getLayout() instanceof RecordLayout.Delimited ? columns.length : 0)
                .mapToObj(this::getColumn)
                .toArray(ColumnVector[]::new);
        ColumnVector suffixes = getExtra(Extra.ROW_SUFFIXES);
        FieldBytes field = new FieldBytes();
        for (int row = 0; row < getRowCount(); row++) {
            int position = (int) getRowOffset(row);
            for (int column = 0; column < vectors.length; column++) {
                if (column > 0) {
                    bytes[position++] = (byte) delimiter;
                }
                vectors[column].readField(row, field);
                System.arraycopy(field.array, field.offset, bytes, position, field.length);
                position += field.length;
            }
            suffixes.readField(row, field);
            System.arraycopy(field.array, field.offset, bytes, position, field.length);
        }
        return bytes;
    }

    /** The column's withheld fields, in row order. */
    ColumnTable.Column getWithheldColumn(int columnIndex) {
        return table.getColumn(columnIndex);
    }

    FrameReader openLayout() {
        return new FrameReader(layoutBytes);
    }

    private ColumnTable.Column getExtraColumn(Extra extra) {
        return table.getColumn(columns.length + extra.ordinal());
    }

    private ColumnVector getExtra(Extra extra) {
        return getExtraColumn(extra).getVector();
    }

    private int[] readLayout() {
        FrameReader reader = new FrameReader(layoutBytes);
        int rowCount = getRowCount();
        int[] nextRows =
                reader.readExactInts(getExtraColumn(Extra.EXCLUDED_RECORDS).getFieldCount(), rowCount);
        int[] offsets = reader.readExactInts(rowCount, fileBytes);
        List<ExcludedRecord> records = new ArrayList<>();
        FieldBytes field = new FieldBytes();
        int offset = 0;
        for (int row = 0, excluded = 0; row <= rowCount; row++) {
            for (; excluded < nextRows.length && nextRows[excluded] == row; excluded++) {
                getExtra(Extra.EXCLUDED_RECORDS).readField(excluded, field);
                records.add(new ExcludedRecord(
                        row, offset, Arrays.copyOfRange(field.array, field.offset, field.offset + field.length)));
                offset += field.length;
            }
            if (row < rowCount) {
                int length = offsets[row];
                offsets[row] = offset;
                offset += length;
            }
        }
        check(offset == fileBytes, "the records do not add up to the block");
        excludedRecords = List.copyOf(records);
        rowOffsets = offsets;
        return offsets;
    }
}
