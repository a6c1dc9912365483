package dev.cordon.ingest.table;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import dev.cordon.format.FieldBytes;
import dev.cordon.format.RecordLayout;
import dev.cordon.format.typed.RecordType;
import dev.cordon.format.typed.ValueType;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Domain;
import dev.cordon.ingest.policy.FieldPath;
import dev.cordon.ingest.policy.PathSet;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.protocol.files.ColumnClass;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A policy bound to the columns of one file. Immutable. */
public final class Schema {
    /** Stands for the column of a value that has none. */
    public static final Column UNLISTED = new Column("", ColumnClass.COLUMN_CLASS_SENSITIVE, false, false, 0);

    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]+");

    private static final Pattern IRREGULAR_ZERO = Pattern.compile("\"0(\\.0+)?\"");

    private final Table table;
    private final Policy policy;
    private final Charset encoding;
    private final RecordLayout layout;
    private final @Nullable RecordType recordType;
    /** The columns at and below each dotted path of {@link #recordType}. */
    private final SetMultimap<String, Integer> indexesByPath = LinkedHashMultimap.create();

    /** For each column, its name and those of the columns above it, outermost first and as the table spells them. */
    private final List<List<String>> pathsByColumn = new ArrayList<>();

    private final int[] nestedEnds;
    /** The decimals of {@link #recordType} whose length varies. */
    private final int[] decimalColumns;

    private final Set<String> commonNames;
    /** The nested columns of JSON Lines that only the first records named. Their names may be data. */
    private final BitSet sampledMembers = new BitSet();

    private final Column[] columns;
    private final Map<String, Integer> indexByName = new HashMap<>();
    private final Map<String, Integer> indexBySimpleName = new HashMap<>();
    private final LabelColumns labelColumns;
    private final List<EmbeddedPath> embeddedPaths = new ArrayList<>();
    /** The columns without members that are above a listed path of a stricter class. */
    private final BitSet enclosesStricterPath = new BitSet();

    private final int labelColumn;
    private final int subjectColumn;
    private final byte[][] nullMarkers;
    private final @Nullable Domain[] domains;

    /**
     * @param name normalized
     * @param key a hash of the name and of the table's other names, so the same in each file of a dataset
     */
    public record Column(String name, ColumnClass columnClass, boolean matchWords, boolean common, long key) {
        public boolean isSensitive() {
            return columnClass == ColumnClass.COLUMN_CLASS_SENSITIVE;
        }

        public boolean isPublic() {
            return columnClass == ColumnClass.COLUMN_CLASS_PUBLIC;
        }
    }

    Schema(Table table, Policy policy) {
        this.table = table;
        this.policy = policy;
        encoding = Charset.forName(table.getEncoding());
        // A mapper decodes its line as UTF-8, so the tokens of another encoding are not what it reads.
        layout = getDelimiter() >= 0
                ? new RecordLayout.Delimited((char) getDelimiter())
                : encoding.equals(StandardCharsets.UTF_8) ? new RecordLayout.JsonMembers() : new RecordLayout.Opaque();
        recordType = table.getRecordType().isEmpty() ? null : RecordType.parseJson(table.getRecordType());
        columns = new Column[table.getColumnsCount()];
        domains = new Domain[columns.length];
        nestedEnds = new int[columns.length];
        decimalColumns = IntStream.range(0, columns.length)
                .filter(index -> recordType != null
                        && recordType.getColumns().get(index).node().valueType() instanceof ValueType type
                        && type.kind() == ValueType.Kind.DECIMAL
                        && type.length() == 0)
                .toArray();
        commonNames = new HashSet<>(table.getCommonNamesList());
        List<Integer> ancestors = new ArrayList<>();
        for (int index = 0; index < columns.length; index++) {
            ancestors
                    .subList(table.getColumns(index).getDepth(), ancestors.size())
                    .clear();
            ancestors.add(index);
            for (int ancestor : ancestors) {
                nestedEnds[ancestor] = index + 1;
            }
            pathsByColumn.add(
                    recordType != null
                            ? recordType.getColumns().get(index).paths()
                            : List.copyOf(Lists.transform(
                                    ancestors, each -> table.getColumns(each).getName())));
            if (ancestors.size() > 1) {
                String path = Policy.normalizeName(table.getColumns(index).getName());
                if (policy.listNamedColumns().contains(path) || policy.namesMemberOf(path)) {
                    commonNames.add(getMemberName(index));
                } else {
                    sampledMembers.set(index);
                }
            }
        }
        int namesHash = table.getColumnsList().stream()
                .map(column -> Policy.normalizeName(column.getName()))
                .sorted()
                .toList()
                .hashCode();
        List<FieldPath> fieldPaths = table.getColumnsList().stream()
                .map(column -> FieldPath.parse(column.getName()))
                .toList();
        PathSet matchWords = new PathSet(policy.matchWords());
        for (int index = 0; index < columns.length; index++) {
            TableColumn column = table.getColumns(index);
            String name = Policy.normalizeName(column.getName());
            indexByName.put(name, index);
            List<String> paths = Lists.transform(pathsByColumn.get(index), Policy::normalizeName);
            for (String path : paths) {
                indexesByPath.put(path, index);
            }
            // The class comes from the policy, which is what the catalog shows an auditor. A binding only tightens it.
            columns[index] = new Column(
                    name,
                    Policy.selectStricterClass(
                            column.getColumnClass(),
                            recordType == null
                                    ? getMemberClass(index)
                                    : getTypedClass(
                                            recordType.getColumns(),
                                            index,
                                            typed -> policy.getNestedClass(typed.paths()))),
                    paths.stream().anyMatch(policy.matchWords()::contains)
                            || !matchWords
                                    .listEnclosingNames(fieldPaths.get(index))
                                    .isEmpty(),
                    paths.stream().anyMatch(policy.commonValues()::contains),
                    Hashing.farmHashFingerprint64()
                            .hashUnencodedChars(name + namesHash)
                            .asLong());
            domains[index] =
                    columns[index].isSensitive() ? null : policy.domains().get(name);
            indexBySimpleName.putIfAbsent(simplifyName(name), index);
        }
        indexBySimpleName.remove("");
        addStricterPaths(fieldPaths);
        if (policy.labelColumn() != null) {
            addFlattenedPaths(fieldPaths);
        }
        labelColumns = new LabelColumns(policy, fieldPaths, this::holdsShape);
        labelColumn = indexByName.getOrDefault(policy.labelColumn(), labelColumns.findFirstColumn());
        subjectColumn = policy.subject() == null ? -1 : findColumn(policy.subject());
        nullMarkers = policy.nullMarkers().stream()
                .map(marker -> marker.getBytes(encoding))
                .toArray(byte[][]::new);
    }

    private void addStricterPaths(List<FieldPath> paths) {
        PathSet listedPaths = policy.indexListedPaths();
        for (int index = 0; index < columns.length; index++) {
            ColumnClass columnClass = columns[index].columnClass();
            for (FieldPath below : listedPaths.listPathsBelow(paths.get(index))) {
                if (!isStructure(index)
                        && Policy.selectStricterClass(columnClass, policy.getColumnClass(below.name()))
                                != columnClass) {
                    enclosesStricterPath.set(index);
                    embeddedPaths.add(EmbeddedPath.create(index, paths.get(index), -1, below));
                }
            }
        }
    }

    /** A label covers every spelling of its path: the columns whose names start with it, and the value that may hold it. */
    private void addFlattenedPaths(List<FieldPath> paths) {
        PathSet labelPaths = new PathSet(indexesByPath.keySet());
        for (int index = 0; index < columns.length; index++) {
            FieldPath path = paths.get(index);
            for (String enclosing : labelPaths.listEnclosingNames(path)) {
                indexesByPath.put(enclosing, index);
            }
            for (FieldPath below : isStructure(index) ? List.<FieldPath>of() : labelPaths.listPathsBelow(path)) {
                if (policy.format() == Policy.Format.JSONL) {
                    indexesByPath.put(below.name(), index);
                } else if (indexByName.get(below.name()) instanceof Integer inner && !columns[inner].isSensitive()) {
                    embeddedPaths.add(EmbeddedPath.create(index, path, inner, below));
                }
            }
        }
    }

    public static Schema parse(Table table) throws InvalidInputException {
        return new Schema(table, PolicyParser.parse(table.getPolicy()));
    }

    /** Lengths and nulls are sensitive unless a value below them may leave. */
    static ColumnClass getTypedClass(
            List<RecordType.Column> typedColumns, int index, Function<RecordType.Column, ColumnClass> getValueClass) {
        RecordType.Column column = typedColumns.get(index);
        if (!column.isStructure()) {
            return getValueClass.apply(column);
        }
        return getStructureClass(typedColumns.subList(index, column.endIndex()).stream()
                .anyMatch(below ->
                        !below.isStructure() && getValueClass.apply(below) != ColumnClass.COLUMN_CLASS_SENSITIVE));
    }

    static ColumnClass getStructureClass(boolean hasVisibleValue) {
        return hasVisibleValue ? ColumnClass.COLUMN_CLASS_PUBLIC : ColumnClass.COLUMN_CLASS_SENSITIVE;
    }

    private ColumnClass getMemberClass(int index) {
        return isStructure(index)
                ? getStructureClass(IntStream.range(index, nestedEnds[index])
                        .anyMatch(below ->
                                !isStructure(below) && getMemberClass(below) != ColumnClass.COLUMN_CLASS_SENSITIVE))
                : policy.getMemberClass(pathsByColumn.get(index));
    }

    /** The name of a column of JSON Lines within its parent. */
    String getMemberName(int index) {
        List<String> paths = pathsByColumn.get(index);
        return paths.size() == 1
                ? paths.getFirst()
                : paths.getLast().substring(paths.get(paths.size() - 2).length() + 1);
    }

    /** The column's name in an original block. */
    public String getStoredName(int index) {
        List<String> paths = pathsByColumn.get(index);
        return table.getColumns(index).getDepth() == 0
                ? table.getColumns(index).getName()
                : getStoredName(findColumn(paths.get(paths.size() - 2)))
                        + RecordLayout.JsonMembers.SEPARATOR
                        + getMemberName(index);
    }

    /** Whether the column's class applies to the values within an array or object of JSON Lines. */
    boolean classifiesMembers(int index) {
        return policy.releasesMembers(pathsByColumn.get(index)) && !enclosesNamedPath(index);
    }

    /** Whether the policy names a path below a column without members, and so may mean the values within it. */
    boolean enclosesNamedPath(int index) {
        return enclosesStricterPath.get(index) || policy.namesMemberOf(columns[index].name());
    }

    public List<EmbeddedPath> getEmbeddedPaths() {
        return embeddedPaths;
    }

    public LabelColumns getLabelColumns() {
        return labelColumns;
    }

    IntStream listSampledMembers() {
        return sampledMembers.stream();
    }

    /** Whether the column is the subject or the label column, or is above one. */
    boolean enclosesSubjectOrLabel(int index) {
        return IntStream.of(subjectColumn, labelColumn).anyMatch(key -> key >= index && key < nestedEnds[index]);
    }

    /** Whether the name of a nested member is known to be no data. */
    public boolean isCommonName(String name) {
        return commonNames.contains(name);
    }

    /** Returns a sensitive column with the member name {@code name} at any depth within {@code ancestor}, or -1. */
    public int findSensitiveMember(int ancestor, String name) {
        return IntStream.range(ancestor + 1, ancestor < 0 ? 0 : getNestedEnd(ancestor))
                .filter(index -> columns[index].isSensitive()
                        && !isStructure(index)
                        && simplifyName(getMemberName(index)).equals(simplifyName(name)))
                .findFirst()
                .orElse(-1);
    }

    /** Null unless the table is a {@link dev.cordon.format.typed typed table}. */
    public @Nullable RecordType findRecordType() {
        return recordType;
    }

    /** Whether the column holds the lengths of a list or the nulls of a struct, which are not values. */
    public boolean isStructure(int index) {
        return recordType == null
                ? nestedEnds[index] > index + 1
                : recordType.getColumns().get(index).isStructure();
    }

    /** Whether the column is a structure, or holds the tags of a union. */
    public boolean holdsShape(int index) {
        return isStructure(index)
                || (recordType != null
                        && recordType.getColumns().get(index).node().valueType() instanceof ValueType type
                        && type.kind() == ValueType.Kind.TAG);
    }

    /** Whether a field of the column is a list of entries. */
    public boolean isRepeated(int index) {
        return recordType != null && recordType.getColumns().get(index).isRepeated();
    }

    /** Whether a decimal of the record is an irregular zero, as one of zero bytes is. */
    public boolean hasEmptyDecimal(RecordParser record) {
        for (int column : decimalColumns) {
            byte[] data = record.getFieldData();
            int start = record.getFieldStart(column);
            int length = record.getFieldLength(column);
            if (length > 0
                    && data[start] == '"'
                    && IRREGULAR_ZERO
                            .matcher(
                                    isRepeated(column)
                                            ? record.getFieldText(column)
                                            : new String(data, start, length, encoding))
                            .find()) {
                return true;
            }
        }
        return false;
    }

    /** As {@link RecordParser#parseEntries}, for a block's {@code field} of the column. */
    public @Nullable RecordParser parseEntries(int index, FieldBytes field) {
        if (!isRepeated(index)) {
            return null;
        }
        RecordParser record = new TypedRowParser(field.array, field.offset, field.offset + field.length, _ -> true);
        return record.parseNextRecord() ? record.parseEntries(0) : null;
    }

    /** The index after the last column that is nested in the column. */
    public int getNestedEnd(int index) {
        return recordType == null
                ? nestedEnds[index]
                : recordType.getColumns().get(index).endIndex();
    }

    public Table getTable() {
        return table;
    }

    public Policy getPolicy() {
        return policy;
    }

    public Charset getEncoding() {
        return encoding;
    }

    /** Returns -1 unless the layout is delimited. */
    public int getDelimiter() {
        return table.getDelimiter().isEmpty() ? -1 : table.getDelimiter().charAt(0);
    }

    public RecordLayout getLayout() {
        return layout;
    }

    public int getColumnCount() {
        return columns.length;
    }

    public Column getColumn(int index) {
        return columns[index];
    }

    /** Returns -1 when the file has no such column. */
    public int findColumn(String name) {
        Integer index = indexByName.get(name);
        return index != null ? index : indexByName.getOrDefault(Policy.normalizeName(name), -1);
    }

    /** Null for a sensitive column, and for one without a declared domain. */
    public @Nullable Domain getDomain(int column) {
        return domains[column];
    }

    /** A blank field and a null marker are in every domain. The member names within a JSON field count as its values. */
    public boolean isOutsideDomain(RecordParser record, int column) {
        if (!(domains[column] instanceof Domain domain) || isNullMarker(record, column)) {
            return false;
        }
        List<String> nested = record.listNestedValues(column);
        List<String> values = nested.isEmpty() ? List.of(record.getFieldText(column)) : nested;
        return Stream.concat(values.stream(), record.listNestedNames(column).stream())
                .map(String::strip)
                .anyMatch(value -> !value.isEmpty() && !domain.containsValue(value));
    }

    /** Whether the field, less outer spaces, is one of the policy's null markers. */
    public boolean isNullMarker(RecordParser record, int field) {
        return isNullMarker(record.getFieldData(), record.getFieldStart(field), record.getFieldLength(field));
    }

    public boolean isNullMarker(byte[] data, int offset, int length) {
        int start = offset;
        int end = start + length;
        while (start < end && data[start] == ' ') {
            start++;
        }
        while (start < end && data[end - 1] == ' ') {
            end--;
        }
        for (byte[] marker : nullMarkers) {
            if (marker.length == end - start && Arrays.equals(marker, 0, marker.length, data, start, end)) {
                return true;
            }
        }
        return false;
    }

    /** The indexes of the columns that a record's {@code label} names, with -1 for '*' and for an unknown name. */
    public IntStream listLabeledColumns(String label) {
        return Stream.of(label.split(";", -1))
                .filter(name -> !name.isBlank())
                .map(name ->
                        name.strip().equals("*") ? Set.<Integer>of() : indexesByPath.get(Policy.normalizeName(name)))
                .flatMapToInt(indexes ->
                        indexes.isEmpty() ? IntStream.of(-1) : indexes.stream().mapToInt(Integer::intValue));
    }

    /** As {@link #findColumn}, ignoring punctuation and spaces. */
    public int findSimilarColumn(String name) {
        return indexBySimpleName.getOrDefault(simplifyName(name), -1);
    }

    public boolean startsColumnName(String text) {
        String prefix = simplifyName(text);
        return indexBySimpleName.keySet().stream().anyMatch(name -> name.startsWith(prefix));
    }

    static String simplifyName(String name) {
        return PUNCTUATION.matcher(Policy.normalizeName(name)).replaceAll("");
    }

    /** The index of the policy's label_column, or else of one that flattens it, or -1. */
    public int getLabelColumn() {
        return labelColumn;
    }

    /** The index of the policy's subject, or -1. */
    public int getSubjectColumn() {
        return subjectColumn;
    }

    /** Whether the records are Cordon's own CSV of a typed file, whose framing is never in doubt. */
    public boolean hasExactFraming() {
        return policy.format().isTyped();
    }

    /** Returns a parser for {@code line} under another delimiter than the table's. */
    public RecordParser createParser(byte[] line, char delimiter) {
        return new DelimitedParser(line, 0, line.length, encoding, delimiter, columns.length);
    }

    /** The column whose rules apply to a labeled field. A field beyond the columns is sensitive. */
    public Column getValueColumn(RecordParser record, int field) {
        if (field < columns.length) {
            return columns[field];
        }
        int parent = record.findParentColumn(field);
        return parent < 0
                ? UNLISTED
                : new Column(
                        "",
                        UNLISTED.columnClass(),
                        columns[parent].matchWords(),
                        columns[parent].common(),
                        UNLISTED.key());
    }

    /** Returns a parser for the whole records in {@code bytes[start, end)}. */
    public RecordParser createParser(byte[] bytes, int start, int end) {
        if (recordType != null) {
            return new TypedRowParser(bytes, start, end, this::isRepeated);
        }
        return switch (policy.format()) {
            case CSV, TSV, SEQUENCEFILE, PARQUET, ORC, AVRO ->
                new DelimitedParser(bytes, start, end, encoding, getDelimiter(), columns.length);
            case JSONL -> new JsonLinesParser(bytes, start, end, this);
            case TEXT -> new LineParser(bytes, start, end, encoding);
        };
    }
}
