package dev.cordon.ingest.label.record;

import com.google.common.collect.Iterables;
import dev.cordon.ingest.label.record.RecordDomains.Fit;
import dev.cordon.ingest.table.FieldKinds;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.RecordParser.Status;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the headers within concatenated exports: a line that lists the column names, or that is outside the
 * {@link RecordDomains} of the records before it. After one that differs from the file's header, the fields of sensitive
 * columns could be read as those of public ones.
 */
public final class HeaderCheck {
    /** The records that are sampled from the start of the file, and again from the start of the batch. */
    private static final int SAMPLE_RECORDS = 1_000;

    private static final int LOOKAHEAD_LINES = 20;
    private static final int MOVED_RECORDS = 2;
    private static final int MAX_FOOTER_LINES = 3;

    enum Kind {
        NONE,
        SAME,
        DIFFERENT
    }

    private final ColumnNames names;
    private final Records records;
    private final Schema schema;
    private @Nullable RecordDomains domains;
    /** The offset up to which {@link #domains} has sampled this batch. */
    private int sampledEnd;

    private int sampledLineCount;
    /** Whether a broken record, which lines of words may continue, has followed the last record with a number. */
    private boolean mayContinueEarlierLine;

    HeaderCheck(Records records) {
        this.records = records;
        schema = records.schema();
        names = new ColumnNames(records);
        sampledEnd = records.preambleBytes();
    }

    /** Takes every record of the batch, in order. */
    Kind classifyRecord(RecordParser line, RecordFraming framing) {
        if (line.getStatus() == Status.BLANK || schema.getDelimiter() < 0 || schema.hasExactFraming()) {
            return Kind.NONE;
        }
        boolean hasNumber = hasNumericField(line);
        int nameCount = names.countNames(line);
        if (nameCount > 0 && names.isRepeatedBy(line)) {
            return Kind.SAME;
        }
        boolean isDifferent = !schema.getPolicy().hasSingleHeader()
                && (line.getFieldCount() != schema.getColumnCount()
                        ? names.areListedAtOtherWidth(line)
                        : (nameCount >= 2 && listsColumnNames(line))
                                || ((!hasNumber || (nameCount > 0 && !hasId(line)))
                                        && isOutsideDomains(
                                                line,
                                                nameCount > 0,
                                                mayContinueEarlierLine || framing.mayBeWithinQuotes())));
        if (framing.getDefect() == Exclusion.MALFORMED) {
            mayContinueEarlierLine |=
                    line.getFieldCount() > 1 && ColumnShapes.isStructured(ColumnShapes.computeShape(line, 0));
        } else if (framing.getDefect() == null && (hasNumber || hasStructuredField(line))) {
            mayContinueEarlierLine = false;
        }
        return isDifferent ? Kind.DIFFERENT : Kind.NONE;
    }

    /** As {@link ColumnNames#findRecordBeforeHeader}. */
    public Optional<String> findRecordBeforeHeader(RecordParser record) {
        return names.findRecordBeforeHeader(record);
    }

    /** Whether the column names in {@code line} outweigh its values. A year or the like may be a name. */
    private boolean listsColumnNames(RecordParser line) {
        List<String> fields = ColumnNames.listFields(line);
        RecordDomains sample = getDomains(line, true);
        int[] columns = names.findNamedColumns(fields);
        int[] named = IntStream.range(0, columns.length)
                .filter(field -> columns[field] >= 0)
                .toArray();
        long namedCount =
                IntStream.of(named).map(field -> columns[field]).distinct().count();
        List<String> values = IntStream.range(0, columns.length)
                .filter(field -> columns[field] < 0
                        && (FieldKinds.isNumeric(fields.get(field))
                                || (field > 0 && fields.get(field).isEmpty())
                                || (isStructured(line, field) && sample.classifyField(line, field) == Fit.INSIDE)))
                .mapToObj(fields::get)
                .toList();
        long idCount = values.stream()
                .filter(value -> !value.isEmpty() && !FieldKinds.isShortNumber(value))
                .count();
        if (namedCount < 2) {
            return false;
        }
        if (IntStream.of(named).anyMatch(field -> sample.classifyField(line, field) == Fit.OUTSIDE)) {
            return namedCount > 2 * idCount;
        }
        if (idCount > 0 || IntStream.of(named).allMatch(field -> isUsualValue(line, field, sample))) {
            return false;
        }
        // In a record, the column that a value names holds a value of its own.
        long movedCount =
                IntStream.of(named).filter(field -> columns[field] != field).count();
        return IntStream.of(named).anyMatch(field -> columns[field] != field && columns[columns[field]] >= 0)
                || (movedCount > 0 && movedCount < named.length && namedCount > values.size())
                || (values.isEmpty() && (namedCount >= columns.length / 3 || sample.hasClosedDomain()));
    }

