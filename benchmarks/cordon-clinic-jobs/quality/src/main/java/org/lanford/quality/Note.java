package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDateTime;
import org.apache.commons.csv.CSVRecord;

/** A row of notes. */
public record Note(
        String id, String patientId, String facilityId, String authorId, LocalDateTime time, String type, String text) {

    public static Note parse(String line) throws IOException {
        CSVRecord row = Fields.parseLine(line, 8);
        return new Note(
                row.get(0),
                row.get(2),
                row.get(3),
                row.get(4),
                Fields.parseTimestamp(row.get(5)),
                row.get(6),
                row.get(7));
    }
}
