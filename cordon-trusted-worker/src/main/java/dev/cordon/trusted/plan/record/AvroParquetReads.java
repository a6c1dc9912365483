package dev.cordon.trusted.plan.record;

import com.google.common.base.CaseFormat;
import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.runtime.avro.Form;
import dev.cordon.runtime.record.ReadNode;
import dev.cordon.runtime.record.ReadNode.Kind;
import dev.cordon.runtime.record.ReadPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Plans the records that {@code AvroParquetInputFormat} assembles from a Parquet file, with its default converter. */
final class AvroParquetReads {
    static final String FILE_SCHEMA_KEY = ParquetReads.FILE_SCHEMA_KEY;

    private static final String PROJECTION = "parquet.avro.projection";
    private static final String READ_SCHEMA = "parquet.avro.read.schema";
    private static final String DATA_SUPPLIER = "parquet.avro.data.supplier";
    private static final String OLD_LISTS = "parquet.avro.write-old-list-structure";
    private static final String ELEMENT_RECORDS = "parquet.avro.add-list-element-records";
    static final Set<String> SETTINGS =
            Set.of(PROJECTION, READ_SCHEMA, DATA_SUPPLIER, OLD_LISTS, ELEMENT_RECORDS, ParquetReads.FILTER_SETTING);

    private static final String GENERIC_SUPPLIER = "org.apache.parquet.avro.GenericDataSupplier";
    private static final String SPECIFIC_SUPPLIER = "org.apache.parquet.avro.SpecificDataSupplier";

    private static final TestedClasses READER_CLASSES = new TestedClasses(
            "parquet-avro",
            Stream.of(
                            "AvroConverters",
                            "AvroIndexedRecordConverter",
                            "AvroParquetInputFormat",
                            "AvroReadSupport",
                            "AvroRecordConverter",
                            "AvroSchemaConverter")
                    .map("org/apache/parquet/avro/"::concat)
                    .toList(),
            Map.of(
                    "1.15.2",
                    "080542583e9b3c6fc895ee6be624633e",
                    "1.17.1",
                    "8fd451dc8cebbd580f5ad1536206955c",
                    "1.18.2",
                    "04f0e26c5b9dfd1885e42d8ef5744e85"));

    private final AvroNodes nodes;
    private final boolean requestsOldLists;

    /** Null unless the file's metadata has one. */
    private final @Nullable Schema written;

    /** Whether the reader's schema is derived from Parquet's types. */
    private final boolean isDerived;

    /** The simple names of the conversions in the data model of the root. */
    private Set<String> conversions = Set.of();

    /**
     * One value of the reader's schema.
     *
     * @param projection its part of the requested projection, or null if all of the file is read
     * @param usesClasses whether the data model is a specific one, which it is only below generated classes
     */
    private record Position(
            Schema schema, @Nullable Schema projection, Type field, RecordNode node, boolean usesClasses) {}

    private AvroParquetReads(AvroNodes nodes, boolean requestsOldLists, @Nullable Schema written, boolean isDerived) {
        this.nodes = nodes;
        this.requestsOldLists = requestsOldLists;
        this.written = written;
        this.isDerived = isDerived;
    }

    static ReadPlan planRead(AvroLibrary library, Configuration configuration, RecordType type)
            throws UnsupportedReadException {
        READER_CLASSES.requireTestedVersion(library.getCode());
        MessageType file = ParquetReads.checkRead(library.getCode(), configuration, type, SETTINGS);
        String supplier = configuration.getTrimmed(DATA_SUPPLIER);
        if (supplier != null && !List.of(GENERIC_SUPPLIER, SPECIFIC_SUPPLIER).contains(supplier)) {
            throw new UnsupportedReadException("the job has its own data model in " + DATA_SUPPLIER);
        }
        Map<String, String> metadata = type.getSource();
        Schema written = parseSchema(metadata.getOrDefault("parquet.avro.schema", metadata.get("avro.schema")));
        Schema projection = parseSchema(configuration.get(PROJECTION));
        Schema declared = parseSchema(configuration.get(READ_SCHEMA)) instanceof Schema read ? read : written;
        if (declared == null && projection != null) {
            throw new UnsupportedReadException(
                    "the job has a projection, but neither it nor the file has a read schema");
        }
        Schema schema = declared != null
                ? declared
                : new DerivedSchemas(configuration.getBoolean(ELEMENT_RECORDS, true)).deriveRecord(file);
        if (schema.getType() != Schema.Type.RECORD
                || (projection != null && projection.getType() != Schema.Type.RECORD)) {
            throw new UnsupportedReadException("the read schema or the projection is no record");
        }
        AvroParquetReads reads = new AvroParquetReads(
                new AvroNodes(library, type), configuration.getBoolean(OLD_LISTS, true), written, declared == null);
        if (supplier == null && library.resolveClass(schema) instanceof GeneratedClass root) {
            reads.conversions = root.conversions();
        }
        AvroNodes.requirePlainSchema(schema);
        ReadNode root = reads.planRecord(
                new Position(schema, projection, file, type.getRoot(), !GENERIC_SUPPLIER.equals(supplier)));
        return new ReadPlan(root, ParquetReads.planFilter(configuration, file, type, root));
    }

