package dev.cordon.runtime.input;

/** The key and the value that stand for a scope's current row. They read its columns on demand, for rewritten code. */
public interface RowRecord {
    /** Call after the scope has begun a row. */
    void beginRow();

    /** Whether the reader's filter drops the row before the mapper. It may defer the row. */
    default boolean isDropped() {
        return false;
    }

    Object getKey();

    Object getValue();
}