    /** Whether an earlier record, or a different one of the next, has the same text in that field. */
    private boolean isUsualValue(RecordParser line, int field, RecordDomains sample) {
        List<String> fields = ColumnNames.listFields(line);
        return sample.classifyField(line, field) == Fit.INSIDE
                || findLaterLine(
                                line,
                                later -> !names.isRepeatedBy(later)
                                        && later.getFieldText(field).equals(line.getFieldText(field))
                                        && !ColumnNames.listFields(later).equals(fields))
                        != null;
    }

    /**
     * Whether {@code line} has a distinct word for each column, and is outside a domain and inside none. Or else whether
     * half of its fields are words, none is an ID, and the next records have moved fields. In either case it is a record
     * if they keep the {@link ColumnOrder}. A batch without its context has too little evidence to be refused on doubt.
     */
    private boolean isOutsideDomains(RecordParser line, boolean hasName, boolean mayBeFragment) {
        // After an empty export, only the later records can show that the line is none of them.
        boolean isFirstRecord = getDomains(line, false).isEmpty() && dependsOnColumnOrder();
        RecordDomains sample = getDomains(line, hasName || isFirstRecord);
        if (!hasName && !sample.hasClosedDomain() && !hasStructuredField(line)) {
            return false;
        }
        List<Fit> fits = IntStream.range(0, line.getFieldCount())
                .mapToObj(column -> sample.classifyField(line, column))
                .toList();
        if (IntStream.range(0, fits.size())
                .anyMatch(column -> fits.get(column) == Fit.INSIDE
                        && isStructured(line, column)
                        && !(hasName && FieldKinds.isShortNumber(line.getFieldText(column))))) {
            return false;
        }
        List<String> fields = ColumnNames.listFields(line);
        long filledCount = fields.stream()
                .filter(field -> field.codePoints().anyMatch(Character::isLetter))
                .distinct()
                .count();
        boolean namesEachColumn = filledCount == fields.size()
                && filledCount > 1
                && IntStream.range(0, fields.size())
                        .allMatch(field -> !isStructured(line, field) || FieldKinds.isPropertyName(fields.get(field)));
        boolean isOutside =
                namesEachColumn && !mayBeFragment && fits.contains(Fit.OUTSIDE) && !fits.contains(Fit.INSIDE);
        if (2 * filledCount < fields.size()) {
            return false;
        }
        if (isFirstRecord && isOutside && records.context() != null) {
            return !isTitle(line);
        }
        Iterable<RecordParser> later = listLaterLines(
                line,
                next -> !sample.hasStructuredRecords() || sample.hasUsualWordRecords() || hasStructuredField(next));
        boolean isHeader = switch (sample.getOrder().compareRecords(listLaterLines(line, _ -> true))) {
            case KEPT -> false;
            case CHANGED -> isOutside || hasMovedFields(later, sample);
            case UNDECIDED ->
                (isOutside && records.context() != null && !endsFile(line, later)) || hasMovedFields(later, sample);
        };
        return isHeader && !isTitle(line);
    }

    /** Whether records with their fields in another order could let a withheld one leave. */
    private boolean dependsOnColumnOrder() {
        return IntStream.range(1, schema.getColumnCount())
                .anyMatch(index -> schema.getColumn(index).columnClass()
                        != schema.getColumn(0).columnClass());
    }

    private static boolean hasMovedFields(Iterable<RecordParser> later, RecordDomains sample) {
        return !Iterables.isEmpty(later) && Iterables.all(Iterables.limit(later, MOVED_RECORDS), sample::hasMovedField);
    }

    /** The next lines of the export that satisfy {@code condition}, which are parsed on demand. */
    private Iterable<RecordParser> listLaterLines(RecordParser line, Predicate<RecordParser> condition) {
        Predicate<RecordParser> isSelected = condition.or(names::isRepeatedBy);
        return () -> Stream.iterate(
                        findLaterLine(line, isSelected),
                        later -> later != null && !names.isRepeatedBy(later),
                        later -> findLaterLine(later, isSelected))
                .limit(LOOKAHEAD_LINES)
                .iterator();
    }

