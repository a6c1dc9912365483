package dev.cordon.bench;

import com.google.common.hash.Hashing;
import dev.cordon.bench.night.Checkout;
import dev.cordon.bench.night.Launcher;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.bench.night.Workload;
import dev.cordon.bench.night.Workload.Run;
import dev.cordon.bench.peers.CordonEngine;
import dev.cordon.bench.peers.Engine;
import dev.cordon.bench.peers.PeerProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code cordon bench peers}. */
@Command(
        name = "peers",
        description = "Times the night's jobs on Cordon's trusted pool and on other engines, and compares the answers.",
        showDefaultValues = true,
        mixinStandardHelpOptions = true)
@SuppressWarnings("NullAway.Init")
final class PeersCommand implements Callable<Integer> {
    private static final List<String> ENGINES = List.of("cordon", "spark", "duckdb", "loop", "hadoop");
    /** The other engines have no ports of the clinic's jobs. */
    private static final List<String> CLINIC_ENGINES = List.of("cordon", "hadoop");

    @Spec
    private CommandSpec command;

    @Mixin
    private DataOptions dataOptions;

    @Option(names = "--directory", required = true, description = "Keeps the data and its Parquet copy for later runs.")
    private Path directory;

    @Option(
            names = "--engines",
            split = ",",
            description = "The first one's answers are the expected ones. Default: all.",
            showDefaultValue = Visibility.NEVER)
    private List<String> engineNames = List.of();

    @Option(names = "--threads", description = "Task threads of each engine.")
    private int threadCount = 2;

    @Option(names = "--repeat", description = "The number of rounds, in each of which every engine starts anew.")
    private int repeatCount = 3;

    @Option(names = "--jobs-per-class", description = "Runs at most this many jobs of each class, evenly spaced.")
    private int maxJobsPerClass = 180;

    @Option(names = "--jobs", paramLabel = "REGEX", description = "Selects the runs in whose CLASS/NAME it is found.")
    private Pattern runPattern = Pattern.compile("");

    @Option(names = "--night", description = "Submits the jobs of all classes at once, instead of one at a time.")
    private boolean overlapsJobs;

    @Option(names = "--warm", description = "Runs the jobs twice in each round, and reports the second pass apart.")
    private boolean hasWarmPass;

    private final Map<String, Long> expectedChecksums = new HashMap<>();
    private boolean differs;

