package dev.cordon.cli;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cordon.analysis.JobCode;
import dev.cordon.jvm.access.AccessAgent;
import dev.cordon.local.ClusterStatus;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.node.RegionalSettings;
import dev.cordon.runtime.sample.SampleCatalog;
import dev.cordon.runtime.sample.SampleInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Runs commands in this JVM against a local cluster, with the sample jobs, for {@code bin/create-aot-caches}. Each
 * node leaves the file {@code recording} in its directory. The one argument is an empty scratch directory, in which
 * the link {@code leader} then points to the leading coordinator's directory.
 */
final class TrainingRun {
    private static final String JAR_NAME = "samples.jar";
    private static final int RECORDING_TIMEOUT_SECONDS = 120;

    private TrainingRun() {}

    public static void main(String[] arguments) {
        System.setProperty(AccessAgent.TRAINING_PROPERTY, "true");
        try {
            RegionalSettings.UTC_EN_US.applyToProcess();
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
                "--java-option=-D" + AccessAgent.TRAINING_PROPERTY + "=true",
                "--java-option=-XX:AOTMode=record",
                "--java-option=-XX:AOTConfiguration=recording");
        try {
            runJobs(cluster, scratch.resolve("data"));
            ClusterStatus status = LocalCluster.open(directory).getStatus();
            String leaderId = requireNonNull(status.leaderId(), "The cluster has no leader");
            Files.createSymbolicLink(scratch.resolve("leader"), directory.resolve("nodes/" + leaderId));
            terminateNodes(status, List.of(leaderId, "gateway-1", "trusted-1", "untrusted-1"));
        } finally {
            ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly);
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
        // Each child supervises one node, and ends with it.
        ProcessHandle.current()
                .children()
                .flatMap(ProcessHandle::children)
                .filter(node -> !processes.contains(node))
                .forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit()
                .orTimeout(RECORDING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join());
    }

    private static void runJobs(String cluster, Path data) throws IOException {
        Files.createDirectories(data);
        for (SampleInput input : SampleCatalog.listInputs()) {
            Path policy = Files.writeString(data.resolve("policy.yaml"), input.policy());
            Path table = Files.write(data.resolve(input.name()), input.content().get());
            runCommand("ingest", cluster, "--wait", "--policy", policy, table, "/input/" + input.name());
        }
        Path manifest = writeManifest(data);
        for (String placement : List.of("untrusted", "trusted")) {
            runCommand(
                    "batch",
                    cluster,
                    "--no-reuse",
                    "--placement=" + placement,
                    "--set=OUTPUT=/out/" + placement,
                    manifest);
        }
        runCommand("batch", "status", cluster);
        runCommand("fs", cluster, "-ls", "/out");
    }

    /** Writes the sample jobs' jar and manifest, and returns the manifest. */
    private static Path writeManifest(Path directory) throws IOException {
        JobCode code = SampleCatalog.readCode();
        try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(directory.resolve(JAR_NAME)))) {
            for (String name : code.getClassNames()) {
                jar.putNextEntry(new ZipEntry(name + ".class"));
                jar.write(requireNonNull(code.findClassFile(name)));
            }
        }
        ObjectNode manifest = Json.createObject();
        ArrayNode jobs = manifest.putArray("jobs");
        for (SampleInput input : SampleCatalog.listInputs()) {
            for (Map<String, String> settings : input.jobs()) {
                String jobName = "sample-" + jobs.size();
                ArrayNode arguments = jobs.addObject()
                        .put("name", jobName)
                        .put("jar", JAR_NAME)
                        .put("class", SampleCatalog.MAIN_CLASS)
                        .putArray("args");
                settings.forEach((name, value) -> arguments.add("-D").add(name + "=" + value));
                arguments.add("/input/" + input.name()).add("${OUTPUT}/" + jobName);
            }
        }
        return Files.writeString(directory.resolve("samples.yaml"), manifest.toPrettyString());
    }

    private static void runCommand(Object... words) throws IOException {
        String[] arguments = Arrays.stream(words).map(Object::toString).toArray(String[]::new);
        int status = CordonCommand.runCommand(arguments);
        if (status != 0) {
            throw new IOException("'" + String.join(" ", arguments) + "' exited with status " + status);
        }
    }
}
