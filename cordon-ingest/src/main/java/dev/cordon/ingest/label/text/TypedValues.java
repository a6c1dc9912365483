package dev.cordon.ingest.label.text;

import static dev.cordon.ingest.table.AsciiClasses.countDigits;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.cordon.ingest.label.text.Reading.Origin;
import dev.cordon.ingest.table.AsciiClasses;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Equates the spellings of a date, a timestamp or a decimal. Searched texts and labeled values both get their dates in ISO
 * 8601. The remaining variants, such as a timestamp's T or a decimal's trailing zeros, are derived from the value alone,
 * so that a field which is already in ISO 8601 is searched once.
 */
final class TypedValues {
    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

    private static final int[] MONTH_TRIGRAMS = MONTHS.stream()
            .mapToInt(name -> name.charAt(0) | name.charAt(1) << 8 | name.charAt(2) << 16)
            .toArray();
    private static final long MONTH_FILTER = IntStream.of(MONTH_TRIGRAMS)
            .mapToLong(trigram -> 1L << hashTrigram(trigram))
            .reduce(0, (all, bit) -> all | bit);

    private static final String MONTH =
            "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
                    + "|sep(?:t(?:ember)?)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)";

    /** An underscore separates the fields in a file's name. Several spaces have become one; see {@link #normalizeDates}. */
    private static final String SEPARATOR = "(?: ?[-/._,\\\\] ?| )";

    /** Three fields in any usual order, and an optional time of day. {@link #formatDate} validates the fields. */
    private static final Pattern DATE = Pattern.compile(("(?i)(?:(?<!\\d)(?=\\d)|(?<![a-z])(?=[a-z]))"
                    + "(?<first>\\d{4}|\\d\\d?|#)(?:st|nd|rd|th)?(?:~(?:(?:day )?of |the )?|(?<=\\d)(?=[a-z]))"
                    + "(?<second>\\d\\d?|#)(?:st|nd|rd|th)?(?:(?:~|\\., ?)(?:of |')?|(?<=[a-z])'?(?=\\d))"
                    + "(?<third>\\d{4}|\\d\\d?)(?!\\d|:\\d\\d?\\b(?!:))"
                    + "(?:(?:T|:|,? (?:at )?)(?<hour>\\d\\d?)[:.](?<minute>\\d\\d)(?:[:.](?<seconds>\\d\\d)(?:[.,:]\\d++)?)?"
                    + "(?: ?(?<period>[ap])\\.?m\\b\\.?)?)?")
            .replace("#", MONTH)
            .replace("~", SEPARATOR));

    private static final Pattern WEEKDAY =
            Pattern.compile("(?i)\\b(?:(?:mon|tues?|wed(?:nes)?|thu(?:rs?)?|fri|sat(?:ur)?|sun)"
                    + "(?:day)?)\\b\\.?,? ?(?:the )?(?=\\d|" + MONTH + ")");

    /** The notation of C's ctime, {@code java.util.Date} and Unix's date, in which a time and a zone precede the year. */
    private static final Pattern YEAR_AFTER_TIME = Pattern.compile(("(?i)\\b(?<day># \\d\\d?|\\d\\d? #),? (?:at )?"
                    + "(?<time>\\d\\d?:\\d\\d(?::\\d\\d)?(?:\\.\\d++)?(?: ?[ap]m)?)"
                    + "(?: [a-z]{1,5})?(?: ?[-+]\\d\\d(?::?\\d\\d)?)?,? (?<year>\\d{4})(?!\\d)")
            .replace("#", MONTH));

    /** The timestamp of HL7 and DICOM, to the minute or further. */
    private static final Pattern COMPACT_TIMESTAMP = Pattern.compile(
            "(?<!\\d)(?<year>(?:19|20)\\d\\d)(?<month>0\\d|1[0-2])"
                    + "(?<day>[0-3]\\d)T?(?<hour>[01]\\d|2[0-3])(?<minute>[0-5]\\d)(?:(?<seconds>[0-5]\\d)(?:\\d{3})?)?(?!\\d)");

    /** A month's name may be this many tokens before its year, as in {@code Mar 14 09:30:15 AM GMT+01:00 1961}. */
    private static final int MAX_MONTH_DISTANCE = 9;

    private static final Pattern TWO_DIGIT_FIELDS = Pattern.compile("\\d[/:]\\d");
    private static final Set<String> ORDINAL_SUFFIXES = Set.of("st", "nd", "rd", "th");

