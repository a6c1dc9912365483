package dev.cordon.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bench.chaos.ClassJars;
import dev.cordon.local.LocalCluster;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keeps a fault on the disk of one node of each role in turn, until a {@link FaultWorkload} has ended. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
abstract class LastingDiskFaults {
    private final DiskFaultAgent.Fault fault;
    private FaultWorkload workload;

    LastingDiskFaults(DiskFaultAgent.Fault fault) {
        this.fault = fault;
    }

    @BeforeAll
    void createCluster(@TempDir Path directory) throws IOException {
        workload = new FaultWorkload(directory);
        Path agentJar = ClassJars.writeJar(
                directory,
                DiskFaultAgent.class,
                Map.of(
                        "Premain-Class", DiskFaultAgent.class.getName(),
                        "Boot-Class-Path", "DiskFaultAgent.jar",
                        "Can-Retransform-Classes", "true"));
        // The command ends with the main class and the node's directory.
        workload.getCluster()
                .setLaunchHook(
                        (_, process) -> process.command().add(process.command().size() - 2, "-javaagent:" + agentJar));
    }

    @AfterAll
    void stopCluster() {
        workload.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"COORDINATOR", "GATEWAY", "TRUSTED_WORKER", "UNTRUSTED_WORKER"})
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void jobsAndCommandsEndWhileTheFaultLasts(Role role) throws IOException {
        LocalCluster cluster = workload.getCluster();
        cluster.start();
        String nodeId = workload.findActiveNode(role);
        Path marker = fault.getMarker(cluster.getNodeDirectory(nodeId)).toPath();
        try {
            JobReport report = workload.runJobs(() -> Files.createFile(marker));

            assertThat(report.getRowsMappedUntrusted()).as("%s", report).isPositive();
            workload.waitUntilNotUp(nodeId);
        } finally {
            Files.deleteIfExists(marker);
        }
    }
}
