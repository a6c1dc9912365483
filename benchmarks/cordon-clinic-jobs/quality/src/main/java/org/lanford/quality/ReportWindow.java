package org.lanford.quality;

import java.time.LocalDate;
import org.apache.hadoop.conf.Configuration;

/** Inclusive date range of quality.lookback.days ending on quality.report.date; unbounded without a date. */
public record ReportWindow(LocalDate start, LocalDate end) {
    public static ReportWindow from(Configuration conf) {
        String date = conf.get("quality.report.date");
        if (date == null) {
            return new ReportWindow(LocalDate.MIN, LocalDate.MAX);
        }
        LocalDate end = LocalDate.parse(date);
        return new ReportWindow(end.minusDays(conf.getInt("quality.lookback.days", 30) - 1L), end);
    }

    public boolean contains(LocalDate date) {
        return !date.isBefore(start) && !date.isAfter(end);
    }
}
