package dev.cordon.bench.night;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;

/** A workload whose history is followed by any number of days, each with about 1% new rows and new patients. */
public interface DailyWorkload extends Workload {
    LocalDate LAST_HISTORY_DATE = LocalDate.of(2026, 12, 31);

    /** Writes only the files of {@code day}, from 1, and the policies that differ from the history's. */
    void generateDay(Path dataDirectory, int day) throws IOException;

    /** A table of text files, in which {@link DailyNights} alters a digit. */
    String getCorrectedTable();

    OutputDigests computeDigests(Path outputDirectory) throws IOException;

    default Map<String, String> getVariablesOfDay(String dataPath, int day) {
        return Map.of("DATA", dataPath, "DATE", LAST_HISTORY_DATE.plusDays(day).toString());
    }
}
