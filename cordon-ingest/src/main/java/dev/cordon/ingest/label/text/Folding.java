package dev.cordon.ingest.label.text;

import com.google.common.base.CharMatcher;
import java.text.Normalizer;
import org.jspecify.annotations.Nullable;

/** Reduces the characters outside ASCII to the forms that matching compares. */
public final class Folding {
    static final CharMatcher NON_ASCII_SEPARATOR = CharMatcher.forPredicate(character ->
            character >= 0x80 && !Character.isLetterOrDigit(character) && !Character.isSurrogate(character));

    /** The letters that Unicode does not decompose, and their ASCII forms. */
    private static final String SPECIAL_LETTERS = "øØłŁđĐðÐħĦıæÆœŒþÞßẞ";

    private static final String[] ASCII_FORMS = "o O l L d D d D h H i ae Ae oe Oe th Th ss SS".split(" ");

    /** By character, filled on demand. Threads may race, since a form is immutable. */
    private static final @Nullable Form[] FORMS = new Form[Character.MAX_VALUE + 1];

    private record Form(String text, @Nullable String asciiText) {}

    private Folding() {}

    /** Removes accents and invisible characters, and maps compatibility forms, digits and dashes to ASCII. Keeps case. */
    public static String foldUnicode(String text) {
        StringBuilder folded = new StringBuilder(text.length());
        for (int start = 0, end = 0; start < text.length(); start = end) {
            boolean isAscii = text.charAt(start) < 0x80;
            while (end < text.length() && (text.charAt(end) < 0x80) == isAscii) {
                end++;
            }
            if (isAscii) {
                folded.append(text, start, end);
            } else if (end == start + 1) {
                folded.append(foldCharacter(text.charAt(start)).text());
            } else {
                appendFolded(Normalizer.normalize(text.substring(start, end), Normalizer.Form.NFKD), folded);
            }
        }
        return folded.toString();
    }

    /**
     * Returns the folding of {@code character} with spaces for the separators outside ASCII, or null if it has a letter or a
     * digit outside ASCII. Neighbors do not change such a form, since normalization reorders only marks.
     */
    static @Nullable String getAsciiForm(char character) {
        return foldCharacter(character).asciiText();
    }

    private static Form foldCharacter(char character) {
        Form form = FORMS[character];
        if (form == null) {
            StringBuilder folded = new StringBuilder();
            appendFolded(Normalizer.normalize(String.valueOf(character), Normalizer.Form.NFKD), folded);
            String spaced = NON_ASCII_SEPARATOR.replaceFrom(folded, ' ');
            form = new Form(folded.toString(), CharMatcher.ascii().matchesAllOf(spaced) ? spaced : null);
            FORMS[character] = form;
        }
        return form;
    }

    private static void appendFolded(String decomposed, StringBuilder folded) {
        for (int index = 0, codePoint; index < decomposed.length(); index += Character.charCount(codePoint)) {
            codePoint = decomposed.codePointAt(index);
            if (codePoint < 0x80) {
                folded.append((char) codePoint);
                continue;
            }
            int specialIndex = SPECIAL_LETTERS.indexOf(codePoint);
            switch (Character.getType(codePoint)) {
                case Character.NON_SPACING_MARK, Character.FORMAT -> {}
                case Character.DECIMAL_DIGIT_NUMBER -> folded.append(Character.digit(codePoint, 10));
                case Character.DASH_PUNCTUATION, Character.MATH_SYMBOL -> folded.append('-');
                case Character.MODIFIER_LETTER -> folded.append('\'');
                default -> folded.append(specialIndex < 0 ? Character.toString(codePoint) : ASCII_FORMS[specialIndex]);
            }
        }
    }
}
