package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDate;

/** Base mapper for LabResult rows. */
public abstract class LabResultMapper<V> extends RecordMapper<LabResult, V> {
    @Override
    protected LabResult parseRecord(String line) throws IOException {
        return LabResult.parse(line);
    }

    @Override
    protected LocalDate getEventDate(LabResult row) {
        return row.collectedAt().toLocalDate();
    }
}
