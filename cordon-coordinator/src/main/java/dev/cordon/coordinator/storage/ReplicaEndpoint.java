package dev.cordon.coordinator.storage;

import static dev.cordon.coordinator.storage.Responses.sendResponse;
import static dev.cordon.coordinator.storage.Responses.sendResponses;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.raft.ReplicatedCatalog;
import dev.cordon.protocol.ProtocolVersion;
import dev.cordon.protocol.catalog.AddReplicasResponse;
import dev.cordon.protocol.catalog.AssignedBlocks;
import dev.cordon.protocol.catalog.BlobIds;
import dev.cordon.protocol.catalog.Blocks;
import dev.cordon.protocol.catalog.FilePaths;
import dev.cordon.protocol.catalog.FindFilesRequest;
import dev.cordon.protocol.catalog.ListAssignedBlocksRequest;
import dev.cordon.protocol.catalog.ListReplicaMovesRequest;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.Orphans;
import dev.cordon.protocol.catalog.RecordContactRequest;
import dev.cordon.protocol.catalog.RecordContactResponse;
import dev.cordon.protocol.catalog.RemoveReplicasResponse;
import dev.cordon.protocol.catalog.ReplicaMoves;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.catalog.WorkerHeartbeat;
import dev.cordon.protocol.catalog.WorkerHeartbeatResponse;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.cataloglog.AddReplicas;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.RemoveReplicas;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.ReplicaAnswers;
import dev.cordon.storage.Replication;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Tells each trusted worker which blobs to hold, and which to delete. */
final class ReplicaEndpoint extends ReplicaServiceGrpc.ReplicaServiceImplBase {
    private static final int BLOCKS_PER_GROUP_MESSAGE = 256;
    private static final int GROUPS_PER_RESPONSE = 64;

    private final ReplicatedCatalog catalog;
    private final StorageManager manager;

    private ReplicaEndpoint(ReplicatedCatalog catalog, StorageManager manager) {
        this.catalog = catalog;
        this.manager = manager;
    }

    static GuardedService createService(ReplicatedCatalog catalog, StorageManager manager) {
        return GuardedService.allow(new ReplicaEndpoint(catalog, manager), Role.TRUSTED_WORKER)
                .withMethodRoles(ReplicaServiceGrpc.getRecordContactMethod(), Role.TRUSTED_WORKER, Role.GATEWAY)
                .withMethodRoles(
                        ReplicaServiceGrpc.getFindUnconfirmedFilesMethod(),
                        Role.TRUSTED_WORKER,
                        Role.ADMINISTRATOR,
                        Role.ANALYST);
    }

    @Override
    public void sendHeartbeat(WorkerHeartbeat heartbeat, StreamObserver<WorkerHeartbeatResponse> response) {
        String workerId = Identity.getCaller().id();
        sendResponse(response, () -> {
            LeaderState leader = manager.getLeaderState();
            WorkerStatus.Builder status = heartbeat.getStatus().toBuilder().setWorkerId(workerId);
            if (!heartbeat.getIncarnationId().equals(catalog.getIncarnationId())) {
                status.setState(NodeState.NODE_STATE_RECOVERING);
            }
            if (heartbeat.getProtocolVersion() != ProtocolVersion.CURRENT) {
                status.setState(NodeState.NODE_STATE_RECOVERING)
                        .setRecoveryReason(ProtocolVersion.describeMismatch(workerId, heartbeat.getProtocolVersion()));
            }
            leader.recordHeartbeat(status.build());
            WorkerView workers = leader.getWorkers();
            WorkerHeartbeatResponse.Builder answer =
                    catalog.readLocally(state -> createHeartbeatResponse(state, leader.getTerm(), workers)).toBuilder()
                            .setCatalogMillis(status.getBoundMillis() < 0 ? manager.getCatalogMillis() : 0);
            if (heartbeat.getAcceptsRuns()
                    && status.getState() == NodeState.NODE_STATE_UP
                    && status.getDiskFault().isEmpty()) {
                leader.assignRun(catalog.readLocally(Catalog::listRuns), manager.getCatalogMillis())
                        .ifPresent(answer::setAssignedRun);
            }
            return answer.build();
        });
    }

