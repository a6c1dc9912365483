package dev.cordon.cli;

import static java.util.Objects.requireNonNull;

import dev.cordon.bench.jobs.NightJobs;
import dev.cordon.local.ClusterStatus;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.transport.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs commands in this JVM against a local cluster, on a few generated rows, for {@code bin/create-aot-caches}. Each
 * node leaves the file {@code recording} in its directory. The one argument is an empty scratch directory, in which
 * the link {@code leader} then points to the leading coordinator's directory.
 */
final class TrainingRun {
    private static final int JOB_STRIDE = 15;
    private static final int RECORDING_TIMEOUT_SECONDS = 120;

    private TrainingRun() {}

    public static void main(String[] arguments) {
        try {
            NodeProcess.fixEnvironment();
            recordCluster(Path.of(arguments[0]));
        } catch (IOException | RuntimeException | Error e) {
            e.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    private static void recordCluster(Path scratch) throws IOException {
        Path directory = scratch.resolve("cluster");
        String cluster = "--cluster=" + directory;
        runCommand(
                "cluster",
                "start",
                cluster,
                "--untrusted=1",
                "--java-option=-XX:AOTMode=record",
                "--java-option=-XX:AOTConfiguration=recording");
        try {
            runJobs(cluster, scratch.resolve("data"));
            ClusterStatus status = LocalCluster.open(directory).getStatus();
            String leaderId = requireNonNull(status.leaderId(), "The cluster has no leader");
            Files.createSymbolicLink(scratch.resolve("leader"), directory.resolve("nodes/" + leaderId));
            terminateNodes(status, List.of(leaderId, "gateway-1", "trusted-1", "untrusted-1"));
        } finally {
            ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
        }
    }

    /** A JVM writes its recording when it exits, which takes longer than {@code cluster stop} waits. */
    private static void terminateNodes(ClusterStatus status, List<String> nodeIds) {
        List<ProcessHandle> processes = status.nodes().stream()
                .filter(node -> nodeIds.contains(node.member().id()))
                .map(ClusterStatus.Node::processId)
                .filter(Objects::nonNull)
                .flatMap(processId -> ProcessHandle.of(processId).stream())
                .toList();
        processes.forEach(ProcessHandle::destroy);
        ProcessHandle.current()
                .children()
                .filter(child -> !processes.contains(child))
                .forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit()
                .orTimeout(RECORDING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join());
    }

    private static void runJobs(String cluster, Path data) throws IOException {
        runCommand("bench", "generate", "--profile=narrow", "--rows=2000", data);
        var runs = NightJobs.listRuns();
        Path manifest = NightJobs.writeManifest(
                IntStream.iterate(0, index -> index < runs.size(), index -> index + JOB_STRIDE)
                        .mapToObj(runs::get)
                        .toList(),
                data);
        Path policy = data.resolve("policy.yaml");
        runCommand("ingest", cluster, "--wait", "--policy", policy, data.resolve("encounters"), "/input");
        policy = data.resolve("facilities-policy.yaml");
        runCommand("ingest", cluster, "--policy", policy, data.resolve("facilities"), "/facilities");
        for (String placement : List.of("untrusted", "trusted")) {
            runCommand(
                    "batch",
                    cluster,
                    "--placement=" + placement,
                    "--set=INPUT=/input",
                    "--set=FACILITIES=/facilities",
                    "--set=OUTPUT=/out/" + placement,
                    manifest);
        }
        runCommand("batch", "status", cluster);
        runCommand("fs", cluster, "-ls", "/out");
    }

    private static void runCommand(Object... words) throws IOException {
        String[] arguments = Arrays.stream(words).map(Object::toString).toArray(String[]::new);
        int status = CordonCommand.runCommand(arguments);
        if (status != 0) {
            throw new IOException("'" + String.join(" ", arguments) + "' exited with status " + status);
        }
    }
}
