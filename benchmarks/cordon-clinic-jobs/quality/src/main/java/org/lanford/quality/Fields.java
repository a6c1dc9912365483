package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Field parsers for the CSV export. */
public final class Fields {
    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss");

    private Fields() {}

    public static CSVRecord parseLine(String line, int expectedCount) throws IOException {
        try (CSVParser parser = CSVParser.parse(line, CSVFormat.RFC4180)) {
            List<CSVRecord> records = parser.getRecords();
            if (records.size() != 1 || records.get(0).size() != expectedCount) {
                throw new IllegalArgumentException("Expected one record with " + expectedCount + " fields");
            }
            return records.get(0);
        }
    }

    public static LocalDateTime parseTimestamp(String value) {
        return LocalDateTime.parse(value, TIMESTAMP);
    }

    public static Integer parseOptionalInt(String value) {
        return value.isEmpty() ? null : Integer.valueOf(value);
    }

    public static Double parseOptionalDouble(String value) {
        return value.isEmpty() ? null : Double.valueOf(value);
    }
}
