package dev.cordon.client.driver;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.job.OutputTable;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Compares the table of a job's {@code DBOutputFormat} with a table that its driver names. */
public final class OutputTables {
    /** A connection may report its URL without the options, of which only these select a database. */
    private static final Pattern DATABASE_PART = Pattern.compile("(?i)^[^;?]*|(?<=;)database(name)?=[^;]*");

    private OutputTables() {}

    /** The default instance if {@code name} is empty. */
    public static OutputTable createTable(String url, String name) {
        return name.isEmpty()
                ? OutputTable.getDefaultInstance()
                : OutputTable.newBuilder()
                        .setName(SqlChanges.normalizeText(name).strip())
                        .setDatabaseDigest(digestDatabase(url))
                        .build();
    }

    /** A URL may hold a password. */
    private static String digestDatabase(String url) {
        return Hashing.sha256()
                .hashUnencodedChars(DATABASE_PART
                        .matcher(url)
                        .results()
                        .map(MatchResult::group)
                        .collect(Collectors.joining(";")))
                .toString();
    }

    /** Whether {@code name}, in a normalized statement of {@code connection}, is {@code table}. */
    static boolean isSameTable(OutputTable table, Connection connection, String name) throws SQLException {
        return removeSchema(name).equals(removeSchema(table.getName()))
                && digestDatabase(String.valueOf(connection.getMetaData().getURL()))
                        .equals(table.getDatabaseDigest())
                && (name.equals(table.getName())
                        || addSchema(connection, name).equals(addSchema(connection, table.getName())));
    }

    /** Whether a foreign key refers to a table called {@code name}, so that a deletion may cascade. */
    static boolean isReferenced(Connection connection, String name) throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();
        String table = removeSchema(name);
        try (ResultSet keys = metadata.getExportedKeys(
                connection.getCatalog(),
                null,
                metadata.storesUpperCaseIdentifiers() ? table.toUpperCase(Locale.ROOT) : table)) {
            return keys.next();
        }
    }

    public static String removeSchema(String name) {
        return name.substring(name.lastIndexOf('.') + 1);
    }

    /** MySQL calls its schemas catalogs. */
    private static String addSchema(Connection connection, String name) throws SQLException {
        return name.contains(".")
                ? name
                : SqlChanges.normalizeText(
                        Objects.requireNonNullElse(connection.getSchema(), String.valueOf(connection.getCatalog()))
                                + "." + name);
    }
}
