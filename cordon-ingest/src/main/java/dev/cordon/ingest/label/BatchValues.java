package dev.cordon.ingest.label;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.dictionary.ValueMatcher;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.record.ColumnShapes;
import dev.cordon.ingest.label.record.Exclusion;
import dev.cordon.ingest.label.record.Fragments;
import dev.cordon.ingest.label.record.Fragments.Fragment;
import dev.cordon.ingest.label.record.JoinedRecords;
import dev.cordon.ingest.label.record.LabelReader;
import dev.cordon.ingest.label.record.LabeledValue;
import dev.cordon.ingest.label.text.CutText;
import dev.cordon.ingest.label.text.Identifiers;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.label.text.Pieces;
import dev.cordon.ingest.label.text.Reading;
import dev.cordon.ingest.label.text.Subject;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.table.FieldKinds;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.RecordParser.Status;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the dictionary entries of one batch's labeled values. */
final class BatchValues {
    /** A shorter piece of a malformed record, such as the start of Andrew, is too often a common word. */
    private static final int MIN_UNCERTAIN_LENGTH = 4;

    private static final int MAX_SUBJECTS = 16;
    private static final int MAX_TRIED_QUOTES = 16;

    final EntrySet entries = new EntrySet();
    final EntrySet candidateKeys = new EntrySet();
    /** Pairs of a candidate's key and one of its entries. */
    final LongStream.Builder candidates = LongStream.builder();

    /** As {@link #candidates}, with the entries that count in scan fields only. */
    final LongStream.Builder scanCandidates = LongStream.builder();

    ValueCollector.@Nullable Problem problem;

    private final Records records;
    private final Schema schema;
    private final LabelReader labels;
    private final NormalizedText text = new NormalizedText();
    private final LongConsumer entryConsumer = entries::addEntry;
    private final LabeledValue value;
    private final PropertyNames propertyNames = new PropertyNames();
    private final FrequentWords frequentWords = new FrequentWords();
    private final NameEntries names = new NameEntries();
    private @Nullable StockPhrases stockPhrases;
    private boolean hasNullWord;

    BatchValues(Records records) {
        this.records = records;
        schema = records.schema();
        labels = new LabelReader(records);
        value = new LabeledValue(schema, text);
        while (labels.readNextRecord()) {
            if (problem == null && labels.getProblem() instanceof String message) {
                problem = new ValueCollector.Problem(labels.record.getRecordStart(), message);
            }
            if (labels.getExclusion() == Exclusion.BLANK || labels.getExclusion() == Exclusion.HEADER) {
                continue;
            }
            if (labels.framing.isAligned()) {
                addRecord(labels.record, false);
            } else {
                addMalformedRecord(labels.record);
            }
            addEnclosedRecord(labels.record);
            addEnvelopedRecords(labels.record);
        }
        propertyNames.listEntries(entryConsumer);
        frequentWords.listEntries(records, entryConsumer);
    }

    /**
     * The label of {@code record} has been read.
     *
     * @param mayJoinFields whether a field of several lines may consist of records, between two stray quotes
     */
    private void addRecord(RecordParser record, boolean mayJoinFields) {
        long[] subjectKeys = labels.readSubjectKeys(record, text);
        names.startRecord();
        for (int field = 0; field < record.getFieldCount(); field++) {
            if (labels.fields.holdsLabeledValue(field) && record.getFieldLength(field) > 0) {
                Schema.Column column = schema.getValueColumn(record, field);
                boolean hasLines =
                        mayJoinFields && record.getFieldText(field).lines().count() > 1;
                value.setValue(record, field);
                while (value.readNextSpelling()) {
                    if (hasLines && text.getOrigin() != Reading.Origin.WHOLE && mayBePublicField()) {
                        addScanValue(column, subjectKeys);
                        continue;
                    }
                    boolean isFoundEverywhere = addDictionaryValue(column, subjectKeys);
                    for (long subjectKey : subjectKeys) {
                        addSubjectValues(column, subjectKey, isFoundEverywhere);
                    }
                    List<String> words = addOwnWords(subjectKeys);
                    if (value.getOrigin() == Reading.Origin.WHOLE && column.isSensitive() && !column.common()) {
                        names.listFieldPairs(words, field, entryConsumer);
                    }
                }
            } else if (!hasNullWord && labels.fields.holdsLabeledNullMarker(field)) {
                addNullMarker(record.getFieldText(field));
            }
        }
    }