    private static @Nullable Schema parseSchema(@Nullable String json) {
        return json == null ? null : new Schema.Parser().parse(json);
    }

    private static UnsupportedReadException describeMismatch(Type field) {
        return new UnsupportedReadException(
                "the read schema or the projection does not match the file's field " + field.getName());
    }

    /** Strips null from a union of it and one other type. */
    private static Schema getNonNull(Schema schema) {
        List<Schema> branches = AvroNodes.listBranches(schema);
        return schema.isUnion() && schema.getTypes().size() == 2 && branches.size() == 1 ? branches.getFirst() : schema;
    }

    private ReadNode planRecord(Position record) throws UnsupportedReadException {
        GroupType group = record.field.asGroupType();
        GeneratedClass generated = record.usesClasses ? nodes.library().resolveClass(record.schema) : null;
        if (generated != null) {
            AvroNodes.requireSameFields(record.schema, generated);
        }
        List<String> requested = record.projection == null
                ? group.getFields().stream().map(Type::getName).toList()
                : record.projection.getFields().stream()
                        .filter(field -> field.schema().getType() != Schema.Type.NULL)
                        .map(Schema.Field::name)
                        .toList();
        if (requested.stream().noneMatch(group::containsField)
                || requested.stream().anyMatch(name -> record.schema.getField(name) == null)) {
            throw describeMismatch(group);
        }
        List<ReadNode> members = new ArrayList<>();
        for (Schema.Field field : record.schema.getFields()) {
            if (!requested.contains(field.name())) {
                members.add(
                        field.defaultVal() == null
                                ? ReadNode.createConstant("", null)
                                : AvroNodes.createDefault(field, null));
                continue;
            }
            Schema projection = record.projection == null
                    ? null
                    : record.projection.getField(field.name()).schema();
            if (!group.containsField(field.name())) {
                // A column that a later file has. Building the converters of a group could fail.
                if (getPhysicalType(getNonNull(Objects.requireNonNull(projection))) == null
                        || getNonNull(projection).getType()
                                != getNonNull(field.schema()).getType()) {
                    throw describeMismatch(group);
                }
                members.add(ReadNode.createConstant("", null));
                continue;
            }
            int index = group.getFieldIndex(field.name());
            if (group.getType(index).isRepetition(Type.Repetition.REPEATED)) {
                throw describeMismatch(group.getType(index));
            }
            members.add(planNode(new Position(
                    field.schema(),
                    projection,
                    group.getType(index),
                    record.node.children().get(index),
                    generated != null)));
        }
        return nodes.createRecord(record.schema, generated, members);
    }

    /** Ignores that the field may be repeated. */
    private ReadNode planNode(Position nullable) throws UnsupportedReadException {
        if (nullable.projection != null) {
            requireRepetition(nullable.field, nullable.projection.isNullable());
        }
        return planContent(nullable);
    }

    /** Parquet's reader refuses to read an optional field as a required one. */
    private static void requireRepetition(Type field, boolean isRequestedAsOptional) throws UnsupportedReadException {
        if (!isRequestedAsOptional && field.isRepetition(Type.Repetition.OPTIONAL)) {
            throw describeMismatch(field);
        }
    }

