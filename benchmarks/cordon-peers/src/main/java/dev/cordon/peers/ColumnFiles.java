package dev.cordon.peers;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.lanford.reports.Columns;

/**
 * Each short column as uncompressed 32-bit integers, and as codes of one dictionary for the whole table. The files are
 * written once and not timed; a job reads them anew.
 */
final class ColumnFiles {
    private final Path directory;

    /** Row {@code i} holds the field {@code entries.get(codes[i])}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Column(int[] codes, List<String> entries) {}

    ColumnFiles(Path data, Path work) throws IOException, SQLException {
        directory = work.resolve("columns");
        if (!Files.exists(directory)) {
            String table = DuckDbPeer.quote(ParquetTable.getOrWrite(data, work).toString());
            Path written = Files.createDirectories(work.resolve("columns.tmp"));
            try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                    Statement statement = connection.createStatement()) {
                for (int index = 0; index < Columns.NOTE; index++) {
                    try (ResultSet rows = statement.executeQuery("SELECT c" + index + " FROM " + table)) {
                        writeColumn(rows, written, index);
                    }
                }
            }
            Files.move(written, directory);
        }
    }

    Column readColumn(int index) throws IOException {
        return new Column(readFile(index + ".codes"), Files.readAllLines(directory.resolve(index + ".entries")));
    }

    int[] readIntegers(int index) throws IOException {
        return readFile(index + ".integers");
    }

    private int[] readFile(String name) throws IOException {
        IntBuffer buffer =
                ByteBuffer.wrap(Files.readAllBytes(directory.resolve(name))).asIntBuffer();
        int[] values = new int[buffer.remaining()];
        buffer.get(values);
        return values;
    }

    private static void writeColumn(ResultSet rows, Path directory, int index) throws IOException, SQLException {
        boolean isInteger = ParquetTable.getType(index).equals("INTEGER");
        Map<String, Integer> codesByField = new LinkedHashMap<>();
        try (DataOutputStream codes = createFile(directory.resolve(index + ".codes"));
                DataOutputStream integers = createFile(directory.resolve(index + ".integers"))) {
            while (rows.next()) {
                codes.writeInt(
                        codesByField.computeIfAbsent(String.valueOf(rows.getString(1)), _ -> codesByField.size()));
                if (isInteger) {
                    integers.writeInt(rows.getInt(1));
                }
            }
        }
        Files.write(directory.resolve(index + ".entries"), codesByField.keySet());
    }

    private static DataOutputStream createFile(Path file) throws IOException {
        return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)));
    }
}
