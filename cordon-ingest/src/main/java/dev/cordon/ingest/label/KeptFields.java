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
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The fields and records that a file's earlier version withheld. The next version withholds them too, whatever the
 * dictionary says. A field is known by its text alone if no field of the earlier version showed that, and otherwise by its
 * record, or by its text and its subject.
 */
public final class KeptFields {
    /** Stands for a column in the position of a record that is left out. */
    static final int WHOLE_RECORD = -1;

    private static final HashFunction HASH = Hashing.farmHashFingerprint64();
    private static final int KEPT = Entries.VALUE;
    private static final int SHOWN = Entries.PUBLIC_VALUE;
    private static final int MIN_LETTERS = 3;
    private static final int MIN_DIGITS = 5;

    private final Schema earlier;
    private final EntrySet keys = new EntrySet();
    private final EntrySet allowedKeys = new EntrySet();
    private final BitSet wholeColumns = new BitSet();
    private final NormalizedText text = new NormalizedText();
    private boolean hasTexts;

    /** A field that is one of {@code allowedWords} is not kept. */
    public KeptFields(Schema earlier, List<String> allowedWords) {
        this.earlier = earlier;
        for (String word : allowedWords) {
            text.setValue(word);
            allowedKeys.addEntry(text.computeKey() | Entries.VALUE);
        }
    }

    /** Keeps every field of these columns of the earlier version, in new records too. */
    public void addWholeColumns(List<Integer> columns) {
        columns.forEach(wholeColumns::set);
    }

    /** @param withdrawnColumns the columns whose every field is kept */
    public void addBlock(OriginalView block, List<Integer> withdrawnColumns) {
        block.getExcludedRecords().forEach(record -> addKey(hashRecord(record.bytes(), 0, record.bytes().length)));
        visitExcludedFields(block, (excluded, column) -> {
            long textHash = hashText(excluded, column);
            if (earlier.getSubjectColumn() >= 0) {
                addKey(hashField(column, 31 * hashText(excluded, earlier.getSubjectColumn()) + textHash));
            }
            if (isSpecific(excluded, column)) {
                addKey(textHash);
                hasTexts = true;
            }
        });
        BitSet[] rowsByColumn = listKeptRows(block, withdrawnColumns);
        BitSet rows = new BitSet();
        List.of(rowsByColumn).forEach(rows::or);
        byte[] bytes = rows.isEmpty() ? new byte[0] : block.readParts().getFirst();
        RecordParser record = earlier.createParser(bytes, 0, bytes.length);
        parseRows(block, rows, record, bytes.length, row -> {
            long recordHash = hashRecord(bytes, record.getRecordStart(), record.getRecordEnd());
            for (int column = 0; column < rowsByColumn.length; column++) {
                if (rowsByColumn[column].get(row) && !isAllowed(record, column)) {
                    long textHash = hashText(record, column);
                    addKey(hashField(column, recordHash));
                    if (earlier.getSubjectColumn() >= 0) {
                        addKey(hashField(column, 31 * hashText(record, earlier.getSubjectColumn()) + textHash));
                    }
                    if (isSpecific(record, column)) {
                        addKey(textHash);
                        hasTexts = true;
                    }
                }
            }
        });
    }

    /** Visits each scanned field of the records that were left out. Any of them may have been the cause, and may lose that by a purge. */
    void visitExcludedFields(OriginalView block, ObjIntConsumer<RecordParser> visitor) {
        block.getExcludedRecords().forEach(excluded -> {
            RecordParser record = earlier.createParser(excluded.bytes(), 0, excluded.bytes().length);
            if (!record.parseNextRecord()
                    || record.getStatus() == RecordParser.Status.MISALIGNED
                    || record.getStatus() == RecordParser.Status.BLANK
                    || record.getFieldCount() < earlier.getColumnCount()) {
                return;
            }
            for (int column = 0; column < earlier.getColumnCount(); column++) {
                var declared = earlier.getColumn(column);
                // A header has the column's name.
                if (!declared.isSensitive()
                        && !declared.isPublic()
                        && !earlier.isStructure(column)
                        && record.getFieldLength(column) > 0
                        && !earlier.isNullMarker(record, column)
                        && !record.getFieldText(column).equals(declared.name())
                        && !isAllowed(record, column)) {
                    visitor.accept(record, column);
                }
            }
        });
    }

    /** Whether {@link #addShownFields} can have an effect. */
    public boolean hasTexts() {
        return hasTexts;
    }

    /**
     * Takes each block again, after all were added. A text that has left stays visible in other records, or the pool would
     * learn that it is labeled in one.
     */
    public void addShownFields(OriginalView block, List<Integer> withdrawnColumns) {
        BitSet[] rowsByColumn = listKeptRows(block, withdrawnColumns);
        BitSet rows = new BitSet();
        rows.set(0, block.getRowCount());
        byte[] bytes = rows.isEmpty() ? new byte[0] : block.readParts().getFirst();
        RecordParser record = earlier.createParser(bytes, 0, bytes.length);
        parseRows(block, rows, record, bytes.length, row -> {
            for (int column = 0; column < rowsByColumn.length; column++) {
                if (!earlier.getColumn(column).isSensitive() && !rowsByColumn[column].get(row)) {
                    long key = Entries.getKey(hashText(record, column));
                    if (keys.getFlags(key) == KEPT) {
                        keys.addEntry(key | SHOWN);
                    }
                }
            }
        });
    }

