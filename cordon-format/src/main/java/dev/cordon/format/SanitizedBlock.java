package dev.cordon.format;

import static dev.cordon.format.CorruptBlockException.check;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a block that are not withheld. Opening one reads only its header and directory, and every method
 * throws {@link CorruptBlockException} on damage in the bytes that it reads.
 *
 * <pre>
 * block = integers (magic, version, rowCount, layout), column table
 * layout = 0 if opaque, 255 for JSON members, and otherwise delimiter + 1
 * </pre>
 *
 * @see FrameWriter
 * @see ColumnTable
 */
public final class SanitizedBlock implements BlockView {
    /** "CRDS". */
    private static final int MAGIC = 0x43524453;

    private static final int VERSION = 1;
    private static final int JSON_HEADER_VALUE = 255;
    private static final int ID_HEX_DIGITS = 32;

    private final int rowCount;
    private final RecordLayout layout;
    private final ColumnTable table;

    /** Replaces columns of {@link #table}. Empty for a block as it is stored. */
    private final ColumnTable.@Nullable Column[] withdrawnColumns;

    private SanitizedBlock(SanitizedBlock stored, List<Integer> columnIndexes) {
        rowCount = stored.rowCount;
        layout = stored.layout;
        table = stored.table;
        withdrawnColumns = Arrays.copyOf(stored.withdrawnColumns, getColumnCount());
        columnIndexes.forEach(
                index -> withdrawnColumns[index] = getStoredColumn(index).createWithheldCopy());
    }

    private SanitizedBlock(StoredBytes bytes) {
        withdrawnColumns = new ColumnTable.Column[0];
        FrameReader reader = new FrameReader(bytes);
        int[] header = reader.readExactInts(4, Integer.MAX_VALUE);
        check(header[0] == MAGIC, "not a sanitized block");
        check(header[1] == VERSION, "unsupported version");
        rowCount = header[2];
        check(header[3] <= 128 || header[3] == JSON_HEADER_VALUE, "unknown layout");
        layout = switch (header[3]) {
            case 0 -> new RecordLayout.Opaque();
            case JSON_HEADER_VALUE -> new RecordLayout.JsonMembers();
            default -> new RecordLayout.Delimited((char) (header[3] - 1));
        };
        table = new ColumnTable(reader.takeRest());
        check(
                rowCount <= BlockLimits.MAX_ROWS && getColumnCount() <= BlockLimits.MAX_COLUMNS,
                "the header exceeds a limit");
    }

    /** The view reads {@code bytes} lazily, so they must outlive it. */
    public static SanitizedBlock open(StoredBytes bytes) {
        return new SanitizedBlock(bytes);
    }

    public static SanitizedBlock open(MemorySegment bytes) {
        return open(StoredBytes.of(bytes));
    }

    public static SanitizedBlock open(ByteBuffer bytes) {
        return open(MemorySegment.ofBuffer(bytes));
    }

    public static SanitizedBlock open(byte[] bytes) {
        return open(MemorySegment.ofArray(bytes));
    }

    /** Encodes the columns that {@code columns} adds; each must have {@code rowCount} fields. */
    public static byte[] encode(int rowCount, RecordLayout layout, Consumer<ColumnTableWriter> columns) {
        try (FrameWriter output = new FrameWriter()) {
            int headerValue = switch (layout) {
                case RecordLayout.Delimited(char delimiter) -> delimiter + 1;
                case RecordLayout.JsonMembers _ -> JSON_HEADER_VALUE;
                case RecordLayout.Opaque _ -> 0;
            };
            output.writeIntegers(new int[] {MAGIC, VERSION, rowCount, headerValue}, 4);
            ColumnTableWriter table = new ColumnTableWriter(output, layout);
            columns.accept(table);
            table.finishTable();
            return output.takeBytes(0);
        }
    }

    /** Returns a view in which the columns are withheld as sensitive ones are. It shares the other decoded columns. */
    public SanitizedBlock withdrawColumns(List<Integer> columnIndexes) {
        return columnIndexes.isEmpty() ? this : new SanitizedBlock(this, columnIndexes);
    }

    /** Encodes this view by copying its columns' bytes. */
    public byte[] copyBytes() {
        return encode(
                rowCount,
                layout,
                columns -> IntStream.range(0, getColumnCount())
                        .mapToObj(this::getStoredColumn)
                        .forEach(columns::copyColumn));
    }

    /** The block's name: the first 128 bits of its SHA-256, in hex. */
    public static String computeId(byte[] bytes) {
        return computeId(List.of(ByteBuffer.wrap(bytes)));
    }

    /** As {@link #computeId(byte[])}, for a block in several parts, which it consumes. */
    public static String computeId(List<ByteBuffer> parts) {
        Hasher hasher = Hashing.sha256().newHasher();
        parts.forEach(hasher::putBytes);
        return toId(hasher.hash());
    }

    /** Returns the ID of the block whose SHA-256 is {@code digest}. */
    public static String toId(HashCode digest) {
        return digest.toString().substring(0, ID_HEX_DIGITS);
    }

    @Override
    public int getRowCount() {
        return rowCount;
    }

    @Override
    public int getColumnCount() {
        return table.getColumnCount();
    }

    @Override
    public RecordLayout getLayout() {
        return layout;
    }

    @Override
    public ColumnFacts getFacts(int columnIndex) {
        return getStoredColumn(columnIndex).getFacts();
    }

    @Override
    public int[] getWithheldRows(int columnIndex) {
        return getStoredColumn(columnIndex).getWithheldRows();
    }

    @Override
    public ColumnVector getColumn(int columnIndex) {
        return getStoredColumn(columnIndex).getVector();
    }

    public ColumnTable.Column getStoredColumn(int columnIndex) {
        if (columnIndex < withdrawnColumns.length
                && withdrawnColumns[columnIndex] instanceof ColumnTable.Column empty) {
            return empty;
        }
        ColumnTable.Column column = table.getColumn(columnIndex);
        check(column.getFieldCount() == rowCount, "a column has the wrong number of fields");
        return column;
    }
}
