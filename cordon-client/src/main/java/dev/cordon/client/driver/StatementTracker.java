package dev.cordon.client.driver;

import com.google.common.collect.MapMaker;
import dev.cordon.jvm.SqlStatements;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows {@link ReloadGuard} the statements that a resumed driver executes, and their row counts. Thread-safe. */
final class StatementTracker {
    private static final String TRANSACTION_SUFFIX = "(\\s+(work|tran|transaction))?";
    private static final Pattern BEGIN = Pattern.compile("begin" + TRANSACTION_SUFFIX + "|start\\s+transaction");
    private static final Pattern COMMIT = Pattern.compile("commit" + TRANSACTION_SUFFIX);
    private static final Pattern ROLLBACK = Pattern.compile("(rollback|abort)" + TRANSACTION_SUFFIX);
    private static final Pattern SAVEPOINT = Pattern.compile("(?:savepoint|(?:release|rollback" + TRANSACTION_SUFFIX
            + "\\s+to)(?:\\s+savepoint)?)\\s+(?<name>[\\w$#]+)");

    private static final Pattern TABLE_SOURCE = Pattern.compile("\\bfrom\\s+(?!dual\\b)[\\w$#.]++(?!\\s*\\()");
    /** Built-in functions for locks, sequences and settings, which delete no row. */
    private static final Pattern SESSION_FUNCTION = Pattern.compile(
            "\\b(pg_[\\w.]+|(next|curr|last|set)val|(get|release)_lock|last_insert_(row)?id|scope_identity|set_config"
                    + "|current_\\w+|sys_context|\\w*uuid|newid|curdate|sysdate|user)\\s*\\(");

    private final ReloadGuard guard;
    private final Map<Object, String> textsByStatement =
            new MapMaker().weakKeys().makeMap();
    private final Map<Object, List<String>> batchesByStatement =
            new MapMaker().weakKeys().makeMap();
    /** A pool's wrapper executes the same statement again, so only the innermost call is counted. */
    private final ThreadLocal<@Nullable Execution> currentExecution = new ThreadLocal<>();

    private record Execution(
            Statement receiver, List<String> texts, List<List<ReloadGuard.Deletion>> deletionsByText) {}

    StatementTracker(ReloadGuard guard) {
        this.guard = guard;
    }

    /** {@code statement} is an element of {@link SqlChanges#splitStatements}. */
    static boolean isTransactionControl(String statement) {
        return Stream.of(BEGIN, COMMIT, ROLLBACK, SAVEPOINT)
                .anyMatch(pattern -> pattern.matcher(statement).matches());
    }

    /** Whether the query {@code statement} reads no table and calls a stored function, as a CALL would. */
    private static boolean isFunctionCall(String statement) {
        return statement.startsWith("select")
                && !TABLE_SOURCE.matcher(statement).find()
                && SqlStatements.mayWrite(SESSION_FUNCTION.matcher(statement).replaceAll(" ("));
    }

    /** Precedes the JDBC call {@code methodName}. {@code text} is null if it has no such argument. */
    void recordCall(String methodName, @Nullable Object receiver, @Nullable String text) throws SQLException {
        if (receiver instanceof Connection connection && methodName.matches("commit|rollback")) {
            guard.recordTransactionEnd(connection, methodName.equals("commit"));
        } else if (receiver instanceof Statement statement) {
            List<String> texts = Stream.ofNullable(text != null ? text : textsByStatement.get(statement))
                    .toList();
            switch (methodName) {
                case "addBatch" ->
                    batchesByStatement
                            .computeIfAbsent(statement, _ -> new ArrayList<>())
                            .addAll(texts);
                case "clearBatch" -> batchesByStatement.remove(statement);
                case "executeBatch", "executeLargeBatch" ->
                    checkExecution(
                            statement, Objects.requireNonNullElse(batchesByStatement.remove(statement), List.of()));
                default -> checkExecution(statement, texts);
            }
        }
    }

    private void checkExecution(Statement receiver, List<String> texts) throws SQLException {
        List<List<ReloadGuard.Deletion>> deletionsByText = new ArrayList<>();
        boolean followsDeletion = false;
        for (String text : texts) {
            List<ReloadGuard.Deletion> deletions = new ArrayList<>();
            for (String statement : SqlChanges.splitStatements(text)) {
                Matcher savepoint = SAVEPOINT.matcher(statement);
                if (savepoint.matches() && !followsDeletion) {
                    if (statement.startsWith("savepoint")) {
                        guard.recordSavepoint(receiver.getConnection(), savepoint.group("name"));
                    } else if (statement.startsWith("rollback")) {
                        guard.recordPartialRollback(receiver.getConnection(), savepoint.group("name"));
                    }
                } else if (BEGIN.matcher(statement).matches() && !followsDeletion) {
                    guard.recordTransactionStart(receiver.getConnection());
                } else if (COMMIT.matcher(statement).matches()) {
                    guard.recordTransactionEnd(receiver.getConnection(), true);
                } else if (ROLLBACK.matcher(statement).matches()) {
                    if (followsDeletion) {
                        // The deletion is recorded only after this call, so it would count as committed.
                        guard.checkStatement(receiver.getConnection(), statement, false);
                    } else {
                        guard.recordTransactionEnd(receiver.getConnection(), false);
                    }
                } else if (SqlStatements.isQuery(statement)
                        ? isFunctionCall(statement)
                        : !SqlChanges.isAddition(statement)) {
                    followsDeletion |= deletions.addAll(
                            guard.checkStatement(receiver.getConnection(), statement, followsDeletion));
                }
            }
            deletionsByText.add(deletions);
        }
        if (followsDeletion) {
            currentExecution.set(new Execution(receiver, texts, deletionsByText));
        } else if (currentExecution.get() instanceof Execution failed && failed.receiver.equals(receiver)) {
            currentExecution.remove();
        }
    }

    /** Follows a call of {@code receiver} that has prepared {@code text}, or has executed statements. */
    void recordResult(Object result, Object receiver, @Nullable String text) throws SQLException {
        if (result instanceof Statement prepared && receiver instanceof Connection && text != null) {
            textsByStatement.put(prepared, text);
        } else if (result instanceof Savepoint && receiver instanceof Connection connection) {
            guard.recordSavepoint(connection, result);
        } else if (currentExecution.get() instanceof Execution execution && execution.receiver.equals(receiver)) {
            currentExecution.remove();
            long[] rowCounts = switch (result) {
                case Number rowCount -> new long[] {rowCount.longValue()};
                case int[] counts -> Arrays.stream(counts).asLongStream().toArray();
                case long[] counts -> counts;
                case Boolean hasResultSet when !hasResultSet -> new long[] {execution.receiver.getUpdateCount()};
                default -> new long[0];
            };
            for (int index = 0; index < execution.texts.size(); index++) {
                boolean isCounted = rowCounts.length == execution.texts.size()
                        && SqlChanges.splitStatements(execution.texts.get(index))
                                        .size()
                                == 1;
                for (ReloadGuard.Deletion deletion : execution.deletionsByText.get(index)) {
                    guard.recordDeletion(deletion, isCounted ? rowCounts[index] : Statement.SUCCESS_NO_INFO);
                }
            }
        }
    }
}
