package dev.cordon.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The results of one pure operation in one round, by argument. No mutable result is shared: a hit returns a copy. */
@SuppressWarnings({"ReferenceEquality", "StringEquality"})
final class ResultTable {
    private static final int ENTRY_BYTES = 96;
    /** A reference, a string and the header of its array. */
    private static final int TOKEN_BYTES = 48;
    /** After this many results, the table is disabled unless some were used. */
    private static final int SAMPLE_RESULT_COUNT = 1024;

    private static final int MAX_RESULTS_PER_HIT = 16;

    final Object operation;

    private final RoundCache cache;
    private final Map<String, Object> results = new HashMap<>();
    private final CallLog shortCalls = new CallLog();
    private int turnIndex;
    private long hitCount;
    private long resultCount;
    private boolean disabled;

    /** A function's {@code ArrayList}. A bare {@link Tokens} is the result of a cut, and stands for an array. */
    private record TokenList(Tokens tokens) {}

    /** A result that is the argument itself. It answers only for that object, since another may be a literal. */
    private record Unchanged(String argument) {}

    ResultTable(RoundCache cache, Object operation) {
        this.cache = cache;
        this.operation = operation;
    }

    void enterTurn(int index) {
        if (turnIndex != index) {
            turnIndex = index;
            shortCalls.rewindLog();
        }
    }

    void clearResults() {
        results.clear();
        shortCalls.clearLog();
        disabled = resultCount > SAMPLE_RESULT_COUNT && resultCount > MAX_RESULTS_PER_HIT * hitCount;
    }

    boolean isDisabled() {
        return disabled;
    }

    /** Returns null when no result is stored. */
    @Nullable
    Object findResult(String argument) {
        Object stored = argument.length() < RoundCache.MIN_LONG_TEXT_LENGTH
                ? shortCalls.findResult(argument)
                : results.get(argument);
        if (stored == null) {
            return null;
        }
        hitCount++;
        if (stored instanceof Number) {
            return stored;
        }
        if (stored instanceof String[] tokens) {
            return tokens.clone();
        }
        if (stored instanceof TokenList list) {
            return new ArrayList<>(list.tokens());
        }
        if (stored instanceof Tokens tokens) {
            return tokens.getAllStrings().clone();
        }
        if (stored instanceof Unchanged unchanged) {
            return unchanged.argument() == argument ? argument : null;
        }
        return stored;
    }

    /** Stores {@code result} if it is immutable, or an array or {@code ArrayList} of strings. */
    void addResult(String argument, Object result) {
        Object stored = cache.hasBudget() ? copyResult(argument, result) : null;
        if (stored != null) {
            putResult(argument, stored);
        }
    }

    /** As {@link #findResult}, if the next logged call had the object {@code argument}. The result must be immutable. */
    @Nullable
    Object findNextResult(@Nullable String argument) {
        Object stored = shortCalls.findResultByIdentity(argument);
        hitCount += stored == null ? 0 : 1;
        return stored;
    }

    /** Returns a function's stored list for a long {@code argument}, or null. */
    @Nullable
    Tokens findView(String argument, boolean countsHit) {
        if (!(results.get(argument) instanceof TokenList list)) {
            return null;
        }
        hitCount += countsHit ? 1 : 0;
        return list.tokens();
    }

    /** Returns the stored tokens of {@code text}, or those of {@code cut}; null if there is none or one, or the budget is spent. */
    @Nullable
    Tokens getTokens(String text, Supplier<@Nullable Tokens> cut) {
        if (results.get(text) instanceof Tokens tokens) {
            hitCount++;
            return tokens;
        }
        Tokens tokens = cache.hasBudget() ? cut.get() : null;
        // The JDK returns an uncut text itself, which may be a literal.
        if (tokens == null || tokens.size() == 1) {
            return null;
        }
        cache.chargeBytes((long) TOKEN_BYTES * tokens.size() + text.length());
        putResult(text, tokens);
        return tokens;
    }

    private @Nullable Object copyResult(String argument, Object result) {
        // The results of single words bypass the switch, whose type tests are slower.
        if (result instanceof Integer || result instanceof Long || result instanceof Boolean) {
            return result;
        }
        return switch (result) {
            case String string when string == argument -> new Unchanged(argument);
            case String string -> {
                cache.chargeBytes(TOKEN_BYTES + string.length());
                yield string;
            }
            case Double _, Float _, Character _ -> result;
            case String[] array -> chargeTokens(argument, Arrays.asList(array)) ? array.clone() : null;
            case ArrayList<?> list
            when list.getClass() == ArrayList.class ->
                chargeTokens(argument, list) ? new TokenList(new Tokens(list.toArray(new String[0]))) : null;
            default -> null;
        };
    }

    /** Returns whether all {@code elements} are strings other than {@code argument}. */
    private boolean chargeTokens(String argument, List<?> elements) {
        long byteCount = 0;
        for (int index = 0; index < elements.size(); index++) {
            if (!(elements.get(index) instanceof String token) || token == argument) {
                return false;
            }
            byteCount += TOKEN_BYTES + token.length();
        }
        cache.chargeBytes(byteCount);
        return true;
    }

    private void putResult(String argument, Object stored) {
        resultCount++;
        if (argument.length() >= RoundCache.MIN_LONG_TEXT_LENGTH) {
            results.put(argument, stored);
            cache.chargeBytes(ENTRY_BYTES + argument.length());
        } else if (shortCalls.addResult(argument, stored)) {
            cache.chargeBytes(CallLog.ENTRY_BYTES);
        }
    }
}
