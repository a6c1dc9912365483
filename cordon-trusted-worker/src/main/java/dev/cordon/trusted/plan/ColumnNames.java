package dev.cordon.trusted.plan;

import com.google.common.base.Splitter;
import dev.cordon.protocol.files.Table;
import dev.cordon.protocol.files.TableColumn;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The names of some columns of a mapper's tables. One word of a name, such as {@code opioid} of {@code opioid_dose}, is no name. */
final class ColumnNames {
    /** Each name and each segment of a path, as its letters and digits in lower case. */
    private final Set<String> names = new HashSet<>();
    /** The tables whose first column is selected. */
    private final List<Table> tables;

    private final List<String> headers;
    private final Set<String> delimiters;
    private final int maxNameLength;

    ColumnNames(List<Table> tables, Predicate<TableColumn> isSelected) {
        this.tables = tables.stream()
                .filter(table -> table.getColumnsCount() > 0 && isSelected.test(table.getColumns(0)))
                .toList();
        tables.stream()
                .flatMap(table -> table.getColumnsList().stream())
                .filter(isSelected)
                .flatMap(column -> Splitter.on('.').splitToStream(column.getName()))
                .forEach(name -> names.add(FilterCheck.normalize(name)));
        headers = tables.stream()
                .map(table -> table.getColumnsList().stream()
                        .map(TableColumn::getName)
                        .collect(Collectors.joining(table.getDelimiter())))
                .toList();
        delimiters = tables.stream()
                .map(Table::getDelimiter)
                .filter(delimiter -> !delimiter.isEmpty())
                .collect(Collectors.toSet());
        maxNameLength = names.stream().mapToInt(String::length).max().orElse(0);
    }

    /** Whether {@code words}, in lower case, are a sequence of whole names and of literals such as {@code null}. */
    boolean consistsOfNames(List<String> words) {
        BitSet starts = new BitSet();
        starts.set(0);
        for (int start = 0; start >= 0 && start < words.size(); start = starts.nextSetBit(start + 1)) {
            if (CodeCheck.isLiteral(words.get(start))) {
                starts.set(start + 1);
            }
            StringBuilder name = new StringBuilder();
            for (int end = start; end < words.size() && name.length() < maxNameLength; end++) {
                if (names.contains(name.append(words.get(end)).toString())) {
                    starts.set(end + 1);
                }
            }
        }
        return starts.get(words.size());
    }

    /** Whether {@code text} is a part of a header that spans a delimiter, such as {@code _id,ward}. */
    boolean spansHeaderFields(String text) {
        return delimiters.stream()
                        .anyMatch(delimiter -> Splitter.on(delimiter)
                                        .omitEmptyStrings()
                                        .splitToList(text)
                                        .size()
                                > 1)
                && headers.stream().anyMatch(header -> header.contains(text));
    }

    /** Whether {@code text} is the start of a header, or the end of its first name. */
    boolean isPartOfFirstName(String text) {
        return tables.stream().anyMatch(table -> FilterCheck.isIncidental(text, table, 0));
    }
}
