package dev.cordon.coordinator.raft;

import com.google.common.base.Splitter;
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

/** The leader's changes to the group: of the voters, and of the leader itself when the workers cannot reach it. */
public final class GroupSupervisor {
    static final Duration RETIREMENT_SILENCE = Duration.ofSeconds(20);

    private static final Logger LOGGER = LoggerFactory.getLogger(GroupSupervisor.class);
    private static final long CHECK_PERIOD_MILLIS = 200;
    private static final long SNAPSHOT_CHECK_PERIOD_MILLIS = 10_000;
    /** Workers that have just resumed, or that have just lost another leader, reach this one within this many checks. */
    private static final int CHECKS_BEFORE_TRANSFER = 15;
    /** The IDs of the voters that were retired for their silence, and not by an administrator, separated by commas. */
    private static final String RETIRED_SETTING = "coordinators.retired";
    /**
     * A Ratis leader that was elected during a voter's removal keeps its appender for that voter, and so cannot add it
     * again. The next term's leader can.
     */
    private static final String STALE_APPENDER_ERROR = "Found duplicated element";

    private final RaftMember member;
    private final ReplicatedCatalog catalog;
    private int outnumberedCheckCount;

    public GroupSupervisor(RaftMember member, ReplicatedCatalog catalog) {
        this.member = member;
        this.catalog = catalog;
    }

    public void start() {
        member.schedule(CHECK_PERIOD_MILLIS, this::checkWorkerContacts);
        member.schedule(CHECK_PERIOD_MILLIS, this::checkVoters);
        member.schedule(SNAPSHOT_CHECK_PERIOD_MILLIS, this::checkSnapshot);
    }

    /** Makes exactly these coordinators vote, and readmits no other. Blocks. */
    synchronized void setVoters(List<String> voterIds) {
        // A leader that retires itself can write nothing afterwards.
        writeRetiredIds(readRetiredIds().stream().filter(voterIds::contains).toList());
        member.setVoters(voterIds).join();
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
                    "Only {} trusted workers reach this leader; handing over to {}, which more reach",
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

    /** A retirement is recorded before its change and cleared after the readmission, so a failover loses no member. */
    private void changeVoters(List<String> voterIds) {
        Set<String> retiredIds = readRetiredIds();
        // A voter that another one reaches can still help to elect this leader's successor.
        List<ConnectionMonitor> absentVoters = member.listPeers().stream()
                .filter(peer -> !peer.hasAnswered() && voterIds.contains(peer.getPeerId()))
                .filter(peer -> member.listPeers().stream()
                        .noneMatch(other ->
                                other.getLastState().getReachableIdsList().contains(peer.getPeerId())))
                .toList();
        Set<String> silentIds = absentVoters.stream()
                .filter(peer -> peer.getSilence().compareTo(RETIREMENT_SILENCE) >= 0)
                .map(ConnectionMonitor::getPeerId)
                .collect(Collectors.toSet());
        Set<String> stoppedIds = absentVoters.stream()
                .map(ConnectionMonitor::getPeerId)
                .filter(member::isStopped)
                .collect(Collectors.toSet());
        Optional<String> returnedId = member.listPeers().stream()
                .filter(peer -> retiredIds.contains(peer.getPeerId())
                        && peer.getLastState().hasFloor())
                .map(ConnectionMonitor::getPeerId)
                .findFirst();
        Optional<String> silentId = MembershipRule.findVoterToRetire(voterIds, member.getId(), silentIds, stoppedIds);
        if (returnedId.isPresent() && silentId.isEmpty()) {
            if (!voterIds.contains(returnedId.get())) {
                voterIds.add(returnedId.get());
                member.setVoters(voterIds).join();
                LOGGER.info("{} has caught up, and votes again", returnedId.get());
            }
            retiredIds.remove(returnedId.get());
            writeRetiredIds(retiredIds);
        } else if (silentId.isPresent()) {
            retiredIds.add(silentId.get());
            writeRetiredIds(retiredIds);
            voterIds.remove(silentId.get());
            member.setVoters(voterIds).join();
            LOGGER.warn(
                    "{} is stopped or silent, and does not vote until it has returned and caught up", silentId.get());
        }
    }

    private Set<String> readRetiredIds() {
        String text =
                catalog.readLocally(state -> state.getSetting(RETIRED_SETTING)).toStringUtf8();
        return new TreeSet<>(Splitter.on(',').omitEmptyStrings().splitToList(text));
    }

    private void writeRetiredIds(Collection<String> ids) {
        catalog.putSetting(RETIRED_SETTING, ByteString.copyFromUtf8(String.join(",", ids)))
                .join();
    }
}
