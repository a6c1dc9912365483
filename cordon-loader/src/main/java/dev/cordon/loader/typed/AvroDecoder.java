package dev.cordon.loader.typed;

import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.format.typed.ValueType;
import dev.cordon.format.typed.ValueType.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableInput;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Decodes an Avro container under its writer's schema. */
final class AvroDecoder implements RecordDecoder {
    private final DataFileReader<Object> file;
    private final FileInput input;
    private final RecordType type;
    private final NodeBudget budget = new NodeBudget();
    private ValueDecoder root = _ -> {};
    private ByteBuffer scratch = ByteBuffer.allocate(0);

    /** Adds the entries of one value, and of those below it. */
    private interface ValueDecoder {
        void decodeValue(Decoder input) throws IOException;
    }

    AvroDecoder(FileInput input) throws IOException {
        this.input = input;
        file = new DataFileReader<>(adaptInput(input), new DatumReader<>() {
            @Override
            public void setSchema(Schema schema) {}

            @Override
            public Object read(@Nullable Object reuse, Decoder decoder) throws IOException {
                root.decodeValue(decoder);
                return this;
            }
        });
        Schema schema = file.getSchema();
        type = RecordType.create(
                isRecord() ? createNode("", schema, 0).children() : List.of(createNode("value", schema, 1)),
                Map.of("avro.schema", schema.toString()));
    }

    @Override
    public RecordType getType() {
        return type;
    }

    @Override
    public void bindEncoder(RowEncoder encoder) {
        RecordNode node = type.getRoot();
        root = isRecord()
                ? bindBranch(file.getSchema(), node, encoder)
                : bindStruct(List.of(file.getSchema()), node, encoder);
    }

    @Override
    public boolean decodeRecord() throws IOException {
        if (file.hasNext()) {
            file.next(null);
            return true;
        }
        // The library takes a truncated block, and one without records, for the end of the file.
        if (file.tell() != input.getLength() || file.previousSync() != input.getLength()) {
            skipEmptyBlocks(file.previousSync());
        }
        return false;
    }