    @Override
    public void recordContact(RecordContactRequest request, StreamObserver<RecordContactResponse> response) {
        catalog.recordWorkerContact(Identity.getCaller().id());
        sendResponse(response, RecordContactResponse::getDefaultInstance);
    }

    private WorkerHeartbeatResponse createHeartbeatResponse(Catalog state, long term, WorkerView workers) {
        if (catalog.getIncarnationId().isEmpty()) {
            throw Status.UNAVAILABLE
                    .withDescription("The catalog is not initialized yet")
                    .asRuntimeException();
        }
        List<String> liveWorkerIds = workers.listLiveWorkerIds();
        boolean repairable = liveWorkerIds.size() >= Replication.TARGET_REPLICA_COUNT;
        return WorkerHeartbeatResponse.newBuilder()
                .setCatalogId(state.getCatalogId())
                .setIncarnationId(catalog.getIncarnationId())
                .setAssignmentEpoch(Objects.hash(
                        term,
                        liveWorkerIds,
                        workers.listTargetIds(),
                        workers.listFailingIds(),
                        workers.lostWorkerIds(),
                        state.getPurgeCount(),
                        catalog.getUnconfirmedPublicationCount(),
                        repairable ? state.getUnderReplicatedAdditionCount() : 0))
                .build();
    }

    @Override
    public void listAssignedBlocks(ListAssignedBlocksRequest request, StreamObserver<AssignedBlocks> response) {
        String workerId = Identity.getCaller().id();
        sendResponses(response, () -> {
            // A worker that has confirmed a blob, and then lost its disk, must not be UP before it knows of that blob.
            catalog.waitForPendingPublications().join();
            catalog.read(Catalog::getCatalogId).join();
            WorkerView workers = manager.getLeaderState().getWorkers();
            Set<Long> knownFingerprints = new HashSet<>(request.getKnownFingerprintsList());
            List<WorkerView.Assignment> assignments =
                    catalog.readLocally(state -> workers.listAssignedBlocks(state, workerId, knownFingerprints));
            Iterator<Blocks> groups =
                    Iterators.concat(Iterators.transform(assignments.iterator(), ReplicaEndpoint::createGroups));
            return Iterators.transform(
                    Iterators.partition(groups, GROUPS_PER_RESPONSE),
                    batch -> AssignedBlocks.newBuilder().addAllGroups(batch).build());
        });
    }

    /** At least one message, each built when it is read. */
    private static Iterator<Blocks> createGroups(WorkerView.Assignment assignment) {
        List<Block> blocks = Lists.transform(assignment.blocks(), block -> block.toBlock(assignment.replicas()));
        List<List<Block>> batches =
                blocks.isEmpty() ? List.of(blocks) : Lists.partition(blocks, BLOCKS_PER_GROUP_MESSAGE);
        return Iterators.transform(
                batches.iterator(),
                batch -> Blocks.newBuilder()
                        .setFingerprint(assignment.fingerprint())
                        .addAllBlocks(batch)
                        .build());
    }

    @Override
    public void addReplicas(BlobIds request, StreamObserver<AddReplicasResponse> response) {
        String workerId = Identity.getCaller().id();
        sendResponse(response, () -> {
            WorkerView workers = manager.getLeaderState().getWorkers();
            // A lost worker may have returned during the copy. A fourth listed replica would never be deleted.
            List<String> neededIds = selectBlobIds(
                    request,
                    block -> workers.countMissingReplicas(block.getReplicasList().stream()
                                    .filter(id ->
                                            !request.getLackingWorkerIdsList().contains(id))
                                    .toList())
                            > 0);
            if (!neededIds.isEmpty()) {
                catalog.appendRecord(LogRecord.newBuilder()
                                .setAddReplicas(AddReplicas.newBuilder()
                                        .setWorkerId(workerId)
                                        .addAllBlobIds(neededIds)
                                        .setSkipsReplicatedBlocks(true)
                                        .addAllLostWorkerIds(catalog.readLocally(workers::listLostHolderIds))
                                        .addAllLostWorkerIds(request.getLackingWorkerIdsList())))
                        .join();
            }
            return AddReplicasResponse.getDefaultInstance();
        });
    }

