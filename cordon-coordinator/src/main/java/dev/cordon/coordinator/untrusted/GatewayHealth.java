package dev.cordon.coordinator.untrusted;

import dev.cordon.protocol.pool.GatewayHeartbeat;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Decides from a gateway's heartbeats whether it should serve groups. */
final class GatewayHealth {
    /** Longer than the time by which two gateways can differ in noticing that a worker has stopped or started. */
    static final long PARTITION_NANOS = 10_000_000_000L;

    /** In ascending order of severity. */
    enum Fault {
        NONE,
        /** It reaches fewer trusted workers than another gateway, but can upload from the rest. */
        PARTIAL,
        TOTAL
    }

    private GatewayHeartbeat heartbeat = GatewayHeartbeat.getDefaultInstance();
    private @Nullable Long partitionStartNanos;
    private boolean isPartitioned;
    private @Nullable Long isolationStartNanos;
    private boolean isIsolated;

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
        if (!latest.getReachesNoWorker()) {
            isolationStartNanos = null;
        } else if (isolationStartNanos == null) {
            isolationStartNanos = nowNanos;
        }
        isIsolated = isolationStartNanos != null && nowNanos - isolationStartNanos > PARTITION_NANOS;
    }

    /** A partition that every gateway shares is {@code NONE}, since moving a group does not avoid it. */
    Fault getFault() {
        if (!heartbeat.getDiskFault().isEmpty() || (isPartitioned && heartbeat.getReachesNoWorker())) {
            return Fault.TOTAL;
        }
        return isPartitioned ? Fault.PARTIAL : Fault.NONE;
    }

    boolean isHealthy() {
        return getFault() == Fault.NONE && !isIsolated;
    }

    /** Why the gateway is not up, or an empty string. */
    String getRecoveryReason() {
        if (isPartitioned || isIsolated) {
            return "it has no connection to " + heartbeat.getUnreachableWorkerCount() + " trusted worker(s)";
        }
        return heartbeat.getLacksEpochReports() ? "it is completing its link totals" : heartbeat.getDiskFault();
    }
}