    /** Reads from the block at {@code offset} to the end of the file. Avro's C++ writer may end a file with an empty block. */
    private void skipEmptyBlocks(long offset) throws IOException {
        input.seek(offset - DataFileConstants.SYNC_SIZE);
        BinaryDecoder blocks = DecoderFactory.get().binaryDecoder(input, null);
        byte[] expectedSync = new byte[DataFileConstants.SYNC_SIZE];
        byte[] sync = new byte[DataFileConstants.SYNC_SIZE];
        blocks.readFixed(expectedSync);
        for (boolean isFirst = true; !blocks.isEnd(); isFirst = false) {
            if (blocks.readLong() != 0) {
                if (isFirst) {
                    throw new EOFException();
                }
                throw new UnsupportedRecordException(
                        "the file has records after an empty block, at which Avro's reader stops; write the file again");
            }
            blocks.skipBytes();
            blocks.readFixed(sync);
            if (!Arrays.equals(sync, expectedSync)) {
                throw new EOFException();
            }
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private boolean isRecord() {
        return file.getSchema().getType() == Schema.Type.RECORD;
    }

    private RecordNode createNode(String name, Schema schema, int depth) {
        if (!schema.isUnion()) {
            return createBranchNode(name, schema, schema.isNullable(), depth);
        }
        List<Schema> branches = listValueBranches(schema);
        if (branches.size() == 1) {
            return createBranchNode(name, branches.getFirst(), schema.isNullable(), depth);
        }
        List<RecordNode> members = new ArrayList<>();
        for (Schema branch : branches) {
            members.add(createBranchNode(RecordNode.getBranchName(members.size()), branch, true, depth + 1));
        }
        return RecordNode.createStruct(name, schema.isNullable(), members);
    }

    private RecordNode createBranchNode(String name, Schema schema, boolean nullable, int depth) {
        budget.countNode(depth);
        return switch (schema.getType()) {
            case RECORD ->
                RecordNode.createStruct(
                        name,
                        nullable,
                        schema.getFields().stream()
                                .map(field -> createNode(field.name(), field.schema(), depth + 1))
                                .toList());
            case ARRAY -> RecordNode.createList(name, nullable, createNode("", schema.getElementType(), depth + 1));
            case MAP ->
                RecordNode.createMap(
                        name,
                        nullable,
                        RecordNode.createValue("key", false, ValueType.of(Kind.STRING)),
                        createNode("value", schema.getValueType(), depth + 1));
            default -> RecordNode.createValue(name, nullable, getValueType(schema));
        };
    }

    private static List<Schema> listValueBranches(Schema union) {
        return union.getTypes().stream()
                .filter(branch -> branch.getType() != Schema.Type.NULL)
                .toList();
    }

    private static ValueType getValueType(Schema schema) {
        LogicalType logical = schema.getLogicalType();
        int length = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : 0;
        if (logical instanceof LogicalTypes.Decimal decimal) {
            return TypedTableStream.createDecimalType(decimal.getScale(), length);
        }
        // The property also names the logical types of later Avro versions.
        String logicalName = Objects.requireNonNullElse(schema.getProp(LogicalType.LOGICAL_TYPE_PROP), "");
        return switch (schema.getType().getName() + " " + logicalName) {
            case "int date" -> ValueType.of(Kind.DATE);
            case "int time-millis" -> new ValueType(Kind.TIME, 3, 0);
            case "long time-micros" -> new ValueType(Kind.TIME, 6, 0);
            case "long timestamp-millis" -> new ValueType(Kind.INSTANT, 3, 0);
            case "long timestamp-micros" -> new ValueType(Kind.INSTANT, 6, 0);
            case "long timestamp-nanos" -> new ValueType(Kind.INSTANT, 9, 0);
            case "long local-timestamp-millis" -> new ValueType(Kind.LOCAL_TIMESTAMP, 3, 0);
            case "long local-timestamp-micros" -> new ValueType(Kind.LOCAL_TIMESTAMP, 6, 0);
            case "long local-timestamp-nanos" -> new ValueType(Kind.LOCAL_TIMESTAMP, 9, 0);
            case "fixed uuid" -> new ValueType(length == 2 * Long.BYTES ? Kind.UUID : Kind.BYTES, 0, length);
            default ->
                switch (schema.getType()) {
                    case BOOLEAN -> ValueType.of(Kind.BOOLEAN);
                    case INT, LONG -> ValueType.of(Kind.INTEGER);
                    case FLOAT -> ValueType.of(Kind.FLOAT);
                    case DOUBLE -> ValueType.of(Kind.DOUBLE);
                    case STRING, ENUM -> ValueType.of(Kind.STRING);
                    default -> new ValueType(Kind.BYTES, 0, length);
                };
        };
    }

    private ValueDecoder bindValue(Schema schema, RecordNode node, RowEncoder encoder) {
        if (!schema.isUnion()) {
            return bindBranch(schema, node, encoder);
        }
        List<Schema> valueBranches = listValueBranches(schema);
        ValueDecoder[] branches = schema.getTypes().stream()
                .map(branch -> branch.getType() == Schema.Type.NULL || valueBranches.size() == 1
                        ? bindBranch(branch, node, encoder)
                        : bindMember(branch, valueBranches.indexOf(branch), node, encoder))
                .toArray(ValueDecoder[]::new);
        return input -> branches[input.readIndex()].decodeValue(input);
    }

    /** Decodes {@code branch} as the only member of {@code union} that is not null. */
    private ValueDecoder bindMember(Schema branch, int memberIndex, RecordNode union, RowEncoder encoder) {
        List<Schema> members = new ArrayList<>();
        for (int index = 0; index < union.children().size(); index++) {
            members.add(index == memberIndex ? branch : Schema.create(Schema.Type.NULL));
        }
        return bindStruct(members, union, encoder);
    }

    private ValueDecoder bindStruct(List<Schema> schemas, RecordNode node, RowEncoder encoder) {
        FieldEncoder presence = encoder.findField(node);
        ValueDecoder[] members = new ValueDecoder[schemas.size()];
        for (int index = 0; index < members.length; index++) {
            members[index] = bindValue(schemas.get(index), node.children().get(index), encoder);
        }
        return input -> {
            if (presence != null) {
                presence.addLong(1);
            }
            for (ValueDecoder member : members) {
                member.decodeValue(input);
            }
        };
    }

    private ValueDecoder bindBranch(Schema schema, RecordNode node, RowEncoder encoder) {
        if (schema.getType() == Schema.Type.RECORD) {
            return bindStruct(
                    schema.getFields().stream().map(Schema.Field::schema).toList(), node, encoder);
        }
        FieldEncoder field = encoder.getField(node);
        return switch (schema.getType()) {
            case BOOLEAN -> input -> field.addLong(input.readBoolean() ? 1 : 0);
            case INT -> input -> field.addLong(input.readInt());
            case LONG -> input -> field.addLong(input.readLong());
            case FLOAT -> input -> field.addFloat(input.readFloat());
            case DOUBLE -> input -> field.addDouble(input.readDouble());
            case STRING, BYTES ->
                input -> {
                    scratch = input.readBytes(scratch);
                    field.addBytes(scratch.array(), scratch.arrayOffset() + scratch.position(), scratch.remaining());
                };
            case FIXED ->
                input -> {
                    byte[] bytes = new byte[schema.getFixedSize()];
                    input.readFixed(bytes);
                    field.addBytes(bytes, 0, bytes.length);
                };
            case ENUM ->
                input -> {
                    byte[] symbol =
                            schema.getEnumSymbols().get(input.readEnum()).getBytes(StandardCharsets.UTF_8);
                    field.addBytes(symbol, 0, symbol.length);
                };
            case ARRAY ->
                bindList(
                        field,
                        bindValue(schema.getElementType(), node.children().getFirst(), encoder));
            // A map is encoded as an array of its entries.
            case MAP ->
                bindList(
                        field,
                        bindStruct(
                                List.of(Schema.create(Schema.Type.STRING), schema.getValueType()),
                                node.children().getFirst(),
                                encoder));
            default -> _ -> field.addNull();
        };
    }

    private static ValueDecoder bindList(FieldEncoder lengths, ValueDecoder element) {
        return input -> {
            long length = 0;
            for (long count = input.readArrayStart(); count > 0; count = input.arrayNext()) {
                length += count;
                for (long index = 0; index < count; index++) {
                    element.decodeValue(input);
                }
            }
            lengths.addLong(length);
        };
    }

    private static SeekableInput adaptInput(FileInput input) {
        return new SeekableInput() {
            @Override
            public void seek(long position) {
                input.seek(position);
            }

            @Override
            public long tell() {
                return input.getPos();
            }

            @Override
            public long length() {
                return input.getLength();
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                return input.read(target, offset, length);
            }

            @Override
            public void close() {}
        };
    }
}
