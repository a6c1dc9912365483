package dev.cordon.bench.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The night's runs and their jar, which is embedded as a resource so that no job class is on the engine's class path. */
public final class NightJobs {
    public static final String JAR_NAME = "jobs.jar";

    private NightJobs() {}

    public static List<JobRun> listRuns() throws IOException {
        List<JobRun> runs = new ArrayList<>();
        Map<String, Integer> runCountByClass = new HashMap<>();
        for (String line :
                new String(readResource("runs.tsv"), UTF_8).lines().skip(1).toList()) {
            List<String> fields = List.of(line.split("\t"));
            String simpleName = fields.get(2);
            String name = simpleName.replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT) + "_"
                    + runCountByClass.merge(simpleName, 1, Integer::sum);
            runs.add(new JobRun(
                    name,
                    JobRun.Category.valueOf(fields.get(0)),
                    JobRun.Work.valueOf(fields.get(1)),
                    "org.lanford.reports." + simpleName,
                    fields.subList(3, fields.size())));
        }
        return runs;
    }

    /** Writes jobs.jar into {@code directory} and returns its path. */
    public static Path writeJar(Path directory) throws IOException {
        return Files.write(directory.resolve(JAR_NAME), readResource("jobs-embedded.jar"));
    }

    private static byte[] readResource(String name) throws IOException {
        try (InputStream input = requireNonNull(NightJobs.class.getResourceAsStream(name), name)) {
            return input.readAllBytes();
        }
    }
}
