package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDate;
import org.apache.commons.csv.CSVRecord;

/** A row of diagnoses. */
public record Diagnosis(
        String patientId,
        String facilityId,
        LocalDate date,
        String code,
        String type,
        String presentOnAdmission,
        String providerId) {

    public static Diagnosis parse(String line) throws IOException {
        CSVRecord row = Fields.parseLine(line, 10);
        return new Diagnosis(
                row.get(1), row.get(2), LocalDate.parse(row.get(3)), row.get(5), row.get(7), row.get(8), row.get(9));
    }
}
