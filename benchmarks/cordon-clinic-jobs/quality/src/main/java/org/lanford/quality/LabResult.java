package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDateTime;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVRecord;

/** A row of lab_results. The value remains a string because it is not always numeric. */
public record LabResult(
        String id,
        String encounterId,
        String patientId,
        String facilityId,
        LocalDateTime collectedAt,
        LocalDateTime resultedAt,
        String testCode,
        String value,
        String unit,
        String flag,
        String priority,
        String status) {
    private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?");

    public static LabResult parse(String line) throws IOException {
        CSVRecord row = Fields.parseLine(line, 16);
        return new LabResult(
                row.get(0),
                row.get(1),
                row.get(2),
                row.get(3),
                LocalDateTime.parse(row.get(4)),
                row.get(5).isEmpty() ? null : LocalDateTime.parse(row.get(5)),
                row.get(6),
                row.get(8),
                row.get(9),
                row.get(12),
                row.get(13),
                row.get(14));
    }

    public boolean isVerified() {
        return "FINAL".equals(status) || "CORRECTED".equals(status);
    }

    public boolean isNumeric() {
        return NUMBER.matcher(value).matches();
    }
}
