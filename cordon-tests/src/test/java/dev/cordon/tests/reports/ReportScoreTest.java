package dev.cordon.tests.reports;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a set of 60 hospital reports that were written without knowledge of the analysis. Requires the reference's
 * outputs, and prints how many jobs are offloaded. Run it with {@code -Dcordon.reportSet=A}, up to {@code E}.
 */
@EnabledIfSystemProperty(named = "cordon.reportSet", matches = "[A-Z]")
@Timeout(900)
class ReportScoreTest {
    private static final Path SOURCES = Path.of("src/test/resources/reports").toAbsolutePath();
    private static final Path LIBRARIES = Path.of("target/report-libraries").toAbsolutePath();
    private static final Pattern REPORT_DECLARATION =
            Pattern.compile("@Report\\(\\s*needs = \"(.*?)\"(.*?)public static class (\\w+)", Pattern.DOTALL);
    private static final int ROW_COUNT = 20_000;
    private static final double REQUIRED_ROW_SHARE = 0.85;

    @TempDir
    Path directory;

    private record Report(String className, Set<String> neededColumns, boolean splits) {
        String getName() {
            return className.substring(className.indexOf('$') + 1);
        }
    }

    @Test
    void reportsMatchReference() throws IOException {
        List<Report> reports = compileReports(System.getProperty("cordon.reportSet"));
        EncounterTable table = new EncounterTable();
        Path input = directory.resolve("encounters.csv");
        table.write(input, ROW_COUNT);
        Path manifest = writeManifest(reports);
        Path expected = directory.resolve("expected");
        try (TestCluster cordon = TestCluster.start(directory, 2, 2)) {
            cordon.run("ingest", "--wait", "--policy", SOURCES.resolve("policy.yaml"), input, "/in")
                    .assertSuccess();
            cordon.run("batch", "--reference", "--set", "IN=" + input, "--set", "OUT=" + expected, manifest)
                    .assertSuccess();
            cordon.run("batch", "--placement", "untrusted", "--set", "IN=/in", "--set", "OUT=/out", manifest)
                    .assertSuccess();
            printScore(reports, table, cordon.run("job", "list", "--json").parseJson());
            Map<String, String> actualFiles = cordon.downloadTree("/out");
            Map<String, String> expectedFiles = TestCluster.readTree(expected);
            assertThat(actualFiles.keySet()).isEqualTo(expectedFiles.keySet());
            assertThat(expectedFiles.keySet())
                    .filteredOn(path -> !expectedFiles.get(path).equals(actualFiles.get(path)))
                    .as("files that differ from the reference")
                    .isEmpty();
        }
    }

    private List<Report> compileReports(String set) throws IOException {
        Path classes = Files.createDirectory(directory.resolve("classes"));
        String classPath = String.join(
                File.pathSeparator,
                classes.toString(),
                joinLibraries(File.pathSeparator),
                System.getProperty("java.class.path"));
        List<Report> reports = new ArrayList<>();
        for (int release : List.of(8, 17, 25)) {
            String name = "Set" + set + "Java" + release;
            Path source = SOURCES.resolve(name + ".java");
            List<Object> arguments = new ArrayList<>(
                    List.of("--release", release, "-proc:none", "-nowarn", "-cp", classPath, "-d", classes, source));
            if (reports.isEmpty()) {
                arguments.addAll(List.of(SOURCES.resolve("Driver.java"), SOURCES.resolve("Report.java")));
            }
            TestJars.runTool("javac", arguments);
            REPORT_DECLARATION
                    .matcher(Files.readString(source))
                    .results()
                    .forEach(match -> reports.add(new Report(
                            "reports." + name + "$" + match.group(3),
                            Set.of(match.group(1).split(",")),
                            match.group(2).contains("splits = true"))));
        }
        TestJars.runTool("jar", List.of("cf", directory.resolve("reports.jar"), "-C", classes, "."));
        return reports;
    }

    private static String joinLibraries(String separator) throws IOException {
        try (Stream<Path> jars = Files.list(LIBRARIES)) {
            return jars.map(Path::toString).sorted().collect(Collectors.joining(separator));
        }
    }

    private Path writeManifest(List<Report> reports) throws IOException {
        String libraries = joinLibraries(",");
        List<Map<String, Object>> jobs = reports.stream()
                .map(report -> Map.of(
                        "name",
                        report.getName(),
                        "jar",
                        "reports.jar",
                        "class",
                        "reports.Driver",
                        "args",
                        List.of("-libjars", libraries, report.className(), "${IN}", "${OUT}/" + report.getName())))
                .toList();
        return Files.writeString(
                directory.resolve("reports.yaml"), new ObjectMapper().writeValueAsString(Map.of("jobs", jobs)));
    }

    private static void printScore(List<Report> reports, EncounterTable table, JsonNode jobList) {
        Map<String, JsonNode> jobs = new HashMap<>();
        jobList.forEach(job -> jobs.put(job.get("output_path").asText().replaceAll(".*/", ""), job));
        int legalCount = 0;
        int offloadedCount = 0;
        int splittableCount = 0;
        int splitCount = 0;
        for (Report report : reports) {
            JsonNode job = jobs.get(report.getName());
            long legalRowCount = table.countRowsWith(report.neededColumns());
            long offloadedRowCount = job.get("rows_mapped_untrusted").asLong();
            boolean isOffloaded = offloadedRowCount >= REQUIRED_ROW_SHARE * legalRowCount;
            boolean isSplit = job.get("reducer_decomposed").asBoolean();
            legalCount += legalRowCount > 0 ? 1 : 0;
            offloadedCount += legalRowCount > 0 && isOffloaded ? 1 : 0;
            splittableCount += report.splits() ? 1 : 0;
            splitCount += report.splits() && isSplit ? 1 : 0;
            if (!isOffloaded || (report.splits() && !isSplit)) {
                System.out.printf(
                        "%s: %d of %d rows outside, reducer split %b: %s%n",
                        report.getName(), offloadedRowCount, legalRowCount, isSplit, job.get("placement_reasons"));
            }
        }
        System.out.printf(
                "Mappers outside: %d of %d. Reducers split: %d of %d.%n",
                offloadedCount, legalCount, splitCount, splittableCount);
    }
}
