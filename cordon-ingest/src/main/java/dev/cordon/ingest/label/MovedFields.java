package dev.cordon.ingest.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cordon.format.OriginalView;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.dictionary.WithholdingReason;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.record.LabelReader;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.ingest.RareField;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the fields of earlier files that must stay withheld in whichever file their rows now are. Unlike
 * {@link KeptFields}, it leaves out those that the dictionary still withholds, so that all workers can share it.
 */
public final class MovedFields {
    private static final int FIELD = Entries.VALUE;
    /** On the key of a column's name. */
    private static final int KNOWN_COLUMN = Entries.OWN_VALUE;

    private static final int KEPT_COLUMN = Entries.SHORT_VALUE;
    /** The fields were too many, so their columns are kept whole. */
    private static final long OVERFLOW = Entries.createKey(Entries.mix(1), false) | Entries.MARKER;

    private static final long PURGED = Entries.createKey(Entries.mix(2), false) | Entries.MARKER;

    /** In place of the subject's hash, in the key of a text that is withheld from every record. */
    private static final long ANY_SUBJECT = Entries.mix(3);

    private final int maxKeyCount;
    private final EntrySet markers = new EntrySet();
    private EntrySet fields = new EntrySet();

    public interface RecordLabeler {
        RecordLabels labelRecords(Records records) throws IOException;
    }

    /**
     * An earlier file.
     *
     * @param kept null unless its withheld fields stay withheld whatever the dictionary says
     * @param mayHaveLeft whether a column that now shows a labeled value counts as withdrawn
     */
    public record EarlierFile(Schema schema, @Nullable KeptFields kept, boolean precedesPurge, boolean mayHaveLeft) {}

    public MovedFields(int maxKeyCount) {
        this.maxKeyCount = maxKeyCount;
    }

    /** Adds another collection's {@link #listEntries}. */
    public void addEntry(long entry) {
        if (Entries.getFlags(entry) != FIELD) {
            markers.addEntry(entry);
        } else if (!hasEntry(markers, OVERFLOW) && fields.addEntry(entry) && fields.getSize() > maxKeyCount) {
            markers.addEntry(OVERFLOW);
            fields = new EntrySet();
        }
    }

    /** In ascending order, and empty if no field is kept. */
    public long[] listEntries() {
        return fields.getSize() == 0 && !hasEntry(markers, OVERFLOW)
                ? new long[0]
                : LongStream.concat(Arrays.stream(markers.toArray()), Arrays.stream(fields.toArray()))
                        .sorted()
                        .toArray();
    }

    /** Labels the rows of {@code block} again, and adds the fields for which that is not enough. */
    public void addBlock(EarlierFile file, OriginalView block, List<Integer> withdrawnColumns, RecordLabeler labeler)
            throws IOException {
        if (file.precedesPurge() && file.kept() instanceof KeptFields kept) {
            kept.visitExcludedFields(block, (record, column) -> {
                if (file.schema().getSubjectColumn() >= 0 || KeptFields.isSpecific(record, column)) {
                    // Its subject or its text identifies the field, so it needs no hash of the record.
                    addField(file, record, column, 0, true);
                }
            });
        }
        if (block.getRowCount() == 0) {
            return;
        }
        Schema schema = file.schema();
        int[] rowStarts = new int[block.getRowCount() + 1];
        Records rows = copyRows(schema, block, rowStarts);
        Relabeling current = new Relabeling(schema.getColumnCount(), rowStarts, labeler.labelRecords(rows));
        RecordParser record = rows.createParser();
        for (int column = 0; column < schema.getColumnCount(); column++) {
            if (schema.getColumn(column).isSensitive()) {
                continue;
            }
            BitSet keptRows = new BitSet();
            IntStream.of(block.getSanitizedView().getWithheldRows(column)).forEach(keptRows::set);
            BitSet withheldRows = (BitSet) keptRows.clone();
            current.matchedRows[column].andNot(keptRows);
            if (withdrawnColumns.contains(column) || (file.mayHaveLeft() && !current.matchedRows[column].isEmpty())) {
                keptRows.set(0, block.getRowCount());
            } else if (file.kept() == null) {
                keptRows.clear();
            }
            keptRows.andNot(current.withheldRows[column]);
            addEntry(getColumnKey(schema, column) | KNOWN_COLUMN);
            for (int row = keptRows.nextSetBit(0); row >= 0; row = keptRows.nextSetBit(row + 1)) {
                record.setRange(rowStarts[row], rowStarts[row + 1]);
                record.parseNextRecord();
                if (file.kept() == null || !file.kept().isAllowed(record, column)) {
                    addField(file, record, column, hashRecord(rows, record), withheldRows.get(row));
                }
            }
        }
    }

    private void addField(EarlierFile file, RecordParser record, int column, long recordHash, boolean wasWithheld) {
        long textHash = hashText(file.schema(), record, column);
        boolean hasSubject = file.schema().getSubjectColumn() >= 0;
        // Without a subject, only the dictionary can have withheld the field, and so from every record with its text.
        boolean followsText =
                !hasSubject && wasWithheld && file.precedesPurge() && KeptFields.isSpecific(record, column);
        addEntry(Entries.combineKeys(textHash, followsText ? ANY_SUBJECT : recordHash) | FIELD);
        if (hasSubject) {
            addEntry(Entries.combineKeys(textHash, hashSubject(file.schema(), record)) | FIELD);
        }
        addEntry(getColumnKey(file.schema(), column) | KEPT_COLUMN);
        if (file.precedesPurge()) {
            addEntry(PURGED);
        }
    }

