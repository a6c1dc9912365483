package dev.cordon.loader;

import com.google.common.collect.Sets;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.ingest.policy.PolicyParser;
import dev.cordon.ingest.table.PositionalFields;
import dev.cordon.protocol.files.ColumnClass;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares an ingest's sanitized files with the published ones, and refuses those that would let more leave unawares. */
final class DatasetCheck {
    private final InheritedPolicy.FileLister catalog;
    /** The catalog itself refuses a change of these. */
    private final List<InheritedPolicy> inherited;

    private final Map<String, Policy> policiesByText = new HashMap<>();
    private final Map<String, List<FileEntry>> tablesByDirectory = new HashMap<>();
    private final Map<List<Object>, Boolean> marksByDatasetAndTable = new HashMap<>();
    private final Map<String, PositionalFields> positionsByPolicyHash = new HashMap<>();
    private final Set<Table> comparedTables = new HashSet<>();

    private DatasetCheck(InheritedPolicy.FileLister catalog, List<InheritedPolicy> inherited) {
        this.inherited = inherited;
        this.catalog = catalog;
    }

    /** Returns {@code files}, each with the mark of a relabeled policy if its dataset has that. */
    static List<FileEntry> verifyFiles(
            List<FileEntry> files,
            Map<String, FileEntry> replacedByPath,
            InheritedPolicy.FileLister catalog,
            List<InheritedPolicy> inherited)
            throws IOException {
        DatasetCheck check = new DatasetCheck(catalog, inherited);
        List<FileEntry> marked = new ArrayList<>();
        for (FileEntry file : files) {
            check.comparePositions(file);
            marked.add(file.toBuilder()
                    .setHasRelabeledPolicy(check.comparePolicies(
                            file, replacedByPath.getOrDefault(file.getPath(), FileEntry.getDefaultInstance())))
                    .build());
        }
        return marked;
    }

    private void comparePositions(FileEntry file) throws IOException {
        Table table = file.getTable();
        if (!comparedTables.add(table) || !PositionalFields.areNamedBy(parsePolicy(table))) {
            return;
        }
        PositionalFields positions = positionsByPolicyHash.get(table.getPolicyHash());
        if (positions == null) {
            positions = new PositionalFields();
            positionsByPolicyHash.put(table.getPolicyHash(), positions);
            // The policy was written for the first file that has it, in whichever dataset.
            for (FileEntry other : listTables("/")) {
                if (other.getTable().getPolicyHash().equals(table.getPolicyHash())) {
                    positions.addTable(other.getPath(), other.getTable());
                }
            }
        }
        positions.verifyTable(file.getPath(), table, parsePolicy(table));
        positions.addTable(file.getPath(), table);
    }

    /** Returns whether a relabel has tightened the policy of the same table in the file's dataset. */
    private boolean comparePolicies(FileEntry file, FileEntry replaced) throws IOException {
        Policy policy = parsePolicy(file.getTable());
        String dataset = InheritedPolicy.getDataset(file.getPath(), policy);
        // The cluster's root is no dataset.
        String root = dataset.isEmpty() || replaced.getHasRelabeledPolicy() ? file.getPath() : dataset;
        List<Object> key = List.of(root, file.getTable());
        if (marksByDatasetAndTable.get(key) instanceof Boolean isMarked) {
            return isMarked;
        }
        boolean isInherited = inherited.stream()
                .anyMatch(each -> each.isConfirmedByDataset().containsKey(dataset)
                        && each.policy().text().equals(policy.text()));
        boolean isMarked = false;
        List<FileEntry> others = replaced.getHasRelabeledPolicy() ? List.of(replaced) : listTables(root);
        // A relabel of only some files has left this policy in force for the rest.
        boolean isInForce = others.stream()
                .anyMatch(other -> !other.getHasRelabeledPolicy()
                        && other.getTable()
                                .getPolicyHash()
                                .equals(file.getTable().getPolicyHash())
                        && InheritedPolicy.getDataset(other.getPath(), policy).equals(dataset));
        for (FileEntry other : isInForce ? List.<FileEntry>of() : others) {
            if (other.getHasRelabeledPolicy()
                    && InheritedPolicy.getDataset(other.getPath(), policy).equals(dataset)
                    && shareMostColumns(file.getTable(), other.getTable())) {
                isMarked = true;
                if (!isInherited && withholdsMore(other.getTable(), file.getTable())) {
                    throw new InvalidInputException(file.getPath() + ": the policy withholds less than the one that"
                            + " 'cordon relabel' gave " + other.getPath() + "; give that policy or none, or first run"
                            + " 'cordon relabel --policy' with this one");
                }
            }
        }
        marksByDatasetAndTable.put(key, isMarked);
        return isMarked;
    }

    /** A directory may hold several tables, which class a column of one name differently. */
    private static boolean shareMostColumns(Table first, Table second) {
        int commonCount = Sets.intersection(
                        listClasses(first).keySet(), listClasses(second).keySet())
                .size();
        return 2 * commonCount > Math.min(first.getColumnsCount(), second.getColumnsCount());
    }

    /** Whether {@code first} withholds a field that {@code second} may let leave, by another policy. */
    static boolean withholdsMore(Table first, Table second) throws InvalidInputException {
        if (first.getPolicyHash().equals(second.getPolicyHash())) {
            return false;
        }
        Map<String, ColumnClass> classesByName = listClasses(second);
        for (TableColumn column : first.getColumnsList()) {
            if (classesByName.get(Policy.normalizeName(column.getName())) instanceof ColumnClass other
                    && Policy.selectStricterClass(other, column.getColumnClass()) != other) {
                return true;
            }
        }
        return classesByName.values().stream().anyMatch(other -> other != ColumnClass.COLUMN_CLASS_SENSITIVE)
                && PolicyParser.parse(first.getPolicy()).hasRuleMissingFrom(PolicyParser.parse(second.getPolicy()));
    }

    private static Map<String, ColumnClass> listClasses(Table table) {
        Map<String, ColumnClass> classesByName = new HashMap<>();
        table.getColumnsList()
                .forEach(column -> classesByName.put(Policy.normalizeName(column.getName()), column.getColumnClass()));
        return classesByName;
    }

    private List<FileEntry> listTables(String directory) throws IOException {
        List<FileEntry> tables = tablesByDirectory.get(directory);
        if (tables == null) {
            tables = catalog.listIngestedFiles(directory);
            tablesByDirectory.put(directory, tables);
        }
        return tables;
    }

    private Policy parsePolicy(Table table) throws InvalidInputException {
        Policy policy = policiesByText.get(table.getPolicy());
        if (policy == null) {
            policy = PolicyParser.parse(table.getPolicy());
            policiesByText.put(table.getPolicy(), policy);
        }
        return policy;
    }
}
