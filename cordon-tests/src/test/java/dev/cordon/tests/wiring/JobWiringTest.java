package dev.cordon.tests.wiring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.CounterFile;
import dev.cordon.tests.wiring.jobs.DatabaseJob;
import dev.cordon.tests.wiring.jobs.EdgeCaseJobs;
import dev.cordon.tests.wiring.jobs.JoinJob;
import dev.cordon.tests.wiring.jobs.JsonOptionJobs;
import dev.cordon.tests.wiring.jobs.NewApiJobs;
import dev.cordon.tests.wiring.jobs.OffloadJobs;
import dev.cordon.tests.wiring.jobs.OldApiJobs;
import dev.cordon.tests.wiring.jobs.ShuffleJobs;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hadoop's job wiring and its published programs, on real processes. */
@Timeout(900)
class JobWiringTest {
    private static final Path EXAMPLES =
            Path.of("target/published-jobs/hadoop-mapreduce-examples.jar").toAbsolutePath();
    private static final Path STREAMING = EXAMPLES.resolveSibling("hadoop-streaming.jar");
    private static final String EXAMPLE_DRIVER = "org.apache.hadoop.examples.ExampleDriver";
    private static final String LONG_TESTS = "cordon.test.examples";
    private static final String TEXT = "org.apache.hadoop.io.Text";
    private static final String TEXT_FORMATS = "-inFormat org.apache.hadoop.mapreduce.lib.input.KeyValueTextInputFormat"
            + " -outFormat org.apache.hadoop.mapreduce.lib.output.TextOutputFormat -outKey " + TEXT;

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Path input;

    @BeforeAll
    static void startCluster() throws IOException {
        cordon = TestCluster.start(directory, 2, 1);
        input = directory.resolve("input");
        Random random = new Random(1);
        for (String name : List.of("a.csv", "b.csv")) {
            writeLines(
                    "records/" + name,
                    IntStream.range(0, name.equals("a.csv") ? 700 : 1100)
                            .mapToObj(row -> row == 0
                                    ? "name,c0,0"
                                    : "name" + row + ",c" + random.nextInt(12) + "," + random.nextInt(1000)));
            writeLines(
                    "pairs/" + name,
                    IntStream.range(100, 400)
                            .map(row -> row / 2 + 50)
                            .mapToObj(key -> key + "\t" + random.nextInt(50)));
        }
        writeLines("side-file-1", Stream.of("c1", "c2"));
        writeLines("side-file-2", Stream.of("c3", "c4"));
        writeLines("side-file-3", Stream.of("c5"));
        writeLines("empty/_marker", Stream.of());
        writeLines("map.sh", Stream.of("#!/bin/sh", "echo reporter:counter:shell,tasks,1 >&2", "cut -d, -f2"));
        input.resolve("map.sh").toFile().setExecutable(true);
        cordon.run("fs", "-put", input, "/plain").assertSuccess();
        Path policy = Files.writeString(
                directory.resolve("policy.yaml"), "format: csv\ndefault: public\ncolumns:\n  name: sensitive\n");
        cordon.run("fs", "-put", input, "/ingested").assertSuccess();
        cordon.run("fs", "-rm", "-r", "/ingested/records").assertSuccess();
        cordon.run("ingest", "--wait", "--policy", policy, input.resolve("records"), "/ingested/records")
                .assertSuccess();
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
    }

    @TestFactory
    Stream<DynamicTest> wiringOverPlainFiles() throws IOException {
        return createWiringJobs().run(cordon, input, "/plain");
    }

    @TestFactory
    Stream<DynamicTest> wiringOverIngestedFiles() throws IOException {
        return createWiringJobs().run(cordon, input, "/ingested");
    }

    @TestFactory
    Stream<DynamicTest> shuffleCodeSeesWhatItSeesInHadoop() throws IOException {
        Path jar = TestJars.writeJar(directory.resolve("shuffle.jar"), ShuffleJobs.class, CounterFile.class);
        Comparison jobs = new Comparison();
        Stream.of(
                        "static-partitioner",
                        "static-comparator",
                        "reducer-comparator",
                        "counting-groups",
                        "arrival-order",
                        "caught-partitioner",
                        "caught-partitioner-by-split",
                        "enum-hash",
                        "truncated-field",
                        "never-equal",
                        "unpredicted-read",
                        "pinned-order",
                        "running-count")
                .forEach(name -> jobs.add(name, jar, ShuffleJobs.class.getName(), name + " IN OUT"));

        Stream<DynamicTest> outputs = jobs.run(cordon, input, "/ingested");

        assertThat(cordon.run("job", "list", "--json").parseJson())
                .filteredOn(job -> job.get("output_path").asText().matches(".*/(enum-hash|pinned-order)"))
                .hasSize(2)
                .allSatisfy(job ->
                        assertThat(job.get("rows_mapped_untrusted").asLong()).isPositive());
        return outputs;
    }

