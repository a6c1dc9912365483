package dev.cordon.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The results of one pure operation in one block, by argument. No mutable result is shared: a hit returns a copy. */
@SuppressWarnings({"ReferenceEquality", "StringEquality"})
final class ResultTable {
    static final int EMPTY_TABLE_BYTES = 256;
    static final int ENTRY_BYTES = 96;

    /** After this many short arguments, the table is disabled unless they repeat. */
    private static final int SAMPLE_ARGUMENT_COUNT = 512;

    private static final int SHORT_SLOT_COUNT = 1 << 15;
    private static final int MAX_MISSES_PER_HIT = 8;
    /** After this many tokens, the table is disabled if most of them were new to the dictionary. */
    private static final int SAMPLE_TOKEN_COUNT = 16_384;

    final Object operation;
    final ReuseDetector reuse;
    private final BlockCache cache;
    private final Map<String, Object> results = new HashMap<>();
    private final CallLog shortCalls = new CallLog();
    /** Pairs of a short argument and its result. A new pair replaces the one in its slot. */
    private @Nullable Object @Nullable [] shortResults;

    private long hitCount;
    private long shortMissCount;
    private long tokenCount;
    private long newTokenCount;
    private boolean disabled;

    private record TokenList(TokenSequence tokens) {}

    /** A result that is the argument itself. It answers only for that object, since another may be a literal. */
    private record Unchanged(String argument) {}

    ResultTable(BlockCache cache, Object operation) {
        this.cache = cache;
        this.operation = operation;
        reuse = new ReuseDetector(operation);
    }

    void beginRun() {
        shortCalls.rewindLog();
    }

    boolean isDisabled() {
        return disabled;
    }

    /** Returns null when no result is stored. */
    @Nullable
    Object findResult(String argument) {
        Object stored =
                argument.length() < BlockCache.MIN_LONG_TEXT_LENGTH ? findShortResult(argument) : results.get(argument);
        if (stored == null) {
            return null;
        }
        hitCount++;
        if (stored instanceof Number) {
            return stored;
        }
        if (stored instanceof TokenSequence tokens) {
            return tokens.toArray();
        }
        if (stored instanceof TokenList list) {
            return list.tokens().toList();
        }
        if (stored instanceof Unchanged unchanged) {
            return unchanged.argument() == argument ? argument : null;
        }
        return stored;
    }

    /** Stores {@code result} if it is immutable, or an array or {@code ArrayList} of strings. */
    void addResult(String argument, Object result) {
        if (!cache.hasBudget()) {
            return;
        }
        Object stored = switch (result) {
            case String string when string == argument -> new Unchanged(argument);
            case String string -> {
                // An equal text that is retained already is another object, so the result needs its own memory.
                if (string.length() >= BlockCache.MIN_LONG_TEXT_LENGTH && cache.retainText(string) != string) {
                    cache.chargeBytes(string.length());
                }
                yield string;
            }
            case Integer _, Long _, Double _, Float _, Boolean _, Character _ -> result;
            case String[] array -> copyTokens(argument, Arrays.asList(array));
            case ArrayList<?> list
            when list.getClass() == ArrayList.class ->
                copyTokens(argument, list) instanceof TokenSequence tokens ? new TokenList(tokens) : null;
            default -> null;
        };
        if (stored != null) {
            putResult(argument, stored);
        }
    }

    /** Returns the stored tokens of {@code text}, or cuts it; null if it is not ASCII, has one token, or the budget is spent. */
    @Nullable
    TokenSequence getTokens(String text, Supplier<SeparatorClass> separators, boolean dropsTrailingEmpty) {
        if (results.get(text) instanceof TokenSequence tokens) {
            return tokens;
        }
        if (!cache.hasBudget()) {
            return null;
        }
        TokenSequence tokens = cutTokens(text, separators.get(), dropsTrailingEmpty);
        // The JDK returns an uncut text itself, which may be a literal.
        if (tokens == null || tokens.getCount() == 1) {
            return null;
        }
        putResult(text, tokens);
        return tokens;
    }

