package dev.cordon.trusted.plan;

import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.analysis.mapper.Referent;
import dev.cordon.protocol.files.ColumnClass;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import dev.cordon.protocol.job.PlacementReason;
import dev.cordon.protocol.residue.Assumption;
import dev.cordon.runtime.symbolic.term.Assumptions;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.hadoop.mapred.JobConf;
import org.jspecify.annotations.Nullable;

/** Finds filters on sensitive columns, whose constants may be parts of labeled values, or values that the dictionary lacks. */
final class FilterCheck {
    private static final String SUGGESTION = "emit the column in the key, and filter in the reducer";

    private static final int MIN_HEADER_PREFIX_LENGTH = 3;
    private static final Set<String> MISSING_VALUE_MARKERS = Set.of("", "na", "null", "none", "unknown");

    private FilterCheck() {}

    /** Adds the operands that are string constants or settings to {@code operands}, and returns a filter that has another one. */
    static Optional<PlacementReason> findFilter(
            MapperAnalysis mapper,
            JobConf configuration,
            Collection<Table> tables,
            Map<String, PlacementReason> operands) {
        Optional<PlacementReason> obstacle = Optional.empty();
        for (MapperAnalysis.Comparison comparison : mapper.comparisons()) {
            Optional<PlacementReason> filter = findFilter(comparison, configuration, tables);
            if (filter.isPresent()
                    && !(comparison.operand() instanceof Referent.Constant(Integer _))
                    && resolve(comparison.operand(), configuration) instanceof String text) {
                operands.putIfAbsent(text, filter.get());
            } else {
                obstacle = obstacle.or(() -> filter);
            }
        }
        return obstacle;
    }

    /** Lists the filters among what a run has assumed by their operands, whichever way the field took to the comparison. */
    static Map<String, PlacementReason> listAssumedFilters(
            List<Assumption> assumptions,
            Function<Assumption, PlacementReason> positions,
            JobConf configuration,
            Table table) {
        Map<String, PlacementReason> filters = new LinkedHashMap<>();
        assumptions.stream()
                .filter(Assumptions::comparesField)
                .forEach(assumption -> findFilter(
                                new MapperAnalysis.Comparison(
                                        new Referent.Constant(assumption.getColumnIndex()),
                                        new Referent.Constant(assumption.getText()),
                                        positions.apply(assumption)),
                                configuration,
                                List.of(table))
                        .ifPresent(filter -> filters.putIfAbsent(assumption.getText(), filter)));
        return filters;
    }

    private static Optional<PlacementReason> findFilter(
            MapperAnalysis.Comparison comparison, JobConf configuration, Collection<Table> tables) {
        String selector = resolve(comparison.column(), configuration);
        for (Table table : tables) {
            for (int i = 0; selector != null && i < table.getColumnsCount(); i++) {
                TableColumn column = table.getColumns(i);
                if (column.getColumnClass() == ColumnClass.COLUMN_CLASS_SENSITIVE
                        && selectsColumn(selector, table, i)
                        && !isIncidental(comparison.operand(), configuration, table, i)) {
                    return Reasons.createAt(
                            comparison.position(),
                            "the mapper filters on the sensitive column " + column.getName()
                                    + ", and such a filter and its operands stay inside",
                            SUGGESTION);
                }
            }
        }
        return Optional.empty();
    }

    /** {@code selector} is an index or a name. */
    static boolean selectsColumn(String selector, Table table, int columnIndex) {
        return selector.strip().equals(Integer.toString(columnIndex))
                || selector.strip()
                        .equalsIgnoreCase(
                                table.getColumns(columnIndex).getName().strip());
    }

    static boolean isMissingValueMarker(String text) {
        return MISSING_VALUE_MARKERS.contains(normalize(text));
    }

    private static @Nullable String resolve(Referent value, JobConf configuration) {
        return switch (value) {
            case Referent.Constant constant -> constant.value().toString();
            case Referent.Setting setting ->
                configuration.get(setting.name(), Objects.toString(setting.defaultValue(), null));
            default -> null;
        };
    }

    /** Whether the operand tests for the header, a comment or a missing value. */
    private static boolean isIncidental(Referent operand, JobConf configuration, Table table, int columnIndex) {
        if (operand instanceof Referent.Constant(Integer character)) {
            return !Character.isLetterOrDigit(character);
        }
        String text = resolve(operand, configuration);
        if (text == null) {
            return operand == Referent.Opaque.NULL || operand instanceof Referent.Setting;
        }
        return isIncidental(text, table, columnIndex);
    }

    static boolean isIncidental(String text, Table table, int columnIndex) {
        StringBuilder header = new StringBuilder();
        table.getColumnsList()
                .subList(columnIndex, table.getColumnsCount())
                .forEach(column -> header.append(column.getName()));
        String letters = normalize(text);
        String name = table.getColumns(columnIndex).getName();
        // A test for the header may abbreviate the first name. A part of another name, such as hiv of hiv_status, is an
        // operand.
        int minPrefixLength =
                columnIndex == 0 ? MIN_HEADER_PREFIX_LENGTH : normalize(name).length();
        return isMissingValueMarker(text)
                || letters.equals(normalize(name))
                || (columnIndex == 0 && text.length() >= MIN_HEADER_PREFIX_LENGTH && name.endsWith(text))
                || (letters.length() >= minPrefixLength
                        && normalize(header.toString()).startsWith(letters));
    }

    static String normalize(String text) {
        StringBuilder letters = new StringBuilder();
        text.toLowerCase(Locale.ROOT)
                .codePoints()
                .filter(Character::isLetterOrDigit)
                .forEach(letters::appendCodePoint);
        return letters.toString();
    }
}
