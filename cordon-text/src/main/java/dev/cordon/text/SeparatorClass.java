package dev.cordon.text;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits ASCII text at a set of characters, such as that of {@code \W+} or {@code [,;]}. */
final class SeparatorClass {
    private static final Pattern ONE_CLASS = Pattern.compile(
            "(\\\\[dDwWsSt.|]|\\\\p\\{\\w+}|[ \\t,;:/_-]|\\[\\^?(?:[^\\[\\]\\\\^]|\\\\[^Qc]){1,200}])(\\+?)");

    /** 1 for a separator, by unsigned byte. */
    private final byte[] separators = new byte[256];

    private final EmptyPieces emptyPieces;

    private enum EmptyPieces {
        ALL,
        /** A run of separators counts as one, so only the first and the last piece can be empty. */
        OUTER,
        NONE
    }

    private SeparatorClass(CharacterSet set, EmptyPieces emptyPieces) {
        for (int character = 0; character < CharacterSet.SIZE; character++) {
            separators[character] = (byte) (set.contains(character) ? 1 : 0);
        }
        this.emptyPieces = emptyPieces;
    }

    /** The JDK decides which characters the pattern matches. */
    static @Nullable SeparatorClass recognize(Pattern pattern) {
        Matcher matcher = ONE_CLASS.matcher(pattern.pattern());
        return matcher.matches() && (pattern.flags() & (Pattern.LITERAL | Pattern.COMMENTS | Pattern.CANON_EQ)) == 0
                ? new SeparatorClass(
                        CharacterSet.evaluate(pattern),
                        matcher.group(2).isEmpty() ? EmptyPieces.ALL : EmptyPieces.OUTER)
                : null;
    }

    /** Splits as a {@code StringTokenizer} with these {@code delimiters} does. */
    static SeparatorClass fromDelimiters(String delimiters) {
        CharacterSet set = CharacterSet.NONE;
        for (int index = 0; index < delimiters.length(); index++) {
            set = set.union(CharacterSet.of(delimiters.charAt(index)));
        }
        return new SeparatorClass(set, EmptyPieces.NONE);
    }

    /** As {@link String#split} with a limit of 0 if {@code dropsTrailingEmpty}, and else of -1; null if not ASCII. */
    @SuppressWarnings("deprecation") // That constructor widens bytes without a charset, and is right for ASCII.
    String @Nullable [] cutPieces(String text, boolean dropsTrailingEmpty) {
        AsciiBuffer buffer = AsciiBuffer.loadText(text);
        if (buffer == null) {
            return null;
        }
        int endCount = findPieceEnds(buffer, text.length());
        if (endCount == 1 && (!text.isEmpty() || keepsEmptyPiece(0, 1))) {
            return new String[] {text};
        }
        byte[] bytes = buffer.getBytes();
        int[] ends = buffer.getIndexes();
        String[] pieces = new String[endCount];
        int count = 0;
        for (int index = 0, start = 0; index < endCount; start = ends[index++] + 1) {
            if (ends[index] > start) {
                pieces[count++] = new String(bytes, 0, start, ends[index] - start);
            } else if (keepsEmptyPiece(index, endCount)) {
                pieces[count++] = "";
            }
        }
        while (dropsTrailingEmpty && count > 0 && pieces[count - 1].isEmpty()) {
            count--;
        }
        return count == endCount ? pieces : Arrays.copyOf(pieces, count);
    }

    /** Whether the pattern matches each longest run of its characters. */
    boolean matchesRuns() {
        return emptyPieces == EmptyPieces.OUTER;
    }

    /**
     * Returns the first index from {@code from} on whose character is in the set if {@code isMember}, and otherwise is
     * not; the text's length if there is none; -1 at a character that is not ASCII.
     */
    int findCharacter(String text, int from, boolean isMember) {
        int expected = isMember ? 1 : 0;
        for (int index = from; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character >= CharacterSet.SIZE) {
                return -1;
            }
            if (separators[character] == expected) {
                return index;
            }
        }
        return text.length();
    }

    private boolean keepsEmptyPiece(int index, int endCount) {
        return emptyPieces == EmptyPieces.ALL
                || (emptyPieces == EmptyPieces.OUTER && (index == 0 || index == endCount - 1));
    }

    /** Writes the index of each separator, then {@code length}, to the buffer's indexes, and returns their count. */
    private int findPieceEnds(AsciiBuffer buffer, int length) {
        byte[] bytes = buffer.getBytes();
        int[] ends = buffer.getIndexes();
        byte[] table = separators;
        int count = 0;
        // No branch depends on a character, since word lengths are unpredictable.
        for (int index = 0; index < length; index++) {
            ends[count] = index;
            count += table[bytes[index] & 0xff];
        }
        ends[count] = length;
        return count + 1;
    }
}
