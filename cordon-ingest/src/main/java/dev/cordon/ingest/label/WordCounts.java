package dev.cordon.ingest.label;

import dev.cordon.ingest.table.RecordParser;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The number of words in each field of a few consecutive records. */
final class WordCounts {
    private static final int MIN_RECORDS = 2;
    private static final int MAX_RECORDS = 20;
    private static final double MIN_RECORD_SHARE = 0.75;

    private final List<int[]> countsByRecord = new ArrayList<>();

    private WordCounts(Records records, int start, int end) {
        RecordParser record = records.schema().createParser(records.bytes(), start, end);
        while (countsByRecord.size() < MAX_RECORDS && record.parseNextRecord()) {
            if (record.getStatus() == RecordParser.Status.WELL_FORMED) {
                countsByRecord.add(IntStream.range(0, record.getFieldCount())
                        .map(field ->
                                ListItems.countWords(record.getFieldText(field).strip()))
                        .toArray());
            }
        }
    }

    /** Whether, of a sensitive column and one that may leave, one has more words before {@code line} and the other after it. */
    static boolean areColumnsSwappedAfter(RecordParser line, Records records) {
        Schema schema = records.schema();
        WordCounts before = new WordCounts(records, records.preambleBytes(), line.getRecordStart());
        WordCounts after = new WordCounts(records, line.getRecordEnd(), records.length());
        for (int first = 0; first < schema.getColumnCount(); first++) {
            for (int second = 0; second < schema.getColumnCount(); second++) {
                if (schema.getColumn(first).isSensitive()
                                != schema.getColumn(second).isSensitive()
                        && before.hasMoreWords(first, second)
                        && after.hasMoreWords(second, first)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasMoreWords(int column, int otherColumn) {
        return countsByRecord.size() >= MIN_RECORDS
                && countsByRecord.stream()
                                .filter(counts -> counts[column] > counts[otherColumn])
                                .count()
                        >= MIN_RECORD_SHARE * countsByRecord.size();
    }
}
