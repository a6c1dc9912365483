package dev.cordon.coordinator.untrusted;

import dev.cordon.protocol.link.LinkLimits;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The uploads of earlier terms, whose blocks this leader does not know, while a worker may still store them. */
final class PredecessorUploads {
    /** By then each gateway has ended its earlier session, and each worker has left that session's epochs. */
    static final long TIMEOUT_NANOS = PoolState.SESSION_TIMEOUT_NANOS + LinkLimits.EPOCH_TIMEOUT_NANOS;

    private final long startNanos;
    private final Set<String> pendingGatewayIds = new HashSet<>();

    /** For each group, the members that have followed no epoch of this term. */
    private final Map<Integer, Long> pendingMembersByGroup = new HashMap<>();

    PredecessorUploads(long term, Collection<GroupState> groups, List<String> gatewayIds, long startNanos) {
        this.startNanos = startNanos;
        if (term > 1) {
            pendingGatewayIds.addAll(gatewayIds);
            groups.forEach(group -> pendingMembersByGroup.put(group.getNumber(), group.workers.getAllMembers()));
        }
    }

    /** The gateway has reported that none of its ended uploads can still be stored. */
    void confirmGateway(String gatewayId) {
        pendingGatewayIds.remove(gatewayId);
    }

    /** {@code liveMembers} follow an epoch of this term, so they refuse the uploads of earlier ones. */
    void onGroupStatus(int groupNumber, long liveMembers) {
        pendingMembersByGroup.computeIfPresent(groupNumber, (_, members) -> members & ~liveMembers);
    }

    boolean isPending(long nowNanos) {
        return nowNanos - startNanos < TIMEOUT_NANOS
                && !pendingGatewayIds.isEmpty()
                && pendingMembersByGroup.values().stream().anyMatch(members -> members != 0);
    }
}
