package dev.cordon.ingest.label;

import dev.cordon.ingest.label.dictionary.Dictionary;
import dev.cordon.ingest.label.dictionary.EntrySet;
import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.record.LabelReader;
import dev.cordon.ingest.label.text.NormalizedText;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The keys of the unlabeled values in some public columns of a batch: all that decides which candidates the batch cancels. */
public final class UnlabeledKeys {
    private final long[] skippedColumnKeys;

    /** With {@link Entries#PUBLIC_VALUE} if the text cancels a whole value, and not only a word. */
    private long[] keys = {};

    private int size;

    /** @param isSelected tests the {@linkplain ValueCollector#computeColumnKey key} of each public column */
    UnlabeledKeys(Records records, LongPredicate isSelected) {
        Schema schema = records.schema();
        IntStream.Builder selected = IntStream.builder();
        LongStream.Builder skipped = LongStream.builder();
        for (int index = 0; index < schema.getColumnCount(); index++) {
            if (schema.getColumn(index).isPublic() && !schema.isStructure(index)) {
                long columnKey = ValueCollector.computeColumnKey(schema.getColumn(index));
                if (isSelected.test(columnKey)) {
                    selected.add(index);
                } else {
                    skipped.add(columnKey);
                }
            }
        }
        skippedColumnKeys = skipped.build().toArray();
        int[] columnIndexes = selected.build().toArray();
        if (columnIndexes.length > 0) {
            readColumns(records, columnIndexes);
        }
    }

    /** Reads the columns that have one of {@code candidateKeys}. */
    public static UnlabeledKeys readKeys(Records records, Dictionary candidateKeys) {
        return new UnlabeledKeys(records, columnKey -> candidateKeys.getFlags(columnKey) != 0);
    }

    private void readColumns(Records records, int[] columnIndexes) {
        LabelReader labels = new LabelReader(records);
        NormalizedText text = new NormalizedText();
        EntrySet seenValues = new EntrySet();
        while (labels.readNextRecord()) {
            for (int index : columnIndexes) {
                Schema.Column column = records.schema().getColumn(index);
                if (labels.getExclusion() != null || labels.fields.isLabeled(index)) {
                    continue;
                }
                RecordParser entries = labels.record.parseEntries(index);
                RecordParser fields = entries == null ? labels.record : entries;
                int endField = entries == null ? index + 1 : entries.getFieldCount();
                for (int field = entries == null ? index : 0; field < endField; field++) {
                    if (fields.getFieldLength(field) > 2) {
                        text.setValue(fields, field);
                        addValue(text, column, seenValues);
                    }
                }
            }
        }
    }

    private void addValue(NormalizedText text, Schema.Column column, EntrySet seenValues) {
        // Deriving the spellings of a date or a list costs far more than this test.
        if (text.getTokenCount() > 1
                && !seenValues.addEntry(
                        Entries.combineKeys(text.computeKey(), column.key() + text.getLength(0, 1)) | Entries.VALUE)) {
            return;
        }
        do {
            if (BatchValues.isDictionaryValue(text, column)) {
                if (size == keys.length) {
                    keys = Arrays.copyOf(keys, Math.max(1 << 10, 2 * size));
                }
                // An unlabeled text that mentions a labeled name is a copy to withhold, and cancels no whole value or
                // item.
                keys[size++] = Entries.combineKeys(text.computeKey(), column.key())
                        | (text.getOrigin().countsInPublicFields() ? Entries.PUBLIC_VALUE : 0);
            }
        } while (text.decodeEscapes());
    }

    public long getHeapBytes() {
        return (long) (keys.length + skippedColumnKeys.length) * Long.BYTES;
    }

    /** Whether every column that has one of {@code candidateKeys} was read. */
    public boolean coversCandidates(Dictionary candidateKeys) {
        return LongStream.of(skippedColumnKeys).allMatch(key -> candidateKeys.getFlags(key) == 0);
    }

    /** Adds those of {@code candidateKeys} that the columns hold unlabeled to {@code cleared}. */
    public void findClearedKeys(Dictionary candidateKeys, EntrySet cleared) {
        for (int index = 0; index < size; index++) {
            long key = Entries.getKey(keys[index]);
            if (key != keys[index] && candidateKeys.getFlags(key) != 0) {
                cleared.addEntry(key | Entries.PUBLIC_VALUE);
            }
            long wordKey = ValueCollector.computeWordKey(key);
            if (candidateKeys.getFlags(wordKey) != 0) {
                cleared.addEntry(wordKey | Entries.PUBLIC_VALUE);
            }
        }
    }
}
