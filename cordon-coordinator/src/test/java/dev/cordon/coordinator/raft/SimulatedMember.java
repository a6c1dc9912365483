package dev.cordon.coordinator.raft;

import com.google.common.collect.Sets;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.RaftPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One process of a model of Raft, around a real {@link RestartGuard} and the real {@link MembershipRule}. Like Ratis, it uses
 * pre-votes and joint configurations, reports entries that it has not synced, and never lowers a match index in a term.
 */
final class SimulatedMember {
    private static final int ELECTION_TICKS = 10;
    private static final int RETIREMENT_TICKS = 40;

    /** Each entry repeats the configuration and the absent voters that hold from it on. */
    record Entry(long term, long id, List<String> voterIds, List<String> previousVoterIds, Set<String> absentIds) {}

    /** The log has only synced entries. */
    record Disk(long term, String votedFor, List<Entry> log, Set<String> absentIds) {
        static final Disk EMPTY = new Disk(0, "", List.of(), Set.of());
    }

    private enum Role {
        FOLLOWER,
        PRE_CANDIDATE,
        CANDIDATE,
        LEADER
    }

    final String id;
    final RestartGuard guard;
    private final SimulatedGroup group;
    private final RandomGenerator random;
    private final PeerProber prober;
    private final List<Entry> log;
    private final Map<String, Integer> matchCounts = new HashMap<>();
    private final Map<String, Integer> silentTickCounts = new HashMap<>();
    private Set<String> grantedIds = new HashSet<>();
    private Set<String> absentIds;
    private Role role = Role.FOLLOWER;
    private long term;
    private String votedFor;
    private int syncedCount;
    private int committedCount;
    private int ticksUntilElection;
    private int ticksSinceLeader = ELECTION_TICKS;

    SimulatedMember(String id, Disk disk, SimulatedGroup group) {
        this.id = id;
        this.group = group;
        random = group.random;
        term = disk.term();
        votedFor = disk.votedFor();
        log = new ArrayList<>(disk.log());
        syncedCount = log.size();
        absentIds = disk.absentIds();
        prober = group.createProber(id);
        guard = new RestartGuard(id, group.memberIds, prober, () -> {}, _ -> false);
        becomeFollower(term);
    }

    Disk getDisk() {
        return new Disk(term, votedFor, List.copyOf(log.subList(0, syncedCount)), absentIds);
    }

    int getCommittedCount() {
        return committedCount;
    }

    boolean isUp() {
        return guard.isCaughtUp()
                && syncedCount == log.size()
                && (role == Role.LEADER || ticksSinceLeader < ELECTION_TICKS);
    }

    void runTick() {
        guard.refreshFloor(this::getRaftState);
        guard.resolveFences();
        if (random.nextBoolean()) {
            syncedCount = log.size();
        }
        if (guard.isCaughtUp()
                && committedCount > 0
                && log.get(committedCount - 1).term() == term) {
            absentIds = log.get(committedCount - 1).absentIds();
        }
        ticksSinceLeader++;
        if (role == Role.LEADER) {
            lead();
        } else if (--ticksUntilElection <= 0 && isVoter(id)) {
            requestVotes(true);
        }
    }

    CoordinatorState answerProbe(GetCoordinatorStateRequest request) {
        if (role == Role.LEADER && request.getRolledBackTerm() == term) {
            becomeFollower(term);
        }
        return guard.createReport(request, this::getRaftState).build();
    }

    CoordinatorState getRaftState() {
        CoordinatorState.Builder state = CoordinatorState.newBuilder()
                .setOwnPosition(getPosition(log.size()))
                .setKnownPosition(getPosition(committedCount))
                .addAllAbsentIds(absentIds)
                .addAllVoterIds(getConfiguration().voterIds())
                .addAllPreviousVoterIds(getConfiguration().previousVoterIds());
        if (role == Role.LEADER) {
            state.setLeadingTerm(term);
            matchCounts.forEach((peerId, count) -> state.putMatchIndices(peerId, count - 1));
        }
        return state.build();
    }

    private RaftPosition getPosition(int entryCount) {
        return RaftPosition.newBuilder()
                .setTerm(term)
                .setLastEntryTerm(entryCount == 0 ? 0 : log.get(entryCount - 1).term())
                .setLastEntryIndex(entryCount - 1)
                .build();
    }

