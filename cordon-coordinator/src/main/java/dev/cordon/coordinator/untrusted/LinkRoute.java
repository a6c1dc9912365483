package dev.cordon.coordinator.untrusted;

import dev.cordon.protocol.pool.GatewayCommand;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether one gateway has a route to the link. While it serves no group, it probes the leader of a group that another gateway
 * serves, so a pool that is down, suspended or absent is never its fault.
 */
final class LinkRoute {
    private static final long PROBE_INTERVAL_NANOS = 30_000_000_000L;
    private static final long RETRY_INTERVAL_NANOS = 5_000_000_000L;
    /** One probe can fail because its worker has just stopped. */
    private static final int MIN_FAILURE_COUNT = 2;

    private final GatewaySession gateway;
    private @Nullable Long idleStartNanos;
    private boolean isProbing;
    private int failureCount;

    LinkRoute(GatewaySession gateway) {
        this.gateway = gateway;
    }

    /** {@code groups} is empty while the link must not be used. */
    void tick(Collection<GroupState> groups, long nowNanos) {
        List<GroupState> reachable =
                groups.stream().filter(GroupState::isReachable).toList();
        GroupState group = reachable.isEmpty() ? null : reachable.get(failureCount % reachable.size());
        if (group == null
                || group.attachment == null
                || reachable.stream()
                        .anyMatch(other -> other.attachment != null && other.attachment.gateway == gateway)) {
            if (isProbing) {
                gateway.send(GatewayCommand.newBuilder().setCancelLinkProbe(true));
            }
            isProbing = false;
            idleStartNanos = null;
            failureCount = 0;
        } else if (idleStartNanos == null) {
            idleStartNanos = nowNanos;
        } else if (!isProbing
                && nowNanos - idleStartNanos > (failureCount == 0 ? PROBE_INTERVAL_NANOS : RETRY_INTERVAL_NANOS)) {
            isProbing = true;
            gateway.send(GatewayCommand.newBuilder()
                    .setProbeWorkerId(group.workers.getMemberId(group.attachment.leaderIndex)));
        }
    }

    void onProbeEnded(boolean succeeded) {
        if (isProbing) {
            isProbing = false;
            idleStartNanos = null;
            failureCount = succeeded ? 0 : failureCount + 1;
        }
    }

    boolean isMissing() {
        return failureCount >= MIN_FAILURE_COUNT;
    }
}
