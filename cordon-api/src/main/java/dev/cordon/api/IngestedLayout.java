package dev.cordon.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.jspecify.annotations.Nullable;

/**
 * How ingest parsed a file. It gives {@link RowInputFormat} the settings that the job leaves unset. It is public for
 * the client, not for jobs.
 *
 * @param columnNames those of a file without a header, and otherwise empty
 */
public record IngestedLayout(RowLayout layout, Conversion conversion, List<String> columnNames) {
    private static final String SETTING = "cordon.row.ingested";
    private static final int FIRST_NAME_INDEX = 5;
    private static final ObjectMapper JSON = new ObjectMapper();

    /** How the bytes that are parsed derive from the file's. */
    public enum Conversion {
        NONE,
        DECOMPRESSED,
        /** To UTF-8, so the job's encoding does not apply. */
        TRANSCODED,
        /** To CSV, so no layout setting of the job applies. */
        PARQUET
    }

    /** Records this for {@code file} alone, or with null for every file that has no layout of its own. */
    public void writeTo(Configuration configuration, @Nullable Path file) {
        ArrayNode values = JSON.createArrayNode()
                .add(layout.format().name())
                .add((int) layout.delimiter())
                .add(layout.encoding().name())
                .add(layout.titleRowCount())
                .add(conversion.name());
        columnNames.forEach(values::add);
        // Hadoop would expand ${name} in a column name.
        configuration.set(RowLayout.qualify(SETTING, file), values.toString().replace("$", "\\u0024"));
    }

    /** Empty when {@code file} was not ingested as a table. */
    static String getSetting(Configuration configuration, Path file) {
        return RowLayout.getSetting(configuration, SETTING, file, "");
    }

    static Optional<IngestedLayout> readFrom(Configuration configuration, Path file) {
        String setting = getSetting(configuration, file);
        if (setting.isEmpty()) {
            return Optional.empty();
        }
        try {
            JsonNode values = JSON.readTree(setting);
            return Optional.of(new IngestedLayout(
                    new RowLayout(
                            RowLayout.Format.valueOf(values.get(0).asText()),
                            (char) values.get(1).asInt(),
                            Charset.forName(values.get(2).asText()),
                            values.get(3).asInt()),
                    Conversion.valueOf(values.get(4).asText()),
                    values.valueStream()
                            .skip(FIRST_NAME_INDEX)
                            .map(JsonNode::asText)
                            .toList()));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(SETTING + " is reserved for Cordon; leave it unset", e);
        }
    }
}