    @TestFactory
    Stream<DynamicTest> onlyUnprovenRowsAndMappersStayInside() throws IOException {
        for (String directoryName : List.of("open", "closed", "unlabeled")) {
            writeLines(
                    directoryName + "/titles.csv",
                    Stream.concat(
                            Stream.of("code,owner,heading"),
                            IntStream.range(0, 9).mapToObj(row -> "c" + row + ",K" + row + ",t" + row % 4)));
        }
        for (String name : List.of("open", "closed")) {
            Path policy = Files.writeString(
                    directory.resolve(name + ".yaml"),
                    "format: csv\ndefault: public\n" + (name.equals("open") ? "" : "columns:\n  owner: sensitive\n"));
            cordon.run("ingest", "--wait", "--policy", policy, input.resolve(name), "/ingested/" + name)
                    .assertSuccess();
        }
        cordon.run("fs", "-put", input.resolve("unlabeled"), "/ingested/unlabeled")
                .assertSuccess();
        // The mappers and the lookup directory; the least and the most of 1,798 rows outside; and a pattern in a
        // reason.
        List<String[]> cases = Stream.of(
                        "LinkMapper open|1798|1798|",
                        "PathMapper open|1798|1798|",
                        "PathMapper closed|0|0|has a withheld field",
                        "OwnerMapper closed|0|0|has a withheld field",
                        "RareHashingMapper|1500|1700|content of the column [^(]+.[^,]+RareHashingMapper.getKey, line [0-9]+",
                        "OwnerKeyMapper closed|0|0|has a withheld field",
                        "PatternMapper|1500|1700|filters on the sensitive column name",
                        "OwnerCastMapper closed|0|0|has a withheld field",
                        "OwnerSetMapper closed|0|0|withheld field",
                        "SplitMapper|0|0|getInputSplit",
                        "LinkMapper unlabeled|0|0|no label policy",
                        "PathKeepingMapper open|0|0|keeps its path",
                        "ComputedSettingMapper|1798|1798|",
                        "UnreachedMapper|1798|1798|",
                        "ReachedMapper|0|0|FileSystems.getDefault",
                        "ClockMapper|1500|1700|currentTimeMillis",
                        "FilterMapper|1500|1700|filters on the sensitive column name",
                        "CategoryMapper+PathMapper open|1798|1798|",
                        "HashingMapper+CategoryMapper|1099|1099|first rows [^,]+HashingMapper.getKey, line [0-9]+",
                        "old-join|1798|1798|")
                .map(line -> line.split("\\|", -1))
                .toList();
        Path jar = TestJars.writeJar(directory.resolve("offload.jar"), OffloadJobs.class, CounterFile.class);
        Comparison jobs = new Comparison();
        for (int index = 0; index < cases.size(); index++) {
            String[] words = cases.get(index)[0].split(" ");
            jobs.add(
                    "offload" + index,
                    jar,
                    OffloadJobs.class.getName(),
                    words[0] + " IN OUT" + (words.length > 1 ? " IN/" + words[1] + "/titles.csv" : ""));
        }

        Stream<DynamicTest> outputs = jobs.run(cordon, input, "/ingested");

        JsonNode reports = cordon.run("job", "list", "--json").parseJson();
        return Stream.concat(
                outputs,
                IntStream.range(0, cases.size())
                        .mapToObj(index -> DynamicTest.dynamicTest(
                                cases.get(index)[0],
                                () -> assertThat(reports)
                                        .filteredOn(job ->
                                                job.get("output_path").asText().endsWith("/offload" + index))
                                        .singleElement()
                                        .satisfies(job -> {
                                            String[] expected = cases.get(index);
                                            assertThat(job.get("rows_mapped_untrusted")
                                                            .asLong())
                                                    .as("%s: %s", expected[0], job.get("placement_reasons"))
                                                    .isBetween(Long.valueOf(expected[1]), Long.valueOf(expected[2]));
                                            assertThat(job.get("placement_reasons")
                                                            .toString())
                                                    .containsPattern(expected[3]);
                                        }))));
    }

