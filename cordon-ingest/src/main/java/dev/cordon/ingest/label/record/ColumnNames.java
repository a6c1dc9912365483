package dev.cordon.ingest.label.record;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.TokenBuffer;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.table.AsciiClasses;
import dev.cordon.ingest.table.FieldKinds;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Recognizes the file's column names in a later line. */
final class ColumnNames {
    private static final CharMatcher NAME_DECORATION = CharMatcher.anyOf("\uFEFF\" ");
    private static final Splitter ANY_DELIMITER = Splitter.on(CharMatcher.anyOf(",;|\t\u0001"));
    private static final int MAX_NAME_BYTES = 256;
    private static final int TRIGRAM_BITS = 15;

    private final Records records;
    private final Schema schema;
    private final EntrySet nameKeys = new EntrySet();
    /** The {@link #computeEnds} of the column names. */
    private final BitSet nameEnds = new BitSet();

    /** Has the {@link #getTrigramBit} of each name. */
    private final long[] nameTrigrams = new long[(1 << TRIGRAM_BITS) / Long.SIZE];

    private final NormalizedText text = new NormalizedText();

    ColumnNames(Records records) {
        this.records = records;
        schema = records.schema();
        for (int column = 0; column < schema.getColumnCount(); column++) {
            byte[] name = schema.getColumn(column).name().getBytes(UTF_8);
            nameEnds.set(computeEnds(name, 0, name.length));
            text.setValue(schema.getColumn(column).name());
            if (text.getTokenCount() > 0) {
                nameKeys.addEntry(text.computeKey() | Entries.VALUE);
                int bit = getTrigramBit((int) text.getWindow(0) & 0xFFFFFF);
                nameTrigrams[bit / Long.SIZE] |= 1L << bit;
            }
        }
    }

    /** Whether {@code line} is the file's header again. */
    boolean isRepeatedBy(RecordParser line) {
        return line.getFieldCount() == schema.getColumnCount()
                && IntStream.range(0, line.getFieldCount()).allMatch(column -> {
                    String name = normalizeName(line.getFieldText(column));
                    return schema.getColumn(column).name().equals(name)
                            || (column == schema.getLabelColumn() && column > 0 && name.isEmpty());
                });
    }

    /** For a line of another field count: whether it is a header, or ends with one that differs from the file's. */
    boolean areListedAtOtherWidth(RecordParser line) {
        List<String> fields = listFields(line);
        return listsColumns(fields.size() == 1 ? ANY_DELIMITER.splitToList(fields.getFirst()) : fields)
                || endsWithOtherHeader(line, fields);
    }

    /** The bytes, as ISO 8859-1, of a record that has no line terminator before a repetition of the file's header. */
    Optional<String> findRecordBeforeHeader(RecordParser record) {
        int last = schema.getColumnCount() - 1;
        if (record.getFieldCount() != 2 * last + 1
                || !IntStream.rangeClosed(1, last)
                        .allMatch(column -> schema.getColumn(column)
                                .name()
                                .equals(normalizeName(record.getFieldText(last + column))))) {
            return Optional.empty();
        }
        int end = record.getFieldStart(last) + record.getFieldLength(last);
        String line = new String(records.bytes(), record.getRecordStart(), end - record.getRecordStart(), ISO_8859_1);
        String name = Pattern.quote(
                new String(schema.getTable().getColumns(0).getName().getBytes(schema.getEncoding()), ISO_8859_1));
        Matcher header = Pattern.compile("(?i)(\\xEF\\xBB\\xBF)?(\"" + name + "\"|" + name + ")\\z")
                .matcher(line);
        return last > 0 && header.find() ? Optional.of(line.substring(0, header.start())) : Optional.empty();
    }

