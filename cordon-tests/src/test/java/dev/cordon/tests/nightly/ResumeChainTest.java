package dev.cordon.tests.nightly;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.tests.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Resumes chains of drivers that have all succeeded, and that share files or tables. */
class ResumeChainTest extends ResumeFixture {
    private static final String CREATE_TABLES =
            "create table if not exists staging (amount int), create table if not exists visits (amount int), ";
    private static final String APPEND = "insert into visits select * from staging";
    private static final String PUBLISH = "delete from visits, " + APPEND;

    /** {@code steps} has a bar between two drivers. {@code expectedError} is empty if the resume must succeed. */
    private record Chain(String name, String steps, String expectedError) {
        String describeDrivers(Class<?> driverClass, String firstArgument) {
            StringBuilder entries = new StringBuilder();
            String[] drivers = steps.split("\\|", -1);
            for (int index = 0; index < drivers.length; index++) {
                entries.append("- {name: %s, jar: jobs.jar, class: %s, args: ['%s', %s], after: [%s]}\n"
                        .formatted(
                                name + index,
                                driverClass.getName(),
                                firstArgument,
                                drivers[index],
                                index == 0 ? "" : name + (index - 1)));
            }
            return entries.toString();
        }

        void checkErrors(SoftAssertions assertions, CommandResult resume) {
            List<String> errors = resume.errors()
                    .lines()
                    .filter(line -> line.matches("cordon: " + name + "\\d: .*"))
                    .toList();
            if (expectedError.isEmpty()) {
                assertions.assertThat(errors).as(name).isEmpty();
            } else {
                assertions.assertThat(errors).as(name).anyMatch(line -> line.contains(expectedError));
            }
        }
    }

    @Test
    void resumeKeepsEachFileThatCannotBeComputedAgain() throws IOException {
        String prepare = "subprocess, delete work, mkdir work";
        List<Chain> chains = List.of(
                new Chain("collected", prepare + ", move-files inbox work | job work out", "would delete that file"),
                new Chain("moved", prepare + " | move-files inbox work | job work out", "would delete that file"),
                new Chain("uploaded", prepare + " | upload work | job work out", "would delete its file"),
                new Chain("computed", prepare + " | job inbox work/out, delete inbox", "would delete its file"),
                new Chain("regenerated", prepare + ", copy inbox work/in | job work/in work/out, delete work/in", ""),
                new Chain("copied", prepare + " | copy-local work | job work out", ""),
                new Chain("added", "job-with-uploads inbox out", ""),
                new Chain("recalled", "subprocess, job-with-uploads inbox out", "would not read the input"),
                new Chain("cleaned", "delete work, copy-local work, job work out | delete-local", "restore that input"),
                new Chain("truncated", "copy-local work, job work out, truncate-local", ""));
        for (Chain chain : chains) {
            for (String name : List.of("inbox", "local")) {
                Files.writeString(
                        Files.createDirectories(directory.resolve("files", chain.name, name))
                                .resolve("rows"),
                        name);
            }
        }
        cordon.run("fs", "-put", "files", "/files").assertSuccess();
        Path manifest = writeManifest(chains.stream()
                .map(chain -> chain.describeDrivers(FileSteps.class, "/files/" + chain.name))
                .toArray(String[]::new));
        String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
        Map<String, String> expected = cordon.downloadTree("/files");

        CommandResult resume = cordon.run("batch", "--resume", runId, manifest);

        SoftAssertions assertions = new SoftAssertions();
        assertions.assertThat(cordon.downloadTree("/files")).containsExactlyInAnyOrderEntriesOf(expected);
        chains.forEach(chain -> chain.checkErrors(assertions, resume));
        assertions.assertAll();
    }