    @Override
    public void listReplicaMoves(ListReplicaMovesRequest request, StreamObserver<ReplicaMoves> response) {
        String workerId = Identity.getCaller().id();
        sendResponse(response, () -> {
            WorkerView workers = manager.getLeaderState().getWorkers();
            return catalog.readLocally(
                    state -> ReplicaBalance.planMoves(state, workers, workerId, request.getIsContinued()));
        });
    }

    @Override
    public void removeReplicas(BlobIds request, StreamObserver<RemoveReplicasResponse> response) {
        String workerId = Identity.getCaller().id();
        sendResponse(response, () -> {
            List<String> targetIds = manager.getLeaderState().getWorkers().listTargetIds();
            List<String> movableIds =
                    selectBlobIds(request, block -> !block.getReplicasList().containsAll(targetIds));
            if (!movableIds.isEmpty()) {
                catalog.appendRecord(LogRecord.newBuilder()
                                .setRemoveReplicas(RemoveReplicas.newBuilder()
                                        .setWorkerId(workerId)
                                        .addAllBlobIds(movableIds)))
                        .join();
            }
            return RemoveReplicasResponse.getDefaultInstance();
        });
    }

    private List<String> selectBlobIds(BlobIds request, Predicate<Block> isSelected) {
        return catalog.readLocally(state -> request.getBlobIdsList().stream()
                .filter(id -> state.findBlock(id).filter(isSelected).isPresent())
                .toList());
    }

    @Override
    public void findOrphans(BlobIds request, StreamObserver<Orphans> response) {
        String workerId = Identity.getCaller().id();
        sendResponse(
                response,
                () -> catalog.read(state -> selectOrphans(state, request, workerId))
                        .join());
    }

    private Orphans selectOrphans(Catalog state, BlobIds request, String workerId) {
        if (request.getIncarnationId().isEmpty() || !request.getIncarnationId().equals(catalog.getIncarnationId())) {
            throw Status.FAILED_PRECONDITION
                    .withDescription("The disk of " + workerId + " belongs to another catalog")
                    .asRuntimeException();
        }
        Set<String> earlierIds = state.getRecoverySettings().isLostHistoryPurged()
                ? Set.copyOf(request.getEarlierBlobIdsList())
                : Set.of();
        Orphans.Builder orphans = Orphans.newBuilder();
        for (String blobId : Iterables.filter(request.getBlobIdsList(), BlobNames::isValidId)) {
            if (state.isOrphan(blobId)
                    || (earlierIds.contains(blobId) && state.findBlock(blobId).isEmpty())) {
                orphans.addBlobIds(blobId);
            } else {
                state.findBlock(blobId)
                        .filter(block -> !block.getReplicasList().contains(workerId))
                        .ifPresent(orphans::addUnlistedBlocks);
            }
        }
        return orphans.build();
    }

    @Override
    public void findUnconfirmedFiles(FilePaths request, StreamObserver<FilePaths> response) {
        FindFilesRequest query = FindFilesRequest.newBuilder()
                .addAllPaths(request.getPathsList())
                .setIncludeBlocks(true)
                .build();
        sendResponse(response, () -> {
            List<FileEntry> files =
                    catalog.read(state -> state.findFiles(query)).join();
            ReplicaAnswers answers = catalog.confirmReplicas(files.stream()
                            .flatMap(file -> file.getBlocksList().stream())
                            .toList())
                    .join();
            return FilePaths.newBuilder()
                    .addAllPaths(files.stream()
                            .filter(file -> !file.getBlocksList().stream().allMatch(answers::hasMinimumReplicas))
                            .map(FileEntry::getPath)
                            .toList())
                    .build();
        });
    }
}
