package dev.cordon.ingest.label.text;

import static dev.cordon.ingest.table.AsciiClasses.hasDigit;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Booleans;
import com.google.common.primitives.Ints;
import dev.cordon.ingest.table.AsciiClasses;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A labeled value as words and the gaps between them. Gap {@code i} precedes word {@code i}, and the last one ends the value. */
public final class CutText {
    /** A longer piece is a clause of prose. */
    private static final int MAX_PIECE_WORDS = 8;

    /** Letters and digits, with the punctuation that occurs within one name, code, address, date or time. */
    static final Pattern WORD = Pattern.compile(("(?:\\(\\d{2,4}\\) ?(?=\\d))?#(?:(?:[._@?\\u2010\\u2011-]++"
                    + "|(?<!\\b[buN])['’]{1,2}|(?<=\\d)/(?=\\d)|(?<=(?<![\\d.])\\d{1,2}):(?=[0-5]\\d(?!\\d)))#)*+\\?*+")
            .replace("#", "[a-zA-Z0-9\\p{L}\\p{N}\\p{M}\\p{Cf}\\uFFFD]++"));

    private static final Pattern ENCLOSED = Pattern.compile("[\"']*+[\\w.]*+[\\[{(]");

    static final Pattern COLLECTION = Pattern.compile("(?s)" + ENCLOSED + ".*[\\]})][\"'\\s]*+");
    static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
    static final CharMatcher ZERO = CharMatcher.is('0');
    static final CharMatcher LIST_SEPARATOR = CharMatcher.anyOf(";|").or(CharMatcher.javaIsoControl());
    static final CharMatcher QUOTE = CharMatcher.anyOf("\"'“”‘’");

    private static final CharMatcher SPACE = CharMatcher.anyOf(" .\u00A0");
    static final CharMatcher SPACE_OR_COMMA = SPACE.or(CharMatcher.is(','));
    private static final CharMatcher PUNCTUATION = SPACE_OR_COMMA.or(QUOTE).or(CharMatcher.anyOf("()[]/&!?-–—"));

    /** Prose has line breaks, headings, bullets and percent signs, so only these are delimiters in it. */
    private static final CharMatcher PROSE_DELIMITER =
            LIST_SEPARATOR.or(CharMatcher.is('=')).and(CharMatcher.whitespace().negate());

    private static final CharMatcher VALUE_BOUNDARY = CharMatcher.anyOf("\"=");
    private static final CharMatcher QUOTED_ELEMENT_BOUNDARY = CharMatcher.anyOf("\"'");
    private static final CharMatcher BARE_ELEMENT_BOUNDARY = CharMatcher.anyOf("\"'=,[]{}");

    /** What separates two words, from the weakest to the strongest. Ordinary text has only the first two. */
    enum Gap {
        SPACE,
        PUNCTUATION,
        DELIMITER
    }

    /** The words from {@code first} to before {@code end}. */
    record Range(int first, int end) {
        int getWordCount() {
            return end - first;
        }

        boolean isClause() {
            return getWordCount() > MAX_PIECE_WORDS;
        }
    }

    final boolean isEnclosed;

    private final String value;
    private final boolean isCollection;
    private final boolean hasEqualsSign;
    private final List<String> words = new ArrayList<>();
    private final List<String> separators = new ArrayList<>();
    private final int[] wordStarts;
    private final Gap[] gaps;

    /** Whether each gap is between two words of prose. */
    private final boolean[] isProseGap;

