package dev.cordon.text;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Faster equivalents of the methods of {@link String} and {@link Pattern} that have the same names. */
public final class TextCalls {
    /** From this length on, cutting a text at once repays the table of its delimiters. */
    private static final int MIN_CUT_LENGTH = 512;

    private static final int MAX_SCANNED_LENGTH = 12;

    private static final int MIN_CONVERTED_LENGTH = 128;
    /** Only in these does {@link String#toLowerCase} have rules of its own. */
    private static final Set<String> LANGUAGES_WITH_CASE_RULES = Set.of("tr", "az", "lt");

    private TextCalls() {}

    private record Split(PatternProfile profile, boolean dropsTrailingEmpty) {}

    private record Replacement(PatternProfile profile, String replacement) {}

    public static FilteredMatcher matcher(Pattern pattern, CharSequence text) {
        return new FilteredMatcher(pattern, PatternProfile.getProfile(pattern), text);
    }

    /** One predictable test rejects most unequal words, where the JDK's test of the lengths alone is unpredictable. */
    public static boolean areEqual(String text, String other) {
        int length = text.length();
        int otherLength = other.length();
        return (length == 0 || otherLength == 0 || ((length ^ otherLength) | (text.charAt(0) ^ other.charAt(0))) == 0)
                && text.equals(other);
    }

    /** A short text, such as a constant list of characters, is scanned whole: the JDK's early exit is unpredictable. */
    public static int indexOf(String text, int character) {
        int length = text.length();
        if (length > MAX_SCANNED_LENGTH || character != (char) character) {
            return text.indexOf(character);
        }
        int matches = 0;
        for (int index = 0; index < length; index++) {
            matches |= ((text.charAt(index) ^ character) - 1 >>> 31) << index;
        }
        return Integer.numberOfTrailingZeros(matches) | (matches - 1 >> 31);
    }

    /** Returns 0 if {@code character} is in the constant {@code members}, whose {@link CharacterSet} follows, and else -1. */
    public static int testMember(String members, int character, long low, long high) {
        if (character >>> 7 != 0) {
            return -1;
        }
        long bits = low ^ ((low ^ high) & -(character >> 6));
        return (int) (bits >>> character & 1) - 1;
    }

    /** Converts a long ASCII text eight characters at a time. */
    @SuppressWarnings("deprecation") // That constructor widens bytes without a charset, and is right for ASCII.
    static String toLowerCase(String text, Locale locale) {
        if (text.length() < MIN_CONVERTED_LENGTH
                || !hasPlainCaseRules(locale)
                || !(AsciiBuffer.loadText(text) instanceof AsciiBuffer buffer)
                || buffer.getWideCount() > 0) {
            return text.toLowerCase(locale);
        }
        String result = new String(buffer.copyLowerCase(text.length()), 0, 0, text.length());
        return result.equals(text) ? text : result;
    }

    static boolean hasPlainCaseRules(Locale locale) {
        return !LANGUAGES_WITH_CASE_RULES.contains(locale.getLanguage());
    }

    public static boolean matches(String text, String regex) {
        PatternProfile profile = PatternProfile.compile(regex);
        return mayMatch(profile, text) && profile.pattern.matcher(text).matches();
    }

    public static String replaceFirst(String text, String regex, String replacement) {
        return PatternProfile.compile(regex).pattern.matcher(text).replaceFirst(replacement);
    }

    public static String replaceAll(String text, String regex, String replacement) {
        PatternProfile profile = PatternProfile.compile(regex);
        return SharedCalls.computeOnce(
                new Replacement(profile, replacement), text, () -> replaceAll(text, profile, replacement));
    }

