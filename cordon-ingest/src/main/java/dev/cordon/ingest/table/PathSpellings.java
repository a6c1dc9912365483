package dev.cordon.ingest.table;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.cordon.ingest.policy.FieldPath;
import dev.cordon.ingest.policy.FieldPath.Relation;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.protocol.files.ColumnClass;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Finds the path of the label or of the subject however it is spelled: nested, {@linkplain FieldPath flattened} into a
 * name, or within a string of JSON.
 */
final class PathSpellings {
    private final Policy policy;
    private final FieldPath key;

    PathSpellings(Policy policy, String keyName) {
        this.policy = policy;
        key = FieldPath.parse(keyName);
    }

    FieldPath getKey() {
        return key;
    }

    /**
     * Whether the value at {@code path} is one of the key's. A listed column is something else, except for an element of the
     * label, which 'policy init' lists as sensitive.
     */
    boolean isSpelledBy(FieldPath path) {
        boolean isLabel = key.name().equals(policy.labelColumn());
        ColumnClass listedClass = policy.columns().get(path.name());
        return path.name().equals(key.name())
                || switch (path.findRelation(key)) {
                    case EQUAL -> listedClass == null || (isLabel && listedClass == ColumnClass.COLUMN_CLASS_SENSITIVE);
                    case BELOW -> listedClass == null && isLabel;
                    case ABOVE, UNRELATED -> false;
                };
    }

    /** Whether the value at {@code path} is one of the key's, or may hold one. */
    boolean isReachedBy(FieldPath path) {
        return path.findRelation(key) == Relation.ABOVE || isSpelledBy(path);
    }

    /** A cheap test that {@link #isReachedBy} implies, for a normalized {@code name}. */
    boolean mayBeReachedBy(String name) {
        return name.contains(key.segments().getFirst());
    }

    /**
     * The distinct scalars and member names at or below the key.
     *
     * @param path that of {@code json}, or empty for a record
     * @throws IOException also if a string above the key only starts like JSON
     */
    Set<String> listValues(String json, String path) throws IOException {
        Set<String> values = new LinkedHashSet<>();
        addValues(json, path, values);
        return values;
    }

    private void addValues(String json, String path, Set<String> values) throws IOException {
        try (JsonParser parser = JsonLinesParser.JSON.createParser(json)) {
            parser.nextToken();
            addValues(parser, path, false, values);
        }
    }

    private void addValues(JsonParser parser, String path, boolean isWithin, Set<String> values) throws IOException {
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                addValues(parser, path, isWithin, values);
            }
        } else if (parser.currentToken() == JsonToken.START_OBJECT) {
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                parser.nextToken();
                if (isWithin) {
                    values.add(name);
                    addValues(parser, path, true, values);
                } else {
                    addMember(parser, (path.isEmpty() ? "" : path + ".") + Policy.normalizeName(name), values);
                }
            }
        } else if (isWithin && parser.currentToken() != JsonToken.VALUE_NULL) {
            values.add(parser.getText());
        } else if (parser.getText().stripLeading().startsWith("{")
                || parser.getText().stripLeading().startsWith("[")) {
            addValues(parser.getText(), path, values);
        }
    }

    private void addMember(JsonParser parser, String name, Set<String> values) throws IOException {
        FieldPath path = mayBeReachedBy(name) ? FieldPath.parse(name) : null;
        if (path == null || !isReachedBy(path)) {
            parser.skipChildren();
            return;
        }
        if (parser.currentToken() != JsonToken.VALUE_NULL && path.findRelation(key) == Relation.BELOW) {
            values.add(getMemberName(path));
        }
        addValues(parser, name, isSpelledBy(path), values);
    }

    /** The part of {@code path} below the key, which is empty for the key's element. */
    String getMemberName(FieldPath path) {
        return String.join(".", path.listMembersBelow(key));
    }
}