    @Test
    void resumeLeavesEachRowOnceInThePublishedTable() throws Exception {
        String reload = "truncate table staging, load /tables/corrected staging | ";
        List<Chain> chains = List.of(
                new Chain(
                        "joined",
                        "load /tables/rows staging, delete from visits, 'insert into visits select amount from dual, staging', delete from staging where amount >= 0, select 1",
                        ""),
                new Chain(
                        "viewed",
                        "create view if not exists loaded as select * from staging, load /tables/rows staging, delete from visits, insert into visits select * from loaded, truncate table staging, select 1",
                        ""),
                new Chain("inspected", "inspect, 'insert into visits values (1), (2)'", ""),
                new Chain(
                        "emptied",
                        "truncate table staging, truncate table visits, load /tables/corrected staging | load /tables/rows visits",
                        ""),
                new Chain(
                        "selected",
                        "truncate table staging, delete from visits where amount >= 0, load /tables/corrected staging | load /tables/rows visits",
                        ""),
                new Chain(
                        "unaffected", "select 1, delete from visits where amount = 99 | load /tables/rows visits", ""),
                new Chain(
                        "drained",
                        "load /tables/rows staging | " + PUBLISH + ", select 1 | truncate table staging",
                        "their only copy"),
                new Chain(
                        "own",
                        "truncate table staging, load /tables/rows staging, " + APPEND
                                + ", truncate table staging, select 1",
                        ""),
                new Chain(
                        "rotated",
                        "'insert into staging values (1), (2)' | " + PUBLISH
                                + ", delete from staging, load /tables/row staging, select 1",
                        ""),
                new Chain("replaced", "truncate table staging, load /tables/corrected staging, " + PUBLISH, ""),
                new Chain(
                        "counted",
                        "truncate table visits, load /tables/corrected visits, insert into staging select count(*) from visits",
                        ""),
                new Chain(
                        "prepared",
                        "truncate table staging, truncate table visits, select 1 | load /tables/rows staging | "
                                + APPEND,
                        ""),
                new Chain(
                        "shared",
                        "delete from staging, load /tables/row staging, select 1 | delete from staging, load /tables/rows staging, "
                                + APPEND,
                        ""),
                new Chain(
                        "cleared",
                        "load /tables/row staging | delete from staging, delete from visits, 'insert into visits values (1), (2)', select 1",
                        ""),
                new Chain(
                        "refilled",
                        "truncate table staging, truncate table visits, load /tables/corrected staging | delete from visits, 'insert into visits values (1), (2)'",
                        ""),
                new Chain(
                        "inserted",
                        reload + "insert into staging values (1), 'insert into visits values (1), (2)'",
                        "inserted into the table staging"),
                new Chain(
                        "status",
                        "delete from staging where amount = 1, insert into staging values (1), select 1, " + PUBLISH
                                + " | delete from staging where amount = 2, insert into staging values (2)",
                        ""),
                new Chain("published", reload + PUBLISH, ""),
                new Chain("appended", reload + "insert into visits values (1), " + APPEND, "add those rows twice"),
                new Chain("unchanged", "select 1, truncate table staging, load /tables/rows staging | " + APPEND, ""),
                new Chain(
                        "function",
                        "'create alias if not exists stored for \"java.lang.System.nanoTime\"', select stored(), load /tables/rows visits",
                        "SQL was not run"));
        putFile("tables/row", "a\n");
        putFile("tables/rows", "a\nb\n");
        putFile("tables/corrected", "a\n");
        Process database = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-Dh2.bindAddress=127.0.0.1",
                        "-cp",
                        DATABASE_LIBRARY.toString(),
                        "org.h2.tools.Server",
                        "-tcp",
                        "-tcpPort",
                        "0",
                        "-ifNotExists")
                .redirectErrorStream(true)
                .start();
        try {
            String status = database.inputReader().readLine();
            assertThat(status).contains("running");
            String urlFormat =
                    "jdbc:h2:tcp://127.0.0.1:" + status.replaceAll(".*:(\\d+) .*", "$1") + "/mem:%s;DB_CLOSE_DELAY=-1";
            Path manifest = writeManifest(chains.stream()
                    .map(chain -> new Chain(chain.name, CREATE_TABLES + chain.steps, "")
                            .describeDrivers(SqlSteps.class, urlFormat.formatted(chain.name)))
                    .toArray(String[]::new));
            String runId = getRunId(cordon.run("batch", manifest).assertSuccess());
            putFile("tables/corrected", "a\nb\n");

            CommandResult resume = cordon.run("batch", "--resume", runId, manifest);

            SoftAssertions assertions = new SoftAssertions();
            for (Chain chain : chains) {
                assertions
                        .assertThat(countRows(urlFormat.formatted(chain.name), "visits"))
                        .as(chain.name)
                        .isEqualTo(2);
                chain.checkErrors(assertions, resume);
            }
            assertions.assertAll();
        } finally {
            database.destroyForcibly();
        }
    }
}