    @Override
    public Integer call() throws IOException {
        if (dataOptions.isWarehouse()) {
            throw new ParameterException(
                    command.commandLine(), "for --profile warehouse, 'bench night' measures Hadoop");
        }
        Workload workload = dataOptions.toWorkload();
        List<String> engines = !engineNames.isEmpty() ? engineNames : dataOptions.isClinic() ? CLINIC_ENGINES : ENGINES;
        if (!(dataOptions.isClinic() ? CLINIC_ENGINES : ENGINES).containsAll(engines)) {
            throw new ParameterException(
                    command.commandLine(), "--engines " + engines + " names one that lacks this profile's jobs");
        }
        Path work = directory.toAbsolutePath().resolve(workload.getName()).resolve("peers");
        NightWorkspace workspace = new NightWorkspace(workload, directory, work, false);
        Launcher launcher = Launcher.forCluster(work.resolve("cluster"));
        Checkout checkout = Checkout.find();
        if (!engines.equals(List.of("cordon"))) {
            checkout.build("-Ppeers", "-pl", ":cordon-peers", "-am");
        }
        Map<String, List<Run>> runsByClass = selectRuns(workload.listRuns());
        Map<String, Map<String, List<Engine.Measurement>>> results = new TreeMap<>();
        for (int round = 0; round < repeatCount; round++) {
            for (String name : engines) {
                try (Engine engine = name.equals("cordon")
                        ? new CordonEngine(launcher, workspace, threadCount, overlapsJobs)
                        : new PeerProcess(name, checkout.root(), workspace, work, threadCount, overlapsJobs)) {
                    // One job that is not timed loads the engine's own classes.
                    measureRuns(name, engine, workload.listRuns().subList(0, 1), work);
                    for (String pass : hasWarmPass ? List.of("cold", "warm") : List.of("cold")) {
                        for (Map.Entry<String, List<Run>> jobClass : runsByClass.entrySet()) {
                            results.computeIfAbsent(pass + " " + jobClass.getKey(), _ -> new LinkedHashMap<>())
                                    .computeIfAbsent(name, _ -> new ArrayList<>())
                                    .add(measureRuns(name, engine, jobClass.getValue(), work));
                        }
                    }
                }
            }
        }
        printResults(results, workload.getRowCount() / 1e6);
        return differs ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    private Map<String, List<Run>> selectRuns(List<Run> allRuns) {
        Map<String, List<Run>> runsByClass = allRuns.stream()
                .filter(run ->
                        runPattern.matcher(run.group() + "/" + run.name()).find())
                .collect(Collectors.groupingBy(Run::group, TreeMap::new, Collectors.toList()));
        runsByClass.replaceAll((_, runs) -> sampleRuns(runs));
        List<Run> night = allRuns.stream()
                .filter(run -> runsByClass.getOrDefault(run.group(), List.of()).contains(run))
                .toList();
        return overlapsJobs ? Map.of("night", night) : runsByClass;
    }

    private Engine.Measurement measureRuns(String name, Engine engine, List<Run> runs, Path work) throws IOException {
        Path output = work.resolve("output");
        NightWorkspace.deleteTree(output);
        Engine.Measurement measurement = engine.runJobs(runs, output);
        for (Run run : measurement.runs()) {
            long checksum = computeLineChecksum(output.resolve(run.name()));
            if (expectedChecksums.computeIfAbsent(run.name(), _ -> checksum) != checksum) {
                // Hadoop does not keep values in input order, which some jobs depend on.
                differs |= !name.equals("hadoop");
                command.commandLine().getOut().println(name + " gives another answer for " + run.name());
            }
        }
        NightWorkspace.deleteTree(output);
        return measurement;
    }

    private void printResults(Map<String, Map<String, List<Engine.Measurement>>> results, double millionRows) {
        PrintWriter out = command.commandLine().getOut();
        out.printf(
                "%-28s %-8s %5s  %-32s %-32s %s%n",
                "Pass and class",
                "Engine",
                "Jobs",
                "CPU-s per job and million rows",
                "CPU-s, all jobs",
                "Elapsed s, all jobs");
        results.forEach((jobClass, byEngine) -> byEngine.forEach((name, measurements) -> {
            int jobCount = measurements.getFirst().runs().size();
            if (jobCount > 0) {
                out.printf(
                        "%-28s %-8s %5d  %-32s %-32s %s%n",
                        jobClass,
                        name,
                        jobCount,
                        describe(measurements.stream()
                                .map(measurement -> measurement.cpuSeconds() / jobCount / millionRows)),
                        describe(measurements.stream().map(Engine.Measurement::cpuSeconds)),
                        describe(measurements.stream().map(Engine.Measurement::elapsedSeconds)));
            }
        }));
        out.flush();
    }

    private List<Run> sampleRuns(List<Run> runs) {
        int count = Math.min(runs.size(), maxJobsPerClass);
        return IntStream.range(0, count)
                .mapToObj(index -> runs.get(index * runs.size() / count))
                .toList();
    }

    /** The median and the range. */
    private static String describe(Stream<Double> values) {
        List<Double> sorted = values.sorted().toList();
        return String.format(
                Locale.ROOT, "%.3f (%.3f to %.3f)", sorted.get(sorted.size() / 2), sorted.getFirst(), sorted.getLast());
    }

    /** Independent of the order of lines and of their division into files. */
    private static long computeLineChecksum(Path output) throws IOException {
        long checksum = 0;
        try (Stream<Path> paths = Files.walk(output)) {
            for (Path path : paths.filter(file -> file.getFileName().toString().startsWith("part"))
                    .toList()) {
                try (Stream<String> lines = Files.lines(path)) {
                    checksum += lines.mapToLong(line -> Hashing.murmur3_128()
                                    .hashString(line, StandardCharsets.UTF_8)
                                    .asLong())
                            .sum();
                }
            }
        }
        return checksum;
    }
}
