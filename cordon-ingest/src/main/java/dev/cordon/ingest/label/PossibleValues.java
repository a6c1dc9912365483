package dev.cordon.ingest.label;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a labeled value may stand for, although it more often means just what it spells. */
final class PossibleValues {
    private static final Pattern INSTANT = Pattern.compile("\\s*\"?(?<date>\\d{4}-\\d\\d-\\d\\d)"
            + "[T ](?<hour>\\d\\d):(?:00|15|30)(?::00(?:\\.0+)?)? ?(?:Z|UTC|GMT|\\+00(?::?00)?)\"?\\s*");

    private static final int MIN_OFFSET_HOURS = -12;
    private static final int MAX_OFFSET_HOURS = 14;
    private static final Pattern HEXADECIMAL_TEXT =
            Pattern.compile("(?:[2-7][0-9a-f])*+[c-f][0-9a-f](?:[2-7c-f][0-9a-f])*+");

    private PossibleValues() {}

    /**
     * Returns the dates whose local midnight {@code value} is in UTC, or the text in windows-1252 whose bytes it lists. A
     * Parquet value that is not UTF-8 is stored in that way.
     */
    static List<String> listValues(String value) {
        if (HEXADECIMAL_TEXT.matcher(value).matches()) {
            return List.of(Escapes.decodeBytes(HexFormat.of().parseHex(value)));
        }
        Matcher instant = INSTANT.matcher(value);
        if (!instant.matches()) {
            return List.of();
        }
        try {
            LocalDate date = LocalDate.parse(instant.group("date"));
            int hour = Integer.parseInt(instant.group("hour"));
            return Stream.of(0, 1)
                    .filter(days -> 24 * days - hour >= MIN_OFFSET_HOURS && 24 * days - hour <= MAX_OFFSET_HOURS)
                    .map(days -> date.plusDays(days).toString())
                    .toList();
        } catch (DateTimeParseException e) {
            return List.of();
        }
    }
}
