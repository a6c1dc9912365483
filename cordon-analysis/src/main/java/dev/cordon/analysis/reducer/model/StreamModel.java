package dev.cordon.analysis.reducer.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.DoubleFunction;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collector;

/**
 * Stands for a sequential stream over the values; the elements of a primitive stream are boxed. A terminal operation
 * only has to run the same loop as the library's, because the analysis ends with that loop.
 */
@SuppressWarnings("unchecked")
public final class StreamModel {
    /** Passes each element to a sink, until the sink returns false. */
    private final Consumer<Predicate<Object>> source;

    private final char elementType;

    private StreamModel(char elementType, Consumer<Predicate<Object>> source) {
        this.elementType = elementType;
        this.source = source;
    }

    /** The analysis represents the spliterator by the values themselves, and passes no parallel stream here. */
    static StreamModel stream(Spliterator<?> spliterator, boolean parallel) {
        Iterable<?> values = (Iterable<?>) (Object) spliterator;
        return new StreamModel('L', sink -> {
            for (Object value : values) {
                if (!sink.test(value)) {
                    break;
                }
            }
        });
    }

    private StreamModel mapTo(char type, Function<Object, Object> mapper) {
        return new StreamModel(type, sink -> source.accept(element -> sink.test(mapper.apply(element))));
    }

    StreamModel map(Function<Object, Object> mapper) {
        return mapTo('L', mapper);
    }

    StreamModel map(IntUnaryOperator mapper) {
        return mapTo('I', element -> mapper.applyAsInt((Integer) element));
    }

    StreamModel mapToInt(ToIntFunction<Object> mapper) {
        return mapTo('I', mapper::applyAsInt);
    }

    StreamModel mapToLong(ToLongFunction<Object> mapper) {
        return mapTo('J', mapper::applyAsLong);
    }

    StreamModel mapToDouble(ToDoubleFunction<Object> mapper) {
        return mapTo('D', mapper::applyAsDouble);
    }

    StreamModel mapToObj(IntFunction<Object> mapper) {
        return mapTo('L', element -> mapper.apply((Integer) element));
    }

    StreamModel mapToObj(LongFunction<Object> mapper) {
        return mapTo('L', element -> mapper.apply((Long) element));
    }

    StreamModel mapToObj(DoubleFunction<Object> mapper) {
        return mapTo('L', element -> mapper.apply((Double) element));
    }

    StreamModel asLongStream() {
        return mapTo('J', element -> (long) (Integer) element);
    }

    StreamModel boxed() {
        return new StreamModel('L', source);
    }

    StreamModel filter(Predicate<Object> condition) {
        return new StreamModel(
                elementType, sink -> source.accept(element -> !condition.test(element) || sink.test(element)));
    }

    StreamModel filter(IntPredicate condition) {
        return filter((Object element) -> condition.test((Integer) element));
    }

    StreamModel filter(LongPredicate condition) {
        return filter((Object element) -> condition.test((Long) element));
    }

    StreamModel filter(DoublePredicate condition) {
        return filter((Object element) -> condition.test((Double) element));
    }

    StreamModel distinct() {
        Set<Object> seen = new HashSet<>();
        return filter((Object element) -> seen.add(element));
    }

    SortedStreamModel sorted() {
        return sorted(null);
    }

    SortedStreamModel sorted(Comparator<Object> order) {
        return new SortedStreamModel(this, order);
    }

    void forEach(Consumer<Object> action) {
        source.accept(element -> {
            action.accept(element);
            return true;
        });
    }

    List<Object> toList() {
        List<Object> elements = new ArrayList<>();
        forEach(elements::add);
        return elements;
    }

    /** The list stands for the array, which the analysis lets {@code Arrays.sort} sort. */
    Collection<Object> toArray() {
        return toList();
    }

    Object collect(Collector<?, ?, ?> collector) {
        CollectorModel model = (CollectorModel) (Object) collector;
        Object container = model.createContainer();
        forEach(element -> model.accumulate(container, element));
        return container;
    }

    long count() {
        long[] count = {0};
        forEach(_ -> count[0]++);
        return count[0];
    }

    Object sum() {
        return average();
    }

    Object average() {
        long[] totals = {0, 0};
        double[] floatingTotal = {0};
        forEach(element -> {
            totals[0]++;
            if (elementType == 'D') {
                floatingTotal[0] += (Double) element;
            } else {
                totals[1] += elementType == 'I' ? (long) (Integer) element : (Long) element;
            }
        });
        return totals;
    }

    Object summaryStatistics() {
        if (elementType == 'D') {
            double[] totals = {0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY};
            long[] count = {0};
            forEach(element -> {
                count[0]++;
                totals[0] += (Double) element;
                totals[1] = Math.min(totals[1], (Double) element);
                totals[2] = Math.max(totals[2], (Double) element);
            });
            return totals;
        }
        IntSummaryStatistics ints = new IntSummaryStatistics();
        LongSummaryStatistics longs = new LongSummaryStatistics();
        forEach(
                elementType == 'I'
                        ? element -> ints.accept((Integer) element)
                        : element -> longs.accept((long) (Long) element));
        return longs;
    }

    Object reduce(Object identity, BinaryOperator<Object> operator) {
        Object[] result = {identity};
        forEach(element -> result[0] = operator.apply(result[0], element));
        return result[0];
    }

    Object reduce(BinaryOperator<Object> operator) {
        Object[] result = {null};
        forEach(element -> result[0] = result[0] == null ? element : operator.apply(result[0], element));
        return result[0];
    }

    int reduce(int identity, IntBinaryOperator operator) {
        int[] result = {identity};
        forEach(element -> result[0] = operator.applyAsInt(result[0], (Integer) element));
        return result[0];
    }

    long reduce(long identity, LongBinaryOperator operator) {
        long[] result = {identity};
        forEach(element -> result[0] = operator.applyAsLong(result[0], (Long) element));
        return result[0];
    }

    Object max() {
        return reduce((left, right) -> switch (elementType) {
            case 'I' -> (Object) Math.max((Integer) left, (Integer) right);
            case 'J' -> (Object) Math.max((Long) left, (Long) right);
            default -> (Object) Math.max((Double) left, (Double) right);
        });
    }

    Object min() {
        return reduce((left, right) -> switch (elementType) {
            case 'I' -> (Object) Math.min((Integer) left, (Integer) right);
            case 'J' -> (Object) Math.min((Long) left, (Long) right);
            default -> (Object) Math.min((Double) left, (Double) right);
        });
    }

    Object max(Comparator<Object> order) {
        return reduce(BinaryOperator.maxBy(order));
    }

    Object min(Comparator<Object> order) {
        return reduce(BinaryOperator.minBy(order));
    }

    Object findFirst() {
        source.accept(_ -> false);
        return Boolean.TRUE;
    }

    Object findAny() {
        return findFirst();
    }

    Object anyMatch(Predicate<Object> condition) {
        return filter(condition).findFirst();
    }

    Object anyMatch(IntPredicate condition) {
        return filter(condition).findFirst();
    }

    Object noneMatch(Predicate<Object> condition) {
        return anyMatch(condition);
    }

    Object allMatch(Predicate<Object> condition) {
        return anyMatch((Object element) -> !condition.test(element));
    }
}
