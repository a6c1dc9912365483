package dev.cordon.format.typed;

import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;

/** Entries or fields by index, for readers that must not decode the others. Past the last one, all are null. */
public final class EntryList {
    private static final int MAX_SAFE_DIGITS = 18;
    private static final int DATE_LENGTH = "0000-00-00".length();
    private static final int TIMESTAMP_LENGTH = "0000-00-00T00:00:00".length();
    private static final long SECONDS_PER_DAY = 86_400;

    private byte[] bytes = {};
    private byte[] buffer = {};

    /** Entry {@code i} starts at {@code starts[i]}, and ends before the separator that precedes {@code starts[i + 1]}. */
    private int[] starts = new int[16];

    private int count;

    /** Makes {@code source[offset, offset + length)} the only entry, without a copy. */
    public void setEntry(byte[] source, int offset, int length) {
        bytes = source;
        starts[0] = offset;
        starts[1] = offset + length + 1;
        count = 1;
    }

    public void selectEntry(EntryList source, int index) {
        setEntry(source.bytes, source.starts[index], source.getLength(index));
    }

    /** Reads the fields of the line at {@code offset}, without a copy, and returns the offset after its line break. */
    public int parseLine(byte[] source, int offset, int limit) {
        bytes = source;
        starts[0] = offset;
        count = 0;
        boolean isQuoted = false;
        for (int position = offset; ; position++) {
            byte value = position < limit ? source[position] : (byte) '\n';
            if (value == '"') {
                isQuoted = !isQuoted;
            } else if (position == limit || (!isQuoted && (value == ',' || value == '\n'))) {
                if (++count == starts.length) {
                    starts = Arrays.copyOf(starts, 2 * count);
                }
                starts[count] = position + 1;
                if (value == '\n') {
                    return position + 1;
                }
            }
        }
    }

    /** Copies the entries of a repeated column's field, which is the only entry of {@code field}. */
    public void parseField(EntryList field) {
        int length = field.getLength(0);
        if (buffer.length < length) {
            buffer = new byte[2 * length];
        }
        int start = field.starts[0];
        if (length > 0 && field.bytes[start] == '"') {
            int end = start + length - 1;
            length = 0;
            for (int position = start + 1; position < end; position += field.bytes[position] == '"' ? 2 : 1) {
                buffer[length++] = field.bytes[position];
            }
        } else {
            System.arraycopy(field.bytes, start, buffer, 0, length);
        }
        parseLine(buffer, 0, length);
    }

    public int getCount() {
        return count;
    }

    public boolean isNull(int index) {
        return index >= count || getLength(index) == 0;
    }

    /** As the package's description defines it. The entry is not null. */
    public boolean isIrregular(int index) {
        int start = starts[index];
        return bytes[start] == '"' && !EntryCursor.needsQuotes(bytes, start + 1, start + getLength(index) - 1);
    }

    /** The entry without its quoting. It is not null. */
    public String getText(int index) {
        int start = starts[index];
        return bytes[start] == '"'
                ? new String(bytes, start + 1, getLength(index) - 2, StandardCharsets.UTF_8).replace("\"\"", "\"")
                : new String(bytes, start, getLength(index), StandardCharsets.UTF_8);
    }

    public long parseInteger(int index) {
        int start = starts[index];
        int length = getLength(index);
        if (length > MAX_SAFE_DIGITS) {
            return Long.parseLong(getText(index));
        }
        return bytes[start] == '-' ? -parseDigits(start + 1, length - 1) : parseDigits(start, length);
    }

    /** As {@link ValueType#parseLong}, but without a string for the usual values. */
    public long parseLong(int index, ValueType type) {
        int start = starts[index];
        int length = getLength(index);
        // A year outside 0 to 9999 starts with a sign.
        boolean hasPlainYear = bytes[start] >= '0';
        return switch (type.kind()) {
            case INTEGER -> parseInteger(index);
            case BOOLEAN -> bytes[start] == 't' ? 1 : 0;
            case DATE -> hasPlainYear ? parseDate(start) : type.parseLong(getText(index));
            case INSTANT, LOCAL_TIMESTAMP ->
                hasPlainYear && length >= TIMESTAMP_LENGTH
                        ? parseTimestamp(start, length - (type.kind() == ValueType.Kind.INSTANT ? 1 : 0), type.scale())
                        : type.parseLong(getText(index));
            default -> type.parseLong(getText(index));
        };
    }

    private long parseDate(int start) {
        return LocalDate.of(
                        (int) parseDigits(start, 4), (int) parseDigits(start + 5, 2), (int) parseDigits(start + 8, 2))
                .toEpochDay();
    }

    private long parseTimestamp(int start, int length, int scale) {
        int time = start + DATE_LENGTH + 1;
        long units = parseDate(start) * SECONDS_PER_DAY
                + parseDigits(time, 2) * 3600
                + parseDigits(time + 3, 2) * 60
                + parseDigits(time + 6, 2);
        for (int offset = TIMESTAMP_LENGTH + 1; offset <= TIMESTAMP_LENGTH + scale; offset++) {
            units = 10 * units + (offset < length ? bytes[start + offset] - '0' : 0);
        }
        return units;
    }

    private long parseDigits(int start, int length) {
        long value = 0;
        for (int position = start; position < start + length; position++) {
            value = 10 * value + bytes[position] - '0';
        }
        return value;
    }

    private int getLength(int index) {
        return starts[index + 1] - 1 - starts[index];
    }
}
