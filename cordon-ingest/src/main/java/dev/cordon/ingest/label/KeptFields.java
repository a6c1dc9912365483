package dev.cordon.ingest.label;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.record.LabelReader;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The fields and records that a file's earlier version withheld. The next version withholds them too, whatever the
 * dictionary says. A field is known by its record, or by its text and its subject.
 */
public final class KeptFields {
    /** Stands for a column in the position of a record that is left out. */
    static final int WHOLE_RECORD = -1;

    private static final HashFunction HASH = Hashing.farmHashFingerprint64();

    private final EntrySet keys = new EntrySet();
    private final EntrySet allowedKeys = new EntrySet();
    private final NormalizedText text = new NormalizedText();

    /** A field that is one of {@code allowedWords} is not kept. */
    public KeptFields(List<String> allowedWords) {
        for (String word : allowedWords) {
            text.setValue(word);
            allowedKeys.addEntry(text.computeKey() | Entries.VALUE);
        }
    }

    /** @param withdrawnColumns the columns whose every field is kept */
    public void addBlock(Schema schema, OriginalView block, List<Integer> withdrawnColumns) {
        block.getExcludedRecords().forEach(record -> addKey(hashRecord(record.bytes(), 0, record.bytes().length)));
        BitSet[] rowsByColumn = new BitSet[schema.getColumnCount()];
        BitSet rows = new BitSet();
        for (int column = 0; column < rowsByColumn.length; column++) {
            rowsByColumn[column] = new BitSet();
            if (withdrawnColumns.contains(column)) {
                rowsByColumn[column].set(0, block.getRowCount());
            } else if (block.getRowCount() > 0 && !schema.getColumn(column).isSensitive()) {
                IntStream.of(block.getSanitizedView().getWithheldRows(column)).forEach(rowsByColumn[column]::set);
            }
            rows.or(rowsByColumn[column]);
        }
        byte[] bytes = rows.isEmpty() ? new byte[0] : block.readParts().getFirst();
        RecordParser record = schema.createParser(bytes, 0, bytes.length);
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            record.setRange((int) block.getRowOffset(row), bytes.length);
            checkState(record.parseNextRecord(), "row %s has no record", row);
            long recordHash = hashRecord(bytes, record.getRecordStart(), record.getRecordEnd());
            for (int column = 0; column < rowsByColumn.length; column++) {
                if (rowsByColumn[column].get(row) && !isAllowed(record, column)) {
                    addKey(hashField(schema, column, recordHash));
                    addKey(hashSubjectField(schema, record, column, recordHash));
                }
            }
        }
    }

    private boolean isAllowed(RecordParser record, int column) {
        text.setValue(record, column);
        return allowedKeys.getFlags(text.computeKey()) != 0;
    }

    /** The kept fields and records of {@code batch}, in ascending order. */
    public long[] listPositions(Records batch) {
        if (keys.getSize() == 0) {
            return new long[0];
        }
        LongStream.Builder positions = LongStream.builder();
        Schema schema = batch.schema();
        LabelReader reader = new LabelReader(batch);
        RecordParser record = reader.record;
        while (reader.readNextRecord()) {
            long recordHash = hashRecord(batch.bytes(), record.getRecordStart(), record.getRecordEnd());
            if (hasKey(recordHash)) {
                positions.add(encodePosition(record, WHOLE_RECORD));
            }
            for (int column = 0; reader.getExclusion() == null && column < schema.getColumnCount(); column++) {
                if (!schema.getColumn(column).isSensitive()
                        && (hasKey(hashField(schema, column, recordHash))
                                || hasKey(hashSubjectField(schema, record, column, recordHash)))) {
                    positions.add(encodePosition(record, column));
                }
            }
        }
        return positions.build().toArray();
    }

    static long encodePosition(RecordParser record, int column) {
        return (long) record.getRecordStart() << Integer.SIZE | (column - WHOLE_RECORD);
    }

    /** A file's last record gains a terminator when another is appended. */
    private static long hashRecord(byte[] bytes, int start, int end) {
        int contentEnd = end;
        while (contentEnd > start && (bytes[contentEnd - 1] == '\n' || bytes[contentEnd - 1] == '\r')) {
            contentEnd--;
        }
        return HASH.hashBytes(bytes, start, contentEnd - start).asLong();
    }

    private static long hashField(Schema schema, int column, long context) {
        return Entries.mix(context + schema.getColumn(column).name().hashCode());
    }

    private static long hashSubjectField(Schema schema, RecordParser record, int column, long recordHash) {
        return hashField(
                schema,
                column,
                schema.getSubjectColumn() < 0
                        ? recordHash
                        : 31 * hashText(record, schema.getSubjectColumn()) + hashText(record, column));
    }

    private static long hashText(RecordParser record, int column) {
        return HASH.hashBytes(record.getFieldData(), record.getFieldStart(column), record.getFieldLength(column))
                .asLong();
    }

    private void addKey(long hash) {
        keys.addEntry(Entries.getKey(hash) | Entries.VALUE);
    }

    private boolean hasKey(long hash) {
        return keys.getFlags(Entries.getKey(hash)) != 0;
    }
}
