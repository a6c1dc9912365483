package dev.cordon.runtime.map;

import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.format.RecordLayout;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** The settings by which a mapper finds JSON members in sanitized blocks, which hold no names. */
public final class MemberSettings {
    private static final String PREFIX = "cordon.json.key.";
    private static final String PARENT_PREFIX = "cordon.json.parent.";

    private MemberSettings() {}

    /**
     * Names each column that all {@code tables} call the same, if its name is among the words of {@code sentTexts} or has
     * an entry in {@code aliases}. A nested one is named within its parent, and only if that is named too.
     */
    public static Map<String, String> createSettings(
            Collection<String> sentTexts, Map<String, String> aliases, List<Table> tables) {
        Map<String, String> settings = new TreeMap<>();
        int columnCount = tables.stream().mapToInt(Table::getColumnsCount).min().orElse(0);
        List<Integer> ancestors = new ArrayList<>();
        for (int index : IntStream.range(0, columnCount).toArray()) {
            TableColumn column = tables.getFirst().getColumns(index);
            ancestors.subList(column.getDepth(), ancestors.size()).clear();
            int parent = ancestors.isEmpty() ? -1 : ancestors.getLast();
            ancestors.add(index);
            String name = column.getName()
                    .substring(
                            parent < 0
                                    ? 0
                                    : tables.getFirst()
                                                    .getColumns(parent)
                                                    .getName()
                                                    .length()
                                            + 1);
            Pattern word = Pattern.compile("(?<!\\w)" + Pattern.quote(name) + "(?!\\w)");
            String sentName = sentTexts.stream().anyMatch(word.asPredicate()) ? name : aliases.get(name);
            if (sentName != null
                    && (parent < 0 || settings.containsKey(PREFIX + parent))
                    && tables.stream()
                            .map(table -> table.getColumns(index))
                            .allMatch(other -> other.getName().equals(column.getName())
                                    && other.getDepth() == column.getDepth())) {
                settings.put(PREFIX + index, sentName);
                if (parent >= 0) {
                    settings.put(PARENT_PREFIX + index, Integer.toString(parent));
                }
            }
        }
        return settings;
    }

    /** Returns the column index of each member that the job may name in {@code view}. */
    static Map<String, Integer> listMembers(BlockView view, JobConf configuration) {
        Map<String, Integer> indexes = new HashMap<>();
        if (view.getLayout() instanceof RecordLayout.JsonMembers) {
            List<String> names = view instanceof OriginalView original ? original.getColumnNames() : null;
            for (int index = 0; index < view.getColumnCount(); index++) {
                String name = names != null ? names.get(index) : findPath(configuration, index);
                if (name != null) {
                    indexes.put(name, index);
                }
            }
        }
        return indexes;
    }

    /** The column's name in an original block, with aliases. */
    private static @Nullable String findPath(JobConf configuration, int index) {
        String name = configuration.getRaw(PREFIX + index);
        return name != null && configuration.getRaw(PARENT_PREFIX + index) instanceof String parent
                ? findPath(configuration, Integer.parseInt(parent)) + RecordLayout.JsonMembers.SEPARATOR + name
                : name;
    }
}