    private static Records copyRows(Schema schema, OriginalView block, int[] rowStarts) {
        byte[] bytes = block.readParts().getFirst();
        RecordParser record = schema.createParser(bytes, 0, bytes.length);
        ByteArrayOutputStream rows = new ByteArrayOutputStream(bytes.length);
        BitSet allRows = new BitSet();
        allRows.set(0, block.getRowCount());
        KeptFields.parseRows(block, allRows, record, bytes.length, row -> {
            rows.write(bytes, record.getRecordStart(), record.getRecordEnd() - record.getRecordStart());
            rowStarts[row + 1] = rows.size();
        });
        return new Records(schema, rows.toByteArray(), rows.size(), 0);
    }

    /** For each column, the rows whose field is now withheld, and those of them that match a value of the dictionary. */
    private static final class Relabeling {
        final BitSet[] withheldRows;
        final BitSet[] matchedRows;

        Relabeling(int columnCount, int[] rowStarts, RecordLabels labels) {
            withheldRows = new BitSet[columnCount];
            matchedRows = new BitSet[columnCount];
            Arrays.setAll(withheldRows, _ -> new BitSet());
            Arrays.setAll(matchedRows, _ -> new BitSet());
            int start = 0;
            int index = 0;
            for (int entry = 0; entry < labels.getLengthsCount(); entry++) {
                int row = Arrays.binarySearch(rowStarts, start);
                for (int end = index + labels.getWithheldCounts(entry); index < end; index++) {
                    if (row >= 0) {
                        addField(row, labels.getWithheldFields(index));
                    }
                }
                start += labels.getLengths(entry);
            }
            for (RareField field : labels.getRareFieldsList()) {
                int row = Arrays.binarySearch(rowStarts, field.getRecordStart());
                if (row >= 0) {
                    addField(row, field.getWithheldField());
                }
            }
        }

        private void addField(int row, int withheldField) {
            int column = WithholdingReason.getColumnIndex(withheldField);
            int reason = WithholdingReason.getOrdinal(withheldField);
            withheldRows[column].set(row);
            matchedRows[column].set(
                    row,
                    reason == WithholdingReason.DICTIONARY.ordinal()
                            || reason == WithholdingReason.OWN_SUBJECT.ordinal());
        }
    }

    /** Whether a purge may have erased the cause of one of the fields. */
    public static boolean hasPurgedField(EntrySet entries) {
        return hasEntry(entries, PURGED);
    }

    /** As {@link KeptFields#listPositions}, for a set of {@link #listEntries}. */
    public static long[] listPositions(EntrySet entries, Records batch) {
        Schema schema = batch.schema();
        int[] columns = IntStream.range(0, schema.getColumnCount())
                .filter(column -> !schema.getColumn(column).isSensitive())
                .toArray();
        BitSet wholeColumns = new BitSet();
        for (int column : hasEntry(entries, OVERFLOW) ? columns : new int[0]) {
            // An unknown name may be that of a renamed column.
            wholeColumns.set(column, entries.getFlags(getColumnKey(schema, column)) != KNOWN_COLUMN);
        }
        LongStream.Builder positions = LongStream.builder();
        LabelReader reader = new LabelReader(batch);
        RecordParser record = reader.record;
        while (reader.readNextRecord()) {
            if (reader.getExclusion() != null) {
                continue;
            }
            long recordHash = hashRecord(batch, record);
            long subjectHash = schema.getSubjectColumn() < 0 ? recordHash : hashSubject(schema, record);
            for (int column : columns) {
                long textHash = hashText(schema, record, column);
                if (wholeColumns.get(column)
                        || hasEntry(entries, Entries.combineKeys(textHash, recordHash))
                        || hasEntry(entries, Entries.combineKeys(textHash, subjectHash))
                        || hasEntry(entries, Entries.combineKeys(textHash, ANY_SUBJECT))) {
                    positions.add(KeptFields.encodePosition(record, column));
                }
            }
        }
        return positions.build().toArray();
    }

    /** A short text may equal that of another column by chance. */
    private static long hashText(Schema schema, RecordParser record, int column) {
        return KeptFields.hashText(record, column)
                + (KeptFields.isSpecific(record, column)
                        ? 0
                        : schema.getColumn(column).name().hashCode());
    }

    private static long hashRecord(Records batch, RecordParser record) {
        return KeptFields.hashRecord(batch.bytes(), record.getRecordStart(), record.getRecordEnd());
    }

    private static long hashSubject(Schema schema, RecordParser record) {
        return KeptFields.hashText(record, schema.getSubjectColumn());
    }

    private static long getColumnKey(Schema schema, int column) {
        return Entries.createKey(
                Hashing.farmHashFingerprint64()
                        .hashString(schema.getColumn(column).name(), UTF_8)
                        .asLong(),
                false);
    }

    private static boolean hasEntry(EntrySet entries, long entry) {
        return entries.getFlags(Entries.getKey(entry)) != 0;
    }
}
