package dev.cordon.trusted.plan.record;

import dev.cordon.runtime.avro.AvroShape;
import dev.cordon.runtime.avro.AvroShape.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.hadoop.conf.Configuration;

/** Plans how the stand-in of {@code AvroKey} or {@code AvroValue} is serialized. */
final class AvroOutputs {
    static final String SETTING_PREFIX = "avro.serialization.";

    private static final String SERIALIZATION = "org.apache.avro.hadoop.io.AvroSerialization";
    private static final String DEFAULT_MODEL = "org.apache.avro.reflect.ReflectData";
    private static final Set<String> DATA_MODELS =
            Set.of(DEFAULT_MODEL, "org.apache.avro.specific.SpecificData", "org.apache.avro.generic.GenericData");

    private static final TestedClasses WRITER_CLASSES = new TestedClasses(
            "avro-mapred",
            Stream.of(
                            "hadoop/io/AvroKeyComparator",
                            "hadoop/io/AvroSerialization",
                            "hadoop/io/AvroSerializer",
                            "mapred/AvroKey",
                            "mapred/AvroValue",
                            "mapred/AvroWrapper")
                    .map(AvroLibrary.PACKAGE::concat)
                    .toList(),
            Map.of("1.11.3 and 1.11.5", "2cf5a45cf2d997b23f68237a61678223"));

    private final AvroLibrary library;
    private final boolean isKey;
    private final boolean isHashed;
    private final Set<Schema> enclosingRecords = new HashSet<>();

    private AvroOutputs(AvroLibrary library, boolean isKey, boolean isHashed) {
        this.library = library;
        this.isKey = isKey;
        this.isHashed = isHashed;
    }

    /** {@code isHashed} says whether the partition follows from the hash code of a deserialized copy. */
    static AvroShape planShape(
            AvroLibrary library, Configuration configuration, String className, boolean isKey, boolean isHashed)
            throws UnsupportedReadException {
        WRITER_CLASSES.requireTestedVersion(library.getCode());
        List<String> otherSerializations = configuration.getTrimmedStringCollection("io.serializations").stream()
                .filter(name -> !name.startsWith("org.apache.hadoop.io.serializer."))
                .toList();
        if (!otherSerializations.equals(List.of(SERIALIZATION))
                || configuration.get("avro.reflect.pkgs") != null
                || !DATA_MODELS.contains(configuration.getTrimmed(SETTING_PREFIX + "data.model", DEFAULT_MODEL))) {
            throw new UnsupportedReadException("the job has its own serialization or Avro data model");
        }
        String prefix = SETTING_PREFIX + (className.endsWith("AvroKey") ? "key" : "value");
        String json = configuration.get(prefix + ".writer.schema", "");
        if (!configuration.get(prefix + ".reader.schema", json).equals(json)) {
            throw new UnsupportedReadException("the map output has different writer and reader schemas");
        }
        try {
            Schema schema = new Schema.Parser().parse(json);
            AvroShape shape = new AvroOutputs(library, isKey, isHashed).planValue(schema, false);
            Kind kind = unwrapOptional(shape).kind();
            // Only a generated field's type proves an enum's class, and only a record hashes by its schema.
            if (kind == Kind.ENUM || (isHashed && (kind == Kind.ARRAY || kind == Kind.BYTES))) {
                throw new UnsupportedReadException("the map output is an Avro enum, or is partitioned by an array");
            }
            return shape;
        } catch (AvroRuntimeException e) {
            throw new UnsupportedReadException("the setting " + prefix + ".writer.schema is no valid schema");
        }
    }

    static AvroShape unwrapOptional(AvroShape shape) {
        return shape.kind() == Kind.OPTIONAL ? shape.children().getFirst() : shape;
    }

    private AvroShape planValue(Schema schema, boolean isBranch) throws UnsupportedReadException {
        AvroNodes.requirePlainSchema(schema);
        if (isHashed && schema.getLogicalType() != null) {
            throw new UnsupportedReadException("the map output is partitioned by an Avro logical type");
        }
        return switch (schema.getType()) {
            case NULL, BOOLEAN, INT, LONG, FLOAT, DOUBLE, STRING, BYTES, ENUM ->
                new AvroShape(Kind.valueOf(schema.getType().name()), 0, false, List.of());
            case ARRAY -> new AvroShape(Kind.ARRAY, 0, false, List.of(planValue(schema.getElementType(), false)));
            case RECORD -> planRecord(schema, isBranch);
            case UNION -> {
                if (schema.getTypes().size() != 2 || !schema.isNullable()) {
                    throw new UnsupportedReadException("the map output has an Avro union of several types");
                }
                int nullIndex = schema.getIndexNamed("null");
                AvroShape branch = planValue(schema.getTypes().get(1 - nullIndex), true);
                yield new AvroShape(Kind.OPTIONAL, nullIndex, false, List.of(branch));
            }
            case MAP, FIXED -> throw new UnsupportedReadException("the map output has an Avro map or fixed value");
        };
    }

    private AvroShape planRecord(Schema schema, boolean isBranch) throws UnsupportedReadException {
        if (!enclosingRecords.add(schema)) {
            throw new UnsupportedReadException("the map output has a recursive schema");
        }
        List<AvroShape> fields = new ArrayList<>();
        for (Schema.Field field : schema.getFields()) {
            fields.add(planValue(field.schema(), false));
        }
        enclosingRecords.remove(schema);
        // A union selects a record by its name, and a key hashes by its own schema. An input record shows neither.
        return new AvroShape(Kind.RECORD, library.addOwnRecord(schema), !isKey && !isBranch, fields);
    }
}
