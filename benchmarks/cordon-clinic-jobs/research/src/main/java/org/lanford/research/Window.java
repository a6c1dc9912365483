package org.lanford.research;

import java.time.LocalDate;
import org.apache.hadoop.conf.Configuration;

/** Inclusive date interval of window.days days ending on report.date; unbounded if report.date is unset. */
record Window(LocalDate start, LocalDate end) {
    static Window readSettings(Configuration configuration) {
        String date = configuration.get("report.date");
        if (date == null) {
            return new Window(LocalDate.MIN, LocalDate.MAX);
        }
        LocalDate end = LocalDate.parse(date);
        return new Window(end.minusDays(configuration.getInt("window.days", 365) - 1L), end);
    }

    boolean containsDate(Row row, String column) {
        if (end.equals(LocalDate.MAX)) {
            return true;
        }
        LocalDate date = row.getDate(column);
        return !date.isBefore(start) && !date.isAfter(end);
    }
}
