package dev.cordon.coordinator.raft;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.cataloglog.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's changes to the group: of the voters, and of the leader itself when it cannot serve. */
public final class GroupSupervisor {
    static final Duration RETIREMENT_SILENCE = Duration.ofSeconds(20);

    private static final Logger LOGGER = LoggerFactory.getLogger(GroupSupervisor.class);
    private static final long CHECK_PERIOD_MILLIS = 200;
    private static final long SNAPSHOT_CHECK_PERIOD_MILLIS = 10_000;
    /** Workers that have just resumed, or that have just lost another leader, reach this one within this many checks. */
    private static final int CHECKS_BEFORE_TRANSFER = 15;
    /** A leader that no majority confirms steps down after this many checks in a row, and {@link #UNCONFIRMED_TIMEOUT}. */
    private static final int CHECKS_BEFORE_STEP_DOWN = 3;

    private static final Duration UNCONFIRMED_TIMEOUT = Duration.ofSeconds(5);
    private static final long CONFIRMATION_PERIOD_MILLIS = 1_000;
    /**
     * A Ratis leader that was elected during a voter's removal keeps its appender for that voter, and so cannot add it
     * again. The next term's leader can.
     */
    private static final String STALE_APPENDER_ERROR = "Found duplicated element";

    private final RaftMember member;
    private final ReplicatedCatalog catalog;
    private final Stopwatch unconfirmedTime = Stopwatch.createStarted();
    private int unconfirmedCheckCount;
    private int outnumberedCheckCount;
    private int admissionCount;

    public GroupSupervisor(RaftMember member, ReplicatedCatalog catalog) {
        this.member = member;
        this.catalog = catalog;
    }

    public void start() {
        member.schedule(CHECK_PERIOD_MILLIS, this::checkWorkerContacts);
        member.schedule(CHECK_PERIOD_MILLIS, this::checkVoters);
        member.schedule(CONFIRMATION_PERIOD_MILLIS, this::checkConfirmation);
        member.schedule(SNAPSHOT_CHECK_PERIOD_MILLIS, this::checkSnapshot);
    }

    /** Makes exactly {@code voterIds} vote, and admits only {@code absentIds} once they run. Blocks. */
    synchronized void setVoters(List<String> voterIds, List<String> absentIds) {
        // A leader that retires itself can write nothing afterwards.
        Set<String> recordedIds = readAbsentIds();
        recordedIds.retainAll(voterIds);
        recordedIds.addAll(absentIds);
        writeAbsentIds(recordedIds);
        // Ratis refuses to add as many voters as stay, as when two join the two that remain of three.
        List<String> currentIds = new ArrayList<>(member.getRaftState().getVoterIdsList());
        for (String id : voterIds) {
            if (!currentIds.contains(id)
                    && 2 * voterIds.stream().filter(currentIds::contains).count() <= voterIds.size()) {
                currentIds.add(id);
                member.setVoters(currentIds).join();
            }
        }
        member.setVoters(voterIds).join();
    }

    /** Ratis keeps a leader whose heartbeats are answered, although reads use other ports, and any leader while it admits a voter. */
    private void checkConfirmation() {
        if (catalog.getLeadingTerm() < 0 || member.isConfirmedLeader()) {
            unconfirmedCheckCount = 0;
            unconfirmedTime.reset().start();
        } else if (++unconfirmedCheckCount >= CHECKS_BEFORE_STEP_DOWN
                && unconfirmedTime.elapsed().compareTo(UNCONFIRMED_TIMEOUT) >= 0) {
            LOGGER.warn("No majority has confirmed this leader for {}, so it steps down", unconfirmedTime);
            member.transferLeadership(null);
        }
    }

    private void checkWorkerContacts() {
        int ownCount = member.getWorkerContacts().countWorkers();
        Optional<ConnectionMonitor> betterPeer = member.listPeers().stream()
                .filter(peer -> peer.getLastState().getState() == NodeState.NODE_STATE_UP)
                .filter(peer -> peer.getLastState().getCallingWorkerCount() > ownCount)
                .max(Comparator.comparingInt(peer -> peer.getLastState().getCallingWorkerCount()));
        if (catalog.getLeadingTerm() < 0 || betterPeer.isEmpty()) {
            outnumberedCheckCount = 0;
        } else if (++outnumberedCheckCount >= CHECKS_BEFORE_TRANSFER) {
            outnumberedCheckCount = 0;
            String peerId = betterPeer.get().getPeerId();
            LOGGER.warn(
                    "Only {} trusted workers and gateways reach this leader; handing over to {}, which more reach",
                    ownCount,
                    peerId);
            member.transferLeadership(peerId);
        }
    }

