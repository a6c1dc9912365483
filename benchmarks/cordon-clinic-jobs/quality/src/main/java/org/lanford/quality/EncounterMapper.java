package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDate;

/** Base mapper for Encounter rows. */
public abstract class EncounterMapper<V> extends RecordMapper<Encounter, V> {
    @Override
    protected Encounter parseRecord(String line) throws IOException {
        return Encounter.parse(line);
    }

    @Override
    protected LocalDate getEventDate(Encounter row) {
        return row.admitTime().toLocalDate();
    }
}
