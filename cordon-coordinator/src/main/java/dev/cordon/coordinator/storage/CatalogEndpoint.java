package dev.cordon.coordinator.storage;

import static dev.cordon.coordinator.storage.Responses.sendResponse;
import static dev.cordon.coordinator.storage.Responses.sendResponses;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cordon.coordinator.audit.AccessLog;
import dev.cordon.coordinator.audit.ChangeAuditor;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.coordinator.catalog.ChangeRights;
import dev.cordon.coordinator.raft.ReplicatedCatalog;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.catalog.BackUpRequest;
import dev.cordon.protocol.catalog.BackupChunk;
import dev.cordon.protocol.catalog.BaseDependents;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.ChangeStamp;
import dev.cordon.protocol.catalog.ClusterSetting;
import dev.cordon.protocol.catalog.CountReplicasRequest;
import dev.cordon.protocol.catalog.FindFilesRequest;
import dev.cordon.protocol.catalog.GetBlockRequest;
import dev.cordon.protocol.catalog.GetChangeStampRequest;
import dev.cordon.protocol.catalog.GetJobInputsRequest;
import dev.cordon.protocol.catalog.GetPurgeStateRequest;
import dev.cordon.protocol.catalog.GetSettingRequest;
import dev.cordon.protocol.catalog.GetStatusRequest;
import dev.cordon.protocol.catalog.ListBaseDependentsRequest;
import dev.cordon.protocol.catalog.ListRunsRequest;
import dev.cordon.protocol.catalog.ListSanitizedIdsRequest;
import dev.cordon.protocol.catalog.ListStatusRequest;
import dev.cordon.protocol.catalog.ListWorkersRequest;
import dev.cordon.protocol.catalog.ManifestChunk;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.PathStates;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.PathStatuses;
import dev.cordon.protocol.catalog.PurgeState;
import dev.cordon.protocol.catalog.RenewLeaseRequest;
import dev.cordon.protocol.catalog.RenewLeaseResponse;
import dev.cordon.protocol.catalog.ReplicaCounts;
import dev.cordon.protocol.catalog.SanitizedIdBatch;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.catalog.WorkerStatuses;
import dev.cordon.protocol.cataloglog.JobRead;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.run.Runs;
import dev.cordon.protocol.transport.Delegations;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import dev.cordon.storage.BlobClient;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The catalog's gRPC service. */
final class CatalogEndpoint extends CatalogServiceGrpc.CatalogServiceImplBase {
    private static final int STATUS_BATCH_SIZE = 256;

    private final ReplicatedCatalog catalog;
    private final StorageManager manager;
    private final AccessLog accessLog;
    private final Delegations delegations;

    private CatalogEndpoint(
            ReplicatedCatalog catalog, StorageManager manager, AccessLog accessLog, Delegations delegations) {
        this.catalog = catalog;
        this.manager = manager;
        this.accessLog = accessLog;
        this.delegations = delegations;
    }

    static GuardedService createService(
            ReplicatedCatalog catalog, StorageManager manager, AccessLog accessLog, Delegations delegations) {
        return GuardedService.allow(
                        new CatalogEndpoint(catalog, manager, accessLog, delegations),
                        Role.TRUSTED_WORKER,
                        Role.ADMINISTRATOR,
                        Role.ANALYST)
                .withMethodRoles(
                        CatalogServiceGrpc.getListWorkersMethod(),
                        Role.TRUSTED_WORKER,
                        Role.ADMINISTRATOR,
                        Role.ANALYST,
                        Role.AUDITOR)
                .withMethodRoles(
                        CatalogServiceGrpc.getFindFilesMethod(),
                        Role.TRUSTED_WORKER,
                        Role.ADMINISTRATOR,
                        Role.ANALYST,
                        Role.COORDINATOR)
                .withMethodRoles(CatalogServiceGrpc.getListSanitizedIdsMethod(), Role.ADMINISTRATOR, Role.AUDITOR)
                .withMethodRoles(CatalogServiceGrpc.getGetJobManifestMethod(), Role.TRUSTED_WORKER)
                .withMethodRoles(CatalogServiceGrpc.getListBaseDependentsMethod(), Role.ADMINISTRATOR)
                .withMethodRoles(CatalogServiceGrpc.getBackUpMethod(), Role.ADMINISTRATOR);
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<PathStatus> response) {
        sendResponse(response, () -> {
            JobRead read = JobRead.newBuilder()
                    .setJobId(request.getJobId())
                    .setAttempt(request.getAttempt())
                    .setPath(request.getPath())
                    .setDepth(PathDepth.PATH_DEPTH_STATUS)
                    .setOpensFile(request.getIncludeBlocks())
                    .build();
            PathStatus status = readAfterRecording(read, state -> state.getStatus(request));
            accessLog.recordReads(Identity.getCaller(), List.of(status));
            return status;
        });
    }

