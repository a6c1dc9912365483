package dev.cordon.bench.night;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The data and the jobs of a night. Each table is the directory of its name below the data directory. */
public interface Workload {
    /**
     * One entry of the batch manifest.
     *
     * @param group the row of the report that counts this run
     * @param eligibleTables for each input table, whether its mapper computes with no withheld column; null without labels
     */
    record Run(
            String name,
            String group,
            String jarName,
            String className,
            List<String> arguments,
            @Nullable Map<String, Boolean> eligibleTables) {}

    /** The run that writes {@code outputPath}, which is relative to the night's output directory. */
    static Run findRun(List<Run> runs, String outputPath) {
        return runs.stream()
                .filter(run -> outputPath.startsWith(run.name()))
                .max(Comparator.comparingInt(run -> run.name().length()))
                .orElseThrow(() -> new IllegalArgumentException("no run writes " + outputPath));
    }

    /** Names the data's parameters. */
    String getName();

    /** The rows of the largest table. */
    long getRowCount();

    void generate(Path dataDirectory) throws IOException;

    /** Adds files with 1% more rows. */
    void generateNewRows(Path dataDirectory) throws IOException;

    boolean isNewRowsFile(Path file);

    /** The policy file of each table, in the order of ingest. */
    Map<String, Path> getPolicies(Path dataDirectory);

    /** The words that the owner declares ordinary before the ingest. */
    default List<String> listAllowedWords() {
        return List.of();
    }

    List<Run> listRuns() throws IOException;

    /** Writes the jars that the runs name. */
    void writeJars(Path directory) throws IOException;

    /** The manifest's variables but {@code OUTPUT}, for tables below {@code dataPath}. */
    Map<String, String> getVariables(String dataPath, boolean hasNewRows);
}
