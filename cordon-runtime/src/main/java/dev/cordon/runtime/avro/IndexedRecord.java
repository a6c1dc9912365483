package dev.cordon.runtime.avro;

import org.jspecify.annotations.Nullable;

/** Stands in for the interface of the same name. */
public interface IndexedRecord {
    @Nullable
    Object get(int index);
}
