package dev.cordon.runtime.orc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalTimesTest {
    private static final String ABANDONED_MESSAGE = "cannot be mapped on placeholders";

    private final TimeZone originalZone = TimeZone.getDefault();

    @AfterEach
    void restoreZone() {
        TimeZone.setDefault(originalZone);
    }

    @ParameterizedTest
    @CsvSource({"Australia/Sydney, 2021-10-03", "America/Sao_Paulo, 2007-02-25"})
    void dateThatHiveCompletesFromTheClockAbandonsTheRun(ZoneId zone, LocalDate date) {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        DateWritable writable = new DateWritable((int) date.toEpochDay());

        assertThatThrownBy(writable::get).hasMessageContaining(ABANDONED_MESSAGE);
        assertThat(writable).hasToString(date.toString());
        assertThat(new DateWritable(writable.getDays() + 1).get())
                .hasTime(date.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli());
    }

    @ParameterizedTest
    @CsvSource({
        "America/New_York, 2021-11-07T01:30",
        "Antarctica/Troll, 2022-10-30T02:59",
        "Pacific/Kwajalein, 1969-09-30T12:00"
    })
    void ambiguousTimeAbandonsTheRun(ZoneId zone, LocalDateTime time) {
        TimeZone.setDefault(TimeZone.getTimeZone(zone));

        assertThatThrownBy(() -> LocalTimes.toEpochMillis(time)).hasMessageContaining(ABANDONED_MESSAGE);
        assertThat(LocalTimes.toEpochMillis(time.plusDays(3)))
                .isEqualTo(time.plusDays(3).atZone(zone).toInstant().toEpochMilli());
    }
}
