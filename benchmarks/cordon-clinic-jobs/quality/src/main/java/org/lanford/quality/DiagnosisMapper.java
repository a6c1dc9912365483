package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDate;

/** Base mapper for Diagnosis rows. */
public abstract class DiagnosisMapper<V> extends RecordMapper<Diagnosis, V> {
    @Override
    protected Diagnosis parseRecord(String line) throws IOException {
        return Diagnosis.parse(line);
    }

    @Override
    protected LocalDate getEventDate(Diagnosis row) {
        return row.date();
    }
}
