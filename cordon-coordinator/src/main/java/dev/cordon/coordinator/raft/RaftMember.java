package dev.cordon.coordinator.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.RaftPosition;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.protocol.transport.Transport;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LeaderInfoProto;
import org.apache.ratis.protocol.ClientId;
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
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.function.CheckedSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This coordinator's membership in the Raft group. */
public final class RaftMember {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
    private static final long POLL_PERIOD_MILLIS = 50;
    private static final long PROBE_PERIOD_MILLIS = 100;
    private static final long CONNECTION_CHECK_PERIOD_MILLIS = 1_000;
    private static final long SNAPSHOT_PERIOD_MILLIS = 500;
    private static final long SNAPSHOT_TIMEOUT_MILLIS = 600_000;
    /** Besides the connection checks. Each action may block, so each has a thread. */
    private static final int PERIODIC_ACTION_COUNT = 4;

    private static final long STEP_DOWN_TIMEOUT_MILLIS = 5_000;

    /** Ratis names a closed segment by its first and last index. */
    private static final Pattern CLOSED_SEGMENT_NAME = Pattern.compile("log_\\d+-(\\d+)");

    private final ScheduledExecutorService executor;
    private final List<ConnectionMonitor> connectionMonitors;
    private final CatalogStateMachine stateMachine = new CatalogStateMachine();
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong callCount = new AtomicLong();
    private final List<String> coordinatorIds;
    private final RestartGuard guard;
    private final LeadershipCheck leadership;
    private final RaftServer server;
    private final RaftServer.Division division;

    /** Loads the catalog and starts Ratis, which takes no part in the group before {@link #start}. */
    public RaftMember(Transport transport) throws IOException {
        CatalogDirectory directory = new CatalogDirectory(transport.getConfig().directory());
        coordinatorIds = transport.getConfig().getMembers(Role.COORDINATOR).stream()
                .map(Member::id)
                .toList();
        guard = new RestartGuard(transport.getConfig().id(), coordinatorIds, PeerProber.create(transport));
        leadership = new LeadershipCheck(
                transport.getConfig().id(),
                PeerProber.create(transport),
                stateMachine::getLeadingTerm,
                this::getRaftState);
        server = RaftServers.createServer(transport, directory.openRaftDirectory(), stateMachine, guard);
        server.start();
        division = server.getDivision(RaftServers.GROUP_ID);
        connectionMonitors = coordinatorIds.stream()
                .filter(id -> !id.equals(transport.getConfig().id()))
                .map(id -> new ConnectionMonitor(id, PeerProber.create(transport), this::resetConnections))
                .toList();
        executor = Executors.newScheduledThreadPool(
                PERIODIC_ACTION_COUNT + connectionMonitors.size(),
                Thread.ofPlatform().daemon().name("raft-member-", 0).factory());
        if (directory.consumeForcedRecovery()) {
            LOGGER.warn("Forced recovery: this coordinator votes without hearing from the others");
            guard.trustOwnDisk();
        }
    }

    /** @param onFailure runs when Ratis has closed itself, or cannot write its log */
    public void start(Runnable onFailure) {
        stateMachine.setDivision(division.getInfo());
        // A crash between a snapshot and the deletion of the log leaves purged records behind.
        if (getCompactedPurgeCount() < stateMachine.getSnapshotPurgeCount()) {
            stateMachine.requestSnapshot();
        }
        schedule(POLL_PERIOD_MILLIS, onFailure, () -> {
            stateMachine.refreshLeadership();
            stateMachine.checkLog();
            if (!division.getInfo().isAlive()) {
                throw new IllegalStateException("The Raft server has closed, after a failure or its retirement");
            }
        });
        schedule(PROBE_PERIOD_MILLIS, onFailure, () -> guard.refreshFloor(this::getRaftState));
        schedule(PROBE_PERIOD_MILLIS, onFailure, guard::resolveFences);
        schedule(SNAPSHOT_PERIOD_MILLIS, onFailure, this::takeDueSnapshot);
        connectionMonitors.forEach(monitor -> schedule(CONNECTION_CHECK_PERIOD_MILLIS, onFailure, monitor::checkPeer));
    }

    private void resetConnections(String peerId) {
        ((RaftServerRpcWithProxy<?, ?>) server.getServerRpc()).getProxies().resetProxy(RaftPeerId.valueOf(peerId));
    }

    private void schedule(long periodMillis, Runnable onFailure, Runnable action) {
        executor.scheduleWithFixedDelay(
                () -> {
                    try {
                        action.run();
                    } catch (RuntimeException | Error e) {
                        LOGGER.error("The coordinator cannot continue", e);
                        onFailure.run();
                        throw e;
                    }
                },
                0,
                periodMillis,
                MILLISECONDS);
    }

