package dev.cordon.tests.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.cordon.client.JobClient;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Changes the inputs of a night in random order, and compares each night with one under {@code --no-reuse}. */
@SuppressWarnings("NullAway.Init")
class ReuseTest {
    private static final long SEED = Long.getLong("cordon.reuse.seed", 1);
    private static final int ROWS_PER_FILE = 300;
    private static final List<String> CACHED_JOBS = List.of(
            "fold",
            "last",
            "ordered",
            "printed",
            "rows",
            "multiple",
            "linked",
            "opened",
            "window",
            "cohort",
            "deferred",
            "promoted",
            "public-lookup",
            "replayed",
            "whole");
    private static final List<String> UNCACHED_JOBS = List.of("clock");
    private static final List<String> ALL_JOBS =
            Stream.concat(CACHED_JOBS.stream(), UNCACHED_JOBS.stream()).toList();
    private static final List<String> WORKER_IDS = List.of("trusted-1", "trusted-2");
    private static final String POLICY =
            "{format: csv, columns: {patient: sensitive, ward: public, amount: %s, day: public, born: sensitive}}";

    /** Changes that different parts of the key must notice share a night only where they affect different jobs. */
    enum Change {
        NEW_FILE_AND_UNRELATED_INPUTS,
        WITHHELD_FIELD,
        POLICY_AND_RENAME,
        MAPPER_CODE,
        COMBINER_SIDE_FILE_AND_DELEGATES,
        SETTINGS,
        DATES,
        SPLIT_SIZE,
        KILLED_WORKER,
        DAMAGED_CACHE,
        PURGE
    }

    private interface Fault {
        void inject() throws IOException;
    }

    @TempDir
    Path directory;

    private final Random random = new Random(SEED);
    private final Map<String, String> settings = new TreeMap<>(Map.of("today", "2026-06-10", "cutoff", "1990-06-15"));
    private final Map<String, String> constants =
            new TreeMap<>(Map.of("SURCHARGE", "0", "WEIGHT", "1", "UNRELATED_TEXT", "a"));
    private TestCluster cordon;
    private Transport administrator;
    private int nightNumber;

    @Test
    @Timeout(900)
    void reuseChangesNoOutputAndNoCounter() throws IOException {
        try (TestCluster started = TestCluster.start(directory, WORKER_IDS.size(), 1);
                Transport transport = Transport.open(started.getCluster().getDirectory())) {
            cordon = started;
            administrator = transport;
            cordon.allowReuse();
            Files.writeString(directory.resolve("policy.yaml"), POLICY.formatted("public"));
            Files.writeString(directory.resolve("strict.yaml"), POLICY.formatted("sensitive"));
            compileJobs();
            ingest("/data", Stream.of("m", "n", "o", "p").map(this::writeRows).toArray(Path[]::new));
            ingest("/other", writeRows("q"));
            ingestRates();
            Files.writeString(
                    directory.resolve("wards.yaml"), "{format: csv, columns: {ward: public, manager: sensitive}}");
            Files.writeString(directory.resolve("wards.csv"), "ward,manager\nW1,QX901\nW2,QX902\n");
            cordon.run("ingest", "--wait", "--policy=wards.yaml", "wards.csv", "/promotions")
                    .assertSuccess();
            Files.writeString(
                    directory.resolve("wards.yaml"), "{format: csv, columns: {ward: public, region: public}}");
            Files.writeString(directory.resolve("wards.csv"), "ward,region\nW1,North\nW2,South\n");
            cordon.run("ingest", "--wait", "--policy=wards.yaml", "wards.csv", "/regions")
                    .assertSuccess();
            Map<String, JobReport> reports = runNight("untrusted");
            for (String mode : List.of("-replayed-", "-whole-")) {
                assertThat(listCacheFiles())
                        .anyMatch(file ->
                                file.toString().contains(mode) && file.toFile().length() > 0);
            }
            for (String name : List.of("cohort", "promoted")) {
                assertThat(getReport(reports, name).getRowsMappedUntrusted())
                        .as(name)
                        .isZero();
            }
            for (String name : List.of("fold", "window", "deferred", "public-lookup", "replayed")) {
                assertThat(getReport(reports, name).getRowsMappedUntrusted())
                        .as("%s", getReport(reports, name))
                        .isPositive();
            }

            List<Change> changes = Arrays.asList(Change.values());
            Collections.shuffle(changes, random);
            for (Change change : changes) {
                applyChange(change);
            }
            JobReport inside = getReport(runNight("trusted"), "fold");
            assertThat(inside.getRowsMappedTrusted())
                    .as("rows whose cached result came from the untrusted pool")
                    .isPositive();
            assertMappedRows(runNight("trusted"), "fold", 0);
            assertTrustedNightMapsOnlyUntrustedResults();
        }
    }

