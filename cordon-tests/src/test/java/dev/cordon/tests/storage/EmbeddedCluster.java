package dev.cordon.tests.storage;

import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cordon.bench.night.NightWorkspace;
import dev.cordon.coordinator.CoordinatorContext;
import dev.cordon.coordinator.server.CoordinatorMain;
import dev.cordon.gateway.GatewayMain;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.CoordinatorStateServiceGrpc;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.GetCoordinatorStateRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.ReplicaCounts;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.provision.ClusterDirectory;
import dev.cordon.provision.LoopbackLayout;
import dev.cordon.storage.BlobOutputStream;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.ReplicaVerifier;
import dev.cordon.storage.StorageClient;
import dev.cordon.tests.LiveDirectories;
import dev.cordon.tests.Waits;
import dev.cordon.trusted.WorkerContext;
import dev.cordon.trusted.server.TrustedWorkerMain;
import dev.cordon.untrusted.UntrustedWorker;
import io.grpc.StatusRuntimeException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A cluster in this JVM, on real sockets and disks, with a leader clock that tests advance. */
final class EmbeddedCluster implements AutoCloseable {
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(40);

    final ClusterDirectory directory;
    Transport transport;
    StorageClient storage;
    CatalogClient catalog;
    /** The latest start of each trusted worker. */
    final Map<String, WorkerContext> workersById = new ConcurrentHashMap<>();
    /** The latest start of each coordinator. */
    final Map<String, CoordinatorContext> coordinatorsById = new ConcurrentHashMap<>();
    /** The coordinators that would have exited. */
    final Set<String> failedIds = ConcurrentHashMap.newKeySet();
    /** Runs on a coordinator's thread that reads the wall clock, as each append of a record does. */
    volatile Runnable wallClockListener = () -> {};

