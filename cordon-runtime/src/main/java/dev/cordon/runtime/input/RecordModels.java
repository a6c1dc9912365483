package dev.cordon.runtime.input;

import dev.cordon.runtime.avro.AvroModels;
import java.util.List;

/** The models of the stand-ins that {@link TypedAdapter}s create. */
public final class RecordModels {
    public static final List<Class<?>> CLASSES = List.of(AvroModels.class);

    private RecordModels() {}
}
