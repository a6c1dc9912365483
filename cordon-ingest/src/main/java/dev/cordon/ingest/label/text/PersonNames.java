package dev.cordon.ingest.label.text;

import com.google.common.base.CharMatcher;
import dev.cordon.ingest.label.entry.Entries;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the words of a labeled value that has the form of a person's name, and defines the keys under which the dictionary
 * holds them: two words in any order, and one word after a title.
 */
public final class PersonNames {
    private static final int MAX_WORDS = 6;

    /** A longer value in lower case is a phrase. */
    private static final int MAX_LOWER_CASE_WORDS = 3;

    private static final int MIN_CODE_WORD_LENGTH = 4;
    private static final int MAX_LENGTH = 96;
    private static final long TITLE_SCOPE_KEY = 3;

    /** HL7 separates the components of a name with a caret. */
    private static final String WORD_SEPARATORS = " \u00A0,.^&/_\"()-\u2010\u2011";

    /** As in {@code Zelda Quill (wife)}. */
    private static final Pattern REMARK = Pattern.compile("\\([\\p{Ll} ]++\\)");

    private static final CharMatcher CODE_SEPARATOR = CharMatcher.anyOf("-/_&");

    /** Without Dr, which more often precedes a physician who shares a patient's surname. */
    private static final Set<String> TITLES = Set.of("mr", "mrs", "ms", "miss", "mx");

    /** The other titles and suffixes, and the words that show a capitalized value to be a street or a phrase. */
    private static final Set<String> AFFIXES = Set.of(
            "dr", "prof", "rev", "jr", "sr", "ii", "iii", "iv", "md", "phd", "rn", "esq", "st", "rd", "ave", "apt",
            "of", "the", "and", "with", "for", "in");

    private static final Set<String> PARTICLES =
            Set.of("al", "bin", "da", "de", "del", "der", "di", "dos", "el", "la", "van", "von");

    private PersonNames() {}

    /**
     * Returns the words of the current spelling of {@code value} without initials, particles and affixes, or none unless it
     * is a few words without digits, of which the first and the last both start in upper case, or all are in lower case.
     */
    public static List<String> listWords(NormalizedText value) {
        if (value.getLength() > MAX_LENGTH
                || value.getLength() < 2
                || value.countDigits(0, value.getTokenCount()) > 0) {
            return List.of();
        }
        String spelling = value.getSpelling();
        List<String> words =
                splitWords(spelling.contains("(") ? REMARK.matcher(spelling).replaceAll("") : spelling);
        if (words.isEmpty() || words.size() > MAX_WORDS + 2) {
            return List.of();
        }
        boolean isLowerCase = !hasCapital(spelling) && CutText.startsInLowerCase(words.getFirst());
        if (isLowerCase && words.size() > 2) {
            words = words.stream().filter(word -> !PARTICLES.contains(word)).toList();
        }
        // A slash or an underscore between words in lower case is that of a unit or a constant.
        if (isLowerCase
                ? words.size() > MAX_LOWER_CASE_WORDS || value.hasCharacter('/') || value.hasCharacter('_')
                : !isCapitalized(words.getLast())) {
            return List.of();
        }
        // A code such as AS-REF has the form of a double surname.
        boolean isCode = !value.hasCharacter(' ')
                && CODE_SEPARATOR.matchesAnyOf(spelling)
                && spelling.chars().noneMatch(Character::isLowerCase);
        int minLength = isCode ? MIN_CODE_WORD_LENGTH : 2;
        List<String> names = new ArrayList<>();
        for (String word : words) {
            String lowerCase = word.toLowerCase(Locale.ROOT);
            if (word.length() >= minLength
                    && (isLowerCase || isCapitalized(word))
                    && !TITLES.contains(lowerCase)
                    && !AFFIXES.contains(lowerCase)) {
                names.add(word);
            }
        }
        // More words in lower case around a comma are a list of phrases.
        return names.size() > (isLowerCase && spelling.contains(",") ? 2 : MAX_WORDS) ? List.of() : names;
    }

    /** Returns no words if {@code text} has a character that no name has. */
    private static List<String> splitWords(String text) {
        List<String> words = new ArrayList<>();
        for (int start = 0, end = 0; start < text.length(); start = ++end) {
            while (end < text.length() && isNameCharacter(text.charAt(end))) {
                end++;
            }
            if (end < text.length() && WORD_SEPARATORS.indexOf(text.charAt(end)) < 0) {
                return List.of();
            }
            if (end > start) {
                words.add(text.substring(start, end));
            }
        }
        return words;
    }

    private static boolean isNameCharacter(char character) {
        return Character.isLetter(character)
                || "'’?\uFFFD".indexOf(character) >= 0
                || Character.isSurrogate(character)
                || Character.getType(character) == Character.NON_SPACING_MARK
                || Character.getType(character) == Character.COMBINING_SPACING_MARK;
    }

    /** As {@code Quill} and {@code d'Arc} are, and a word of a script without case. */
    private static boolean isCapitalized(String word) {
        return !CutText.startsInLowerCase(word) || hasCapital(word);
    }

    private static boolean hasCapital(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isUpperCase(text.charAt(index))) {
                return true;
            }
        }
        return false;
    }

    public static boolean isTitle(String word) {
        return TITLES.contains(word.toLowerCase(Locale.ROOT));
    }

    /** The verb of "miss work" is no title. */
    public static boolean isTitle(NormalizedText text, int token) {
        if (text.getLength(token, token + 1) > "miss".length()
                || (text.getBigram(text.getTokenStart(token)) & 0xFF) != 'm') {
            return false;
        }
        String word = text.formatTokens(token, token + 1);
        return word.equals("miss")
                ? text.getSpelling().contains("Miss") || text.getSpelling().contains("MISS")
                : TITLES.contains(word);
    }

    /** The key of two words of one name, in either order. */
    public static long computePairKey(long wordKey, long otherWordKey) {
        return Entries.combineKeys(Entries.mix(Math.min(wordKey, otherWordKey)), ~Math.max(wordKey, otherWordKey));
    }

    /** The key of a word of a name that follows a title. */
    public static long computeTitledKey(long wordKey) {
        return Entries.combineKeys(wordKey, TITLE_SCOPE_KEY);
    }
}
