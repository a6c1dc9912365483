package dev.cordon.ingest.label.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cordon.ingest.label.entry.Entries;
import dev.cordon.ingest.label.text.Reading.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Reduces a labeled number to its significant digits: those without letters before or after them, leading zeros, a country
 * code or an extension. A grouped number gives {@link Reading}s. The digits of an unbroken one have {@link #computeDigitsKey
 * their own key}, since serial numbers are dense and would otherwise match amounts, dates and parts of other IDs.
 */
public final class Identifiers {
    /** The longest number of E.164. */
    private static final int MAX_GROUPED_DIGITS = 15;

    private static final int MAX_PREFIX_TOKENS = 3;
    private static final long DIGITS_SCOPE_KEY = 2;

    /** The calling codes of E.164, none of which is a prefix of another. */
    private static final Pattern COUNTRY_CODE =
            Pattern.compile("[17]|2[07]|3[0-469]|4[013-9]|5[1-8]|6[0-6]|8[1246]|9[0-58]|\\d{3}");

    /** By a number's first three digits. */
    private static final int[] COUNTRY_CODE_LENGTHS = IntStream.range(0, 1000)
            .map(digits -> COUNTRY_CODE
                    .matcher(String.valueOf(1000 + digits).substring(1))
                    .results()
                    .findFirst()
                    .orElseThrow()
                    .end())
            .toArray();

    private static final int NORTH_AMERICAN_DIGITS = 10;
    private static final int AREA_CODE_DIGITS = 3;

    /** The groups of a ZIP+4 code, or of a number with a check digit or the index of a dependent. */
    private static final Pattern SUFFIXED_NUMBER = Pattern.compile("(?:\\d{5}(?= \\d{4}$)|\\d{6,}+(?= \\d{1,3}$))");

    private Identifiers() {}

    /** The key of the {@code count} significant digits from {@code start}. No value has it. */
    public static long computeDigitsKey(NormalizedText text, int start, int count) {
        return Entries.combineKeys(text.computeKey(start, count), DIGITS_SCOPE_KEY);
    }

    /** Returns the token of the unbroken number of {@code value} if letters or leading zeros are beside it, and otherwise -1. */
    public static int findSerialToken(NormalizedText value) {
        int first = findNumberStart(value);
        if (first < 0 || findNumberEnd(value, first) != first + 1) {
            return -1;
        }
        return value.getTokenCount() > 1 || value.getUnpaddedStart(first) > 0 ? first : -1;
    }

    /** Whether {@code value} is a number of an identifier's length, and neither a timestamp nor a decimal. */
    public static boolean isLongNumber(NormalizedText value) {
        return value.getLength() >= NormalizedText.IDENTIFIER_DIGITS
                && value.isNumber(0, value.getTokenCount())
                && !isDecimal(value, 0, value.getTokenCount())
                && !TypedValues.isDateOrTime(value, 0);
    }

    private static boolean isDecimal(NormalizedText value, int firstToken, int endToken) {
        return endToken == firstToken + 2 && value.hasCharacter('.') && !value.hasCharacter('+');
    }

    /** Returns false only if {@link #listReadings} gives nothing. */
    static boolean mayHaveReadings(NormalizedText value) {
        int first = value.getLength() <= NormalizedText.DISTINCTIVE_LENGTH ? -1 : findNumberStart(value);
        if (first < 0) {
            return false;
        }
        int end = findNumberEnd(value, first);
        int digitCount = value.getLength(first, end);
        if (end == first + 1) {
            // Only a phone number has readings. Letters before one are separated from it, unlike an ID's prefix.
            return digitCount > NormalizedText.IDENTIFIER_DIGITS
                    && digitCount <= MAX_GROUPED_DIGITS
                    && value.findRunStart(first) == first
                    && !value.isPadded(first);
        }
        boolean mayHaveSuffix = end == first + 2 && value.getLength(first, first + 1) >= NormalizedText.MIN_DIGITS;
        boolean isBare = value.getTokenCount() == end - first && !value.isPadded(first) && !value.hasCharacter('+');
        if (isBare && digitCount <= NormalizedText.IDENTIFIER_DIGITS && !mayHaveSuffix) {
            return false;
        }
        return digitCount >= NormalizedText.DISTINCTIVE_LENGTH
                && digitCount <= MAX_GROUPED_DIGITS + "011".length()
                && !isDecimal(value, first, end)
                && !TypedValues.isDateOrTime(value, first);
    }