    /**
     * The marker NULL is also a surname, so a text that contains the word is withheld. A field that is only a marker is
     * not, since it is searched as a public one, and the code check ignores the entries.
     */
    private void addNullMarker(String marker) {
        if (marker.strip().equalsIgnoreCase("null")
                && schema.getPolicy().nullMarkers().contains(marker.strip())) {
            hasNullWord = true;
            text.setValue(marker.strip());
            ValueMatcher.addFieldEntries(text, Entries.VALUE | Entries.IDENTIFIER, entryConsumer);
        }
    }

    /** Whether the value is long enough for the dictionary. */
    static boolean isDictionaryValue(NormalizedText value, Schema.Column column) {
        int minimumDigits = column.isSensitive() ? NormalizedText.MIN_DIGITS : NormalizedText.DISTINCTIVE_LENGTH;
        return value.getLength() >= (value.isNumber(0, value.getTokenCount()) ? minimumDigits : 3);
    }

    /** Returns whether the value is now found in every field that contains it. */
    private boolean addDictionaryValue(Schema.Column column, long[] subjectKeys) {
        int tokenCount = text.getTokenCount();
        if (!text.isOwnValue(0, tokenCount) || !value.entersDictionary()) {
            return false;
        }
        if (tokenCount == 1 && text.getLength() == 2 && column.isSensitive() && !column.common()) {
            // Too short for the dictionary, but a name after a title or beside another word of its record.
            addNameEntries(Entries.VALUE, entryConsumer);
        }
        if (value.getOrigin() == Reading.Origin.AMBIGUOUS) {
            if (!column.common() && isDictionaryValue(text, column)) {
                frequentWords.addWord(
                        text, consumer -> ValueMatcher.addFieldEntries(text, Entries.SHORT_VALUE, consumer));
            }
            return false;
        }
        // The keys of a schema, such as name and value, are constants of most programs.
        boolean isFieldOnly = value.getOrigin() == Reading.Origin.KEY
                && CutText.startsInLowerCase(text.getSpelling())
                && FieldKinds.isPropertyName(text.getSpelling());
        if (column.matchWords() && !column.isPublic() && !column.common() && !isFieldOnly) {
            OwnValues.listWords(text, this::addShortValue);
        }
        if (column.common() || !isDictionaryValue(text, column)) {
            if (!isFieldOnly && (column.common() || !column.isPublic())) {
                addShortValue(0, tokenCount);
            }
            return false;
        }
        if (column.isPublic()) {
            addCandidate(column, isFieldOnly);
            return false;
        }
        if (isFieldOnly) {
            // A record without a subject counts as one of its own.
            long subject = LongStream.of(subjectKeys).sum();
            propertyNames.addKey(
                    column.key(),
                    text.computeKey(),
                    subject == Subject.NO_KEY ? labels.record.getRecordStart() : subject,
                    consumer -> addEntries(Entries.VALUE, true, consumer));
            return false;
        }
        return addEntries(Entries.VALUE, false, entryConsumer);
    }

    private void addCandidate(Schema.Column column, boolean isFieldOnly) {
        long columnMarker = ValueCollector.computeColumnKey(column) | Entries.MARKER;
        if (candidateKeys.addEntry(columnMarker)) {
            candidates.add(columnMarker).add(ValueCollector.NO_ENTRY);
        }
        long key = Entries.combineKeys(text.computeKey(), column.key());
        // Each origin has other entries, so the flags make it another candidate.
        long candidate = value.getOrigin() == Reading.Origin.WORD
                ? ValueCollector.computeWordKey(key) | Entries.SHORT_VALUE
                : key | (isFieldOnly ? Entries.MARKER : Entries.PUBLIC_VALUE);
        if (candidateKeys.addEntry(candidate)) {
            candidates.add(candidate).add(key | Entries.PUBLIC_VALUE);
            addEntries(
                    Entries.PUBLIC_VALUE,
                    isFieldOnly,
                    entry -> candidates.add(candidate).add(entry));
            // An unlabeled copy shows that a word or a code is ordinary, but not that a full name or a long number is.
            boolean isPersonal =
                    (value.listNameWords().size() > 1 && text.hasCharacter(' ')) || Identifiers.isLongNumber(text);
            LongConsumer scanEntries = isPersonal
                    ? entryConsumer
                    : entry -> scanCandidates.add(candidate).add(entry);
            ValueMatcher.addFieldEntries(text, Entries.SHORT_VALUE, scanEntries);
            addNameEntries(Entries.SHORT_VALUE, scanEntries);
        }
    }

