package dev.cordon.ingest.table;

import static dev.cordon.protocol.files.ColumnClass.COLUMN_CLASS_SENSITIVE;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.cordon.format.RecordLayout.JsonMembers;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.PathSet;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.protocol.files.TableColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the columns of JSON Lines: the policy's paths, the members above them, and the other members that the first
 * records have at the top or directly within such a member, if the policy lets that leave.
 */
public final class JsonColumns {
    static final int SAMPLE_RECORDS = 1_000;

    private static final int MAX_DEPTH = 64;
    private static final int MAX_PROPOSED_MEMBERS = 64;
    private static final int MIN_SUBJECTS_PER_NAME = 8;

    private final Policy policy;
    private final PathSet listedPaths;
    private final Member sample = new Member("");
    private final List<TableColumn> columns = new ArrayList<>();
    /** The normalized paths of the policy's columns, and of the members above them. */
    private final Set<String> boundPaths = new HashSet<>();

    private Set<String> labeledPaths = Set.of();

    /** @param children by normalized name */
    private record Member(String name, Map<String, Member> children) {
        Member(String name) {
            this(name, new LinkedHashMap<>());
        }

        Member addChild(String childName) {
            return children.computeIfAbsent(Policy.normalizeName(childName), _ -> new Member(childName));
        }
    }

    /** {@code lines} is at the start of the file. */
    JsonColumns(Policy policy, RecordParser lines) {
        this.policy = policy;
        listedPaths = policy.indexListedPaths();
        for (int count = 0; count < SAMPLE_RECORDS && lines.parseNextRecord(); count++) {
            Member record = new Member("");
            try (JsonParser parser = JsonLinesParser.JSON.createParser(lines.getFieldText(0))) {
                if (parser.nextToken() == JsonToken.START_OBJECT) {
                    readMembers(parser, record, 0);
                }
            } catch (IOException e) {
                continue;
            }
            mergeMembers(record, sample);
        }
    }

    /** The dotted paths of the values in the first records, as they are first spelled. */
    public static List<String> listValuePaths(Records records) {
        RecordParser lines = new LineParser(
                records.bytes(),
                records.skipPreamble(records.createParser()),
                records.length(),
                records.schema().getEncoding());
        return new JsonColumns(records.schema().getPolicy(), lines)
                .sample.children().values().stream()
                        .flatMap(JsonColumns::listPaths)
                        .toList();
    }

    /** A name such as {@code Salem} or {@code 2139} may be data, which a policy must not repeat. */
    private static Stream<String> listPaths(Member member) {
        return member.children().isEmpty()
                        || member.children().size() > MAX_PROPOSED_MEMBERS
                        || !member.children().values().stream().allMatch(child -> isSchemaName(child.name()))
                ? Stream.of(member.name())
                : member.children().values().stream()
                        .flatMap(JsonColumns::listPaths)
                        .map(path -> member.name() + "." + path);
    }

    private static boolean isSchemaName(String name) {
        return FieldKinds.isPropertyName(name) && !Character.isUpperCase(name.charAt(0));
    }

    /** The names in lower case that the values which may leave have in the first records of several subjects. */
    static List<String> findCommonNames(Schema schema, JsonLinesParser records) {
        SetMultimap<String, String> subjectsByName = HashMultimap.create();
        for (int count = 0; count < SAMPLE_RECORDS && records.parseNextRecord(); count++) {
            if (records.getStatus() == RecordParser.Status.WELL_FORMED) {
                int column = schema.getSubjectColumn();
                String subject = column < 0
                        ? Integer.toString(count)
                        : records.getFieldText(column) + records.listNestedValues(column);
                records.listUnlabeledNames().forEach(name -> subjectsByName.put(name, subject));
            }
        }
        return subjectsByName.keySet().stream()
                .filter(name -> subjectsByName.get(name).size() >= MIN_SUBJECTS_PER_NAME && isSchemaName(name))
                .sorted()
                .toList();
    }

    /** The sampled members that the first records have only within labeled values, so that they must not be columns. */
    static Set<String> findLabeledPaths(Schema schema, JsonLinesParser records) {
        BitSet members = new BitSet();
        schema.listSampledMembers().forEach(members::set);
        for (int count = 0; count < SAMPLE_RECORDS && !members.isEmpty() && records.parseNextRecord(); count++) {
            if (records.getStatus() == RecordParser.Status.WELL_FORMED) {
                records.listUnlabeledMembers().forEach(members::clear);
            }
        }
        return members.stream()
                .mapToObj(index -> schema.getColumn(index).name())
                .collect(Collectors.toSet());
    }