    @TestFactory
    Stream<DynamicTest> convertedFilesAndJoinedBlocks() throws IOException {
        return new StoredForms(directory.resolve("forms")).run(cordon);
    }

    @TestFactory
    Stream<DynamicTest> publishedProgramsEqualHadoopsLocalRunner() throws IOException {
        String options = " -Dmapreduce.framework.name=FRAMEWORK -Dmapreduce.client.completion.pollinterval=20"
                + " -Dmapreduce.jobtracker.staging.root.dir=" + directory.resolve("staging") + " ";
        // Hadoop orders the values of a key arbitrarily, so no two of Grep's matches have the same count.
        return new Comparison()
                .add("wordcount", EXAMPLES, EXAMPLE_DRIVER, "wordcount" + options + "IN/records OUT")
                .add("grep", EXAMPLES, EXAMPLE_DRIVER, "grep" + options + "IN/records OUT c[02-6]")
                .add("wordmedian", EXAMPLES, EXAMPLE_DRIVER, "wordmedian" + options + "IN/records OUT")
                .add("secondarysort", EXAMPLES, EXAMPLE_DRIVER, "secondarysort" + options + "IN/pairs OUT")
                .add(
                        "streaming",
                        STREAMING,
                        "org.apache.hadoop.streaming.HadoopStreaming",
                        "-files " + input.resolve("map.sh") + options
                                + "-input IN/records -output OUT -mapper map.sh -reducer uniq -numReduceTasks 2")
                .run(cordon, input, "/ingested");
    }

    @TestFactory
    Stream<DynamicTest> multipleInputsMapOutside() throws IOException {
        writeLines("categories/titles.csv", IntStream.range(0, 13).mapToObj(row -> "c" + row + ",title" + row));
        Path policy = Files.writeString(directory.resolve("public.yaml"), "format: csv\ndefault: public\n");
        cordon.run("ingest", "--wait", "--policy", policy, input.resolve("categories"), "/ingested/categories")
                .assertSuccess();
        Path jar = TestJars.writeJar(directory.resolve("join.jar"), JoinJob.class);

        Stream<DynamicTest> outputs = new Comparison()
                .add("join", jar, JoinJob.class.getName(), "IN OUT")
                .run(cordon, input, "/ingested");

        // The second split of b.csv starts at a row, so its only block is mapped again inside.
        assertThat(cordon.run("job", "list", "--json").parseJson())
                .filteredOn(job -> job.get("output_path").asText().endsWith("/join")
                        && job.get("name").asText().equals("join"))
                .anySatisfy(job ->
                        assertThat(job.get("rows_mapped_untrusted").asLong()).isEqualTo(699 + 12));
        return outputs;
    }

    @TestFactory
    Stream<DynamicTest> reusedOpenCsvParserKeepsItsStateAfterAFailure() throws IOException {
        // Only the last line directly follows one on which the parser fails.
        writeLines("quotes/a.csv", Stream.of("name,code", "\"one,1", "two,2", "\"\",3", "\"four,4", "\"\",5"));
        cordon.run(
                        "ingest",
                        "--wait",
                        "--policy",
                        directory.resolve("policy.yaml"),
                        input.resolve("quotes"),
                        "/ingested/quotes")
                .assertSuccess();
        Path classes = Files.createDirectories(directory.resolve("opencsv/lib")).getParent();
        Path library = Files.copy(Path.of("target/report-libraries/opencsv.jar"), classes.resolve("lib/opencsv.jar"));
        Files.copy(Path.of("target/report-libraries/commons-lang3.jar"), classes.resolve("lib/commons-lang3.jar"));
        Path jar = directory.resolve("opencsv-job.jar");
        TestJars.runTool(
                "javac",
                List.of(
                        "-proc:none",
                        "-cp",
                        library + File.pathSeparator + System.getProperty("java.class.path"),
                        "-d",
                        classes,
                        "src/test/resources/reports/OpenCsvJob.java"));
        TestJars.runTool("jar", List.of("cf", jar, "-C", classes, "."));

        Stream<DynamicTest> outputs = new Comparison()
                .add("opencsv", jar, "OpenCsvJob", "IN/quotes OUT")
                .run(cordon, input, "/ingested");

        assertThat(cordon.run("job", "list", "--json").output()).contains("a line starts with two quotes");
        return outputs;
    }

