package org.lanford.quality;

import java.io.IOException;
import java.time.LocalDate;

/** Base mapper for Note rows. */
public abstract class NoteMapper<V> extends RecordMapper<Note, V> {
    @Override
    protected Note parseRecord(String line) throws IOException {
        return Note.parse(line);
    }

    @Override
    protected LocalDate getEventDate(Note row) {
        return row.time().toLocalDate();
    }
}
