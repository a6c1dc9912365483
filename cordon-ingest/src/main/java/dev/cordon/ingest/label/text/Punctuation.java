package dev.cordon.ingest.label.text;

import java.util.BitSet;

/** Typographic quotes, dashes and bullets, which are the only characters outside ASCII in most real notes. */
final class Punctuation {
    private static final int FIRST = 0x2010;
    private static final int END = 0x2040;

    /** By offset from {@link #FIRST}: the characters that {@link Folding#foldUnicode} turns into separators. */
    private static final BitSet SEPARATORS = new BitSet();

    static {
        for (int character = FIRST; character < END; character++) {
            String folded = Folding.foldUnicode(Character.toString(character));
            SEPARATORS.set(
                    character - FIRST, !folded.isEmpty() && folded.chars().noneMatch(Character::isLetterOrDigit));
        }
    }

    private Punctuation() {}

    static boolean isSeparator(char character) {
        return character >= FIRST && SEPARATORS.get(character - FIRST);
    }
}