    /** @param isFreeText whether the value is of a scan column, where a few words in lower case are prose already */
    CutText(String value, boolean isFreeText) {
        this.value = value;
        isEnclosed = hasOpeningBracket(value) && ENCLOSED.matcher(value).lookingAt();
        isCollection = isEnclosed && COLLECTION.matcher(value).matches();
        hasEqualsSign = value.contains("=");
        int[] starts = new int[MAX_PIECE_WORDS];
        int end = 0;
        Matcher word = null;
        for (int start = 0; start < value.length(); start = end) {
            while (start < value.length() && isPlainSeparator(value.charAt(start))) {
                start++;
            }
            if (start == value.length()) {
                break;
            }
            int wordEnd = findPlainWordEnd(start);
            if (wordEnd == start) {
                word = word == null ? WORD.matcher(value) : word;
                if (!word.find(start)) {
                    break;
                }
                start = word.start();
                wordEnd = word.end();
            }
            separators.add(start == end + 1 && value.charAt(end) == ' ' ? " " : value.substring(end, start));
            starts = Ints.ensureCapacity(starts, words.size() + 1, words.size());
            starts[words.size()] = start;
            words.add(value.substring(start, wordEnd));
            end = wordEnd;
        }
        separators.add(value.substring(end));
        wordStarts = starts;
        gaps = new Gap[separators.size()];
        for (int index = 0; index < gaps.length; index++) {
            gaps[index] = classifyGap(index);
        }
        isProseGap = new boolean[gaps.length];
        // Short phrases between semicolons are a list, unless they have headings.
        boolean allowsShortProse = isFreeText && !isCollection && (!value.contains(";") || value.contains(": "));
        for (int first = 0; first < words.size(); ) {
            first = markProse(first, allowsShortProse);
        }
    }

    static boolean hasOpeningBracket(String text) {
        return text.indexOf('(') >= 0 || text.indexOf('[') >= 0 || text.indexOf('{') >= 0;
    }

    /** Returns true only if no {@link #WORD} starts with {@code character}. */
    private static boolean isPlainSeparator(char character) {
        return character < 0x80 && character != '(' && !AsciiClasses.isLetterOrDigit(character);
    }

    /** Returns the end of an ASCII word, or {@code start} if only {@link #WORD} can tell. */
    private int findPlainWordEnd(int start) {
        int end = start;
        while (AsciiClasses.isLetterOrDigit(getCharacter(end))) {
            do {
                end++;
            } while (AsciiClasses.isLetterOrDigit(getCharacter(end)));
            char next = getCharacter(end);
            if (next == ' ') {
                return end;
            }
            boolean followsDigit = AsciiClasses.isDigit(value.charAt(end - 1));
            if (next >= 0x80 || next == '?' || next == '\'' || (next == ':' && followsDigit)) {
                return start;
            }
            char following = getCharacter(end + 1);
            boolean isJoiner =
                    next == '/' ? followsDigit && AsciiClasses.isDigit(following) : "._@-".indexOf(next) >= 0;
            if (!isJoiner || following == ' ') {
                return end;
            }
            end++;
        }
        return start;
    }

    /** A space after the value. */
    private char getCharacter(int index) {
        return index < value.length() ? value.charAt(index) : ' ';
    }

    private Gap classifyGap(int index) {
        String separator = getSeparator(index);
        if (separator.equals(" ") || separator.equals(". ") || separator.isEmpty()) {
            return Gap.SPACE;
        }
        if (SPACE.matchesAllOf(separator)) {
            return separator.contains("  ") ? Gap.PUNCTUATION : Gap.SPACE;
        }
        // As in a list of quoted strings, in a query string, or in Patient/17.
        boolean isNotation = (isEnclosed && !SPACE_OR_COMMA.matchesAllOf(separator))
                || QUOTE.countIn(separator) > 1
                || (separator.equals("&") && hasEqualsSign)
                || (separator.equals("/") && index < words.size() && hasDigit(getWord(index)));
        return PUNCTUATION.matchesAllOf(separator) && !isNotation ? Gap.PUNCTUATION : Gap.DELIMITER;
    }

