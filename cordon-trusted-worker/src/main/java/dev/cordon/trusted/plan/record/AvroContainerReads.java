package dev.cordon.trusted.plan.record;

import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.runtime.avro.Form;
import dev.cordon.runtime.record.ReadNode;
import dev.cordon.runtime.record.ReadNode.Kind;
import dev.cordon.runtime.record.ReadPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.hadoop.conf.Configuration;
import org.jspecify.annotations.Nullable;

/** Resolves the writer's schema of an Avro container against the reader's, as {@code AvroKeyInputFormat} does. */
final class AvroContainerReads {
    private static final String READER_SCHEMA = "avro.schema.input.key";
    private static final String DATA_MODEL = "avro.serialization.data.model";
    static final Set<String> SETTINGS = Set.of(READER_SCHEMA, DATA_MODEL);

    private static final String GENERIC_MODEL = "org.apache.avro.generic.GenericData";
    private static final String SPECIFIC_MODEL = "org.apache.avro.specific.SpecificData";
    private static final String REFLECT_MODEL = "org.apache.avro.reflect.ReflectData";

    private static final TestedClasses READER_CLASSES = new TestedClasses(
            "avro-mapred",
            Stream.of(
                            "hadoop/io/AvroSerialization",
                            "mapred/AvroWrapper",
                            "mapreduce/AvroKeyInputFormat",
                            "mapreduce/AvroKeyRecordReader",
                            "mapreduce/AvroRecordReaderBase")
                    .map(AvroLibrary.PACKAGE::concat)
                    .toList(),
            Map.of("1.11.3 to 1.11.5", "d7283d31a382e9f9dd91e0ef3ce755b6"));

    private final AvroNodes nodes;
    private final String model;

    private AvroContainerReads(AvroNodes nodes, String model) {
        this.nodes = nodes;
        this.model = model;
    }

    static ReadPlan planRead(AvroLibrary library, Configuration configuration, RecordType type)
            throws UnsupportedReadException {
        READER_CLASSES.requireTestedVersion(library.getCode());
        String model = configuration.getTrimmed(DATA_MODEL, REFLECT_MODEL);
        if (!List.of(GENERIC_MODEL, SPECIFIC_MODEL, REFLECT_MODEL).contains(model)) {
            throw new UnsupportedReadException("the job has its own data model in " + DATA_MODEL);
        }
        if (type.getSource().containsKey(AvroParquetReads.FILE_SCHEMA_KEY)
                || !(type.getSource().get("avro.schema") instanceof String writerJson)) {
            throw new UnsupportedReadException("an input file is not an Avro container");
        }
        AvroContainerReads reads = new AvroContainerReads(new AvroNodes(library, type), model);
        Schema written = new Schema.Parser().parse(writerJson);
        boolean isRecord = written.getType() == Schema.Type.RECORD;
        Schema expected = configuration.get(READER_SCHEMA) instanceof String json
                ? new Schema.Parser().parse(json)
                : isRecord && reads.resolveClass(written) instanceof GeneratedClass generated
                        ? generated.schema()
                        : written;
        RecordNode root = type.getRoot();
        // The root's presence mark is never null.
        return new ReadPlan(
                reads.resolveNode(
                        written, expected, isRecord ? root : root.children().getFirst(), false),
                null);
    }

    private @Nullable GeneratedClass resolveClass(Schema schema) throws UnsupportedReadException {
        return model.equals(GENERIC_MODEL) ? null : nodes.library().resolveClass(schema);
    }

    private Form selectStringForm(Schema schema) {
        return model.equals(REFLECT_MODEL) ? Form.STRING : AvroNodes.selectStringForm(schema);
    }

    private ReadNode resolveNode(Schema written, Schema expected, RecordNode node, boolean isConverted)
            throws UnsupportedReadException {
        List<Schema> branches = AvroNodes.listBranches(written);
        if (written.isNullable() && !expected.isNullable()) {
            throw new UnsupportedReadException("the reader's schema forbids a null that the file's allows");
        }
        if (branches.isEmpty()) {
            return ReadNode.createConstant("", null);
        }
        if (branches.size() == 1) {
            return resolveBranch(branches.getFirst(), expected, node, isConverted);
        }
        List<ReadNode> members = new ArrayList<>();
        for (Schema branch : branches) {
            members.add(resolveBranch(branch, expected, node.children().get(members.size()), isConverted));
        }
        return nodes.wrapOptional(node, AvroNodes.createUnion(members));
    }

