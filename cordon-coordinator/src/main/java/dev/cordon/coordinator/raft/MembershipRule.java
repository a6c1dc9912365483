package dev.cordon.coordinator.raft;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;

/** How a group restarts without the report of a voter that has long been absent. */
final class MembershipRule {
    /** A larger group can restart without one report. A single voter would elect itself, unseen by any {@link RestartGuard}. */
    private static final int RETIRING_VOTER_COUNT = 3;

    private MembershipRule() {}

    /** Whether {@code memberId} may stand for election. In a joint configuration, Ratis accepts only the new voters. */
    static boolean isEligible(RaftConfiguration configuration, RaftPeerId memberId) {
        return configuration.getCurrentPeers().stream()
                .anyMatch(peer -> peer.getId().equals(memberId));
    }

    /**
     * Whether a restart may go on without {@code silentIds}. Every majority must keep two members that report, since one of them
     * may have an old disk. Two old disks can hide an entry, so only a voter that a leader has found absent is omitted.
     */
    static boolean canOmitReports(Collection<String> voterIds, Set<String> silentIds, Set<String> absentIds) {
        Set<String> omittedIds = Sets.intersection(silentIds, Set.copyOf(voterIds));
        int majorityCount = voterIds.size() / 2 + 1;
        return omittedIds.isEmpty() || (absentIds.containsAll(omittedIds) && majorityCount - omittedIds.size() >= 2);
    }

    /** Three voters can omit no report, so an absent one loses its vote. */
    static Optional<String> findVoterToRetire(Collection<String> voterIds, Set<String> absentIds) {
        List<String> absentVoterIds =
                voterIds.stream().filter(absentIds::contains).toList();
        return voterIds.size() == RETIRING_VOTER_COUNT && absentVoterIds.size() == 1
                ? Optional.of(absentVoterIds.getFirst())
                : Optional.empty();
    }
}