    public void stop() {
        executor.shutdownNow();
        executor.close();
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

    /** Any failure is UNAVAILABLE, and leaves open whether a write took effect. */
    CompletableFuture<Message> submitRequest(RaftClientRequest.Type type, Message message) {
        if (stateMachine.getLeadingTerm() < 0) {
            return CompletableFuture.failedFuture(createUnavailable("it is not the leader"));
        }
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
            return submission.get().handle((reply, failure) -> {
                if (failure != null || !reply.isSuccess()) {
                    throw createUnavailable(String.valueOf(failure != null ? failure : reply.getException()));
                }
                return reply.getMessage();
            });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(createUnavailable(e.toString()));
        }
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
    CompletableFuture<?> setVoters(List<Member> voters) {
        return submitToServer(() -> server.setConfigurationAsync(new SetConfigurationRequest(
                clientId,
                server.getId(),
                RaftServers.GROUP_ID,
                callCount.incrementAndGet(),
                RaftServers.createPeers(voters))));
    }

    private StatusRuntimeException createUnavailable(String reason) {
        return Status.UNAVAILABLE
                .withDescription(server.getId() + " cannot answer: " + reason)
                .asRuntimeException();
    }

    private void takeDueSnapshot() {
        if (!stateMachine.isSnapshotDue()) {
            return;
        }
        try {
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

    private RaftPosition getOwnPosition() {
        TermIndex lastEntry = division.getRaftLog().getLastEntryTermIndex();
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        return ElectionRule.mergePositions(Stream.of(lastEntry, snapshot == null ? null : snapshot.getTermIndex())
                        .filter(Objects::nonNull)
                        .map(entry -> RaftPosition.newBuilder()
                                .setLastEntryTerm(entry.getTerm())
                                .setLastEntryIndex(entry.getIndex())
                                .build())
                        .toList())
                .toBuilder()
                .setTerm(division.getInfo().getCurrentTerm())
                .build();
    }

    /** Zero while a closed segment that the snapshot covers is still on disk. */
    private long getCompactedPurgeCount() {
        long purgeCount = stateMachine.getSnapshotPurgeCount();
        SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
        if (purgeCount == 0 || snapshot == null) {
            return 0;
        }
        try (Stream<Path> files = Files.list(
                division.getRaftStorage().getStorageDir().getCurrentDir().toPath())) {
            return files.map(file -> CLOSED_SEGMENT_NAME.matcher(
                                    file.getFileName().toString()))
                            .anyMatch(name -> name.matches() && Long.parseLong(name.group(1)) < snapshot.getIndex())
                    ? 0
                    : purgeCount;
        } catch (IOException e) {
            LOGGER.warn("Cannot list the log segments: {}", e.toString());
            return 0;
        }
    }

    private CoordinatorState answerProbe(GetCoordinatorStateRequest request) {
        stepDown(request.getRolledBackTerm());
        CoordinatorState.Builder report = guard.createReport(request, this::getRaftState);
        boolean up = guard.isCaughtUp()
                && division.getInfo().getLeaderId() != null
                && report.getVoterIdsList().contains(server.getId().toString());
        return report.setState(up ? NodeState.NODE_STATE_UP : NodeState.NODE_STATE_RECOVERING)
                .setLeader(stateMachine.getLeadingTerm() >= 0)
                .setCompactedPurgeCount(getCompactedPurgeCount())
                .addAllConfiguredIds(coordinatorIds)
                .build();
    }

    private CoordinatorState getRaftState() {
        CoordinatorState.Builder state = CoordinatorState.newBuilder().setOwnPosition(getOwnPosition());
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

    private void stepDown(long term) {
        if (term != stateMachine.getLeadingTerm()) {
            return;
        }
        try {
            server.transferLeadershipAsync(new TransferLeadershipRequest(
                    clientId,
                    server.getId(),
                    RaftServers.GROUP_ID,
                    callCount.incrementAndGet(),
                    null,
                    STEP_DOWN_TIMEOUT_MILLIS));
        } catch (IOException e) {
            LOGGER.warn("Cannot step down in term {}: {}", term, e.toString());
        }
    }

    public GuardedService createStateService() {
        return GuardedService.allow(
                new CoordinatorStateServiceGrpc.CoordinatorStateServiceImplBase() {
                    @Override
                    public void getCoordinatorState(
                            GetCoordinatorStateRequest request, StreamObserver<CoordinatorState> response) {
                        boolean isPeer = Identity.getCaller().role() == Role.COORDINATOR;
                        CoordinatorState state;
                        try {
                            state = answerProbe(isPeer ? request : request.getDefaultInstanceForType());
                        } catch (IllegalStateException e) {
                            // Ratis has closed its log, or its leader's term has just ended.
                            response.onError(createUnavailable(e.toString()));
                            return;
                        }
                        response.onNext(state);
                        response.onCompleted();
                    }
                },
                Role.COORDINATOR,
                Role.ADMINISTRATOR,
                Role.ANALYST,
                Role.AUDITOR);
    }
}
