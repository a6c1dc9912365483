package dev.cordon.ingest.label;

import com.google.common.base.CharMatcher;
import dev.cordon.ingest.label.Reading.Origin;
import dev.cordon.ingest.table.FieldKinds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a labeled value as a map without brackets, such as {@code "a"=>"x", "b"=>"y"}, {@code a=1;b=2} or {@code a:1}. */
final class MapEntries {
    private static final String QUOTED = "(?<![\\w\\\\])(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|'[^']*+')(?!\\w)";

    private static final Pattern TOKEN = compileTokenPattern(",;|\\t\\r\\n");
    /** These delimiters also occur within keys and values, so one counts only if it separates several entries. */
    private static final List<Pattern> INNER_TOKENS = Stream.of("&", "/", "\\^~\\p{Cntrl}", " ")
            .map(MapEntries::compileTokenPattern)
            .toList();

    private static final CharMatcher OPERATOR = CharMatcher.anyOf("=:>");
    private static final Pattern ENTRY = Pattern.compile("(?s)(?<key>" + QUOTED
            + "|(?![\"'])(?:(?!->)[^=:])++)\\s*+(?<operator>=>|=(?!=)|->|:(?![:/\\\\]) ?+)(?<value>.*)");
    private static final Pattern QUOTED_TEXT = Pattern.compile(QUOTED);

    /** A token that starts with a date or time, or with a MAC or IPv6 address, up to its first colon. */
    private static final Pattern TIME_OR_ADDRESS = Pattern.compile("\\p{XDigit}{0,4}:\\p{XDigit}{0,4}:"
            + "|(?:\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?|\\d\\d?[-/.]\\d\\d?[-/.]\\d{2,4}):"
            + "|(?:[^=:\"']*(?:[\\s_+-]|\\dT))?\\d\\d?:\\d|[^=:\"']*\\d:\\d\\d?:\\d\\d");

    /** @param isAmbiguous whether prose uses the operator too, as in {@code Plan: rest} or {@code ER -> ICU} */
    private record Entry(String key, String value, boolean isAmbiguous) {
        Stream<Reading> listReadings() {
            // An ID is data however often it occurs.
            boolean isId = ListItems.isCode(key) && !FieldKinds.isPropertyName(key);
            return Stream.of(
                    new Reading(key, isId ? Origin.ITEM : Origin.UNBRACKETED_KEY),
                    new Reading(value, isAmbiguous ? Origin.PART : Origin.ITEM));
        }
    }

    private MapEntries() {}

    private static Pattern compileTokenPattern(String delimiters) {
        return Pattern.compile("(?:" + QUOTED + "|[^" + delimiters + "])++");
    }

    /**
     * Returns the keys and values of {@code text}, or nothing if it contains a clause of prose. Ambiguous entries count
     * only if {@code text} has several entries and no other token.
     */
    static Stream<Reading> listReadings(String text) {
        if (OPERATOR.matchesNoneOf(text) || ListItems.isCollection(text) || ListItems.hasEntity(text)) {
            return Stream.of();
        }
        List<Entry> entries = new ArrayList<>();
        boolean hasOtherToken = false;
        boolean hasLongToken = false;
        for (String token : splitTokens(text, TOKEN)) {
            List<Entry> tokenEntries = parseEntries(token);
            if (ListItems.isLongClause(token) && tokenEntries.stream().allMatch(Entry::isAmbiguous)) {
                return Stream.of();
            }
            hasOtherToken |= tokenEntries.isEmpty();
            hasLongToken |= tokenEntries.size() == 1 && ListItems.isLongClause(token);
            entries.addAll(tokenEntries);
        }
        if (hasOtherToken && hasLongToken && entries.size() == 1) {
            return Stream.of();
        }
        if (hasOtherToken || entries.size() == 1) {
            entries.removeIf(Entry::isAmbiguous);
        }
        return entries.stream()
                .flatMap(Entry::listReadings)
                .filter(reading -> ListItems.isPart(reading.text()))
                .flatMap(ListItems::demoteKeyword);
    }

    private static List<String> splitTokens(String text, Pattern tokenPattern) {
        return tokenPattern
                .matcher(text)
                .results()
                .map(token -> token.group().strip())
                .filter(token -> !token.isEmpty())
                .toList();
    }

    private static List<Entry> parseEntries(String token) {
        Optional<Entry> entry = parseEntry(token);
        List<Entry> possibleEntries = new ArrayList<>(entry.stream().toList());
        if (entry.isPresent() && OPERATOR.matchesAnyOf(entry.get().value())) {
            for (Pattern tokenPattern : INNER_TOKENS) {
                List<String> innerTokens = splitTokens(token, tokenPattern);
                List<Entry> entries = innerTokens.stream()
                        .flatMap(innerToken -> parseEntry(innerToken).stream())
                        .toList();
                if (entries.size() > 1 && entries.size() == innerTokens.size()) {
                    return entries;
                }
                if (entries.size() > 1 && !entry.get().isAmbiguous()) {
                    entries.stream().filter(inner -> !inner.isAmbiguous()).forEach(possibleEntries::add);
                }
            }
        }
        return possibleEntries;
    }

    private static Optional<Entry> parseEntry(String token) {
        Matcher entry = ENTRY.matcher(token);
        if (!entry.matches()
                || ListItems.isLongClause(entry.group("key"))
                || TIME_OR_ADDRESS.matcher(token).lookingAt()) {
            return Optional.empty();
        }
        String key = entry.group("key").strip();
        String value =
                CharMatcher.anyOf("]})").trimTrailingFrom(entry.group("value")).strip();
        String operator = entry.group("operator");
        boolean isHeading = operator.equals(": ") || (operator.equals(":") && value.isEmpty());
        boolean isAmbiguous = (isHeading || operator.equals("->")) && key.equals(removeQuotes(key));
        return Optional.of(new Entry(removeQuotes(key), removeQuotes(value), isAmbiguous));
    }

    private static String removeQuotes(String text) {
        return QUOTED_TEXT.matcher(text).matches() ? text.substring(1, text.length() - 1) : text;
    }
}
