package dev.cordon.runtime.avro;

import org.jspecify.annotations.Nullable;

/** Stands in for the class of the same name. */
public final class AvroKey<T> extends AvroWrapper<T> {
    public AvroKey(@Nullable T datum) {
        super(datum);
    }
}