    /** Returns whether the entries find the current spelling in every field that contains it. */
    private boolean addEntries(int valueFlag, boolean isFieldOnly, LongConsumer consumer) {
        int tokenCount = text.getTokenCount();
        if (tokenCount > 1 && text.getLength() == NormalizedText.MIN_DIGITS && text.isNumber(0, tokenCount)) {
            consumer.accept(ValueMatcher.computeGroupingKey(text, 0, tokenCount) | Entries.VALUE);
        }
        if (value.getOrigin() == Reading.Origin.WORD) {
            ValueMatcher.addFieldEntries(text, Entries.SHORT_VALUE, consumer);
            consumer.accept(text.computeKey() | Entries.SHORT_VALUE);
            addNameEntries(Entries.SHORT_VALUE, consumer);
            addDigitsEntry(Entries.SHORT_VALUE, consumer);
            return false;
        }
        int identifierFlag = text.isIdentifier(0, tokenCount) ? Entries.IDENTIFIER : 0;
        if (isFieldOnly) {
            ValueMatcher.addFieldEntries(text, valueFlag | identifierFlag, consumer);
            return false;
        }
        ValueMatcher.addEntries(text, 0, tokenCount, valueFlag | identifierFlag, consumer);
        addNameEntries(valueFlag, consumer);
        addDigitsEntry(valueFlag, consumer);
        return identifierFlag != 0;
    }

    private void addNameEntries(int flag, LongConsumer consumer) {
        if (value.getOrigin().mayBeName()) {
            List<String> words = value.listNameWords();
            // Capitalized words within a text are more often a heading, whose inner pairs are ordinary phrases.
            boolean hasInnerWords = value.getOrigin() == Reading.Origin.WORD && words.size() > 2;
            names.listEntries(hasInnerWords ? List.of(words.getFirst(), words.getLast()) : words, flag, consumer);
        }
    }

    /** Makes the words of a name own values, and returns them. */
    private List<String> addOwnWords(long[] subjectKeys) {
        if (!value.getOrigin().mayBeName()) {
            return List.of();
        }
        List<String> words = value.listNameWords();
        if (text.getTokenCount() > 1) {
            names.listOwnEntries(words, value.getOrigin().countsInPublicFields(), subjectKeys, entryConsumer);
        }
        return words;
    }

    /**
     * A public field that is only the digits of an ID with letters equals a dense series of IDs by chance, unless they are many.
     * So do the digits of a public column's value.
     */
    private void addDigitsEntry(int valueFlag, LongConsumer consumer) {
        int token = Identifiers.findSerialToken(text);
        int count = token < 0 ? 0 : text.getTokenStart(token + 1) - text.getUnpaddedStart(token);
        if (count >= NormalizedText.DISTINCTIVE_LENGTH) {
            boolean countsInPublicFields = valueFlag == Entries.VALUE
                    && (text.getTokenCount() == 1 || count >= NormalizedText.IDENTIFIER_DIGITS);
            consumer.accept(Identifiers.computeDigitsKey(text, text.getUnpaddedStart(token), count)
                    | (countsInPublicFields ? Entries.VALUE : Entries.SHORT_VALUE));
        }
    }

    private void addShortValue(int firstToken, int endToken) {
        if (!text.isCommonNumber(firstToken, endToken)) {
            ValueMatcher.addEntries(text, firstToken, endToken, Entries.SHORT_VALUE, entryConsumer);
        }
    }

    private void addSubjectValues(Schema.Column column, long subjectKey, boolean isFoundEverywhere) {
        if (subjectKey == Subject.NO_KEY) {
            return;
        }
        if (!isFoundEverywhere && text.getTokenCount() > 0) {
            addSubjectValue(0, text.getLength(), subjectKey);
        }
        if (text.getTokenCount() == 1 && text.getUnpaddedStart(0) > 0) {
            addSubjectValue(text.getUnpaddedStart(0), text.getLength(), subjectKey);
        } else {
            addSubjectDigits(subjectKey);
        }
        if (column.matchWords()) {
            OwnValues.listWords(
                    text,
                    (firstToken, endToken) ->
                            addSubjectValue(text.getTokenStart(firstToken), text.getTokenStart(endToken), subjectKey));
        }
    }

