package dev.cordon.trusted.plan.record;

import dev.cordon.analysis.JobCode;
import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.runtime.parquet.Binary;
import dev.cordon.runtime.parquet.Group;
import dev.cordon.runtime.parquet.GroupField.Form;
import dev.cordon.runtime.record.ReadNode;
import dev.cordon.runtime.record.ReadPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.api.ReadSupport;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;

/** The groups that Parquet's {@code ExampleInputFormat} reads. */
final class GroupLibrary implements RecordLibrary {
    private static final String PACKAGE = "org/apache/parquet/";
    private static final Set<String> SETTINGS = Set.of(ReadSupport.PARQUET_READ_SCHEMA, ParquetReads.FILTER_SETTING);

    private static final Map<String, Class<?>> STAND_INS = Map.of(
            PACKAGE + "example/data/Group", Group.class,
            PACKAGE + "example/data/simple/SimpleGroup", Group.class,
            PACKAGE + "io/api/Binary", Binary.class);

    private static final TestedClasses READER_CLASSES = new TestedClasses(
            "ExampleInputFormat",
            Stream.of(
                            "example/data/Group",
                            "example/data/GroupValueSource",
                            "example/data/simple/SimpleGroup",
                            "example/data/simple/convert/GroupRecordConverter",
                            "hadoop/example/ExampleInputFormat",
                            "hadoop/example/GroupReadSupport")
                    .map(PACKAGE::concat)
                    .toList(),
            Map.of(
                    "1.15.2",
                    "c1988898dae686f5e35937dd2902edfa",
                    "1.17.1",
                    "2bb0a14aa4b0f7267fca43d13e82992f",
                    "1.18.2",
                    "c0813220476c5cfca7698ead67f83f43"));

    private final JobCode code;
    private boolean readsByPosition;

    GroupLibrary(JobCode code) {
        this.code = code;
    }

    @Override
    public List<String> listPackages() {
        return List.of(PACKAGE, "shaded/parquet/");
    }

    @Override
    public @Nullable Class<?> findStandIn(String className) {
        return STAND_INS.get(className);
    }

    @Override
    public @Nullable Handle replaceCall(String owner, String name, String descriptor) {
        readsByPosition |= findStandIn(owner) == Group.class && descriptor.startsWith("(I");
        return null;
    }

    @Override
    public boolean sharesInstances(String className) {
        return findStandIn(className) == Binary.class;
    }

    @Override
    public boolean readsByPosition() {
        return readsByPosition;
    }

    @Override
    public boolean readsSetting(String name) {
        return SETTINGS.contains(name);
    }

    @Override
    public ReadPlan planRead(String inputFormat, Configuration configuration, RecordType type)
            throws UnsupportedReadException {
        READER_CLASSES.requireTestedVersion(code);
        MessageType file = ParquetReads.checkRead(code, configuration, type, SETTINGS);
        MessageType projection;
        try {
            projection = ReadSupport.getSchemaForRead(file, configuration.get(ReadSupport.PARQUET_READ_SCHEMA));
        } catch (RuntimeException e) {
            throw new UnsupportedReadException(
                    ReadSupport.PARQUET_READ_SCHEMA + " is no part of an input file's schema");
        }
        ReadNode root = planGroup(new ColumnSources(type), projection, file, type.getRoot());
        return new ReadPlan(root, ParquetReads.planFilter(configuration, file, type, root));
    }

    /** The table has one node for each field of the file, or a list and its element if the field is repeated. */
    private static ReadNode planGroup(ColumnSources sources, GroupType projection, GroupType file, RecordNode node)
            throws UnsupportedReadException {
        if (projection.getFieldCount() == 0 || hasDuplicateNames(projection) || hasDuplicateNames(file)) {
            throw new UnsupportedReadException("a group has no fields, or two of one name");
        }
        List<ReadNode> members = new ArrayList<>();
        for (Type field : projection.getFields()) {
            int index = file.getFieldIndex(field.getName());
            RecordNode child = node.children().get(index);
            boolean isRepeated = field.isRepetition(Type.Repetition.REPEATED);
            ReadNode element = planElement(
                    sources,
                    field,
                    file.getType(index),
                    isRepeated ? child.children().getFirst() : child);
            ReadNode member = isRepeated
                    ? ReadNode.createParent(ReadNode.Kind.LIST, "", sources.createSource(child), List.of(element))
                    : element;
            members.add(member.withNames(List.of(field.getName())));
        }
        return ReadNode.createParent(ReadNode.Kind.STRUCT, "", null, members);
    }

    private static ReadNode planElement(ColumnSources sources, Type projection, Type file, RecordNode node)
            throws UnsupportedReadException {
        if (!file.isPrimitive()) {
            return sources.wrapOptional(node, planGroup(sources, projection.asGroupType(), file.asGroupType(), node));
        }
        if (projection.asPrimitiveType().getTypeLength()
                != file.asPrimitiveType().getTypeLength()) {
            throw new UnsupportedReadException("the projection gives a field another length than an input file");
        }
        PrimitiveTypeName physical = file.asPrimitiveType().getPrimitiveTypeName();
        Form form = physical == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY ? Form.BINARY : Form.valueOf(physical.name());
        return ReadNode.createValue(form.name(), sources.createSource(node));
    }

    private static boolean hasDuplicateNames(GroupType group) {
        return group.getFields().stream().map(Type::getName).distinct().count() < group.getFieldCount();
    }
}