    /** Three numbers with two equal separators, unlike a range such as {@code 10-12.50}. */
    private static final Pattern SHORT_DATE = Pattern.compile("\\d++ ?([-/._]) ?\\d++ ?\\1|.*/");

    private static final Pattern EQUAL_SEPARATORS = Pattern.compile("\\w++([-/.])\\w++\\1");
    private static final Pattern ISO_TEXT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d(?: \\d\\d:.*)?");
    private static final Pattern ISO_TIMESTAMP =
            Pattern.compile("(?<date>\\d{4}-\\d\\d-\\d\\d)[T ](?<time>\\d\\d:\\d\\d:\\d\\d)Z?");
    private static final Pattern ZONE =
            Pattern.compile(" ?(?:Z|[A-Z]{3,4})? ?(?:[-+]\\d\\d(?::?\\d\\d)?)?(?:\\[[\\w/]++]| ?[A-Z]\\w++/\\w++"
                    + "| ?\\((?:[A-Z]{3,4}|[A-Z][\\w ]+ Time)\\)| ?[A-Z][\\w ]+ Time)?");
    private static final Pattern DECIMAL =
            Pattern.compile("[-+]?(?<whole>\\d++(?:,\\d{3})*+)\\.(?<fraction>\\d{0,30}[1-9])0*+");

    /** A decimal with zeros after its second place, but no fraction of a second. A comma is a decimal separator if it separates neither thousands nor a list. */
    private static final Pattern PADDED_DECIMAL =
            Pattern.compile("(?<whole>(?<=\\d\\.)(?<!\\d:\\d\\d\\.)|(?<!\\d,?)\\d{4,}+,(?!\\d++,\\d))"
                    + "(?=\\d{3})(?<fraction>\\d{0,30}[1-9])0++(?!\\d)");

    /** A month and a day in either order, and a year. With the year first, a date has the tokens of ISO 8601 already. */
    private static final Pattern COMPACT_DATE =
            Pattern.compile("(?<!\\d)(?<first>[0-3]\\d)(?<second>[0-3]\\d)(?<year>(?:19|20)\\d\\d)(?!\\d)");

    private static final int COMPACT_DATE_LENGTH = "14032026".length();
    private static final int MAX_TIMESTAMP_LENGTH = 96;
    private static final int DATE_LENGTH = "2026-03-14".length();
    private static final int MINUTE_LENGTH = "2026-03-14 09:30".length();

    private TypedValues() {}