    /** Every cached result of the job is the trusted pool's at the start. */
    private void assertTrustedNightMapsOnlyUntrustedResults() throws IOException {
        List<String> names = List.of("fold");
        Path[] files = Stream.of("r", "s", "t", "u").map(this::writeRows).toArray(Path[]::new);
        ingest("/data", files);
        Map<String, JobReport> outside = runNight("untrusted", names, null);
        assertMappedRows(outside, "fold", files.length * (ROWS_PER_FILE + 1L));
        long untrustedBlockCount = getReport(outside, "fold").getRowsMappedUntrusted() / ROWS_PER_FILE;
        assertThat(untrustedBlockCount).isGreaterThan(1);

        assertMappedRows(runNight("trusted", names, null), "fold", untrustedBlockCount * (ROWS_PER_FILE + 1));
        assertMappedRows(runNight("untrusted", names, null), "fold", 0);
    }

    private void applyChange(Change change) throws IOException {
        String placement = random.nextBoolean() ? "auto" : "untrusted";
        switch (change) {
            case NEW_FILE_AND_UNRELATED_INPUTS -> {
                // The file comes first, so every other slice gets another index.
                ingest("/data", writeRows("a"));
                settings.putAll(Map.of("unread", "1", "partitions", "3"));
                constants.put("UNRELATED_TEXT", "b");
                compileJobs();
                Map<String, JobReport> reports = runNight(placement);
                for (String name : CACHED_JOBS) {
                    assertMappedRows(reports, name, name.equals("rows") ? ROWS_PER_FILE : ROWS_PER_FILE + 1);
                }
                assertThat(getReport(reports, "last").getReducerDecomposed()).isTrue();
                assertThat(getReport(reports, "ordered").getReducerDecomposed()).isFalse();
            }
            case WITHHELD_FIELD -> {
                Path file = directory.resolve("m.csv");
                ingest("/data", Files.writeString(file, Files.readString(file).replace("QX1", "QX2")));
                Map<String, JobReport> reports = runNight("untrusted");
                assertMappedRows(reports, "ordered", ROWS_PER_FILE + 1);
                assertThat(getReport(reports, "ordered").getPlacementReasonsList())
                        .anyMatch(reason -> reason.contains("identical sanitized block"));
                for (String name : CACHED_JOBS) {
                    assertThat(getReport(reports, name).getRowsMappedUntrusted())
                            .as(name)
                            .isZero();
                }
            }
            case POLICY_AND_RENAME -> {
                cordon.run("relabel", "/data").assertSuccess();
                Map<String, JobReport> reports = runNight(placement);
                for (String name : List.of("fold", "replayed", "whole")) {
                    assertMappedRows(reports, name, 0);
                }
                cordon.run("relabel", "--policy=strict.yaml", "/data/n.csv").assertSuccess();
                cordon.run("fs", "-mv", "/data/o.csv", "/data/z.csv").assertSuccess();
                assertMappedRows(runNight(placement), "fold", 2 * (ROWS_PER_FILE + 1));
            }
            case MAPPER_CODE -> {
                constants.put("SURCHARGE", "5");
                compileJobs();
                runNight(placement);
            }
            case COMBINER_SIDE_FILE_AND_DELEGATES -> {
                constants.put("WEIGHT", "3");
                compileJobs();
                ingestRates();
                settings.put("swaps", "true");
                assertMappedRows(runNight(placement), "last", 0);
            }
            case SETTINGS -> {
                settings.putAll(Map.of("factor", "2", "weight.W3", "7"));
                assertMappedRows(runNight(placement), "ordered", 0);
            }
            case DATES -> {
                ingest("/data", writeRows("x", row -> "2026-06-%02d".formatted(1 + row % 30)));
                // Of the rows that decide whether the block is requested again, none has a date in June.
                ingest("/data", writeRows("y", row -> row == 1 ? "2026-06-15" : "2026-01-05"));
                runNight("untrusted");
                settings.putAll(Map.of("today", "2026-06-20", "cutoff", "1990-09-15"));
                Map<String, JobReport> reports = runNight("untrusted");
                for (String name : List.of("window", "public-lookup", "replayed")) {
                    assertMappedRows(reports, name, 2 * (ROWS_PER_FILE + 1));
                    assertThat(getReport(reports, name).getRowsMappedUntrusted())
                            .as(name)
                            .isBetween(1L, (long) ROWS_PER_FILE);
                }
                assertMappedRows(reports, "promoted", 2 * (ROWS_PER_FILE + 1));
                for (String name : List.of("cohort", "deferred")) {
                    assertThat(getReport(reports, name).getRowsReused())
                            .as(name)
                            .isZero();
                    assertThat(getReport(reports, name).getRowsMappedUntrusted())
                            .as(name)
                            .isZero();
                }
            }
            case KILLED_WORKER -> {
                ingest("/data", writeRows("k"));
                runNight(placement, ALL_JOBS, () -> {
                    cordon.getCluster().killNode(WORKER_IDS.getLast());
                    cordon.getCluster().start();
                });
            }
            case SPLIT_SIZE -> {
                settings.put("mapreduce.input.fileinputformat.split.maxsize", "1500");
                runNight(placement);
            }
            case DAMAGED_CACHE -> {
                cordon.getCluster().killNode(WORKER_IDS.getFirst());
                for (Path file : listCacheFiles()) {
                    damageFile(file);
                }
                cordon.getCluster().start();
                Map<String, JobReport> reports = runNight(placement);
                assertThat(CACHED_JOBS).anyMatch(name -> countMappedRows(reports, name) > 0);
            }
            case PURGE -> {
                assertThat(listCacheFiles()).isNotEmpty();
                cordon.run("purge", "/data/p.csv").assertSuccess();
                assertThat(listCacheFiles()).isEmpty();
                assertThat(runNight(placement).values()).allMatch(report -> report.getRowsReused() == 0);
            }
        }
    }

