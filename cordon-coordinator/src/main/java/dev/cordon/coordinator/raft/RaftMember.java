package dev.cordon.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.catalog.CatalogRecovery;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateOrBuilder;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.RaftPosition;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.DiskMonitor;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LeaderInfoProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpcWithProxy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's membership in the Raft group. */
public final class RaftMember {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
    private static final long POLL_PERIOD_MILLIS = 50;
    private static final int UNSTORED_TERM_POLL_LIMIT = 100;
    private static final int STALLED_LEADER_POLL_LIMIT = 100;
    private static final long PROBE_PERIOD_MILLIS = 100;
    private static final long CONNECTION_CHECK_PERIOD_MILLIS = 500;
    private static final long SNAPSHOT_PERIOD_MILLIS = 500;
    private static final long SNAPSHOT_TIMEOUT_MILLIS = 600_000;
    /** Besides the connection checks. Each action may block, so each has a thread. */
    private static final int PERIODIC_ACTION_COUNT = 14;

    private static final long STEP_DOWN_TIMEOUT_MILLIS = 5_000;

    private final ScheduledExecutorService executor;
    private final List<ConnectionMonitor> connectionMonitors;
    private final CatalogStateMachine stateMachine;
    private final CatalogHistory history;
    private final LogDirectory logDirectory;
    private final AbsentVoters absentVoters;
    private final DiskMonitor disk;
    private final Transport transport;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callCount = new AtomicLong();
    private final WorkerContacts workerContacts;
    private final NodeConfig config;
    private final Runnable onFailure;
    private final CatalogDirectory directory;
    private final List<String> coordinatorIds;
    private final RestartGuard guard;
    private final LeadershipCheck leadership;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final VoterSynchronizer voterSynchronizer;
    private boolean mayHaveRecoveryIdFile = true;
    private boolean areElectionsPaused;
    private int unstoredTermPollCount;
    private int stalledLeaderPollCount;
    private volatile BooleanSupplier hasCopiedAuditLogs = () -> true;

    /**
     * Loads the catalog and starts Ratis, which takes no part in the group before {@link #start}.
     *
     * @param isConnected whether Raft's messages and the probes pass between this member and the one with the given ID
     * @param onFailure runs when Ratis has closed itself, or this member cannot write to its disk
     */
    public RaftMember(Transport transport, Ticker ticker, Predicate<String> isConnected, Runnable onFailure)
            throws IOException {
        this.onFailure = onFailure;
        config = transport.getConfig();
        directory = new CatalogDirectory(transport.getConfig().directory());
        coordinatorIds = transport.getConfig().getMembers(Role.COORDINATOR).stream()
                .map(Member::id)
                .toList();
        this.transport = transport;
        workerContacts = new WorkerContacts(transport);
        history = new CatalogHistory(transport.getIncarnation());
        logDirectory = new LogDirectory(directory.getGroupDirectory().resolve("current"));
        absentVoters = new AbsentVoters(directory.getPath().resolve("absent-voters"));
        stateMachine = new CatalogStateMachine(history, logDirectory);
        transport
                .getIncarnation()
                .setCallerCheck(callerId -> history.checkCaller(callerId, stateMachine.getLeadingTerm() >= 0));
        disk = new DiskMonitor(List.of(config.directory(), directory.getPath()));
        PeerProber network = PeerProber.create(transport);
        PeerProber prober = history.exchangeRecoveryIds(
                (id, request) -> isConnected.test(id) ? network.probeMember(id, request) : Optional.empty());
        guard = new RestartGuard(
                config.id(),
                coordinatorIds,
                prober,
                () -> beginRecovery("A majority of the voters have lost their logs"),
                this::hasDroppedChanges);
        leadership = new LeadershipCheck(config.id(), prober, stateMachine::getLeadingTerm, this::getRaftState);
        server = RaftServers.createServer(
                transport,
                directory.recoverRaftDirectory(config.getMembers(Role.COORDINATOR)),
                stateMachine,
                new RaftMessageFilter(
                        guard,
                        isConnected,
                        this::getRaftState,
                        logDirectory::syncSegmentNames,
                        this::commitIfLogged,
                        this::runLogChange));
        server.start();
        division = server.getDivision(RaftServers.GROUP_ID);
        voterSynchronizer = new VoterSynchronizer(division, stateMachine);
        directory.getDamagedFiles().recordPurgeCount(stateMachine.getSnapshotPurgeCount());
        connectionMonitors = coordinatorIds.stream()
                .filter(id -> !id.equals(transport.getConfig().id()))
                .map(id -> new ConnectionMonitor(id, prober, this::resetConnections, ticker))
                .toList();
        executor = Executors.newScheduledThreadPool(
                PERIODIC_ACTION_COUNT + connectionMonitors.size(),
                Thread.ofPlatform().daemon().name("raft-member-", 0).factory());
        boolean isForced = directory.consumeForcedRecovery();
        history.addRecoveryIds(directory.findRecoveryId().stream().toList());
        if (isForced) {
            LOGGER.warn("Forced recovery: this coordinator votes without the reports of silent ones");
            guard.forceRecovery();
        }
    }

