package dev.cordon.coordinator.raft;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** When the leader retires a silent voter, so that the other members can restart without its report. */
final class MembershipRule {
    /** A single voter would elect itself without a message that a {@link RestartGuard} could refuse. */
    private static final int MINIMUM_VOTER_COUNT = 2;

    private MembershipRule() {}

    /**
     * A retired voter that returns cannot vote until it is readmitted. That costs nothing for a stopped process, whose successor
     * needs the others' reports anyway. A voter that is only silent stays for as long as the live voters suffice for each other's
     * restarts, unless the number of voters is even: they then tolerate one more failure without it.
     */
    static Optional<String> findVoterToRetire(
            Collection<String> voterIds, String leaderId, Set<String> silentIds, Set<String> stoppedIds) {
        Set<String> liveIds = Sets.difference(Set.copyOf(voterIds), Sets.union(silentIds, stoppedIds));
        if (voterIds.size() <= MINIMUM_VOTER_COUNT || liveIds.size() <= voterIds.size() / 2) {
            return Optional.empty();
        }
        boolean keepsSilentVoters = voterIds.size() % 2 == 1
                && ElectionRule.intersectsEveryMajority(voterIds, leaderId, Sets.difference(liveIds, Set.of(leaderId)));
        return Stream.of(stoppedIds, keepsSilentVoters ? Set.<String>of() : silentIds)
                .flatMap(ids -> ids.stream().sorted())
                .filter(voterIds::contains)
                .findFirst();
    }
}
