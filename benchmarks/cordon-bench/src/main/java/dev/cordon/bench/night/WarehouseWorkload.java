package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The warehouse night, whose generator and jobs are the modules below {@code benchmarks/} of a checkout. */
public record WarehouseWorkload(
        Checkout checkout,
        long encounterCount,
        long seed,
        @Nullable Path vocabularyDirectory) implements DailyWorkload {
    private static final String LIBRARY_LIST = "target/libraries.classpath";
    private static final String LIBRARY_GROUP = "eligible, libraries";
    private static final List<String> TEAMS = List.of("revenue", "pharmacy", "informatics");
    private static final List<String> TABLES = List.of(
            "patients encounters charges claims medication_orders observations vitals notes facilities formulary chargemaster"
                    .split(" "));

    /** Builds the modules first. */
    public static WarehouseWorkload create(long encounterCount, long seed, @Nullable Path vocabularyDirectory)
            throws IOException {
        Checkout checkout = Checkout.find();
        checkout.build(
                "-f",
                "benchmarks/pom.xml",
                "dependency:build-classpath",
                "-DincludeScope=runtime",
                "-Dmdep.outputFile=" + LIBRARY_LIST);
        return new WarehouseWorkload(checkout, encounterCount, seed, vocabularyDirectory);
    }

    @Override
    public String getName() {
        return "warehouse-" + encounterCount + "-seed" + seed + (vocabularyDirectory == null ? "" : "-vocabulary");
    }

    @Override
    public long getRowCount() {
        return 3 * encounterCount;
    }

    @Override
    public void generate(Path dataDirectory) throws IOException {
        generateDay(dataDirectory, 0);
    }

    @Override
    public void generateNewRows(Path dataDirectory) throws IOException {
        generateDay(dataDirectory, 1);
    }

    /** Writes the history for {@code day} 0, and otherwise only the partitions of that many days after it. */
    @Override
    public void generateDay(Path dataDirectory, int day) throws IOException {
        List<Object> arguments =
                new ArrayList<>(List.of("dev.cordon.warehouse.Generator", dataDirectory, encounterCount, seed, day));
        if (vocabularyDirectory != null) {
            arguments.add(vocabularyDirectory);
        }
        runTool(arguments, ProcessBuilder.Redirect.INHERIT);
    }

    @Override
    public boolean isNewRowsFile(Path file) {
        String partition = file.getName(file.getNameCount() - 2).toString();
        return partition.startsWith("dt=")
                && LocalDate.parse(partition.substring(3)).isAfter(LAST_HISTORY_DATE);
    }

    @Override
    public Map<String, Path> getPolicies(Path dataDirectory) {
        Map<String, Path> policies = new LinkedHashMap<>();
        TABLES.forEach(table -> policies.put(table, dataDirectory.resolve(table + ".yaml")));
        return policies;
    }

    @Override
    public List<String> listAllowedWords() {
        return ClinicWorkload.ALLOWED_WORDS;
    }

    @Override
    public List<Run> listRuns() throws IOException {
        Map<String, JsonNode> columnsByTable = new TreeMap<>();
        Path resources = checkout.root().resolve("benchmarks/warehouse-data/src/main/resources/dev/cordon/warehouse");
        for (Map.Entry<String, Path> policy : getPolicies(resources).entrySet()) {
            columnsByTable.put(
                    policy.getKey(),
                    new YAMLMapper().readTree(policy.getValue().toFile()).path("columns"));
        }
        return Files.readAllLines(checkout.root().resolve("benchmarks/warehouse-runs.tsv")).stream()
                .skip(1)
                .map(line -> parseRun(List.of(line.split("\t")), columnsByTable))
                .toList();
    }

    @Override
    public void writeJars(Path directory) throws IOException {
        for (String team : TEAMS) {
            Files.copy(
                    checkout.root().resolve("benchmarks/warehouse-" + team + "/target/" + team + ".jar"),
                    directory.resolve(team + ".jar"),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    @Override
    public Map<String, String> getVariables(String dataPath, boolean hasNewRows) {
        return getVariablesOfDay(dataPath, hasNewRows ? 1 : 0);
    }

    @Override
    public String getCorrectedTable() {
        return "charges";
    }

    /** The third-party jars, as Maven has downloaded them, that the teams' jars bundle. */
    List<String> listLibraryJars() throws IOException {
        Set<String> jars = new TreeSet<>();
        for (String team : TEAMS) {
            jars.addAll(Splitter.on(':')
                    .trimResults()
                    .splitToList(Files.readString(checkout.root()
                            .resolve("benchmarks/warehouse-" + team)
                            .resolve(LIBRARY_LIST))));
        }
        return List.copyOf(jars);
    }

    /** The resources that the teams have written themselves, such as word lists. */
    List<Path> listOwnResources() throws IOException {
        try (Stream<Path> files =
                Files.walk(checkout.root().resolve("benchmarks/warehouse-informatics/src/main/resources"))) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    static boolean isEligibleWithLibraries(Run run) {
        return run.group().equals(LIBRARY_GROUP);
    }

    /** Digests the decoded records of the files below {@code outputDirectory}. */
    @Override
    public OutputDigests computeDigests(Path outputDirectory) throws IOException {
        Path file = outputDirectory.resolveSibling(outputDirectory.getFileName() + ".sha256");
        runTool(
                List.of("dev.cordon.warehouse.OutputDigester", outputDirectory),
                ProcessBuilder.Redirect.to(file.toFile()));
        return OutputDigests.read(file);
    }

    private void runTool(List<?> arguments, ProcessBuilder.Redirect output) throws IOException {
        int status =
                Checkout.waitForExit(Checkout.createJavaProcess(checkout.readClassPath("warehouse-data"), arguments)
                        .redirectOutput(output)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start());
        if (status != 0) {
            throw new IOException(arguments.getFirst() + " exited with status " + status);
        }
    }

    /** The fields are the name, the class, the columns that the mappers compute with, the libraries and the arguments. */
    private static Run parseRun(List<String> fields, Map<String, JsonNode> columnsByTable) {
        Map<String, Boolean> eligibleTables = new TreeMap<>();
        for (String label : fields.get(2).split(",")) {
            String[] parts = label.split("\\.", 2);
            JsonNode columns = columnsByTable.get(parts[0]);
            if (columns == null) {
                throw new IllegalArgumentException(
                        "the label " + label + " of " + fields.getFirst() + " names no table");
            }
            boolean isWithheld =
                    findColumnClass(columns, parts[1]).equals("sensitive") || label.equals("notes.sections.text");
            eligibleTables.merge(parts[0], !isWithheld, Boolean::logicalAnd);
        }
        String group = eligibleTables.containsKey("notes")
                ? "notes"
                : !eligibleTables.containsValue(true)
                        ? "not eligible"
                        : fields.get(3).equals("none") ? "eligible, plain" : LIBRARY_GROUP;
        String team = fields.getFirst().substring(0, fields.getFirst().indexOf('_'));
        return new Run(
                fields.getFirst(),
                group,
                team + ".jar",
                fields.get(1),
                fields.subList(4, fields.size()),
                eligibleTables);
    }

    /** The class that a policy gives to the dotted {@code path} or to its nearest ancestor. */
    private static String findColumnClass(JsonNode columns, String path) {
        if (columns.has(path)) {
            return columns.get(path).asText();
        }
        if (!path.contains(".")) {
            throw new IllegalArgumentException("no policy lists the column " + path);
        }
        return findColumnClass(columns, path.substring(0, path.lastIndexOf('.')));
    }
}
