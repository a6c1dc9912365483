package dev.cordon.ingest.label.text;

/** Finds in one pass which of the slow rules of {@link Escapes} for characters outside ASCII can apply to a text. */
final class TextFeatures {
    /** A character outside ASCII that is no typographic {@link Punctuation}. */
    static final int NON_ASCII_LETTER = 1;

    /** Two adjacent characters outside ASCII. Misread UTF-8 has at least two for each of its own. */
    static final int NON_ASCII_PAIR = 2;

    /** Such a pair that windows-1252 or ISO 8859-1 may have made of a first and a later byte, also in another case. */
    static final int MISREAD_PAIR = 4;

    /** A question mark after a character outside ASCII. */
    static final int LOST_BYTE = 8;

    /** An invisible character, or a wide or small form that may fold to an escape. */
    static final int HIDDEN_SYNTAX = 16;

    private TextFeatures() {}

    static int findFeatures(String text) {
        int features = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= 0x80) {
                features |= classifyPair(character, index + 1 < text.length() ? text.charAt(index + 1) : ' ');
            }
        }
        return features;
    }

    private static int classifyPair(char character, char next) {
        return (Punctuation.isSeparator(character) ? 0 : NON_ASCII_LETTER)
                | (next >= 0x80 ? NON_ASCII_PAIR : 0)
                | (next >= 0x80 && isFirstByte(character) && !isFirstByte(next) ? MISREAD_PAIR : 0)
                | (next == '?' ? LOST_BYTE : 0)
                | (character >= 0xFE60 || Character.getType(character) == Character.FORMAT ? HIDDEN_SYNTAX : 0);
    }

    private static boolean isFirstByte(char character) {
        return character >= 0xC0 && character <= 0xFE;
    }
}
