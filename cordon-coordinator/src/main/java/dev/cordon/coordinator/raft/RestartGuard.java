package dev.cordon.coordinator.raft;

import static dev.cordon.coordinator.raft.ElectionRule.LOG_ORDER;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cordon.protocol.catalog.CatalogRecovery;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.RaftPosition;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

    enum VoteDecision {
        REFUSE,
        ASK_RATIS,
        /** Ratis would refuse, because its log is so old that it does not name both this member and the candidate as voters. */
        GRANT
    }

    private final String selfId;
    private final Set<String> peerIds;
    private final PeerProber prober;
    private final Runnable onMajorityLoss;
    private final Predicate<CatalogRecovery> hasDroppedChanges;
    private final TermFences fences = new TermFences();
    private final Map<String, Long> refusedTermsByLeader = new ConcurrentHashMap<>();
    private volatile @Nullable RaftPosition floor;
    private volatile RaftPosition reportedCommit = ElectionRule.EMPTY_POSITION;
    private volatile boolean caughtUp;
    private volatile boolean isForced;
    private volatile boolean hasLostHistory;
    private volatile CatalogRecovery latestRecovery = CatalogRecovery.getDefaultInstance();
    private long lastVoteRequestTerm;
    private volatile Set<String> lastSilentIds = Set.of();
    private volatile Set<String> lastForeignIds = Set.of();

    /**
     * @param coordinatorIds those of the node's configuration, which can differ from the voters
     * @param onMajorityLoss runs before this member votes, if a majority of the voters have lost their logs
     * @param hasDroppedChanges whether this member's log holds changes that the given recovery has dropped
     */
    RestartGuard(
            String selfId,
            List<String> coordinatorIds,
            PeerProber prober,
            Runnable onMajorityLoss,
            Predicate<CatalogRecovery> hasDroppedChanges) {
        this.hasDroppedChanges = hasDroppedChanges;
        this.onMajorityLoss = onMajorityLoss;
        this.selfId = selfId;
        this.prober = prober;
        peerIds = Set.copyOf(Sets.difference(Set.copyOf(coordinatorIds), Set.of(selfId)));
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    /** What this member waits for until it has caught up. */
    String describeWait(RaftPosition own) {
        RaftPosition ownFloor = floor;
        if (hasLostHistory) {
            return "its catalog holds changes that a recovery has dropped; stop it, and move its catalog directory away";
        }
        if (ownFloor == null && !lastForeignIds.isEmpty()) {
            return "the catalogs of " + String.join(", ", new TreeSet<>(lastForeignIds))
                    + " start from another restore than this or another coordinator's; move the outdated catalog directories away";
        }
        if (ownFloor == null) {
            return "too few coordinators have reported their logs since its start"
                    + (lastSilentIds.isEmpty()
                            ? ""
                            : "; no answer from " + String.join(", ", new TreeSet<>(lastSilentIds)));
        }
        return "its log ends at index %d of term %d, and must reach index %d of term %d"
                .formatted(
                        own.getLastEntryIndex(),
                        own.getLastEntryTerm(),
                        ownFloor.getLastEntryIndex(),
                        ownFloor.getLastEntryTerm());
    }

    /** Answers a probe. The log is read after the fences are set, so it holds all that the fenced members were promised. */
    CoordinatorState.Builder createReport(GetCoordinatorStateRequest request, Supplier<CoordinatorState> raftState) {
        boolean wasCaughtUp = caughtUp;
        request.getFencedIdsList().forEach(id -> fences.addFence(id, TermFences.UNKNOWN_TERM));
        CoordinatorState.Builder report =
                raftState.get().toBuilder().putAllFencedTerms(fences.getTerms()).setIsCaughtUp(wasCaughtUp);
        report.setHasDroppedChanges(hasDroppedChanges.test(request.getLatestRecovery()));
        RaftPosition known = ElectionRule.mergePositions(List.of(report.getKnownPosition(), reportedCommit));
        long term = report.getOwnPosition().getTerm();
        RaftPosition ownFloor = floor;
        if (ownFloor != null) {
            report.setFloor(ownFloor);
            term = Math.max(term, ownFloor.getTerm());
        }
        return report.setKnownPosition(known.toBuilder().setTerm(term));
    }

    /**
     * Probes the other members until this one's log has reached its floor. Each sufficient round replaces the log floor by
     * the best log that a reporter holds, so an uncommitted entry that has since been lost blocks no election. Only an entry
     * that is known to be committed stays in the floor. So does the first round's term, or this member would refuse every
     * election that it hears of.
     */
    void refreshFloor(Supplier<CoordinatorState> raftState) {
        if (caughtUp) {
            return;
        }
        Map<String, CoordinatorState> reports = collectReports(raftState);
        if (reports != null && (floor != null || isForced || checkMajorityLoss(raftState.get(), reports))) {
            replaceFloor(raftState.get(), reports);
        }
        RaftPosition ownFloor = floor;
        if (ownFloor != null && LOG_ORDER.compare(raftState.get().getOwnPosition(), ownFloor) >= 0) {
            // From here on Raft compares the logs. A later leader may replace this one's tail by entries of a lower
            // term.
            replaceLogFloor(ElectionRule.EMPTY_POSITION);
            caughtUp = true;
        }
    }

    /** Runs {@code onMajorityLoss} if the remaining logs may lack acknowledged entries. Returns false if that is undecided. */
    private boolean checkMajorityLoss(CoordinatorState own, Map<String, CoordinatorState> reports) {
        CoordinatorState latest = findLatestLog(own, reports);
        boolean isRestoredBackup = !latest.getRestoreId().isEmpty()
                && latest.getOwnPosition().getLastEntryIndex() == CatalogDirectory.RESTORED_INDEX;
        if (!hasEntries(latest) || isRestoredBackup || !hasEmptyMajority(latest, own, reports)) {
            return true;
        }
        // In a new group, the empty reports may have preceded the first election.
        Map<String, CoordinatorState> laterReports = probePeers(reports.keySet(), Set.of());
        if (laterReports.size() < reports.size()) {
            return false;
        }
        if (hasEmptyMajority(latest, own, laterReports)) {
            onMajorityLoss.run();
        }
        return true;
    }

    /** A member with a floor has made this check itself. */
    private boolean hasEmptyMajority(
            CoordinatorState latest, CoordinatorState own, Map<String, CoordinatorState> reports) {
        Predicate<String> isEmpty = id -> (id.equals(selfId) ? own : reports.get(id)) instanceof CoordinatorState state
                && !hasEntries(state)
                && !state.hasFloor();
        return Stream.of(latest.getVoterIdsList(), latest.getPreviousVoterIdsList())
                .anyMatch(voterIds -> voterIds.stream().filter(isEmpty).count() > voterIds.size() / 2);
    }

    private void replaceFloor(CoordinatorState own, Map<String, CoordinatorState> reportsById) {
        RaftPosition best = isForced ? computeForcedFloor(reportsById.values()) : computeFloor(own, reportsById);
        if (floor == null) {
            reportsById.values().forEach(this::inheritFences);
            floor = best;
        } else {
            replaceLogFloor(best);
        }
    }

    /** Never falls, since the operator stops the member with the best log to force it too. */
    private RaftPosition computeForcedFloor(Collection<CoordinatorState> reports) {
        return ElectionRule.mergePositions(
                Stream.concat(Stream.ofNullable(floor), reports.stream().map(CoordinatorState::getOwnPosition))
                        .toList());
    }

    private RaftPosition computeFloor(CoordinatorState own, Map<String, CoordinatorState> reportsById) {
        Collection<CoordinatorState> reports = reportsById.values();
        reportedCommit = ElectionRule.mergePositions(
                Stream.concat(Stream.of(reportedCommit), reports.stream().map(CoordinatorState::getKnownPosition))
                        .toList());
        // These voters hold every committed entry. A member that is being admitted may have a longer log, but cannot be
        // elected.
        CoordinatorState latest = findLatestLog(own, reportsById);
        List<String> voterIds =
                latest.getPreviousVoterIdsCount() > 0 ? latest.getPreviousVoterIdsList() : latest.getVoterIdsList();
        Stream<CoordinatorState> voterReports =
                voterIds.stream().filter(reportsById::containsKey).map(reportsById::get);
        return ElectionRule.mergePositions(
                Stream.concat(Stream.of(reportedCommit), voterReports.map(CoordinatorState::getOwnPosition))
                        .toList());
    }

    private synchronized void replaceLogFloor(RaftPosition position) {
        floor = position.toBuilder().setTerm(requireNonNull(floor).getTerm()).build();
    }

    /** Returns sufficient reports from members that have all fenced the silent ones, or null. */
    private @Nullable Map<String, CoordinatorState> collectReports(Supplier<CoordinatorState> raftState) {
        Map<String, CoordinatorState> answers = probePeers(peerIds, Set.of());
        CoordinatorState own = raftState.get();
        CatalogRecovery requestedRecovery = latestRecovery;
        latestRecovery = Stream.concat(Stream.of(own), answers.values().stream())
                .map(CoordinatorState::getLatestRecovery)
                .max(Comparator.comparingLong(CatalogRecovery::getSequence))
                .orElseThrow();
        hasLostHistory = hasDroppedChanges.test(latestRecovery);
        if (hasLostHistory || !latestRecovery.equals(requestedRecovery)) {
            return null;
        }
        // The positions of two histories cannot be compared, so a member of another one counts as silent.
        Set<String> foreignIds = Set.copyOf(Maps.filterValues(
                        answers,
                        answer -> hasEntries(own)
                                ? haveOtherRestores(own, answer)
                                : answers.values().stream().anyMatch(other -> haveOtherRestores(other, answer)))
                .keySet());
        boolean hasNewForeignIds = !foreignIds.isEmpty() && !foreignIds.equals(lastForeignIds);
        lastForeignIds = foreignIds;
        if (floor == null && hasNewForeignIds) {
            LOGGER.warn("This coordinator does not vote, because {}", describeWait(own.getOwnPosition()));
        }
        Map<String, CoordinatorState> reports = new TreeMap<>(Maps.filterKeys(answers, id -> !foreignIds.contains(id)));
        reports.forEach((peerId, report) -> checkMatchIndex(peerId, report, raftState));
        CoordinatorState latest = findLatestLog(own, reports);
        Set<String> silentIds = new HashSet<>(peerIds);
        silentIds.addAll(latest.getVoterIdsList());
        silentIds.addAll(latest.getPreviousVoterIdsList());
        silentIds.removeAll(reports.keySet());
        silentIds.remove(selfId);
        // A fence deposes a leader, so one lost probe does not set it.
        boolean isConfirmed = lastSilentIds.containsAll(silentIds);
        if (floor == null && !foreignIds.containsAll(silentIds) && !silentIds.equals(lastSilentIds)) {
            LOGGER.info(
                    "Probing the other coordinators before voting; no answer from {}",
                    Sets.difference(silentIds, foreignIds));
        }
        lastSilentIds = silentIds;
        if (!isConfirmed || !areSufficient(own, reports)) {
            return null;
        }
        if (silentIds.isEmpty()) {
            return reports;
        }
        silentIds.forEach(id -> fences.addFence(id, TermFences.UNKNOWN_TERM));
        Map<String, CoordinatorState> fencedReports = probePeers(reports.keySet(), silentIds);
        return fencedReports.size() == reports.size() && areSufficient(own, fencedReports) ? fencedReports : null;
    }

    /** The voters are those of the most current log, since this member's own may predate a change. */
    private boolean areSufficient(CoordinatorState own, Map<String, CoordinatorState> reports) {
        CoordinatorState latest = findLatestLog(own, reports);
        // Only all members together create an empty catalog.
        if (isForced && hasEntries(latest)) {
            return true;
        }
        Set<String> caughtUpIds =
                Maps.filterValues(reports, CoordinatorState::getIsCaughtUp).keySet();
        Set<String> absentIds = Stream.concat(Stream.of(own), reports.values().stream())
                .filter(state -> LOG_ORDER.compare(state.getOwnPosition(), latest.getOwnPosition()) == 0)
                .flatMap(state -> state.getAbsentIdsList().stream())
                .collect(Collectors.toSet());
        Set<String> answeringIds = Sets.union(reports.keySet(), Set.of(selfId));
        // A reporter that has not caught up may have lost the same entry as this member, and a silent voter may still
        // hold it.
        return Stream.of(latest.getVoterIdsList(), latest.getPreviousVoterIdsList())
                .allMatch(voterIds -> MembershipRule.canOmitReports(
                                voterIds, Sets.difference(Set.copyOf(voterIds), answeringIds), absentIds)
                        || ElectionRule.intersectsEveryMajority(voterIds, selfId, caughtUpIds));
    }

    /** A member with dropped changes has promised nothing in the recovered history, so it counts as an empty disk. */
    private Map<String, CoordinatorState> probePeers(Set<String> ids, Set<String> fencedIds) {
        GetCoordinatorStateRequest request = GetCoordinatorStateRequest.newBuilder()
                .addAllFencedIds(fencedIds)
                .setLatestRecovery(latestRecovery)
                .build();
        return Map.copyOf(Maps.transformValues(
                prober.probeMembers(ids, request),
                report -> report.getHasDroppedChanges()
                        ? report.toBuilder()
                                .setOwnPosition(ElectionRule.EMPTY_POSITION)
                                .setKnownPosition(ElectionRule.EMPTY_POSITION)
                                .clearFloor()
                                .clearIsCaughtUp()
                                .build()
                        : report));
    }

    private static boolean haveOtherRestores(CoordinatorState first, CoordinatorState second) {
        return hasEntries(first) && hasEntries(second) && !first.getRestoreId().equals(second.getRestoreId());
    }

    private static boolean hasEntries(CoordinatorState state) {
        return state.getOwnPosition().getLastEntryIndex() >= 0;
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

    /** Learns the terms of fenced members. A leader of a refused term steps down, or this member would never follow it. */
    void resolveFences() {
        fences.resolveTerms(id -> prober.probeMember(id)
                .map(state -> OptionalLong.of(state.getKnownPosition().getTerm()))
                .orElse(OptionalLong.empty()));
        for (String leaderId : List.copyOf(refusedTermsByLeader.keySet())) {
            Long term = refusedTermsByLeader.remove(leaderId);
            if (term != null && isRefused(leaderId, term)) {
                requestStepDown(leaderId, term);
            }
        }
    }

    /** Makes the members that answer sufficient, although the silent ones may hold acknowledged entries. */
    void forceRecovery() {
        isForced = true;
    }

    /**
     * Ratis never lowers a follower's match index within a term. It would count this member's lost entries towards
     * commits, and would not send them again.
     */
    private void checkMatchIndex(String peerId, CoordinatorState peer, Supplier<CoordinatorState> raftState) {
        long matchIndex = peer.getMatchIndicesOrDefault(selfId, -1);
        RaftPosition own = raftState.get().getOwnPosition();
        long lastIndex = own.getLastEntryIndex();
        // An old disk can be long enough, with other entries. Only an entry of the leader's term rules that out.
        boolean mayDiffer = floor == null && matchIndex >= 0 && own.getLastEntryTerm() != peer.getLeadingTerm();
        if (matchIndex > lastIndex || mayDiffer) {
            LOGGER.warn(
                    "This log ends at index {}, and may lack acknowledged index {}; asking {} to step down",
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

    private boolean isFenced(String senderId, long term) {
        return !fences.allowsTerm(senderId, term);
    }

    boolean allowsLeader(String leaderId, long term) {
        if (isRefused(leaderId, term)) {
            refusedTermsByLeader.put(leaderId, term);
            return false;
        }
        RaftPosition ownFloor = floor;
        return ownFloor != null && ElectionRule.allowsLeader(ownFloor, term);
    }

    /** Whether this member will never follow {@code leaderId} in {@code term}. */
    boolean isRefused(String leaderId, long term) {
        RaftPosition ownFloor = floor;
        return isFenced(leaderId, term) || (ownFloor != null && !ElectionRule.allowsLeader(ownFloor, term));
    }

    /** Blocks while it probes the candidate. */
    VoteDecision decideVote(
            String candidateId, RaftPosition candidate, boolean preVote, Supplier<CoordinatorState> raftState) {
        if (floor == null
                || (!preVote && isFenced(candidateId, candidate.getTerm()))
                || prober.probeMember(
                                candidateId,
                                GetCoordinatorStateRequest.newBuilder()
                                        .setLatestRecovery(raftState.get().getLatestRecovery())
                                        .build())
                        .filter(state -> state.hasFloor()
                                && !state.getHasDroppedChanges()
                                && !state.getIsDiskStalled()
                                && !state.getUnreachableIdsList().contains(selfId)
                                && ElectionRule.allowsVote(state.getFloor(), candidate, preVote)
                                && !haveOtherRestores(state, raftState.get()))
                        .isEmpty()) {
            return VoteDecision.REFUSE;
        }
        CoordinatorState own = raftState.get();
        boolean knowsBoth = Stream.of(candidateId, selfId)
                .allMatch(id -> own.getVoterIdsList().contains(id)
                        || own.getPreviousVoterIdsList().contains(id));
        boolean grantsItself = !knowsBoth && LOG_ORDER.compare(candidate, own.getOwnPosition()) > 0;
        if (!admitVoteRequest(candidate, preVote, grantsItself)) {
            return VoteDecision.REFUSE;
        }
        if (!grantsItself) {
            return VoteDecision.ASK_RATIS;
        }
        // The raised floor now refuses earlier leaders and this member's own candidacy, so this state includes all of
        // their effects.
        RaftPosition latest = raftState.get().getOwnPosition();
        return LOG_ORDER.compare(candidate, latest) > 0 && (preVote || candidate.getTerm() > latest.getTerm())
                ? VoteDecision.GRANT
                : VoteDecision.REFUSE;
    }

    /** The guard's own vote is recorded as the floor's term, which a restart recovers like any forgotten vote. */
    private synchronized boolean admitVoteRequest(RaftPosition candidate, boolean preVote, boolean grantsItself) {
        RaftPosition ownFloor = requireNonNull(floor);
        if (!ElectionRule.allowsVote(ownFloor, candidate, preVote)) {
            return false;
        }
        if (preVote) {
            return true;
        }
        if (grantsItself) {
            if (candidate.getTerm() <= lastVoteRequestTerm) {
                return false;
            }
            floor = ownFloor.toBuilder().setTerm(candidate.getTerm()).build();
        }
        lastVoteRequestTerm = Math.max(lastVoteRequestTerm, candidate.getTerm());
        return true;
    }
}
