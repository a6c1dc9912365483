package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the {@code cordon} command against one cluster directory. */
public record Launcher(Path executable, Path clusterDirectory) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The clock ticks of /proc, which Linux fixes for user space. */
    private static final double TICKS_PER_SECOND = 100;

    record Result(int status, String output) {}

    /** Uses the launcher that started this process. */
    public static Launcher forCluster(Path clusterDirectory) throws IOException {
        return new Launcher(findOwnExecutable(), clusterDirectory);
    }

    static Path findOwnExecutable() throws IOException {
        String executable = System.getenv("CORDON_LAUNCHER");
        if (executable == null) {
            throw new IOException("CORDON_LAUNCHER is not set; start this command with bin/cordon");
        }
        return Path.of(executable);
    }

    /** The CPU time of the commands that have ended so far: the fields cutime and cstime of this process. */
    static double readChildCpuSeconds() throws IOException {
        String status = Files.readString(Path.of("/proc/self/stat"));
        String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ");
        return (Long.parseLong(fields[13]) + Long.parseLong(fields[14])) / TICKS_PER_SECOND;
    }

    /** Returns the standard output, and throws when the exit status is not 0. */
    public String run(Object... arguments) throws IOException {
        Result result = execute(arguments);
        if (result.status() != 0) {
            throw new IOException("cordon " + arguments[0] + " exited with status " + result.status());
        }
        return result.output();
    }

    /** The report of each stage of a batch run. */
    List<JsonNode> listJobs(String runId) throws IOException {
        return runForJson("job", "list", "--json")
                .valueStream()
                .filter(job -> job.path("run_id").asText().equals(runId))
                .toList();
    }

    Result execute(Object... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(executable.toString()));
        for (Object argument : arguments) {
            if (argument instanceof List<?> list) {
                list.forEach(element -> command.add(element.toString()));
            } else {
                command.add(argument.toString());
            }
        }
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("CORDON_CLUSTER", clusterDirectory.toString());
        pinRegionalSettings(builder);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Result(Checkout.waitForExit(process), output);
    }

    public JsonNode runForJson(Object... arguments) throws IOException {
        return JSON.readTree(run(arguments));
    }

    /** The outputs' digests hold for UTC, en_US and UTF-8, which a new cluster and the reference then take as defaults. */
    public static void pinRegionalSettings(ProcessBuilder builder) {
        builder.environment().putAll(Map.of("TZ", "UTC", "LC_ALL", "C.UTF-8"));
    }
}