    private void addSubjectDigits(long subjectKey) {
        int token = Identifiers.findSerialToken(text);
        int count = token < 0 ? 0 : text.getTokenStart(token + 1) - text.getUnpaddedStart(token);
        if (count >= NormalizedText.MIN_DIGITS) {
            long key = Identifiers.computeDigitsKey(text, text.getUnpaddedStart(token), count);
            entries.addEntry(key | Entries.OWN_VALUE | Entries.MARKER);
            entries.addEntry(Entries.combineKeys(key, subjectKey)
                    | (value.getOrigin().countsInPublicFields() ? Entries.OWN_VALUE : Entries.SHORT_VALUE));
        }
    }

    /** Adds the bytes of the current spelling from {@code start} to {@code end}. */
    private void addSubjectValue(int start, int end, long subjectKey) {
        int flag = value.getOrigin().countsInPublicFields() ? Entries.OWN_VALUE : Entries.SHORT_VALUE;
        if (entries.addEntry(Entries.combineKeys(text.computeKey(start, end - start), subjectKey) | flag)) {
            ValueMatcher.addByteRange(text, start, end - start, Entries.OWN_VALUE | Entries.MARKER, entryConsumer);
        }
    }

    /** A stray quote joins whole records into one field, so each line is also read alone, and without quotes. */
    private void addMalformedRecord(RecordParser record) {
        int start = record.getRecordStart();
        if (schema.getDelimiter() < 0) {
            addFragments(Fragments.readMembers(decodeLine(record), schema));
            return;
        }
        List<String> lines = new ArrayList<>();
        for (int end; start < record.getRecordEnd(); start = end) {
            end = labels.framing.findNextLine(start);
            lines.add(new String(records.bytes(), start, end - start, ISO_8859_1));
        }
        boolean enclosesRecords =
                lines.stream().skip(1).map(this::parseLine).anyMatch(labels.framing.getShapes()::mayBeRecord);
        // Whatever else the record may be, the values of its reading under RFC 4180 are labeled.
        boolean hasAllFields = addWholeRecord(record, enclosesRecords);
        labels.headers
                .findRecordBeforeHeader(record)
                .map(this::parseLine)
                .ifPresent(line -> addWholeRecord(line, false));
        if (lines.size() > 1) {
            if (hasAllFields && !enclosesRecords) {
                return;
            }
            addFields(record);
        }
        lines.forEach(this::addLine);
    }

    /** Returns false, and adds nothing, unless {@code record} has one field for each column. */
    private boolean addWholeRecord(RecordParser record, boolean mayJoinFields) {
        if (record.getFieldCount() != schema.getColumnCount()) {
            return false;
        }
        labels.fields.readLabels(record);
        addRecord(record, mayJoinFields);
        return true;
    }

    private void addLine(String line) {
        RecordParser parsed = parseLine(line);
        if (parsed.getStatus() != Status.BLANK) {
            addFields(parsed);
        }
        if (parsed.getStatus() == Status.MISALIGNED) {
            removeStrayQuotes(line).ifPresent(this::addFields);
            removePadding(line).ifPresent(this::addFields);
            splitAtQuote(line).forEach(this::addFields);
            JoinedRecords.splitRecords(parsed, schema.getColumnCount(), labels.framing.getShapes())
                    .forEach(this::addFragments);
        }
        // The line may come from an export with another delimiter.
        for (char delimiter : Policy.DELIMITERS) {
            RecordParser other = schema.createParser(line.getBytes(ISO_8859_1), delimiter);
            if (delimiter != schema.getDelimiter()
                    && other.parseNextRecord()
                    && other.getStatus() == Status.WELL_FORMED
                    && labels.framing.getShapes().mayBeRecord(other)) {
                addFields(other);
            }
        }
    }

    /** A spreadsheet that did not split a line saves it as one quoted field, which empty fields may follow. */
    private void addEnclosedRecord(RecordParser line) {
        if (schema.getDelimiter() >= 0
                && records.bytes()[line.getRecordStart()] == '"'
                && IntStream.range(1, line.getFieldCount()).allMatch(field -> line.getFieldLength(field) == 0)) {
            String cell = new String(
                    records.bytes(),
                    line.getRecordStart() + 1,
                    line.getContentEnd() - line.getRecordStart() - 1,
                    ISO_8859_1);
            RecordParser enclosed = parseLine(
                    cell.substring(0, Math.max(0, cell.lastIndexOf('"'))).replace("\"\"", "\""));
            if (enclosed.getFieldCount() > 1
                    && enclosed.getStatus() == Status.WELL_FORMED
                    && (!labels.framing.isAligned()
                            || (schema.getColumnCount() > 2
                                    && labels.framing.getShapes().mayBeRecord(enclosed)))) {
                addFields(enclosed);
            }
        }
    }