    @Override
    public void listStatus(ListStatusRequest request, StreamObserver<PathStatuses> response) {
        sendResponses(response, () -> {
            JobRead read = JobRead.newBuilder()
                    .setJobId(request.getJobId())
                    .setAttempt(request.getAttempt())
                    .setPath(request.getPath())
                    .setDepth(request.getRecursive() ? PathDepth.PATH_DEPTH_TREE : PathDepth.PATH_DEPTH_LISTING)
                    .build();
            List<PathStatus> statuses = readAfterRecording(read, state -> state.listStatus(request));
            if (!request.getExportUri().isEmpty()) {
                accessLog.recordExport(Identity.getCaller(), request.getPath(), request.getExportUri());
            }
            return discloseStatuses(statuses);
        });
    }

    /** A resume and a purge depend on all that a job's tasks read, so a task sees nothing before that is recorded.
     * Nor does it before the files of its earlier attempts are removed.
     */
    private <T> T readAfterRecording(JobRead read, Function<Catalog, T> query) {
        // Each read of the catalog costs a round trip to another coordinator, and most need no record.
        return catalog.read(state -> read.getJobId() != 0 && state.needsRecord(read)
                        ? Optional.<T>empty()
                        : Optional.of(query.apply(state)))
                .join()
                .orElseGet(() -> {
                    catalog.appendRecord(LogRecord.newBuilder().setJobRead(read))
                            .join();
                    return catalog.read(query).join();
                });
    }

    @Override
    public void listJobPathStates(GetJobInputsRequest request, StreamObserver<PathStates> response) {
        sendResponse(
                response,
                () -> PathStates.newBuilder()
                        .addAllStates(catalog.read(state -> state.listPathStates(request.getJobId()))
                                .join())
                        .build());
    }

    @Override
    public void findFiles(FindFilesRequest request, StreamObserver<PathStatuses> response) {
        sendResponses(
                response,
                () -> discloseStatuses(Lists.transform(
                        catalog.read(state -> state.findFiles(request)).join(),
                        file -> PathStatus.newBuilder().setEntry(file).build())));
    }

    @Override
    public void getJobManifest(GetJobInputsRequest request, StreamObserver<ManifestChunk> response) {
        sendResponses(response, () -> {
            ByteString bytes = catalog.read(state -> state.getCompressedManifest(request.getJobId()))
                    .join()
                    .get();
            return IntStream.iterate(0, offset -> offset < bytes.size(), offset -> offset + BlobClient.CHUNK_BYTES)
                    .mapToObj(
                            offset -> bytes.substring(offset, Math.min(offset + BlobClient.CHUNK_BYTES, bytes.size())))
                    .map(data -> ManifestChunk.newBuilder().setData(data).build())
                    .iterator();
        });
    }

    @Override
    public void getChangeStamp(GetChangeStampRequest request, StreamObserver<ChangeStamp> response) {
        sendResponse(
                response,
                () -> ChangeStamp.newBuilder()
                        .setValue(catalog.read(state -> state.getChangeStamp(request.getPath()))
                                .join())
                        .build());
    }

    private Iterator<PathStatuses> discloseStatuses(List<PathStatus> statuses) {
        accessLog.recordReads(Identity.getCaller(), statuses);
        TableReferences tables = new TableReferences();
        return Iterators.transform(Iterators.partition(statuses.iterator(), STATUS_BATCH_SIZE), batch -> {
            PathStatuses.Builder encoded = PathStatuses.newBuilder();
            batch.forEach(
                    status -> encoded.addStatuses(status.toBuilder().setEntry(tables.encodeFile(status.getEntry()))));
            return encoded.build();
        });
    }

    @Override
    public void applyChange(Change request, StreamObserver<ChangeResult> response) {
        Identity caller = Identity.getCaller();
        sendResponse(response, () -> {
            Change change = decodeChange(request).toBuilder()
                    .setRequiresOwnership(caller.role() != Role.ADMINISTRATOR)
                    .setAuditedRole(ChangeAuditor.getAuditedRole(caller, request))
                    .build();
            ChangeRights.validateChange(caller.role(), change);
            if ((change.hasPublish() || change.hasDeclareIngest()) && !ChangeRights.isAllowedForAnalyst(change)) {
                validateWorkerCatalogs();
            }
            ChangeResult result =
                    catalog.applyChange(caller.id(), change).join().getChangeResult();
            manager.getAuditor().auditRequest(change.getRequestId());
            return result;
        });
    }

