package dev.cordon.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lanford.reports.Columns;

/**
 * The encounters as typed, zstd-compressed Parquet, written once and not timed. Column {@code cN} is the CSV's column
 * N, and {@code position} is the row's index in input order. Columns that no job reads are left out.
 */
final class ParquetTable {
    private ParquetTable() {}

    static Path getOrWrite(Path data, Path work) throws IOException, SQLException {
        Path file = Files.createDirectories(work).resolve("encounters.parquet");
        if (!Files.exists(file)) {
            String columns = IntStream.rangeClosed(0, Columns.NOTE)
                    .mapToObj(index -> "#" + (index + 1) + "::" + getType(index) + " AS c" + index)
                    .collect(Collectors.joining(", "));
            Path written = work.resolve("encounters.tmp");
            try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                    Statement statement = connection.createStatement()) {
                statement.execute("COPY (SELECT " + columns + ", row_number() OVER () AS position FROM read_csv("
                        + DuckDbPeer.quote(data.resolve("encounters") + "/*.csv")
                        + ", header = true, all_varchar = true)) TO " + DuckDbPeer.quote(written.toString())
                        + " (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE " + getRowGroupSize(data) + ")");
            }
            Files.move(written, file);
        }
        return file;
    }

    /** About 128 MB of CSV, Parquet's usual row group size. */
    private static long getRowGroupSize(Path data) throws IOException {
        try (var files = Files.list(data.resolve("encounters"));
                var lines = Files.lines(files.findFirst().orElseThrow())) {
            return (long) (128e6
                    / lines.skip(1)
                            .limit(100)
                            .mapToInt(String::length)
                            .average()
                            .orElse(1));
        }
    }

    static String getType(int index) {
        if (index == Columns.COPAY) {
            return "DOUBLE";
        }
        return index == Columns.AGE || (index >= Columns.LENGTH_OF_STAY && index <= Columns.PAID)
                ? "INTEGER"
                : "VARCHAR";
    }
}
