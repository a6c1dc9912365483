package dev.cordon.ingest.label;

import com.google.common.primitives.Ints;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.ValueMatcher;
import dev.cordon.ingest.label.dictionary.WithholdingReason;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.record.Exclusion;
import dev.cordon.ingest.label.record.LabelReader;
import dev.cordon.ingest.label.record.LabeledValue;
import dev.cordon.ingest.label.text.Folding;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.Subject;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.ingest.MatchedWords;
import dev.cordon.protocol.ingest.RecordLabels;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides which fields and records are withheld. */
public final class Labeler {
    /** A row's fixed weight. It gives blocks of short rows fewer bytes, and bounds their row count. */
    private static final int ROW_WEIGHT = 128;
    /** Stands for a withheld text, whose true length must not move a block boundary. */
    private static final int WITHHELD_TEXT_WEIGHT = 256;
    /** A row's least weight for each sensitive column, so that a block of mostly sensitive columns fits one blob. */
    private static final int SENSITIVE_FIELD_WEIGHT = 40;

    private static final int HASHED_FIELD_BYTES = 32;
    private static final int MAX_REPORTED_MATCHES = 200;

    private final Schema schema;
    private final ValueMatcher matcher;
    private final RecordParser record;
    private final LabelReader labels;
    private final RareShapes rareShapes;
    private final List<PatternSearch> patterns;
    private final NormalizedText text = new NormalizedText();
    private final LabeledValue value;
    private final OwnValues ownValues = new OwnValues();
    private final CleanFields cleanFields;
    private final Map<Match, Integer> fieldCountsByMatch = new HashMap<>();
    private final int[] withheldFields;
    private final boolean[] isWithheld;
    private final int[] fieldKinds;
    private final @Nullable WithholdingReason[] reasons;
    private final int minimumWeight;
    private final long[] keptPositions;
    private final RecordLabels.Builder result = RecordLabels.newBuilder();
    private Subject subject = Subject.NONE;

    private record Match(int columnIndex, String words) {}

    private Labeler(Records records, Dictionary dictionary, long[] keptPositions, SearchCache cache) {
        this.keptPositions = keptPositions;
        schema = records.schema();
        cache.selectContext(schema, dictionary);
        cleanFields = cache.cleanFields;
        matcher = new ValueMatcher(dictionary, cache.absentPrefixes);
        labels = new LabelReader(records);
        record = labels.record;
        value = new LabeledValue(schema, text);
        rareShapes = new RareShapes(schema.getColumnCount());
        patterns =
                schema.getPolicy().patterns().stream().map(PatternSearch::new).toList();
        withheldFields = new int[schema.getColumnCount()];
        reasons = new WithholdingReason[schema.getColumnCount()];
        isWithheld = new boolean[schema.getColumnCount()];
        fieldKinds = IntStream.range(0, schema.getColumnCount())
                .map(index -> CleanFields.getKind(schema.getColumn(index).isPublic(), false))
                .toArray();
        minimumWeight = IntStream.range(0, schema.getColumnCount())
                .mapToObj(schema::getColumn)
                .mapToInt(column -> column.isSensitive() ? SENSITIVE_FIELD_WEIGHT : 0)
                .sum();
    }

    /** @throws InvalidInputException when a record shows that the file cannot be labeled */
    public static RecordLabels labelRecords(Records records, Dictionary dictionary) throws InvalidInputException {
        return labelRecords(records, dictionary, new long[0], new SearchCache());
    }