    private Map<String, JobReport> runNight(String placement) throws IOException {
        return runNight(placement, ALL_JOBS, null);
    }

    /** Returns the reports of the night with reuse, by job. {@code fault} runs once that night has submitted a job. */
    private Map<String, JobReport> runNight(String placement, List<String> names, @Nullable Fault fault)
            throws IOException {
        String root = "/out" + ++nightNumber;
        List<Map<String, Object>> jobs = new ArrayList<>();
        for (String name : names) {
            List<String> arguments = new ArrayList<>();
            settings.forEach((setting, value) -> arguments.add("-D" + setting + "=" + value));
            arguments.addAll(List.of(name, "${OUT}/" + name));
            jobs.add(Map.of("name", name, "jar", "jobs.jar", "class", "reuse.Nightly", "args", arguments));
        }
        new ObjectMapper().writeValue(directory.resolve("night.json").toFile(), Map.of("jobs", jobs));
        var baseline = cordon.startCommand(
                "batch", "--no-reuse", "--placement=trusted", "--set=OUT=" + root + "/expected", "night.json");
        var night =
                cordon.startCommand("batch", "--placement=" + placement, "--set=OUT=" + root + "/actual", "night.json");
        JobClient client = new JobClient(administrator.getCoordinator());
        if (fault != null) {
            Waits.waitUntil(() -> night.result().isDone()
                    || client.listJobs("").stream()
                            .anyMatch(job -> job.getOutputPath().startsWith(root + "/actual")));
            fault.inject();
        }
        night.result().join().assertSuccess();
        baseline.result().join().assertSuccess();

        Path copy = directory.resolve("out" + nightNumber);
        cordon.run("fs", "-get", root, copy).assertSuccess();
        Map<String, JobReport> reportsByPath = new TreeMap<>();
        client.listJobs("").forEach(report -> reportsByPath.put(report.getOutputPath(), report));
        Map<String, JobReport> reports = new TreeMap<>();
        for (String name : names) {
            String description = "job %s of night %d with seed %d".formatted(name, nightNumber, SEED);
            assertThat(TestCluster.readTree(copy.resolve("actual/" + name)))
                    .as(description)
                    .isEqualTo(TestCluster.readTree(copy.resolve("expected/" + name)));
            JobReport actual = getReport(reportsByPath, root + "/actual/" + name);
            JobReport expected = getReport(reportsByPath, root + "/expected/" + name);
            assertThat(Set.copyOf(actual.getCountersList()))
                    .as(description)
                    .isEqualTo(Set.copyOf(expected.getCountersList()));
            assertThat(actual.getRowsReused() + actual.getRowsMappedTrusted() + actual.getRowsMappedUntrusted())
                    .as(description)
                    .isEqualTo(expected.getRowsMappedTrusted());
            assertThat(actual.getReuseObstacle().isEmpty())
                    .as("%s: %s", description, actual)
                    .isEqualTo(CACHED_JOBS.contains(name));
            reports.put(name, actual);
        }
        return reports;
    }