    /** A member that is catching up may need the snapshot, which can have been damaged since the start. */
    private void checkSnapshot() {
        if (catalog.getLeadingTerm() >= 0
                && member.listPeers().stream()
                        .anyMatch(peer -> peer.getLastState().getState() == NodeState.NODE_STATE_RECOVERING)
                && !member.getStateMachine().isSnapshotIntact()) {
            LOGGER.warn("The snapshot does not match its checksum, and is replaced");
            // Ratis takes no second snapshot at one index.
            var unused = catalog.appendRecord(LogRecord.newBuilder().setPadding(ByteString.EMPTY))
                    .thenRun(member.getStateMachine()::requestSnapshot);
        }
    }

    private synchronized void checkVoters() {
        if (catalog.getLeadingTerm() < 0) {
            return;
        }
        try {
            CoordinatorState own = member.getRaftState();
            // An administrator's change may have reached the log before this member's node.properties.
            if (own.getPreviousVoterIdsCount() == 0
                    && member.listCoordinatorIds().containsAll(own.getVoterIdsList())) {
                changeVoters(new ArrayList<>(own.getVoterIdsList()));
            }
        } catch (CompletionException | IllegalStateException e) {
            LOGGER.info("The voters were not changed: {}", e.getMessage());
            if (String.valueOf(e.getMessage()).contains(STALE_APPENDER_ERROR)) {
                member.transferLeadership(null);
            }
        }
    }

    /** An absence is recorded before a retirement and cleared after the admission, so a failover loses no member. */
    private void changeVoters(List<String> voterIds) {
        Set<String> recordedIds = readAbsentIds();
        Set<String> absentIds = findAbsentVoters(voterIds);
        Set<String> newIds = Set.copyOf(Sets.difference(absentIds, recordedIds));
        if (recordedIds.addAll(absentIds)) {
            writeAbsentIds(recordedIds);
        }
        Optional<String> retiredId = MembershipRule.findVoterToRetire(voterIds, absentIds);
        if (retiredId.isPresent()) {
            voterIds.remove(retiredId.get());
            member.setVoters(voterIds).join();
            LOGGER.warn(
                    "{} is stopped or silent, and does not vote until it has returned and caught up", retiredId.get());
            return;
        }
        newIds.forEach(id -> LOGGER.warn("{} is stopped or silent", id));
        List<String> returnedIds = member.listPeers().stream()
                .filter(peer -> recordedIds.contains(peer.getPeerId()) && hasReturned(peer, voterIds))
                .map(ConnectionMonitor::getPeerId)
                .toList();
        if (!returnedIds.isEmpty()) {
            // One that cannot catch up must not block the others.
            String returnedId = returnedIds.get(Math.floorMod(admissionCount++, returnedIds.size()));
            if (!voterIds.contains(returnedId)) {
                voterIds.add(returnedId);
                member.setVoters(voterIds).join();
            }
            LOGGER.info("{} has caught up, and votes", returnedId);
            recordedIds.remove(returnedId);
            writeAbsentIds(recordedIds);
        }
    }

    /** A member without a vote catches up only during its admission. It must be able to probe every voter when it restarts. */
    private static boolean hasReturned(ConnectionMonitor peer, List<String> voterIds) {
        CoordinatorState state = peer.getLastState();
        return voterIds.contains(peer.getPeerId())
                ? state.getIsCaughtUp()
                : state.hasFloor() && state.getConfiguredIdsList().containsAll(voterIds);
    }

    /** A voter that another one reaches can still help to elect this leader's successor. */
    private Set<String> findAbsentVoters(List<String> voterIds) {
        return member.listPeers().stream()
                .filter(peer -> !peer.hasAnswered() && voterIds.contains(peer.getPeerId()))
                .filter(peer -> member.listPeers().stream()
                        .noneMatch(other ->
                                other.getLastState().getReachableIdsList().contains(peer.getPeerId())))
                .filter(peer ->
                        peer.getSilence().compareTo(RETIREMENT_SILENCE) >= 0 || member.isStopped(peer.getPeerId()))
                .map(ConnectionMonitor::getPeerId)
                .collect(Collectors.toSet());
    }

    private Set<String> readAbsentIds() {
        return new TreeSet<>(catalog.readLocally(AbsentVoters::readIds));
    }

    private void writeAbsentIds(Collection<String> ids) {
        catalog.putSetting(AbsentVoters.SETTING, ByteString.copyFromUtf8(String.join(",", ids)))
                .join();
    }
}
