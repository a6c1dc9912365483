package dev.cordon.ingest.policy;

import com.google.common.base.CaseFormat;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.protocol.files.ColumnClass;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed label policy. Column names are normalized.
 *
 * @param delimiter null to take the delimiter under which the header has the policy's columns
 * @param hasHeader when false, the file's columns are {@code columns}, in order
 * @param titleRowCount the physical lines above the header, or null to search for it
 * @param hasSingleHeader whether a later line with other column names is a record, and not a second header
 * @param ignoresKeys whether the keys of a SequenceFile are declared to hold no sensitive value
 * @param nullMarkers the spellings, with any quotes, of a delimited field that has no value
 * @param domains by column; that of a sensitive column has no effect
 * @param subject the column whose equal values, in any dataset, mark the records of one person
 * @param blockWeight the target weight of a block, in bytes
 */
public record Policy(
        String text,
        Format format,
        @Nullable Character delimiter,
        Charset encoding,
        boolean hasHeader,
        @Nullable Integer titleRowCount,
        boolean hasSingleHeader,
        boolean ignoresKeys,
        List<String> nullMarkers,
        @Nullable String labelColumn,
        ColumnClass defaultClass,
        SequencedMap<String, ColumnClass> columns,
        Map<String, Domain> domains,
        Set<String> optionalColumns,
        List<Pattern> patterns,
        @Nullable String subject,
        Set<String> matchWords,
        Set<String> commonValues,
        int blockWeight) {

    /** The delimiters that are tried when a policy names none. */
    public static final List<Character> DELIMITERS = List.of(',', '\t', ';', '|', '\001');

    public enum Format {
        CSV,
        TSV,
        JSONL,
        PARQUET,
        ORC,
        AVRO,
        SEQUENCEFILE,
        TEXT;

        /** Whether a file's table is a {@link dev.cordon.format.typed typed table}. */
        public boolean isTyped() {
            return this == PARQUET || this == ORC || this == AVRO;
        }

        public String getDisplayName() {
            return this == PARQUET || this == AVRO
                    ? CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, name())
                    : name();
        }
    }

    public static String normalizeName(String columnName) {
        String name = columnName.strip().toLowerCase(Locale.ROOT);
        // After a space, as in the header "id", "name", quotes are part of a field.
        return name.startsWith("\"") && name.endsWith("\"")
                ? CharMatcher.is('"')
                        .or(CharMatcher.forPredicate(Character::isWhitespace))
                        .trimFrom(name)
                : name;
    }

    public ColumnClass getColumnClass(String columnName) {
        String name = normalizeName(columnName);
        return name.equals(labelColumn) ? ColumnClass.COLUMN_CLASS_SENSITIVE : columns.getOrDefault(name, defaultClass);
    }

    /**
     * The class of a nested field, given the dotted {@code paths} of its ancestors and its own, outermost first: that of
     * the innermost listed path, unless any is listed as sensitive.
     */
    public ColumnClass getNestedClass(List<String> paths) {
        ColumnClass result = defaultClass;
        for (String path : paths) {
            String name = normalizeName(path);
            if (columns.containsKey(name) || name.equals(labelColumn)) {
                result = getColumnClass(name);
                if (result == ColumnClass.COLUMN_CLASS_SENSITIVE) {
                    break;
                }
            }
        }
        return result;
    }

    /** The paths that have a class of their own. */
    public PathSet indexListedPaths() {
        return new PathSet(Stream.concat(columns.keySet().stream(), Stream.ofNullable(labelColumn))
                .toList());
    }

    /**
     * The class that a field has from the listed paths that its name {@linkplain FieldPath spells}, as in a flattened export.
     * Those can only tighten a class, so this is public if the policy lists the field itself, or none of them.
     *
     * @param listedPaths from {@link #indexListedPaths}
     */
    public ColumnClass getFlattenedClass(String columnName, PathSet listedPaths) {
        FieldPath path = FieldPath.parse(columnName);
        List<String> names = columns.containsKey(path.name()) ? List.of() : listedPaths.listEnclosingNames(path);
        return names.isEmpty() ? ColumnClass.COLUMN_CLASS_PUBLIC : getNestedClass(names);
    }

    public static ColumnClass selectStricterClass(ColumnClass first, ColumnClass second) {
        return first == ColumnClass.COLUMN_CLASS_PUBLIC || second == ColumnClass.COLUMN_CLASS_SENSITIVE
                ? second
                : first;
    }

    /** Whether the policy lists one of a nested field's {@code paths}, and so lets the members within it leave. */
    public boolean releasesMembers(List<String> paths) {
        return getNestedClass(paths) != ColumnClass.COLUMN_CLASS_SENSITIVE
                && paths.stream().map(Policy::normalizeName).anyMatch(columns::containsKey);
    }

    /** As {@link #getNestedClass}, for a member of JSON Lines. The default applies only at the top. */
    public ColumnClass getMemberClass(List<String> paths) {
        return paths.size() == 1 || releasesMembers(paths) ? getNestedClass(paths) : ColumnClass.COLUMN_CLASS_SENSITIVE;
    }

    /** Whether the policy names a path below the normalized {@code path}. */
    public boolean namesMemberOf(String path) {
        return listNamedColumns().stream().anyMatch(name -> name.startsWith(path + "."));
    }

    /** Refuses a class for the last of {@code paths} that a sensitive field above it overrides. */
    public void verifyNestedClass(List<String> paths) throws InvalidInputException {
        String path = normalizeName(paths.getLast());
        if (paths.size() > 1
                && columns.getOrDefault(path, ColumnClass.COLUMN_CLASS_SENSITIVE) != ColumnClass.COLUMN_CLASS_SENSITIVE
                && getNestedClass(paths) == ColumnClass.COLUMN_CLASS_SENSITIVE) {
            throw new InvalidInputException("the policy lets '" + path + "' leave, but a field"
                    + " above it is sensitive, which applies to all below; list its members instead");
        }
    }

    /** Refuses the keys that need a value for {@code path}, which has members. */
    public void verifyStructure(String path) throws InvalidInputException {
        if (path.equals(subject) || path.equals(labelColumn) || domains.containsKey(path)) {
            throw new InvalidInputException(
                    "'" + path
                            + "' has members, so it cannot be the subject or the label_column, or have a domain; name one member");
        }
    }

    /** The delimiters that a file may have, the default first. */
    public List<Character> listDelimiters() {
        if (delimiter != null || format.isTyped()) {
            return List.of(Objects.requireNonNullElse(delimiter, ','));
        }
        return Stream.concat(Stream.of(format == Format.TSV ? '\t' : ','), DELIMITERS.stream())
                .distinct()
                .toList();
    }

    /** A new set of the columns that any key but {@code optional} names. */
    public Set<String> listNamedColumns() {
        Set<String> names = new LinkedHashSet<>(columns.keySet());
        names.addAll(matchWords);
        names.addAll(commonValues);
        Stream.ofNullable(labelColumn).forEach(names::add);
        Stream.ofNullable(subject).forEach(names::add);
        return names;
    }

    /** A new set of the columns that every file must have. */
    public Set<String> listRequiredColumns() {
        Set<String> names = listNamedColumns();
        names.removeAll(optionalColumns);
        return names;
    }

    /** Whether {@code corrected} keeps values out of the dictionary that this adds. */
    public boolean labelsMoreThan(Policy corrected) {
        return Stream.concat(columns.keySet().stream(), corrected.columns.keySet().stream())
                        .anyMatch(name -> getColumnClass(name) == ColumnClass.COLUMN_CLASS_SENSITIVE
                                && corrected.getColumnClass(name) != ColumnClass.COLUMN_CLASS_SENSITIVE)
                || (defaultClass == ColumnClass.COLUMN_CLASS_SENSITIVE && corrected.defaultClass != defaultClass)
                || !commonValues.containsAll(corrected.commonValues)
                || !corrected.matchWords.containsAll(matchWords)
                || !nullMarkers.containsAll(corrected.nullMarkers)
                || !Objects.equals(labelColumn, corrected.labelColumn)
                || (subject != null && !subject.equals(corrected.subject));
    }

    /** Whether this withholds fields by a key other than the classes, which {@code other} lacks or narrows. */
    public boolean hasRuleMissingFrom(Policy other) {
        return !commonValues.containsAll(other.commonValues)
                || !other.matchWords.containsAll(matchWords)
                || !other.domains.keySet().containsAll(domains.keySet())
                || !Lists.transform(other.patterns, Pattern::pattern)
                        .containsAll(Lists.transform(patterns, Pattern::pattern))
                || (labelColumn != null && !labelColumn.equals(other.labelColumn))
                || (subject != null && !subject.equals(other.subject));
    }

    public String computeHash() {
        return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
    }
}
