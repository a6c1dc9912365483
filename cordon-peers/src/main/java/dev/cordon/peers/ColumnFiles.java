package dev.cordon.peers;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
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
 * Each short column as one uncompressed file of 32-bit codes, with one dictionary for the whole table. The files are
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
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(directory.resolve(index + ".codes")));
        int[] codes = new int[bytes.remaining() / Integer.BYTES];
        bytes.asIntBuffer().get(codes);
        return new Column(codes, Files.readAllLines(directory.resolve(index + ".entries")));
    }

    /** Reads an integer column, whose codes are its values. */
    int[] readIntegers(int index) throws IOException {
        return readColumn(index).codes();
    }

    private static void writeColumn(ResultSet rows, Path directory, int index) throws IOException, SQLException {
        boolean isInteger = ParquetTable.getType(index).equals("INTEGER");
        Map<String, Integer> codes = new LinkedHashMap<>();
        try (DataOutputStream output = new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(directory.resolve(index + ".codes"))))) {
            while (rows.next()) {
                output.writeInt(
                        isInteger
                                ? rows.getInt(1)
                                : codes.computeIfAbsent(String.valueOf(rows.getString(1)), _ -> codes.size()));
            }
        }
        Files.write(directory.resolve(index + ".entries"), codes.keySet());
    }
}
