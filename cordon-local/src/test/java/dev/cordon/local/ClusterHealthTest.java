package dev.cordon.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.pool.LinkUsage;
import dev.cordon.protocol.pool.PoolStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
    @Test
    void gatewayThatTheLeaderHasNotHeardIsUncounted() {
        PoolStatus pool = PoolStatus.newBuilder()
                .putUsageByGateway("heard", LinkUsage.getDefaultInstance())
                .build();
        ClusterHealth health = new ClusterHealth(Map.of(), Map.of(), Set.of(), Map.of(), "leader", pool);

        assertThat(health.listUncountedGatewayIds(List.of(
                        new Member("heard", Role.GATEWAY, "", 0, 0, 0),
                        new Member("silent", Role.GATEWAY, "", 0, 0, 0),
                        new Member("leader", Role.COORDINATOR, "", 0, 0, 0))))
                .containsExactly("silent");
    }
}
