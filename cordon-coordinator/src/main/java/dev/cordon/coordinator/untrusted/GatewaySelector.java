package dev.cordon.coordinator.untrusted;

import dev.cordon.coordinator.untrusted.GatewayHealth.Fault;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Selects the gateway of one group. Only an attachment shows whether a gateway has a route to that group. */
final class GatewaySelector {
    private static final long MIN_RETRY_DELAY_NANOS = 60_000_000_000L;
    private static final int MAX_RETRY_DOUBLINGS = 4;

    /** The gateways whose attachments ended before the group's first status, in the current round of attempts. */
    private final Set<String> failedGatewayIds = new HashSet<>();

    private String previousGatewayId = "";
    private long retryNanos = Long.MAX_VALUE;
    private int retryCount;

    /** Tries each gateway that can upload once in a round: those without a fault first, and the previous one last among equals. */
    Optional<GatewaySession> selectGateway(
            Collection<GatewaySession> gateways, ToLongFunction<GatewaySession> countAttachments) {
        if (gateways.stream().allMatch(gateway -> hasTotalFault(gateway) || hasFailed(gateway))) {
            failedGatewayIds.clear();
        }
        return gateways.stream()
                .min(Comparator.comparing(GatewaySelector::hasTotalFault)
                        .thenComparing(this::hasFailed)
                        .thenComparing(gateway -> gateway.health.getFault())
                        .thenComparing(gateway -> gateway.gatewayId.equals(previousGatewayId))
                        .thenComparingLong(countAttachments));
    }

    /** Call at the first status of an attachment. */
    void onAttached(GatewaySession gateway, long nowNanos) {
        if (gateway.health.getFault() == Fault.NONE) {
            failedGatewayIds.clear();
            retryCount = 0;
        } else {
            retryNanos = nowNanos + (MIN_RETRY_DELAY_NANOS << Math.min(retryCount++, MAX_RETRY_DOUBLINGS));
        }
    }

    void onDetached(GatewaySession gateway, boolean hasFailedToAttach) {
        previousGatewayId = gateway.gatewayId;
        retryNanos = Long.MAX_VALUE;
        if (hasFailedToAttach) {
            failedGatewayIds.add(gateway.gatewayId);
        }
    }

    /**
     * Returns whether the caller must detach the group from {@code current}, for a gateway with a lesser fault. A move
     * discards the group's tasks, so a gateway that has failed is retried with a backoff.
     */
    boolean startMove(GatewaySession current, Collection<GatewaySession> gateways, long nowNanos) {
        if (nowNanos >= retryNanos || hasTotalFault(current)) {
            failedGatewayIds.clear();
        }
        return gateways.stream()
                .anyMatch(
                        other -> !hasFailed(other) && other.health.getFault().compareTo(current.health.getFault()) < 0);
    }

    private boolean hasFailed(GatewaySession gateway) {
        return failedGatewayIds.contains(gateway.gatewayId);
    }

    private static boolean hasTotalFault(GatewaySession gateway) {
        return gateway.health.getFault() == Fault.TOTAL;
    }
}