    /** Returns false only if neither {@link #listSpellings} nor, for a value, {@link #listReadings} adds a spelling. */
    static boolean mayHaveSpellings(NormalizedText text, boolean isValue) {
        int tokenCount = text.getTokenCount();
        if (isValue && tokenCount > 1 && text.isNumber(0)) {
            int lastLength = text.getLength(tokenCount - 1, tokenCount);
            boolean isTimestamp = tokenCount > 4 && text.getLength(0, 1) == 4 && text.getLength(0, 3) == 8;
            boolean isUnusualFraction = lastLength == 1 || (text.getBigram(text.getLength() - 1) & 0xFF) == '0';
            if (isTimestamp || (isUnusualFraction && text.isNumber(0, tokenCount) && text.hasCharacter('.'))) {
                return true;
            }
        }
        for (int index = 0; index < text.getNumberCount(); index++) {
            int token = text.getNumberToken(index);
            if (mayBeCompactDate(text, token)
                    || mayBeCompactTimestamp(text, token)
                    || (token > 0 && !isValue && mayBePaddedFraction(text, token))
                    || (token > 1 && mayEndDate(text, token))) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayBeCompactDate(NormalizedText text, int token) {
        int start = text.getTokenStart(token);
        return text.getLength(token, token + 1) == COMPACT_DATE_LENGTH
                && (text.getBigram(start + 4) == ('1' | '9' << 8) || text.getBigram(start + 4) == ('2' | '0' << 8))
                && (text.getBigram(start) & 0xFF) <= '3'
                && (text.getBigram(start + 2) & 0xFF) <= '3';
    }

    private static boolean mayBeCompactTimestamp(NormalizedText text, int token) {
        int length = text.getLength(token, token + 1);
        boolean hasTime = length == COMPACT_DATE_LENGTH
                ? token + 2 < text.getTokenCount() && text.getLength(token + 1, token + 2) == 1
                : length == "202603140930".length()
                        || length == "20260314093015".length()
                        || length == "20260314093015000".length();
        return hasTime
                && startsWithCentury(text, token)
                && (text.getBigram(text.getTokenStart(token) + 4) & 0xFF) <= '1';
    }

    private static boolean startsWithCentury(NormalizedText text, int token) {
        int bigram = text.getBigram(text.getTokenStart(token));
        return bigram == ('1' | '9' << 8) || bigram == ('2' | '0' << 8);
    }

    /** Whether the numbers from {@code token} follow a month's name, or start with a date or a time of day. */
    static boolean isDateOrTime(NormalizedText text, int token) {
        if (token > 0 && isMonth(text, token - 1)) {
            return true;
        }
        if (token + 3 > text.getTokenCount() || text.getLength(token + 1, token + 2) > 2) {
            return false;
        }
        int firstLength = text.getLength(token, token + 1);
        int lastLength = text.getLength(token + 2, token + 3);
        return firstLength == 4
                ? lastLength <= 2 && startsWithCentury(text, token)
                : firstLength <= 2
                        && (lastLength == 4
                                ? startsWithCentury(text, token + 2)
                                : TWO_DIGIT_FIELDS.matcher(text.getSpelling()).find());
    }

    private static boolean mayBePaddedFraction(NormalizedText text, int token) {
        return text.getLength(token, token + 1) > 2
                && text.isNumber(token - 1)
                && (text.getBigram(text.getTokenStart(token + 1) - 1) & 0xFF) == '0'
                && !text.isZero(token)
                && text.mayHaveForm(NumericForms.PADDED_DECIMAL);
    }

    private static boolean mayEndDate(NormalizedText text, int token) {
        int length = text.getLength(token, token + 1);
        int secondLength = text.getLength(token - 1, token);
        int firstLength = text.getLength(token - 2, token - 1);
        if (length == 3 || length > 4) {
            return false;
        }
        boolean isYear = length == 4 && startsWithCentury(text, token);
        for (int month = Math.max(0, token - (isYear ? MAX_MONTH_DISTANCE : 3)); month < token; month++) {
            if (isMonth(text, month) && (month + 1 == token || isYear || text.isNumber(month + 1))) {
                return true;
            }
        }
        if (!text.isNumber(token - 1) || secondLength > 2) {
            // As in 1961年3月14日.
            return !text.isAscii()
                    && token >= 4
                    && text.getLength(token - 4, token - 3) == 4
                    && startsWithCentury(text, token - 4);
        }
        if (!text.isNumber(token - 2)) {
            return isYear && firstLength == 2 && ORDINAL_SUFFIXES.contains(text.formatTokens(token - 2, token - 1));
        }
        return firstLength == 4
                ? length <= 2
                        && (length + secondLength < 4 || hasUnusualTime(text, token + 1))
                        && text.mayHaveForm(NumericForms.LONG_DATE)
                : firstLength <= 2
                        && length > 1
                        && text.mayHaveForm(length == 4 ? NumericForms.LONG_DATE : NumericForms.SHORT_DATE);
    }

    /** Whether the tokens from {@code token} may be a time with an hour of one digit, or with AM or PM. */
    private static boolean hasUnusualTime(NormalizedText text, int token) {
        for (int next = token; next < Math.min(text.getTokenCount(), token + 5); next++) {
            int first = text.getBigram(text.getTokenStart(next)) & 0xFF;
            if (first == 'a'
                    || first == 'p'
                    || (next == token && text.isNumber(next) && text.getLength(next, next + 1) == 1)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isMonth(NormalizedText text, int token) {
        int length = text.getLength(token, token + 1);
        return length >= 3
                && length <= "september".length()
                && isMonthPrefix((int) text.getWindow(text.getTokenStart(token)) & 0xFFFFFF);
    }

    /** For three ASCII letters in lower case, with the first in the lowest byte. */
    private static boolean isMonthPrefix(int trigram) {
        return (MONTH_FILTER & 1L << hashTrigram(trigram)) != 0 && Ints.contains(MONTH_TRIGRAMS, trigram);
    }

    private static int hashTrigram(int trigram) {
        return (trigram * 0x9E3779B1) >>> 26;
    }

    /** Returns a searched {@code text} with its dates in ISO 8601, and with its decimals without trailing zeros. */
    static List<String> listSpellings(NormalizedText text) {
        boolean mayHaveDate = IntStream.range(0, text.getNumberCount())
                .map(text::getNumberToken)
                .anyMatch(token -> (token > 1 && mayEndDate(text, token)) || mayBeCompactTimestamp(text, token));
        List<String> spellings = new ArrayList<>();
        if (mayHaveDate) {
            String normalized = normalizeDates(text.getSpelling());
            // Four digits after a time need not be the year.
            Stream.of(moveYears(normalized), normalized)
                    .distinct()
                    .forEach(each -> spellings.addAll(listIsoSpellings(each, true)));
        }
        if (text.mayHaveForm(NumericForms.PADDED_DECIMAL)) {
            spellings.add(PADDED_DECIMAL.matcher(text.getSpelling()).replaceAll("${whole}${fraction}"));
        }
        if (text.mayHaveForm(NumericForms.COMPACT_DATE)) {
            spellings.add(separateCompactDates(text.getSpelling()));
        }
        return spellings;
    }

    /** Returns {@code text} with single ASCII spaces and without weekdays, and with each time apart from its date. */
    private static String normalizeDates(String text) {
        String normalized = collapseWhitespace(AsciiClasses.isAscii(text) ? text : foldSeparators(text));
        if (hasDigitRun(normalized, COMPACT_DATE_LENGTH)) {
            normalized = COMPACT_TIMESTAMP
                    .matcher(normalized)
                    .replaceAll(time -> "${year}-${month}-${day} ${hour}:${minute}"
                            + (time.group("seconds") == null ? "" : ":${seconds}"));
        }
        // A weekday only keeps a date from being the whole text.
        if (normalized.length() <= MAX_TIMESTAMP_LENGTH && normalized.chars().anyMatch(AsciiClasses::isLetter)) {
            normalized = WEEKDAY.matcher(normalized).replaceAll("");
        }
        return normalized;
    }

    private static String collapseWhitespace(String text) {
        char[] characters = text.toCharArray();
        int length = 0;
        boolean followsSpace = false;
        for (char character : characters) {
            boolean isSpace = character < 0x80
                    ? character == ' ' | (character >= '\t' & character <= '\r')
                    : CharMatcher.whitespace().matches(character);
            characters[length] = isSpace ? ' ' : character;
            length += isSpace & followsSpace ? 0 : 1;
            followsSpace = isSpace;
        }
        return new String(characters, 0, length);
    }

    private static String moveYears(String text) {
        return hasMonthBeforeTime(text) ? YEAR_AFTER_TIME.matcher(text).replaceAll("${day} ${year} ${time}") : text;
    }

    /** Returns false only if {@link #YEAR_AFTER_TIME}, which is slow to search a note, has no match. */
    private static boolean hasMonthBeforeTime(String text) {
        for (int colon = text.indexOf(':', 1); colon >= 0; colon = text.indexOf(':', colon + 1)) {
            int start = Math.max(0, colon - "September 14, at 09".length());
            if (AsciiClasses.isDigit(text.charAt(colon - 1))
                    && IntStream.range(start, colon).anyMatch(index -> startsMonth(text, index))) {
                return true;
            }
        }
        return false;
    }

    /** Keeps the letters, whose other spellings {@link Escapes} derives from the original. */
    private static String foldSeparators(String text) {
        char[] characters = text.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            char character = characters[index];
            if (character < 0x80) {
                continue;
            }
            if (Character.getType(character) == Character.DASH_PUNCTUATION || "\u2212年月년월".indexOf(character) >= 0) {
                characters[index] = '-';
            } else if (Character.isDigit(character)) {
                characters[index] = Character.forDigit(Character.digit(character, 10), 10);
            } else if (character == '\uFF0F' || character == '’') {
                characters[index] = character == '’' ? '\'' : '/';
            }
        }
        return new String(characters);
    }

    private static boolean hasDigitRun(String text, int minLength) {
        int length = 0;
        for (int index = 0; index < text.length() && length < minLength; index++) {
            length = AsciiClasses.isDigit(text.charAt(index)) ? length + 1 : 0;
        }
        return length == minLength;
    }

    private static String separateCompactDates(String text) {
        return COMPACT_DATE.matcher(text).replaceAll("${first}/${second}/${year}");
    }

    /** Returns {@code text} with its dates in ISO 8601, for each order of month and day and each century that may be meant. */
    private static List<String> listIsoSpellings(String text, boolean includesOverlaps) {
        List<MatchResult> overlaps = new ArrayList<>();
        List<MatchResult> dates = findDates(text, overlaps);
        List<String> spellings = new ArrayList<>();
        for (int variant = 0; variant < 4 && includesOverlaps && !overlaps.isEmpty(); variant++) {
            StringJoiner spelling = new StringJoiner("; ");
            for (MatchResult date : overlaps) {
                spelling.add(formatDate(date, variant % 2 == 1, variant < 2 ? "19" : "20"));
            }
            spellings.add(spelling.toString());
        }
        boolean hasShortYear =
                dates.stream().anyMatch(date -> date.group("third").length() < 4 && !isYearFirst(date));
        for (int variant = 0; variant < (hasShortYear ? 4 : 2) && !dates.isEmpty(); variant++) {
            StringBuilder spelling = new StringBuilder();
            int end = 0;
            for (MatchResult date : dates) {
                spelling.append(text, end, date.start())
                        .append(formatDate(date, variant % 2 == 1, variant < 2 ? "19" : "20"));
                end = date.end();
            }
            spellings.add(spelling.append(text, end, text.length()).toString());
        }
        return spellings;
    }

    /**
     * Tries {@link #DATE} only where a number or the name of a month starts. A match may start with the number before a date, as in
     * {@code 98.6 3/4/1961}, so a date that ends with a full year or has {@link #EQUAL_SEPARATORS} replaces a match that it overlaps.
     * Adds to {@code overlaps} each valid match that it leaves out.
     */
    private static List<MatchResult> findDates(String text, List<MatchResult> overlaps) {
        List<MatchResult> dates = new ArrayList<>();
        int certainEnd = 0;
        Matcher date = DATE.matcher(text).useTransparentBounds(true);
        for (int index = 0; index < text.length(); index++) {
            char previous = index == 0 ? ' ' : text.charAt(index - 1);
            boolean mayStart = AsciiClasses.isDigit(text.charAt(index))
                    ? !AsciiClasses.isDigit(previous)
                    : !AsciiClasses.isLetter(previous) && startsMonth(text, index);
            if (mayStart && date.region(index, text.length()).lookingAt()) {
                String group = date.group();
                boolean isValid = ISO_TEXT.matcher(group).matches()
                        || !formatDate(date, false, "19").equals(group);
                boolean isCertain = isValid
                        && (date.group("third").length() == 4
                                || EQUAL_SEPARATORS.matcher(group).lookingAt());
                if (isCertain
                        && index >= certainEnd
                        && !dates.isEmpty()
                        && dates.getLast().end() > index) {
                    overlaps.add(dates.removeLast());
                }
                if (isValid) {
                    (dates.isEmpty() || dates.getLast().end() <= index ? dates : overlaps).add(date.toMatchResult());
                }
                if (isCertain && index >= certainEnd) {
                    certainEnd = date.end();
                    // Only its year can start another date.
                    index = isYearFirst(date) || date.group("third").length() < 4
                            ? date.end() - 1
                            : date.start("third") - 1;
                }
            }
        }
        return dates;
    }

    private static boolean startsMonth(String text, int index) {
        if (index + 3 > text.length()) {
            return false;
        }
        int trigram = 0;
        for (int position = index + 2; position >= index; position--) {
            trigram = trigram << Byte.SIZE | Math.min(text.charAt(position), 0x80) | ' ';
        }
        return isMonthPrefix(trigram);
    }

    /** Returns the match unchanged if it is no date. */
    private static String formatDate(MatchResult date, boolean prefersDayFirst, String century) {
        String first = date.group("first");
        String second = date.group("second");
        String year = date.group("third");
        boolean isYearFirst = isYearFirst(date);
        if (isYearFirst) {
            year = first;
            first = second;
            second = date.group("third");
        }
        int month = parseField(first);
        int day = parseField(second);
        if (!isYearFirst && isNumber(first) && (!isNumber(second) || month > 12 || (prefersDayFirst && day <= 12))) {
            month = day;
            day = parseField(first);
        }
        boolean isShortYear = year.length() == 2
                && (!isNumber(first)
                        || !isNumber(second)
                        || SHORT_DATE.matcher(date.group()).lookingAt());
        if (month < 1 || month > 12 || day < 1 || day > 31 || (year.length() != 4 && !isShortYear)) {
            return date.group();
        }
        String text = (isShortYear ? century : "") + year + "-" + formatField(month) + "-" + formatField(day);
        if (date.group("hour") == null) {
            return text;
        }
        int hour = Integer.parseInt(date.group("hour"));
        if (date.group("period") instanceof String period) {
            hour = hour % 12 + (period.equalsIgnoreCase("p") ? 12 : 0);
        }
        return text + " " + formatField(hour) + ":" + date.group("minute")
                + (date.group("seconds") instanceof String seconds ? ":" + seconds : "");
    }

    private static boolean isYearFirst(MatchResult date) {
        return date.group("first").length() == 4 && isNumber(date.group("first"));
    }

    private static boolean isNumber(String field) {
        return Character.isDigit(field.charAt(0));
    }

    private static int parseField(String field) {
        return isNumber(field)
                ? Integer.parseInt(field)
                : MONTHS.indexOf(field.substring(0, 3).toLowerCase(Locale.ROOT)) + 1;
    }

    private static String formatField(int number) {
        return (number < 10 ? "0" : "") + number;
    }

    /** Returns the other spellings of {@code value}, or nothing unless it is one date, timestamp or decimal. */
    static List<Reading> listReadings(String value) {
        if (value.contains(".") && DECIMAL.matcher(value) instanceof Matcher decimal && decimal.matches()) {
            String stripped = decimal.group("whole") + "." + decimal.group("fraction");
            // Without its zeros, a small amount equals a dose or a count.
            Origin origin = stripped.length() > NormalizedText.DISTINCTIVE_LENGTH ? Origin.WHOLE : Origin.PART;
            return Stream.of(stripped, stripped + (decimal.group("fraction").length() == 1 ? "0" : ""))
                    .map(spelling -> new Reading(spelling, origin))
                    .toList();
        }
        if (value.length() == COMPACT_DATE_LENGTH && COMPACT_DATE.matcher(value).matches()) {
            // It may also be a serial number, which must not label a date in public fields or code.
            return listIsoSpellings(separateCompactDates(value), false).stream()
                    .filter(spelling -> ISO_TEXT.matcher(spelling).matches())
                    .flatMap(date -> Stream.of(new Reading(date, Origin.GUESS), new Reading(date, Origin.AMBIGUOUS)))
                    .toList();
        }
        if (value.contains(":") && ISO_TIMESTAMP.matcher(value) instanceof Matcher iso && iso.matches()) {
            return listTimestampReadings(iso.group("date") + " " + iso.group("time"))
                    .toList();
        }
        return value.length() <= MAX_TIMESTAMP_LENGTH && countDigits(value) >= 3 && mayBeDate(value)
                ? listDateReadings(value)
                : List.of();
    }

    static List<Reading> listDateReadings(String value) {
        String normalized = moveYears(normalizeDates(value));
        Matcher date = DATE.matcher(normalized);
        if (!date.lookingAt()
                || !ZONE.matcher(normalized)
                        .region(date.end(), normalized.length())
                        .matches()) {
            return List.of();
        }
        return listIsoSpellings(date.group(), false).stream()
                .distinct()
                .filter(spelling -> ISO_TEXT.matcher(spelling).matches())
                .flatMap(TypedValues::listTimestampReadings)
                .toList();
    }

    /**
     * Returns false only if {@link #listDateReadings} gives nothing. Without a month's name, a date is compact or has three numbers,
     * and does not start with one of 3 digits.
     */
    static boolean mayBeDate(String value) {
        int numberCount = 0;
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (character >= 0x80 || (AsciiClasses.isLetter(character) && startsMonth(value, index))) {
                return true;
            }
            if (AsciiClasses.isDigit(character) && (index == 0 || !AsciiClasses.isDigit(value.charAt(index - 1)))) {
                numberCount++;
            }
        }
        boolean startsWithThreeDigits =
                value.length() > 3 && countDigits(value.substring(0, 3)) == 3 && !AsciiClasses.isDigit(value.charAt(3));
        return !startsWithThreeDigits && (numberCount >= 3 || hasDigitRun(value, COMPACT_DATE_LENGTH));
    }

    private static Stream<Reading> listTimestampReadings(String iso) {
        if (iso.length() == DATE_LENGTH) {
            return Stream.of(new Reading(iso, Origin.WHOLE));
        }
        List<Reading> readings = Lists.newArrayList(new Reading(iso.substring(0, DATE_LENGTH), Origin.PART));
        for (String spelling : List.of(iso, iso.replace(' ', 'T'))) {
            readings.add(new Reading(spelling, Origin.WHOLE));
            // A whole minute equals too many timestamps to enter the dictionary.
            if (iso.length() > MINUTE_LENGTH && iso.endsWith(":00")) {
                readings.add(new Reading(spelling.substring(0, MINUTE_LENGTH), Origin.GUESS));
            }
        }
        return readings.stream();
    }
}
