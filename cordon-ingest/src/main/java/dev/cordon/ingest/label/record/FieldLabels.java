package dev.cordon.ingest.label.record;

import dev.cordon.ingest.table.EmbeddedPath;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Schema;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reusable buffer for which fields of a record are labeled. */
public final class FieldLabels {
    private final Schema schema;
    private final boolean[] sensitive;
    private final boolean[] labeled;
    private final boolean[] holdsValues;
    private final EmbeddedPath[] embeddedPaths;
    private @Nullable RecordParser record;
    private boolean isWhollyLabeled;

    FieldLabels(Schema schema) {
        this.schema = schema;
        embeddedPaths = schema.getEmbeddedPaths().toArray(EmbeddedPath[]::new);
        sensitive = new boolean[schema.getColumnCount()];
        labeled = new boolean[sensitive.length];
        holdsValues = new boolean[sensitive.length];
        for (int column = 0; column < sensitive.length; column++) {
            holdsValues[column] =
                    !schema.getColumn(column).name().equals(schema.getPolicy().labelColumn())
                            && !schema.holdsShape(column);
            sensitive[column] = schema.getColumn(column).isSensitive();
        }
    }

    /** Reads the label of an aligned record. Returns false when it names every column, or an unknown one. */
    public boolean readLabels(RecordParser aligned) {
        record = aligned;
        System.arraycopy(sensitive, 0, labeled, 0, labeled.length);
        isWhollyLabeled = false;
        String label = schema.getLabelColumns().readLabel(schema, aligned);
        if (!label.isEmpty()) {
            for (int column : schema.listLabeledColumns(label).toArray()) {
                if (column < 0) {
                    Arrays.fill(labeled, true);
                    isWhollyLabeled = true;
                    return false;
                }
                labeled[column] = true;
            }
        }
        for (EmbeddedPath path : embeddedPaths) {
            labeled[path.column()] |= (path.innerColumn() < 0 || labeled[path.innerColumn()])
                    && path.mayOccurIn(aligned.getFieldText(path.column()));
        }
        return true;
    }

    /** The label column's names, a null marker, a list's length and a union's tag are withheld, but are not labeled values. */
    public boolean holdsLabeledValue(int field) {
        return field >= labeled.length
                || (labeled[field]
                        && holdsValues(field)
                        && !schema.isNullMarker(Objects.requireNonNull(record), field));
    }

    public boolean holdsLabeledNullMarker(int field) {
        return !holdsLabeledValue(field) && labeled[field] && holdsValues(field);
    }

    /** A column that is only named like the label's may hold data, which then reads as an unknown name. */
    private boolean holdsValues(int column) {
        return holdsValues[column]
                && (isWhollyLabeled || !schema.getLabelColumns().holdsLabels(column));
    }

    public boolean isLabeled(int column) {
        return labeled[column];
    }
}
