package dev.cordon.runtime.orc;

import dev.cordon.runtime.symbolic.RowScope;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.TimeZone;

/** The dates and wall-clock times that ORC reads alike, whatever the writer's calendar and time zone. */
final class LocalTimes {
    /** Before it, the reader's hybrid calendar may differ from the table's proleptic one. */
    private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 16).toEpochDay();

    /** ORC and Hive guess an offset from an instant that is wrong by up to one transition's length. */
    private static final long TRANSITION_MARGIN_MILLIS = Duration.ofHours(1).toMillis();

    private LocalTimes() {}

    static int requireGregorianDay(long epochDay) {
        if (epochDay < FIRST_GREGORIAN_DAY) {
            throw RowScope.abandonRun();
        }
        return (int) epochDay;
    }

    /** Returns the instant of {@code time} in the default zone, unless that zone's offset changes near it. */
    static long toEpochMillis(LocalDateTime time) {
        long wallMillis = time.toInstant(ZoneOffset.UTC).toEpochMilli();
        TimeZone zone = TimeZone.getDefault();
        int offset = zone.getOffset(wallMillis - zone.getOffset(wallMillis));
        long millis = wallMillis - offset;
        if (zone.getOffset(millis - TRANSITION_MARGIN_MILLIS) != offset
                || zone.getOffset(millis + TRANSITION_MARGIN_MILLIS) != offset) {
            throw RowScope.abandonRun();
        }
        return millis;
    }
}
