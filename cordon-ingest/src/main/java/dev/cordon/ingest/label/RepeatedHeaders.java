package dev.cordon.ingest.label;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.table.FieldKinds;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.RecordParser.Status;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the headers within concatenated exports. After one that differs from the file's, the fields of sensitive
 * columns could be read as those of public ones.
 */
final class RepeatedHeaders {
    private static final CharMatcher NAME_DECORATION = CharMatcher.anyOf("\uFEFF\" ");
    private static final Splitter ANY_DELIMITER = Splitter.on(CharMatcher.anyOf(",;|\t\u0001"));
    private static final CharMatcher UPPER_CASE = CharMatcher.inRange('A', 'Z');
    private static final CharMatcher LOWER_CASE = CharMatcher.inRange('a', 'z');
    /** Excludes the column names of OData annotations, such as {@code owner@odata.bind}. */
    private static final Pattern MAIL_ADDRESS =
            Pattern.compile("(?i)[^\\s@]++@(?!odata\\.|microsoft\\.dynamics\\.)[\\w-]++(?:\\.[\\w-]++)++");

    private static final Pattern MISSING_VALUE =
            Pattern.compile("(?i)#?n/?a|nan|null|none|\\\\N|unknown|missing|pending|tbd|[-?.]++");

    private static final int MAX_NAME_BYTES = 256;
    private static final int SAMPLE_RECORDS = 2_000;
    private static final int MOVED_RECORDS = 3;
    private static final int MAX_RENAMED_HEADERS = 3;
    private static final int MAX_TITLE_LINES = 8;
    /** Bounds the time that {@link #isHeaderBetweenSamples} takes in one batch. */
    private static final int MAX_COMPARED_LINES = 256;

    enum Kind {
        NONE,
        SAME,
        DIFFERENT
    }

    private final Records records;
    private final Schema schema;
    private final EntrySet nameKeys = new EntrySet();
    /** The {@link #computeEnds} of the column names. */
    private final BitSet nameEnds = new BitSet();

    private final NormalizedText text = new NormalizedText();
    /** The previous record's offset if it has a number or a code, and otherwise -1. */
    private int structuredStart = -1;
    /** The offset of the last well-formed record with a number or a code, or -1. */
    private int referenceStart = -1;
    /** A ring buffer of the last values of {@link #referenceStart}, which has had {@code referenceCount} values. */
    private final int[] recentStarts = new int[RecordSample.MAX_RECORDS];

    private int referenceCount;
    private int comparedLineCount;
    /** Whether the file's header or the start of a broken record, which lines of words may continue, followed {@link #referenceStart}. */
    private boolean mayContinueEarlierLine;
    /** The distinct lines of a sample that have a column's name as a value, by that field's index and that column. */
    private @Nullable SetMultimap<List<Integer>, List<String>> linesByNamedField;

    /** Of the first {@code sampledCount} records, which end at {@code sampledEnd}. */
    private final SetMultimap<String, Integer> columnsByValue = HashMultimap.create();

    private int sampledCount;
    private int sampledEnd;
    /** The distinct sampled lines with no number, code or empty field, or -1 until they are counted. */
    private int unstructuredLineCount = -1;

    RepeatedHeaders(Records records) {
        this.records = records;
        schema = records.schema();
        for (int column = 0; column < schema.getColumnCount(); column++) {
            byte[] name = schema.getColumn(column).name().getBytes(UTF_8);
            nameEnds.set(computeEnds(name, 0, name.length));
            text.setValue(schema.getColumn(column).name());
            if (text.getTokenCount() > 0) {
                nameKeys.addEntry(text.computeKey() | Entries.VALUE);
            }
        }
    }

