package dev.cordon.ingest.table;

import dev.cordon.format.typed.RecordNode;
import dev.cordon.format.typed.RecordType;
import dev.cordon.format.typed.ValueType;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.protocol.files.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The types of the fields that are named by their position: a union's branches, and the columns of Hive's old ORC files.
 * A policy that names such a field means its type, so all files of one policy must agree on them.
 */
public final class PositionalFields {
    private static final Pattern BRANCH_NAME = Pattern.compile("member\\d+");
    private static final Pattern HIVE_NAME = Pattern.compile("_col\\d+");
    private static final Pattern SEGMENT =
            Pattern.compile("(?:^|\\.)(?:" + BRANCH_NAME + "|" + HIVE_NAME + ")(?=\\.|$)");

    /** For the path of each parent of such fields, the first file that has it. */
    private final Map<String, Parent> parentsByPath = new HashMap<>();

    private record Parent(String filePath, String recordType, List<RecordNode> fields) {}

    public static boolean areNamedBy(Policy policy) {
        return policy.format().isTyped() && !listParentPaths(policy).isEmpty();
    }

    private static Set<String> listParentPaths(Policy policy) {
        Set<String> paths = new HashSet<>();
        for (String path : policy.listNamedColumns()) {
            for (Matcher segment = SEGMENT.matcher(path); segment.find(); ) {
                paths.add(path.substring(0, segment.start()));
            }
        }
        return paths;
    }

    public void addTable(String filePath, Table table) {
        listFields(table)
                .forEach((path, fields) ->
                        parentsByPath.putIfAbsent(path, new Parent(filePath, table.getRecordType(), fields)));
    }

    /** Refuses a table in which a position that {@code policy} names may have another meaning than in an added one. */
    public void verifyTable(String filePath, Table table, Policy policy) throws InvalidInputException {
        Map<String, List<RecordNode>> fieldsByPath = listFields(table);
        for (String path : listParentPaths(policy)) {
            if (fieldsByPath.get(path) instanceof List<RecordNode> fields
                    && parentsByPath.get(path) instanceof Parent earlier
                    && !table.getRecordType().equals(earlier.recordType())
                    && (!haveSameTypes(fields, earlier.fields()) || hasLikeBranches(fields))) {
                throw new InvalidInputException(filePath + ": the policy names the "
                        + (path.isEmpty() ? "columns" : "members of '" + path + "'")
                        + " by position, and their types or their number may differ from those in " + earlier.filePath()
                        + "; give this file a policy of its own");
            }
        }
    }

    /** The list is empty for a value, which is what remains of a union with one branch. */
    private static Map<String, List<RecordNode>> listFields(Table table) {
        Map<String, List<RecordNode>> fieldsByPath = new HashMap<>();
        if (!table.getRecordType().isEmpty() && table.getColumnsCount() > 1) {
            addFields(RecordType.parseJson(table.getRecordType()).getRoot(), "", fieldsByPath);
        }
        return fieldsByPath;
    }

    private static void addFields(RecordNode node, String parentPath, Map<String, List<RecordNode>> fieldsByPath) {
        String name = Policy.normalizeName(node.name());
        String path = name.isEmpty() || parentPath.isEmpty() ? parentPath + name : parentPath + "." + name;
        boolean isUnion = isUnion(node);
        fieldsByPath.put(
                path,
                node.children().stream()
                        .filter(child -> hasName(child, isUnion ? BRANCH_NAME : HIVE_NAME))
                        .toList());
        node.children().forEach(child -> addFields(child, path, fieldsByPath));
    }

    /** Avro's and Spark's converters write a union as a struct of this form, so that counts as one too. */
    private static boolean isUnion(RecordNode node) {
        return node.children().stream().anyMatch(child -> child.name().equalsIgnoreCase(RecordNode.getBranchName(0)))
                && node.children().stream()
                        .allMatch(child ->
                                hasName(child, BRANCH_NAME) || child.name().equalsIgnoreCase("tag"));
    }

    private static boolean hasName(RecordNode node, Pattern name) {
        return name.matcher(Policy.normalizeName(node.name())).matches();
    }

    /** A union's string and enum, or two of its enums, could have changed places unnoticed. */
    private static boolean hasLikeBranches(List<RecordNode> fields) {
        return fields.stream()
                .filter(field -> field.name().startsWith("member"))
                .anyMatch(field -> fields.stream()
                                .filter(other -> hasSameType(field, other))
                                .count()
                        > 1);
    }

    private static boolean haveSameTypes(List<RecordNode> first, List<RecordNode> second) {
        return first.size() == second.size()
                && IntStream.range(0, first.size())
                        .allMatch(index ->
                                first.get(index).name().equals(second.get(index).name())
                                        && hasSameType(first.get(index), second.get(index)));
    }

    /** A record that has gained a member counts as another, since two branches may differ in nothing else. */
    private static boolean hasSameType(RecordNode first, RecordNode second) {
        return first.kind() == second.kind()
                && (!(first.valueType() instanceof ValueType type)
                        || (second.valueType() instanceof ValueType other && type.kind() == other.kind()))
                && haveSameTypes(first.children(), second.children());
    }
}
