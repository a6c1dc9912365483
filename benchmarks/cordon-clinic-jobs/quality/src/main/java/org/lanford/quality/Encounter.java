package org.lanford.quality;

import java.io.IOException;
import java.time.Duration;
import java.time.LocalDateTime;
import org.apache.commons.csv.CSVRecord;

/** A row of encounters. Optional numbers and timestamps are null when absent. */
public record Encounter(
        String id,
        String patientId,
        String facilityId,
        String department,
        EncounterType type,
        LocalDateTime admitTime,
        LocalDateTime dischargeTime,
        String providerId,
        int age,
        String acuity,
        String diagnosisCode,
        String disposition,
        String payer,
        Integer systolic,
        Integer diastolic,
        Integer heartRate,
        Integer respiratoryRate,
        Double temperature) {

    public static Encounter parse(String line) throws IOException {
        CSVRecord row = Fields.parseLine(line, 21);
        return new Encounter(
                row.get(0),
                row.get(1),
                row.get(2),
                row.get(3),
                EncounterType.valueOf(row.get(4)),
                Fields.parseTimestamp(row.get(5)),
                row.get(6).isEmpty() ? null : Fields.parseTimestamp(row.get(6)),
                row.get(7),
                Integer.parseInt(row.get(8)),
                row.get(9),
                row.get(10),
                row.get(11),
                row.get(12),
                Fields.parseOptionalInt(row.get(13)),
                Fields.parseOptionalInt(row.get(14)),
                Fields.parseOptionalInt(row.get(15)),
                Fields.parseOptionalInt(row.get(16)),
                Fields.parseOptionalDouble(row.get(17)));
    }

    public boolean isDischarged() {
        return dischargeTime != null && !dischargeTime.isBefore(admitTime);
    }

    public boolean hasVitals() {
        return systolic != null && heartRate != null && respiratoryRate != null && temperature != null;
    }

    public long getStayMinutes() {
        return Duration.between(admitTime, dischargeTime).toMinutes();
    }
}
