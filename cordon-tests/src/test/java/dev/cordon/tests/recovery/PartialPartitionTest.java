package dev.cordon.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bench.chaos.TrustedNetwork;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drops the traffic between one node and all nodes of one role, until a {@link FaultWorkload} has ended. */
@SuppressWarnings("NullAway.Init")
class PartialPartitionTest {
    private static FaultWorkload workload;
    private static TrustedNetwork network;

    @BeforeAll
    static void createCluster(@TempDir Path directory) throws IOException {
        workload = new FaultWorkload(directory);
        network = new TrustedNetwork(workload.getCluster());
        workload.getCluster().setLaunchHook(network::configureProcess);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        workload.close();
        network.close();
    }

    @ParameterizedTest
    @CsvSource({"COORDINATOR, TRUSTED_WORKER", "GATEWAY, TRUSTED_WORKER", "TRUSTED_WORKER, TRUSTED_WORKER"})
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void jobsAndCommandsEndWhileThePartitionLasts(Role role, Role peerRole) throws IOException {
        network.setCut(Set.of());
        workload.getCluster().start();
        String nodeId = workload.findActiveNode(role);
        Set<TrustedNetwork.Direction> directions = new HashSet<>();
        for (Member peer : workload.getCluster().getConfig().getMembers(peerRole)) {
            directions.add(new TrustedNetwork.Direction(nodeId, peer.id()));
            directions.add(new TrustedNetwork.Direction(peer.id(), nodeId));
        }

        JobReport report = workload.runJobs(() -> network.setCut(directions));

        assertThat(report.getRowsMappedUntrusted()).as("%s", report).isPositive();
    }
}