    /** For a {@code value} that {@link #mayHaveReadings}. */
    static List<Reading> listReadings(NormalizedText value) {
        int first = findNumberStart(value);
        int end = findNumberEnd(value, first);
        String digits = new String(value.getBytes(), value.getTokenStart(first), value.getLength(first, end), UTF_8);
        List<Reading> readings = new ArrayList<>();
        // A shorter number equals an amount in too many public fields of other subjects.
        List<Origin> origins = digits.length() >= NormalizedText.IDENTIFIER_DIGITS
                ? List.of(Origin.WHOLE)
                : List.of(Origin.WORD, Origin.GUESS);
        for (Origin origin : end > first + 1 ? origins : List.<Origin>of()) {
            addNumber(digits, origin, readings);
            addNumber(removeZeros(digits), origin, readings);
        }
        if (end == first + 2
                && SUFFIXED_NUMBER.matcher(value.formatTokens(first, end)) instanceof Matcher base
                && base.lookingAt()) {
            readings.add(new Reading(base.group(), Origin.WORD));
            readings.add(new Reading(base.group(), Origin.GUESS));
        }
        boolean hasExitCode = end > first + 1
                && (digits.startsWith("00") || (digits.startsWith("011") && value.getLength(first, first + 1) == 3));
        boolean isInternational = hasExitCode || value.hasCharacter('+');
        String number = !hasExitCode ? digits : digits.substring(digits.startsWith("00") ? 2 : 3);
        String national = number.startsWith("1") ? number.substring(1) : number;
        if (isNorthAmerican(national) && (!isInternational || number.startsWith("1"))) {
            addNumber(national, Origin.WHOLE, readings);
            // Ten unbroken digits are more often an ID.
            if (end > first + 1 || number.startsWith("1")) {
                addNumber(national.substring(AREA_CODE_DIGITS), Origin.GUESS, readings);
            }
        } else if (isInternational || number.length() > NormalizedText.IDENTIFIER_DIGITS + 1) {
            Origin origin = isInternational ? Origin.WHOLE : Origin.GUESS;
            addNumber(number, origin, readings);
            addNumber(
                    removeZeros(number.substring(COUNTRY_CODE_LENGTHS[Integer.parseInt(number, 0, 3, 10)])),
                    origin,
                    readings);
        }
        readings.removeIf(reading -> reading.text().equals(digits) && value.getTokenCount() == end - first);
        return readings;
    }

    /** Neither the area code nor the local number starts with 0 or 1. */
    private static boolean isNorthAmerican(String digits) {
        return digits.length() == NORTH_AMERICAN_DIGITS
                && digits.charAt(0) >= '2'
                && digits.charAt(AREA_CODE_DIGITS) >= '2';
    }

    private static void addNumber(String digits, Origin origin, List<Reading> readings) {
        if (digits.length() >= NormalizedText.DISTINCTIVE_LENGTH) {
            readings.add(new Reading(digits, origin));
        }
    }

    private static String removeZeros(String digits) {
        return CutText.ZERO.trimLeadingFrom(digits);
    }

    /**
     * Returns the first token of the number, or -1 unless {@code value} is a few words, one number, and at most a suffix such as
     * {@code A}, {@code home} or {@code ext 12}.
     */
    private static int findNumberStart(NormalizedText value) {
        int first = 0;
        while (first < value.getTokenCount() && first < MAX_PREFIX_TOKENS && !value.isNumber(first)) {
            first++;
        }
        if (first == value.getTokenCount() || !value.isNumber(first)) {
            return -1;
        }
        int end = findNumberEnd(value, first);
        int suffixCount = value.getTokenCount() - end;
        return suffixCount <= 1 || (suffixCount == 2 && value.isNumber(end + 1)) ? first : -1;
    }

    private static int findNumberEnd(NormalizedText text, int firstToken) {
        int end = firstToken + 1;
        while (end < text.getTokenCount() && text.isNumber(end)) {
            end++;
        }
        return end;
    }
}
