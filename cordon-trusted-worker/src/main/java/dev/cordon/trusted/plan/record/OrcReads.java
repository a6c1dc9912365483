package dev.cordon.trusted.plan.record;

import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.runtime.orc.WritableForm;
import dev.cordon.runtime.record.ReadNode;
import dev.cordon.runtime.record.ReadNode.Kind;
import dev.cordon.runtime.record.ReadPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.orc.TypeDescription;
import org.apache.orc.TypeDescription.Category;
import org.jspecify.annotations.Nullable;

/** Plans what {@code OrcInputFormat} gives for one file, under the job's reader schema and included columns. */
record OrcReads(ColumnSources sources, @Nullable String regularValues) {
    private static final String READER_SCHEMA = "orc.mapred.input.schema";
    private static final String INCLUDED_COLUMNS = "orc.include.columns";
    private static final String HIVE_INCLUDED_COLUMNS = "hive.io.file.readcolumn.ids";
    private static final String SEARCH_ARGUMENT = "orc.kryo.sarg";
    static final Set<String> SETTINGS = Set.of(READER_SCHEMA, INCLUDED_COLUMNS, HIVE_INCLUDED_COLUMNS);

    /** These concern only writers or the shuffle. */
    private static final Pattern IGNORED_SETTINGS = Pattern.compile(
            "hive\\.exec\\.orc\\.default\\..*|orc\\.(mapred\\.(map\\.)?output"
                    + "|block|bloom|compress|compression|create|dictionary|encoding|memory|overwrite|row\\.index|stripe|write)(\\..*)?");

    private static final String NULL_KEY_REASON = "a map in an input file has a null key, at which ORC's reader fails";
    private static final List<Category> INTEGERS = List.of(Category.BYTE, Category.SHORT, Category.INT, Category.LONG);
    private static final ReadNode NULL = ReadNode.createConstant("", null);

    static ReadPlan planRead(Configuration configuration, RecordType type) throws UnsupportedReadException {
        if (configuration.get(SEARCH_ARGUMENT) != null) {
            throw new UnsupportedReadException(
                    "a search argument skips row groups by their statistics, which the table does not have");
        }
        for (String name : new TreeSet<>(
                configuration.getValByRegex("^(hive\\.exec\\.)?orc\\.").keySet())) {
            if (!SETTINGS.contains(name) && !IGNORED_SETTINGS.matcher(name).matches()) {
                throw new UnsupportedReadException("the setting " + name + " may change how records are read");
            }
        }
        if (!(type.getSource().get("orc.schema") instanceof String fileSchema)) {
            throw new UnsupportedReadException("an input file is not ORC");
        }
        // Earlier releases marked the whole file.
        if (type.getSource().containsKey("orc.null-map-keys")) {
            throw new UnsupportedReadException(NULL_KEY_REASON);
        }
        TypeDescription file = parseStruct(fileSchema);
        TypeDescription reader = parseStruct(configuration.get(READER_SCHEMA, fileSchema));
        if (file.getFieldNames().stream().anyMatch("originalTransaction"::equalsIgnoreCase)) {
            throw new UnsupportedReadException("an input file holds the events of a transactional table");
        }
        if (!file.equals(reader) && file.getFieldNames().stream().allMatch(name -> name.matches("_col\\d+"))) {
            throw new UnsupportedReadException("the job has a reader schema, and an input file has no column names");
        }
        IntPredicate isIncluded = parseIncludedColumns(
                configuration.get(INCLUDED_COLUMNS, configuration.get(HIVE_INCLUDED_COLUMNS)),
                reader.getChildren().size());
        return new ReadPlan(
                new OrcReads(new ColumnSources(type), type.getSource().get("orc.regular-values"))
                        .planStruct(reader, file, type.getRoot(), isIncluded),
                null);
    }

    private static TypeDescription parseStruct(String schema) throws UnsupportedReadException {
        try {
            TypeDescription type = TypeDescription.fromString(schema);
            if (type.getCategory() == Category.STRUCT) {
                return type;
            }
        } catch (IllegalArgumentException _) {
            // The job's own reader reports it.
        }
        throw new UnsupportedReadException("the schema of an input file, or " + READER_SCHEMA + ", is no valid struct");
    }

