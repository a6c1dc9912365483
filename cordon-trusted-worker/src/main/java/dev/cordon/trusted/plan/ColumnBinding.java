package dev.cordon.trusted.plan;

import dev.cordon.protocol.files.Table;
import dev.cordon.runtime.map.MemberSettings;
import dev.cordon.trusted.plan.record.RecordInputs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells mappers the indexes of the columns that they read by name, since a sanitized block holds no names.
 *
 * @param rowTables those that {@code RowInputFormat} reads
 * @param jsonTables those of all the job's mappers of JSON Lines, which share the settings that name members
 * @param records those of all the job's mappers of typed input formats
 */
record ColumnBinding(List<Table> rowTables, List<Table> jsonTables, RecordInputs records) {
    Set<String> listNames() {
        return Stream.concat(
                        records.listNames().stream(),
                        Stream.concat(rowTables.stream(), jsonTables.stream())
                                .flatMap(table -> RowInputs.listNames(table).stream()))
                .collect(Collectors.toSet());
    }

    /** Code that binds JSON to a class holds each name in camel case too. */
    boolean isName(String text) {
        return !text.isEmpty()
                && listNames().stream().anyMatch(name -> name.replace("_", "").equalsIgnoreCase(text.replace("_", "")));
    }

    /** The result names a column only by a part of {@code sentTexts}, or by its entry in {@code aliases}. */
    Map<String, String> createSettings(Set<String> sentTexts, Map<String, String> aliases) {
        Map<String, String> settings = records.createSanitizedSettings(sentTexts, aliases);
        settings.putAll(
                rowTables.isEmpty()
                        ? MemberSettings.createSettings(sentTexts, aliases, jsonTables)
                        : RowInputs.bindColumns(sentTexts, aliases, rowTables));
        return settings;
    }
}
