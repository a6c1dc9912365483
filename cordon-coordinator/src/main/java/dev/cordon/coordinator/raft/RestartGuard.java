package dev.cordon.coordinator.raft;

import static dev.cordon.coordinator.raft.ElectionRule.LOG_ORDER;

import com.google.common.collect.Sets;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.RaftPosition;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which candidates and leaders this member answers, by the {@link ElectionRule} and the {@link TermFences}.
 * Ratis cannot be kept from voting for itself, so each voter also asks the candidate for its floor, and enforces that too.
 */
final class RestartGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartGuard.class);

    private final String selfId;
    private final Set<String> peerIds;
    private final PeerProber prober;
    private final TermFences fences = new TermFences();
    private final Map<String, Long> refusedTermsByLeader = new ConcurrentHashMap<>();
    private volatile @Nullable RaftPosition floor;
    private volatile boolean caughtUp;
    private Set<String> lastSilentIds = Set.of();

    /** @param coordinatorIds those of the node's configuration, which can differ from the voters */
    RestartGuard(String selfId, List<String> coordinatorIds, PeerProber prober) {
        this.selfId = selfId;
        this.prober = prober;
        peerIds = Set.copyOf(Sets.difference(Set.copyOf(coordinatorIds), Set.of(selfId)));
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    /** Answers a probe. The log is read after the fences are set, so it holds all that the fenced members were promised. */
    CoordinatorState.Builder createReport(GetCoordinatorStateRequest request, Supplier<CoordinatorState> raftState) {
        request.getFencedIdsList().forEach(id -> fences.addFence(id, TermFences.UNKNOWN_TERM));
        CoordinatorState.Builder report = raftState.get().toBuilder().putAllFencedTerms(fences.getTerms());
        RaftPosition ownFloor = floor;
        if (ownFloor == null) {
            return report.setPosition(report.getOwnPosition());
        }
        return report.setFloor(ownFloor)
                .setPosition(ElectionRule.mergePositions(List.of(report.getOwnPosition(), ownFloor)));
    }

    /**
     * Probes the other members until this one's log has reached its floor. Each sufficient round replaces the log
     * floor, so an uncommitted entry on a member that has since died does not block elections. The term stays, or
     * this member would refuse every election that it hears of.
     */
    void refreshFloor(Supplier<CoordinatorState> raftState) {
        if (caughtUp) {
            return;
        }
        Map<String, CoordinatorState> reports = collectReports(raftState);
        RaftPosition newFloor = floor;
        if (reports != null) {
            RaftPosition best = ElectionRule.mergePositions(
                    reports.values().stream().map(CoordinatorState::getPosition).toList());
            if (newFloor == null) {
                reports.values().forEach(this::inheritFences);
            }
            newFloor = newFloor == null
                    ? best
                    : best.toBuilder().setTerm(newFloor.getTerm()).build();
            floor = newFloor;
        }
        caughtUp = newFloor != null && LOG_ORDER.compare(raftState.get().getOwnPosition(), newFloor) >= 0;
    }

    /** Returns sufficient reports from members that have all fenced the silent ones, or null. */
    private @Nullable Map<String, CoordinatorState> collectReports(Supplier<CoordinatorState> raftState) {
        Map<String, CoordinatorState> reports =
                prober.probeMembers(peerIds, GetCoordinatorStateRequest.getDefaultInstance());
        CoordinatorState own = raftState.get();
        reports.forEach((peerId, report) -> checkMatchIndex(peerId, report, raftState));
        CoordinatorState latest = findLatestLog(own, reports);
        Set<String> silentIds = new HashSet<>(peerIds);
        silentIds.addAll(latest.getVoterIdsList());
        silentIds.addAll(latest.getPreviousVoterIdsList());
        silentIds.removeAll(reports.keySet());
        silentIds.remove(selfId);
        // A fence deposes a leader, so one lost probe does not set it.
        boolean isConfirmed = lastSilentIds.containsAll(silentIds);
        if (floor == null && !silentIds.isEmpty() && !silentIds.equals(lastSilentIds)) {
            LOGGER.info("Probing the other coordinators before voting; no answer from {}", silentIds);
        }
        lastSilentIds = silentIds;
        if (!isConfirmed || !areSufficient(own, reports)) {
            return null;
        }
        if (silentIds.isEmpty()) {
            return reports;
        }
        silentIds.forEach(id -> fences.addFence(id, TermFences.UNKNOWN_TERM));
        Map<String, CoordinatorState> fencedReports = prober.probeMembers(
                reports.keySet(),
                GetCoordinatorStateRequest.newBuilder()
                        .addAllFencedIds(silentIds)
                        .build());
        return fencedReports.size() == reports.size() && areSufficient(own, fencedReports) ? fencedReports : null;
    }

    /** The voters are those of the most current log, since this member's own may predate a change. */
    private boolean areSufficient(CoordinatorState own, Map<String, CoordinatorState> reports) {
        CoordinatorState latest = findLatestLog(own, reports);
        return ElectionRule.intersectsEveryMajority(latest.getVoterIdsList(), selfId, reports.keySet())
                && ElectionRule.intersectsEveryMajority(latest.getPreviousVoterIdsList(), selfId, reports.keySet());
    }

    private static CoordinatorState findLatestLog(CoordinatorState own, Map<String, CoordinatorState> reports) {
        return Stream.concat(Stream.of(own), reports.values().stream())
                .max(Comparator.comparing(CoordinatorState::getOwnPosition, LOG_ORDER))
                .orElseThrow();
    }

    /** Fences are not stored, and this member's previous process may have promised one. */
    private void inheritFences(CoordinatorState report) {
        report.getFencedTermsMap().forEach((id, term) -> {
            if (peerIds.contains(id)) {
                fences.addFence(id, term);
            }
        });
    }

    /** Learns the terms of fenced members. A leader of a fenced term steps down, or this member would never follow it. */
    void resolveFences() {
        fences.resolveTerms(id -> prober.probeMember(id)
                .map(state -> OptionalLong.of(state.getPosition().getTerm()))
                .orElse(OptionalLong.empty()));
        for (String leaderId : List.copyOf(refusedTermsByLeader.keySet())) {
            Long term = refusedTermsByLeader.remove(leaderId);
            if (term != null && !fences.allowsTerm(leaderId, term)) {
                requestStepDown(leaderId, term);
            }
        }
    }

    /** Forced recovery: takes this member's disk as it is, although it may lack acknowledged entries. */
    void trustOwnDisk() {
        floor = ElectionRule.EMPTY_POSITION;
        caughtUp = true;
    }

    /**
     * Ratis never lowers a follower's match index within a term. It would count this member's lost entries towards
     * commits, and would not send them again.
     */
    private void checkMatchIndex(String peerId, CoordinatorState peer, Supplier<CoordinatorState> raftState) {
        long matchIndex = peer.getMatchIndicesOrDefault(selfId, -1);
        long lastIndex = raftState.get().getOwnPosition().getLastEntryIndex();
        if (matchIndex > lastIndex) {
            LOGGER.warn(
                    "This log ends at index {}, but had index {}; asking {} to step down",
                    lastIndex,
                    matchIndex,
                    peerId);
            requestStepDown(peerId, peer.getLeadingTerm());
        }
    }

    private void requestStepDown(String leaderId, long term) {
        prober.probeMember(
                leaderId,
                GetCoordinatorStateRequest.newBuilder().setRolledBackTerm(term).build());
    }

    boolean isFenced(String senderId, long term) {
        return !fences.allowsTerm(senderId, term);
    }

    boolean allowsLeader(String leaderId, long term) {
        if (isFenced(leaderId, term)) {
            refusedTermsByLeader.put(leaderId, term);
            return false;
        }
        RaftPosition ownFloor = floor;
        return ownFloor != null && ElectionRule.allowsLeader(ownFloor, term);
    }

    /** Blocks while it probes the candidate. */
    boolean allowsVote(String candidateId, RaftPosition candidate, boolean preVote) {
        RaftPosition ownFloor = floor;
        return ownFloor != null
                && (preVote || !isFenced(candidateId, candidate.getTerm()))
                && ElectionRule.allowsVote(ownFloor, candidate, preVote)
                && prober.probeMember(candidateId)
                        .filter(state ->
                                state.hasFloor() && ElectionRule.allowsVote(state.getFloor(), candidate, preVote))
                        .isPresent();
    }
}