    /** A line of JSON Lines may be an envelope of records if it is malformed, or has no column that the policy names. */
    private void addEnvelopedRecords(RecordParser line) {
        if (schema.getPolicy().format() != Policy.Format.JSONL || schema.getSubjectColumn() < 0) {
            return;
        }
        if (!labels.framing.isAligned()
                || (line.getFieldLength(schema.getSubjectColumn()) == 0
                        && schema.getPolicy().listNamedColumns().stream()
                                .mapToInt(schema::findColumn)
                                .allMatch(column -> column < 0 || line.getFieldLength(column) == 0))) {
            Fragments.readEnvelopedRecords(decodeLine(line), schema).forEach(this::addFragments);
        }
    }

    private String decodeLine(RecordParser line) {
        return new String(
                records.bytes(),
                line.getRecordStart(),
                line.getContentEnd() - line.getRecordStart(),
                schema.getEncoding());
    }

    private RecordParser parseLine(String line) {
        RecordParser record = schema.createParser(line.getBytes(ISO_8859_1), 0, line.length());
        record.parseNextRecord();
        return record;
    }

    /** Returns the line without the spaces between delimiters and quotes, if it then fits the columns. */
    private Optional<RecordParser> removePadding(String line) {
        String delimiter = Character.toString(schema.getDelimiter());
        return Optional.of(line)
                .filter(text -> text.contains(delimiter + " "))
                .map(text -> parseLine(text.replaceAll("(?<=" + Pattern.quote(delimiter) + ") ++(?=\")", "")))
                .filter(record -> record.getStatus() == Status.WELL_FORMED);
    }

    /** Returns the two records that {@code line} joins if the second starts with a quoted field, and otherwise none. */
    private List<RecordParser> splitAtQuote(String line) {
        return IntStream.range(1, line.length())
                .filter(index -> line.charAt(index) == '"')
                .limit(2L * schema.getColumnCount() + MAX_TRIED_QUOTES)
                .mapToObj(index -> List.of(parseLine(line.substring(0, index)), parseLine(line.substring(index))))
                .filter(halves -> halves.stream().allMatch(half -> half.getStatus() == Status.WELL_FORMED))
                .findFirst()
                .orElse(List.of());
    }

    /** Returns the line without one of its quotes, or without all, if it then fits the columns. */
    private Optional<RecordParser> removeStrayQuotes(String line) {
        Stream<String> withoutOne = IntStream.range(0, line.length())
                .filter(index -> line.charAt(index) == '"')
                .limit(MAX_TRIED_QUOTES)
                .mapToObj(index -> line.substring(0, index) + line.substring(index + 1));
        return Stream.concat(withoutOne, Stream.of(line.replace("\"", "")))
                .map(this::parseLine)
                .filter(record -> record.getStatus() == Status.WELL_FORMED
                        && record.getFieldCount() == schema.getColumnCount()
                        && labels.framing.getShapes().countMisfits(record, _ -> true) <= 1)
                .findFirst();
    }

    private void addFields(RecordParser record) {
        if (record.getStatus() == Status.MISALIGNED || schema.getLabelColumn() < 0) {
            addFragments(
                    Fragments.alignFields(record, schema.getColumnCount(), labels.framing.getShapes()),
                    fragment -> Fragments.removeJoinedFields(fragment, record, schema, labels.framing.getShapes()));
        } else {
            labels.fields.readLabels(record);
            addRecord(record, true);
        }
    }

    private void addFragments(Collection<Fragment> pieces) {
        addFragments(pieces, _ -> Optional.empty());
    }

