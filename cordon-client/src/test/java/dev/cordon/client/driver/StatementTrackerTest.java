package dev.cordon.client.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.reflect.Reflection;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.job.OutputTable;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resumed driver executes SQL on a connection that always reports autocommit. A vertical bar separates JDBC calls. */
class StatementTrackerTest {
    private static final String URL = "jdbc:test:reports";
    private static final OutputTable TABLE = OutputTables.createTable(URL, "visits");

    private final ReloadGuard guard = new ReloadGuard(new SucceededLoadHistory());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "begin | delete from visits | commit",
                "start transaction | delete from visits | commit work",
                "begin; delete from visits; commit",
                "delete from rejects | delete from visits",
                "begin; delete from rejects; delete from visits; commit",
                "begin | delete from visits | savepoint a | rollback to a | commit",
                "begin | savepoint a | delete from visits | release savepoint a | commit",
                "begin | rollback | delete from visits",
                "drop index if exists visits_ward | truncate table visits",
                "merge into load_status key (name) values ('visits') | truncate table visits"
            })
    void committedDeletionRepeatsTheJob(String calls) throws SQLException {
        executeCalls(calls);

        assertThat(guard.requiresRepetition(TABLE)).isTrue();
        guard.recordRepetition(TABLE);
        assertThat(guard.findFailure()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "begin | delete from visits | rollback",
                "begin | savepoint a | delete from visits | rollback to savepoint a | commit",
                "begin | delete from rejects | rollback",
                "begin; delete from visits | rollback work"
            })
    void rolledBackDeletionDoesNotRepeatTheJob(String calls) throws SQLException {
        executeCalls(calls);

        assertThat(guard.requiresRepetition(TABLE)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"begin; delete from visits; rollback", "begin clear_visits(); end", "delete from wards"})
    void callWithAnUnknownEffectIsRefused(String calls) {
        assertThatThrownBy(() -> executeCalls(calls)).hasMessageContaining("SQL was not run");
        assertThat(guard.requiresRepetition(TABLE)).isFalse();
    }

    @Test
    void deletionFromOnlyAnotherTableRepeatsTheJobAndFailsTheDriver() throws SQLException {
        executeCalls("delete from rejects");

        assertThat(guard.requiresRepetition(TABLE)).isTrue();
        guard.recordRepetition(
                new SucceededLoadHistory().listWriters().getFirst().getOutputTable());
        assertThat(guard.findFailure().orElseThrow()).hasMessageContaining("check for repeated rows");
    }

    private void executeCalls(String calls) throws SQLException {
        ResultSet foreignKeys = createStub(ResultSet.class, Map.of("next", false));
        DatabaseMetaData metadata = createStub(
                DatabaseMetaData.class,
                Map.of("getURL", URL, "storesUpperCaseIdentifiers", false, "getExportedKeys", foreignKeys));
        Connection connection = createStub(Connection.class, Map.of("getAutoCommit", true, "getMetaData", metadata));
        Statement statement = createStub(Statement.class, Map.of("getConnection", connection));
        StatementTracker tracker = new StatementTracker(guard);
        for (String text : Splitter.on('|').split(calls)) {
            tracker.recordCall("executeUpdate", statement, text);
            tracker.recordResult(1, statement, text);
        }
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethodName) {
        return Reflection.newProxy(type, (proxy, method, arguments) -> switch (method.getName()) {
            case "equals" -> arguments != null && type.isInstance(arguments[0]);
            case "hashCode" -> type.hashCode();
            default -> resultsByMethodName.get(method.getName());
        });
    }

    static class SucceededLoadHistory implements ReloadGuard.History {
        @Override
        public List<JobReport> listWriters() {
            SqlChanges earlierCall = new SqlChanges();
            List.of("delete from rejects", "delete from visits", "delete from wards")
                    .forEach(earlierCall::recordStatement);
            return List.of(JobReport.newBuilder()
                    .setId(1)
                    .setState(JobState.JOB_STATE_SUCCEEDED)
                    .setOutputTable(earlierCall.addPrecedingDeletions(TABLE))
                    .build());
        }

        @Override
        public Map<Long, Boolean> listRemovals() {
            return Map.of();
        }

        @Override
        public void recordRemoval(long jobId) {}

        @Override
        public boolean recordDrain(String name) {
            return name.equals(TABLE.getName());
        }

        @Override
        public Set<String> listDrainedTables() {
            return Set.of();
        }

        @Override
        public void checkInput() {}

        @Override
        public List<JobReport> listDownstreamWriters() {
            return List.of();
        }

        @Override
        public void checkDownstreamInput(JobReport job) {}

        @Override
        public boolean isFilledTable(String name) {
            return false;
        }

        @Override
        public boolean mayHaveLostCall() {
            return false;
        }
    }
}
