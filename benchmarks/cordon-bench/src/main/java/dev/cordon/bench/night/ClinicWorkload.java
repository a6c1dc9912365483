package dev.cordon.bench.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.cordon.bench.clinic.ClinicData;
import dev.cordon.bench.clinic.ClinicTable;
import dev.cordon.bench.clinic.Vocabulary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The clinic night. Its jars are embedded as resources, so that no job class is on the engine's class path. */
public record ClinicWorkload(
        long encounterCount, long seed, @Nullable Path vocabularyDirectory) implements DailyWorkload {
    /** Surnames that {@code cordon explain} and the ingest list. Most are also words of column names. */
    static final List<String> ALLOWED_WORDS = List.of(
            ("patient payer code days day age heart state city race first last test dose class route cost low high"
                            + " service comment lab english home other")
                    .split(" "));

    private static final List<String> AUTHORS = List.of("finance", "quality", "research");

    @Override
    public String getName() {
        return "clinic-" + encounterCount + "-seed" + seed + (vocabularyDirectory == null ? "" : "-vocabulary");
    }

    @Override
    public long getRowCount() {
        return 3 * encounterCount;
    }

    @Override
    public void generate(Path dataDirectory) throws IOException {
        createData().write(dataDirectory);
    }

    @Override
    public void generateNewRows(Path dataDirectory) throws IOException {
        createData().writeNewRows(dataDirectory);
    }

    @Override
    public void generateDay(Path dataDirectory, int day) throws IOException {
        createData().writeDay(dataDirectory, day);
    }

    @Override
    public String getCorrectedTable() {
        return ClinicTable.LAB_RESULTS.getName();
    }

    @Override
    public OutputDigests computeDigests(Path outputDirectory) throws IOException {
        return OutputDigests.compute(outputDirectory);
    }

    @Override
    public boolean isNewRowsFile(Path file) {
        return file.getFileName().toString().contains(ClinicData.NEW_FILE_SUFFIX);
    }

    @Override
    public Map<String, Path> getPolicies(Path dataDirectory) {
        Map<String, Path> policies = new LinkedHashMap<>();
        for (ClinicTable table : ClinicTable.values()) {
            policies.put(table.getName(), dataDirectory.resolve(table.getName() + ".yaml"));
        }
        return policies;
    }

    @Override
    public List<String> listAllowedWords() {
        return ALLOWED_WORDS;
    }

    @Override
    public List<Run> listRuns() throws IOException {
        List<Run> runs = new ArrayList<>();
        for (String author : AUTHORS) {
            new String(readResource(author + ".tsv"), UTF_8)
                    .lines()
                    .skip(1)
                    .forEach(line -> runs.add(parseRun(author, List.of(line.split("\t")))));
        }
        return runs;
    }

    @Override
    public void writeJars(Path directory) throws IOException {
        for (String author : AUTHORS) {
            Files.write(directory.resolve(author + ".jar"), readResource(author + "-embedded.jar"));
        }
    }

    @Override
    public Map<String, String> getVariables(String dataPath, boolean hasNewRows) {
        return Map.of("DATA", dataPath, "DATE", hasNewRows ? "2027-01-07" : "2026-12-31");
    }

    /** The fields are the name, the class, the columns that the mappers compute with, and the arguments. */
    private static Run parseRun(String author, List<String> fields) {
        Map<String, Boolean> eligibleTables = new TreeMap<>();
        for (String label : fields.get(2).split(",")) {
            String[] parts = label.split("\\.");
            boolean isWithheld =
                    ClinicTable.valueOf(parts[0].toUpperCase(Locale.ROOT)).isSensitive(parts[1])
                            || label.equals("notes.text");
            eligibleTables.merge(parts[0], !isWithheld, Boolean::logicalAnd);
        }
        String group = eligibleTables.containsKey("notes")
                ? "notes"
                : author + (eligibleTables.containsValue(true) ? "" : ", not eligible");
        return new Run(
                fields.get(0), group, author + ".jar", fields.get(1), fields.subList(3, fields.size()), eligibleTables);
    }

    private ClinicData createData() throws IOException {
        return new ClinicData(
                encounterCount,
                seed,
                vocabularyDirectory == null ? Vocabulary.invent() : Vocabulary.read(vocabularyDirectory));
    }

    private static byte[] readResource(String name) throws IOException {
        return Resources.toByteArray(Resources.getResource(ClinicData.class, name));
    }
}
