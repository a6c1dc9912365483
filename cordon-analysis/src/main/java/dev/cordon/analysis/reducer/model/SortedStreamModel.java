package dev.cordon.analysis.reducer.model;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collector;

/**
 * Stands for a stream after {@code sorted}. Its terminal operation reads and sorts all values. The later stages get a
 * function of the sorted list, so they need no model.
 */
final class SortedStreamModel {
    private final StreamModel source;
    private final Comparator<Object> order;

    SortedStreamModel(StreamModel source, Comparator<Object> order) {
        this.source = source;
        this.order = order;
    }

    SortedStreamModel limit(long count) {
        return this;
    }

    SortedStreamModel skip(long count) {
        return this;
    }

    SortedStreamModel distinct() {
        return this;
    }

    SortedStreamModel boxed() {
        return this;
    }

    SortedStreamModel map(Function<Object, Object> mapper) {
        return this;
    }

    SortedStreamModel mapToInt(ToIntFunction<Object> mapper) {
        return this;
    }

    SortedStreamModel mapToLong(ToLongFunction<Object> mapper) {
        return this;
    }

    SortedStreamModel mapToDouble(ToDoubleFunction<Object> mapper) {
        return this;
    }

    Object toList() {
        List<Object> elements = source.toList();
        elements.sort(order);
        return elements;
    }

    Object toArray() {
        return toList();
    }

    Object collect(Collector<?, ?, ?> collector) {
        return toList();
    }

    Object findFirst() {
        return toList();
    }

    Object sum() {
        return toList();
    }

    Object average() {
        return toList();
    }

    Object forEach(Consumer<Object> action) {
        return toList();
    }
}
