package dev.cordon.runtime.avro;

import dev.cordon.runtime.symbolic.RowScope;
import java.util.AbstractList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stands in for {@code GenericData.Array}. */
public final class DataArray<T extends @Nullable Object> extends AbstractList<T>
        implements GenericArray<T>, Comparable<DataArray<T>> {
    private final List<T> elements;

    DataArray(List<T> elements) {
        this.elements = elements;
    }

    @Override
    public int size() {
        return elements.size();
    }

    @Override
    public T get(int index) {
        return elements.get(checkIndex(index, size()));
    }

    @Override
    public T set(int index, T element) {
        return elements.set(checkIndex(index, size()), element);
    }

    @Override
    public void add(int index, T element) {
        elements.add(checkIndex(index, size() + 1), element);
    }

    @Override
    public T remove(int index) {
        return elements.remove(checkIndex(index, size()));
    }

    /** As the library's, it detects no modification and removes nothing. */
    @Override
    public Iterator<T> iterator() {
        return new Iterator<>() {
            private int nextIndex;

            @Override
            public boolean hasNext() {
                return nextIndex < size();
            }

            @Override
            public T next() {
                return get(nextIndex++);
            }
        };
    }

    @Override
    public int compareTo(DataArray<T> other) {
        throw RowScope.deferCurrentRow(LazyRecord.WHOLE_RECORD_CAUSE);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        throw RowScope.deferCurrentRow(LazyRecord.WHOLE_RECORD_CAUSE);
    }

    @Override
    public int hashCode() {
        throw RowScope.deferCurrentRow(LazyRecord.WHOLE_RECORD_CAUSE);
    }

    /** The library throws other exceptions, or returns an element of an earlier record. */
    private static int checkIndex(int index, int limit) {
        if (index < 0 || index >= limit) {
            throw RowScope.deferCurrentRow("the mapper reads past the end of an array");
        }
        return index;
    }
}