    private static IntPredicate parseIncludedColumns(@Nullable String list, int columnCount)
            throws UnsupportedReadException {
        if (list == null) {
            return _ -> true;
        }
        Set<Integer> indexes = new HashSet<>();
        for (String index : list.isEmpty() ? new String[0] : list.split(",", -1)) {
            if (!index.matches("[0-9]{1,9}") || Integer.parseInt(index) >= columnCount) {
                throw new UnsupportedReadException(INCLUDED_COLUMNS + " is no list of the schema's column indexes");
            }
            indexes.add(Integer.parseInt(index));
        }
        return indexes::contains;
    }

    private ReadNode planStruct(TypeDescription reader, TypeDescription file, RecordNode node, IntPredicate isIncluded)
            throws UnsupportedReadException {
        List<String> names = reader.getFieldNames();
        if (new HashSet<>(names).size() < names.size()) {
            throw new UnsupportedReadException("a struct has two fields of one name");
        }
        List<ReadNode> members = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            int fileIndex = file.getFieldNames().indexOf(names.get(index));
            ReadNode member = fileIndex < 0 || !isIncluded.test(index)
                    ? NULL
                    : planValue(
                            reader.getChildren().get(index),
                            file.getChildren().get(fileIndex),
                            node.children().get(fileIndex));
            members.add(member.withNames(List.of(names.get(index))));
        }
        return ReadNode.createParent(Kind.STRUCT, "", null, members);
    }

    private ReadNode planValue(TypeDescription reader, TypeDescription file, RecordNode node)
            throws UnsupportedReadException {
        Category category = reader.getCategory();
        requireRegularValues(file);
        boolean isWidened = INTEGERS.contains(file.getCategory())
                && INTEGERS.indexOf(file.getCategory()) < INTEGERS.indexOf(category);
        boolean isCompared = category.isPrimitive() || category == Category.UNION;
        if (!isWidened && (isCompared ? !reader.equals(file) : category != file.getCategory())) {
            throw new UnsupportedReadException(
                    "the reader schema converts " + file.getCategory().getName() + " values");
        }
        return switch (category) {
            case STRUCT -> sources.wrapOptional(node, planStruct(reader, file, node, _ -> true));
            case LIST -> planItems(Kind.LIST, reader, file, node, node.children());
            case MAP ->
                planItems(
                        Kind.MAP, reader, file, node, node.children().getFirst().children());
            case UNION -> sources.wrapOptional(node, ReadNode.createUnsupported("the mapper reads a union"));
            default -> ReadNode.createValue(selectForm(category).name(), sources.createSource(node));
        };
    }

    /** The reader converts every included value, even if the mapper never reads it. */
    private void requireRegularValues(TypeDescription column) throws UnsupportedReadException {
        Category category = column.getCategory();
        if (category == Category.UNION) {
            for (int id = column.getId() + 1; id <= column.getMaximumId(); id++) {
                requireRegularValues(column.findSubtype(id));
            }
        }
        boolean isTimestamp = category == Category.TIMESTAMP || category == Category.TIMESTAMP_INSTANT;
        if (regularValues == null && (isTimestamp || category == Category.DECIMAL)) {
            throw new UnsupportedReadException(
                    "an earlier release ingested an input file, and may have changed its decimals or timestamps");
        }
        if (regularValues != null && !regularValues.startsWith("1", column.getId())) {
            throw new UnsupportedReadException(
                    category == Category.MAP
                            ? NULL_KEY_REASON
                            : "an input file has a timestamp with negative nanoseconds, or without its writer's zone");
        }
    }

    private ReadNode planItems(
            Kind kind, TypeDescription reader, TypeDescription file, RecordNode node, List<RecordNode> parts)
            throws UnsupportedReadException {
        List<ReadNode> children = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            children.add(planValue(
                    reader.getChildren().get(index), file.getChildren().get(index), parts.get(index)));
        }
        return ReadNode.createParent(kind, "", sources.createSource(node), children);
    }

    private static WritableForm selectForm(Category category) throws UnsupportedReadException {
        return switch (category) {
            case BOOLEAN, BYTE, SHORT, INT, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIMESTAMP ->
                WritableForm.valueOf(category.name());
            case TIMESTAMP_INSTANT -> WritableForm.TIMESTAMP;
            case STRING, CHAR, VARCHAR -> WritableForm.TEXT;
            case BINARY -> WritableForm.BYTES;
            default -> throw new UnsupportedReadException("a column has the type " + category.getName());
        };
    }
}
