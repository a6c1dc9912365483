package dev.cordon.ingest.label.text;

import com.google.common.base.CharMatcher;
import dev.cordon.ingest.label.text.Reading.Origin;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a labeled value may stand for or consist of, although it more often means just what it spells. */
final class PossibleValues {
    private static final Pattern INSTANT = Pattern.compile("\\s*\"?(?<date>\\d{4}-\\d\\d-\\d\\d)"
            + "[T ](?<hour>\\d\\d):(?:00|15|30)(?::00(?:\\.0+)?)? ?(?<zone>Z|UTC|GMT|\\+00(?::?00)?)?\"?\\s*");

    private static final int MIN_OFFSET_HOURS = -12;
    private static final int MAX_OFFSET_HOURS = 14;
    private static final Pattern HEXADECIMAL_TEXT =
            Pattern.compile("(?:[2-7][0-9a-f])*+[c-f][0-9a-f](?:[2-7c-f][0-9a-f])*+");

    private static final Pattern LONG_WORD = Pattern.compile("(?:\\P{L}*+\\p{L}){6}");

    private static final CharMatcher BRACKET = CharMatcher.anyOf("[]");

    private PossibleValues() {}

    /**
     * @param isCut whether {@code value} is itself a result of this method, and so needs no further cut
     * @param isFreeText as in {@link CutText}
     */
    static List<Reading> listReadings(String value, boolean isCut, boolean isFreeText) {
        // A Parquet value that is not UTF-8 is stored as hexadecimal. Short IDs of that form would spell most short
        // words.
        if (isHexadecimal(value) && HEXADECIMAL_TEXT.matcher(value).matches()) {
            String text = Escapes.decodeBytes(HexFormat.of().parseHex(value));
            return List.of(new Reading(text, LONG_WORD.matcher(text).lookingAt() ? Origin.WHOLE : Origin.GUESS));
        }
        boolean isQuoted = value.length() > 1 && value.startsWith("\"") && value.endsWith("\"");
        String text = (isQuoted ? value.substring(1, value.length() - 1).replace("\"\"", "\"") : value).strip();
        List<Reading> typedReadings = TypedValues.listReadings(BRACKET.trimFrom(text));
        if (typedReadings.isEmpty() && !isCut) {
            List<Reading> pieces = Pieces.listReadings(text, isFreeText);
            pieces.removeIf(piece -> piece.text().equals(text));
            return pieces;
        }
        if (typedReadings.isEmpty()) {
            return typedReadings;
        }
        Matcher instant = INSTANT.matcher(text);
        if (!instant.matches()) {
            return typedReadings;
        }
        // Without a zone, it is more often a local time, whose date a public column may hold on purpose.
        Origin origin = instant.group("zone") == null ? Origin.PART : Origin.GUESS;
        return Stream.concat(
                        typedReadings.stream(),
                        listLocalDates(instant).map(date -> new Reading(date.toString(), origin)))
                .toList();
    }

    private static boolean isHexadecimal(String value) {
        int index = 0;
        while (index < value.length() && HexFormat.isHexDigit(value.charAt(index))) {
            index++;
        }
        return index == value.length();
    }

    /** The dates whose midnight {@code instant} is in some zone. */
    private static Stream<LocalDate> listLocalDates(Matcher instant) {
        try {
            LocalDate date = LocalDate.parse(instant.group("date"));
            int hour = Integer.parseInt(instant.group("hour"));
            return Stream.of(0, 1)
                    .filter(days -> 24 * days - hour >= MIN_OFFSET_HOURS && 24 * days - hour <= MAX_OFFSET_HOURS)
                    .map(date::plusDays);
        } catch (DateTimeParseException e) {
            return Stream.of();
        }
    }
}
