package dev.cordon.runtime.input;

import dev.cordon.runtime.avro.AvroKey;
import dev.cordon.runtime.avro.AvroModels;
import dev.cordon.runtime.avro.AvroValue;
import dev.cordon.runtime.avro.AvroWrapper;
import dev.cordon.runtime.avro.OwnRecord;
import dev.cordon.runtime.orc.OrcStruct;
import dev.cordon.runtime.parquet.Binary;
import dev.cordon.runtime.parquet.Group;
import java.util.List;

/** The models of the stand-ins that {@link TypedAdapter}s create. */
public final class RecordModels {
    public static final List<Class<?>> CLASSES =
            List.of(AvroModels.class, AvroWrapper.class, OwnRecord.class, OrcStruct.class, Group.class, Binary.class);

    /** Rewritten code creates each in place of its superclass. */
    public static final List<Class<?>> SUBSTITUTES = List.of(AvroKey.Symbolic.class, AvroValue.Symbolic.class);

    private RecordModels() {}
}
