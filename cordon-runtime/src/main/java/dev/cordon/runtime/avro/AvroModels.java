package dev.cordon.runtime.avro;

import dev.cordon.analysis.rewrite.Model;
import dev.cordon.analysis.rewrite.Model.Use;
import dev.cordon.runtime.symbolic.AliasModels;
import dev.cordon.runtime.symbolic.Guards;
import org.jspecify.annotations.Nullable;

/** The calls of rewritten code that may return placeholders. A model has the declared type of its receiver. */
public final class AvroModels {
    private AvroModels() {}

    @Model(use = Use.EVERY_CALL)
    public static @Nullable Object get(GenericRecord record, String name) {
        return record instanceof LazyRecord lazy
                ? lazy.getSymbolic(Guards.materialize(AliasModels.getAlias(name)))
                : record.get(Guards.materialize(name));
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable Object get(DataRecord record, String name) {
        return get((GenericRecord) record, name);
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable Object get(SpecificRecord record, String name) {
        return get((GenericRecord) record, name);
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable Object get(IndexedRecord record, int index) {
        return record instanceof LazyRecord lazy ? lazy.getSymbolic(index) : record.get(index);
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable Object get(GenericRecord record, int index) {
        return get((IndexedRecord) record, index);
    }

    @Model(use = Use.EVERY_CALL)
    public static @Nullable Object getField(SpecificRecord record, String key) {
        return get(record, key);
    }

    @Model(use = Use.EVERY_CALL)
    public static String toString(Utf8 text) {
        return text.toSymbolicString();
    }
}
