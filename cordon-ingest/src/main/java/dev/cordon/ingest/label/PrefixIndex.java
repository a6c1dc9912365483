package dev.cordon.ingest.label;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** A reusable list of elements with byte keys, which finds those whose key may be a prefix of a text in logarithmic time. */
final class PrefixIndex<T> {
    /** So few elements are tested one by one. */
    private static final int MAX_LINEAR_COUNT = 8;

    /** Sorting costs more than this many linear searches. */
    private static final int MAX_UNSORTED_SEARCHES = 6;

    private final List<T> elements = new ArrayList<>();
    private final Function<T, byte[]> keyFunction;
    private final Comparator<T> order;
    private boolean isSorted;
    private int unsortedSearchCount;

    /** @param tieBreaker orders the elements of one key; those that it does not tell apart are duplicates */
    PrefixIndex(Function<T, byte[]> keyFunction, Comparator<T> tieBreaker) {
        this.keyFunction = keyFunction;
        order = Comparator.comparing(keyFunction, Arrays::compareUnsigned).thenComparing(tieBreaker);
    }

    void clear() {
        elements.clear();
    }

    boolean isEmpty() {
        return elements.isEmpty();
    }

    void addElement(T element) {
        elements.add(element);
        isSorted = false;
        unsortedSearchCount = 0;
    }

    /** Tests at least the elements whose key is a prefix of {@code text[start, end)}, until one satisfies {@code condition}. */
    boolean anyMatch(byte[] text, int start, int end, Predicate<T> condition) {
        if (!isSorted && elements.size() > MAX_LINEAR_COUNT && ++unsortedSearchCount > MAX_UNSORTED_SEARCHES) {
            sortElements();
        }
        int low = 0;
        int high = elements.size();
        // The keys from low to high start with the text's first depth bytes.
        for (int depth = 0; isSorted && high - low > MAX_LINEAR_COUNT; depth++) {
            for (; low < high && getKey(low).length == depth; low++) {
                if (condition.test(elements.get(low))) {
                    return true;
                }
            }
            if (start + depth == end) {
                return false;
            }
            low = findFirst(low, high, depth, text[start + depth] & 0xFF);
            high = findFirst(low, high, depth, (text[start + depth] & 0xFF) + 1);
        }
        for (; low < high; low++) {
            if (condition.test(elements.get(low))) {
                return true;
            }
        }
        return false;
    }

    private void sortElements() {
        elements.sort(order);
        int size = 1;
        for (int index = 1; index < elements.size(); index++) {
            if (order.compare(elements.get(size - 1), elements.get(index)) != 0) {
                elements.set(size++, elements.get(index));
            }
        }
        elements.subList(size, elements.size()).clear();
        isSorted = true;
    }

    /** The first index from {@code from} to {@code to} whose key has at least {@code value} at {@code depth}. */
    private int findFirst(int from, int to, int depth, int value) {
        int low = from;
        for (int high = to; low < high; ) {
            int middle = (low + high) >>> 1;
            if ((getKey(middle)[depth] & 0xFF) < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private byte[] getKey(int index) {
        return keyFunction.apply(elements.get(index));
    }
}
