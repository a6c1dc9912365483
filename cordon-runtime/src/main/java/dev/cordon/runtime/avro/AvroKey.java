package dev.cordon.runtime.avro;

import org.jspecify.annotations.Nullable;

/** Stands in for the class of the same name. */
public class AvroKey<T> extends AvroWrapper<T> {
    /** What rewritten code creates. Its datum may be a placeholder. */
    public static final class Symbolic<T> extends AvroKey<T> implements HoldsPlaceholder {
        public Symbolic() {}

        public Symbolic(@Nullable T datum) {
            super(datum);
        }
    }

    public AvroKey() {
        super(null);
    }

    public AvroKey(@Nullable T datum) {
        super(datum);
    }

    public static AvroKey<Object> createInput(@Nullable Object datum) {
        AvroKey<Object> key = new AvroKey<>(datum);
        key.isInput = true;
        return key;
    }
}
