package dev.cordon.tests.nightly;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.tests.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Resumes chains of drivers that share files or tables. */
class ResumeChainTest extends ResumeFixture {
    private static final String CREATE_TABLES =
            "create table if not exists staging (amount int), create table if not exists visits (amount int), ";
    private static final String APPEND = "insert into visits select * from staging";
    private static final String PUBLISH = "delete from visits, " + APPEND;

    /** {@code steps} has a bar between two drivers, which are named after the chain and their index. */
    private record Chain(String name, String steps) {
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
    }

    @Test
    void resumeKeepsEachFileThatCannotBeComputedAgain() throws IOException {
        String prepare = "delete work, mkdir work";
        List<Chain> chains = List.of(
                new Chain("collected", prepare + ", move-files inbox work | job work out"),
                new Chain("moved", prepare + " | move-files inbox work | job work out"),
                new Chain("uploaded", prepare + " | upload work | job work out"),
                new Chain("computed", prepare + " | job inbox work/out, delete inbox"),
                new Chain("regenerated", prepare + ", copy inbox work/in | job work/in work/out, delete work/in"),
                new Chain("copied", prepare + " | copy-local work | job work out"),
                new Chain("summed", "delete new, job inbox local new | delete local, job new local"),
                new Chain("archived", "delete out, job inbox out | mkdir old, move-files inbox old"),
                new Chain("merged", "delete out, job inbox out | merge out"),
                new Chain("added", "job-with-uploads inbox out"),
                new Chain("recalled", "subprocess, job-with-uploads inbox out"),
                new Chain("cleaned", "delete work, copy-local work, job work out | delete-local"),
                new Chain("scanned", "delete out, task inbox out read-local | delete-local"),
                new Chain("listed", "delete out, job-with-local-names out | delete-local"),
                new Chain("truncated", "copy-local work, job work out, truncate-local"));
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

        assertThat(listRefusedNames(cordon.run("batch", "--resume", runId, manifest)))
                .as("only a later driver's changes in the cluster are known to be the run's")
                .containsExactlyInAnyOrder("cleaned0", "scanned0", "listed0", "recalled0");
        assertThat(cordon.downloadTree("/files")).containsExactlyInAnyOrderEntriesOf(expected);

        putFile("files/archived/inbox/late", "late");
        putFile("files/merged/inbox/late", "late");
        CommandResult resume =
                cordon.run("batch", "--resume", runId, "--skip=cleaned0,scanned0,listed0,recalled0", manifest);

        assertThat(listRefusedNames(resume)).containsExactlyInAnyOrder("archived0", "merged1");
        assertThat(readOutput("/files/archived/out")).isEqualTo("0\tinbox\n");
        assertThat(readOutput("/files/merged/out")).hasLineCount(2);
    }

    @Test
    void driverThatHasUsedADatabaseIsCalledAgainOnlyOnRequest() throws Exception {
        List<Chain> chains = List.of(
                new Chain("unchanged", "load /tables/rows staging | " + APPEND + ", truncate table staging"),
                new Chain("corrected", "truncate table staging, load /tables/corrected staging | " + PUBLISH),
                new Chain("reloaded", "delete from visits where amount >= 0; select 1, load /tables/rows visits, fail"),
                new Chain("inserted", "'insert into staging values (1), (2)', fail | " + APPEND),
                new Chain("late", "select 1 | load /tables/rows visits, fail"));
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
                    .map(chain -> new Chain(chain.name, CREATE_TABLES + chain.steps)
                            .describeDrivers(SqlSteps.class, urlFormat.formatted(chain.name)))
                    .toArray(String[]::new));
            Path failure = Files.createFile(directory.resolve("fails"));
            String runId = getRunId(cordon.run("batch", manifest));
            Files.delete(failure);
            putFile("tables/corrected", "a\nb\n");
            List<String> states = listStates(runId);

            // A statement that reads rows is refused although it has succeeded, and a plain load is skipped.
            CommandResult first = cordon.run("batch", "--resume", runId, "--skip=late0", manifest);
            assertThat(listRefusedNames(first))
                    .as(first.errors())
                    .containsExactlyInAnyOrder("unchanged1", "corrected0", "reloaded0", "inserted0", "late1");
            assertThat(listStates(runId)).isEqualTo(states);
            assertThat(countRows(urlFormat.formatted("corrected"), "staging")).isEqualTo(1);

            String skipOption = "--skip=unchanged1,inserted0,late0,late1";
            CommandResult resume =
                    cordon.run("batch", "--resume", runId, "--rerun=corrected0,reloaded0", skipOption, manifest);
            resume.assertFailure(1, "a driver that it is after has run again");
            assertThat(listRefusedNames(resume)).containsExactly("corrected1");
            skipOption += ",reloaded0,inserted1";
            cordon.run("batch", "--resume", runId, "--rerun=corrected1", skipOption, manifest)
                    .assertSuccess();
            cordon.run("batch", "--resume", runId, skipOption + ",corrected1", manifest)
                    .assertSuccess();

            for (Chain chain : chains) {
                assertThat(countRows(urlFormat.formatted(chain.name), "visits"))
                        .as(chain.name)
                        .isEqualTo(2);
            }
        } finally {
            database.destroyForcibly();
        }
    }
}
