package dev.cordon.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cordon.coordinator.raft.SimulatedMember.Disk;
import dev.cordon.coordinator.raft.SimulatedMember.Entry;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The processes, disks and network of a group of {@link SimulatedMember}s, with the faults and the safety invariants. */
final class SimulatedGroup {
    private static final int MAXIMUM_DELAY_TICKS = 30;

    final RandomGenerator random;
    final List<String> memberIds;
    int absenceCount;

    private final boolean trustsDisks;
    private final Map<String, SimulatedMember> members = new TreeMap<>();
    private final Map<String, Disk> disks = new HashMap<>();
    private final Map<String, Disk> oldDisks = new HashMap<>();
    private final Set<List<String>> cutDirections = new HashSet<>();
    private final List<Delivery> deliveries = new ArrayList<>();
    private final Map<Long, String> leaderIdsByTerm = new HashMap<>();
    private List<Entry> committedEntries = List.of();
    private String rolledBackId = "";
    private boolean hasFaults = true;
    private long tick;

    private record Delivery(long tick, Runnable action) {}

    /** @param trustsDisks plants the defect that a member votes from its disk without the silent members' reports */
    SimulatedGroup(long seed, int memberCount, boolean trustsDisks) {
        this.trustsDisks = trustsDisks;
        random = new SplittableRandom(seed);
        memberIds = List.of("a", "b", "c", "d", "e").subList(0, memberCount);
        memberIds.forEach(this::startMember);
    }

    void runTick() {
        tick++;
        for (SimulatedMember member : members.values()) {
            member.runTick();
            deliverMessages();
        }
        SimulatedMember rolledBack = members.get(rolledBackId);
        if (rolledBack != null && rolledBack.isUp()) {
            rolledBackId = "";
        }
    }

    void injectFault() {
        String id = drawMemberId();
        switch (random.nextInt(12)) {
            case 0, 1 -> killMember(id);
            case 2 -> memberIds.stream().filter(_ -> random.nextInt(4) > 0).forEach(this::killMember);
            case 3, 4 -> rollBackMember(id);
            case 5 -> cutDirections.add(List.of(id, drawMemberId()));
            case 6 ->
                memberIds.forEach(peerId -> cutDirections.addAll(List.of(List.of(id, peerId), List.of(peerId, id))));
            case 7, 8 -> cutDirections.clear();
            case 9 -> startMember(id);
            default -> memberIds.forEach(this::startMember);
        }
    }

    /** Heals the network and starts the members. One stays down for good where the voters can do without its report. */
    void endFaults() {
        hasFaults = false;
        cutDirections.clear();
        String lostId = drawMemberId();
        killMember(lostId);
        memberIds.stream().filter(id -> !id.equals(lostId)).forEach(this::startMember);
        Set<String> caughtUpIds =
                Maps.filterValues(members, member -> member.guard.isCaughtUp()).keySet();
        List<List<String>> voterSets = new ArrayList<>();
        for (String id : memberIds) {
            CoordinatorState state =
                    members.containsKey(id) ? members.get(id).getRaftState() : CoordinatorState.getDefaultInstance();
            voterSets.addAll(List.of(state.getVoterIdsList(), state.getPreviousVoterIdsList()));
        }
        if (voterSets.stream()
                .anyMatch(ids -> ids.contains(lostId)
                        && (ids.size() <= 3 || !ElectionRule.intersectsEveryMajority(ids, "", caughtUpIds)))) {
            startMember(lostId);
        }
    }

    /** Ends one member's host, which from now on neither answers nor refuses a connection. */
    void disconnectHost() {
        String id = drawMemberId();
        killMember(id);
        memberIds.forEach(peerId -> cutDirections.addAll(List.of(List.of(id, peerId), List.of(peerId, id))));
    }

    void startAllMembers() {
        memberIds.forEach(this::startMember);
    }

    void restartRunningMembers() {
        List<String> ids = List.copyOf(members.keySet());
        ids.forEach(this::killMember);
        ids.forEach(this::startMember);
    }

    boolean hasStoppedMember() {
        return members.size() < memberIds.size();
    }

    /** The members whose hosts refuse the connections of {@code observerId}. */
    Set<String> listStoppedIds(String observerId) {
        return memberIds.stream()
                .filter(id -> !members.containsKey(id) && isReachable(observerId, id) && isReachable(id, observerId))
                .collect(Collectors.toSet());
    }

    int getCommittedCount() {
        return committedEntries.size();
    }