    private static void readMembers(JsonParser parser, Member parent, int depth) throws IOException {
        if (depth == MAX_DEPTH) {
            parser.skipChildren();
        } else if (parser.currentToken() == JsonToken.START_OBJECT) {
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                Member member = parent.addChild(parser.currentName());
                parser.nextToken();
                readMembers(parser, member, depth + 1);
            }
        } else if (parser.currentToken() == JsonToken.START_ARRAY) {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                readMembers(parser, parent, depth);
            }
        }
    }

    private static void mergeMembers(Member source, Member target) {
        source.children().values().forEach(child -> mergeMembers(child, target.addChild(child.name())));
    }

    /** Returns the columns other than the nested {@code excludedPaths}, each before those within it. */
    List<TableColumn> listColumns(Set<String> excludedPaths) throws InvalidInputException {
        verifyPresence();
        labeledPaths = excludedPaths;
        columns.clear();
        Member root = new Member("");
        for (String path : policy.listNamedColumns()) {
            List<String> names = findNames(sample, path);
            Member member = root;
            Member sampled = sample;
            StringJoiner boundPath = new StringJoiner(".");
            for (String name :
                    names != null ? names : Splitter.on('.').limit(MAX_DEPTH).split(path)) {
                sampled = sampled.children().getOrDefault(name, new Member(name));
                member = member.addChild(sampled.name());
                boundPaths.add(boundPath.add(name).toString());
            }
        }
        addColumns(root, sample, List.of());
        return List.copyOf(columns);
    }

    private void verifyPresence() throws InvalidInputException {
        Set<String> missing = policy.listRequiredColumns();
        missing.removeIf(path -> findNames(sample, path) != null);
        // Spark omits a null member. If the policy names every member, none can be a missing column under another name.
        if (!sample.children().isEmpty() && namesAllMembers(sample, "")) {
            missing.removeIf(name -> !name.equals(policy.labelColumn()) && !name.equals(policy.subject()));
        }
        if (!missing.isEmpty()) {
            throw new InvalidInputException(
                    "none of the first " + SAMPLE_RECORDS
                            + " lines is a JSON object with the policy's columns " + missing
                            + "; write one object on each line, not an array, and list a column under 'optional' if it may be absent");
        }
    }

    private boolean namesAllMembers(Member parent, String prefix) {
        Set<String> named = policy.listNamedColumns();
        return parent.children().entrySet().stream().allMatch(child -> {
            String path = prefix + child.getKey();
            return policy.namesMemberOf(path) ? namesAllMembers(child.getValue(), path + ".") : named.contains(path);
        });
    }

    /** Splits {@code path} into the names of sampled members, which may have periods too. Null if there are none. */
    private static @Nullable List<String> findNames(Member parent, String path) {
        if (parent.children().containsKey(path)) {
            return List.of(path);
        }
        for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
            if (parent.children().get(path.substring(0, end)) instanceof Member child
                    && findNames(child, path.substring(end + 1)) instanceof List<String> rest) {
                return Stream.concat(Stream.of(path.substring(0, end)), rest.stream())
                        .toList();
            }
        }
        return null;
    }

    /** Returns whether a value within {@code parent} may leave. */
    private boolean addColumns(Member parent, Member sampled, List<String> parentPaths) throws InvalidInputException {
        if (parentPaths.isEmpty()) {
            addSampledMembers(parent, sampled, name -> !boundPaths.contains(Policy.normalizeName(name)));
        } else if (policy.releasesMembers(parentPaths)) {
            Set<String> listedNames = Set.copyOf(parent.children().keySet());
            // A name with a period may spell a path below a listed member.
            addSampledMembers(
                    parent,
                    sampled,
                    name -> !labeledPaths.contains(Policy.normalizeName(parentPaths.getLast() + "." + name))
                            && listedNames.stream()
                                    .noneMatch(
                                            listed -> Policy.normalizeName(name).startsWith(listed + ".")));
        }
        boolean mayLeave = false;
        for (Map.Entry<String, Member> entry : parent.children().entrySet()) {
            Member member = entry.getValue();
            String path = parentPaths.isEmpty() ? member.name() : parentPaths.getLast() + "." + member.name();
            List<String> paths =
                    Stream.concat(parentPaths.stream(), Stream.of(path)).toList();
            policy.verifyNestedClass(paths);
            int index = columns.size();
            TableColumn.Builder column = TableColumn.newBuilder()
                    .setName(path)
                    .setDepth(parentPaths.size())
                    .setColumnClass(Policy.selectStricterClass(
                            policy.getMemberClass(paths), policy.getFlattenedClass(path, listedPaths)))
                    .setHoldsLabels(Policy.normalizeName(path).equals(policy.labelColumn()));
            columns.add(column.build());
            if (!member.children().isEmpty()) {
                policy.verifyStructure(Policy.normalizeName(path));
                boolean hasVisibleValue =
                        addColumns(member, sampled.children().getOrDefault(entry.getKey(), new Member("")), paths);
                columns.set(
                        index,
                        column.setColumnClass(Schema.getStructureClass(hasVisibleValue))
                                .build());
            }
            mayLeave |= column.getColumnClass() != COLUMN_CLASS_SENSITIVE;
        }
        return mayLeave;
    }

    /** A member that differs from a listed one only in punctuation is no column. */
    private static void addSampledMembers(Member parent, Member sampled, Predicate<String> isAllowed) {
        Set<String> listedNames = parent.children().keySet().stream()
                .filter(sampled.children()::containsKey)
                .map(Schema::simplifyName)
                .collect(Collectors.toSet());
        sampled.children().values().stream()
                .map(Member::name)
                .filter(name ->
                        !listedNames.contains(Schema.simplifyName(name)) && name.indexOf(JsonMembers.SEPARATOR) < 0)
                .filter(isAllowed)
                .forEach(parent::addChild);
    }
}