    private volatile String unprobingId = "";
    private volatile Set<String> partitionedIds = Set.of();
    private final Map<String, Runnable> stopActions = new LinkedHashMap<>();
    private final Map<String, Transport> nodeTransports = new LinkedHashMap<>();
    private final AtomicLong wallClockOffsetMillis = new AtomicLong();
    private final AtomicLong skippedNanos = new AtomicLong();
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return System.nanoTime() + skippedNanos.get();
        }
    };

    EmbeddedCluster(Path root, int coordinatorCount, int workerCount) throws Exception {
        this(root, coordinatorCount, workerCount, Duration.ZERO);
    }

    EmbeddedCluster(Path root, int coordinatorCount, int workerCount, Duration wallClockOffset) throws Exception {
        this(ClusterDirectory.provisionLoopback(root, coordinatorCount, 0, workerCount, 0), wallClockOffset);
    }

    /** Starts the trusted nodes. An untrusted worker that a test starts only stores blocks. */
    EmbeddedCluster(ClusterDirectory directory, Duration wallClockOffset) throws Exception {
        setWallClockOffset(wallClockOffset);
        this.directory = directory;
        openClient();
        for (Member member : transport.getConfig().members()) {
            startNode(member.id());
        }
        waitUntilWorkersAreUp();
    }

    List<String> listIds(Role role) {
        return transport.getConfig().getMembers(role).stream().map(Member::id).toList();
    }

    void startNode(String id) throws IOException {
        startNode(id, directory.openNodeTransport(id));
    }

    /** The node's calls to {@code unreachableId} are refused. */
    void startNodeWithout(String id, String unreachableId) throws IOException {
        startNodeWithOtherPort(id, unreachableId, false);
    }

    /** The coordinator answers probes, but gets no Raft message. */
    void startCoordinatorWithoutRaft(String id) throws IOException {
        startNodeWithOtherPort(id, id, true);
    }

    private void startNodeWithOtherPort(String id, String unreachableId, boolean isRaftPort) throws IOException {
        NodeConfig config = NodeConfig.read(directory.getNodeDirectory(id));
        int unusedPort = new LoopbackLayout().findFreePort();
        List<Member> members = config.members().stream()
                .map(member -> member.id().equals(unreachableId)
                        ? new Member(
                                member.id(),
                                member.role(),
                                member.host(),
                                isRaftPort ? member.port() : unusedPort,
                                isRaftPort ? unusedPort : member.raftPort(),
                                member.group())
                        : member)
                .toList();
        startNode(id, new Transport(new NodeConfig(config.directory(), id, members, config.threadCount(), null)));
    }

    private void startNode(String id, Transport node) throws IOException {
        nodeTransports.put(id, node);
        switch (node.getConfig().getSelf().role()) {
            case COORDINATOR -> {
                var coordinator = CoordinatorMain.startCoordinator(
                        node, this::readWallClock, ticker, peerId -> areConnected(id, peerId), () -> failedIds.add(id));
                coordinatorsById.put(id, coordinator);
                stopActions.put(id, coordinator::close);
            }
            case GATEWAY -> addStopAction(node, GatewayMain.startGateway(node)::close);
            case UNTRUSTED_WORKER ->
                addStopAction(node, new UntrustedWorker(node, _ -> {
                    throw new UnsupportedOperationException("An embedded untrusted worker runs no job");
                })::close);
            default -> {
                WorkerContext worker = TrustedWorkerMain.startWorker(node);
                workersById.put(id, worker);
                stopActions.put(id, worker::close);
            }
        }
    }

    private Instant readWallClock() {
        wallClockListener.run();
        return Instant.now().plusMillis(wallClockOffsetMillis.get());
    }

    private void addStopAction(Transport node, Closeable service) {
        stopActions.put(node.getConfig().id(), () -> {
            try (node) {
                service.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void openClient() throws IOException {
        transport = directory.openAdministratorTransport();
        storage = StorageClient.create(transport);
        catalog = storage.catalog();
    }

    /** Replaces this cluster's client, which a restore or a forced recovery has ended, by a new one. */
    void forgetIncarnation() throws IOException {
        transport.close();
        openClient();
    }

    /** Copies a running coordinator's disk, and starts again if a file was renamed meanwhile. */
    void copyCatalog(String coordinatorId, Path target) {
        Waits.await().ignoreExceptions().atMost(WAIT_TIMEOUT).untilAsserted(() -> {
            if (Files.exists(target)) {
                deleteTree(target);
            }
            NightWorkspace.copyTree(getPath(coordinatorId, "catalog"), target);
        });
    }

    Path findRaftFile(String coordinatorId, String namePattern) throws IOException {
        return LiveDirectories.listFiles(getPath(coordinatorId, "catalog/raft")).stream()
                .filter(file -> file.getFileName().toString().matches(namePattern))
                .findFirst()
                .orElseThrow();
    }

    void stopNode(String id) {
        stopActions.remove(id).run();
    }

    /** Closes all of a coordinator's connections but those of Raft. */
    void cutProbes(String id) {
        nodeTransports.get(id).close();
    }

    /** Separates {@code ids} from the other coordinators, for Raft and the probes. Replaces the previous partition. */
    void partitionCoordinators(Collection<String> ids) {
        partitionedIds = Set.copyOf(ids);
    }

    /** The coordinator reaches no peer with a probe, and accepts no Raft request. Its own Raft requests are answered. */
    void cutOutgoingProbes(String id) {
        unprobingId = id;
    }

    private boolean areConnected(String firstId, String secondId) {
        Set<String> ids = partitionedIds;
        return ids.contains(firstId) == ids.contains(secondId) && !firstId.equals(unprobingId);
    }

    void advanceClock(Duration duration) {
        skippedNanos.addAndGet(duration.toNanos());
    }

    /** Steps the coordinators' wall clocks, and no monotonic clock. */
    void setWallClockOffset(Duration offset) {
        wallClockOffsetMillis.set(offset.toMillis());
    }

    Path getPath(String id, String relativePath) {
        return directory.getNodeDirectory(id).resolve(relativePath);
    }

    Path getReplicaPath(String workerId, String blobId) {
        return getPath(workerId, "blobs/data/" + blobId);
    }

    ReplicaCounts verifyReplicas() throws IOException {
        return ReplicaVerifier.verifyReplicas(transport).counts();
    }

    long countReplicas(String blobId) {
        return listIds(Role.TRUSTED_WORKER).stream()
                .filter(id -> Files.exists(getReplicaPath(id, blobId)))
                .count();
    }

    /** The default instance, whose state is DOWN, when the coordinator does not answer. */
    CoordinatorState getState(String coordinatorId) {
        return getState(transport, coordinatorId);
    }

    static CoordinatorState getState(Transport transport, String coordinatorId) {
        try {
            return CoordinatorStateServiceGrpc.newBlockingStub(transport.getChannel(coordinatorId))
                    .getCoordinatorState(GetCoordinatorStateRequest.getDefaultInstance());
        } catch (StatusRuntimeException e) {
            return CoordinatorState.getDefaultInstance();
        }
    }

    String waitForLeader() throws Exception {
        List<String> ids = listIds(Role.COORDINATOR);
        List<String> leaderIds = new ArrayList<>();
        waitUntil(
                "a leader is elected",
                () -> leaderIds.addAll(
                        ids.stream().filter(id -> getState(id).getLeader()).toList()));
        return leaderIds.getFirst();
    }

    void waitUntilCoordinatorIsUp(String id) throws Exception {
        waitUntil(id + " is UP", () -> getState(id).getState() == NodeState.NODE_STATE_UP);
    }

    /** Waits until the other two of three coordinators are the only voters. */
    void waitUntilRetired(String stoppedId) {
        waitUntil(
                stoppedId + " is retired",
                () -> listIds(Role.COORDINATOR).stream()
                        .filter(id -> !id.equals(stoppedId))
                        .map(this::getState)
                        .allMatch(state -> state.getVoterIdsCount() == 2 && state.getPreviousVoterIdsCount() == 0));
    }

    void waitUntilWorkersAreUp() throws Exception {
        waitUntil(
                "every worker is UP",
                () -> catalog.listWorkers().stream().allMatch(worker -> worker.getState() == NodeState.NODE_STATE_UP));
    }

    FileEntry writeBlobs(String path, byte[] content) throws IOException {
        try (BlobOutputStream output = storage.createBlobStream()) {
            output.write(content);
            return output.finishFile(path);
        }
    }

    FileEntry writeFile(String path, byte[] content) throws IOException {
        catalog.publishFiles(List.of(writeBlobs(path, content)), ExistingFileRule.EXISTING_FILE_RULE_REPLACE);
        return catalog.getFile(path);
    }

    byte[] readFile(FileEntry file) throws IOException {
        try (InputStream input = storage.openFile(file)) {
            return input.readAllBytes();
        }
    }

    static void waitUntil(String description, Callable<Boolean> condition) {
        Waits.await().alias(description).atMost(WAIT_TIMEOUT).until(condition);
    }

    static void deleteTree(Path root) throws IOException {
        MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    @Override
    public void close() {
        stopActions.values().parallelStream().forEach(Runnable::run);
        transport.close();
    }
}