    /** A quick count of the fields that may be column names. */
    int countNames(RecordParser record) {
        int nameCount = 0;
        for (int field = 0; field < record.getFieldCount(); field++) {
            if (mayBeName(record.getFieldData(), record.getFieldStart(field), record.getFieldLength(field))) {
                text.setValue(record, field);
                nameCount += nameKeys.getFlags(text.computeKey()) != 0 ? 1 : 0;
            }
        }
        return nameCount;
    }

    private boolean mayBeName(byte[] data, int start, int length) {
        int trigram = TokenBuffer.peekTrigram(data, start, start + length);
        int bit = getTrigramBit(trigram);
        if (trigram >= 0 && (nameTrigrams[bit >> 6] & (1L << bit)) == 0) {
            return false;
        }
        int ends = computeEnds(data, start, length);
        return length > 0 && length <= MAX_NAME_BYTES && (ends == 0 || nameEnds.get(ends));
    }

    private static int getTrigramBit(int trigram) {
        return (trigram * 0x9E3779B1) >>> (Integer.SIZE - TRIGRAM_BITS);
    }

    /** Combines the first and the last letter or digit, ignoring case. Returns 0 unless both exist and are ASCII. */
    private static int computeEnds(byte[] data, int start, int length) {
        int first = start;
        int last = start + length - 1;
        while (first <= last && data[first] >= 0 && !AsciiClasses.isLetterOrDigit(data[first])) {
            first++;
        }
        while (first < last && data[last] >= 0 && !AsciiClasses.isLetterOrDigit(data[last])) {
            last--;
        }
        return first > last || data[first] < 0 || data[last] < 0 ? 0 : (data[first] | ' ') << 7 | data[last] | ' ';
    }

    static List<String> listFields(RecordParser record) {
        return IntStream.range(0, record.getFieldCount())
                .mapToObj(field -> normalizeName(record.getFieldText(field)))
                .toList();
    }

    private long countNamedColumns(List<String> fields) {
        return fields.stream()
                .mapToInt(schema::findSimilarColumn)
                .filter(column -> column >= 0)
                .distinct()
                .count();
    }

    /** For a line of another field count: whether a third of its fields are column names, and fewer than half as many numbers. */
    private boolean listsColumns(List<String> fields) {
        long namedCount = countNamedColumns(fields);
        long numberCount = fields.stream()
                .filter(field -> FieldKinds.isNumeric(field) && schema.findSimilarColumn(field) < 0)
                .count();
        boolean mayFollowRecord = fields.size() > schema.getColumnCount()
                && countNamedColumns(fields.subList(0, schema.getColumnCount())) == 0;
        return namedCount >= Math.max(2, fields.size() / 3) && 2 * numberCount < namedCount && !mayFollowRecord;
    }

    /** An export without a final line terminator joins its last record and the next header. */
    private boolean endsWithOtherHeader(RecordParser record, List<String> fields) {
        int columnCount = schema.getColumnCount();
        int surplus = fields.size() - columnCount;
        if (surplus < Math.max(1, columnCount / 2)) {
            return false;
        }
        boolean endsWithName = IntStream.range(0, columnCount)
                .mapToObj(column -> schema.getColumn(column).name())
                .anyMatch(name -> !name.isEmpty() && fields.get(columnCount - 1).endsWith(name));
        long namedCount = countNamedColumns(fields.subList(columnCount, fields.size())) + (endsWithName ? 1 : 0);
        return namedCount >= Math.max(2, (surplus + 2) / 3)
                && findRecordBeforeHeader(record).isEmpty();
    }

    /** The column that each field names, or -1. The label column holds names anyway. */
    int[] findNamedColumns(List<String> fields) {
        return IntStream.range(0, fields.size())
                .map(field -> field == schema.getLabelColumn() && schema.findColumn(fields.get(field)) != field
                        ? -1
                        : schema.findSimilarColumn(fields.get(field)))
                .toArray();
    }

    /** A repeated header may start with its export's byte-order mark. */
    static String normalizeName(String field) {
        return Policy.normalizeName(NAME_DECORATION.trimFrom(field));
    }
}
