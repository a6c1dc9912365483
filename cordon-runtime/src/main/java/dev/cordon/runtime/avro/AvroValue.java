package dev.cordon.runtime.avro;

import org.jspecify.annotations.Nullable;

/** Stands in for the class of the same name. */
public class AvroValue<T> extends AvroWrapper<T> {
    /** What rewritten code creates. Its datum may be a placeholder. */
    public static final class Symbolic<T> extends AvroValue<T> implements HoldsPlaceholder {
        public Symbolic() {}

        public Symbolic(@Nullable T datum) {
            super(datum);
        }
    }

    public AvroValue() {
        super(null);
    }

    public AvroValue(@Nullable T datum) {
        super(datum);
    }
}