    private Entry getConfiguration() {
        return log.isEmpty() ? new Entry(0, 0, group.memberIds, List.of(), Set.of()) : log.getLast();
    }

    private boolean isVoter(String memberId) {
        return getConfiguration().voterIds().contains(memberId)
                || getConfiguration().previousVoterIds().contains(memberId);
    }

    private boolean hasMajority(Predicate<String> agrees) {
        return Stream.of(getConfiguration().voterIds(), getConfiguration().previousVoterIds())
                .allMatch(ids -> ids.isEmpty() || ids.stream().filter(agrees).count() > ids.size() / 2);
    }

    private void becomeFollower(long newTerm) {
        if (newTerm > term) {
            term = newTerm;
            votedFor = "";
        }
        role = Role.FOLLOWER;
        ticksUntilElection = random.nextInt(ELECTION_TICKS, 2 * ELECTION_TICKS);
    }

    private void requestVotes(boolean preVote) {
        becomeFollower(preVote ? term : term + 1);
        role = preVote ? Role.PRE_CANDIDATE : Role.CANDIDATE;
        votedFor = preVote ? votedFor : id;
        Set<String> roundIds = new HashSet<>(Set.of(id));
        grantedIds = roundIds;
        RaftPosition position = getPosition(log.size());
        for (String peerId : group.memberIds) {
            if (!peerId.equals(id) && isVoter(peerId)) {
                group.send(id, peerId, voter -> voter.answerVote(this, position, preVote, roundIds));
            }
        }
    }

    private void answerVote(SimulatedMember candidate, RaftPosition position, boolean preVote, Set<String> roundIds) {
        RestartGuard.VoteDecision decision = guard.decideVote(candidate.id, position, preVote, this::getRaftState);
        if (decision == RestartGuard.VoteDecision.GRANT) {
            group.reply(id, candidate, () -> candidate.countVote(id, position.getTerm(), true, roundIds));
        }
        if (decision != RestartGuard.VoteDecision.ASK_RATIS) {
            return;
        }
        if (!preVote && isVoter(candidate.id) && position.getTerm() > term) {
            becomeFollower(position.getTerm());
        }
        boolean isGranted = isVoter(candidate.id)
                && ElectionRule.LOG_ORDER.compare(position, getPosition(log.size())) >= 0
                && (preVote
                        ? role != Role.LEADER && ticksSinceLeader >= ELECTION_TICKS
                        : position.getTerm() == term && (votedFor.isEmpty() || votedFor.equals(candidate.id)));
        if (isGranted && !preVote) {
            votedFor = candidate.id;
        }
        long replyTerm = term;
        group.reply(id, candidate, () -> candidate.countVote(id, replyTerm, isGranted, roundIds));
    }

    @SuppressWarnings("ReferenceEquality")
    private void countVote(String voterId, long replyTerm, boolean isGranted, Set<String> roundIds) {
        if (replyTerm > term) {
            becomeFollower(replyTerm);
        }
        if (!isGranted || roundIds != grantedIds || role == Role.FOLLOWER || role == Role.LEADER) {
            return;
        }
        grantedIds.add(voterId);
        if (!hasMajority(grantedIds::contains)) {
            return;
        }
        if (role == Role.PRE_CANDIDATE) {
            requestVotes(false);
            return;
        }
        role = Role.LEADER;
        group.recordLeader(term, id);
        matchCounts.clear();
        silentTickCounts.clear();
        appendEntry(getConfiguration().voterIds(), getConfiguration().previousVoterIds());
    }

    private void appendEntry(List<String> voterIds, List<String> previousVoterIds) {
        log.add(new Entry(
                term,
                random.nextLong(),
                voterIds,
                previousVoterIds,
                getConfiguration().absentIds()));
    }

