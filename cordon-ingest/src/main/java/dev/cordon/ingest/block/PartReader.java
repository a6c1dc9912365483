package dev.cordon.ingest.block;

import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.table.Records;
import dev.cordon.ingest.table.Schema;
import dev.cordon.protocol.ingest.RecordLabels;
import java.io.IOException;
import java.io.InputStream;

/** Reads a file again behind the {@link BlockCutter}, which therefore holds no record however much is withheld. */
public final class PartReader {
    private final InputStream input;
    private final Schema schema;
    private int preambleBytes;

    public PartReader(InputStream input, Schema schema, int preambleBytes) {
        this.input = input;
        this.schema = schema;
        this.preambleBytes = preambleBytes;
    }

    /** Returns the next records, which {@code labels} describe. */
    public LabeledRecords readPart(RecordLabels labels) throws IOException {
        byte[] bytes = new byte
                [labels.getLengthsList().stream().mapToInt(Integer::intValue).sum()];
        if (input.readNBytes(bytes, 0, bytes.length) < bytes.length) {
            throw new InvalidInputException("the file changed during the ingest");
        }
        Records records = new Records(schema, bytes, bytes.length, preambleBytes);
        preambleBytes = 0;
        return new LabeledRecords(records, labels);
    }
}
