package dev.cordon.loader.typed;

import dev.cordon.format.typed.EntryCursor;
import dev.cordon.format.typed.RecordType;
import dev.cordon.format.typed.ValueType;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.protocol.files.ColumnClass;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The table of a Parquet, ORC or Avro file. */
public final class TypedTableStream extends InputStream {
    /** Each spelled decimal has this many fraction digits. */
    private static final int MAX_DECIMAL_SCALE = 1_000;

    private final FileInput input;
    private final Policy.Format format;
    private final RecordDecoder decoder;
    private final RowEncoder encoder;
    private final TextBuffer line = new TextBuffer();
    private int lineOffset;
    private boolean hasEnded;

    private TypedTableStream(FileInput input, Policy policy) throws IOException {
        this.input = input;
        format = policy.format();
        decoder = switch (format) {
            case PARQUET -> new ParquetDecoder(input);
            case ORC -> new OrcDecoder(input);
            case AVRO -> new AvroDecoder(input);
            default -> throw new IllegalArgumentException("The format " + format + " is not typed");
        };
        encoder = new RowEncoder(decoder.getType(), column -> allowsHexadecimal(policy, column));
        decoder.bindEncoder(encoder);
        // Spark and Arrow write a part without records with no fields at all. No policy matches those.
        hasEnded = decoder.getType().getRoot().children().isEmpty();
        if (!hasEnded) {
            writePreamble(decoder.getType());
        } else if (decoder.decodeRecord()) {
            throw new UnsupportedRecordException("the file's records have no fields");
        }
    }

    /** Takes ownership of {@code input}, a file in the format of {@code policy}. */
    public static InputStream open(FileInput input, Policy policy) throws IOException {
        // Hive writes a file of no bytes for an empty bucket, in every format.
        if (input.getLength() == 0) {
            return new InputStream() {
                @Override
                public int read() {
                    return -1;
                }

                @Override
                public void close() throws IOException {
                    input.closeFile();
                }
            };
        }
        try {
            return new TypedTableStream(input, policy);
        } catch (IOException | RuntimeException | LinkageError e) {
            input.closeFile();
            throw translateFailure(input, policy.format(), e);
        }
    }

    /** Whether {@code policy} may refuse a file of {@code type} that was converted under another policy. */
    public static boolean mayRefuseValues(RecordType type, Policy policy) {
        return type.getColumns().stream()
                .anyMatch(column -> column.node().valueType() instanceof ValueType valueType
                        && valueType.kind() == ValueType.Kind.BYTES
                        && !allowsHexadecimal(policy, column));
    }

    private static boolean allowsHexadecimal(Policy policy, RecordType.Column column) {
        return policy.getNestedClass(column.paths()) == ColumnClass.COLUMN_CLASS_SENSITIVE;
    }

    static ValueType createDecimalType(int scale, int length) {
        if (scale < 0 || scale > MAX_DECIMAL_SCALE) {
            throw new UnsupportedRecordException("a decimal's scale is not from 0 to " + MAX_DECIMAL_SCALE);
        }
        return new ValueType(ValueType.Kind.DECIMAL, scale, length);
    }

    @Override
    public int read() throws IOException {
        return fillLine() ? line.bytes[lineOffset++] & 0xFF : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0 || !fillLine()) {
            return length == 0 ? 0 : -1;
        }
        int count = Math.min(length, line.length - lineOffset);
        System.arraycopy(line.bytes, lineOffset, target, offset, count);
        lineOffset += count;
        return count;
    }

    @Override
    public void close() throws IOException {
        try {
            decoder.close();
        } finally {
            input.closeFile();
        }
    }

    private void writePreamble(RecordType type) {
        byte[] title = (RecordType.TITLE_PREFIX + type.toJson() + "\n").getBytes(StandardCharsets.UTF_8);
        line.append(title, 0, title.length, false);
        List<RecordType.Column> columns = type.getColumns();
        for (int index = 0; index < columns.size(); index++) {
            byte[] name = columns.get(index).name().getBytes(StandardCharsets.UTF_8);
            line.append(name, 0, name.length, EntryCursor.needsQuotes(name, 0, name.length));
            line.append(index + 1 < columns.size() ? ',' : '\n');
        }
    }

    private boolean fillLine() throws IOException {
        if (lineOffset == line.length && !hasEnded) {
            lineOffset = 0;
            line.length = 0;
            try {
                hasEnded = !decoder.decodeRecord();
                if (!hasEnded) {
                    encoder.moveRow(line);
                }
            } catch (IOException | RuntimeException | LinkageError e) {
                throw translateFailure(input, format, e);
            }
        }
        return lineOffset < line.length;
    }

    /** A library's own message may quote a value. A codec that is not installed causes a {@link LinkageError}. */
    private static IOException translateFailure(FileInput input, Policy.Format format, Throwable failure)
            throws IOException {
        input.throwIfReadFailed();
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof UnsupportedRecordException) {
                return new InvalidInputException(String.valueOf(cause.getMessage()));
            }
        }
        return new InvalidInputException("the file is not " + format.getDisplayName() + ", is damaged, is encrypted or"
                + " has an unsupported codec (" + failure.getClass().getSimpleName() + ")");
    }
}