    private static Schema selectBranch(Schema written, Schema expected) throws UnsupportedReadException {
        List<Schema> branches = AvroNodes.listBranches(expected);
        Stream<Schema> sameTypes = branches.stream()
                .filter(branch -> branch.getType() == written.getType()
                        && branch.getFullName().equals(written.getFullName())
                        && (branch.getType() != Schema.Type.FIXED || branch.getFixedSize() == written.getFixedSize()));
        Stream<Schema> promotions =
                branches.stream().filter(branch -> AvroNodes.isPromotable(written.getType(), branch.getType()));
        // Outside a union, the library ignores the names of records.
        Stream<Schema> records = Stream.of(expected)
                .filter(record -> record.getType() == Schema.Type.RECORD && written.getType() == Schema.Type.RECORD);
        return Stream.of(sameTypes, promotions, records)
                .flatMap(candidates -> candidates)
                .findFirst()
                .orElseThrow(() -> new UnsupportedReadException(
                        "the reader's schema has no counterpart of the file's type " + written.getFullName()));
    }

    private ReadNode resolveBranch(Schema written, Schema choices, RecordNode node, boolean isConverted)
            throws UnsupportedReadException {
        Schema expected = selectBranch(written, choices);
        AvroNodes.requirePlainSchema(expected);
        return switch (expected.getType()) {
            case RECORD -> nodes.wrapOptional(node, resolveRecord(written, expected, node));
            case ARRAY ->
                ReadNode.createParent(
                        Kind.LIST,
                        "",
                        nodes.createSource(node),
                        List.of(resolveNode(
                                written.getElementType(),
                                expected.getElementType(),
                                node.children().getFirst(),
                                false)));
            case MAP -> {
                List<RecordNode> entry = node.children().getFirst().children();
                yield ReadNode.createParent(
                        Kind.MAP,
                        Form.REUSED_MAP.name(),
                        nodes.createSource(node),
                        List.of(
                                ReadNode.createValue(
                                        selectStringForm(expected).name(), nodes.createSource(entry.getFirst())),
                                resolveNode(written.getValueType(), expected.getValueType(), entry.getLast(), false)));
            }
            case ENUM -> {
                AvroNodes.requireSymbols(written, expected);
                GeneratedClass generated = resolveClass(expected);
                if (generated != null) {
                    AvroNodes.requireSymbols(written, generated.schema());
                }
                Form form = generated == null ? Form.ENUM_SYMBOL : Form.ENUM_CONSTANT;
                yield ReadNode.createValue(form.name(), nodes.createSource(node));
            }
            // Only the reflect model allocates each buffer. Even the text of a reused one shows its capacity.
            default ->
                expected.getType() == Schema.Type.BYTES && !isConverted && !model.equals(REFLECT_MODEL)
                        ? nodes.createUnsupported(node, "the mapper reads a ByteBuffer that Avro's reader reuses")
                        : nodes.createValue(expected, node, selectStringForm(expected), isConverted);
        };
    }

    private ReadNode resolveRecord(Schema written, Schema expected, RecordNode node) throws UnsupportedReadException {
        GeneratedClass generated = resolveClass(expected);
        if (generated != null) {
            AvroNodes.requireSameFields(expected, generated);
        }
        List<ReadNode> members = new ArrayList<>();
        for (Schema.Field field : expected.getFields()) {
            if (written.getField(field.name()) instanceof Schema.Field source) {
                members.add(resolveNode(
                        source.schema(),
                        field.schema(),
                        node.children().get(source.pos()),
                        isConverted(field, generated)));
            } else if (field.hasDefaultValue()) {
                members.add(AvroNodes.createDefault(field, model.equals(REFLECT_MODEL) ? Form.STRING : null));
            } else {
                throw new UnsupportedReadException("a file lacks the field " + field.name() + ", which has no default");
            }
        }
        return nodes.createRecord(expected, generated, members);
    }

    /** The input format's data model has no conversions, but a generated class has them for its own fields outside unions. */
    private static boolean isConverted(Schema.Field field, @Nullable GeneratedClass generated) {
        return generated != null
                && field.schema().getLogicalType() != null
                && generated.fields().get(field.pos()).desc.matches("Ljava/(time|math|util)/.*");
    }
}