    /** Whether every running member votes, and knows that more than {@code entryCount} entries are committed. */
    boolean hasRecovered(int entryCount) {
        return members.values().stream()
                .allMatch(member -> member.guard.isCaughtUp()
                        && member.getCommittedCount() > entryCount
                        && committedEntries.getLast().voterIds().contains(member.id));
    }

    void recordLeader(long term, String id) {
        assertThat(leaderIdsByTerm.put(term, id))
                .as("an earlier leader of term %d", term)
                .isNull();
    }

    void recordCommit(List<Entry> entries) {
        int sharedCount = Math.min(entries.size(), committedEntries.size());
        assertThat(entries.subList(0, sharedCount).equals(committedEntries.subList(0, sharedCount)))
                .as("P3: whether every acknowledged entry is kept")
                .isTrue();
        if (entries.size() > sharedCount) {
            committedEntries = List.copyOf(entries);
        }
    }

    /** A message reaches only the process that ran when it was sent, but may outlive its sender. */
    void send(String senderId, String receiverId, Consumer<SimulatedMember> handler) {
        SimulatedMember receiver = members.get(receiverId);
        if (receiver != null) {
            reply(senderId, receiver, () -> handler.accept(receiver));
        }
    }

    void reply(String senderId, SimulatedMember receiver, Runnable handler) {
        if (isReachable(senderId, receiver.id)) {
            int delayTicks =
                    hasFaults && random.nextInt(10) == 0 ? random.nextInt(MAXIMUM_DELAY_TICKS) : random.nextInt(2);
            deliveries.add(new Delivery(tick + delayTicks, () -> {
                if (receiver.equals(members.get(receiver.id))) {
                    handler.run();
                }
            }));
        }
    }

    PeerProber createProber(String selfId) {
        return new PeerProber() {
            @Override
            public Optional<CoordinatorState> probeMember(String memberId, GetCoordinatorStateRequest request) {
                return Optional.ofNullable(members.get(memberId))
                        .filter(_ -> isReachable(selfId, memberId))
                        .map(member -> member.answerProbe(request))
                        .filter(_ -> isReachable(memberId, selfId));
            }

            /** Raft goes on between the answers. */
            @Override
            public Map<String, CoordinatorState> probeMembers(
                    Collection<String> ids, GetCoordinatorStateRequest request) {
                Map<String, CoordinatorState> states = new TreeMap<>();
                for (String id : new TreeSet<>(ids)) {
                    probeMember(id, request).ifPresent(state -> states.put(id, state));
                    deliverMessages();
                }
                return states;
            }
        };
    }

    private boolean isReachable(String senderId, String receiverId) {
        return !cutDirections.contains(List.of(senderId, receiverId));
    }

    private void deliverMessages() {
        List<Delivery> due =
                deliveries.stream().filter(delivery -> delivery.tick() <= tick).toList();
        deliveries.removeIf(delivery -> delivery.tick() <= tick);
        due.forEach(delivery -> delivery.action().run());
    }

    private String drawMemberId() {
        return memberIds.get(random.nextInt(memberIds.size()));
    }

    private void startMember(String id) {
        if (!members.containsKey(id)) {
            SimulatedMember member = new SimulatedMember(id, disks.getOrDefault(id, Disk.EMPTY), this);
            if (trustsDisks) {
                member.guard.forceRecovery();
            }
            members.put(id, member);
        }
    }

    /** A power loss: the entries that the member has not synced are gone. */
    private void killMember(String id) {
        SimulatedMember member = members.remove(id);
        if (member != null) {
            disks.put(id, member.getDisk());
            if (random.nextBoolean()) {
                oldDisks.put(id, member.getDisk());
            }
        }
    }

    /** An old, an empty or a repaired disk. Two copies survive the loss of one, so the next loss waits for the recovery. */
    private void rollBackMember(String id) {
        if (!rolledBackId.isEmpty() && !rolledBackId.equals(id)) {
            return;
        }
        rolledBackId = id;
        Disk oldDisk = oldDisks.getOrDefault(id, Disk.EMPTY);
        killMember(id);
        List<Entry> log = disks.getOrDefault(id, Disk.EMPTY).log();
        List<Entry> prefix = log.subList(0, Math.max(0, log.size() - random.nextInt(5)));
        disks.put(
                id,
                switch (random.nextInt(3)) {
                    case 0 -> oldDisk;
                    case 1 -> Disk.EMPTY;
                    default ->
                        new Disk(
                                prefix.isEmpty() ? 0 : prefix.getLast().term(),
                                "",
                                prefix,
                                disks.getOrDefault(id, Disk.EMPTY).absentIds());
                });
        if (random.nextBoolean()) {
            startMember(id);
        }
    }
}