    /** @param hasCopiedAuditLogs this member is RECOVERING until it holds */
    public void start(BooleanSupplier hasCopiedAuditLogs) {
        this.hasCopiedAuditLogs = hasCopiedAuditLogs;
        disk.start();
        stateMachine.setDivision(division.getInfo());
        // A crash between a snapshot and the deletion of the log leaves purged records behind.
        if (stateMachine.getSnapshotPurgeCount() > 0 && hasSegmentBeforeSnapshot()) {
            stateMachine.requestSnapshot();
        }
        schedule(POLL_PERIOD_MILLIS, () -> {
            stateMachine.refreshLeadership();
            stateMachine.checkLog();
            checkStoredTerm();
            pauseElectionsUnlessVoter();
            if (!division.getInfo().isAlive()) {
                throw new IllegalStateException("The Raft server has closed, after a failure or its retirement");
            }
        });
        schedule(POLL_PERIOD_MILLIS, this::checkDisk);
        schedule(POLL_PERIOD_MILLIS, voterSynchronizer::synchronizeVoters);
        scheduleUntil(POLL_PERIOD_MILLIS, this::checkCatalog);
        schedule(PROBE_PERIOD_MILLIS, this::recordRecoveries);
        scheduleUntil(PROBE_PERIOD_MILLIS, this::refreshFloor);
        schedule(PROBE_PERIOD_MILLIS, guard::resolveFences);
        schedule(PROBE_PERIOD_MILLIS, this::storeAbsentVoters);
        schedule(SNAPSHOT_PERIOD_MILLIS, this::takeDueSnapshot);
        connectionMonitors.forEach(monitor -> schedule(CONNECTION_CHECK_PERIOD_MILLIS, monitor::checkPeer));
    }

    /** Returns whether this member has caught up, which is final. */
    private boolean refreshFloor() {
        try {
            guard.refreshFloor(this::getRaftState);
        } catch (IllegalStateException e) {
            // This member's term as the leader has just ended. Another action notices a closed server.
            LOGGER.debug("The Raft state is unavailable: {}", e.toString());
        }
        return guard.isCaughtUp();
    }

    /** A member that still replays an earlier term would store an outdated list. */
    private void storeAbsentVoters() {
        if (guard.isCaughtUp()
                && stateMachine.getLastAppliedTermIndex().getTerm()
                        == division.getInfo().getCurrentTerm()) {
            absentVoters.storeIds(stateMachine.readLocally(AbsentVoters::readIds));
        }
    }

    /** Ratis sends heartbeats without its disk, and appends to preallocated space, so it notices neither a stall nor a full disk. */
    private void checkDisk() {
        disk.findFailure().ifPresent(failure -> {
            throw new UncheckedIOException(failure);
        });
        // Nothing here logs, or waits for Ratis, since either could wait for the stalled disk.
        if (!disk.isStalled() || !division.getInfo().isLeader()) {
            stalledLeaderPollCount = 0;
        } else if (++stalledLeaderPollCount == 1) {
            Thread.startVirtualThread(() -> transferLeadership(null));
        } else if (stalledLeaderPollCount == STALLED_LEADER_POLL_LIMIT) {
            onFailure.run();
        }
    }

