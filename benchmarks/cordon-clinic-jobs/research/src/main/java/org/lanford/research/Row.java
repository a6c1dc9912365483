package org.lanford.research;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/** One input record with access by column name. */
record Row(Table table, List<String> fields) {
    String getText(String column) {
        return fields.get(table.getIndex(column));
    }

    boolean isHeader() {
        return fields.getFirst().endsWith("_id");
    }

    /** Returns NaN for an empty, censored or non-numeric value. */
    double getNumber(String column) {
        String text = getText(column);
        if (text.isEmpty()) {
            return Double.NaN;
        }
        try {
            return Double.parseDouble(text);
        } catch (NumberFormatException exception) {
            return Double.NaN;
        }
    }

    LocalDate getDate(String column) {
        String text = getText(column);
        return LocalDate.parse(text.length() > 10 ? text.substring(0, 10) : text);
    }

    long getEpochSecond(String column) {
        return LocalDateTime.parse(getText(column).replace(' ', 'T')).toEpochSecond(ZoneOffset.UTC);
    }
}
