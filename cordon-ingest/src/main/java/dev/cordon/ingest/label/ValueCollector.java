package dev.cordon.ingest.label;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds the dictionary entries of one ingest, in two passes over all of its files. The first pass takes the labeled
 * values. Those of a public column are only candidates: the second pass drops each one that the same column also holds
 * unlabeled. Within a pass, batches may be given in any order and from any thread.
 */
public final class ValueCollector {
    /** Stands for the column of a value in a misaligned record; any public column clears it. */
    private static final int ANY_COLUMN = 0;

    private final EntrySet candidateKeys = new EntrySet();
    private final EntrySet clearedKeys = new EntrySet();
    private boolean hasMisalignedRecords;

    /**
     * What the first pass found in one batch.
     *
     * @param candidates pairs of a candidate's key and one of its entries
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Values(long[] entries, long[] candidates) {}

    public Values collectValues(Records records) throws InvalidInputException {
        BatchValues batch = new BatchValues(records.schema());
        RecordParser record = records.createParser();
        while (record.parseNextRecord()) {
            batch.labels.verifyColumnOrder(record);
            batch.addRecord(record);
            if (record.getStatus() == RecordParser.Status.MISALIGNED
                    && records.schema().getDelimiter() >= 0) {
                batch.addAlignedLines(records.bytes(), record.getRecordStart(), record.getContentEnd());
            }
        }
        addCandidateKeys(batch.keys.toArray(), batch.hasMisalignedRecords);
        return new Values(batch.entries.toArray(), batch.candidates.build().toArray());
    }

    private static final class BatchValues {
        final Schema schema;
        final LabelReader labels;
        final NormalizedText text = new NormalizedText();
        final EntrySet entries = new EntrySet();
        final EntrySet keys = new EntrySet();
        final LongStream.Builder candidates = LongStream.builder();
        boolean hasMisalignedRecords;

        BatchValues(Schema schema) {
            this.schema = schema;
            labels = new LabelReader(schema);
        }

        /** An unclosed quote joins whole records into one field, so each line is also read alone, and without quotes. */
        void addAlignedLines(byte[] bytes, int start, int end) {
            new String(bytes, start, end - start, ISO_8859_1)
                    .lines()
                    .flatMap(line -> Stream.of(line, line.replace('"', ' ')))
                    .forEach(line -> {
                        RecordParser record = schema.createParser(line.getBytes(ISO_8859_1), 0, line.length());
                        if (record.parseNextRecord() && record.getStatus() != RecordParser.Status.MISALIGNED) {
                            addRecord(record);
                        }
                    });
        }

        void addRecord(RecordParser record) {
            Exclusion exclusion = labels.readLabels(record);
            if (exclusion == Exclusion.BLANK || exclusion == Exclusion.HEADER) {
                return;
            }
            boolean misaligned = record.getStatus() == RecordParser.Status.MISALIGNED;
            hasMisalignedRecords |= misaligned;
            for (int field = 0; field < record.getFieldCount(); field++) {
                if (!misaligned && !labels.holdsLabeledValue(field)) {
                    continue;
                }
                Schema.Column column = misaligned || field >= schema.getColumnCount() ? null : schema.getColumn(field);
                text.setField(record, field);
                if (column != null && column.common()) {
                    continue;
                }
                if (misaligned || (column != null && column.isPublic())) {
                    if (!isCandidate(text)) {
                        continue;
                    }
                    long key = computeKey(
                            text, column == null ? ANY_COLUMN : column.name().hashCode());
                    if (keys.addEntry(key)) {
                        text.addEntries(entry -> candidates.add(key).add(entry));
                    }
                } else if (text.isDistinctive() || text.isCheckedInCode(0, text.getTokenCount())) {
                    text.addEntries(entries::addEntry);
                    if (column != null && column.matchWords()) {
                        addWords(text, entries);
                    }
                }
            }
        }
    }

    /** Short numbers of a public column are amounts and counts, which collide with a program's own. */
    private static boolean isCandidate(NormalizedText text) {
        return text.isDistinctive() || (text.hasLetters() && text.isCheckedInCode(0, text.getTokenCount()));
    }

    private static void addWords(NormalizedText text, EntrySet entries) {
        for (int token = 0; token < text.getTokenCount(); token++) {
            if (text.isCheckedInCode(token, token + 1)) {
                entries.addEntry(text.hashForCode(token, token + 1));
            }
        }
    }

    private synchronized void addCandidateKeys(long[] keys, boolean misaligned) {
        hasMisalignedRecords |= misaligned;
        for (long key : keys) {
            candidateKeys.addEntry(key);
        }
    }

    /** Whether the second pass is needed. */
    public synchronized boolean hasCandidates() {
        return candidateKeys.getSize() > 0;
    }

    public void clearUnlabeledCandidates(Records records) {
        Schema schema = records.schema();
        RecordParser record = records.createParser();
        LabelReader labels = new LabelReader(schema);
        NormalizedText text = new NormalizedText();
        EntrySet cleared = new EntrySet();
        while (record.parseNextRecord()) {
            if (labels.readLabels(record) != null) {
                continue;
            }
            for (int index = 0; index < schema.getColumnCount(); index++) {
                Schema.Column column = schema.getColumn(index);
                if (column.isPublic() && !labels.isLabeled(index) && record.getFieldLength(index) > 1) {
                    text.setField(record, index);
                    if (isCandidate(text)) {
                        addIfCandidate(computeKey(text, column.name().hashCode()), cleared);
                        if (hasMisalignedRecords) {
                            addIfCandidate(computeKey(text, ANY_COLUMN), cleared);
                        }
                    }
                }
            }
        }
        synchronized (this) {
            LongStream.of(cleared.toArray()).forEach(clearedKeys::addEntry);
        }
    }

    /** After the second pass: the entries of the {@code candidates} that no record left unlabeled. */
    public synchronized long[] selectEntries(long[] candidates) {
        LongStream.Builder entries = LongStream.builder();
        for (int index = 0; index < candidates.length; index += 2) {
            if (!clearedKeys.containsEntry(candidates[index])) {
                entries.add(candidates[index + 1]);
            }
        }
        return entries.build().toArray();
    }

    /** Runs both passes over batches that are in memory. */
    public static EntrySet collectDictionary(List<Records> batches) throws InvalidInputException {
        ValueCollector collector = new ValueCollector();
        List<Values> found = new ArrayList<>();
        for (Records batch : batches) {
            found.add(collector.collectValues(batch));
        }
        batches.forEach(collector::clearUnlabeledCandidates);
        EntrySet dictionary = new EntrySet();
        for (Values values : found) {
            LongStream.of(values.entries()).forEach(dictionary::addEntry);
            LongStream.of(collector.selectEntries(values.candidates())).forEach(dictionary::addEntry);
        }
        return dictionary;
    }

    private void addIfCandidate(long key, EntrySet cleared) {
        if (candidateKeys.containsEntry(key)) {
            cleared.addEntry(key);
        }
    }

    private static long computeKey(NormalizedText text, int columnHash) {
        return NormalizedText.mix(text.hashValue() + 2L * columnHash) | 1;
    }
}
