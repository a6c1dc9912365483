package dev.cordon.ingest.table;

import dev.cordon.ingest.policy.FieldPath;
import dev.cordon.ingest.policy.FieldPath.Relation;
import dev.cordon.ingest.policy.Policy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/** The columns that hold a record's label: the label_column, those that flatten it, and those above it. Immutable. */
public final class LabelColumns {
    private static final String WHOLE_RECORD = "*";

    private final BitSet spellingColumns = new BitSet();
    private final List<Source> sources = new ArrayList<>();

    private interface LabelParser {
        String parseLabel(String field);
    }

    private record Source(int column, LabelParser parser) {}

    LabelColumns(Policy policy, List<FieldPath> paths, IntPredicate holdsShape) {
        if (policy.labelColumn() == null) {
            return;
        }
        PathSpellings label = new PathSpellings(policy, policy.labelColumn());
        for (int column = 0; column < paths.size(); column++) {
            FieldPath path = paths.get(column);
            if (holdsShape.test(column)) {
                continue;
            }
            if (label.isSpelledBy(path)) {
                String member = label.getMemberName(path);
                spellingColumns.set(column);
                sources.add(new Source(column, field -> member.isEmpty() ? field : member + ";" + field));
            } else if (path.findRelation(label.getKey()) == Relation.ABOVE && policy.format() != Policy.Format.JSONL) {
                // The parser of JSON Lines gives the label column such values itself.
                EmbeddedPath embedded = EmbeddedPath.create(column, path, -1, label.getKey());
                sources.add(new Source(
                        column, field -> embedded.isNamedIn(field) ? parseEmbeddedLabel(label, path, field) : ""));
            }
        }
    }

    /** A label in another notation than JSON covers the whole record. */
    private static String parseEmbeddedLabel(PathSpellings label, FieldPath path, String field) {
        try {
            return String.join(";", label.listValues(field, path.name()));
        } catch (IOException e) {
            return WHOLE_RECORD;
        }
    }

    /** Whether the column's fields are labels. */
    public boolean holdsLabels(int column) {
        return spellingColumns.get(column);
    }

    /** The first column that {@link #holdsLabels}, or -1. */
    int findFirstColumn() {
        return spellingColumns.nextSetBit(0);
    }

    /** The names in all of the aligned record's labels, separated by ';'. */
    public String readLabel(Schema schema, RecordParser record) {
        String label = "";
        for (int index = 0; index < sources.size(); index++) {
            int column = sources.get(index).column();
            if (record.getFieldLength(column) > 0 && !schema.isNullMarker(record, column)) {
                String names = sources.get(index).parser().parseLabel(record.getFieldText(column));
                label += ";"
                        + (schema.isRepeated(column) ? names.replace(',', ';').replace('"', ';') : names);
            }
        }
        return label;
    }
}
