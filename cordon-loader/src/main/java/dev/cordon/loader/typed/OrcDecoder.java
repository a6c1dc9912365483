package dev.cordon.loader.typed;

import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.format.typed.ValueType;
import dev.cordon.format.typed.ValueType.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.orc.ColumnStatistics;
import org.apache.orc.OrcFile;
import org.apache.orc.Reader;
import org.apache.orc.RecordReader;
import org.apache.orc.StripeInformation;
import org.apache.orc.TypeDescription;
import org.apache.orc.TypeDescription.Category;
import org.apache.orc.impl.RecordReaderImpl;
import org.apache.orc.storage.ql.exec.vector.BytesColumnVector;
import org.apache.orc.storage.ql.exec.vector.ColumnVector;
import org.apache.orc.storage.ql.exec.vector.DecimalColumnVector;
import org.apache.orc.storage.ql.exec.vector.DoubleColumnVector;
import org.apache.orc.storage.ql.exec.vector.ListColumnVector;
import org.apache.orc.storage.ql.exec.vector.LongColumnVector;
import org.apache.orc.storage.ql.exec.vector.MapColumnVector;
import org.apache.orc.storage.ql.exec.vector.MultiValuedColumnVector;
import org.apache.orc.storage.ql.exec.vector.StructColumnVector;
import org.apache.orc.storage.ql.exec.vector.TimestampColumnVector;
import org.apache.orc.storage.ql.exec.vector.UnionColumnVector;
import org.apache.orc.storage.ql.exec.vector.VectorizedRowBatch;
import org.apache.orc.util.StreamWrapperFileSystem;
import org.jspecify.annotations.Nullable;

/** Decodes an ORC file. A timestamp without a zone is the writer's wall-clock time, whatever this JVM's zone. */
final class OrcDecoder implements RecordDecoder {
    private static final Path PATH = new Path("file:///input.orc");
    private static final int NANOSECOND_SCALE = 9;

    private final Reader file;
    private final RecordReader batches;
    private final VectorizedRowBatch batch;
    private final RecordType type;
    private final NodeBudget budget = new NodeBudget();
    private ValueDecoder root = _ -> {};
    private int nextRowIndex;

    /** Adds the entries of the value at {@code index} of a vector, and of those below it. */
    private interface ValueDecoder {
        void decodeValue(int index);
    }

    OrcDecoder(FileInput input) throws IOException {
        Configuration configuration = new Configuration(false);
        file = OrcFile.createReader(
                PATH,
                OrcFile.readerOptions(configuration)
                        .filesystem(new StreamWrapperFileSystem(
                                new FSDataInputStream(input), PATH, input.getLength(), configuration))
                        .maxLength(input.getLength())
                        // The calendar of ISO 8601; the default gives 0000-12-30 for 0001-01-01.
                        .convertToProlepticGregorian(true)
                        .useUTCTimestamp(true));
        TypeDescription schema = file.getSchema();
        Map<String, String> source = new HashMap<>(Map.of("orc.schema", schema.toString()));
        if (listColumns(schema, Category.MAP, Category.DECIMAL, Category.TIMESTAMP, Category.TIMESTAMP_INSTANT)
                .findAny()
                .isPresent()) {
            // One character for each column, so that no field decides the length of the table or a job that omits it.
            BitSet irregularIds = findIrregularTimestamps(file);
            irregularIds.or(findNullMapKeys(schema, file.getStatistics()));
            source.put(
                    "orc.regular-values",
                    IntStream.rangeClosed(0, schema.getMaximumId())
                            .mapToObj(id -> irregularIds.get(id) ? "0" : "1")
                            .collect(Collectors.joining()));
        }
        type = RecordType.create(
                schema.getCategory() == Category.STRUCT
                        ? createNode("", schema, 0).children()
                        : List.of(createNode("value", schema, 1)),
                source);
        batch = schema.createRowBatch();
        batches = file.rows();
    }

    @Override
    public RecordType getType() {
        return type;
    }

    @Override
    public void bindEncoder(RowEncoder encoder) {
        root = bindStruct(batch.cols, type.getRoot(), encoder);
    }

    @Override
    public boolean decodeRecord() throws IOException {
        while (nextRowIndex >= batch.size) {
            if (!batches.nextBatch(batch)) {
                return false;
            }
            nextRowIndex = 0;
        }
        root.decodeValue(nextRowIndex++);
        return true;
    }

    @Override
    public void close() throws IOException {
        try (file) {
            batches.close();
        }
    }

    /** Returns the IDs of the maps. A job's record reader fails at such a key, even if the mapper never reads the map. */
    private static BitSet findNullMapKeys(TypeDescription schema, ColumnStatistics[] statistics) {
        BitSet ids = new BitSet();
        listColumns(schema, Category.MAP)
                .mapToInt(TypeDescription::getId)
                .filter(id -> id + 1 < statistics.length && statistics[id + 1].hasNull())
                .forEach(ids::set);
        return ids;
    }

