package dev.cordon.runtime.avro;

import org.jspecify.annotations.Nullable;

/** Stands in for the interface of the same name. */
public interface GenericRecord extends IndexedRecord {
    @Nullable
    Object get(String name);

    boolean hasField(String name);
}