    /**
     * Weakens the gaps of the text that starts at word {@code first} if it is prose, and returns its end. A list separator
     * without a space ends it. So does a quote or an equals sign, unless the text is prose that started without one.
     */
    private int markProse(int first, boolean allowsShortProse) {
        CharMatcher boundary = VALUE_BOUNDARY;
        if (isCollection) {
            boundary = QUOTE.matchesAnyOf(getSeparator(first)) ? QUOTED_ELEMENT_BOUNDARY : BARE_ELEMENT_BOUNDARY;
        }
        boolean isInnerValue = isCollection || boundary.matchesAnyOf(getSeparator(first));
        boolean isProse = false;
        int clauseLength = 1;
        int lowerCasePairCount = 0;
        int end = first + 1;
        for (; end < words.size(); end++) {
            String separator = getSeparator(end);
            if ((gaps[end] == Gap.DELIMITER || (isCollection && gaps[end] == Gap.PUNCTUATION))
                    && (boundary.matchesAnyOf(separator)
                            ? isInnerValue || !isProse
                            : PROSE_DELIMITER.matchesAllOf(separator))) {
                break;
            }
            // A list of codes between spaces is no clause.
            clauseLength = gaps[end] != Gap.SPACE ? 1 : clauseLength + (hasDigit(getWord(end)) ? 0 : 1);
            if (gaps[end] != Gap.DELIMITER
                    && separator.endsWith(" ")
                    && startsInLowerCase(getWord(end - 1))
                    && startsInLowerCase(getWord(end))) {
                lowerCasePairCount++;
            }
            isProse |= clauseLength > MAX_PIECE_WORDS || (allowsShortProse && lowerCasePairCount > 1);
        }
        for (int index = first + 1; isProse && index < end; index++) {
            isProseGap[index] = true;
            if (gaps[index] == Gap.DELIMITER && PROSE_DELIMITER.matchesNoneOf(getSeparator(index))) {
                gaps[index] = Gap.PUNCTUATION;
            }
        }
        return end;
    }

    public static boolean startsInLowerCase(String text) {
        return !text.isEmpty() && Character.isLowerCase(text.codePointAt(0));
    }

    /** Whether {@code range} is a part of prose, and not all of it. */
    boolean isWithinProse(Range range) {
        return isProseGap[range.first()] || isProseGap[range.end()];
    }

    boolean hasProse() {
        return Booleans.contains(isProseGap, true);
    }

    boolean isProseGap(int index) {
        return isProseGap[index];
    }

    /** Cuts the words at each gap whose index {@code isCut} accepts. */
    List<Range> listRanges(IntPredicate isCut) {
        return listRanges(new Range(0, words.size()), isCut);
    }

    List<Range> listRanges(Range outer, IntPredicate isCut) {
        List<Range> ranges = new ArrayList<>();
        for (int first = outer.first(), end = first + 1; end <= outer.end(); end++) {
            if (end == outer.end() || isCut.test(end)) {
                ranges.add(new Range(first, end));
                first = end;
            }
        }
        return ranges;
    }

    boolean hasInnerGap(Range range, Gap gap) {
        for (int index = range.first() + 1; index < range.end(); index++) {
            if (gaps[index] == gap) {
                return true;
            }
        }
        return false;
    }

    boolean hasDelimiter() {
        return hasInnerGap(new Range(-1, gaps.length), Gap.DELIMITER);
    }

    boolean isDelimiter(int index) {
        return gaps[index] == Gap.DELIMITER;
    }

    boolean isBesideDelimiter(Range range) {
        return isDelimiter(range.first()) || isDelimiter(range.end());
    }

    /** Whether each side of {@code range} has a delimiter, or an end of the value. */
    boolean isBetweenDelimiters(Range range) {
        return (range.first() == 0 || isDelimiter(range.first()))
                && (range.end() == words.size() || isDelimiter(range.end()));
    }

    Gap getGap(int index) {
        return gaps[index];
    }

    int getWordCount() {
        return words.size();
    }

    String getWord(int index) {
        return words.get(index);
    }

    String getSeparator(int index) {
        return separators.get(index);
    }

    String getText(Range range) {
        int last = range.end() - 1;
        return range.first() == last
                ? getWord(last)
                : value.substring(
                        wordStarts[range.first()],
                        wordStarts[last] + getWord(last).length());
    }
}
