package dev.cordon.ingest.label;

import com.google.common.base.CharMatcher;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Schema;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads which fields of a record are labeled. */
final class LabelReader {
    private static final CharMatcher NAME_DECORATION = CharMatcher.anyOf("\uFEFF\"");

    private final Schema schema;
    private final int labelColumn;
    private final boolean[] sensitive;
    private final boolean[] labeled;

    LabelReader(Schema schema) {
        this.schema = schema;
        String labelName = schema.getPolicy().labelColumn();
        labelColumn = labelName == null ? -1 : schema.findColumn(labelName);
        sensitive = new boolean[schema.getColumnCount()];
        labeled = new boolean[sensitive.length];
        for (int column = 0; column < sensitive.length; column++) {
            sensitive[column] = schema.getColumn(column).isSensitive();
        }
    }

    /** Returns why the record is excluded, or null. */
    @Nullable
    Exclusion readLabels(RecordParser record) {
        if (record.getStatus() == RecordParser.Status.BLANK) {
            return Exclusion.BLANK;
        }
        if (record.getStatus() == RecordParser.Status.MISALIGNED) {
            return Exclusion.MALFORMED;
        }
        if (repeatsHeader(record)) {
            return Exclusion.HEADER;
        }
        System.arraycopy(sensitive, 0, labeled, 0, labeled.length);
        if (labelColumn >= 0 && record.getFieldLength(labelColumn) > 0) {
            for (String name : record.getFieldText(labelColumn).split(";", -1)) {
                if (name.isBlank()) {
                    continue;
                }
                int column = name.strip().equals("*") ? -1 : schema.findColumn(name);
                if (column < 0) {
                    Arrays.fill(labeled, true);
                    return Exclusion.WHOLLY_LABELED;
                }
                labeled[column] = true;
            }
        }
        return record.getStatus() == RecordParser.Status.MISQUOTED ? Exclusion.MALFORMED : null;
    }

    /** The label column is withheld, but it holds column names, which are not labeled values. */
    boolean holdsLabeledValue(int field) {
        return field >= labeled.length || (labeled[field] && field != labelColumn);
    }

    boolean isLabeled(int column) {
        return labeled[column];
    }

    /** Concatenated exports repeat their header. */
    private boolean repeatsHeader(RecordParser record) {
        for (int column = 0; column < labeled.length; column++) {
            String name = schema.getColumn(column).name();
            if (record.getFieldLength(column) < name.length()
                    || !readName(record, column).equals(name)) {
                return false;
            }
        }
        return true;
    }

    /** After a header in another order, the fields of sensitive columns would be read as those of public ones. */
    void verifyColumnOrder(RecordParser record) throws InvalidInputException {
        if (schema.getDelimiter() < 0
                || record.getStatus() == RecordParser.Status.BLANK
                || record.getFieldCount() != labeled.length
                || schema.findColumn(readName(record, 0)) < 0) {
            return;
        }
        long namedCount = IntStream.range(0, labeled.length)
                .mapToObj(field -> readName(record, field))
                .filter(name -> !name.isEmpty() && schema.findColumn(name) >= 0)
                .distinct()
                .count();
        if (namedCount == labeled.length && !repeatsHeader(record)) {
            throw new InvalidInputException(
                    "a line lists the columns in another order than the header or the policy; ingest each export as a file");
        }
    }

    /** A repeated header may start with its export's byte-order mark. */
    private static String readName(RecordParser record, int field) {
        return Policy.normalizeName(NAME_DECORATION.trimFrom(record.getFieldText(field)));
    }
}