    private void lead() {
        group.memberIds.forEach(peerId -> silentTickCounts.merge(peerId, 1, Integer::sum));
        if (!hasMajority(
                peerId -> peerId.equals(id) || silentTickCounts.getOrDefault(peerId, 0) < 2 * ELECTION_TICKS)) {
            becomeFollower(term);
            return;
        }
        matchCounts.put(id, syncedCount);
        for (int count = log.size();
                count > committedCount && log.get(count - 1).term() == term;
                count--) {
            int requiredCount = count;
            if (hasMajority(peerId -> matchCounts.getOrDefault(peerId, 0) >= requiredCount)) {
                committedCount = count;
                group.recordCommit(log.subList(0, count));
            }
        }
        matchCounts.remove(id);
        if (committedCount == log.size() && !isVoter(id)) {
            becomeFollower(term);
            return;
        }
        if (committedCount == log.size()) {
            changeVoters();
        }
        if (random.nextInt(5) == 0) {
            appendEntry(getConfiguration().voterIds(), getConfiguration().previousVoterIds());
        }
        group.memberIds.stream().filter(peerId -> !peerId.equals(id)).forEach(this::sendEntries);
    }

    private void changeVoters() {
        List<String> voterIds = getConfiguration().voterIds();
        if (!getConfiguration().previousVoterIds().isEmpty()) {
            appendEntry(voterIds, List.of());
            return;
        }
        Set<String> silentIds = voterIds.stream()
                .filter(peerId -> !peerId.equals(id) && silentTickCounts.getOrDefault(peerId, 0) >= RETIREMENT_TICKS)
                .collect(Collectors.toSet());
        Optional<String> returnedId = group.memberIds.stream()
                .filter(peerId -> !voterIds.contains(peerId)
                        && !peerId.equals(id)
                        && matchCounts.getOrDefault(peerId, 0) >= committedCount - 1)
                .findFirst();
        Set<String> missingIds = Set.copyOf(Sets.union(silentIds, group.listStoppedIds(id)));
        Optional<String> retiredId = MembershipRule.findVoterToRetire(voterIds, missingIds);
        if (!missingIds.equals(getConfiguration().absentIds())) {
            group.absenceCount++;
            log.add(new Entry(term, random.nextLong(), voterIds, List.of(), missingIds));
        } else if (retiredId.isPresent()) {
            appendEntry(
                    voterIds.stream()
                            .filter(voterId -> !voterId.equals(retiredId.get()))
                            .toList(),
                    voterIds);
        } else if (returnedId.isPresent()) {
            appendEntry(Stream.concat(voterIds.stream(), returnedId.stream()).toList(), voterIds);
        }
    }

    private void sendEntries(String peerId) {
        int matchCount = matchCounts.getOrDefault(peerId, 0);
        List<Entry> prefix = List.copyOf(log.subList(0, Math.min(log.size(), matchCount + random.nextInt(1, 30))));
        long leaderTerm = term;
        int leaderCommittedCount = committedCount;
        group.send(
                id,
                peerId,
                follower -> follower.answerEntries(this, leaderTerm, matchCount, prefix, leaderCommittedCount));
    }

    /** The leader sends only the part of {@code prefix} after {@code matchCount}. */
    private void answerEntries(
            SimulatedMember leader, long leaderTerm, int matchCount, List<Entry> prefix, int leaderCommittedCount) {
        if (!guard.allowsLeader(leader.id, leaderTerm)) {
            return;
        }
        boolean isConsistent =
                log.size() >= matchCount && log.subList(0, matchCount).equals(prefix.subList(0, matchCount));
        if (leaderTerm >= term) {
            becomeFollower(leaderTerm);
            ticksSinceLeader = 0;
        }
        if (leaderTerm == term && isConsistent) {
            for (int index = matchCount; index < prefix.size(); index++) {
                if (index < log.size() && !log.get(index).equals(prefix.get(index))) {
                    log.subList(index, log.size()).clear();
                    syncedCount = Math.min(syncedCount, index);
                }
                if (index == log.size()) {
                    log.add(prefix.get(index));
                }
            }
            committedCount =
                    Math.max(committedCount, Math.min(leaderCommittedCount, Math.min(syncedCount, prefix.size())));
        }
        long replyTerm = term;
        int acknowledgedCount = isConsistent ? Math.min(syncedCount, prefix.size()) : 0;
        group.reply(id, leader, () -> leader.countAcknowledgement(id, leaderTerm, replyTerm, acknowledgedCount));
    }

    private void countAcknowledgement(String followerId, long leaderTerm, long replyTerm, int acknowledgedCount) {
        if (replyTerm > term) {
            becomeFollower(replyTerm);
        } else if (role == Role.LEADER && leaderTerm == term) {
            silentTickCounts.put(followerId, 0);
            matchCounts.merge(followerId, acknowledgedCount, Math::max);
        }
    }
}