    /**
     * The record's label is unknown, so in a table with labels every field may be labeled.
     *
     * @param findOneField gives the part of a fragment with delimiters that is certainly one field, if there is one
     */
    private void addFragments(Collection<Fragment> pieces, Function<Fragment, Optional<Fragment>> findOneField) {
        pieces.forEach(piece -> addNullMarker(piece.text()));
        List<Fragment> fragments = pieces.stream()
                .filter(piece ->
                        !schema.getPolicy().nullMarkers().contains(piece.text().strip()))
                .toList();
        long[] subjectKeys = fragments.stream()
                .filter(fragment -> !fragment.isMapKey()
                        && fragment.column() >= 0
                        && fragment.column() == schema.getSubjectColumn())
                .limit(MAX_SUBJECTS)
                .flatMapToLong(fragment -> {
                    text.setValue(fragment.text());
                    return Subject.parse(text).listStoredKeys();
                })
                .toArray();
        for (Fragment fragment : fragments) {
            Schema.Column column = fragment.column() < 0 ? Schema.UNLISTED : schema.getColumn(fragment.column());
            if (schema.getLabelColumn() < 0 ? column.isSensitive() : fragment.column() != schema.getLabelColumn()) {
                // After a stray quote, the delimiters within a field separate fields rather than pieces.
                boolean mayJoinFields = schema.getDelimiter() >= 0
                        && fragment.text().indexOf(schema.getDelimiter()) >= 0
                        && !Pieces.isExplicitList(fragment.text(), (char) schema.getDelimiter());
                addFragment(fragment, column, subjectKeys, mayJoinFields);
                if (mayJoinFields) {
                    findOneField.apply(fragment).ifPresent(field -> addFragment(field, column, subjectKeys, false));
                }
            }
        }
    }

    private void addFragment(Fragment fragment, Schema.Column column, long[] subjectKeys, boolean mayJoinFields) {
        value.setValue(fragment, column);
        while (value.readNextSpelling()) {
            if (!text.isOwnValue(0, text.getTokenCount())) {
                continue;
            }
            if (mayJoinFields && text.getOrigin() != Reading.Origin.WHOLE && mayBePublicField()) {
                addScanValue(column, subjectKeys);
            } else {
                addFragmentSpelling(fragment, column, subjectKeys);
            }
        }
    }

    /** A piece that may be a public field stays out of the dictionary, but its subject's scan fields must not show it. */
    private void addScanValue(Schema.Column column, long[] subjectKeys) {
        value.limitOrigin(Reading.Origin.PART);
        for (long subjectKey : subjectKeys) {
            addSubjectValues(column, subjectKey, false);
        }
    }

    private void addFragmentSpelling(Fragment fragment, Schema.Column column, long[] subjectKeys) {
        int fragmentShape = ColumnShapes.computeShape(fragment.text());
        int shape =
                text.getOrigin() == Reading.Origin.WHOLE ? fragmentShape : ColumnShapes.computeShape(text.getPiece());
        boolean isKnownSensitive = fragment.isCertain() && fragment.column() >= 0 && column.isSensitive();
        boolean isOrdinary = !isKnownSensitive
                && (labels.framing.getShapes().isPublicValue(text)
                        || (isOrdinaryPiece(fragment, fragmentShape)
                                && (shape == fragmentShape || isOrdinaryPiece(fragment, shape))));
        if (!isOrdinary
                && (fragment.isCertain()
                        || (text.getLength() >= MIN_UNCERTAIN_LENGTH && isDictionaryValue(text, column))
                        || fragment.text().matches("\\p{Lu}{3}"))) {
            addDictionaryValue(column, subjectKeys);
        }
        if (!isOrdinary || fragment.isCertain()) {
            for (long subjectKey : subjectKeys) {
                addSubjectValues(column, subjectKey, false);
            }
            addOwnWords(subjectKeys);
        }
    }

    /** Whether the current piece has a value or the shape of a public column, or is a phrase of nearby rows. */
    private boolean mayBePublicField() {
        ColumnShapes shapes = labels.framing.getShapes();
        int shape = ColumnShapes.computeShape(text.getPiece());
        return shapes.isPublicValue(text)
                || (ColumnShapes.isStructured(shape) ? shapes.occursInPublicColumn(shape) : isOrdinaryText(true));
    }

    private boolean isOrdinaryPiece(Fragment fragment, int shape) {
        return ColumnShapes.isStructured(shape)
                ? isOrdinaryCode(fragment, shape)
                : isOrdinaryText(!fragment.isCertain());
    }

    /** Whether a piece with digits belongs to a public column, or is only the start of an ID. */
    private boolean isOrdinaryCode(Fragment fragment, int shape) {
        ColumnShapes shapes = labels.framing.getShapes();
        return !fragment.isCertain()
                && ((schema.getLabelColumn() < 0 && shapes.isPublicShape(shape))
                        || (text.getLength() < NormalizedText.DISTINCTIVE_LENGTH && shapes.isUnknownShape(shape)));
    }

    private boolean isOrdinaryText(boolean mayBeCut) {
        if (stockPhrases == null) {
            stockPhrases = new StockPhrases(records);
        }
        return stockPhrases.isOrdinary(text, mayBeCut);
    }
}
