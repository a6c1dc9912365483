package dev.cordon.bench.night;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.bench.night.ClusterUsage.NodeProcess;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterUsageTest {
    @Test
    void restartedNodeCountsFromItsStart() {
        NodeProcess steady = new NodeProcess("trusted", 1);
        ClusterUsage before = new ClusterUsage(Map.of(steady, 10.0, new NodeProcess("trusted", 2), 300.0), 0, 0);
        ClusterUsage after = new ClusterUsage(
                Map.of(steady, 15.0, new NodeProcess("trusted", 3), 2.0, new NodeProcess("untrusted", 4), 50.0), 0, 0);

        assertThat(after.getCpuSecondsSince(before, List.of(), "trusted")).isEqualTo(7.0);
    }
}
