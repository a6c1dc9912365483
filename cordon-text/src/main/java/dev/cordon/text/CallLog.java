package dev.cordon.text;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arguments and results of one job's calls, in order. A later job that makes the same calls reads them sequentially,
 * without hashing.
 */
final class CallLog {
    static final int ENTRY_BYTES = 24;

    private static final int INITIAL_CAPACITY = 16;

    /** Pairs of an argument and its result. */
    private Object[] entries = new Object[INITIAL_CAPACITY];

    private int endIndex;
    private int nextIndex;

    void clearLog() {
        Arrays.fill(entries, 0, endIndex, null);
        endIndex = 0;
        nextIndex = 0;
    }

    void rewindLog() {
        nextIndex = 0;
    }

    /** Returns the next call's result and advances if that call had {@code argument}; otherwise null. */
    @Nullable
    Object findResult(String argument) {
        if (nextIndex == endIndex || !argument.equals(entries[nextIndex])) {
            return null;
        }
        nextIndex += 2;
        return entries[nextIndex - 1];
    }

    /** As {@link #findResult}, but reads nothing of {@code argument}, which may be a placeholder. */
    @Nullable
    @SuppressWarnings("ReferenceEquality")
    Object findResultByIdentity(@Nullable String argument) {
        if (nextIndex == endIndex || argument != entries[nextIndex]) {
            return null;
        }
        nextIndex += 2;
        return entries[nextIndex - 1];
    }

    /** Appends a call, and returns true, if the current job has repeated all logged calls. */
    boolean addResult(String argument, Object result) {
        if (nextIndex != endIndex) {
            return false;
        }
        if (endIndex == entries.length) {
            entries = Arrays.copyOf(entries, 2 * endIndex);
        }
        entries[endIndex++] = argument;
        entries[endIndex++] = result;
        nextIndex = endIndex;
        return true;
    }
}