    /** Also withholds the {@link KeptFields#listPositions keptPositions}. */
    public static RecordLabels labelRecords(
            Records records, Dictionary dictionary, long[] keptPositions, SearchCache cache)
            throws InvalidInputException {
        Labeler labeler = new Labeler(records, dictionary, keptPositions, cache);
        int preambleBytes = records.skipPreamble(records.createParser());
        if (preambleBytes > 0) {
            labeler.addExcludedRecord(preambleBytes, Exclusion.HEADER);
        }
        while (labeler.labels.readNextRecord()) {
            if (labeler.labels.getProblem() instanceof String problem) {
                throw new InvalidInputException(problem);
            }
            if (labeler.record.getStatus() == RecordParser.Status.WELL_FORMED) {
                labeler.rareShapes.addRecord(labeler.record);
            }
            if (labeler.record.getRecordStart() >= preambleBytes) {
                labeler.labelRecord();
            }
        }
        labeler.excludeRareRecords();
        labeler.fieldCountsByMatch.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_REPORTED_MATCHES)
                .forEach(entry -> labeler.result.addMatches(MatchedWords.newBuilder()
                        .setColumnIndex(entry.getKey().columnIndex())
                        .setWords(entry.getKey().words())
                        .setFieldCount(entry.getValue())));
        return labeler.result.build();
    }

    /** Records in the file's table what {@code labels} say about its framing, and about values at which a reader fails. */
    public static void recordFraming(RecordLabels labels, Table.Builder table) {
        if (labels.getWeightsList().contains(-Exclusion.UNCLOSED_QUOTE.ordinal())) {
            table.setHasUnclosedQuote(true);
        }
        if (labels.getHasEmptyDecimal()) {
            table.setHasEmptyDecimal(true);
        }
        if (labels.getHasKeptFields()) {
            table.setHasKeptFields(true);
        }
    }

    private void labelRecord() {
        int length = record.getRecordEnd() - record.getRecordStart();
        if (schema.hasEmptyDecimal(record)) {
            result.setHasEmptyDecimal(true);
        }
        Exclusion exclusion = labels.getExclusion();
        if (exclusion != null || !record.isStorable()) {
            addExcludedRecord(length, exclusion != null ? exclusion : Exclusion.IRREGULAR_JSON);
            return;
        }
        cleanFields.prefetchFields(record, fieldKinds);
        collectOwnValues();
        findReasons();
        int withheldCount = 0;
        int weight = ROW_WEIGHT + schema.getColumnCount();
        long hash = 0;
        for (int index = 0; index < schema.getColumnCount(); index++) {
            Schema.Column column = schema.getColumn(index);
            WithholdingReason reason = reasons[index];
            if (reason == null && !record.isFieldStorable(index)) {
                addExcludedRecord(length, Exclusion.IRREGULAR_JSON);
                return;
            } else if (reason == null) {
                weight += record.getFieldWeight(index);
                hash = hashField(hash, index);
                continue;
            }
            rareShapes.addWithheldField(result.getLengthsCount(), index);
            if (!column.isSensitive()) {
                withheldFields[withheldCount++] = reason.encodeField(index);
                weight += column.isPublic() ? 0 : WITHHELD_TEXT_WEIGHT;
            }
        }
        if (record.isTotalRow(index -> isWithheld[index])) {
            addExcludedRecord(length, Exclusion.TOTAL);
            return;
        }
        if (isKept(KeptFields.WHOLE_RECORD)) {
            addExcludedRecord(length, Exclusion.EARLIER_VERSION);
            return;
        }
        result.addLengths(length).addWeights(Math.max(weight, minimumWeight)).addHashes((int) Entries.mix(hash));
        result.addWithheldCounts(withheldCount);
        for (int index = 0; index < withheldCount; index++) {
            result.addWithheldFields(withheldFields[index]);
        }
    }

    /** Goes from the last column, since a structure's reason follows from those of the values below it. */
    private void findReasons() {
        int nextVisibleIndex = Integer.MAX_VALUE;
        for (int index = schema.getColumnCount() - 1; index >= 0; index--) {
            WithholdingReason reason;
            if (labels.fields.isLabeled(index)) {
                reason = WithholdingReason.LABEL;
            } else if (schema.isStructure(index)) {
                int nestedEnd = schema.getNestedEnd(index);
                reason = nextVisibleIndex < nestedEnd ? null : reasons[nestedEnd - 1];
            } else {
                reason = findReasonInEntries(index);
            }
            // The word "Total" is outside a domain of numbers, but must still exclude its row.
            isWithheld[index] = reason != null;
            reasons[index] =
                    reason == null && schema.isOutsideDomain(record, index) ? WithholdingReason.OUTSIDE_DOMAIN : reason;
            if (reasons[index] == null && isKept(index)) {
                reasons[index] = WithholdingReason.EARLIER_VERSION;
                isWithheld[index] = true;
            }
            nextVisibleIndex = reasons[index] == null ? index : nextVisibleIndex;
        }
    }

    private boolean isKept(int column) {
        boolean isKept = keptPositions.length > 0
                && Arrays.binarySearch(keptPositions, KeptFields.encodePosition(record, column)) >= 0;
        if (isKept) {
            result.setHasKeptFields(true);
        }
        return isKept;
    }

    /** A field below a list is searched whole, for a value that spans entries, and then by entry. */
    private @Nullable WithholdingReason findReasonInEntries(int index) {
        WithholdingReason reason = findReason(record, index, index);
        if (reason == null && record.parseEntries(index) instanceof RecordParser entries) {
            for (int entry = 0; reason == null && entry < entries.getFieldCount(); entry++) {
                reason = findReason(entries, entry, index);
            }
        }
        return reason;
    }

    private void excludeRareRecords() {
        BitSet rareRecords = rareShapes.findRareRecords(column -> countMatch(column, "(rare quoting)"));
        if (rareRecords.isEmpty()) {
            return;
        }
        int[] fields = Ints.toArray(result.getWithheldFieldsList());
        result.clearWithheldFields();
        for (int index = 0, start = 0, offset = 0;
                index < result.getLengthsCount();
                offset += result.getLengths(index++)) {
            int end = start + result.getWithheldCounts(index);
            if (rareRecords.get(index)) {
                for (int field : Arrays.copyOfRange(fields, start, end)) {
                    result.addRareFieldsBuilder()
                            .setRecordStart(offset)
                            .setRecordLength(result.getLengths(index))
                            .setWithheldField(field);
                }
                result.setWeights(index, -Exclusion.UNUSUAL_SHAPE.ordinal())
                        .setHashes(index, 0)
                        .setWithheldCounts(index, 0);
            } else {
                Arrays.stream(fields, start, end).forEach(result::addWithheldFields);
            }
            start = end;
        }
    }

    private void addExcludedRecord(int length, Exclusion exclusion) {
        result.addLengths(length).addWeights(-exclusion.ordinal()).addHashes(0).addWithheldCounts(0);
    }

    private void collectOwnValues() {
        subject = labels.readSubject(record, text);
        ownValues.clear();
        for (int field = 0; field < record.getFieldCount(); field++) {
            if (labels.fields.holdsLabeledValue(field)) {
                int column = field < schema.getColumnCount() ? field : record.findParentColumn(field);
                boolean isSubject = column >= 0 && column == schema.getSubjectColumn();
                value.setValue(record, field);
                while (value.readNextSpelling()) {
                    ownValues.addValue(text, value.getOrigin(), isSubject);
                    if (column >= 0 && schema.getColumn(column).matchWords()) {
                        OwnValues.listWords(text, (first, end) -> ownValues.addWord(text, first, end));
                    }
                }
            }
        }
    }

    private @Nullable WithholdingReason findReason(RecordParser fields, int index, int columnIndex) {
        Schema.Column column = schema.getColumn(columnIndex);
        int kind = CleanFields.getKind(column.isPublic(), !fields.equals(record));
        if (!CleanFields.isCacheable(fields, index)
                || !cleanFields.selectField(fields, index, kind)
                || (cleanFields.getCondition() instanceof CleanFields.Condition condition
                        && ((condition.columnIndex() >= 0 && condition.columnIndex() != columnIndex)
                                || matcher.hasOwnValue(subject, condition.ownKeys())))) {
            return searchField(fields, index, columnIndex, kind);
        }
        return ownValues.mayOccurIn(cleanFields.getSignature(), column.isPublic())
                ? searchOwnValues(fields, index, column)
                : null;
    }

    private @Nullable WithholdingReason searchOwnValues(RecordParser fields, int index, Schema.Column column) {
        boolean hasOtherSpellings = OwnValues.hasSeveralSpellings(cleanFields.getSignature());
        text.setText(fields, index);
        do {
            if (ownValues.occursIn(text, column.isPublic())) {
                return WithholdingReason.OWN_RECORD;
            }
        } while (hasOtherSpellings && text.decodeEscapes());
        return null;
    }

    private @Nullable WithholdingReason searchField(RecordParser fields, int index, int columnIndex, int kind) {
        Schema.Column column = schema.getColumn(columnIndex);
        ValueMatcher.Scope scope = column.isPublic() || schema.isNullMarker(fields, index)
                ? ValueMatcher.Scope.PUBLIC
                : ValueMatcher.Scope.SCAN;
        text.setText(fields, index);
        long signature = 0;
        boolean isCacheable = CleanFields.isCacheable(fields, index);
        matcher.clearOwnKeys();
        do {
            if (ownValues.occursIn(text, column.isPublic())) {
                return WithholdingReason.OWN_RECORD;
            }
            WithholdingReason reason = matcher.findReason(text, scope, subject, column.key());
            if (reason == WithholdingReason.DICTIONARY) {
                countMatch(columnIndex, "'" + matcher.formatMatch() + "'");
            }
            if (reason != null) {
                return reason;
            }
            if (!column.isPublic() && !patterns.isEmpty() && matchesPattern(fields, index)) {
                return WithholdingReason.PATTERN;
            }
            if (isCacheable) {
                signature = OwnValues.addToSignature(signature, text);
            }
        } while (text.decodeEscapes());
        if (text.isUndecodable()) {
            return WithholdingReason.UNDECODABLE;
        }
        if (isCacheable) {
            long[] ownKeys = matcher.copyOwnKeys();
            CleanFields.Condition condition = ownKeys.length > 0 || matcher.dependsOnColumn()
                    ? new CleanFields.Condition(matcher.dependsOnColumn() ? columnIndex : -1, ownKeys)
                    : null;
            cleanFields.addField(fields, index, kind, signature, condition);
        }
        return null;
    }

    private void countMatch(int columnIndex, String words) {
        fieldCountsByMatch.merge(new Match(columnIndex, words), 1, Integer::sum);
    }

    private boolean matchesPattern(RecordParser fields, int index) {
        String spelling = text.isDecoded() ? text.getSpelling() : fields.getFieldText(index);
        return matchesPattern(spelling, text.isAscii())
                || (!text.isAscii()
                        && Folding.foldUnicode(spelling) instanceof String folded
                        && !folded.equals(spelling)
                        && matchesPattern(folded, false));
    }

    private boolean matchesPattern(String spelling, boolean isAscii) {
        for (PatternSearch pattern : patterns) {
            if (pattern.occursIn(spelling, isAscii)) {
                return true;
            }
        }
        return false;
    }

    private long hashField(long previous, int index) {
        byte[] data = record.getFieldData();
        int start = record.getFieldStart(index);
        int end = start + Math.min(HASHED_FIELD_BYTES, record.getFieldLength(index));
        long hash = previous + record.getFieldLength(index);
        for (int position = start; position < end; position++) {
            hash = hash * 257 + data[position];
        }
        return hash;
    }
}