    /** Whether {@code line} is a last record or a footer: the file ends soon, and no record is left to be misread. */
    private boolean endsFile(RecordParser line, Iterable<RecordParser> laterRecords) {
        RecordParser later = schema.createParser(records.bytes(), line.getRecordEnd(), records.getLookaheadEnd());
        int lineCount = 0;
        while (lineCount <= MAX_FOOTER_LINES && later.parseNextRecord()) {
            lineCount++;
        }
        return lineCount <= MAX_FOOTER_LINES && Iterables.isEmpty(laterRecords);
    }

    /** Whether the file's header is repeated before the next line that could be a record. */
    private boolean isTitle(RecordParser line) {
        RecordParser next = findLaterLine(
                line,
                later -> hasStructuredField(later)
                        || ColumnNames.listFields(later).stream()
                                        .filter(field -> !field.isEmpty())
                                        .count()
                                > 1);
        return next != null && names.isRepeatedBy(next);
    }

    /** The first of the next well-formed lines that satisfies {@code condition}, or null. */
    private @Nullable RecordParser findLaterLine(RecordParser line, Predicate<RecordParser> condition) {
        RecordParser later = schema.createParser(records.bytes(), line.getRecordEnd(), records.getLookaheadEnd());
        for (int count = 0; count < LOOKAHEAD_LINES && later.parseNextRecord(); count++) {
            if (later.getStatus() == Status.WELL_FORMED && condition.test(later)) {
                return later;
            }
        }
        return null;
    }

    /** @param mayUseLaterRecords whether they stand in if the records before {@code line} give no closed domain */
    private RecordDomains getDomains(RecordParser line, boolean mayUseLaterRecords) {
        if (domains == null) {
            domains = new RecordDomains(schema);
            if (records.context() != null && records.context().firstBatch() instanceof Records first) {
                sampleRecords(first.createParser(), SAMPLE_RECORDS, domains);
            }
        }
        if (sampledLineCount < SAMPLE_RECORDS) {
            RecordParser earlier = schema.createParser(records.bytes(), sampledEnd, line.getRecordStart());
            sampledLineCount += sampleRecords(earlier, SAMPLE_RECORDS - sampledLineCount, domains);
            sampledEnd = line.getRecordStart();
        }
        if (domains.hasClosedDomain() || !mayUseLaterRecords) {
            return domains;
        }
        RecordDomains later = new RecordDomains(schema);
        sampleRecords(
                schema.createParser(records.bytes(), line.getRecordEnd(), records.getLookaheadEnd()),
                LOOKAHEAD_LINES,
                later);
        return later.hasClosedDomain() ? later : domains;
    }

    /** Returns the number of lines that it has read. */
    private int sampleRecords(RecordParser record, int maxLineCount, RecordDomains sample) {
        int lineCount = 0;
        for (; lineCount < maxLineCount && record.parseNextRecord(); lineCount++) {
            if (record.getStatus() == Status.WELL_FORMED && !names.isRepeatedBy(record)) {
                sample.addRecord(record);
            }
        }
        return lineCount;
    }

    /** A year does not count, since it also names the columns of a pivot table. */
    private static boolean hasNumericField(RecordParser record) {
        for (int field = 0; field < record.getFieldCount(); field++) {
            if (FieldKinds.isNumeric(record.getFieldData(), record.getFieldStart(field), record.getFieldLength(field))
                    && !FieldKinds.isYear(
                            record.getFieldData(), record.getFieldStart(field), record.getFieldLength(field))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasId(RecordParser record) {
        return IntStream.range(0, record.getFieldCount())
                .mapToObj(field -> ColumnNames.normalizeName(record.getFieldText(field)))
                .anyMatch(field -> FieldKinds.isNumeric(field) && !FieldKinds.isShortNumber(field));
    }

    private static boolean hasStructuredField(RecordParser record) {
        return IntStream.range(0, record.getFieldCount()).anyMatch(field -> isStructured(record, field));
    }

    private static boolean isStructured(RecordParser record, int field) {
        return ColumnShapes.isStructured(ColumnShapes.computeShape(record, field));
    }
}
