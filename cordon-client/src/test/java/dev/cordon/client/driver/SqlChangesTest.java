package dev.cordon.client.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cordon.protocol.job.JobReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SqlChangesTest {
    enum Effect {
        UNCHANGED,
        REMOVED,
        UNKNOWN
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            visits        | UNCHANGED | update job_log set phase = 'a; delete from visits' where name = 'load_visits'
            visits        | UNCHANGED | update visits_log set total = (select count(*) from visits)
            visits        | UNCHANGED | create table if not exists x (a int); create index if not exists x_a on x (a)
            visits        | UNCHANGED | select 1 -- ; truncate visits
            ~~            | UNCHANGED | insert into job_log values ('started')
            visits        | UNCHANGED | begin; insert into job_log values (1); commit
            visits        | UNCHANGED | drop index if exists visits_ward
            visits        | UNCHANGED | merge into load_status key (name) values ('visits')
            visits        | UNKNOWN   | drop index visits_ward on visits truncate table visits
            visits        | UNKNOWN   | merge into reports.visits key (ward) values ('ICU')
            visits        | UNKNOWN   | merge into wards using closed on wards.id = closed.id when matched then delete
            visits        | REMOVED   | DELETE FROM "Visits";
            visits        | REMOVED   | set search_path = reports; truncate table wards, visits restart identity
            public.visits | REMOVED   | drop table if exists public.visits cascade; create table public.visits (a int)
            claims        | UNKNOWN   | delete from claims_rejects
            visits        | UNKNOWN   | delete from visits where day < ?
            visits        | UNKNOWN   | truncate staging.visits
            visits        | UNKNOWN   | truncate table visits partition (day = 1)
            visits        | UNKNOWN   | update reports.visits set total = 0
            visits        | UNKNOWN   | update v set total = 0 from visits v
            visits        | UNKNOWN   | call prepare_load()
            ~~            | UNKNOWN   | update job_log set phase = 'RUNNING'
            ~~            | UNKNOWN   | truncate staging
            """)
    void onlyADeletionOfAllRowsNamesTheTableThatItEmpties(String table, Effect expected, String text) {
        ExternalAccesses accesses =
                new ExternalAccesses(() -> {}, new ReloadGuard(new StatementTrackerTest.SucceededLoadHistory()), true);
        List<String> statements = SqlChanges.splitStatements(text);

        accesses.recordSql(text);

        assertThat(accesses.getSqlChanges().mayHaveChanged(table)).isEqualTo(expected != Effect.UNCHANGED);
        assertThat(statements.stream()
                        .flatMap(statement -> SqlDeletion.parseStatement(statement).stream())
                        .anyMatch(deletion ->
                                deletion.isComplete() && deletion.tables().contains(table)))
                .isEqualTo(expected == Effect.REMOVED);
    }

    @ParameterizedTest
    @CsvSource({
        "insert into published select * from public.visits; truncate visits, true",
        "call publish(); delete from visits where day = ?, true",
        "alter table visits rename to published, true",
        "with moved as (delete from visits returning *) insert into published select * from moved, true",
        "alter table visits rename column ward to unit, false",
        "delete from visits where amount = 0, false",
        "insert into totals select count(*) from visits; delete from visits where day < ?, false",
        "truncate visits; insert into published select * from visits; truncate visits, false"
    })
    void tableIsDrainedByARenameOrByADeletionAfterACopy(String text, boolean expected) {
        ReloadGuard guard = new ReloadGuard(new StatementTrackerTest.SucceededLoadHistory());

        new ExternalAccesses(() -> {}, guard, false).recordSql(text);

        assertThat(guard.hasDrainedOwnTable()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "day = ?, true",
        "day >= ? and day < ?, true",
        "day in (?), true",
        "day like ?, true",
        "day < ?, false",
        "day <= ?, false",
        "day <> ?, false"
    })
    void retentionRuleIsNoDeletionOfAJobsRows(String condition, boolean expected) {
        assertThat(SqlDeletion.parseStatement("delete from visits where " + condition))
                .isEqualTo(expected ? Optional.of(new SqlDeletion(List.of("visits"), false)) : Optional.empty());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "insert into visits values (?)",
                "create table if not exists visits (a int); insert into visits values (1)",
                "update totals set total = total + 1",
                "delete from rejects",
                "call publish()"
            })
    void changeOfRowsIsRefusedAfterARestore(String text) {
        ExternalAccesses accesses = createAccessesAfterRestore();

        assertThatThrownBy(() -> accesses.recordSql(text)).hasMessageContaining("SQL was not run");
        assertThat(accesses.getSqlChanges().mayHaveChanged("")).isFalse();
        assertThat(accesses.getReloadGuard().findFailure().orElseThrow()).hasMessageContaining("restored");
    }

    @Test
    void commandIsRefusedAfterARestore() {
        ExternalAccesses accesses = createAccessesAfterRestore();

        assertThatThrownBy(accesses::recordCommand).hasMessageContaining("subprocess or request was not run");
        assertThat(accesses.getSqlChanges().mayHaveDeleted()).isFalse();
        assertThat(accesses.getReloadGuard().findFailure().orElseThrow()).hasMessageContaining("restored");
    }

    @Test
    void appendIsRefusedAfterARestoreUnlessTheFileWasEmpty(@TempDir Path directory) throws IOException {
        Path ledger = directory.resolve("ledger");
        ExternalAccesses firstCall = createAccessesAfterRestore();
        firstCall.recordAppend(ledger.toString());
        Files.writeString(ledger, "total");
        firstCall.recordAppend(ledger.toString());
        ExternalAccesses secondCall = createAccessesAfterRestore();

        assertThatThrownBy(() -> secondCall.recordAppend(ledger.toString()))
                .hasMessageContaining("append to " + ledger + " was not run");
        assertThat(firstCall.getReloadGuard().findFailure()).isEmpty();
        assertThat(secondCall.getReloadGuard().findFailure()).isPresent();
    }

    @Test
    void queriesAndTableCreationArePermittedAfterARestore() {
        ExternalAccesses accesses = createAccessesAfterRestore();

        accesses.recordSql("begin; create table if not exists visits (a int); select a from visits; commit");

        assertThat(accesses.getReloadGuard().findFailure()).isEmpty();
    }

    private static ExternalAccesses createAccessesAfterRestore() {
        ReloadGuard.History history = new StatementTrackerTest.SucceededLoadHistory() {
            @Override
            public List<JobReport> listWriters() {
                return List.of();
            }

            @Override
            public boolean mayHaveLostCall() {
                return true;
            }
        };
        return new ExternalAccesses(() -> {}, new ReloadGuard(history), true);
    }
}
