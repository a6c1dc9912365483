package dev.cordon.bench.night;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Loads a workspace's data into a running cluster, and runs, measures and checks nights on it. */
public final class NightRunner {
    /** @param hasNewRows the jobs get the later date */
    record Options(String placement, boolean allowsReuse, boolean hasNewRows, boolean ingestsNewRows) {}

    private static final int COPY_THREAD_COUNT = 16;

    private final Launcher launcher;
    private final NightWorkspace workspace;
    private final String root;
    private OutputDigests lastDigests = new OutputDigests(new TreeMap<>());

    /** Creates a runner whose cluster files all lie under the directory {@code root}. */
    public NightRunner(Launcher launcher, NightWorkspace workspace, String root) {
        this.launcher = launcher;
        this.workspace = workspace;
        this.root = root;
    }

    /** Ingests without uploading, and returns the time taken in seconds. */
    public double ingest() throws IOException {
        workspace.getDataDirectory();
        List<String> allowedWords = workspace.getWorkload().listAllowedWords();
        if (!allowedWords.isEmpty()) {
            launcher.run("policy", "allow", allowedWords);
        }
        long startNanos = System.nanoTime();
        ingestFiles(false);
        return getSecondsSince(startNanos);
    }

    /** Returns the cluster paths of the files. Only new files upload at once. */
    List<String> ingestFiles(boolean areNew) throws IOException {
        List<String> paths = new ArrayList<>();
        for (Map.Entry<String, Path> table : workspace
                .getWorkload()
                .getPolicies(workspace.getDataDirectory())
                .entrySet()) {
            List<Path> files = workspace.listFiles(table.getKey(), areNew);
            String path = getTablePath(table.getKey());
            if (!files.isEmpty()) {
                launcher.run(
                        "ingest", areNew ? List.of() : List.of("--hold"), "--policy", table.getValue(), files, path);
                files.forEach(file -> paths.add(path + "/" + file.getFileName()));
            }
        }
        return paths;
    }

    /** Returns the time in seconds until the sanitized blocks are in the untrusted pool. */
    public double upload() throws IOException {
        long startNanos = System.nanoTime();
        launcher.run("release", "--wait", root + "/data");
        return getSecondsSince(startNanos);
    }

    String getTablePath(String table) {
        return root + "/data/" + table;
    }

    /** Of the last night's output. */
    OutputDigests getLastDigests() {
        return lastDigests;
    }

    /** Runs without reuse. The workspace's new rows arrive when the clock starts, and are purged afterwards. */
    public NightResult runNight(String placement, List<Workload.Run> runs, OutputDigests expected) throws IOException {
        return runNight(new Options(placement, false, workspace.hasNewRows(), workspace.hasNewRows()), runs, expected);
    }

    /** Without {@code expected}, the output is not checked. */
    NightResult runNight(Options options, List<Workload.Run> runs, @Nullable OutputDigests expected)
            throws IOException {
        Path copy = workspace.getScratchDirectory();
        NightWorkspace.deleteTree(copy);
        NightResult result = runBatch(options, workspace.writeManifest(runs, true), copy);
        lastDigests = OutputDigests.compute(copy);
        NightWorkspace.deleteTree(copy);
        return expected == null
                ? result
                : result.withCheck(expected.digestsByPath().size(), lastDigests.findDifferences(expected));
    }

    /** Runs a manifest without reuse or new rows, and moves its unchecked output to the new local directory {@code copy}. */
    public NightResult runBatch(String placement, Path manifest, Path copy) throws IOException {
        return runBatch(new Options(placement, false, false, false), manifest, copy);
    }

    private NightResult runBatch(Options options, Path manifest, Path copy) throws IOException {
        String placement = options.placement();
        String output = root + "/out/" + placement + "-" + System.currentTimeMillis();
        ClusterUsage before = ClusterUsage.read(launcher);
        long startNanos = System.nanoTime();
        List<String> newPaths = options.ingestsNewRows() ? ingestFiles(true) : List.of();
        double arrivalSeconds = newPaths.isEmpty() ? 0 : getSecondsSince(startNanos);
        String runId = launcher.run(
                        "batch",
                        "--placement=" + placement,
                        options.allowsReuse() ? List.of() : List.of("--no-reuse"),
                        workspace.formatVariables(root + "/data", output, options.hasNewRows()),
                        manifest)
                .strip();
        double commandSeconds = getSecondsSince(startNanos);
        ClusterUsage after = ClusterUsage.read(launcher);
        List<JsonNode> jobs = launcher.listJobs(runId);
        launcher.run("fs", "-get", "-t", COPY_THREAD_COUNT, output, copy);
        launcher.run("fs", "-rm", "-r", output);
        for (String path : newPaths) {
            // Purging also removes the untrusted pool's copy, so the next run uploads the rows again.
            launcher.run("purge", path);
        }
        return new NightResult(
                placement,
                arrivalSeconds + NightResult.computeMakespanSeconds(jobs),
                commandSeconds,
                after.getCpuSecondsSince(before, jobs, "trusted"),
                after.getCpuSecondsSince(before, jobs, "untrusted"),
                after.bytesToUntrusted() - before.bytesToUntrusted(),
                after.bytesToTrusted() - before.bytesToTrusted(),
                0,
                List.of(),
                jobs);
    }

    private static double getSecondsSince(long startNanos) {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
