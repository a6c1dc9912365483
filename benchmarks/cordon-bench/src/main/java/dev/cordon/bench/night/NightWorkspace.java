package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cordon.bench.night.Workload.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The night's data and reference digests, which are made on first use and kept for later runs, and its jobs. */
public final class NightWorkspace {
    /** The reference sorts a job's map output in memory, so its parallelism is bounded by the heap too. */
    private static final long ROWS_IN_REFERENCE_MEMORY = 160_000_000;

    private final Workload workload;
    private final boolean hasNewRows;
    private final Path directory;
    private final Path temporaryDirectory;

    /** The data is kept below {@code parent}. The caller deletes {@code temporaryDirectory}, on the same file system. */
    public NightWorkspace(Workload workload, Path parent, Path temporaryDirectory, boolean hasNewRows)
            throws IOException {
        this.workload = workload;
        this.hasNewRows = hasNewRows;
        this.temporaryDirectory = Files.createDirectories(temporaryDirectory.toAbsolutePath());
        directory = Files.createDirectories(
                parent.toAbsolutePath().resolve(workload.getName() + (hasNewRows ? "-new" : "")));
        workload.writeJars(temporaryDirectory);
    }

    public static void deleteTree(Path root) throws IOException {
        if (Files.exists(root)) {
            MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Copies files and directories with their attributes. A socket has no content, and is left out. */
    public static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.filter(path -> Files.isRegularFile(path) || Files.isDirectory(path))
                    .toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    /** Writes night.yaml, which expects the jars beside it. Unless {@code overlapsJobs}, each run waits for the last. */
    public static Path writeManifest(List<Run> runs, boolean overlapsJobs, Path directory) throws IOException {
        return writeManifest(runs, overlapsJobs, _ -> false, directory);
    }

    static Path writeManifest(
            List<Run> runs, boolean overlapsJobs, Predicate<Run> hasIndependentLibraries, Path directory)
            throws IOException {
        YAMLMapper yaml = new YAMLMapper();
        ObjectNode manifest = yaml.createObjectNode();
        ArrayNode jobs = manifest.putArray("jobs");
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            ObjectNode job = jobs.addObject()
                    .put("name", run.name())
                    .put("jar", run.jarName())
                    .put("class", run.className());
            run.arguments().forEach(job.putArray("args")::add);
            if (hasIndependentLibraries.test(run)) {
                job.put("independent_libraries", true);
            }
            if (!overlapsJobs && index > 0) {
                job.putArray("after").add(runs.get(index - 1).name());
            }
        }
        return Files.write(directory.resolve("night.yaml"), yaml.writeValueAsBytes(manifest));
    }

    public Path writeManifest(List<Run> runs, boolean overlapsJobs) throws IOException {
        return writeManifest(runs, overlapsJobs, temporaryDirectory);
    }

    public Workload getWorkload() {
        return workload;
    }

    /** Names the data's parameters. */
    public String getName() {
        return directory.getFileName().toString();
    }

    /** Holds the jars and the manifest. */
    Path getTemporaryDirectory() {
        return temporaryDirectory;
    }

    public Path getScratchDirectory() {
        return temporaryDirectory.resolve("scratch");
    }

    public Path getDataDirectory() throws IOException {
        Path data = directory.resolve("data");
        if (!Files.exists(data)) {
            deleteTree(getScratchDirectory());
            workload.generate(Files.createDirectories(getScratchDirectory()));
            if (hasNewRows) {
                workload.generateNewRows(getScratchDirectory());
            }
            Files.move(getScratchDirectory(), data);
        }
        return data;
    }

    /** The history for {@code day} 0, and otherwise that day's files. */
    Path getDayDirectory(DailyWorkload days, int day) throws IOException {
        Path history = getDataDirectory();
        Path dayDirectory = day == 0 ? history : history.resolveSibling("day-" + day);
        if (!Files.exists(dayDirectory)) {
            Path written = Files.createTempDirectory(temporaryDirectory, "day");
            days.generateDay(written, day);
            Files.move(written, dayDirectory);
        }
        return dayDirectory;
    }

    /** Fills {@code target} with hard links to the files of all days up to {@code lastDay}. */
    Path linkDays(DailyWorkload days, int lastDay, Path target) throws IOException {
        for (int day = 0; day <= lastDay; day++) {
            Path source = getDayDirectory(days, day);
            try (Stream<Path> paths = Files.walk(source)) {
                for (Path path : paths.toList()) {
                    Path link = target.resolve(source.relativize(path));
                    if (Files.isDirectory(path)) {
                        Files.createDirectories(link);
                    } else if (!Files.exists(link)) {
                        Files.createLink(link, path);
                    }
                }
            }
        }
        return target;
    }

    /** The files of {@code table} whose arrival starts the clock, or its other files. */
    List<Path> listFiles(String table, boolean areNew) throws IOException {
        try (Stream<Path> files = Files.list(getDataDirectory().resolve(table))) {
            return files.filter(file -> workload.isNewRowsFile(file) == areNew)
                    .sorted()
                    .toList();
        }
    }

    boolean hasNewRows() {
        return hasNewRows;
    }

    /** The options of {@code cordon batch} that set the manifest's variables. */
    List<String> formatVariables(Object dataPath, Object outputPath, boolean withNewRows) {
        return formatVariables(workload.getVariables(dataPath.toString(), withNewRows), outputPath);
    }

    static List<String> formatVariables(Map<String, String> variables, Object outputPath) {
        return Stream.concat(
                        variables.entrySet().stream()
                                .map(variable -> "--set=" + variable.getKey() + "=" + variable.getValue()),
                        Stream.of("--set=OUTPUT=" + outputPath))
                .toList();
    }

    /**
     * The digests of all runs, cached by the data's parameters and the hashes of the jars and the manifest. A checkout
     * has those of the published figures.
     */
    public OutputDigests getReferenceDigests(Launcher launcher) throws IOException {
        List<Run> runs = workload.listRuns();
        Path manifest = writeManifest(runs, true);
        Hasher hasher = Hashing.sha256().newHasher().putBytes(Files.readAllBytes(manifest));
        for (String jarName : runs.stream().map(Run::jarName).distinct().toList()) {
            hasher.putBytes(Files.readAllBytes(temporaryDirectory.resolve(jarName)));
        }
        String name = getName() + "-" + hasher.hash().toString().substring(0, 16) + ".sha256";
        Path published = launcher.executable()
                .resolve("../../benchmarks/cordon-bench/digests")
                .normalize()
                .resolve(name);
        Path cached = Files.exists(published) ? published : directory.resolve(name);
        if (!Files.exists(cached)) {
            Path written = temporaryDirectory.resolve("reference.tmp");
            runReference(
                            launcher,
                            runs,
                            workload.getVariables(getDataDirectory().toString(), hasNewRows))
                    .write(written);
            Files.move(written, cached);
        }
        return OutputDigests.read(cached);
    }

    /** The digests of {@code runs} on the history and the days up to {@code day}. They are not cached. */
    public OutputDigests computeReferenceDigests(Launcher launcher, DailyWorkload days, List<Run> runs, int day)
            throws IOException {
        Path data = linkDays(days, day, temporaryDirectory.resolve("days"));
        OutputDigests digests = runReference(launcher, runs, days.getVariablesOfDay(data.toString(), day));
        deleteTree(data);
        return digests;
    }

    private OutputDigests runReference(Launcher launcher, List<Run> runs, Map<String, String> variables)
            throws IOException {
        Path output = getScratchDirectory();
        deleteTree(output);
        launcher.run(
                "batch",
                "--reference",
                "--parallel",
                Math.clamp(
                        ROWS_IN_REFERENCE_MEMORY / workload.getRowCount(),
                        1,
                        Runtime.getRuntime().availableProcessors()),
                formatVariables(variables, output),
                writeManifest(runs, true));
        OutputDigests digests = OutputDigests.compute(output);
        deleteTree(output);
        return digests;
    }
}
