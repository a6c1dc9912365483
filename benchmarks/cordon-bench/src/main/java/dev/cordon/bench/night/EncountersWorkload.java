package dev.cordon.bench.night;

import com.google.common.collect.ImmutableMap;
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
import java.util.Map;

/** The wide and the narrow night. */
public record EncountersWorkload(DataSpec spec) implements Workload {
    private static final String NEW_ROWS_FILE = "encounters-new.csv";

    /** Writes night.yaml, whose variables are {@code INPUT}, {@code FACILITIES} and {@code OUTPUT}. */
    public static Path writeManifest(List<JobRun> runs, Path directory) throws IOException {
        return NightWorkspace.writeManifest(
                runs.stream().map(EncountersWorkload::convertRun).toList(), true, directory);
    }

    public static Run convertRun(JobRun run) {
        return new Run(
                run.name(),
                (run.category() + ", " + run.work()).toLowerCase(Locale.ROOT).replace('_', ' '),
                NightJobs.JAR_NAME,
                run.className(),
                run.resolveArguments("${INPUT}", "${FACILITIES}", "${OUTPUT}"),
                null);
    }

    @Override
    public String getName() {
        return String.format(
                Locale.ROOT,
                "%s-%d-seed%d-notes%s",
                spec.profile().name().toLowerCase(Locale.ROOT),
                spec.rowCount(),
                spec.seed(),
                spec.withheldNoteShare());
    }

    @Override
    public long getRowCount() {
        return spec.rowCount();
    }

    @Override
    public void generate(Path dataDirectory) throws IOException {
        Dataset.generate(spec, dataDirectory);
    }

    /** The rows come from the next seed. */
    @Override
    public void generateNewRows(Path dataDirectory) throws IOException {
        DataSpec newSpec = new DataSpec(
                spec.profile(), Math.max(1, spec.rowCount() / 100), spec.seed() + 1, spec.withheldNoteShare());
        Dataset generated = Dataset.generate(newSpec, dataDirectory.resolve("new"));
        try (BufferedWriter writer = Files.newBufferedWriter(
                new Dataset(dataDirectory).getEncountersDirectory().resolve(NEW_ROWS_FILE))) {
            int headerLineCount = 0;
            for (Path file : generated.listEncounterFiles()) {
                List<String> lines = Files.readAllLines(file);
                writer.write(String.join("\n", lines.subList(headerLineCount, lines.size())) + "\n");
                headerLineCount = 1;
            }
        }
        NightWorkspace.deleteTree(generated.directory());
    }

    @Override
    public boolean isNewRowsFile(Path file) {
        return file.endsWith(NEW_ROWS_FILE);
    }

    @Override
    public Map<String, Path> getPolicies(Path dataDirectory) {
        Dataset dataset = new Dataset(dataDirectory);
        return ImmutableMap.of(
                "encounters", dataset.getEncountersPolicy(), "facilities", dataset.getFacilitiesPolicy());
    }

    @Override
    public List<Run> listRuns() throws IOException {
        return NightJobs.listRuns().stream().map(EncountersWorkload::convertRun).toList();
    }

    @Override
    public void writeJars(Path directory) throws IOException {
        NightJobs.writeJar(directory);
    }

    @Override
    public Map<String, String> getVariables(String dataPath, boolean hasNewRows) {
        return Map.of("INPUT", dataPath + "/encounters", "FACILITIES", dataPath + "/facilities");
    }
}
