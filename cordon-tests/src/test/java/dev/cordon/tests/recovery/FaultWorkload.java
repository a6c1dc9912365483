package dev.cordon.tests.recovery;

import static dev.cordon.tests.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.client.JobClient;
import dev.cordon.local.ClusterStatus;
import dev.cordon.local.LaunchOptions;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.UntrustedWorkerStatus;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.tests.TestCluster;
import dev.cordon.tests.TestCluster.RunningCommand;
import dev.cordon.tests.TestJars;
import dev.cordon.tests.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;

/** A cluster with three workers in each pool, and the jobs and commands that must end while a fault lasts. */
final class FaultWorkload implements AutoCloseable {
    private static final int FILE_COUNT = 8;

    private final Path directory;
    private final TestCluster cordon;
    private final Transport administrator;
    private int runCount;

    /** Starts no process. */
    FaultWorkload(Path directory) throws IOException {
        this.directory = directory;
        LocalCluster.create(
                directory.resolve("cluster"),
                3,
                3,
                2,
                new LaunchOptions("768m", "", List.of("-XX:TieredStopAtLevel=1")));
        cordon = TestCluster.open(directory);
        administrator = Transport.open(getCluster().getDirectory());
        TestJars.writeJar(directory.resolve("jobs.jar"), LineCounts.class);
        Files.writeString(directory.resolve("policy.yaml"), "{format: csv, header: false, columns: {ward: public}}");
    }

    LocalCluster getCluster() {
        return cordon.getCluster();
    }

    /** The node of {@code role} on which the most depends. */
    String findActiveNode(Role role) {
        UntrustedWorkerStatus groupLeader = Waits.await()
                .until(
                        () -> TestCluster.listUntrustedWorkers(administrator).stream()
                                .filter(UntrustedWorkerStatus::getLeader)
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
        return switch (role) {
            case COORDINATOR ->
                Waits.await().until(() -> getCluster().getStatus().leaderId(), Objects::nonNull);
            case GATEWAY -> groupLeader.getGatewayId();
            case UNTRUSTED_WORKER -> groupLeader.getId();
            default -> "trusted-1";
        };
    }

    /**
     * Runs {@code startFault} during two jobs. Then renames their input, kills one, changes the other's priority, uploads
     * a dataset, and runs a job on it. Returns the report of that job, once all have ended with the right outputs.
     */
    JobReport runJobs(InvocationRaisingIOE startFault) throws IOException {
        String root = "/run" + ++runCount;
        Path gate = directory.resolve("gate" + runCount);
        Path closedGate = directory.resolve("closed" + runCount);
        startIngest(root + "/before").result().join().assertSuccess();
        RunningCommand kept = startJob("-Dgate=" + gate, root + "/before", root + "/kept");
        RunningCommand killed = startJob("-Dgate=" + closedGate, root + "/before", root + "/killed");
        waitUntil(() -> Files.exists(Path.of(gate + ".reached")) && Files.exists(Path.of(closedGate + ".reached")));
        long keptId = getReport(root + "/kept").getId();
        long killedId = getReport(root + "/killed").getId();

        startFault.apply();
        List.of(
                        cordon.startCommand("fs", "-mv", root + "/before", root + "/renamed"),
                        cordon.startCommand("job", "priority", keptId, 5),
                        cordon.startCommand("job", "kill", killedId),
                        startIngest(root + "/during"))
                .forEach(command -> command.result().join().assertSuccess());
        RunningCommand later = startJob("-Dmapreduce.job.name=later", root + "/during", root + "/later");
        killed.result().join().assertFailure(1, "killed");
        Files.createFile(gate);
        kept.result().join().assertSuccess();
        later.result().join().assertSuccess();

        assertThat(getReport(root + "/kept").getPriority()).isEqualTo(5);
        Map<String, String> files = cordon.downloadTree(root);
        assertThat(files.keySet())
                .contains("renamed/0.csv")
                .noneMatch(name -> name.startsWith("killed/") || name.startsWith("before/"));
        Map.of("kept", "/before", "later", "/during")
                .forEach((output, input) -> assertThat(files.entrySet().stream()
                                .filter(file -> file.getKey().startsWith(output + "/"))
                                .flatMap(file -> file.getValue().lines()))
                        .containsExactlyInAnyOrderElementsOf(listKeys(root + input).stream()
                                .map(key -> key + "\t2")
                                .toList()));
        return getReport(root + "/later");
    }

    void waitUntilNotUp(String nodeId) {
        waitUntil(() -> getCluster().getStatus().nodes().stream()
                .anyMatch(node -> node.member().id().equals(nodeId) && node.state() != ClusterStatus.State.UP));
    }

    @Override
    public void close() {
        cordon.close();
        administrator.close();
    }

    /** Each key is in two files. */
    private RunningCommand startIngest(String path) throws IOException {
        Path input = Files.createTempDirectory(directory, "input");
        List<String> keys = listKeys(path);
        for (int index = 0; index < FILE_COUNT; index++) {
            Files.write(input.resolve(index + ".csv"), List.of(keys.get(index), keys.get((index + 1) % FILE_COUNT)));
        }
        return cordon.startCommand("ingest", "--wait", "--policy", "policy.yaml", input, path);
    }

    private static List<String> listKeys(String path) {
        return IntStream.range(0, FILE_COUNT).mapToObj(index -> path + index).toList();
    }

    private RunningCommand startJob(String option, String input, String output) throws IOException {
        return cordon.startCommand(
                "jar", "--placement=untrusted", "jobs.jar", LineCounts.class.getName(), option, input, output);
    }

    private JobReport getReport(String outputPath) throws IOException {
        return new JobClient(administrator.getCoordinator())
                .listJobs("").stream()
                        .filter(report -> report.getOutputPath().equals(outputPath))
                        .findFirst()
                        .orElseThrow();
    }
}