    /** Takes every record of the batch, in order. */
    Kind classifyRecord(RecordParser record, boolean mayBeWithinQuotes) {
        if (record.getStatus() == Status.BLANK || schema.getDelimiter() < 0 || schema.isParquet()) {
            return Kind.NONE;
        }
        int previousStart = structuredStart;
        boolean hasNumber = hasNumericField(record);
        int nameCount = countNames(record);
        Kind kind = Kind.NONE;
        if (nameCount >= (hasNumber ? Math.min(2, nameKeys.getSize()) : 1) || record.getStatus() == Status.MISALIGNED) {
            kind = compareNames(record);
        }
        if (kind == Kind.NONE
                && !hasNumber
                && record.getFieldCount() == schema.getColumnCount()
                && (isHeaderBetweenAdjacentRecords(previousStart, record)
                        || (!mayBeWithinQuotes && isHeaderBetweenSamples(record)))) {
            kind = Kind.DIFFERENT;
        }
        structuredStart = hasNumber || hasStructuredField(record) ? record.getRecordStart() : -1;
        if (kind == Kind.NONE && structuredStart >= 0 && record.getStatus() == Status.WELL_FORMED) {
            referenceStart = structuredStart;
            recentStarts[referenceCount++ % recentStarts.length] = referenceStart;
            mayContinueEarlierLine = false;
        }
        mayContinueEarlierLine |= kind == Kind.SAME
                || (record.getStatus() == Status.MISALIGNED
                        && record.getFieldCount() > 1
                        && ColumnShapes.isStructured(ColumnShapes.computeShape(record, 0)));
        return kind == Kind.DIFFERENT && schema.getPolicy().hasSingleHeader() ? Kind.NONE : kind;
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
    private int countNames(RecordParser record) {
        int nameCount = 0;
        for (int field = 0; field < record.getFieldCount(); field++) {
            int length = record.getFieldLength(field);
            int ends = computeEnds(record.getFieldData(), record.getFieldStart(field), length);
            if (length > 0 && length <= MAX_NAME_BYTES && (ends == 0 || nameEnds.get(ends))) {
                text.setValue(record, field);
                nameCount += nameKeys.getFlags(text.computeKey()) != 0 ? 1 : 0;
            }
        }
        return nameCount;
    }

    /** Combines the first and the last letter or digit, ignoring case. Returns 0 unless both exist and are ASCII. */
    private static int computeEnds(byte[] data, int start, int length) {
        int first = start;
        int last = start + length - 1;
        while (first <= last && data[first] >= 0 && !Character.isLetterOrDigit(data[first])) {
            first++;
        }
        while (first < last && data[last] >= 0 && !Character.isLetterOrDigit(data[last])) {
            last--;
        }
        return first > last || data[first] < 0 || data[last] < 0 ? 0 : (data[first] | ' ') << 7 | data[last] | ' ';
    }

    private static boolean hasNumericField(RecordParser record) {
        for (int field = 0; field < record.getFieldCount(); field++) {
            if (FieldKinds.isNumeric(
                    record.getFieldData(), record.getFieldStart(field), record.getFieldLength(field))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasStructuredField(RecordParser record) {
        for (int field = 0; field < record.getFieldCount(); field++) {
            if (ColumnShapes.isStructured(ColumnShapes.computeShape(record, field))) {
                return true;
            }
        }
        return false;
    }

    private static List<String> listNames(RecordParser record) {
        return IntStream.range(0, record.getFieldCount())
                .mapToObj(field -> normalizeName(record.getFieldText(field)))
                .toList();
    }

    private Kind compareNames(RecordParser record) {
        List<String> names = listNames(record);
        if (names.size() != schema.getColumnCount()) {
            List<String> fields = names.size() == 1 ? ANY_DELIMITER.splitToList(names.getFirst()) : names;
            return listsColumns(fields) || endsWithOtherHeader(record, names) ? Kind.DIFFERENT : Kind.NONE;
        }
        if (IntStream.range(0, names.size())
                .allMatch(column -> schema.getColumn(column).name().equals(names.get(column))
                        || (column == schema.getLabelColumn()
                                && column > 0
                                && names.get(column).isEmpty()))) {
            return Kind.SAME;
        }
        return isOtherHeader(record, names) ? Kind.DIFFERENT : Kind.NONE;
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

    /** For a line with a field for each column, of which some are column names. */
    private boolean isOtherHeader(RecordParser line, List<String> fields) {
        int[] columns = findNamedColumns(fields);
        int[] named = IntStream.range(0, columns.length)
                .filter(field -> columns[field] >= 0)
                .toArray();
        long namedCount =
                IntStream.of(named).map(field -> columns[field]).distinct().count();
        int[] shapes = readShapes(referenceStart >= 0 ? referenceStart : line.getRecordEnd());
        IntPredicate wasStructured = field -> field < shapes.length && ColumnShapes.isStructured(shapes[field]);
        IntPredicate keepsShape =
                field -> wasStructured.test(field) && shapes[field] == ColumnShapes.computeShape(line, field);
        int[] values = IntStream.range(0, columns.length)
                .filter(field ->
                        columns[field] < 0 && (keepsShape.test(field) || FieldKinds.isNumeric(fields.get(field))))
                .toArray();
        boolean replacesNumber = IntStream.of(named).anyMatch(wasStructured.and(keepsShape.negate()));
        if (namedCount < 2) {
            return replacesNumber
                    && values.length == 0
                    && columns.length > 1
                    && fields.stream().noneMatch(String::isEmpty)
                    && !schema.getPolicy().hasSingleHeader()
                    && !sharesValueWithRecord(line, fields);
        }
        // An ID or a date shows a record, but a year or the like may be a name.
        boolean hasId = IntStream.of(values)
                .anyMatch(field -> keepsShape.test(field) && !FieldKinds.isShortNumber(fields.get(field)));
        if (replacesNumber || hasId) {
            return replacesNumber && (!hasId || namedCount > 2L * values.length);
        }
        int[] misplaced =
                IntStream.of(named).filter(field -> columns[field] != field).toArray();
        if (IntStream.of(named).allMatch(field -> isUsualValue(field, columns[field]))) {
            return false;
        }
        // In a record, the column that a value names holds a value of its own.
        if (IntStream.of(misplaced).anyMatch(field -> columns[columns[field]] >= 0)
                || (misplaced.length > 0 && misplaced.length < named.length && namedCount > values.length)) {
            return true;
        }
        return values.length == 0
                && fields.stream().skip(1).noneMatch(String::isEmpty)
                && (namedCount >= columns.length / 3
                        || IntStream.range(0, columns.length).anyMatch(wasStructured));
    }

    /**
     * Whether one of the {@code fields} of {@code line} is the value of its column in a record without column names.
     * Later records count only if none precedes {@code line}: they may belong to another export.
     */
    private boolean sharesValueWithRecord(RecordParser line, List<String> fields) {
        RecordParser record = records.createParser();
        for (int count = 0; count < SAMPLE_RECORDS && record.parseNextRecord(); count++) {
            if (referenceStart >= 0 && record.getRecordStart() >= line.getRecordStart()) {
                break;
            }
            if (record.getStatus() == Status.WELL_FORMED && hasStructuredField(record) && countNames(record) == 0) {
                List<String> values = listNames(record);
                if (IntStream.range(0, Math.min(fields.size(), values.size()))
                        .anyMatch(field -> fields.get(field).equals(values.get(field)))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The column that each field names, or -1. The label column holds names anyway. */
    private int[] findNamedColumns(List<String> fields) {
        return IntStream.range(0, fields.size())
                .map(field -> field == schema.getLabelColumn() && schema.findColumn(fields.get(field)) != field
                        ? -1
                        : schema.findSimilarColumn(fields.get(field)))
                .toArray();
    }

    /** Whether different records of the batch have the name of {@code column} as their field {@code field}. */
    private boolean isUsualValue(int field, int column) {
        if (linesByNamedField == null) {
            linesByNamedField = HashMultimap.create();
            RecordParser record = records.createParser();
            for (int count = 0; count < SAMPLE_RECORDS && record.parseNextRecord(); count++) {
                if (record.getStatus() != Status.WELL_FORMED || countNames(record) == 0) {
                    continue;
                }
                List<String> fields = listNames(record);
                int[] columns = findNamedColumns(fields);
                for (int index = 0;
                        index < columns.length && IntStream.of(columns).anyMatch(other -> other < 0);
                        index++) {
                    if (columns[index] >= 0) {
                        linesByNamedField.put(List.of(index, columns[index]), fields);
                    }
                }
            }
        }
        return linesByNamedField.get(List.of(field, column)).size() >= 2;
    }

    /** Finds a header of other names by the records directly before and after {@code line}. */
    private boolean isHeaderBetweenAdjacentRecords(int previousStart, RecordParser line) {
        return previousStart >= 0
                && isRenamedHeader(
                        line, readShapes(previousStart), readShapes(line.getRecordEnd()), line.getRecordEnd());
    }

    /** As {@link #isHeaderBetweenAdjacentRecords}, if a title, total, rule, blank line or sparse record is adjacent. */
    private boolean isHeaderBetweenSamples(RecordParser line) {
        if (referenceCount == 0 || mayContinueEarlierLine || hasStructuredField(line) || !hasFewUnstructuredLines()) {
            return false;
        }
        List<String> fields = listNames(line);
        if (fields.lastIndexOf("") > 0
                || Set.copyOf(fields).size() < fields.size()
                || fields.stream().anyMatch(MISSING_VALUE.asMatchPredicate())
                || String.join("", fields).codePoints().noneMatch(Character::isLetter)
                || ++comparedLineCount > MAX_COMPARED_LINES) {
            return false;
        }
        RecordSample before = sampleEarlierRecords(line);
        RecordSample after = sampleLaterRecords(line);
        return before.hasEnoughRecords()
                && !after.isEmpty()
                && isRenamedHeader(
                        line, before.computeModalShapes(), after.computeModalShapes(), after.getFirstRecordStart());
    }

    private RecordSample sampleEarlierRecords(RecordParser line) {
        int start = referenceCount < recentStarts.length
                ? records.preambleBytes()
                : recentStarts[referenceCount % recentStarts.length];
        return new RecordSample(records, start, line.getRecordStart());
    }

    /** The sample ends at a repetition of the file's header, which starts another export. */
    private RecordSample sampleLaterRecords(RecordParser line) {
        int end = line.getRecordEnd();
        RecordParser later = schema.createParser(records.bytes(), end, records.length());
        for (int count = 0;
                count < RecordSample.MAX_LINES && later.parseNextRecord() && !isSameHeader(later);
                count++) {
            end = later.getRecordEnd();
        }
        return new RecordSample(records, line.getRecordEnd(), end);
    }

    private boolean isSameHeader(RecordParser line) {
        return line.getStatus() != Status.BLANK && countNames(line) > 0 && compareNames(line) == Kind.SAME;
    }

    /**
     * Whether {@code line} may belong to the title above a repetition of the file's header: no line between them is a
     * well-formed record with a number, a code or several values.
     */
    private boolean precedesSameHeader(RecordParser line) {
        RecordParser later = schema.createParser(records.bytes(), line.getRecordEnd(), records.length());
        for (int count = 0; count < MAX_TITLE_LINES && later.parseNextRecord(); count++) {
            if (isSameHeader(later)) {
                return true;
            }
            if (later.getStatus() == Status.WELL_FORMED
                    && (hasStructuredField(later) || countFilledFields(later) > 1)) {
                return false;
            }
        }
        return false;
    }

    /**
     * @param before the shapes of the columns before {@code line}
     * @param after their shapes after {@code line}
     * @param nextStart the offset of the next record
     */
    private boolean isRenamedHeader(RecordParser line, int[] before, int[] after, int nextStart) {
        return (separatesSwappedColumns(line, before, after)
                        || precedesMovedValues(line, nextStart)
                        || replacesNumbers(line, before, after))
                && !precedesSameHeader(line);
    }

    /** Whether, after {@code line}, a column that may leave has the shape that a sensitive one had. */
    private boolean separatesSwappedColumns(RecordParser line, int[] before, int[] after) {
        List<Integer> changed = IntStream.range(0, Math.min(before.length, after.length))
                .filter(column -> before[column] != after[column] && line.getFieldLength(column) > 0)
                .boxed()
                .toList();
        return changed.stream()
                .filter(column -> schema.getColumn(column).isSensitive() && ColumnShapes.isStructured(before[column]))
                .anyMatch(source -> changed.stream()
                        .anyMatch(
                                target -> !schema.getColumn(target).isSensitive() && after[target] == before[source]));
    }

    /**
     * As {@link #separatesSwappedColumns}, for columns of one shape: in each of the next records, a sensitive column has an
     * earlier value of a column that may leave, and that column has a new one.
     */
    private boolean precedesMovedValues(RecordParser line, int nextStart) {
        int columnCount = schema.getColumnCount();
        if (IntStream.range(1, columnCount).anyMatch(field -> line.getFieldLength(field) == 0)) {
            return false;
        }
        RecordParser earlier = schema.createParser(
                records.bytes(), Math.max(sampledEnd, records.preambleBytes()), line.getRecordStart());
        for (; sampledCount < SAMPLE_RECORDS && earlier.parseNextRecord(); sampledCount++) {
            sampledEnd = earlier.getRecordEnd();
            for (int field = 0; earlier.getStatus() == Status.WELL_FORMED && field < columnCount; field++) {
                columnsByValue.put(earlier.getFieldText(field), field);
            }
        }
        RecordParser later = schema.createParser(records.bytes(), nextStart, records.length());
        Set<List<Integer>> moves = Set.of();
        int recordCount = 0;
        while (recordCount < MOVED_RECORDS && later.parseNextRecord() && later.getStatus() == Status.WELL_FORMED) {
            moves = recordCount++ == 0 ? listMoves(later) : Sets.intersection(moves, listMoves(later));
            if (moves.isEmpty()) {
                return false;
            }
        }
        return recordCount >= 2;
    }

    /**
     * For a table in which a sensitive column and one that may leave both hold words or have one shape, so that
     * no shape shows their swap: whether {@code line} has only distinct new words, between records that have several
     * numbers or codes. One number or code suffices if the word counts of two such columns are swapped after {@code line}.
     */
    private boolean replacesNumbers(RecordParser line, int[] before, int[] after) {
        if (schema.getPolicy().hasSingleHeader() || hasStructuredField(line)) {
            return false;
        }
        List<String> fields = listNames(line);
        long structuredCount = Math.min(countStructuredShapes(before), countStructuredShapes(after));
        return !isContinuation(line)
                && structuredCount > 0
                && hasInterchangeableColumns(before, fields)
                && !fields.contains("")
                && Set.copyOf(fields).size() == fields.size()
                && fields.stream().noneMatch(MAIL_ADDRESS.asMatchPredicate())
                && !IntStream.range(0, before.length)
                        .filter(column -> ColumnShapes.isStructured(before[column]))
                        .allMatch(column -> MISSING_VALUE
                                        .matcher(line.getFieldText(column).strip())
                                        .matches()
                                || isCodeWithoutDigits(line.getFieldText(column), column))
                && (structuredCount > 1
                        || (hasFewUnstructuredLines()
                                && sampleEarlierRecords(line).areWordCountsSwappedIn(sampleLaterRecords(line))))
                && !sharesValueWithRecord(line, fields);
    }

    /** Whether the last non-blank line before {@code line} ends with a backslash. */
    private boolean isContinuation(RecordParser line) {
        int index = line.getRecordStart() - 1;
        while (index >= 0 && Character.isWhitespace(records.bytes()[index])) {
            index--;
        }
        return index >= 0 && records.bytes()[index] == '\\';
    }

    /** Whether a sensitive column and one that may leave have equal {@code shapes}, or both have no number or code. */
    private boolean hasInterchangeableColumns(int[] shapes, List<String> fields) {
        SetMultimap<Boolean, Integer> shapesBySensitivity = HashMultimap.create();
        for (int column = 0; column < shapes.length; column++) {
            if (ColumnShapes.isStructured(shapes[column])
                    && MISSING_VALUE.matcher(fields.get(column)).matches()) {
                continue;
            }
            shapesBySensitivity.put(
                    schema.getColumn(column).isSensitive(),
                    ColumnShapes.isStructured(shapes[column]) ? shapes[column] : 0);
        }
        return !Collections.disjoint(shapesBySensitivity.get(true), shapesBySensitivity.get(false));
    }

    /** Among many records without a number or code, one would resemble a header by chance. */
    private boolean hasFewUnstructuredLines() {
        if (unstructuredLineCount < 0) {
            Set<List<String>> lines = new HashSet<>();
            RecordParser record = records.createParser();
            for (int count = 0; count < SAMPLE_RECORDS && record.parseNextRecord(); count++) {
                if (record.getStatus() == Status.WELL_FORMED && !hasStructuredField(record)) {
                    lines.add(listNames(record));
                }
            }
            lines.removeIf(fields -> fields.lastIndexOf("") > 0);
            unstructuredLineCount = lines.size();
        }
        return unstructuredLineCount <= MAX_RENAMED_HEADERS;
    }

    /**
     * Whether {@code value} has only letters of one case, the sampled codes of {@code column} all have its length, and
     * another record has such letters there too.
     */
    private boolean isCodeWithoutDigits(String value, int column) {
        CharMatcher letters = UPPER_CASE.matchesAnyOf(value) ? UPPER_CASE : LOWER_CASE;
        boolean hasSimilarCode = false;
        RecordParser record = records.createParser();
        for (int count = 0; count < SAMPLE_RECORDS && record.parseNextRecord(); count++) {
            if (record.getStatus() != Status.WELL_FORMED || !hasStructuredField(record)) {
                continue;
            }
            String other = record.getFieldText(column);
            if (other.length() == value.length()) {
                hasSimilarCode |= letters.matchesAllOf(other);
            } else if (ColumnShapes.isStructured(ColumnShapes.computeShape(record, column))) {
                return false;
            }
        }
        return hasSimilarCode && letters.matchesAllOf(value);
    }

    /** The pairs of a column that may leave, and a sensitive one that has its value in {@code record}. */
    private Set<List<Integer>> listMoves(RecordParser record) {
        Set<List<Integer>> moves = new HashSet<>();
        for (int target = 0; target < schema.getColumnCount(); target++) {
            Set<Integer> sources = columnsByValue.get(record.getFieldText(target));
            if (!schema.getColumn(target).isSensitive()
                    || record.getFieldText(target).isBlank()
                    || FieldKinds.isNumeric(record.getFieldText(target))
                    || sources.contains(target)) {
                continue;
            }
            for (int source : sources) {
                if (!schema.getColumn(source).isSensitive()
                        && !columnsByValue.containsEntry(record.getFieldText(source), source)) {
                    moves.add(List.of(source, target));
                }
            }
        }
        return moves;
    }

    private static long countFilledFields(RecordParser record) {
        return listNames(record).stream().filter(field -> !field.isEmpty()).count();
    }

    private static long countStructuredShapes(int[] shapes) {
        return IntStream.of(shapes).filter(ColumnShapes::isStructured).count();
    }

    /** Empty unless a well-formed record starts at {@code offset}. */
    private int[] readShapes(int offset) {
        RecordParser record = schema.createParser(records.bytes(), offset, records.length());
        return record.parseNextRecord() && record.getStatus() == Status.WELL_FORMED
                ? ColumnShapes.computeShapes(record)
                : new int[0];
    }

    /** A repeated header may start with its export's byte-order mark. */
    private static String normalizeName(String field) {
        return Policy.normalizeName(NAME_DECORATION.trimFrom(field));
    }
}
