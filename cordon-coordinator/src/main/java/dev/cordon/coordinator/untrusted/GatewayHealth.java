package dev.cordon.coordinator.untrusted;

import dev.cordon.protocol.pool.GatewayHeartbeat;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Decides from a gateway's heartbeats whether it should serve groups. */
final class GatewayHealth {
    /** Longer than the time by which two gateways can differ in noticing that a worker has stopped or started. */
    static final long PARTITION_NANOS = 10_000_000_000L;

    private GatewayHeartbeat heartbeat = GatewayHeartbeat.getDefaultInstance();
    private @Nullable Long partitionStartNanos;
    private boolean isPartitioned;

    /** @param gateways every gateway with a session */
    void recordHeartbeat(GatewayHeartbeat latest, Collection<GatewaySession> gateways, long nowNanos) {
        heartbeat = latest;
        if (gateways.stream()
                .map(gateway -> gateway.health.heartbeat)
                .noneMatch(other -> other.getDiskFault().isEmpty()
                        && other.getUnreachableWorkerCount() < latest.getUnreachableWorkerCount())) {
            partitionStartNanos = null;
        } else if (partitionStartNanos == null) {
            partitionStartNanos = nowNanos;
        }
        isPartitioned = partitionStartNanos != null && nowNanos - partitionStartNanos > PARTITION_NANOS;
    }

    boolean hasFault() {
        return isPartitioned || !heartbeat.getDiskFault().isEmpty();
    }

    /** Why the gateway is not up, or an empty string. */
    String getRecoveryReason() {
        if (isPartitioned) {
            return "it has no connection to " + heartbeat.getUnreachableWorkerCount() + " trusted worker(s)";
        }
        return heartbeat.getLacksEpochReports() ? "it is completing its link totals" : heartbeat.getDiskFault();
    }
}
