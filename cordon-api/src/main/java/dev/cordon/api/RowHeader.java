package dev.cordon.api;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;

/** Resolves the column names of a CSV or TSV file. It is public for implementations of {@link Row}, not for jobs. */
public final class RowHeader {
    static final String LAYOUT_HINT = "check cordon.row.delimiter and cordon.row.title-rows, or the ingest policy";

    private static final int AMBIGUOUS = -1;

    /** Ingest, which must leave every repeated header out of its rows, does not look for longer names. */
    private static final int MAX_REPEATED_NAME_LENGTH = 60;

    /** A repeated header may start with its export's byte-order mark, which makes the first quotes text. */
    private static final Pattern DECORATION = Pattern.compile("^\uFEFF(?:\"(.*)\"$)?");

    private final List<String> normalizedNames;
    private final boolean isRepeatable;
    private final Map<String, Integer> indexByColumn = new HashMap<>();
    private final int columnCount;
    private final boolean isPadded;

    public RowHeader(List<String> names) {
        columnCount = names.size();
        isPadded = columnCount > 1 && names.stream().skip(1).allMatch(name -> name.startsWith(" "));
        normalizedNames = names.stream().map(RowHeader::normalizeName).toList();
        // In a table of one column, or under names such as 0 and 1, a record may well equal the header.
        isRepeatable = columnCount > 1
                && normalizedNames.stream().anyMatch(name -> name.chars().anyMatch(Character::isLetter))
                && names.stream().allMatch(name -> name.length() <= MAX_REPEATED_NAME_LENGTH);
        for (int index = 0; index < columnCount; index++) {
            indexByColumn.merge(normalizedNames.get(index), index, (_, _) -> AMBIGUOUS);
        }
    }

    public static String normalizeName(String name) {
        return name.strip().toLowerCase(Locale.ROOT);
    }

    /** Whether a space follows each delimiter. The spaces around the file's fields are then not part of them. */
    public boolean isPadded() {
        return isPadded;
    }

    public boolean hasColumn(String column) {
        return indexByColumn.containsKey(normalizeName(column));
    }

    /** Returns -1 unless exactly one column has the name. */
    public int findIndex(String column) {
        return indexByColumn.getOrDefault(normalizeName(column), AMBIGUOUS);
    }

    /** Throws {@link IllegalArgumentException} unless exactly one column has the name. */
    public int getIndex(String column) {
        int index = findIndex(column);
        if (index >= 0) {
            return index;
        }
        if (hasColumn(column)) {
            throw new IllegalArgumentException("The header has more than one column '" + column + "'");
        }
        boolean isDoubtful = columnCount == 1 || indexByColumn.containsKey("");
        String hint = isDoubtful ? "; it has one column or an unnamed one, so " + LAYOUT_HINT : "";
        throw new IllegalArgumentException("The header has no column '" + column + "'" + hint);
    }

    /** Whether a record of {@code fieldCount} fields is this header again, as in concatenated exports. */
    boolean isRepeatedBy(int fieldCount, IntFunction<String> getField) {
        boolean isRepeated = isRepeatable && fieldCount == columnCount;
        for (int index = columnCount - 1; isRepeated && index >= 0; index--) {
            String field = getField.apply(index);
            isRepeated = normalizeName(index == 0 ? DECORATION.matcher(field).replaceFirst("$1") : field)
                    .equals(normalizedNames.get(index));
        }
        return isRepeated;
    }

    int getColumnCount() {
        return columnCount;
    }
}
