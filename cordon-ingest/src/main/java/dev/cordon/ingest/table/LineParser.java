package dev.cordon.ingest.table;

import java.nio.charset.Charset;

/** Plain text: each line is a record of one field. */
sealed class LineParser extends RecordParser permits JsonLinesParser, TextFields {
    LineParser(byte[] bytes, int start, int end, Charset encoding) {
        super(bytes, start, end, encoding);
    }

    @Override
    int parseFields() {
        int end = ByteSearch.findLineEnd(bytes, recordStart, limit);
        addField(recordStart, end);
        return end;
    }
}