    /**
     * Ratis skips a leader's snapshot only if its last entry is known to be committed, which a restart forgets. Once it has
     * installed a snapshot that ends within its log, it fails at the next entry.
     */
    private void commitIfLogged(TermIndex snapshotEnd) {
        RaftLog log = division.getRaftLog();
        if (log.contains(snapshotEnd)) {
            log.updateCommitIndex(snapshotEnd.getIndex(), snapshotEnd.getTerm(), false);
        }
    }

    private void runLogChange(Runnable delivery) {
        voterSynchronizer.runLogChange(delivery);
    }

    private boolean hasDroppedChanges(CatalogRecovery recovery) {
        RaftLog log = division.getRaftLog();
        return history.hasDroppedChanges(recovery, getPosition(log.getLastEntryTermIndex()), log);
    }

    /** Does nothing if {@code incarnationId} has ended, or is about to. */
    synchronized void beginRecoveryOnce(String incarnationId, String cause) {
        if (history.listPendingRecoveryIds().isEmpty()
                && history.getIncarnationId().equals(incarnationId)) {
            beginRecovery(cause);
        }
    }

    private synchronized void beginRecovery(String cause) {
        LOGGER.warn("{}, so the catalog begins a new incarnation", cause);
        try {
            mayHaveRecoveryIdFile = true;
            directory.createRecoveryId();
            history.addRecoveryIds(directory.findRecoveryId().stream().toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void deleteRecordedRecoveryId() {
        if (mayHaveRecoveryIdFile && history.listPendingRecoveryIds().isEmpty()) {
            directory.deleteRecoveryId();
            mayHaveRecoveryIdFile = false;
        }
    }

    /** A leader that has served in its term has soft state of the earlier incarnation, so its successor writes the record. */
    private void recordRecoveries() {
        List<String> pendingIds = history.listPendingRecoveryIds();
        if (pendingIds.isEmpty()) {
            deleteRecordedRecoveryId();
        } else if (stateMachine.getLeadingTerm() >= 0) {
            transferLeadership(null);
        } else if (division.getInfo().isLeaderReady()) {
            byte[] record = CatalogFormat.encodeRecord(LogRecord.newBuilder()
                    .setTimeMillis(System.currentTimeMillis())
                    .setFormatVersion(CatalogFormat.VERSION)
                    .setBeginIncarnationId(pendingIds.getFirst())
                    .build());
            submitWithoutLeading(RaftClientRequest.writeRequestType(), Message.valueOf(ByteString.copyFrom(record)))
                    .exceptionally(_ -> Message.EMPTY)
                    .completeOnTimeout(Message.EMPTY, STEP_DOWN_TIMEOUT_MILLIS, MILLISECONDS)
                    .join();
        }
    }

    /** When Ratis cannot store a new term, as on a full disk, it keeps that term in memory and ends its election thread. */
    private void checkStoredTerm() {
        RaftStorage storage = division.getRaftStorage();
        File currentDirectory = storage.getStorageDir().getCurrentDir();
        try {
            if (storage.getMetadataFile().getMetadata().getTerm()
                            >= division.getInfo().getCurrentTerm()
                    || new File(currentDirectory, "raft-meta.tmp").isFile()) {
                unstoredTermPollCount = 0;
                return;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        // A failed write leaves an empty file. Only time tells a failed creation from a slow one.
        if (new File(currentDirectory, "raft-meta").length() == 0
                || ++unstoredTermPollCount >= UNSTORED_TERM_POLL_LIMIT) {
            throw new IllegalStateException("The Raft term cannot be written; the disk may be full");
        }
    }

    /**
     * Ratis closes a member that stands for election while it is retired. A paused member whose election timeout expires starts
     * no election until a leader reaches it, even after a resume. So only a state that a leader ends may cause a pause.
     */
    private void pauseElectionsUnlessVoter() {
        boolean isIneligible = !MembershipRule.isEligible(division.getRaftConf(), server.getId());
        if (isIneligible == areElectionsPaused) {
            return;
        }
        long callId = callCount.incrementAndGet();
        try {
            server.leaderElectionManagement(
                    isIneligible
                            ? LeaderElectionManagementRequest.newPause(
                                    clientId, server.getId(), RaftServers.GROUP_ID, callId)
                            : LeaderElectionManagementRequest.newResume(
                                    clientId, server.getId(), RaftServers.GROUP_ID, callId));
            areElectionsPaused = isIneligible;
        } catch (IOException e) {
            LOGGER.debug("Ratis runs only once a leader has reached this retired member: {}", e.toString());
        }
    }

    private void resetConnections(String peerId) {
        ((RaftServerRpcWithProxy<?, ?>) server.getServerRpc()).getProxies().resetProxy(RaftPeerId.valueOf(peerId));
    }

    /** An exception from {@code action} is a failure of this coordinator. */
    void schedule(long periodMillis, Runnable action) {
        scheduleUntil(periodMillis, () -> {
            action.run();
            return false;
        });
    }

    /** As {@link #schedule}, until {@code action} returns true. */
    private void scheduleUntil(long periodMillis, BooleanSupplier action) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        Future<?> repetition = executor.scheduleWithFixedDelay(
                () -> {
                    try {
                        if (action.getAsBoolean()) {
                            end.complete(null);
                        }
                    } catch (RuntimeException | Error e) {
                        LOGGER.error("The coordinator cannot continue", e);
                        onFailure.run();
                        throw e;
                    }
                },
                0,
                periodMillis,
                MILLISECONDS);
        var unused = end.thenRun(() -> repetition.cancel(false));
    }

    public void stop() {
        executor.shutdownNow();
        executor.close();
        disk.close();
        try {
            server.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        stateMachine.refreshLeadership();
    }

    CatalogStateMachine getStateMachine() {
        return stateMachine;
    }

    /** Completes once the catalog holds every change that any leader acknowledged before this call. */
    CompletableFuture<?> waitForCurrentCatalog() {
        long term = stateMachine.getLeadingTerm();
        CompletableFuture<Message> applied = submitRequest(RaftClientRequest.readRequestType(), Message.EMPTY);
        return applied.isCompletedExceptionally()
                ? applied
                : applied.thenAcceptBoth(leadership.confirmLeadingTerm(), (_, confirmedTerm) -> {
                    if (term < 0 || confirmedTerm != term) {
                        throw createUnavailable("no majority confirms that it leads");
                    }
                });
    }

    /** Blocks. Whether a majority answers this member's probes, and has no later term, as each read needs. */
    boolean isConfirmedLeader() {
        return leadership.confirmLeadingTerm().join() >= 0;
    }

    /** Any failure is UNAVAILABLE, and leaves open whether a write took effect. */
    CompletableFuture<Message> submitRequest(RaftClientRequest.Type type, Message message) {
        if (stateMachine.getLeadingTerm() < 0) {
            return CompletableFuture.failedFuture(createUnavailable("it is not the leader"));
        }
        return submitWithoutLeading(type, message);
    }

    private CompletableFuture<Message> submitWithoutLeading(RaftClientRequest.Type type, Message message) {
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(RaftServers.GROUP_ID)
                .setCallId(callCount.incrementAndGet())
                .setType(type)
                .setMessage(message)
                .build();
        return submitToServer(() -> server.submitClientRequestAsync(request));
    }

    private CompletableFuture<Message> submitToServer(
            CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> submission) {
        try {
            // Ratis completes a reply while it holds monitors that a request from a dependent stage would need.
            return submission
                    .get()
                    .handleAsync(
                            (reply, failure) -> {
                                if (failure != null || !reply.isSuccess()) {
                                    throw createUnavailable(
                                            String.valueOf(failure != null ? failure : reply.getException()));
                                }
                                return reply.getMessage();
                            },
                            Thread::startVirtualThread);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(createUnavailable(e.toString()));
        }
    }

    String getId() {
        return config.id();
    }

    List<ConnectionMonitor> listPeers() {
        return connectionMonitors;
    }

    boolean isStopped(String peerId) {
        return PeerProber.isStopped(transport, peerId);
    }

    WorkerContacts getWorkerContacts() {
        return workerContacts;
    }

    List<String> listCoordinatorIds() {
        return coordinatorIds;
    }

    Optional<String> findOtherLeaderId() {
        return Optional.ofNullable(division.getInfo().getLeaderId())
                .filter(id -> !id.equals(server.getId()))
                .map(RaftPeerId::toString);
    }

    /** Ratis first lets the new voters catch up, and then commits a joint configuration and the final one. */
    CompletableFuture<?> setVoters(List<String> voterIds) {
        return submitToServer(() -> server.setConfigurationAsync(new SetConfigurationRequest(
                clientId,
                server.getId(),
                RaftServers.GROUP_ID,
                callCount.incrementAndGet(),
                RaftServers.createPeers(voterIds.stream().map(config::getMember).toList()))));
    }

    StatusRuntimeException createUnavailable(String reason) {
        return Status.UNAVAILABLE
                .withDescription(server.getId() + " cannot answer: " + reason)
                .asRuntimeException();
    }

    boolean isFormatRequested() {
        return directory.isFormatRequested();
    }

    /** The catalog may be created meanwhile, and the request must not outlive that. */
    void requestFormat() throws IOException {
        directory.createFormatRequest();
        checkCatalog();
    }

    /** Returns whether a catalog exists. Once this is true, the loss of that catalog cannot lead to a new one. */
    private boolean checkCatalog() {
        if (history.getIncarnationId().isEmpty()) {
            return false;
        }
        try {
            directory.deleteFormatRequest();
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {}: {}", NodeConfig.FORMAT_FILE, e.toString());
        }
        return true;
    }

    private void takeDueSnapshot() {
        try {
            if (guard.isCaughtUp()) {
                directory.getDamagedFiles().deleteIfPurged(stateMachine.getSnapshotPurgeCount());
            }
            if (!stateMachine.isSnapshotDue()) {
                return;
            }
            server.snapshotManagement(SnapshotManagementRequest.newCreate(
                    clientId,
                    server.getId(),
                    RaftServers.GROUP_ID,
                    callCount.incrementAndGet(),
                    SNAPSHOT_TIMEOUT_MILLIS,
                    1));
        } catch (IOException e) {
            LOGGER.warn("Cannot take a snapshot: {}", e.toString());
        }
    }

    /** The later of {@code entry} and the snapshot's last entry, with the current term. */
    private RaftPosition getPosition(@Nullable TermIndex entry) {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        return ElectionRule.mergePositions(Stream.of(entry, snapshot == null ? null : snapshot.getTermIndex())
                        .filter(Objects::nonNull)
                        .map(last -> RaftPosition.newBuilder()
                                .setLastEntryTerm(last.getTerm())
                                .setLastEntryIndex(last.getIndex())
                                .build())
                        .toList())
                .toBuilder()
                .setTerm(division.getInfo().getCurrentTerm())
                .build();
    }

    /** The index of the last applied entry whose term is at most {@code term}, or a higher one if the log starts after it. */
    long findLastIndex(long term) {
        long index = stateMachine.getLastAppliedTermIndex().getIndex();
        while (index >= 0
                && division.getRaftLog().getTermIndex(index) instanceof TermIndex entry
                && entry.getTerm() > term) {
            index--;
        }
        return index;
    }

    /** Zero while a log segment or a damaged file from before the latest purge is still on disk. */
    private long getCompactedPurgeCount() {
        long purgeCount = stateMachine.getSnapshotPurgeCount();
        return purgeCount == 0
                        || hasSegmentBeforeSnapshot()
                        || directory.getDamagedFiles().isOlderThan(purgeCount)
                ? 0
                : purgeCount;
    }

    private boolean hasSegmentBeforeSnapshot() {
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        try {
            return snapshot == null
                    || logDirectory.syncSegmentNames().stream()
                            .anyMatch(segment -> segment.endIndex() < snapshot.getIndex());
        } catch (UncheckedIOException e) {
            LOGGER.warn("Cannot list the log segments: {}", e.toString());
            return true;
        }
    }

    CoordinatorState answerProbe(GetCoordinatorStateRequest request) {
        history.addRecoveryIds(request.getRecoveryIdsList());
        // A leader that is not ready yet must step down too: without the caller, it may never commit an entry.
        if (division.getInfo().isLeader()
                && request.getRolledBackTerm() == division.getInfo().getCurrentTerm()) {
            transferLeadership(null);
        }
        CoordinatorState.Builder report = guard.createReport(request, this::getRaftState);
        String reason = describeRecovery(report);
        return report.setState(reason.isEmpty() ? NodeState.NODE_STATE_UP : NodeState.NODE_STATE_RECOVERING)
                .setRecoveryReason(reason)
                // Read after the floor, which a member takes only after it has begun its recovery.
                .addAllPendingRecoveryIds(history.listPendingRecoveryIds())
                .setIsDiskStalled(disk.isStalled())
                .setCallingWorkerCount(workerContacts.countWorkers())
                .setLeader(stateMachine.getLeadingTerm() >= 0)
                .setCompactedPurgeCount(getCompactedPurgeCount())
                .addAllConfiguredIds(coordinatorIds)
                .addAllReachableIds(listPeerIds(ConnectionMonitor::hasAnswered))
                .addAllUnreachableIds(listPeerIds(ConnectionMonitor::isUnreachable))
                .build();
    }

    private List<String> listPeerIds(Predicate<ConnectionMonitor> isSelected) {
        return connectionMonitors.stream()
                .filter(isSelected)
                .map(ConnectionMonitor::getPeerId)
                .toList();
    }

    /** Empty when this member is up. */
    private String describeRecovery(CoordinatorStateOrBuilder report) {
        if (disk.isStalled()) {
            return "its disk has completed no write for " + DiskMonitor.STALL_SECONDS + " s";
        }
        if (!guard.isCaughtUp()) {
            return guard.describeWait(report.getOwnPosition());
        }
        if (!report.getVoterIdsList().contains(getId())) {
            return "it is not one of the voters, which are " + String.join(", ", report.getVoterIdsList());
        }
        if (division.getInfo().getLeaderId() == null) {
            return "it hears no leader; an election needs a majority of " + String.join(", ", report.getVoterIdsList());
        }
        if (!checkCatalog()) {
            return isFormatRequested() ? "it is creating the catalog" : CatalogHistory.NO_CATALOG_ERROR;
        }
        return hasCopiedAuditLogs.getAsBoolean() ? "" : "it is copying the audit records that it lacks";
    }

    CoordinatorState getRaftState() {
        RaftLog log = division.getRaftLog();
        CoordinatorState.Builder state = CoordinatorState.newBuilder()
                .setRestoreId(history.getRestoreId())
                .setLatestRecovery(history.getLatestRecovery())
                .addAllAbsentIds(absentVoters.getIds())
                .setKnownPosition(getPosition(log.getTermIndex(log.getLastCommittedIndex())))
                .setOwnPosition(getPosition(log.getLastEntryTermIndex()));
        RaftConfiguration configuration = division.getRaftConf();
        configuration
                .getCurrentPeers()
                .forEach(peer -> state.addVoterIds(peer.getId().toString()));
        configuration
                .getPreviousPeers()
                .forEach(peer -> state.addPreviousVoterIds(peer.getId().toString()));
        // Ratis lists the followers and their match indices in the same order.
        LeaderInfoProto leader = division.getInfo().getRoleInfoProto().getLeaderInfo();
        long[] matchIndices = division.getInfo().getFollowerMatchIndices();
        if (matchIndices != null && matchIndices.length == leader.getFollowerInfoCount()) {
            state.setLeadingTerm(leader.getTerm());
            for (int index = 0; index < matchIndices.length; index++) {
                state.putMatchIndices(
                        leader.getFollowerInfo(index).getId().getId().toStringUtf8(), matchIndices[index]);
            }
        }
        return state.build();
    }

    /** Only steps down when {@code successorId} is null. */
    void transferLeadership(@Nullable String successorId) {
        try {
            server.transferLeadershipAsync(new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    RaftServers.GROUP_ID,
                    callCount.incrementAndGet(),
                    successorId == null ? null : RaftPeerId.valueOf(successorId),
                    STEP_DOWN_TIMEOUT_MILLIS));
        } catch (IOException e) {
            LOGGER.warn("Cannot step down: {}", e.toString());
        }
    }
}