    /** The coordinators may have started empty by mistake, with a dictionary that lacks every labeled value. */
    private void validateWorkerCatalogs() {
        boolean wasRestored = catalog.readLocally(
                state -> !state.getRecoverySettings().listIncarnationIds().isEmpty());
        if (wasRestored) {
            return;
        }
        for (WorkerStatus worker :
                manager.getLeaderState().getWorkers().statuses().values()) {
            if (worker.getHasOtherCatalog() && !worker.getIsLost()) {
                throw Status.FAILED_PRECONDITION
                        .withDescription(
                                "The disk of " + worker.getWorkerId()
                                        + " belongs to another catalog, so this catalog's dictionary may lack labeled values."
                                        + " Restore the catalog from a backup, or, if this catalog is correct, stop that worker and wait for a minute")
                        .asRuntimeException();
            }
        }
    }

    private static Change decodeChange(Change request) {
        try {
            return TableReferences.decodeChange(request);
        } catch (IllegalArgumentException e) {
            throw Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asRuntimeException();
        }
    }

    @Override
    public void getBlock(GetBlockRequest request, StreamObserver<Block> response) {
        sendResponse(
                response,
                () -> catalog.read(state -> state.findBlock(request.getBlobId()))
                        .join()
                        .orElseThrow(() -> Status.NOT_FOUND
                                .withDescription("No file refers to the blob")
                                .asRuntimeException()));
    }

    @Override
    public void getSetting(GetSettingRequest request, StreamObserver<ClusterSetting> response) {
        sendResponse(
                response,
                () -> ClusterSetting.newBuilder()
                        .setName(request.getName())
                        .setValue(catalog.getSetting(request.getName()).join())
                        .build());
    }

    @Override
    public void renewLease(RenewLeaseRequest request, StreamObserver<RenewLeaseResponse> response) {
        sendResponse(response, () -> {
            catalog.appendRecord(LogRecord.newBuilder().setRenewLease(request)).join();
            return RenewLeaseResponse.getDefaultInstance();
        });
    }

    @Override
    public void listWorkers(ListWorkersRequest request, StreamObserver<WorkerStatuses> response) {
        sendResponse(
                response,
                () -> WorkerStatuses.newBuilder()
                        .addAllWorkers(
                                manager.getLeaderState().getWorkers().statuses().values())
                        .build());
    }

    @Override
    public void countReplicas(CountReplicasRequest request, StreamObserver<ReplicaCounts> response) {
        sendResponse(response, () -> {
            catalog.read(Catalog::getCatalogId).join();
            WorkerView workers = manager.getLeaderState().getWorkers();
            return catalog.readLocally(state -> workers.countReplicas(state, request));
        });
    }

    @Override
    public void backUp(BackUpRequest request, StreamObserver<BackupChunk> response) {
        sendResponses(response, () -> {
            // A restore would otherwise repeat the records of the latest changes.
            manager.auditChanges();
            var snapshot = catalog.read(Catalog::createSnapshot).join();
            accessLog.recordBackup(Identity.getCaller());
            return Iterators.transform(
                    CatalogFormat.encodeSnapshot(snapshot),
                    frame -> BackupChunk.newBuilder()
                            .setData(UnsafeByteOperations.unsafeWrap(frame))
                            .build());
        });
    }

    @Override
    public void listRuns(ListRunsRequest request, StreamObserver<Runs> response) {
        sendResponse(
                response,
                () -> Runs.newBuilder()
                        .addAllRuns(Lists.transform(
                                catalog.read(Catalog::listRuns).join(),
                                run -> run.toBuilder()
                                        .setSilentMillis(manager.getCatalogMillis() - run.getUpdatedCatalogMillis())
                                        .setHasInvalidDelegation(run.hasDelegation()
                                                && !run.getEnded()
                                                && !delegations.isValid(run.getDelegation()))
                                        .build()))
                        .setNowMillis(System.currentTimeMillis())
                        .build());
    }

    @Override
    public void listSanitizedIds(ListSanitizedIdsRequest request, StreamObserver<SanitizedIdBatch> response) {
        sendResponses(
                response,
                () -> Iterators.transform(
                        Iterators.partition(
                                catalog.read(state -> state.listSanitizedIds(request.getPath()))
                                        .join()
                                        .iterator(),
                                STATUS_BATCH_SIZE),
                        batch -> SanitizedIdBatch.newBuilder()
                                .addAllSanitizedIds(batch)
                                .build()));
    }

    @Override
    public void listBaseDependents(ListBaseDependentsRequest request, StreamObserver<BaseDependents> response) {
        sendResponse(response, () -> catalog.read(Catalog::listBaseDependents).join());
    }

    @Override
    public void getPurgeState(GetPurgeStateRequest request, StreamObserver<PurgeState> response) {
        sendResponse(response, () -> catalog.read(Catalog::getPurgeState).join());
    }
}
