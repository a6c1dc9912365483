package dev.cordon.ingest.label.record;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.ingest.policy.Domain;
import dev.cordon.ingest.table.FieldKinds;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Schema;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The domain of each column of a delimited file. Where the policy declares none, it is derived from a sample: the sampled
 * values, and their shapes if they have digits. A derived domain is closed if at least half of those values have digits, and
 * otherwise it excludes nothing. The sample holds labeled values, so it may decide that a file is refused, but never
 * which bytes of an accepted file leave.
 */
final class RecordDomains {
    private static final double MIN_CLOSED_SHARE = 0.5;
    private static final int MAX_UNUSUAL_RECORDS = 3;
    private static final Pattern MISSING_VALUE =
            Pattern.compile("#?n/?a|nan|null|none|\\\\n|unknown|missing|pending|tbd|[^\\p{L}\\p{N}]*+");

    /** How a field relates to its column's domain. */
    enum Fit {
        INSIDE,
        OUTSIDE,
        UNDECIDED
    }

    private final Schema schema;
    /** The keys are those of {@link #computeKey}. */
    private final SetMultimap<Object, Integer> columnsByKey = HashMultimap.create();

    private final int[] valueCounts;
    private final int[] structuredCounts;
    private final ColumnOrder order;
    /** The records without a number or a code. */
    private int wordRecordCount;

    private int recordCount;

    RecordDomains(Schema schema) {
        this.schema = schema;
        valueCounts = new int[schema.getColumnCount()];
        structuredCounts = new int[schema.getColumnCount()];
        order = new ColumnOrder(schema);
    }

    void addRecord(RecordParser record) {
        boolean hasStructuredField = false;
        for (int column = 0; column < valueCounts.length; column++) {
            if (!isMissing(schema, record, column)) {
                Object key = computeKey(record, column);
                columnsByKey.put(key, column);
                valueCounts[column]++;
                structuredCounts[column] += key instanceof Integer ? 1 : 0;
                hasStructuredField |= key instanceof Integer;
                order.addField(record, column);
            }
        }
        recordCount++;
        wordRecordCount += hasStructuredField ? 0 : 1;
    }

    ColumnOrder getOrder() {
        return order;
    }

    boolean isEmpty() {
        return recordCount == 0;
    }

    boolean hasStructuredRecords() {
        return wordRecordCount < recordCount;
    }

    /** Whether numbers or codes close a domain, and yet several records have none. */
    boolean hasUsualWordRecords() {
        return wordRecordCount > MAX_UNUSUAL_RECORDS && hasStructuredRecords();
    }

    boolean hasClosedDomain() {
        return IntStream.range(0, valueCounts.length).anyMatch(this::isClosed);
    }

    private boolean isClosed(int column) {
        return schema.getDomain(column) != null
                || (valueCounts[column] > 0 && structuredCounts[column] >= MIN_CLOSED_SHARE * valueCounts[column]);
    }

    Fit classifyField(RecordParser line, int column) {
        if (isMissing(schema, line, column)) {
            return Fit.UNDECIDED;
        }
        if (schema.getDomain(column) instanceof Domain domain) {
            return domain.containsValue(line.getFieldText(column).strip()) ? Fit.INSIDE : Fit.OUTSIDE;
        }
        Object key = computeKey(line, column);
        String text = line.getFieldText(column);
        if (columnsByKey.containsEntry(key, column)
                || (FieldKinds.isNumeric(text) && !FieldKinds.isShortNumber(text))) {
            return Fit.INSIDE;
        }
        return key instanceof String && isClosed(column) ? Fit.OUTSIDE : Fit.UNDECIDED;
    }

    /**
     * Whether a field of {@code record} is new to its column, but known in a column on the other side of the line between
     * those that are sensitive and those that may leave.
     */
    boolean hasMovedField(RecordParser record) {
        return IntStream.range(0, valueCounts.length)
                .filter(column -> valueCounts[column] > 0 && !isMissing(schema, record, column))
                .anyMatch(column -> {
                    var sources = columnsByKey.get(computeKey(record, column));
                    boolean isSensitive = schema.getColumn(column).isSensitive();
                    return !sources.contains(column)
                            && sources.stream()
                                    .anyMatch(source -> schema.getColumn(source).isSensitive() != isSensitive);
                });
    }

    static boolean isMissing(Schema schema, RecordParser record, int column) {
        return schema.isNullMarker(record, column)
                || MISSING_VALUE.matcher(readText(record, column)).matches();
    }

    /** The shape of a number or code, or else the text. */
    static Object computeKey(RecordParser record, int column) {
        String text = readText(record, column);
        int shape = ColumnShapes.computeShape(text);
        return ColumnShapes.isStructured(shape) ? (Object) shape : text;
    }

    private static String readText(RecordParser record, int column) {
        return record.getFieldText(column).strip().toLowerCase(Locale.ROOT);
    }
}
