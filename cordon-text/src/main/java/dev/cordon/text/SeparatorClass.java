package dev.cordon.text;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits text at a set of characters, such as that of {@code \W+} or {@code [,;]}. */
final class SeparatorClass {
    private static final Pattern ONE_CLASS = Pattern.compile(
            "(\\\\[dDwWsSt.|]|\\\\p\\{\\w+}|[ \\t,;:/_-]|\\[\\^?(?:[^\\[\\]\\\\^]|\\\\[^Qc]){1,200}])(\\+?)");

    private static final int MAX_CACHED_COUNT = 64;
    private static final Map<String, SeparatorClass> BY_DELIMITERS = new ConcurrentHashMap<>();

    /** 1 for a separator, by ASCII character. */
    private final byte[] separators = new byte[CharacterSet.SIZE];

    /** The separators, or with {@link EmptyPieces#NONE} the other characters. */
    private final ByteRanges marked;

    private final IntPredicate isMember;
    private final EmptyPieces emptyPieces;

    private enum EmptyPieces {
        ALL,
        /** A run of separators counts as one, so only the first and the last piece can be empty. */
        OUTER,
        NONE
    }

    /** Asks the JDK once about each character. Threads may race, since they store the same answers. */
    private static final class PatternMembers implements IntPredicate {
        private final Pattern pattern;
        /** By character: 1 for a member, -1 for another, and 0 where that is not known. */
        private byte[] answers = new byte[CharacterSet.SIZE];

        PatternMembers(Pattern pattern) {
            this.pattern = pattern;
        }

        @Override
        public boolean test(int character) {
            byte[] known = answers;
            if (character >= known.length) {
                known = new byte[Character.MAX_VALUE + 1];
                answers = known;
            }
            if (known[character] == 0) {
                known[character] =
                        (byte) (pattern.matcher(Character.toString(character)).matches() ? 1 : -1);
            }
            return known[character] > 0;
        }
    }

    private SeparatorClass(IntPredicate isMember, EmptyPieces emptyPieces) {
        for (int character = 0; character < CharacterSet.SIZE; character++) {
            separators[character] = (byte) (isMember.test(character) ? 1 : 0);
        }
        marked = new ByteRanges(character -> (separators[character] == 1) != (emptyPieces == EmptyPieces.NONE));
        this.isMember = isMember;
        this.emptyPieces = emptyPieces;
    }

    /** The JDK decides which characters the pattern matches. */
    static @Nullable SeparatorClass recognize(Pattern pattern) {
        Matcher matcher = ONE_CLASS.matcher(pattern.pattern());
        return matcher.matches() && (pattern.flags() & (Pattern.LITERAL | Pattern.COMMENTS | Pattern.CANON_EQ)) == 0
                ? new SeparatorClass(
                        new PatternMembers(pattern), matcher.group(2).isEmpty() ? EmptyPieces.ALL : EmptyPieces.OUTER)
                : null;
    }

    /** Splits as a {@code StringTokenizer} with these {@code delimiters} does. */
    static SeparatorClass fromDelimiters(String delimiters) {
        if (BY_DELIMITERS.size() >= MAX_CACHED_COUNT) {
            BY_DELIMITERS.clear();
        }
        return BY_DELIMITERS.computeIfAbsent(
                delimiters, key -> new SeparatorClass(character -> key.indexOf(character) >= 0, EmptyPieces.NONE));
    }

    /** As {@link String#split} with a limit of 0 if {@code dropsTrailingEmpty}, and else of -1; null if {@link AsciiBuffer} refuses the text. */
    @Nullable
    Tokens cutPieces(String text, boolean dropsTrailingEmpty) {
        AsciiBuffer buffer = AsciiBuffer.loadText(text);
        if (buffer == null) {
            return null;
        }
        long[] bits = markCharacters(buffer, text);
        if (emptyPieces == EmptyPieces.NONE) {
            return new Tokens(text, ByteRanges.listRuns(bits), buffer.getWideCount() == 0);
        }
        bits[bits.length - 1] |= 1L << text.length();
        int[] ends = ByteRanges.listBits(bits);
        int endCount = ends.length;
        if (endCount == 1) {
            return new Tokens(new String[] {text});
        }
        int[] bounds = new int[2 * endCount];
        int count = 0;
        for (int index = 0, start = 0; index < endCount; start = ends[index++] + 1) {
            if (ends[index] > start || emptyPieces == EmptyPieces.ALL || index == 0 || index == endCount - 1) {
                bounds[count++] = start;
                bounds[count++] = ends[index];
            }
        }
        while (dropsTrailingEmpty && count > 0 && bounds[count - 2] == bounds[count - 1]) {
            count -= 2;
        }
        return new Tokens(
                text, count == bounds.length ? bounds : Arrays.copyOf(bounds, count), buffer.getWideCount() == 0);
    }

    /** Whether the pattern matches each longest run of its characters. */
    boolean matchesRuns() {
        return emptyPieces == EmptyPieces.OUTER;
    }

    /**
     * Returns the first index from {@code from} on whose character is in the set if {@code seeksMember}, and otherwise is
     * not; the text's length if there is none; -1 at a surrogate.
     */
    int findCharacter(String text, int from, boolean seeksMember) {
        int expected = seeksMember ? 1 : 0;
        for (int index = from; index < text.length(); index++) {
            char character = text.charAt(index);
            if (Character.isSurrogate(character)) {
                return -1;
            }
            if (character < CharacterSet.SIZE
                    ? separators[character] == expected
                    : isMember.test(character) == seeksMember) {
                return index;
            }
        }
        return text.length();
    }

    private long[] markCharacters(AsciiBuffer buffer, String text) {
        long[] bits = marked.markMembers(buffer, text.length());
        for (int ordinal = 0; ordinal < buffer.getWideCount(); ordinal++) {
            int index = buffer.getWideIndex(ordinal);
            boolean isMarked = isMember.test(text.charAt(index)) != (emptyPieces == EmptyPieces.NONE);
            bits[index / Long.SIZE] = bits[index / Long.SIZE] & ~(1L << index) | (isMarked ? 1L << index : 0);
        }
        return bits;
    }
}
