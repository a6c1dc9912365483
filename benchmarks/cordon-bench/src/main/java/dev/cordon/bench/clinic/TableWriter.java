package dev.cordon.bench.clinic;

import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Writes one file of a table, and corrupts a share of its rows. */
final class TableWriter implements Closeable {
    static final String LABEL_COLUMN = "_labels";

    private static final double MALFORMED_SHARE = 0.002;
    private static final double LABELED_SHARE = 0.015;
    private static final List<String> LABELS = List.of("provider_id", "department;provider_id", "comment", "*");

    private final ClinicTable table;
    private final List<String> columns;
    private final Writer writer;
    private final SplittableRandom random;
    private final String terminator;
    private final boolean hasLabels;
    private final StringBuilder line = new StringBuilder();

    TableWriter(ClinicTable table, Path dataDirectory, String nameSuffix, SplittableRandom random) throws IOException {
        this(table, dataDirectory, nameSuffix, random, false);
    }

    /** @param hasLabels whether each row of the encounters ends with a {@link #LABEL_COLUMN} */
    TableWriter(ClinicTable table, Path dataDirectory, String nameSuffix, SplittableRandom random, boolean hasLabels)
            throws IOException {
        this.table = table;
        this.hasLabels = hasLabels;
        this.random = random;
        columns = table.listColumns();
        terminator = table == ClinicTable.CLAIMS ? "\r\n" : "\n";
        writer = Files.newBufferedWriter(Files.createDirectories(dataDirectory.resolve(table.getName()))
                .resolve(table.getName() + nameSuffix + (isJson() ? ".jsonl" : ".csv")));
        if (!isJson()) {
            writer.write(String.join(",", columns) + (hasLabels ? "," + LABEL_COLUMN : "") + terminator);
        }
    }

    /** In JSON, an empty string omits its member. In CSV, null is an empty field. */
    void writeRow(@Nullable Object... values) throws IOException {
        line.setLength(0);
        for (int index = 0; index < columns.size(); index++) {
            Object value = values[index];
            if (!isJson()) {
                appendCsvField(index, value == null ? "" : value.toString());
            } else if (!"".equals(value)) {
                line.append(index == 0 ? "{\"" : ",\"")
                        .append(columns.get(index))
                        .append("\":");
                line.append(value instanceof String text ? '"' + text.replace("\"", "\\\"") + '"' : value);
            }
        }
        if (hasLabels) {
            line.append(',')
                    .append(random.nextDouble() < LABELED_SHARE ? LABELS.get(random.nextInt(LABELS.size())) : "");
        }
        line.append(isJson() ? "}" : "");
        if (table.hasPatients() && random.nextDouble() < MALFORMED_SHARE) {
            int offset = random.nextInt(1, line.length());
            switch (random.nextInt(3)) {
                case 0 -> line.setLength(offset);
                case 1 -> line.insert(offset, ',');
                default -> line.insert(offset, '"');
            }
        }
        writer.append(line).append(terminator);
    }

    private void appendCsvField(int index, String field) {
        line.append(index == 0 ? "" : ",");
        if (field.indexOf(',') >= 0 || field.indexOf('"') >= 0) {
            line.append('"').append(field.replace("\"", "\"\"")).append('"');
        } else {
            line.append(field);
        }
    }

    private boolean isJson() {
        return table == ClinicTable.MEDICATIONS;
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
