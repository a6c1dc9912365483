package dev.cordon.ingest.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.format.BlockView;
import dev.cordon.format.ColumnVector;
import dev.cordon.format.FieldBytes;
import dev.cordon.protocol.files.ColumnClass;
import dev.cordon.protocol.files.Table;
import java.nio.charset.Charset;
import java.util.BitSet;

/** Searches a sanitized block for values that entered the dictionary after the {@link Labeler} read its records. */
public final class LaterLabels {
    private LaterLabels() {}

    public static boolean occurIn(BlockView sanitized, Table table, Dictionary dictionary) {
        // The parser of JSON Lines decodes its fields to UTF-8.
        Charset encoding = table.getFormat().equals("jsonl") ? UTF_8 : Charset.forName(table.getEncoding());
        NormalizedText text = new NormalizedText();
        FieldBytes field = new FieldBytes();
        for (int columnIndex = 0; columnIndex < sanitized.getColumnCount(); columnIndex++) {
            if (sanitized.getFacts(columnIndex).alwaysWithheld()) {
                continue;
            }
            boolean isPublic = table.getColumns(columnIndex).getColumnClass() == ColumnClass.COLUMN_CLASS_PUBLIC;
            ColumnVector column = sanitized.getColumn(columnIndex);
            BitSet withheldRows = BitSet.valueOf(column.getWithheldBits());
            for (int rowIndex = withheldRows.nextClearBit(0);
                    rowIndex < sanitized.getRowCount();
                    rowIndex = withheldRows.nextClearBit(rowIndex + 1)) {
                column.readField(rowIndex, field);
                text.setText(field.array, field.offset, field.length, encoding);
                if (isPublic ? text.isDistinctive() && text.equalsValue(dictionary) : text.containsValue(dictionary)) {
                    return true;
                }
            }
        }
        return false;
    }
}