    /** Does not check the field's repetition. */
    private ReadNode planContent(Position nullable) throws UnsupportedReadException {
        Position value = new Position(
                getNonNull(nullable.schema),
                nullable.projection == null ? null : getNonNull(nullable.projection),
                nullable.field,
                nullable.node,
                nullable.usesClasses);
        AvroNodes.requirePlainSchema(value.schema);
        if (value.field.isPrimitive()) {
            return planValue(value);
        }
        if (value.projection != null && value.projection.getType() != value.schema.getType()) {
            throw describeMismatch(value.field);
        }
        LogicalTypeAnnotation annotation = value.field.getLogicalTypeAnnotation();
        boolean isCollection = annotation != null
                && value.node.children().size() == 1
                && value.node.children().getFirst().kind() == RecordNode.Kind.LIST;
        return nodes.wrapOptional(
                value.node,
                switch (value.schema.getType()) {
                    case RECORD -> {
                        if (annotation != null) {
                            throw describeMismatch(value.field);
                        }
                        yield planRecord(value);
                    }
                    case UNION -> planUnion(value);
                    case ARRAY -> {
                        if (!isCollection || !(annotation instanceof LogicalTypeAnnotation.ListLogicalTypeAnnotation)) {
                            throw describeMismatch(value.field);
                        }
                        yield planList(value);
                    }
                    case MAP -> {
                        if (!isCollection || annotation instanceof LogicalTypeAnnotation.ListLogicalTypeAnnotation) {
                            throw describeMismatch(value.field);
                        }
                        yield planMap(value);
                    }
                    default -> throw describeMismatch(value.field);
                });
    }

    private ReadNode planUnion(Position union) throws UnsupportedReadException {
        GroupType group = union.field.asGroupType();
        List<Schema> branches = AvroNodes.listBranches(union.schema);
        List<Schema> projections = union.projection == null ? null : AvroNodes.listBranches(union.projection);
        // Only the writer's schema says that at most one member is present.
        if (written == null
                || branches.size() != group.getFieldCount()
                || (projections != null && projections.size() != branches.size())) {
            throw describeMismatch(group);
        }
        List<ReadNode> members = new ArrayList<>();
        for (int index = 0; index < branches.size(); index++) {
            Type member = group.getType(index);
            if (!member.getName().equals(RecordNode.getBranchName(index))
                    || !member.isRepetition(Type.Repetition.OPTIONAL)) {
                throw describeMismatch(group);
            }
            // A projection requests each member as optional.
            members.add(planContent(new Position(
                    branches.get(index),
                    projections == null ? null : projections.get(index),
                    member,
                    union.node.children().get(index),
                    union.usesClasses)));
        }
        return AvroNodes.createUnion(members);
    }

    private ReadNode planList(Position list) throws UnsupportedReadException {
        Type repeated = list.field.asGroupType().getType(0);
        RecordNode lengths = list.node.children().getFirst();
        RecordNode item = lengths.children().getFirst();
        Schema element = list.schema.getElementType();
        Schema projection = list.projection == null ? null : list.projection.getElementType();
        boolean isItemElement = repeated.isPrimitive()
                || repeated.asGroupType().getFieldCount() > 1
                || repeated.getName().equals("array");
        if (getNonNull(element).getType() == Schema.Type.RECORD
                && getNonNull(element).getName().equals(repeated.getName())
                && !isItemElement) {
            // The library then tests whether the item is compatible with the record.
            if (!isDerived) {
                throw describeMismatch(list.field);
            }
            isItemElement = true;
        }
        Type field = isItemElement ? repeated : repeated.asGroupType().getType(0);
        String path = repeated.getName() + (isItemElement ? "" : "." + field.getName());
        if ((!isItemElement && field.isRepetition(Type.Repetition.REPEATED))
                || (projection != null && !path.equals(requestsOldLists ? "array" : "list.element"))) {
            throw describeMismatch(list.field);
        }
        RecordNode node = isItemElement ? item : item.children().getFirst();
        return ReadNode.createParent(
                Kind.LIST,
                "",
                nodes.createSource(lengths),
                List.of(planNode(new Position(element, projection, field, node, list.usesClasses))));
    }

