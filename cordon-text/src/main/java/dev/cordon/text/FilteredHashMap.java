package dev.cordon.text;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of {@link HashMap} in job code. A map that is only read gets a {@link KeyFilter}, which every method
 * that can add a key drops. As with the superclass, threads may share a map that none of them modifies.
 */
@SuppressWarnings("serial")
public final class FilteredHashMap<K, V> extends HashMap<K, V> {
    private @Nullable KeyFilter filter;
    /** Updated without synchronization: a lost update only delays the filter. */
    private int lookupCount;

    public FilteredHashMap() {}

    public FilteredHashMap(int capacity) {
        super(capacity);
    }

    public FilteredHashMap(int capacity, float loadFactor) {
        super(capacity, loadFactor);
    }

    public FilteredHashMap(Map<? extends K, ? extends V> entries) {
        super(entries);
    }

    @Override
    public @Nullable V get(@Nullable Object key) {
        return excludes(key) ? null : super.get(key);
    }

    @Override
    public @Nullable V getOrDefault(@Nullable Object key, @Nullable V defaultValue) {
        return excludes(key) ? defaultValue : super.getOrDefault(key, defaultValue);
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return !excludes(key) && super.containsKey(key);
    }

    @Override
    public @Nullable V put(K key, V value) {
        return dropFilter(super.put(key, value));
    }

    @Override
    public @Nullable V putIfAbsent(K key, V value) {
        return dropFilter(super.putIfAbsent(key, value));
    }

    @Override
    public @Nullable V computeIfAbsent(K key, Function<? super K, ? extends V> function) {
        return dropFilter(super.computeIfAbsent(key, function));
    }

    @Override
    public @Nullable V compute(K key, BiFunction<? super K, ? super V, ? extends V> function) {
        return dropFilter(super.compute(key, function));
    }

    @Override
    public @Nullable V merge(K key, V value, BiFunction<? super V, ? super V, ? extends V> function) {
        return dropFilter(super.merge(key, value, function));
    }

    @Override
    public void putAll(Map<? extends K, ? extends V> entries) {
        filter = null;
        // The other map may be a view that reads this one between insertions.
        lookupCount = Integer.MIN_VALUE;
        try {
            super.putAll(entries);
        } finally {
            dropFilter(null);
        }
    }

    /** Returns null unless the keys have not changed for many lookups. */
    @Nullable
    KeyFilter findFilter() {
        return filter;
    }

    /** Runs after an insertion, since the job's function may have read the map before it. Returns {@code result}. */
    private @Nullable V dropFilter(@Nullable V result) {
        if (filter != null) {
            filter = null;
        }
        lookupCount = 0;
        return result;
    }

    private boolean excludes(@Nullable Object key) {
        KeyFilter known = filter;
        if (known != null) {
            return known.excludes(key);
        }
        if (KeyFilter.isDue(++lookupCount, size())) {
            filter = new KeyFilter(keySet());
        }
        return false;
    }
}