    @Test
    void slowReducerWithSideEffectsRunsOnce() throws IOException {
        Path jar = TestJars.writeJar(directory.resolve("database.jar"), DatabaseJob.class);
        Path database = directory.resolve("database");

        cordon.run("jar", jar, DatabaseJob.class.getName(), "/plain/side-file-*", "/database", database)
                .assertSuccess();

        assertThat(Files.readAllLines(database)).containsExactlyInAnyOrder("c1", "c2", "c3", "c4", "c5");
    }

    @Test
    void resumeRunsAChainAgainOnlyWhenItsInputChanged() throws IOException {
        cordon.run("fs", "-mkdir", "/resumed").assertSuccess();
        cordon.run("fs", "-put", input.resolve("side-file-1"), "/resumed/first").assertSuccess();
        Path manifest = Files.writeString(
                directory.resolve("chain.yaml"),
                "jobs: [{name: grep, jar: '%s', class: %s, args: [grep, /resumed, /matches, 'c[15]']}]"
                        .formatted(EXAMPLES, EXAMPLE_DRIVER));
        String runId = cordon.run("batch", manifest).assertSuccess().output().strip();
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();
        assertThat(cordon.run("batch", "status", "--json", runId).parseJson().findValues("id"))
                .hasSize(2);

        cordon.run("fs", "-put", input.resolve("side-file-3"), "/resumed/second")
                .assertSuccess();
        cordon.run("batch", "--resume", runId, manifest).assertSuccess();

        assertThat(cordon.downloadTree("/matches")).containsEntry("part-r-00000", "1\tc1\n1\tc5\n");
    }

    @TestFactory
    Stream<DynamicTest> optionsOfAStaticObjectMapperEndWithTheirTask() throws IOException {
        Path jar = TestJars.writeJar(directory.resolve("json.jar"), JsonOptionJobs.class);
        Comparison jobs = new Comparison();
        for (String stage : List.of("map", "reduce", "neither1", "neither2", "neither3", "neither4")) {
            jobs.add("json-" + stage, jar, JsonOptionJobs.class.getName(), stage + " IN OUT");
        }
        return jobs.run(cordon, input, "/ingested");
    }

    @TestFactory
    Stream<DynamicTest> nestedJarsReachTheDriverAndItsTasks() throws IOException {
        Path library = TestJars.writeJar(directory.resolve("nested.jar"), NewApiJobs.class, CounterFile.class);
        Path jar = TestJars.writeJar(directory.resolve("outer.jar"), EdgeCaseJobs.class);
        try (FileSystem zip = FileSystems.newFileSystem(jar)) {
            Files.copy(library, Files.createDirectory(zip.getPath("lib")).resolve("nested.jar"));
        }
        return new Comparison()
                .add("nested", jar, EdgeCaseJobs.class.getName(), "committer IN OUT")
                .run(cordon, input, "/ingested");
    }

    @TestFactory
    @EnabledIfSystemProperty(named = LONG_TESTS, matches = "true")
    Stream<DynamicTest> publishedProgramsEqualTheReference() throws IOException {
        Comparison comparison = new Comparison();
        for (String commandLine : List.of(
                "aggregatewordcount IN/pairs OUT 2 textinputformat",
                "aggregatewordhist IN/pairs OUT 2 textinputformat",
                "join -r 2 " + TEXT_FORMATS + " -joinOp inner IN/pairs/a.csv IN/pairs/b.csv OUT",
                "multifilewc IN/pairs OUT",
                "pentomino OUT -depth 2 -height 3 -width 30",
                "sort -r 2 " + TEXT_FORMATS + " -outValue " + TEXT + " IN/pairs OUT",
                "teragen -Dmapreduce.job.maps=3 20000 OUT",
                "wordmean IN/pairs OUT",
                "wordstandarddeviation IN/pairs OUT")) {
            comparison.add(commandLine.split(" ")[0], EXAMPLES, EXAMPLE_DRIVER, commandLine);
        }
        return comparison
                .add(
                        "terasort",
                        EXAMPLES,
                        EXAMPLE_DRIVER,
                        "terasort -Dmapreduce.job.reduces=3 ALL/teragen OUT",
                        "teragen")
                .add("teravalidate", EXAMPLES, EXAMPLE_DRIVER, "teravalidate ALL/terasort OUT", "terasort")
                .run(cordon, input, "/plain");
    }

