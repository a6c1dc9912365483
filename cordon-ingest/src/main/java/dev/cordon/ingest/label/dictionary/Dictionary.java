package dev.cordon.ingest.label.dictionary;

import java.util.List;
import java.util.stream.Stream;

/** The labeled values, as the {@link dev.cordon.ingest.label.entry.Entries} that {@link dev.cordon.ingest.label.ValueCollector} derives from them. */
public interface Dictionary {
    /** Returns the flags of all entries with {@code key}, or 0 when there is none. */
    int getFlags(long key);

    /**
     * Sets the first {@code count} {@code words}. A key is absent if its word lacks a bit of {@link
     * dev.cordon.ingest.label.entry.Entries#getFilterMask}.
     */
    default void readFilterWords(long[] keys, int count, long[] words) {
        for (int index = 0; index < count; index++) {
            words[index] = getFlags(keys[index]) != 0 ? -1 : 0;
        }
    }

    /** The labeled values in a constant or setting of a job, matched as in a scan field, in lower case. */
    default List<String> findValuesInConstant(String text) {
        return new ValueMatcher(this).listValues(text, ValueMatcher.Scope.CONSTANT);
    }

    /** As {@link #findValuesInConstant}, and also the values that a driver has joined without a separator. */
    default List<String> findValuesInSetting(String text) {
        return Stream.concat(findValuesInConstant(text).stream(), JoinedValues.listValues(this, text).stream())
                .distinct()
                .toList();
    }

    /** The distinctive values in a name of a job's code. Short ones such as max and day are in most programs. */
    default List<String> findValuesInName(String text) {
        return new ValueMatcher(this).listValues(text, ValueMatcher.Scope.NAME);
    }
}
