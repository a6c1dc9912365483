package dev.cordon.coordinator.raft;

import dev.cordon.protocol.catalog.RaftPosition;
import java.util.Collection;
import java.util.Comparator;
import java.util.Set;

/**
 * What a member may do when its disk can be older than its promises. It takes as its <b>floor</b> the best position
 * that enough other members report, which is at least as current as anything that it acknowledged.
 */
final class ElectionRule {
    static final Comparator<RaftPosition> LOG_ORDER =
            Comparator.comparingLong(RaftPosition::getLastEntryTerm).thenComparingLong(RaftPosition::getLastEntryIndex);

    static final RaftPosition EMPTY_POSITION =
            RaftPosition.newBuilder().setLastEntryIndex(-1).build();

    private ElectionRule() {}

    /** Whether {@code reporterIds} hold a member of every majority of {@code voterIds}, or every voter but this one. */
    static boolean intersectsEveryMajority(Collection<String> voterIds, String selfId, Set<String> reporterIds) {
        int majority = voterIds.size() / 2 + 1;
        return voterIds.stream().allMatch(id -> id.equals(selfId) || reporterIds.contains(id))
                || voterIds.stream().filter(reporterIds::contains).count() > voterIds.size() - majority;
    }

    /** The highest term together with the most current log. */
    static RaftPosition mergePositions(Collection<RaftPosition> positions) {
        return positions.stream().max(LOG_ORDER).orElse(EMPTY_POSITION).toBuilder()
                .setTerm(positions.stream()
                        .mapToLong(RaftPosition::getTerm)
                        .max()
                        .orElse(0))
                .build();
    }

    /** The member may have voted in any term up to its floor's. A pre-vote promises nothing, so its term is free. */
    static boolean allowsVote(RaftPosition floor, RaftPosition candidate, boolean preVote) {
        return LOG_ORDER.compare(candidate, floor) >= 0 && (preVote || candidate.getTerm() > floor.getTerm());
    }

    static boolean allowsLeader(RaftPosition floor, long leaderTerm) {
        return leaderTerm >= floor.getTerm();
    }
}