    private BitSet[] listKeptRows(OriginalView block, List<Integer> withdrawnColumns) {
        BitSet[] rowsByColumn = new BitSet[earlier.getColumnCount()];
        for (int column = 0; column < rowsByColumn.length; column++) {
            rowsByColumn[column] = new BitSet();
            if (block.getRowCount() == 0 || earlier.getColumn(column).isSensitive()) {
                continue;
            }
            if (withdrawnColumns.contains(column)) {
                rowsByColumn[column].set(0, block.getRowCount());
            } else {
                IntStream.of(block.getSanitizedView().getWithheldRows(column)).forEach(rowsByColumn[column]::set);
            }
        }
        return rowsByColumn;
    }

    static void parseRows(OriginalView block, BitSet rows, RecordParser record, int end, IntConsumer action) {
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            record.setRange((int) block.getRowOffset(row), end);
            checkState(record.parseNextRecord(), "row %s has no record", row);
            action.accept(row);
        }
    }

    boolean isAllowed(RecordParser record, int column) {
        text.setValue(record, column);
        return allowedKeys.getFlags(text.computeKey()) != 0;
    }

    /** Whether the text is about long enough for the dictionary. A shorter one equals others by chance. */
    static boolean isSpecific(RecordParser record, int column) {
        byte[] data = record.getFieldData();
        int start = record.getFieldStart(column);
        int length = record.getFieldLength(column);
        int letterCount = 0;
        int digitCount = 0;
        for (int index = start; index < start + length && letterCount < MIN_LETTERS; index++) {
            letterCount += data[index] < 0 || Character.isLetter(data[index]) ? 1 : 0;
            digitCount += Character.isDigit(data[index]) ? 1 : 0;
        }
        return letterCount + digitCount >= (letterCount > 0 ? MIN_LETTERS : MIN_DIGITS);
    }

    /** The kept fields and records of {@code batch}, in ascending order. */
    public long[] listPositions(Records batch) {
        if (keys.getSize() == 0 && wholeColumns.isEmpty()) {
            return new long[0];
        }
        LongStream.Builder positions = LongStream.builder();
        Schema schema = batch.schema();
        ColumnHistory history = new ColumnHistory(earlier, schema);
        List<Sources> sourcesByColumn = IntStream.range(0, schema.getColumnCount())
                .mapToObj(column -> new Sources(history.listSources(column), history.listSourcesInRecord(column)))
                .toList();
        LabelReader reader = new LabelReader(batch);
        RecordParser record = reader.record;
        while (reader.readNextRecord()) {
            long recordHash = hashRecord(batch.bytes(), record.getRecordStart(), record.getRecordEnd());
            if (hasKey(recordHash)) {
                positions.add(encodePosition(record, WHOLE_RECORD));
            }
            if (reader.getExclusion() != null) {
                continue;
            }
            long subjectHash = schema.getSubjectColumn() < 0 ? 0 : hashText(record, schema.getSubjectColumn());
            for (int column = 0; column < schema.getColumnCount(); column++) {
                if (!schema.getColumn(column).isSensitive()
                        && isKept(sourcesByColumn.get(column), recordHash, subjectHash, hashText(record, column))) {
                    positions.add(encodePosition(record, column));
                }
            }
        }
        return positions.build().toArray();
    }

    /** As in {@link ColumnHistory}. */
    private record Sources(List<Integer> columns, List<Integer> columnsInRecord) {}

    private boolean isKept(Sources sources, long recordHash, long subjectHash, long textHash) {
        for (int column : sources.columnsInRecord()) {
            if (hasKey(hashField(column, recordHash))) {
                return true;
            }
        }
        for (int column : sources.columns()) {
            if (wholeColumns.get(column) || hasKey(hashField(column, 31 * subjectHash + textHash))) {
                return true;
            }
        }
        return hasKey(textHash);
    }

    static long encodePosition(RecordParser record, int column) {
        return (long) record.getRecordStart() << Integer.SIZE | (column - WHOLE_RECORD);
    }

    /** A file's last record gains a terminator when another is appended. */
    static long hashRecord(byte[] bytes, int start, int end) {
        int contentEnd = end;
        while (contentEnd > start && (bytes[contentEnd - 1] == '\n' || bytes[contentEnd - 1] == '\r')) {
            contentEnd--;
        }
        return hashField(
                WHOLE_RECORD, HASH.hashBytes(bytes, start, contentEnd - start).asLong());
    }

    private static long hashField(int column, long context) {
        return Entries.mix(context + column);
    }

    static long hashText(RecordParser record, int column) {
        return HASH.hashBytes(record.getFieldData(), record.getFieldStart(column), record.getFieldLength(column))
                .asLong();
    }

    private void addKey(long hash) {
        keys.addEntry(Entries.getKey(hash) | KEPT);
    }

    private boolean hasKey(long hash) {
        return keys.getFlags(Entries.getKey(hash)) == KEPT;
    }
}
