package dev.cordon.ingest.table;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.primitives.Ints;
import dev.cordon.format.RecordLayout.JsonMembers;
import dev.cordon.ingest.policy.FieldPath;
import dev.cordon.ingest.policy.Policy;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One JSON object on each line. A field is a member's unescaped text, and is empty for a null or absent member. The
 * values of a member that is not a column, and those nested in a labeled field, are further fields, and sensitive. The
 * values nested in any other field are its entries. Unless the policy {@linkplain Schema#classifiesMembers classifies}
 * them, the record counts as misquoted.
 */
final class JsonLinesParser extends LineParser {
    static final JsonFactory JSON = new JsonFactory();
    private static final String SEPARATOR = String.valueOf(JsonMembers.SEPARATOR);

    private final Schema schema;
    private final int labelColumn;
    private final String[] memberNames;
    /** By normalized name, for the record and then for each column. */
    private final List<Map<String, Integer>> childrenByName = new ArrayList<>();

    private final BitSet classifiesMembers = new BitSet();
    private final int[] sampledMembers;
    /** The keys, which are the label and the subject. */
    private final Map<Integer, PathSpellings> keysByColumn = new HashMap<>();
    /** The columns that {@linkplain PathSpellings#isReachedBy reach} a key by another spelling than that of its column. */
    private final BitSet keyParents = new BitSet();

    private boolean mayRespellKey;
    /** For each column, the last object that had it. */
    private final long[] objectSerials;

    private long objectCount;
    private long recordSerial;
    /** Those of {@link #sampledMembers} that the record has, and does not label. */
    private final BitSet unlabeledMembers = new BitSet();

    private final ColumnTexts nestedValues;
    private final ColumnTexts mapKeysByColumn;
    private final ColumnTexts unlabeledNames;
    /** The columns whose value in this record is an array or object; after parsing, those that have entries. */
    private final BitSet containerColumns = new BitSet();

    private final ColumnTexts repeatedTokens;
    private int firstMapKeyField;
    /** For each field beyond the columns. */
    private int[] parentColumns = new int[16];

    private byte[] data = new byte[1024];
    private int dataSize;
    private final int[] tokenStarts;
    private final int[] tokenLengths;
    private final int[] shapes;
    private boolean isStorable;
    private String line = "";

    JsonLinesParser(byte[] bytes, int start, int end, Schema schema) {
        super(bytes, start, end, schema.getEncoding());
        this.schema = schema;
        tokenStarts = new int[schema.getColumnCount()];
        tokenLengths = new int[schema.getColumnCount()];
        shapes = new int[schema.getColumnCount()];
        nestedValues = new ColumnTexts(shapes.length);
        mapKeysByColumn = new ColumnTexts(shapes.length);
        unlabeledNames = new ColumnTexts(shapes.length);
        repeatedTokens = new ColumnTexts(shapes.length);
        objectSerials = new long[schema.getColumnCount()];
        memberNames = new String[schema.getColumnCount()];
        for (int column = 0; column < memberNames.length; column++) {
            memberNames[column] = schema.getMemberName(column);
            classifiesMembers.set(column, !schema.getColumn(column).isSensitive() && schema.classifiesMembers(column));
        }
        sampledMembers = schema.listSampledMembers().toArray();
        for (int parent = -1; parent < memberNames.length; parent++) {
            Map<String, Integer> children = new HashMap<>();
            int nestedEnd = parent < 0 ? memberNames.length : schema.getNestedEnd(parent);
            for (int child = parent + 1; child < nestedEnd; child = schema.getNestedEnd(child)) {
                children.put(Policy.normalizeName(memberNames[child]), child);
            }
            // The usual spellings then need no normalization.
            for (int child = parent + 1; child < nestedEnd; child = schema.getNestedEnd(child)) {
                children.putIfAbsent(memberNames[child], children.get(Policy.normalizeName(memberNames[child])));
            }
            childrenByName.add(children);
        }
        labelColumn = schema.getLabelColumn();
        IntStream.of(labelColumn, schema.getSubjectColumn())
                .filter(key -> key >= 0)
                .forEach(key -> keysByColumn.put(
                        key,
                        new PathSpellings(
                                schema.getPolicy(), schema.getColumn(key).name())));
        for (int column = 0; column < memberNames.length; column++) {
            keyParents.set(
                    column,
                    !schema.enclosesSubjectOrLabel(column)
                            && leadsToKey(schema.getColumn(column).name()));
        }
    }

    @Override
    int parseFields() {
        int end = ByteSearch.findLineEnd(bytes, recordStart, limit);
        dataSize = 0;
        line = new String(bytes, recordStart, end - recordStart, encoding);
        if (line.isBlank()) {
            status = Status.BLANK;
        } else if (!parseLine()) {
            status = Status.MISALIGNED;
            fieldCount = 0;
        }
        return end;
    }

    private boolean parseLine() {
        for (int column = 0; column < schema.getColumnCount(); column++) {
            addField(0, 0);
        }
        nestedValues.clear();
        mapKeysByColumn.clear();
        unlabeledNames.clear();
        unlabeledMembers.clear();
        recordSerial = objectCount + 1;
        containerColumns.clear();
        repeatedTokens.clear();
        Arrays.fill(tokenStarts, 0);
        Arrays.fill(tokenLengths, 0);
        Arrays.fill(shapes, 0);
        isStorable = line.startsWith("{") && line.endsWith("}");
        try (JsonParser parser = JSON.createParser(line)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            mayRespellKey = false;
            parseObject(parser, -1, false);
            if (mayRespellKey) {
                readKeySpellings();
            }
            for (int column = repeatedTokens.findColumn(0);
                    column < shapes.length;
                    column = repeatedTokens.findColumn(column + 1)) {
                setToken(column, String.join("", repeatedTokens.getTexts(column)), false);
            }
            classifyNestedValues();
            firstMapKeyField = fieldCount;
            for (int column = mapKeysByColumn.findColumn(-1);
                    column < shapes.length;
                    column = mapKeysByColumn.findColumn(column + 1)) {
                for (String key : mapKeysByColumn.listDistinctTexts(column)) {
                    if (!schema.isCommonName(key)) {
                        addLabeledValue(column, key);
                    }
                }
            }
            return parser.nextToken() == null;
        } catch (IOException e) {
            return false;
        }
    }

    /** @param parent the object's column, or -1 for the record */
    private void parseObject(JsonParser parser, int parent, boolean isRepeated) throws IOException {
        long serial = ++objectCount;
        for (int child = parent + 1;
                isRepeated && child < schema.getNestedEnd(parent);
                child = schema.getNestedEnd(child)) {
            repeatedTokens.openTexts(child).add(SEPARATOR);
        }
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            String name = parser.currentName();
            int column = findChild(parent, name);
            boolean leadsToKey = column >= 0
                    ? keyParents.get(column)
                    : !keysByColumn.isEmpty()
                            && (parent < 0 || keyParents.get(parent) || schema.enclosesSubjectOrLabel(parent))
                            && leadsToKey(getMemberPath(parent, name));
            mayRespellKey |= leadsToKey;
            if (column < 0 && leadsToKey) {
                isStorable &= !isDamagedName(parent, name);
            } else if (column >= 0 ? objectSerials[column] == serial : isDamagedName(parent, name)) {
                throw new JsonParseException(parser, "A member's name is repeated or damaged");
            }
            parser.nextToken();
            if (column < 0
                    && leadsToKey
                    && keysByColumn.get(labelColumn) instanceof PathSpellings label
                    && label.isSpelledBy(FieldPath.parse(getMemberPath(parent, name)))) {
                // The columns that a label names are no labeled values.
                readScalars(parser, parent).stream()
                        .filter(value -> schema.listLabeledColumns(value).anyMatch(named -> named < 0))
                        .forEach(value -> addLabeledValue(parent, value));
                continue;
            }
            if (column < 0) {
                if (parent >= 0) {
                    mapKeysByColumn.openTexts(parent).add(name);
                }
                addLabeledValues(parent, readScalars(parser, parent));
                continue;
            }
            objectSerials[column] = serial;
            String prefix = memberNames[column].equals(name) ? "" : "?";
            if (schema.isStructure(column)) {
                setToken(column, prefix + parseStructure(parser, column, isRepeated), isRepeated);
            } else {
                parseValue(parser, column, prefix, isRepeated);
            }
        }
    }

    private String getMemberPath(int parent, String name) {
        return (parent < 0 ? "" : schema.getColumn(parent).name() + ".") + Policy.normalizeName(name);
    }

    private boolean leadsToKey(String path) {
        for (PathSpellings key : keysByColumn.values()) {
            if (key.mayBeReachedBy(path) && key.isReachedBy(FieldPath.parse(path))) {
                return true;
            }
        }
        return false;
    }

    /** Every spelling of the label's path is a label, and every spelling of the subject's a subject. */
    private void readKeySpellings() throws IOException {
        for (Map.Entry<Integer, PathSpellings> key : keysByColumn.entrySet()) {
            Set<String> values = key.getValue().listValues(line, "");
            if (!values.isEmpty()) {
                nestedValues.removeColumn(key.getKey());
                nestedValues.openTexts(key.getKey()).addAll(values);
            }
        }
    }

    /** A damaged name must not turn the value of a public member into a labeled one, nor hide a label or the subject. */
    private boolean isDamagedName(int parent, String name) {
        if (parent < 0) {
            return schema.findSimilarColumn(name) >= 0;
        }
        if (!schema.enclosesSubjectOrLabel(parent)) {
            return false;
        }
        int similar = schema.findSimilarColumn(schema.getColumn(parent).name() + name);
        return similar > parent && schema.enclosesSubjectOrLabel(similar);
    }

    private int findChild(int parent, String name) {
        Map<String, Integer> children = childrenByName.get(parent + 1);
        Integer column = children.get(name);
        return column != null ? column : children.getOrDefault(Policy.normalizeName(name), -1);
    }

    /** Parses a value whose members are columns, and returns its token. */
    private String parseStructure(JsonParser parser, int column, boolean isRepeated) throws IOException {
        if (parser.currentToken() == JsonToken.START_OBJECT) {
            parseObject(parser, column, isRepeated);
            return "{";
        }
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            int length = 0;
            boolean hasOnlyObjects = true;
            for (; parser.nextToken() != JsonToken.END_ARRAY; length++) {
                hasOnlyObjects &= parseStructure(parser, column, true).equals("{");
            }
            return hasOnlyObjects ? "[" + length : "[";
        }
        mayRespellKey |= parser.currentToken() == JsonToken.VALUE_STRING && schema.enclosesSubjectOrLabel(column);
        addLabeledValues(column, readScalars(parser, column));
        return parser.currentToken() == JsonToken.VALUE_NULL ? "null" : "?";
    }

    private void parseValue(JsonParser parser, int column, String prefix, boolean isRepeated) throws IOException {
        JsonToken kind = parser.currentToken();
        String token = kind == JsonToken.VALUE_STRING ? readStringToken(parser, column) : parser.getText();
        boolean isPlain = kind.isScalarValue() && kind != JsonToken.VALUE_NULL && (shapes[column] & HAS_ESCAPE) == 0;
        if (isPlain && prefix.isEmpty() && !isRepeated) {
            int quoteLength = kind == JsonToken.VALUE_STRING ? 1 : 0;
            setToken(column, token, false);
            setField(column, tokenStarts[column] + quoteLength, dataSize - quoteLength);
            return;
        }
        shapes[column] &= isRepeated ? 0 : prefix.isEmpty() ? -1 : NOT_STORABLE;
        int start = (int) parser.currentTokenLocation().getCharOffset();
        List<String> values = readScalars(parser, column);
        if (kind.isStructStart()) {
            containerColumns.set(column);
            if (!schema.getColumn(column).isSensitive()) {
                token = line.substring(
                        start, (int) parser.currentTokenLocation().getCharOffset() + 1);
            }
        }
        setToken(column, prefix.isEmpty() ? token : prefix + token, isRepeated);
        if (kind.isStructStart() || isRepeated) {
            nestedValues.openTexts(column).addAll(values);
        } else {
            setText(column, values);
        }
    }

    private void setToken(int column, String token, boolean isRepeated) {
        if (isRepeated) {
            repeatedTokens.openTexts(column).add(token);
        } else {
            tokenStarts[column] = appendText(token);
            tokenLengths[column] = dataSize - tokenStarts[column];
        }
    }

    private void setText(int column, List<String> values) {
        setField(column, appendText(String.join(";", values)), dataSize);
    }

    /** Returns the current string as it is written, and sets the column's shape. */
    private String readStringToken(JsonParser parser, int column) throws IOException {
        int textLength = parser.getTextLength();
        int start = (int) parser.currentTokenLocation().getCharOffset();
        int end = start + 1;
        while (line.charAt(end) != '"') {
            end += line.charAt(end) == '\\' ? 2 : 1;
        }
        shapes[column] = QUOTED;
        if (end - start - 1 > textLength) {
            // Half of a surrogate pair has no bytes that stand for it.
            boolean isEncodable = StandardCharsets.UTF_8.newEncoder().canEncode(parser.getText());
            shapes[column] |= HAS_ESCAPE | (isEncodable ? 0 : NOT_STORABLE);
        }
        return line.substring(start, end + 1);
    }

    private void addLabeledValues(int column, List<String> values) {
        for (String value : values) {
            addLabeledValue(column, value);
        }
    }

    /** Adds a field beyond the columns. {@code column} encloses it, or is -1. */
    private void addLabeledValue(int column, String value) {
        int index = fieldCount - shapes.length;
        if (index == parentColumns.length) {
            parentColumns = Arrays.copyOf(parentColumns, 2 * index);
        }
        parentColumns[index] = column;
        addField(appendText(value), dataSize);
    }

    /** Takes the values nested in the columns, once the record's label has been parsed. */
    private void classifyNestedValues() {
        if (nestedValues.hasColumn(labelColumn)) {
            setText(labelColumn, nestedValues.getTexts(labelColumn));
            nestedValues.removeColumn(labelColumn);
        }
        int[] labeledColumns =
                labelColumn < 0 || (nestedValues.findColumn(0) == shapes.length && sampledMembers.length == 0)
                        ? new int[0]
                        : schema.listLabeledColumns(getFieldText(labelColumn)).toArray();
        IntPredicate isLabeled = column -> Ints.contains(labeledColumns, column) || Ints.contains(labeledColumns, -1);
        for (int column : sampledMembers) {
            if (objectSerials[column] >= recordSerial && isLabeled.test(column)) {
                mapKeysByColumn.openTexts(column).add(memberNames[column]);
            } else if (objectSerials[column] >= recordSerial) {
                unlabeledMembers.set(column);
            }
        }
        for (int column = nestedValues.findColumn(0);
                column < shapes.length;
                column = nestedValues.findColumn(column + 1)) {
            List<String> values = listNestedValues(column);
            if (!containerColumns.get(column) && values.size() <= 1) {
                setText(column, values);
                nestedValues.removeColumn(column);
                continue;
            }
            boolean isSensitive = schema.getColumn(column).isSensitive();
            if (!isSensitive) {
                setText(column, values);
            }
            if (isSensitive || isLabeled.test(column)) {
                addLabeledValues(column, values);
                containerColumns.clear(column);
                continue;
            }
            if (containerColumns.get(column) && !classifiesMembers.get(column)) {
                status = Status.MISQUOTED;
                // The policy's path was bound to a member with a period in its name, but may mean these values too.
                if (schema.enclosesNamedPath(column)) {
                    addLabeledValues(column, values);
                }
            }
            containerColumns.set(column);
            mapKeysByColumn.moveColumn(column, unlabeledNames);
        }
    }

    /** The names within the record's values that may leave. */
    Stream<String> listUnlabeledNames() {
        return Stream.concat(
                IntStream.range(0, shapes.length)
                        .mapToObj(unlabeledNames::getTexts)
                        .flatMap(List::stream),
                listUnlabeledMembers().mapToObj(column -> memberNames[column]));
    }

    /** The {@linkplain Schema#listSampledMembers sampled members} that the record has, and does not label. */
    IntStream listUnlabeledMembers() {
        return unlabeledMembers.stream();
    }

    @Override
    Collection<String> listNestedNames(int column) {
        return unlabeledNames.listDistinctTexts(column);
    }

    @Override
    public @Nullable RecordParser parseEntries(int field) {
        return containerColumns.get(field) && field != labelColumn
                ? new TextFields(listNestedValues(field), listNestedNames(field))
                : null;
    }

    @Override
    public int getFieldWeight(int index) {
        boolean isNested = containerColumns.get(index) || repeatedTokens.hasColumn(index);
        return isNested ? tokenLengths[index] : getFieldLength(index);
    }

    @Override
    public int findParentColumn(int field) {
        return field >= shapes.length && field < fieldCount ? parentColumns[field - shapes.length] : -1;
    }

    @Override
    public boolean isMapKey(int field) {
        return field >= firstMapKeyField;
    }

    @Override
    public List<String> listNestedValues(int column) {
        return nestedValues.getTexts(column);
    }

    /** Also collects the map keys that are nested in {@code column}, which is -1 for an unlisted member. */
    private List<String> readScalars(JsonParser parser, int column) throws IOException {
        List<String> values = new ArrayList<>(1);
        int depth = 0;
        for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
                values.add(parser.getText());
            } else if (token == JsonToken.FIELD_NAME && (column < 0 || column != labelColumn)) {
                mapKeysByColumn.openTexts(column).add(parser.currentName());
            } else if (token == JsonToken.FIELD_NAME
                    && schema.listLabeledColumns(parser.currentName()).anyMatch(named -> named >= 0)) {
                // A label that is an object names columns by its members too.
                values.add(parser.currentName());
            }
            if (depth == 0) {
                return values;
            }
        }
    }

    /** Returns the offset of the appended text. */
    private int appendText(String text) {
        byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
        if (dataSize + encoded.length > data.length) {
            data = Arrays.copyOf(data, 2 * (dataSize + encoded.length));
        }
        System.arraycopy(encoded, 0, data, dataSize, encoded.length);
        dataSize += encoded.length;
        return dataSize - encoded.length;
    }

    @Override
    public byte[] getFieldData() {
        return data;
    }

    @Override
    public Charset getFieldEncoding() {
        return StandardCharsets.UTF_8;
    }

    @Override
    public int getStoredStart(int index) {
        return tokenStarts[index];
    }

    @Override
    public int getStoredLength(int index) {
        return tokenLengths[index];
    }

    @Override
    public boolean isStorable() {
        return isStorable;
    }

    @Override
    public boolean isFieldStorable(int index) {
        return (shapes[index] & NOT_STORABLE) == 0;
    }

    @Override
    public boolean isIrregular() {
        return Arrays.stream(shapes).anyMatch(shape -> (shape & NOT_STORABLE) != 0);
    }

    @Override
    public int getFieldShape(int index) {
        return shapes[index];
    }
}
