package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cordon.bench.data.DataSpec;
import dev.cordon.bench.data.Dataset;
import dev.cordon.bench.jobs.JobRun;
import dev.cordon.bench.jobs.NightJobs;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** The night's data, jar, manifest and reference digests. Each is made on first use and kept for later runs. */
public final class NightWorkspace {
    /** The reference sorts a job's map output in memory, so its parallelism is bounded by the heap too. */
    private static final long ROWS_IN_REFERENCE_MEMORY = 160_000_000;

    private static final String NEW_ROWS_FILE = "encounters-new.csv";

    private final DataSpec spec;
    private final boolean hasNewRows;
    private final Path directory;
    private final Path jar;
    private final Path manifest;

    public NightWorkspace(DataSpec spec, Path parent) throws IOException {
        this(spec, parent, false);
    }

    /** With {@code hasNewRows}, the data has one more file, with 1% as many rows from the next seed. */
    public NightWorkspace(DataSpec spec, Path parent, boolean hasNewRows) throws IOException {
        this.hasNewRows = hasNewRows;
        this.spec = spec;
        directory = parent.toAbsolutePath()
                .resolve(String.format(
                        Locale.ROOT,
                        "%s-%d-seed%d-notes%s%s",
                        spec.profile().name().toLowerCase(Locale.ROOT),
                        spec.rowCount(),
                        spec.seed(),
                        spec.withheldNoteShare(),
                        hasNewRows ? "-new" : ""));
        Files.createDirectories(directory);
        jar = NightJobs.writeJar(directory);
        manifest = NightJobs.writeManifest(NightJobs.listRuns(), directory);
    }

    public static void deleteTree(Path root) throws IOException {
        if (Files.exists(root)) {
            MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Names the data's parameters. */
    public String getName() {
        return directory.getFileName().toString();
    }

    public Path getManifest() {
        return manifest;
    }

    /** A manifest of some runs. Unless {@code overlapsJobs}, each waits for the one before. */
    public Path writeManifest(List<JobRun> runs, boolean overlapsJobs) throws IOException {
        YAMLMapper yaml = new YAMLMapper();
        Path serialDirectory = Files.createDirectories(directory.resolve("serial"));
        NightJobs.writeJar(serialDirectory);
        Path file = NightJobs.writeManifest(runs, serialDirectory);
        JsonNode tree = yaml.readTree(file.toFile());
        for (int index = 1; !overlapsJobs && index < runs.size(); index++) {
            tree.path("jobs")
                    .get(index)
                    .withArrayProperty("after")
                    .add(runs.get(index - 1).name());
        }
        return Files.write(file, yaml.writeValueAsBytes(tree));
    }

    public Path getScratchDirectory() {
        return directory.resolve("scratch");
    }

    public Dataset getDataset() throws IOException {
        Path data = directory.resolve("data");
        if (!Files.exists(data)) {
            deleteTree(getScratchDirectory());
            Dataset dataset = Dataset.generate(spec, getScratchDirectory());
            if (hasNewRows) {
                addNewRows(dataset);
            }
            Files.move(getScratchDirectory(), data);
        }
        return new Dataset(data);
    }

    /** The file whose arrival starts the clock, if there is one. */
    public Optional<Path> findNewRowsFile() throws IOException {
        return hasNewRows
                ? Optional.of(getDataset().getEncountersDirectory().resolve(NEW_ROWS_FILE))
                : Optional.empty();
    }

    private void addNewRows(Dataset dataset) throws IOException {
        DataSpec newSpec = new DataSpec(
                spec.profile(), Math.max(1, spec.rowCount() / 100), spec.seed() + 1, spec.withheldNoteShare());
        Dataset generated = Dataset.generate(newSpec, dataset.directory().resolve("new"));
        try (BufferedWriter writer =
                Files.newBufferedWriter(dataset.getEncountersDirectory().resolve(NEW_ROWS_FILE))) {
            int headerLineCount = 0;
            for (Path file : generated.listEncounterFiles()) {
                List<String> lines = Files.readAllLines(file);
                writer.write(String.join("\n", lines.subList(headerLineCount, lines.size())) + "\n");
                headerLineCount = 1;
            }
        }
        deleteTree(generated.directory());
    }

    /** Cached by the data's parameters and the hashes of the jar and the manifest. */
    public OutputDigests getReferenceDigests(Launcher launcher) throws IOException {
        Path cached =
                directory.resolve("reference-" + OutputDigests.hashFile(jar).substring(0, 8)
                        + OutputDigests.hashFile(manifest).substring(0, 8) + ".sha256");
        if (!Files.exists(cached)) {
            Dataset dataset = getDataset();
            Path output = getScratchDirectory();
            deleteTree(output);
            launcher.run(
                    "batch",
                    "--reference",
                    "--parallel",
                    Math.clamp(
                            ROWS_IN_REFERENCE_MEMORY / spec.rowCount(),
                            1,
                            Runtime.getRuntime().availableProcessors()),
                    "--set=INPUT=" + dataset.getEncountersDirectory(),
                    "--set=FACILITIES=" + dataset.getFacilitiesDirectory(),
                    "--set=OUTPUT=" + output,
                    manifest);
            Path written = directory.resolve("reference.tmp");
            OutputDigests.compute(output).write(written);
            Files.move(written, cached);
            deleteTree(output);
        }
        return OutputDigests.read(cached);
    }
}
