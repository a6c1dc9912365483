package dev.cordon.client.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlChangesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            visits        | UNCHANGED | update job_log set phase = 'a; delete from visits' where name = 'load_visits'
            visits        | UNCHANGED | update visits_log set total = (select count(*) from visits)
            visits        | UNCHANGED | create table if not exists x (a int); create index if not exists x_a on x (a)
            visits        | UNCHANGED | select 1 -- ; truncate visits
            ~~            | UNCHANGED | insert into job_log values ('started')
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
    void onlyAStatementThatEmptiesTheTableHasRemovedItsRows(String table, SqlChanges.Effect expected, String text) {
        ExternalAccesses accesses = new ExternalAccesses(() -> {}, true);

        accesses.recordSql(text);

        assertThat(accesses.getSqlChanges().getEffect(table)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"day = ?, 3", "day >= ? and day < ?, 3", "day in (?), 3", "day < ?, 0", "day <= ?, 0", "day <> ?, 0"})
    void rowsOfARetentionRuleAreNotCounted(String condition, long expectedCount) {
        SqlChanges changes = new SqlChanges();

        changes.recordRowCount("DELETE FROM visits WHERE " + condition, 3);

        assertThat(changes.getDeletedRowCount("visits")).isEqualTo(expectedCount);
    }
}
