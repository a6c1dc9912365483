package dev.cordon.ingest.table;

import dev.cordon.ingest.policy.Policy;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The first bytes of a delimited file, which can be read under any delimiter.
 *
 * @param start the offset after the byte-order mark
 */
@SuppressWarnings("ArrayRecordComponent")
record FileHead(byte[] bytes, int start, Charset encoding) {
    /** The record at offsets {@code [start, end)}, under {@code delimiter}. */
    record Line(List<String> fields, char delimiter, int start, int end) {
        int getWidth() {
            return fields.size();
        }

        long countFilledFields() {
            return fields.stream().filter(field -> !field.isBlank()).count();
        }

        /** Whether a field after the first is blank. An index column often has no name. */
        boolean hasBlankField() {
            return fields.stream().skip(1).anyMatch(String::isBlank);
        }

        boolean isNumeric(int column) {
            return FieldKinds.isNumeric(fields.get(column));
        }

        boolean hasNumericField() {
            return fields.stream().anyMatch(FieldKinds::isNumeric);
        }

        List<String> listNames() {
            return fields.stream().map(Policy::normalizeName).toList();
        }
    }

    Line readLine(int offset, char delimiter) {
        RecordParser record = new DelimitedParser(bytes, offset, bytes.length, encoding, delimiter, 1);
        record.parseNextRecord();
        List<String> fields = IntStream.range(0, record.fieldCount)
                .mapToObj(record::getFieldText)
                .toList();
        return new Line(fields, delimiter, offset, record.recordEnd);
    }

    /** Leaves out blank lines, and a last record that the head may have cut short. */
    List<Line> readRecords(int offset, char delimiter, int maxCount) {
        List<Line> records = new ArrayList<>();
        while (offset < bytes.length && records.size() < maxCount) {
            Line line = readLine(offset, delimiter);
            offset = line.end();
            boolean mayBeCut = offset == TableReader.DEFAULT_BATCH_BYTES && !records.isEmpty();
            if (!mayBeCut && (line.getWidth() > 1 || line.countFilledFields() > 0)) {
                records.add(line);
            }
        }
        return records;
    }

    /** The offsets of the first {@code maxCount} physical lines. */
    List<Integer> listLineStarts(long maxCount) {
        List<Integer> starts = new ArrayList<>();
        LineParser lines = new LineParser(bytes, start, bytes.length, encoding);
        while (starts.size() < maxCount && lines.parseNextRecord()) {
            starts.add(lines.recordStart);
        }
        return starts;
    }

    /** As the policy's key {@code delimiter} spells it. */
    static String formatDelimiter(char delimiter) {
        return delimiter == '\t'
                ? "tab"
                : delimiter < ' ' ? "\"\\x%02X\"".formatted((int) delimiter) : "'" + delimiter + "'";
    }
}
