package dev.cordon.text;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The calls that {@link TokenLoops} inserts before each iteration of a loop. Each returns the number of tokens whose
 * iterations the loop must omit, which may always be 0. {@code lowersCase} says that the loop converts its token.
 */
public final class TokenSkipping {
    private TokenSkipping() {}

    /**
     * Counts the tokens from {@code index} on that surely equal no constant and are keys of neither table.
     *
     * @param pieces a {@link Tokens} or an array
     * @param constants one fingerprint in each character
     * @param firstTable a set or a map, or {@code constants} if the loop has none; likewise {@code secondTable}
     */
    public static int skipAbsent(
            @Nullable Object pieces,
            int index,
            int end,
            String constants,
            @Nullable Object firstTable,
            @Nullable Object secondTable,
            boolean lowersCase) {
        return pieces instanceof Tokens tokens
                        && findKeys(firstTable, constants) instanceof long[] firstKeys
                        && findKeys(secondTable, constants) instanceof long[] secondKeys
                        && index >= 0
                        && (!lowersCase || hasAsciiCase(tokens))
                ? tokens.findCandidate(index, Math.min(end, tokens.size()), constants, firstKeys, secondKeys) - index
                : 0;
    }

    /** As the other overload, for an iterator or a tokenizer, which it advances. */
    public static int skipAbsent(
            @Nullable Object source,
            String constants,
            @Nullable Object firstTable,
            @Nullable Object secondTable,
            boolean lowersCase) {
        if (!(source instanceof TokenCursor cursor)) {
            return 0;
        }
        int count = skipAbsent(
                cursor.findTokens(),
                cursor.getPosition(),
                Integer.MAX_VALUE,
                constants,
                firstTable,
                secondTable,
                lowersCase);
        cursor.skipTokens(count);
        return count;
    }

    /** For a loop that only adds each token to {@code set}: lets a new set take all tokens at once. */
    public static int addAll(@Nullable Object pieces, int index, int end, @Nullable Object set, boolean lowersCase) {
        return index == 0
                        && pieces instanceof Tokens tokens
                        && end >= tokens.size()
                        && (lowersCase ? hasAsciiCase(tokens) : tokens.isAscii())
                        && set instanceof FilteredHashSet<?> target
                        && target.tryAddLazily(tokens, lowersCase)
                ? tokens.size()
                : 0;
    }

    /** As the other overload, for an iterator or a tokenizer, which it advances. */
    public static int addAll(@Nullable Object source, @Nullable Object set, boolean lowersCase) {
        if (!(source instanceof TokenCursor cursor)) {
            return 0;
        }
        int count = addAll(cursor.findTokens(), cursor.getPosition(), Integer.MAX_VALUE, set, lowersCase);
        cursor.skipTokens(count);
        return count;
    }

    private static boolean hasAsciiCase(Tokens tokens) {
        return tokens.isAscii() && TextCalls.hasPlainCaseRules(Locale.getDefault());
    }

    @SuppressWarnings("ReferenceEquality")
    private static long @Nullable [] findKeys(@Nullable Object table, String constants) {
        if (table == constants) {
            return Fingerprints.EMPTY_SET;
        }
        KeyFilter filter = table instanceof FilteredHashSet<?> set
                ? set.findFilter()
                : table instanceof FilteredHashMap<?, ?> map ? map.findFilter() : null;
        return filter == null ? null : filter.findFingerprints();
    }
}