    private static Stream<TypeDescription> listColumns(TypeDescription schema, Category... categories) {
        return IntStream.rangeClosed(0, schema.getMaximumId())
                .mapToObj(schema::findSubtype)
                .filter(column -> List.of(categories).contains(column.getCategory()));
    }

    /**
     * Returns the IDs of the columns at whose timestamps a job's record reader fails, or may give others. It fails at the negative
     * nanoseconds that ORC's C++ writer stores before 1970, and reads a stripe without a writer's zone in its own zone.
     */
    private static BitSet findIrregularTimestamps(Reader file) throws IOException {
        TypeDescription schema = file.getSchema();
        boolean[] included = new boolean[schema.getMaximumId() + 1];
        listColumns(schema, Category.TIMESTAMP, Category.TIMESTAMP_INSTANT).forEach(column -> {
            for (TypeDescription above = column; above != null; above = above.getParent()) {
                included[above.getId()] = true;
            }
        });
        BitSet ids = new BitSet();
        if (!included[0]) {
            return ids;
        }
        try (RecordReaderImpl batches =
                (RecordReaderImpl) file.rows(file.options().include(included))) {
            if (listColumns(schema, Category.TIMESTAMP).findAny().isPresent()) {
                for (StripeInformation stripe : file.getStripes()) {
                    if (batches.readStripeFooter(stripe).getWriterTimezone().isEmpty()) {
                        listColumns(schema, Category.TIMESTAMP, Category.TIMESTAMP_INSTANT)
                                .forEach(column -> ids.set(column.getId()));
                        return ids;
                    }
                }
            }
            for (VectorizedRowBatch batch = schema.createRowBatch(); batches.nextBatch(batch); ) {
                markNegativeNanos(
                        List.of(batch.cols),
                        schema.getCategory() == Category.STRUCT ? schema.getChildren() : List.of(schema),
                        ids);
            }
        }
        return ids;
    }

    /** An unused element of a vector is zero, or from an earlier batch. */
    private static void markNegativeNanos(List<ColumnVector> vectors, List<TypeDescription> columns, BitSet ids) {
        for (int index = 0; index < vectors.size(); index++) {
            List<TypeDescription> children = columns.get(index).getChildren();
            switch (vectors.get(index)) {
                case TimestampColumnVector times
                when IntStream.of(times.nanos).anyMatch(nanos -> nanos < 0) ->
                    ids.set(columns.get(index).getId());
                case StructColumnVector struct -> markNegativeNanos(List.of(struct.fields), children, ids);
                case UnionColumnVector union -> markNegativeNanos(List.of(union.fields), children, ids);
                case ListColumnVector list -> markNegativeNanos(List.of(list.child), children, ids);
                case MapColumnVector map -> markNegativeNanos(List.of(map.keys, map.values), children, ids);
                default -> {}
            }
        }
    }

    private RecordNode createNode(String name, TypeDescription schema, int depth) {
        budget.countNode(depth);
        List<TypeDescription> children = schema.getChildren();
        return switch (schema.getCategory()) {
            case STRUCT, UNION -> {
                List<RecordNode> members = new ArrayList<>();
                for (int index = 0; index < children.size(); index++) {
                    String memberName = schema.getCategory() == Category.STRUCT
                            ? schema.getFieldNames().get(index)
                            : RecordNode.getBranchName(index);
                    members.add(createNode(memberName, children.get(index), depth + 1));
                }
                if (schema.getCategory() == Category.UNION) {
                    // The selected member may be null too.
                    members.add(RecordNode.createValue("tag", false, ValueType.of(Kind.TAG)));
                }
                yield RecordNode.createStruct(name, true, members);
            }
            case LIST -> RecordNode.createList(name, true, createNode("", children.getFirst(), depth + 1));
            case MAP ->
                RecordNode.createMap(
                        name,
                        true,
                        createNode("key", children.getFirst(), depth + 1),
                        createNode("value", children.getLast(), depth + 1));
            default -> RecordNode.createValue(name, true, getValueType(schema));
        };
    }

    private static ValueType getValueType(TypeDescription schema) {
        return switch (schema.getCategory()) {
            case BOOLEAN -> ValueType.of(Kind.BOOLEAN);
            case BYTE, SHORT, INT, LONG -> ValueType.of(Kind.INTEGER);
            case FLOAT -> ValueType.of(Kind.FLOAT);
            case DOUBLE -> ValueType.of(Kind.DOUBLE);
            case STRING, CHAR, VARCHAR -> ValueType.of(Kind.STRING);
            case DATE -> ValueType.of(Kind.DATE);
            case TIMESTAMP -> new ValueType(Kind.LOCAL_TIMESTAMP, NANOSECOND_SCALE, 0);
            case TIMESTAMP_INSTANT -> new ValueType(Kind.INSTANT, NANOSECOND_SCALE, 0);
            case DECIMAL -> TypedTableStream.createDecimalType(schema.getScale(), 0);
            default -> ValueType.of(Kind.BYTES);
        };
    }

