package dev.cordon.runtime.avro;

import dev.cordon.runtime.symbolic.RowScope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stands in for the class of the same name. */
public class AvroWrapper<T> {
    private final @Nullable T datum;

    AvroWrapper(@Nullable T datum) {
        this.datum = datum;
    }

    public @Nullable T datum() {
        return datum;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        throw RowScope.deferCurrentRow(LazyRecord.WHOLE_RECORD_CAUSE);
    }

    @Override
    public int hashCode() {
        return Objects.hashCode(datum);
    }

    @Override
    public String toString() {
        return Objects.requireNonNull(datum).toString();
    }
}