    @ParameterizedTest
    @EnabledIfSystemProperty(named = LONG_TESTS, matches = "true")
    @CsvSource(
            delimiter = '|',
            value = {
                "pi 4 1000 | Estimated value of Pi is 3.14",
                "bbp 1 40 2 /bbp | Output file: cordon:/bbp/pi_1_40.hex",
                "distbbp -Dpi.job.separation.seconds=0 1000 14 1 m 2 /distbbp distbbp | 574E69A458FF"
            })
    void publishedProgramComputesPi(String commandLine, String expectedOutput) throws IOException {
        assertThat(runExample(commandLine)).contains(expectedOutput);
    }

    @Test
    @EnabledIfSystemProperty(named = LONG_TESTS, matches = "true")
    void randomDataIsWrittenAndSorted() throws IOException {
        for (String program : List.of("randomwriter", "randomtextwriter")) {
            String prefix = " -Dmapreduce." + program;
            runExample(program + prefix + ".totalbytes=200000" + prefix + ".bytespermap=100000 /" + program);
            assertThat(cordon.downloadTree("/" + program)).containsOnlyKeys("_SUCCESS", "part-m-00000", "part-m-00001");
        }
        List<String> generated = readKeys("/randomtextwriter/part*");
        // The program sets the partition file's path on a configuration that its job has already copied.
        runExample("sort -Dmapreduce.totalorderpartitioner.path=/randomtextwriter/_sortPartitioning -r 3"
                + " -totalOrder 0.5 100 2 -outKey " + TEXT + " -outValue " + TEXT + " /randomtextwriter /sorted");

        assertThat(readKeys("/sorted/part*"))
                .isNotEmpty()
                .isEqualTo(generated.stream().sorted().toList());
    }

    @Test
    @EnabledIfSystemProperty(named = LONG_TESTS, matches = "true")
    void teraValidateReportsNoError() throws IOException {
        runExample("teragen -Dmapreduce.job.maps=3 200000 /tera/input");
        runExample("terasort -Dmapreduce.job.reduces=4 /tera/input /tera/sorted");
        runExample("teravalidate /tera/sorted /tera/report");

        assertThat(readKeys("/tera/report/part*")).containsExactly("checksum");
    }

    @Test
    @EnabledIfSystemProperty(named = LONG_TESTS, matches = "true")
    void sudokuIsSolved() throws IOException {
        writeLines("puzzle", Stream.of("1 ? ? 4", "? 4 1 ?", "2 ? 4 ?", "? 3 ? 1"));

        assertThat(runExample("sudoku " + input.resolve("puzzle"))).contains("1 2 3 4", "Found 1 solutions");
    }

    private static Comparison createWiringJobs() throws IOException {
        Path jar = TestJars.writeJar(
                directory.resolve("wiring.jar"),
                NewApiJobs.class,
                OldApiJobs.class,
                EdgeCaseJobs.class,
                CounterFile.class);
        Comparison comparison = new Comparison();
        Map.of(NewApiJobs.class, """
                        ordered-values split-state custom-format line-count-splits combined-splits multiple-inputs
                        multiple-outputs side-file-1 side-file-2 secondary-sort stateful-partitioner record-stepping
                        marked-values java-serialization multithreaded-mapper chain-mapper no-reducer compressed-output
                        sequence-file-chain no-input retained-fields""", OldApiJobs.class, """
                        ordered-values split-state changed-key no-reducer file-per-key multiple-inputs multiple-outputs
                        key-fields""", EdgeCaseJobs.class, """
                        rows rows-no-reducer unmodified-rows exception-messages failed-initializer
                        static-input-format static-map-writable appending-key committer
                        committer-no-reducer unmodified-statics""")
                .forEach((driver, variants) -> {
                    for (String variant : variants.split("\\s+")) {
                        comparison.add(
                                driver.getSimpleName() + "-" + variant, jar, driver.getName(), variant + " IN OUT");
                    }
                });
        return comparison;
    }

    private static String runExample(String commandLine) throws IOException {
        return cordon.run(Stream.concat(Stream.of("jar", EXAMPLES, EXAMPLE_DRIVER), Stream.of(commandLine.split(" ")))
                        .toArray())
                .assertSuccess()
                .output();
    }

    private static List<String> readKeys(String pattern) throws IOException {
        return cordon.run("fs", "-text", pattern)
                .assertSuccess()
                .output()
                .lines()
                .map(line -> line.split("\t")[0])
                .toList();
    }

    private static void writeLines(String name, Stream<String> lines) throws IOException {
        Files.createDirectories(input.resolve(name).getParent());
        Files.write(input.resolve(name), lines.toList());
    }
}
