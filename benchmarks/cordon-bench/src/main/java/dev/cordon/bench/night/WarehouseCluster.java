package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Loads the warehouse into a cluster and runs its nights, through commands that every release has. Trusted CPU time
 * includes the client's, which labels local files and runs the drivers.
 */
final class WarehouseCluster {
    private static final int COPY_THREAD_COUNT = 8;
    private static final int STATUS_FAILED = 1;

    private final Launcher launcher;
    private final NightWorkspace workspace;
    private final WarehouseWorkload workload;
    private final String root;
    private final Set<String> ingestedTables = new HashSet<>();
    private final Set<String> refusedTables = new TreeSet<>();

    WarehouseCluster(Launcher launcher, NightWorkspace workspace, WarehouseWorkload workload) {
        this.launcher = launcher;
        this.workspace = workspace;
        this.workload = workload;
        root = "/bench/" + workspace.getName();
    }

    /** The tables that {@code ingest} refused, which are stored with {@code fs -put} and so are wholly sensitive. */
    Set<String> getRefusedTables() {
        return refusedTables;
    }

    void allowWords() throws IOException {
        launcher.run("policy", "allow", workload.listAllowedWords());
    }

    /** Loads the tables below {@code directory}, and returns the trusted CPU time in seconds. */
    double loadTables(Path directory, boolean uploads) throws IOException {
        ClusterUsage before = ClusterUsage.read(launcher);
        double startClientSeconds = Launcher.readChildCpuSeconds();
        for (Map.Entry<String, Path> policy :
                workload.getPolicies(workspace.getDataDirectory()).entrySet()) {
            Path source = directory.resolve(policy.getKey());
            if (Files.exists(source)) {
                loadTable(policy.getKey(), policy.getValue(), source);
            }
        }
        if (uploads && !ingestedTables.isEmpty()) {
            launcher.run("release", "--wait", root + "/data");
        }
        double clientSeconds = Launcher.readChildCpuSeconds() - startClientSeconds;
        return clientSeconds + ClusterUsage.read(launcher).getCpuSecondsSince(before, List.of(), "trusted");
    }

    private void loadTable(String table, Path policy, Path source) throws IOException {
        String path = root + "/data/" + table;
        if (!refusedTables.contains(table)) {
            int status = launcher.execute("ingest", "--hold", "--policy", policy, source, path)
                    .status();
            if (status == 0) {
                ingestedTables.add(table);
                return;
            }
            if (status != STATUS_FAILED || ingestedTables.contains(table)) {
                throw new IOException("cordon ingest of " + source + " exited with status " + status);
            }
            refusedTables.add(table);
            launcher.run("fs", "-mkdir", "-p", path);
        }
        try (Stream<Path> partitions = Files.list(source)) {
            launcher.run(
                    "fs", "-put", "-t", COPY_THREAD_COUNT, partitions.sorted().toList(), path);
        }
    }

    /** Runs a night, and moves its unchecked output to the new local directory {@code copy}. A job may fail. */
    NightResult runBatch(List<Workload.Run> runs, String placement, boolean allowsReuse, int day, Path copy)
            throws IOException {
        String output = root + "/out/" + placement + "-" + System.currentTimeMillis();
        launcher.run("fs", "-mkdir", "-p", output);
        Path manifest = workspace.writeManifest(runs, true);
        ClusterUsage before = ClusterUsage.read(launcher);
        double startClientSeconds = Launcher.readChildCpuSeconds();
        long startNanos = System.nanoTime();
        Launcher.Result batch = launcher.execute(
                "batch",
                "--placement=" + placement,
                allowsReuse ? List.of() : List.of("--no-reuse"),
                NightWorkspace.formatVariables(workload.getVariablesOfDay(root + "/data", day), output),
                manifest);
        double commandSeconds = (System.nanoTime() - startNanos) / 1e9;
        double clientSeconds = Launcher.readChildCpuSeconds() - startClientSeconds;
        ClusterUsage after = ClusterUsage.read(launcher);
        List<JsonNode> jobs = launcher.listJobs(batch.output().strip());
        if (batch.status() > STATUS_FAILED || jobs.isEmpty()) {
            throw new IOException(
                    "cordon batch exited with status " + batch.status() + " after " + jobs.size() + " stages");
        }
        launcher.run("fs", "-get", "-t", COPY_THREAD_COUNT, output, copy);
        launcher.run("fs", "-rm", "-r", output);
        return new NightResult(
                placement,
                NightResult.computeMakespanSeconds(jobs),
                commandSeconds,
                clientSeconds + after.getCpuSecondsSince(before, jobs, "trusted"),
                after.getCpuSecondsSince(before, jobs, "untrusted"),
                after.bytesToUntrusted() - before.bytesToUntrusted(),
                after.bytesToTrusted() - before.bytesToTrusted(),
                0,
                List.of(),
                jobs);
    }
}
