package dev.cordon.text;

import java.util.ArrayList;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pure operations on a real string whose results the jobs of a task share through the {@link RoundCache}. A returned
 * string may be the same object as an equal one from another call, so callers must not trust {@code ==} on equal strings.
 */
public final class SharedCalls {
    private SharedCalls() {}

    private record LowerCase(Locale locale) {}

    private record Tokenization(String delimiters) {}

    /** Returns what the job function with the hash {@code function} returned for {@code argument}, or null. */
    public static @Nullable Object findResult(String function, @Nullable String argument) {
        return argument != null
                        && !argument.isEmpty()
                        && RoundCache.findTable(function, argument) instanceof ResultTable table
                ? table.findResult(argument)
                : null;
    }

    /** As {@link #findResult} for a primitive result, if this call is the next one of an earlier job. */
    public static @Nullable Object findNextResult(String function, @Nullable String argument) {
        return RoundCache.findLastTable(function) instanceof ResultTable table ? table.findNextResult(argument) : null;
    }

    /** As {@link #findResult} for a list, which the caller must only read. */
    public static @Nullable Object findView(String function, @Nullable String argument) {
        return argument != null && findTable(function, argument) instanceof ResultTable table
                ? table.findView(argument, true)
                : null;
    }

    /** Returns what {@link #findView} does, or else {@code result}, which the function has just returned. */
    public static @Nullable Object replaceWithView(
            @Nullable Object result, String function, @Nullable String argument) {
        return argument != null
                        && findTable(function, argument) instanceof ResultTable table
                        && table.findView(argument, false) instanceof Tokens view
                ? view
                : result;
    }

    /** Returns, as a read-only list, the result of the tokenizer with a {@link CharacterMapping}; null where it must run. */
    public static @Nullable Object cutView(String mapping, @Nullable String text) {
        if (text == null || text.length() < RoundCache.MIN_LONG_TEXT_LENGTH) {
            return null;
        }
        CharacterMapping operation = CharacterMapping.getMapping(mapping);
        return RoundCache.findTable(operation, text) instanceof ResultTable table
                ? table.getTokens(text, () -> operation.cutTokens(text))
                : operation.cutTokens(text);
    }

    /** As {@link #cutView}, but returns the caller's own list. */
    public static @Nullable Object cutList(String mapping, @Nullable String text) {
        return cutView(mapping, text) instanceof Tokens tokens ? new ArrayList<>(tokens) : null;
    }

    /** Returns {@code realArgument} if there is one, so that a shared result holds no placeholder. */
    public static @Nullable String selectArgument(@Nullable String realArgument, @Nullable String argument) {
        return realArgument != null ? realArgument : argument;
    }

    /** Offers {@code result} to later calls of {@link #findResult}, and returns it. */
    public static @Nullable Object addResult(@Nullable Object result, String function, @Nullable String argument) {
        if (argument != null
                && result != null
                && RoundCache.findTable(function, argument) instanceof ResultTable table) {
            table.addResult(argument, result);
        }
        return result;
    }

    public static String toLowerCase(String text, Locale locale) {
        return text.length() < RoundCache.MIN_LONG_TEXT_LENGTH
                ? text.toLowerCase(locale)
                : computeOnce(new LowerCase(locale), text, () -> TextCalls.toLowerCase(text, locale));
    }

    /** Returns the tokens that a {@code StringTokenizer} gives; null if they are not shared. */
    public static @Nullable Tokens findTokens(String text, String delimiters) {
        return findTable(new Tokenization(delimiters), text) instanceof ResultTable table
                ? table.getTokens(
                        text, () -> SeparatorClass.fromDelimiters(delimiters).cutPieces(text, false))
                : null;
    }

    /** Returns the result of {@code computation}, which depends only on {@code operation} and {@code text}. */
    @SuppressWarnings("unchecked")
    static <T> T computeOnce(Object operation, String text, Supplier<T> computation) {
        ResultTable table = findTable(operation, text);
        T result = table == null ? null : (T) table.findResult(text);
        if (result == null) {
            result = computation.get();
            if (table != null) {
                table.addResult(text, result);
            }
        }
        return result;
    }

    static @Nullable ResultTable findTable(Object operation, String text) {
        return text.length() < RoundCache.MIN_LONG_TEXT_LENGTH ? null : RoundCache.findTable(operation, text);
    }
}
