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
    private static final double MALFORMED_SHARE = 0.002;

    private final ClinicTable table;
    private final List<String> columns;
    private final Writer writer;
    private final SplittableRandom random;
    private final String terminator;
    private final StringBuilder line = new StringBuilder();

    TableWriter(ClinicTable table, Path dataDirectory, String nameSuffix, SplittableRandom random) throws IOException {
        this.table = table;
        this.random = random;
        columns = table.listColumns();
        terminator = table == ClinicTable.CLAIMS ? "\r\n" : "\n";
        writer = Files.newBufferedWriter(Files.createDirectories(dataDirectory.resolve(table.getName()))
                .resolve(table.getName() + nameSuffix + (isJson() ? ".jsonl" : ".csv")));
        if (!isJson()) {
            writer.write(String.join(",", columns) + terminator);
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