    private @Nullable TokenSequence cutTokens(String text, SeparatorClass separators, boolean dropsTrailingEmpty) {
        if (cache.keepsPlainTokens()) {
            String[] pieces = separators.cutPieces(text, dropsTrailingEmpty);
            return pieces == null ? null : createSequence(pieces, text.length());
        }
        TokenDictionary dictionary = cache.getDictionary();
        int previousSize = dictionary.getSize();
        int[] codes = separators.encodePieces(text, dictionary, dropsTrailingEmpty);
        return codes == null ? null : createSequence(codes, previousSize);
    }

    private @Nullable TokenSequence copyTokens(String argument, List<?> elements) {
        String[] tokens = new String[elements.size()];
        long characterCount = 0;
        for (int index = 0; index < tokens.length; index++) {
            if (!(elements.get(index) instanceof String token) || token == argument) {
                return null;
            }
            tokens[index] = token;
            characterCount += token.length();
        }
        return cache.keepsPlainTokens() ? createSequence(tokens, characterCount) : encodeTokens(tokens);
    }

    private @Nullable TokenSequence encodeTokens(String[] tokens) {
        TokenDictionary dictionary = cache.getDictionary();
        int previousSize = dictionary.getSize();
        int[] codes = new int[tokens.length];
        for (int index = 0; index < codes.length; index++) {
            codes[index] = dictionary.encodeToken(tokens[index]);
            if (!dictionary.mayReplace(tokens[index], codes[index])) {
                return null;
            }
        }
        return createSequence(codes, previousSize);
    }

    private TokenSequence createSequence(String[] tokens, long characterCount) {
        cache.chargeBytes((long) PlainTokens.TOKEN_BYTES * tokens.length + characterCount);
        return new PlainTokens(tokens);
    }

    private TokenSequence createSequence(int[] codes, int previousDictionarySize) {
        TokenDictionary dictionary = cache.getDictionary();
        tokenCount += codes.length;
        newTokenCount += dictionary.getSize() - previousDictionarySize;
        disabled |= tokenCount > SAMPLE_TOKEN_COUNT && 2 * newTokenCount > tokenCount;
        cache.chargeBytes((long) Integer.BYTES * codes.length);
        return new EncodedTokens(dictionary, codes);
    }

    private void putResult(String argument, Object stored) {
        if (argument.length() >= BlockCache.MIN_LONG_TEXT_LENGTH) {
            results.put(cache.retainText(argument), stored);
            cache.chargeBytes(ENTRY_BYTES);
            return;
        }
        // The hash table is fast only for a dictionary's tokens, which it compares by identity.
        if (cache.keepsPlainTokens() && shortCalls.addResult(argument, stored)) {
            cache.chargeBytes(ENTRY_BYTES);
            return;
        }
        if (shortResults == null) {
            shortResults = new Object[2 * SHORT_SLOT_COUNT];
            cache.chargeBytes((long) SHORT_SLOT_COUNT * ENTRY_BYTES);
        }
        int index = getShortIndex(argument);
        shortResults[index] = argument;
        shortResults[index + 1] = stored;
        disabled |= ++shortMissCount > SAMPLE_ARGUMENT_COUNT && shortMissCount > MAX_MISSES_PER_HIT * hitCount;
    }

    private @Nullable Object findShortResult(String argument) {
        Object logged = shortCalls.findResult(argument);
        if (logged != null || shortResults == null) {
            return logged;
        }
        int index = getShortIndex(argument);
        return argument.equals(shortResults[index]) ? shortResults[index + 1] : null;
    }

    private static int getShortIndex(String argument) {
        return 2 * ((argument.hashCode() * 0x9e3779b9 >>> 16) & (SHORT_SLOT_COUNT - 1));
    }
}
