package dev.cordon.tests.wiring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cordon.client.JobClient;
import dev.cordon.local.LaunchOptions;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.protocol.transport.NodeProcess;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.CommandResult;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.wiring.jobs.NeighborJobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs share workers whose zone and locale are not this host's. The untrusted one has other locale data, zone rules and math functions. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SharedWorkerTest {
    private static final String CLUSTER = "Asia/Kolkata de_DE UTF-8 -";
    private static final List<String> WORKER_IDS = List.of("trusted-1", "trusted-2", "untrusted-1");
    private static final int LINE_COUNT = 4;

    @TempDir
    static Path directory;

    private static TestCluster cordon;
    private static Transport administrator;
    private static JobClient jobs;
    private static Path otherJdk;

    @BeforeAll
    @Timeout(600)
    static void startCluster() throws IOException {
        cordon = TestCluster.create(directory, 2, 1, "192m");
        LocalCluster cluster = cordon.getCluster()
                .changeRegionalSettings(RegionalSettings.UTC_EN_US.override("Asia/Kolkata", "de_DE", null));
        otherJdk = createJdkWithOtherZoneRules();
        startNodes(true);
        administrator = Transport.open(cluster.getDirectory());
        jobs = new JobClient(administrator.getCoordinator());
        TestJars.writeJar(directory.resolve("jobs.jar"), NeighborJobs.class);
        Path input = Files.createDirectory(directory.resolve("input"));
        for (int index = 0; index < LINE_COUNT; index++) {
            Files.writeString(input.resolve(index + ".csv"), "w" + index + "\n");
        }
        Files.writeString(directory.resolve("policy.yaml"), "{format: csv, header: false, columns: {ward: public}}");
        cordon.run("ingest", "--wait", "--policy", "policy.yaml", input, "/input")
                .assertSuccess();
    }

    /** The untrusted worker always has other results of {@code Math}. */
    private static void startNodes(boolean hasOtherRegionalData) throws IOException {
        LocalCluster cluster = cordon.getCluster();
        LaunchOptions options = cluster.getLaunchOptions();
        List<String> untrustedOptions = new ArrayList<>(List.of(
                "-XX:TieredStopAtLevel=1",
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-UseLibmIntrinsic"));
        if (hasOtherRegionalData) {
            untrustedOptions.addAll(List.of("-Djava.locale.providers=CLDR,SPI", "-Djava.home=" + otherJdk));
        }
        cluster.setLaunchOptions(new LaunchOptions(options.workerHeap(), "", untrustedOptions));
        cluster.startNode("untrusted-1");
        cluster.setLaunchOptions(options);
        cluster.start();
    }

    /** Links every file of this JDK but the zone rules, whose copy has one more byte. */
    private static Path createJdkWithOtherZoneRules() throws IOException {
        Path jdk = Path.of(System.getProperty("java.home"));
        Path library = Files.createDirectories(directory.resolve("jdk/lib"));
        Files.createSymbolicLink(library.resolveSibling("conf"), jdk.resolve("conf"));
        try (Stream<Path> files = Files.list(jdk.resolve("lib"))) {
            for (Path file : files.filter(file -> !file.endsWith("tzdb.dat")).toList()) {
                Files.createSymbolicLink(library.resolve(file.getFileName()), file);
            }
        }
        Files.write(
                library.resolve("tzdb.dat"),
                Bytes.concat(Files.readAllBytes(jdk.resolve("lib/tzdb.dat")), new byte[1]));
        return library.getParent();
    }

    @AfterAll
    static void stopCluster() {
        cordon.close();
        administrator.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processWideStateIsPrivateToItsTaskOrDriver(boolean isReference) throws IOException {
        String describes = "-Dreducer.describes=true";
        Map<String, String> outputs = runBatch(
                "state",
                isReference,
                0,
                Map.of(
                        "plain",
                                List.of(
                                        describes,
                                        "-Dmapreduce.map.java.opts=-Xmx4g -XX:+UseConcMarkSweepGC -Dfile.encoding=utf8",
                                        "Describing"),
                        "locale", List.of(describes, "-Dchange=locale", "Changing"),
                        "properties", List.of(describes, "-Dchange=properties", "Changing"),
                        "reflection", List.of(describes, "-Dchange=zone", "Changing"),
                        "options",
                                List.of(
                                        describes,
                                        "-Dmapreduce.map.java.opts=-Dward=er -Dfile.encoding=latin1",
                                        "-Dmapreduce.reduce.env=TZ=Africa/Lagos",
                                        "Describing"),
                        "driver", List.of(describes, "-Ddriver.zone=America/Lima", "Describing"),
                        "libraries", List.of("Libraries")));
        String reduced = " | " + CLUSTER + "\t1\n";
        assertThat(outputs)
                .containsAllEntriesOf(Map.of(
                        "plain/part-r-00000", CLUSTER + reduced,
                        "locale/part-r-00000", CLUSTER + " > Asia/Kolkata ja_JP UTF-8 -" + reduced,
                        "properties/part-r-00000", CLUSTER + " > Asia/Kolkata de_DE UTF-8 icu" + reduced,
                        "reflection/part-r-00000", CLUSTER + " > Pacific/Fiji de_DE UTF-8 -" + reduced,
                        "options/part-r-00000", "Asia/Kolkata de_DE ISO-8859-1 er | Africa/Lagos de_DE UTF-8 -\t1\n",
                        "driver/part-r-00000", CLUSTER + reduced,
                        "libraries/part-r-00000", "Logger FastMath Gson\t4\n"));
        assertThat(outputs.entrySet())
                .filteredOn(file -> file.getKey().endsWith("/driver"))
                .hasSize(7)
                .allSatisfy(file -> assertThat(file.getValue())
                        .isEqualTo(file.getKey().equals("driver/driver") ? "America/Lima" : "Asia/Kolkata"));
        if (!isReference) {
            assertThat(listReasons("/state/plain")).doesNotContain("process of its own");
            assertThat(listReasons("/state/locale"))
                    .contains("process of its own, because its code calls Locale.setDefault");
        }
    }

    @Test
    void comparatorForOneOfHadoopsClassesNeedsAProcess() throws IOException {
        assertThat(runBatch("comparator", false, 0, Map.of("job", List.of("Registering"))))
                .containsEntry("job/part-r-00000", "lines\t4\n");
        assertThat(listReasons("/comparator/job"))
                .contains("process of its own, because its code calls WritableComparator.define");
    }

    @Test
    void changeThroughAHandleOrAFieldStaysInItsJob() throws IOException {
        String name = "org.apache.hadoop.io.VIntWritable";
        String group = "mapreduce.mapper.regexmapper..group";
        Map<String, List<String>> changes =
                Map.of("handle", List.of("-Droute=handle", "Naming"), "field", List.of("-Droute=field", "Naming"));

        assertThat(runBatch("changes", false, 0, changes))
                .containsEntry("handle/part-r-00000", "ward " + group + "\t4\n")
                .containsEntry("field/part-r-00000", name + " ward\t4\n");
        assertThat(runBatch("names", false, 0, Map.of("job", List.of("Naming"))))
                .containsEntry("job/part-r-00000", name + " " + group + "\t4\n");
    }

    @Test
    void tablesThatTogetherExceedTheHeapNeedNoProcess() throws IOException {
        Map<String, List<String>> batch = new TreeMap<>();
        for (int index = 0; index < 12; index++) {
            batch.put("instance" + index, List.of("Table"));
            batch.put("static" + index, List.of("StaticTable"));
        }
        List<Long> processIds = listProcessIds();
        Map<String, String> outputs = runBatch("tables", false, 0, batch);
        for (String name : batch.keySet()) {
            assertThat(outputs)
                    .containsEntry(name + "/part-r-00000", name.startsWith("static") ? "lines 0\t4\n" : "rate 0\t4\n");
            assertThat(listReasons("/tables/" + name)).doesNotContain("process of its own");
        }
        assertThat(listProcessIds()).isEqualTo(processIds);
    }

    @Test
    void jobNeverKeepsTheResultOfAnExhaustedHeap() throws IOException {
        Map<String, String> outputs =
                runBatch("heap", false, 1, Map.of("tolerant", List.of("Tolerant"), "hoarding", List.of("Hoarding")));
        assertThat(outputs).containsEntry("tolerant/part-r-00000", "size " + (24 << 20) + "\t4\n");
        assertThat(getReport("/heap/hoarding").getFailure()).contains("OutOfMemoryError");
        assertThat(listReasons("/heap/hoarding")).contains("process of its own, because its tasks ran out of memory");
    }

    @Test
    void loopingJobLeavesThreadsToOthers() throws IOException {
        var looping = cordon.startCommand(
                "jar",
                "--placement=trusted",
                "jobs.jar",
                NeighborJobs.class.getName(),
                "Looping",
                "/input",
                "/looping");
        while (jobs.listJobs("").stream()
                .noneMatch(report -> report.getOutputPath().equals("/looping"))) {
            assertThat(looping.result()).isNotDone();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
        assertThat(runBatch("beside", false, 0, Map.of("plain", List.of("Plain"))))
                .containsEntry("plain/part-r-00000", "lines\t4\n");
        assertThat(getReport("/looping").getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
        jobs.killJob(getReport("/looping").getId());
        assertThat(looping.result().join().exitStatus()).isEqualTo(1);
    }

    @Test
    void untrustedWorkerWithOtherLocaleDataMapsNoJob() throws IOException {
        assertThat(runBatch(
                        "locales", false, 0, Map.of("plain", List.of("Plain"), "formatting", List.of("Formatting"))))
                .containsEntry("formatting/part-r-00000", "0,5\t4\n");
        assertThat(getReport("/locales/plain").getRowsMappedUntrusted()).isZero();
        assertThat(getReport("/locales/formatting").getRowsMappedUntrusted()).isZero();
        assertThat(cordon.getCluster().getNodeDirectory("untrusted-1").resolve(NodeProcess.LOG_FILE))
                .content()
                .contains("differ in the locale data");
    }

    @Test
    void untrustedWorkerWithOtherZoneRulesMapsNoJobThatUsesThem() throws IOException {
        assertMappedInside("Zoned", "1969-12-31T19:00:02-05:00[America/Lima]", "the time zone rules");
    }

    @Test
    void untrustedWorkerWithOtherMathResultsMapsNoJobThatUsesThem() throws IOException {
        assumeTrue(
                System.getProperty("os.arch").equals("amd64"), "Only there does UseLibmIntrinsic change the results");
        assertMappedInside("Trigonometric", Double.toString(Math.sin(2)), "Math.sin");
    }

    /** It runs last, since it replaces the untrusted worker. */
    @Test
    @Order(Integer.MAX_VALUE)
    void untrustedWorkerWithOnlyOtherMathResultsMapsTheOtherJobs() throws IOException {
        assumeTrue(
                System.getProperty("os.arch").equals("amd64"), "Only there does UseLibmIntrinsic change the results");
        cordon.getCluster().killNode("untrusted-1");
        startNodes(false);
        // A job stays inside until the restarted worker has reported its blocks.
        long rowCount = 0;
        for (int index = 0; index < 10 && rowCount < LINE_COUNT; index++) {
            runBatch("control" + index, false, 0, Map.of("job", List.of("Plain")));
            rowCount = getReport("/control" + index + "/job").getRowsMappedUntrusted();
        }
        assertThat(rowCount).isEqualTo(LINE_COUNT);
        runBatch("sine", false, 0, Map.of("job", List.of("Trigonometric")));
        assertThat(getReport("/sine/job").getRowsMappedUntrusted()).isZero();
    }

    private static void assertMappedInside(String mapper, String expectedKey, String difference) throws IOException {
        assertThat(runBatch(mapper, false, 0, Map.of("job", List.of(mapper))))
                .containsEntry("job/part-r-00000", expectedKey + "\t4\n");
        assertThat(getReport("/" + mapper + "/job").getRowsMappedUntrusted()).isZero();
        assertThat(cordon.getCluster().getNodeDirectory("untrusted-1").resolve(NodeProcess.LOG_FILE))
                .content()
                .containsPattern("differ in (.+ and in )?" + Pattern.quote(difference));
    }

    @Test
    void trustedWorkersInDifferentTimeZonesNeverShareAJob() throws IOException {
        Path file = cordon.getCluster().getNodeDirectory("trusted-2").resolve(NodeConfig.CONFIG_FILE);
        String settings = Files.readString(file);
        LaunchOptions options = cordon.getCluster().getLaunchOptions();
        Files.writeString(file, settings.replace("Asia/Kolkata", "Africa/Lagos"));
        restartWorker(options);
        try {
            runBatch("zones", false, 0, Map.of("job", List.of("-Dmapreduce.job.reduces=4", "Plain")));
            assertThat(listReasons("/zones/job"))
                    .contains("differs from the planning worker in the Java version, time zone");
        } finally {
            Files.writeString(file, settings);
            restartWorker(options);
        }
    }

    @Test
    void trustedWorkersThatDifferNeverShareAJob() throws IOException {
        LocalCluster cluster = cordon.getCluster();
        LaunchOptions options = cluster.getLaunchOptions();
        restartWorker(new LaunchOptions(
                options.workerHeap(), "", List.of("-XX:TieredStopAtLevel=1", "-Djava.locale.providers=SPI,CLDR")));
        try {
            assertThat(runBatch("unlike", false, 0, Map.of("slow", List.of("-Dmapreduce.job.reduces=4", "Formatting")))
                            .values())
                    .contains("0,5\t4\n");
            assertThat(listReasons("/unlike/slow")).contains("differs from the planning worker in the locale data");
        } finally {
            restartWorker(options);
        }
    }

    @Test
    void retryReplacesTheFilesOfItsOwnTaskOnly() throws IOException {
        Map<String, String> outputs = runBatch(
                "retry",
                false,
                1,
                Map.of(
                        "own",
                        List.of(
                                "-Dside.file=/side/own-TASK",
                                "-Dmarker.file=" + directory.resolve("own-crash"),
                                "Crashing"),
                        "common",
                        List.of(
                                "-Dside.file=/side/common",
                                "-Dmarker.file=" + directory.resolve("common-crash"),
                                "Crashing")));
        assertThat(outputs).containsEntry("own/part-r-00000", "lines\t4\n");
        assertThat(directory.resolve("own-crash")).exists();
        assertThat(getReport("/retry/own").getAttemptsFailed()).isGreaterThan(1);
        assertThat(getReport("/retry/common").getFailure()).contains("FileAlreadyExistsException");
    }

    @Test
    void workerWhoseThreadFailsIsStartedAgain() throws IOException {
        Map<String, String> outputs = runBatch(
                "exit",
                false,
                0,
                Map.of("job", List.of("-Dmarker.file=" + directory.resolve("marker"), "FailingThread")));
        assertThat(outputs).containsEntry("job/part-r-00000", "lines\t4\n");
        assertThat(WORKER_IDS)
                .anySatisfy(id -> assertThat(
                                cordon.getCluster().getNodeDirectory(id).resolve(NodeProcess.LOG_FILE))
                        .content()
                        .containsSubsequence("Thread essential failed, so the process exits", "is ready"));
    }

    private static void restartWorker(LaunchOptions options) throws IOException {
        cordon.getCluster().setLaunchOptions(options);
        cordon.getCluster().killNode("trusted-2");
        cordon.getCluster().start();
    }

    /** Returns the files of all the jobs' output directories. */
    private static Map<String, String> runBatch(
            String batchName, boolean isReference, int expectedStatus, Map<String, List<String>> argumentsByName)
            throws IOException {
        String root = isReference ? directory.toString() : "";
        List<String> manifest = new ArrayList<>(List.of("jobs:"));
        argumentsByName.forEach((name, arguments) ->
                manifest.add("- {name: %s, jar: jobs.jar, class: %s, args: ['%s', %s/input, %4$s/%s/%1$s]}"
                        .formatted(
                                name, NeighborJobs.class.getName(), String.join("', '", arguments), root, batchName)));
        Files.write(directory.resolve(batchName + ".yaml"), manifest);
        CommandResult result =
                cordon.run("batch", isReference ? "--reference" : "--placement=untrusted", batchName + ".yaml");
        assertThat(result.exitStatus()).as(result.toString()).isEqualTo(expectedStatus);
        return isReference ? TestCluster.readTree(directory.resolve(batchName)) : cordon.downloadTree("/" + batchName);
    }

    private static List<Long> listProcessIds() {
        return WORKER_IDS.stream()
                .map(id -> cordon.getCluster().findProcess(id).orElseThrow().pid())
                .toList();
    }

    private static String listReasons(String outputPath) throws IOException {
        return String.join("\n", getReport(outputPath).getPlacementReasonsList());
    }

    private static JobReport getReport(String outputPath) throws IOException {
        return jobs.listJobs("").stream()
                .filter(report -> report.getOutputPath().equals(outputPath))
                .findFirst()
                .orElseThrow();
    }
}
