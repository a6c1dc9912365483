package dev.cordon.ingest.label;

import com.google.common.base.Splitter;
import dev.cordon.ingest.table.FieldKinds;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a labeled value may stand for or consist of, although it more often means just what it spells. */
final class PossibleValues {
    private static final Pattern INSTANT = Pattern.compile("\\s*\"?(?<date>\\d{4}-\\d\\d-\\d\\d)"
            + "[T ](?<hour>\\d\\d):(?:00|15|30)(?::00(?:\\.0+)?)? ?(?:Z|UTC|GMT|\\+00(?::?00)?)\"?\\s*");

    private static final int MIN_OFFSET_HOURS = -12;
    private static final int MAX_OFFSET_HOURS = 14;
    private static final Pattern HEXADECIMAL_TEXT =
            Pattern.compile("(?:[2-7][0-9a-f])*+[c-f][0-9a-f](?:[2-7c-f][0-9a-f])*+");

    private static final Pattern LONG_WORD = Pattern.compile("(?:\\P{L}*+\\p{L}){6}");
    private static final Pattern COLLECTION = Pattern.compile("(?s)\\[.*]|\\{.*}");

    /** An element of an array in JSON, Python or SQL, or a member's name. */
    private static final Pattern ELEMENT =
            Pattern.compile("(?:b?+\"(?<double>(?:[^\"\\\\]++|\\\\.)*+)\"|b?+'(?<single>[^']*+)'"
                    + "|(?<bare>[^,{}\\[\\]\\s\"'][^,{}\\[\\]]*+))(?<colon>\\s*+:)?");

    /** A comma also occurs within names, addresses and amounts, so it separates only codes. */
    private static final Pattern ITEM_SEPARATOR = Pattern.compile("(?<!&#?\\w{1,10});|\\|");

    private static final Pattern CODE =
            Pattern.compile("(?=.*\\d)(?:(?=.*\\p{Lu})[\\w.-]{3,}|[\\w.-]{7,})|[^\\s@]++@\\S++");
    private static final Pattern NAME = Pattern.compile("\\p{Lu}\\S*+(?:\\s++\\p{Lu}\\S*+){1,8}");

    /** @param isOwnValueOnly whether {@code text} is too often an ordinary word or date to enter the dictionary */
    record Reading(String text, boolean isOwnValueOnly) {}

    private PossibleValues() {}

    static Stream<Reading> listReadings(String value) {
        // A Parquet value that is not UTF-8 is stored as hexadecimal. Short IDs of that form would spell most short
        // words.
        if (HEXADECIMAL_TEXT.matcher(value).matches()) {
            String text = Escapes.decodeBytes(HexFormat.of().parseHex(value));
            return Stream.of(new Reading(text, !LONG_WORD.matcher(text).lookingAt()));
        }
        Matcher instant = INSTANT.matcher(value);
        if (instant.matches()) {
            return listLocalDates(instant).map(date -> new Reading(date.toString(), true));
        }
        boolean isQuoted = value.length() > 1 && value.startsWith("\"") && value.endsWith("\"");
        return listItems((isQuoted ? value.substring(1, value.length() - 1).replace("\"\"", "\"") : value).strip())
                .filter(item -> item.text().length() > 2
                        && !Set.of("true", "false", "null", "none")
                                .contains(item.text().toLowerCase(Locale.ROOT)));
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

    private static Stream<Reading> listItems(String value) {
        if (COLLECTION.matcher(value).matches()) {
            return ELEMENT.matcher(value).results().flatMap(PossibleValues::readElement);
        }
        List<String> items = Splitter.on(ITEM_SEPARATOR).trimResults().splitToList(value);
        if (items.size() > 1) {
            return items.stream().map(item -> new Reading(item, !isCodeOrName(item)));
        }
        List<String> codes = Splitter.on(',').trimResults().splitToList(value);
        return codes.size() > 1 && codes.stream().allMatch(CODE.asMatchPredicate())
                ? codes.stream().map(code -> new Reading(code, false))
                : Stream.of();
    }

    private static Stream<Reading> readElement(MatchResult element) {
        String text = Stream.of("double", "single", "bare")
                .map(element::group)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow()
                .strip();
        if (element.group("colon") != null) {
            return isCodeOrName(text) && !FieldKinds.isPropertyName(text)
                    ? Stream.of(new Reading(text, false))
                    : Stream.of();
        }
        return Stream.of(new Reading(text, !isCodeOrName(text) && text.chars().noneMatch(Character::isUpperCase)));
    }

    private static boolean isCodeOrName(String item) {
        return CODE.matcher(item).matches() || NAME.matcher(item).matches();
    }
}
