package dev.cordon.ingest.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.cordon.ingest.policy.Policy;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;

/** Finds a dotted path in a JSON record however it is spelled: nested, within a member's name, or within a string of JSON. */
final class PathSpellings {
    private PathSpellings() {}

    /** Whether the normalized {@code prefix} is {@code path} or is above it. */
    static boolean leadsTo(String prefix, String path) {
        return path.startsWith(prefix) && (path.length() == prefix.length() || path.charAt(prefix.length()) == '.');
    }

    /**
     * The distinct scalars and member names at or below {@code path}.
     *
     * @throws IOException also if a string above the path only starts like JSON
     */
    static Set<String> listValues(String record, String path) throws IOException {
        Set<String> values = new LinkedHashSet<>();
        addValues(record, "", path, values);
        return values;
    }

    private static void addValues(String json, String prefix, String path, Set<String> values) throws IOException {
        try (JsonParser parser = JsonLinesParser.JSON.createParser(json)) {
            parser.nextToken();
            addValues(parser, prefix, path, values);
        }
    }

    private static void addValues(JsonParser parser, String prefix, String path, Set<String> values)
            throws IOException {
        boolean isWithin = leadsTo(path, prefix);
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                addValues(parser, prefix, path, values);
            }
        } else if (parser.currentToken() == JsonToken.START_OBJECT) {
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                String memberPath = (prefix.isEmpty() ? "" : prefix + ".") + Policy.normalizeName(name);
                parser.nextToken();
                if (isWithin) {
                    values.add(name);
                }
                if (isWithin || leadsTo(memberPath, path)) {
                    addValues(parser, memberPath, path, values);
                } else {
                    parser.skipChildren();
                }
            }
        } else if (isWithin && parser.currentToken() != JsonToken.VALUE_NULL) {
            values.add(parser.getText());
        } else if (parser.getText().stripLeading().startsWith("{")
                || parser.getText().stripLeading().startsWith("[")) {
            addValues(parser.getText(), prefix, path, values);
        }
    }
}