    private static ValueDecoder bindValue(ColumnVector vector, RecordNode node, RowEncoder encoder) {
        FieldEncoder field = encoder.getField(node);
        ValueDecoder decoder = bindPresentValue(vector, node, field, encoder);
        return rowIndex -> {
            int index = vector.isRepeating ? 0 : rowIndex;
            if (vector.noNulls || !vector.isNull[index]) {
                // A struct repeats only as a whole, and its members say themselves whether they do.
                decoder.decodeValue(vector instanceof StructColumnVector ? rowIndex : index);
            } else {
                field.addNull();
            }
        };
    }

    private static ValueDecoder bindPresentValue(
            ColumnVector vector, RecordNode node, FieldEncoder field, RowEncoder encoder) {
        ValueType valueType = Objects.requireNonNullElse(node.valueType(), ValueType.of(Kind.INTEGER));
        return switch (vector) {
            case LongColumnVector longs -> index -> field.addLong(longs.vector[index]);
            case DoubleColumnVector floats
            when valueType.kind() == Kind.FLOAT -> index -> field.addFloat((float) floats.vector[index]);
            case DoubleColumnVector doubles -> index -> field.addDouble(doubles.vector[index]);
            case BytesColumnVector bytes ->
                index -> field.addBytes(
                        Objects.requireNonNullElse(bytes.vector[index], new byte[0]),
                        bytes.length[index] == 0 ? 0 : bytes.start[index],
                        bytes.length[index]);
            case DecimalColumnVector decimals ->
                // ORC stores a scale with each value, which may exceed the column's.
                index -> field.addSpelling(
                        decimals.vector[index].toFormatString(
                                Math.max(valueType.scale(), decimals.vector[index].scale())),
                        false);
            case TimestampColumnVector times ->
                // The milliseconds include the fraction, which counts back from the next second if it is negative.
                index -> field.addTimestamp(
                        times.nanos[index] < 0
                                ? Math.ceilDiv(times.time[index], 1_000)
                                : Math.floorDiv(times.time[index], 1_000),
                        times.nanos[index]);
            case StructColumnVector struct -> bindStruct(struct.fields, node, encoder);
            case ListColumnVector list ->
                bindList(list, field, bindValue(list.child, node.children().getFirst(), encoder));
            case MapColumnVector map ->
                bindList(
                        map,
                        field,
                        bindStruct(
                                new ColumnVector[] {map.keys, map.values},
                                node.children().getFirst(),
                                encoder));
            case UnionColumnVector union -> bindUnion(union, node, encoder);
            default -> throw new UnsupportedRecordException("the field " + node.name() + " has an unsupported type");
        };
    }

    private static ValueDecoder[] bindMembers(ColumnVector[] vectors, RecordNode node, RowEncoder encoder) {
        ValueDecoder[] members = new ValueDecoder[vectors.length];
        for (int index = 0; index < members.length; index++) {
            members[index] = bindValue(vectors[index], node.children().get(index), encoder);
        }
        return members;
    }

    private static ValueDecoder bindStruct(ColumnVector[] vectors, RecordNode node, RowEncoder encoder) {
        @Nullable FieldEncoder presence = encoder.findField(node);
        ValueDecoder[] members = bindMembers(vectors, node, encoder);
        return index -> {
            if (presence != null) {
                presence.addLong(1);
            }
            for (ValueDecoder member : members) {
                member.decodeValue(index);
            }
        };
    }

    private static ValueDecoder bindUnion(UnionColumnVector union, RecordNode node, RowEncoder encoder) {
        FieldEncoder presence = encoder.getField(node);
        ValueDecoder[] members = bindMembers(union.fields, node, encoder);
        List<FieldEncoder> fields =
                node.children().stream().map(encoder::getField).toList();
        return index -> {
            presence.addLong(1);
            fields.getLast().addLong(union.tags[index]);
            for (int tag = 0; tag < members.length; tag++) {
                if (tag == union.tags[index]) {
                    members[tag].decodeValue(index);
                } else {
                    fields.get(tag).addNull();
                }
            }
        };
    }

    private static ValueDecoder bindList(MultiValuedColumnVector list, FieldEncoder lengths, ValueDecoder element) {
        return index -> {
            lengths.addLong(list.lengths[index]);
            for (long offset = 0; offset < list.lengths[index]; offset++) {
                element.decodeValue(Math.toIntExact(list.offsets[index] + offset));
            }
        };
    }
}