    private static String replaceAll(String text, PatternProfile profile, String replacement) {
        boolean isLiteral = replacement != null && replacement.indexOf('$') < 0 && replacement.indexOf('\\') < 0;
        if (isLiteral
                && profile.getAnalysis(text).separators() instanceof SeparatorClass separators
                && separators.cutPieces(text, false) instanceof Tokens pieces) {
            return pieces.size() == 1 ? text : String.join(replacement, pieces.getAllStrings());
        }
        if (!isLiteral) {
            return mayMatch(profile, text) ? profile.pattern.matcher(text).replaceAll(replacement) : text;
        }
        FilteredMatcher matcher = new FilteredMatcher(profile.pattern, profile, text);
        if (!matcher.find()) {
            return text;
        }
        StringBuilder result = new StringBuilder(text.length());
        int copied = 0;
        do {
            result.append(text, copied, matcher.start()).append(replacement);
            copied = matcher.end();
        } while (matcher.find());
        return result.append(text, copied, text.length()).toString();
    }

    public static String[] split(String text, String regex, int limit) {
        return toArray(splitText(text, regex, limit, false));
    }

    public static String[] split(Pattern pattern, CharSequence text, int limit) {
        return toArray(splitLazily(pattern, text, limit));
    }

    /** Returns the pieces as an array or as {@link Tokens}. */
    public static Object splitLazily(String text, String regex, int limit) {
        return splitText(text, regex, limit, text.length() >= MIN_CUT_LENGTH);
    }

    /** Returns the pieces as an array or as {@link Tokens}. */
    public static Object splitLazily(Pattern pattern, CharSequence text, int limit) {
        return text instanceof String string
                ? splitByPattern(pattern, PatternProfile.getProfile(pattern), string, limit)
                : pattern.split(text, limit);
    }

    /** Returns the tokens that a {@code StringTokenizer} gives; null if {@code text} is short, or {@link AsciiBuffer} refuses it. */
    public static @Nullable Tokens cutTokens(String text, String delimiters) {
        return text.length() >= MIN_CUT_LENGTH
                ? SeparatorClass.fromDelimiters(delimiters).cutPieces(text, false)
                : null;
    }

    private static String[] toArray(Object pieces) {
        return pieces instanceof Tokens tokens ? tokens.getAllStrings().clone() : (String[]) pieces;
    }

    private static Object splitText(String text, String regex, int limit, boolean prefersTokens) {
        // String.split handles one plain or escaped character without a pattern.
        boolean isOneCharacter = regex.length() == 1
                || (regex.length() == 2 && regex.charAt(0) == '\\' && !Character.isLetterOrDigit(regex.charAt(1)));
        if (isOneCharacter && text.length() < RoundCache.MIN_LONG_TEXT_LENGTH) {
            return text.split(regex, limit);
        }
        PatternProfile profile = PatternProfile.compile(regex);
        if (!isOneCharacter || prefersTokens) {
            return splitByPattern(profile.pattern, profile, text, limit);
        }
        return findSharedPieces(profile, text, limit) instanceof Object shared ? shared : text.split(regex, limit);
    }

    private static Object splitByPattern(Pattern pattern, PatternProfile profile, String text, int limit) {
        if (findSharedPieces(profile, text, limit) instanceof Object shared) {
            return shared;
        }
        if (limit <= 0
                && profile.getAnalysis(text).separators() instanceof SeparatorClass separators
                && separators.cutPieces(text, limit == 0) instanceof Tokens pieces) {
            return pieces;
        }
        return pattern.split(text, limit);
    }

    private static @Nullable Object findSharedPieces(PatternProfile profile, String text, int limit) {
        if (limit > 0
                || !(SharedCalls.findTable(new Split(profile, limit == 0), text) instanceof ResultTable table)
                || !(profile.getAnalysis(text).separators() instanceof SeparatorClass separators)) {
            return null;
        }
        return table.getTokens(text, () -> separators.cutPieces(text, limit == 0)) instanceof Tokens tokens
                ? tokens
                : SharedCalls.computeOnce(table.operation, text, () -> profile.pattern.split(text, limit));
    }

    private static boolean mayMatch(PatternProfile profile, String text) {
        return !(profile.getAnalysis(text).prefilter() instanceof Prefilter prefilter)
                || prefilter.findAnchor(text, 0) != Prefilter.NO_ANCHOR;
    }
}
