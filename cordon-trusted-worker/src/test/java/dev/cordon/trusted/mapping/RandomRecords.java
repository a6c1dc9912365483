package dev.cordon.trusted.mapping;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.jspecify.annotations.Nullable;

/** Seeded schemas whose records all have the fields a, b and c, so that one mapper can read any of them by name. */
final class RandomRecords {
    static final List<String> MAP_KEYS = List.of("", "k", "x,y", "Zoë", "Aa", "BB");

    private static final List<String> TEXTS =
            List.of("", " ", "a", "Zoë", "a,b", "\"", "\"\"", ",", "x\ny", "\r", "ff00", "null", "12", "Total", "😀");

    private final Random random;
    private final boolean allowsNullElements;
    private final boolean allowsBytes;
    private int nameCount;

    /** Parquet's lists of two levels have no null elements, and the buffers that a container's reader reuses have no stand-in. */
    RandomRecords(Random random, boolean allowsNullElements, boolean allowsBytes) {
        this.allowsBytes = allowsBytes;
        this.random = random;
        this.allowsNullElements = allowsNullElements;
    }

    Schema createRecordSchema(int depth) {
        List<Schema.Field> fields = Stream.of("a", "b", "c")
                .map(name -> new Schema.Field(name, createSchema(depth + 1)))
                .toList();
        return Schema.createRecord("R" + nameCount++, null, null, false, fields);
    }

    /** Returns a schema whose records have the fields {@code names}. One that {@code schema} lacks has a default. */
    static Schema selectFields(Schema schema, List<String> names, boolean promotesNumbers) {
        return switch (schema.getType()) {
            case RECORD ->
                Schema.createRecord(
                        schema.getName(),
                        null,
                        null,
                        false,
                        names.stream()
                                .map(name -> schema.getField(name) instanceof Schema.Field field
                                        ? new Schema.Field(name, selectFields(field.schema(), names, promotesNumbers))
                                        : new Schema.Field(name, Schema.create(Schema.Type.STRING), null, "none"))
                                .toList());
            case UNION ->
                Schema.createUnion(schema.getTypes().stream()
                        .map(branch -> selectFields(branch, names, promotesNumbers))
                        .toList());
            case ARRAY -> Schema.createArray(selectFields(schema.getElementType(), names, promotesNumbers));
            case MAP -> Schema.createMap(selectFields(schema.getValueType(), names, promotesNumbers));
            case INT -> promotesNumbers ? Schema.create(Schema.Type.LONG) : schema;
            case LONG -> promotesNumbers ? Schema.create(Schema.Type.FLOAT) : schema;
            case FLOAT -> promotesNumbers ? Schema.create(Schema.Type.DOUBLE) : schema;
            default -> schema;
        };
    }

    @Nullable
    Object createValue(Schema schema) {
        return switch (schema.getType()) {
            case NULL, FIXED -> null;
            case BOOLEAN -> random.nextBoolean();
            case INT -> random.nextInt() >> random.nextInt(Integer.SIZE);
            case LONG -> random.nextLong() >> random.nextInt(Long.SIZE);
            case FLOAT -> random.nextInt(8) == 0 ? Float.NaN : (float) random.nextGaussian();
            case DOUBLE -> random.nextInt(8) == 0 ? -0.0 : Math.exp(400 * random.nextGaussian());
            case STRING -> choose(TEXTS) + (random.nextInt(4) == 0 ? random.nextInt() : "");
            case BYTES ->
                ByteBuffer.wrap(
                        schema.getLogicalType() == null
                                ? choose(TEXTS).getBytes(StandardCharsets.UTF_8)
                                : BigInteger.valueOf(random.nextInt(-99_999, 99_999))
                                        .toByteArray());
            case ENUM -> new GenericData.EnumSymbol(schema, choose(schema.getEnumSymbols()));
            case UNION -> createValue(choose(schema.getTypes()));
            case ARRAY ->
                Stream.generate(() -> createValue(schema.getElementType()))
                        .limit(random.nextInt(4))
                        .toList();
            case MAP -> {
                Map<String, @Nullable Object> map = new LinkedHashMap<>();
                for (int count = random.nextInt(4); count > 0; count--) {
                    map.put(choose(MAP_KEYS), createValue(schema.getValueType()));
                }
                yield map;
            }
            case RECORD -> {
                GenericData.Record record = new GenericData.Record(schema);
                schema.getFields().forEach(field -> record.put(field.pos(), createValue(field.schema())));
                yield record;
            }
        };
    }

    private Schema createSchema(int depth) {
        List<Schema> branches = new ArrayList<>(List.of(createBranch(depth)));
        if (depth < 3 && random.nextInt(8) == 0) {
            branches.add(createRecordSchema(depth + 1));
        }
        if (random.nextBoolean()) {
            branches.add(random.nextInt(branches.size() + 1), Schema.create(Schema.Type.NULL));
        }
        return branches.size() == 1 ? branches.getFirst() : Schema.createUnion(branches);
    }

    private Schema createBranch(int depth) {
        return switch (random.nextInt(depth < 2 ? 6 : 0, depth < 4 ? 18 : 11)) {
            case 0 -> Schema.create(allowsBytes ? Schema.Type.BYTES : Schema.Type.STRING);
            case 1 -> Schema.createEnum("E" + nameCount++, null, null, List.of("RED", "ab"));
            case 2 ->
                allowsBytes
                        ? LogicalTypes.decimal(7, 2).addToSchema(Schema.create(Schema.Type.BYTES))
                        : Schema.create(Schema.Type.INT);
            case 3 ->
                choose(List.of(LogicalTypes.date(), LogicalTypes.timeMillis()))
                        .addToSchema(Schema.create(Schema.Type.INT));
            case 4, 5, 6 ->
                choose(List.of(
                                LogicalTypes.timeMicros(),
                                LogicalTypes.timestampMillis(),
                                LogicalTypes.timestampMicros(),
                                LogicalTypes.localTimestampMillis(),
                                LogicalTypes.localTimestampMicros()))
                        .addToSchema(Schema.create(Schema.Type.LONG));
            case 7 -> Schema.create(choose(List.of(Schema.Type.BOOLEAN, Schema.Type.INT, Schema.Type.LONG)));
            case 8 -> Schema.create(choose(List.of(Schema.Type.FLOAT, Schema.Type.DOUBLE)));
            case 9, 10 -> {
                Schema string = Schema.create(Schema.Type.STRING);
                if (random.nextBoolean()) {
                    GenericData.setStringType(string, GenericData.StringType.String);
                }
                yield string;
            }
            case 11, 12 -> createRecordSchema(depth);
            case 13, 14 -> Schema.createMap(createSchema(depth + 1));
            default -> Schema.createArray(allowsNullElements ? createSchema(depth + 1) : createBranch(depth + 1));
        };
    }

    private <T> T choose(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