    private ReadNode planMap(Position map) throws UnsupportedReadException {
        if (!(map.field.asGroupType().getType(0) instanceof GroupType entry)
                || entry.getFieldCount() != 2
                || entry.getFields().stream().anyMatch(field -> field.isRepetition(Type.Repetition.REPEATED))
                || (map.projection != null
                        && !List.of(entry.getName(), entry.getFieldName(0), entry.getFieldName(1))
                                .equals(List.of("key_value", "key", "value")))) {
            throw describeMismatch(map.field);
        }
        requireRepetition(entry.getType(0), map.projection == null);
        RecordNode lengths = map.node.children().getFirst();
        List<RecordNode> members = lengths.children().getFirst().children();
        ReadNode key = planNode(
                new Position(Schema.create(Schema.Type.STRING), null, entry.getType(0), members.getFirst(), false));
        ReadNode value = planNode(new Position(
                map.schema.getValueType(),
                map.projection == null ? null : map.projection.getValueType(),
                entry.getType(1),
                members.getLast(),
                map.usesClasses));
        return ReadNode.createParent(Kind.MAP, Form.NEW_MAP.name(), nodes.createSource(lengths), List.of(key, value));
    }

    private ReadNode planValue(Position value) throws UnsupportedReadException {
        Schema.Type physical = DerivedSchemas.getPhysicalType(value.field.asPrimitiveType());
        Schema.Type expected = getPhysicalType(value.schema);
        // A derived schema reads a UUID's bytes as a string.
        boolean isReadable =
                isDerived || (expected != null && (expected == physical || AvroNodes.isPromotable(physical, expected)));
        if (!isReadable
                || (value.projection != null && getPhysicalType(value.projection) != physical)
                || (value.schema.getType() == Schema.Type.FIXED
                        && value.schema.getFixedSize()
                                != value.field.asPrimitiveType().getTypeLength())) {
            throw describeMismatch(value.field);
        }
        if (value.schema.getType() == Schema.Type.ENUM) {
            return planEnum(value);
        }
        if (value.field.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.IntLogicalTypeAnnotation integer
                && !integer.isSigned()
                && expected != physical) {
            throw describeMismatch(value.field);
        }
        boolean isConverted = value.usesClasses
                && value.schema.getLogicalType() != null
                && conversions.stream()
                        .anyMatch((CaseFormat.LOWER_HYPHEN.to(
                                        CaseFormat.UPPER_CAMEL,
                                        value.schema.getLogicalType().getName())
                                + "Conversion")::equalsIgnoreCase);
        return nodes.createValue(value.schema, value.node, Form.STRING, isConverted);
    }

    /** The converter looks up a generated enum under every data model. */
    private ReadNode planEnum(Position value) throws UnsupportedReadException {
        if (!(nodes.library().resolveClass(value.schema) instanceof GeneratedClass generated)) {
            return nodes.createValue(Schema.create(Schema.Type.STRING), value.node, Form.STRING, false);
        }
        if (written == null
                || !(value.field.getLogicalTypeAnnotation() instanceof LogicalTypeAnnotation.EnumLogicalTypeAnnotation)
                || !(findEnum(written, value.schema.getFullName()) instanceof Schema symbols)) {
            throw describeMismatch(value.field);
        }
        AvroNodes.requireSymbols(symbols, generated.schema());
        return ReadNode.createValue(Form.ENUM_CONSTANT.name(), nodes.createSource(value.node));
    }

    private static @Nullable Schema findEnum(Schema schema, String fullName) {
        Stream<Schema> children = switch (schema.getType()) {
            case RECORD -> schema.getFields().stream().map(Schema.Field::schema);
            case UNION -> schema.getTypes().stream();
            case ARRAY -> Stream.of(schema.getElementType());
            case MAP -> Stream.of(schema.getValueType());
            default -> Stream.empty();
        };
        return schema.getType() == Schema.Type.ENUM && schema.getFullName().equals(fullName)
                ? schema
                : children.map(child -> findEnum(child, fullName))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the type as which Parquet stores a primitive; null for any other schema. */
    private static Schema.@Nullable Type getPhysicalType(Schema schema) {
        return switch (schema.getType()) {
            case STRING, ENUM -> Schema.Type.BYTES;
            case RECORD, ARRAY, MAP, UNION, NULL -> null;
            default -> schema.getType();
        };
    }
}
