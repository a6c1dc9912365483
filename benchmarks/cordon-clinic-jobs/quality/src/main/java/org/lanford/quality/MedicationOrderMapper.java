package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDate;

/** Base mapper for MedicationOrder rows. */
public abstract class MedicationOrderMapper<V> extends RecordMapper<MedicationOrder, V> {
    @Override
    protected MedicationOrder parseRecord(String line) throws IOException {
        return MedicationOrder.parse(line);
    }

    @Override
    protected LocalDate getEventDate(MedicationOrder row) {
        return row.orderedAt().toLocalDate();
    }
}