    /** On a slow machine, a second attempt may map a block on a worker that has not cached it. */
    private static void assertMappedRows(Map<String, JobReport> reports, String name, long expectedCount) {
        JobReport report = getReport(reports, name);
        long extraAttemptCount = (long) report.getAttemptsSpeculative() + report.getAttemptsFailed();
        assertThat(countMappedRows(reports, name))
                .as(name)
                .isBetween(expectedCount, expectedCount + extraAttemptCount * (ROWS_PER_FILE + 1));
    }

    private static long countMappedRows(Map<String, JobReport> reports, String name) {
        JobReport report = getReport(reports, name);
        return report.getRowsMappedTrusted() + report.getRowsMappedUntrusted();
    }

    private static JobReport getReport(Map<String, JobReport> reports, String key) {
        return Objects.requireNonNull(reports.get(key));
    }

    private void damageFile(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        if (bytes.length == 0 || random.nextInt(4) == 0) {
            Files.delete(file);
        } else if (random.nextInt(3) == 0) {
            Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
        } else {
            bytes[random.nextInt(bytes.length)] ^= 1;
            Files.write(file, bytes);
        }
    }

    private List<Path> listCacheFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (String workerId : WORKER_IDS) {
            try (Stream<Path> paths =
                    Files.list(cordon.getCluster().getNodeDirectory(workerId).resolve("cache/results"))) {
                paths.sorted().forEach(files::add);
            }
        }
        return files;
    }

    private Path writeRows(String name) {
        return writeRows(name, row -> "2026-%s-%02d".formatted(row % 2 == 0 ? "05" : "07", 1 + row % 28));
    }

    private Path writeRows(String name, IntFunction<String> days) {
        StringBuilder text = new StringBuilder("patient,ward,amount,day,born\n");
        for (int row = 0; row < ROWS_PER_FILE; row++) {
            text.append("QX%d,W%d,%d,%s,1990-%02d-01\n"
                    .formatted(
                            100 + random.nextInt(300),
                            random.nextInt(200),
                            random.nextInt(900),
                            days.apply(row),
                            1 + row % 12));
        }
        try {
            return Files.writeString(directory.resolve(name + ".csv"), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Only withheld fields differ between calls, so the untrusted pool's code stays the same. */
    private void ingestRates() throws IOException {
        StringBuilder text = new StringBuilder("patient,ward,amount,day,born\n");
        for (int ward = 0; ward < 200; ward++) {
            text.append("QX100,W%d,%d,,\n".formatted(ward, 1_000_000 + random.nextInt(900)));
        }
        Files.writeString(directory.resolve("rates.csv"), text);
        cordon.run("ingest", "--wait", "--replace", "--policy=strict.yaml", "rates.csv", "/side")
                .assertSuccess();
    }

    private void ingest(String clusterPath, Path... files) throws IOException {
        List<Object> command = new ArrayList<>(List.of("ingest", "--wait", "--replace", "--policy=policy.yaml"));
        command.addAll(List.of(files));
        command.add(clusterPath);
        cordon.run(command.toArray()).assertSuccess();
    }

    private void compileJobs() throws IOException {
        String source = Files.readString(Path.of("src/test/resources/reuse/Nightly.java"));
        for (Map.Entry<String, String> constant : constants.entrySet()) {
            source = source.replace(constant.getKey(), constant.getValue());
        }
        Path classes = Files.createTempDirectory(directory, "classes");
        Path file = Files.writeString(directory.resolve("Nightly.java"), source);
        TestJars.runTool(
                "javac", List.of("-proc:none", "-cp", System.getProperty("java.class.path"), "-d", classes, file));
        TestJars.runTool("jar", List.of("cf", directory.resolve("jobs.jar"), "-C", classes, "."));
    }
}
