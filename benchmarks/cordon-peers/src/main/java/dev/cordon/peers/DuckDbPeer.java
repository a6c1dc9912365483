package dev.cordon.peers;

import static org.lanford.reports.Columns.ACCOUNT_ID;
import static org.lanford.reports.Columns.DIAGNOSIS_CODE;
import static org.lanford.reports.Columns.ENCOUNTER_TYPE;
import static org.lanford.reports.Columns.NOTE;
import static org.lanford.reports.Columns.PATIENT_ID;
import static org.lanford.reports.Columns.PAYER;
import static org.lanford.reports.Columns.SERVICE_DATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The jobs that one grouping in SQL expresses, on DuckDB over Parquet. */
final class DuckDbPeer implements Peer {
    private final Connection connection;
    private final String table;

    DuckDbPeer(Path data, Path work, int threadCount) throws IOException, SQLException {
        table = quote(ParquetTable.getOrWrite(data, work).toString());
        connection = DriverManager.getConnection("jdbc:duckdb:");
        execute("SET threads = " + threadCount);
    }

    static String quote(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    @Override
    public boolean runJob(JobRequest request) throws IOException, SQLException {
        String query = findQuery(request.getSimpleClassName(), request.getParameters());
        if (query != null) {
            execute("COPY (" + query + ") TO "
                    + quote(Files.createDirectories(request.output())
                            .resolve("part")
                            .toString())
                    + " (DELIMITER '\t', HEADER false, QUOTE '')");
        }
        return query != null;
    }

    private @Nullable String findQuery(String simpleClassName, List<String> parameters) {
        String first = "c" + parameters.getFirst();
        String last = "c" + parameters.getLast();
        String lastText = quote(parameters.getLast());
        String matchCount = "len(regexp_extract_all(c" + NOTE + ", " + lastText + "))";
        return switch (simpleClassName) {
            case "TotalByCategory", "InMapperTotal" -> group(first, "sum(" + last + ")", "");
            case "MinimumByCategory" -> group(first, "min(" + last + ")", "");
            case "MaximumByCategory" -> group(first, "max(" + last + ")", "");
            case "DistinctByCategory" -> group(first, "count(DISTINCT " + last + ")", "");
            case "PayerMix" -> group(first + " || '|' || c" + PAYER, "sum(" + last + ")", "");
            case "MonthlyVolume" -> group(first + ", c" + SERVICE_DATE + "[1:7]", "count(*)", "");
            case "AccountTotal" ->
                group("c" + ACCOUNT_ID, "sum(" + first + ")", "WHERE c" + SERVICE_DATE + " >= " + lastText);
            case "AccountMaximum" -> group("c" + ACCOUNT_ID, "max(" + first + ")", "");
            case "AccountSummary" -> group("c" + ACCOUNT_ID, "count(*), sum(" + first + "), max(" + first + ")", "");
            case "PatientTotal" -> group("c" + PATIENT_ID, "sum(" + first + ")", "");
            case "PatientVisits" ->
                group("c" + PATIENT_ID, "count(*)", "WHERE " + first + " >= " + Integer.parseInt(parameters.getLast()));
            case "DiagnosisTotal" -> group("c" + DIAGNOSIS_CODE, "sum(" + first + ")", "");
            case "DiagnosisCount" ->
                group("c" + DIAGNOSIS_CODE, "count(*)", "WHERE c" + ENCOUNTER_TYPE + " = " + lastText);
            case "DiagnosisMentions" -> group("c" + DIAGNOSIS_CODE, "sum(" + matchCount + ")", "");
            case "PatternMentions" -> group(first, "sum(" + matchCount + ") AS total", "") + " HAVING total > 0";
            case "PatientMentions" ->
                group("c" + PATIENT_ID, "sum(" + matchCount + ") AS total", "") + " HAVING total > 0";
            default -> null;
        };
    }

    private String group(String keys, String aggregates, String filter) {
        return "SELECT " + keys + ", " + aggregates + " FROM " + table + " " + filter + " GROUP BY ALL";
    }

    private void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
