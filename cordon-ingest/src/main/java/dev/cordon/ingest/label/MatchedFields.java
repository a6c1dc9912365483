package dev.cordon.ingest.label;

import com.google.common.hash.Hashing;
import dev.cordon.format.ColumnVector;
import dev.cordon.format.FieldBytes;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.dictionary.WithholdingReason;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.ingest.RareField;
import dev.cordon.protocol.ingest.RecordLabels;
import java.util.BitSet;
import java.util.List;

/**
 * The fields of a file's next version that match a labeled value. If the earlier version showed one, a pool that compared
 * the two would learn which field it is. Thread-safe.
 */
public final class MatchedFields {
    /** Any field of the column with this text matches. */
    private static final int MATCHED = Entries.VALUE;
    /** Only those of some subjects do, which have keys of their own. */
    private static final int MATCHED_FOR_SUBJECT = Entries.OWN_VALUE;

    private static final List<WithholdingReason> REASONS = List.of(WithholdingReason.values());

    private final Schema earlier;
    private final EntrySet keys = new EntrySet();
    /** Of the earlier version, as the keys' columns are. */
    private final BitSet columns = new BitSet();

    public MatchedFields(Schema earlier) {
        this.earlier = earlier;
    }

    public synchronized void addBatch(Records batch, RecordLabels labels) {
        ColumnHistory history = new ColumnHistory(earlier, batch.schema());
        RecordParser record = batch.createParser();
        for (int entry = 0, start = 0, index = 0;
                index < labels.getWithheldFieldsCount();
                start += labels.getLengths(entry++)) {
            int end = index + labels.getWithheldCounts(entry);
            if (index < end) {
                record.setRange(start, start + labels.getLengths(entry));
                record.parseNextRecord();
            }
            for (; index < end; index++) {
                addField(history, record, labels.getWithheldFields(index));
            }
        }
        for (RareField field : labels.getRareFieldsList()) {
            record.setRange(field.getRecordStart(), field.getRecordStart() + field.getRecordLength());
            record.parseNextRecord();
            addField(history, record, field.getWithheldField());
        }
    }

    private void addField(ColumnHistory history, RecordParser record, int withheldField) {
        Schema schema = history.next();
        int column = WithholdingReason.getColumnIndex(withheldField);
        WithholdingReason reason = REASONS.get(WithholdingReason.getOrdinal(withheldField));
        if (schema.isStructure(column) || !followsText(schema, record, column, reason)) {
            return;
        }
        int subject = schema.getSubjectColumn();
        boolean needsSubject = reason != WithholdingReason.DICTIONARY
                && subject >= 0
                && record.getFieldLength(subject) > 0
                && !schema.isNullMarker(record, subject);
        long textHash = hashStoredField(record, column);
        for (int source : history.listSources(column)) {
            // A stricter class withholds more by the operator's choice.
            if (earlier.getColumn(source).columnClass()
                    != schema.getColumn(column).columnClass()) {
                continue;
            }
            columns.set(source);
            long key = Entries.combineKeys(textHash, source);
            keys.addEntry(key | (needsSubject ? MATCHED_FOR_SUBJECT : MATCHED));
            if (needsSubject) {
                keys.addEntry(Entries.combineKeys(key, hashStoredField(record, subject)) | MATCHED);
            }
        }
    }

    /** Whether the text, with the subject if the record has one, identifies the field. A public field may only repeat its own record's value. */
    private static boolean followsText(Schema schema, RecordParser record, int column, WithholdingReason reason) {
        return switch (reason) {
            case DICTIONARY, OWN_SUBJECT -> true;
            case OWN_RECORD, LABEL ->
                !schema.getColumn(column).isPublic()
                        && !schema.isNullMarker(record, column)
                        && KeptFields.isSpecific(record, column);
            default -> false;
        };
    }

    /** The earlier version's columns that may show a matching field. */
    public synchronized List<Integer> listColumns() {
        return columns.stream().boxed().toList();
    }

    /** Those of {@link #listColumns} that do so in {@code block} of the earlier version. */
    public synchronized List<Integer> findShowingColumns(OriginalView block) {
        return columns.stream()
                .filter(column -> block.getRowCount() > 0 && showsField(block, column))
                .boxed()
                .toList();
    }

    private boolean showsField(OriginalView block, int column) {
        ColumnVector vector = block.getSanitizedView().getColumn(column);
        BitSet withheldRows = BitSet.valueOf(vector.getWithheldBits());
        int[] codes = vector.getDictionarySize() > 0 ? vector.getCodes() : null;
        BitSet unmatchedCodes = new BitSet();
        FieldBytes field = new FieldBytes();
        for (int row = withheldRows.nextClearBit(0);
                row < block.getRowCount();
                row = withheldRows.nextClearBit(row + 1)) {
            if (codes != null && unmatchedCodes.get(codes[row])) {
                continue;
            }
            long key = Entries.combineKeys(hashStoredField(vector, row, field), column);
            int flags = keys.getFlags(key);
            if (flags == MATCHED_FOR_SUBJECT && earlier.getSubjectColumn() >= 0) {
                long subjectHash = hashStoredField(block.getColumn(earlier.getSubjectColumn()), row, field);
                flags = keys.getFlags(Entries.combineKeys(key, subjectHash));
            } else if (flags == 0 && codes != null) {
                unmatchedCodes.set(codes[row]);
            }
            if ((flags & MATCHED) != 0) {
                return true;
            }
        }
        return false;
    }

    private static long hashStoredField(ColumnVector vector, int row, FieldBytes field) {
        vector.readField(row, field);
        return hashBytes(field.array, field.offset, field.length);
    }

    private static long hashStoredField(RecordParser record, int column) {
        return hashBytes(record.getFieldData(), record.getStoredStart(column), record.getStoredLength(column));
    }

    /** An export may start or stop quoting its fields. */
    private static long hashBytes(byte[] data, int start, int length) {
        int quoteLength = length >= 2 && data[start] == '"' && data[start + length - 1] == '"' ? 1 : 0;
        return Hashing.farmHashFingerprint64()
                .hashBytes(data, start + quoteLength, length - 2 * quoteLength)
                .asLong();
    }
}
