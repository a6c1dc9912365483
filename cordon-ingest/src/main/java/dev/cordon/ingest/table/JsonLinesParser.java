package dev.cordon.ingest.table;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One JSON object on each line. A field is a member's unescaped text, and is empty for a null or absent member. The
 * values of a member that is not a column, and those nested in a labeled field, are further fields, and sensitive.
 * A record that nests values in any other field counts as misquoted, since the policy cannot classify them.
 */
final class JsonLinesParser extends LineParser {
    static final JsonFactory JSON = new JsonFactory();

    private final Schema schema;
    private final int labelColumn;
    private final BitSet seenColumns = new BitSet();
    private final Map<Integer, List<String>> nestedValues = new TreeMap<>();
    private final SetMultimap<Integer, String> mapKeysByColumn = LinkedHashMultimap.create();
    private int firstMapKeyField;
    private final Map<Integer, Integer> parentColumnsByField = new HashMap<>();
    private byte[] data = new byte[1024];
    private int dataSize;
    private final int[] tokenStarts;
    private final int[] tokenLengths;
    private final int[] shapes;
    private boolean isStorable;

    JsonLinesParser(byte[] bytes, int start, int end, Schema schema) {
        super(bytes, start, end, schema.getEncoding());
        this.schema = schema;
        tokenStarts = new int[schema.getColumnCount()];
        tokenLengths = new int[schema.getColumnCount()];
        shapes = new int[schema.getColumnCount()];
        labelColumn = schema.getLabelColumn();
    }

    @Override
    int parseFields() {
        int end = ByteSearch.findLineEnd(bytes, recordStart, limit);
        dataSize = 0;
        String line = new String(bytes, recordStart, end - recordStart, encoding);
        if (line.isBlank()) {
            status = Status.BLANK;
        } else if (!parseObject(line)) {
            status = Status.MISALIGNED;
            fieldCount = 0;
        }
        return end;
    }

    private boolean parseObject(String line) {
        for (int column = 0; column < schema.getColumnCount(); column++) {
            addField(0, 0);
        }
        seenColumns.clear();
        nestedValues.clear();
        mapKeysByColumn.clear();
        parentColumnsByField.clear();
        Arrays.fill(tokenStarts, 0);
        Arrays.fill(tokenLengths, 0);
        Arrays.fill(shapes, 0);
        isStorable = line.startsWith("{") && line.endsWith("}");
        try (JsonParser parser = JSON.createParser(line)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return false;
            }
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                int column = schema.findColumn(name);
                // A damaged name must not turn the value of a public member into a labeled one.
                if (column >= 0 ? seenColumns.get(column) : schema.findSimilarColumn(name) >= 0) {
                    return false;
                }

                parser.nextToken();
                if (column < 0) {
                    addUnlistedValues(readScalars(parser, column));
                } else {
                    seenColumns.set(column);
                    parseMember(parser, line, name, column);
                }
            }
            nestedValues.forEach(this::addNestedValues);
            firstMapKeyField = fieldCount;
            mapKeysByColumn.forEach((column, key) -> {
                parentColumnsByField.put(fieldCount, column);
                addField(appendText(key), dataSize);
            });
            return parser.nextToken() == null;
        } catch (IOException e) {
            return false;
        }
    }

    private void parseMember(JsonParser parser, String line, String name, int column) throws IOException {
        JsonToken kind = parser.currentToken();
        String token = kind == JsonToken.VALUE_STRING ? readStringToken(parser, line, column) : parser.getText();
        boolean isPlain = kind.isScalarValue() && kind != JsonToken.VALUE_NULL && (shapes[column] & HAS_ESCAPE) == 0;
        boolean hasExactName = schema.getTable().getColumns(column).getName().equals(name);
        tokenStarts[column] = appendText(hasExactName ? token : "?" + token);
        tokenLengths[column] = dataSize - tokenStarts[column];
        shapes[column] &= hasExactName ? -1 : NOT_STORABLE;
        if (isPlain && hasExactName) {
            int quoteLength = kind == JsonToken.VALUE_STRING ? 1 : 0;
            setField(column, tokenStarts[column] + quoteLength, dataSize - quoteLength);
            return;
        }
        List<String> values = readScalars(parser, column);
        boolean isNested = kind.isStructStart() && column != labelColumn;
        if (!isNested || !schema.getColumn(column).isSensitive()) {
            setField(column, appendText(String.join(";", values)), dataSize);
        }
        if (isNested) {
            nestedValues.put(column, values);
        }
    }

    /** Returns the current string as it is written, and sets the column's shape. */
    private String readStringToken(JsonParser parser, String line, int column) throws IOException {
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

    private void addUnlistedValues(List<String> values) {
        values.forEach(value -> addField(appendText(value), dataSize));
    }

    /** Takes the values nested in a column, once the record's label has been parsed. */
    private void addNestedValues(int column, List<String> values) {
        if (!schema.getColumn(column).isSensitive()) {
            if (labelColumn < 0
                    || schema.listLabeledColumns(getFieldText(labelColumn))
                            .noneMatch(index -> index == column || index < 0)) {
                status = Status.MISQUOTED;
                mapKeysByColumn.removeAll(column);
                return;
            }
            shapes[column] = NOT_STORABLE;
        }
        for (int index = 0; index < values.size(); index++) {
            parentColumnsByField.put(fieldCount + index, column);
        }
        addUnlistedValues(values);
    }

    @Override
    public int findParentColumn(int field) {
        return parentColumnsByField.getOrDefault(field, -1);
    }

    @Override
    public boolean isMapKey(int field) {
        return field >= firstMapKeyField;
    }

    @Override
    public List<String> listNestedValues(int column) {
        return nestedValues.getOrDefault(column, List.of());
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
                mapKeysByColumn.put(column, parser.getText());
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
