package dev.cordon.loader;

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
    private final Map<String, Policy> policiesByText = new HashMap<>();
    private final Map<String, List<FileEntry>> tablesByDirectory = new HashMap<>();
    private final Map<List<Object>, Boolean> marksByDatasetAndTable = new HashMap<>();
    private final Map<String, PositionalFields> positionsByPolicyHash = new HashMap<>();
    private final Set<Table> comparedTables = new HashSet<>();

    private DatasetCheck(InheritedPolicy.FileLister catalog) {
        this.catalog = catalog;
    }

    /** Returns {@code files}, each with the mark of a relabeled policy if its dataset has that. */
    static List<FileEntry> verifyFiles(List<FileEntry> files, InheritedPolicy.FileLister catalog) throws IOException {
        DatasetCheck check = new DatasetCheck(catalog);
        List<FileEntry> marked = new ArrayList<>();
        for (FileEntry file : files) {
            check.comparePositions(file);
            marked.add(file.toBuilder()
                    .setHasRelabeledPolicy(check.comparePolicies(file))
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

    /** Returns whether a relabel has set the policy of the same table in the file's dataset. */
    private boolean comparePolicies(FileEntry file) throws IOException {
        Policy policy = parsePolicy(file.getTable());
        String dataset = InheritedPolicy.getDataset(file.getPath(), policy);
        List<Object> key = List.of(dataset, file.getTable());
        if (marksByDatasetAndTable.get(key) instanceof Boolean isMarked) {
            return isMarked;
        }
        Map<String, ColumnClass> classesByName = new HashMap<>();
        file.getTable()
                .getColumnsList()
                .forEach(column -> classesByName.put(Policy.normalizeName(column.getName()), column.getColumnClass()));
        boolean isMarked = false;
        for (FileEntry other : listTables(dataset.isEmpty() ? "/" : dataset)) {
            if (other.getHasRelabeledPolicy()
                    && InheritedPolicy.getDataset(other.getPath(), policy).equals(dataset)
                    && hasMostColumns(classesByName.keySet(), other.getTable())) {
                isMarked = true;
                if (!other.getTable().getPolicyHash().equals(file.getTable().getPolicyHash())
                        && withholdsMore(other.getTable(), classesByName, policy)) {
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
    private static boolean hasMostColumns(Set<String> names, Table other) {
        long commonCount = other.getColumnsList().stream()
                .filter(column -> names.contains(Policy.normalizeName(column.getName())))
                .count();
        return 2 * commonCount > Math.min(names.size(), other.getColumnsCount());
    }

    private boolean withholdsMore(Table relabeled, Map<String, ColumnClass> classesByName, Policy policy)
            throws InvalidInputException {
        for (TableColumn column : relabeled.getColumnsList()) {
            if (classesByName.get(Policy.normalizeName(column.getName())) instanceof ColumnClass newClass
                    && Policy.selectStricterClass(newClass, column.getColumnClass()) != newClass) {
                return true;
            }
        }
        return classesByName.values().stream().anyMatch(newClass -> newClass != ColumnClass.COLUMN_CLASS_SENSITIVE)
                && parsePolicy(relabeled).hasRuleMissingFrom(policy);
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
