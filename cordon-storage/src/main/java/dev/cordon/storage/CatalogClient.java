package dev.cordon.storage;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.DeflatedMessages;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.catalog.AcknowledgePurge;
import dev.cordon.protocol.catalog.BackUpRequest;
import dev.cordon.protocol.catalog.BaseDependents;
import dev.cordon.protocol.catalog.CatalogServiceGrpc;
import dev.cordon.protocol.catalog.CatalogServiceGrpc.CatalogServiceBlockingStub;
import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.ClusterSetting;
import dev.cordon.protocol.catalog.CommitDictionaryMerge;
import dev.cordon.protocol.catalog.CountReplicasRequest;
import dev.cordon.protocol.catalog.DeclareIngest;
import dev.cordon.protocol.catalog.Delete;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.FilePaths;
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
import dev.cordon.protocol.catalog.MakeDirectory;
import dev.cordon.protocol.catalog.ManifestChunk;
import dev.cordon.protocol.catalog.MembershipServiceGrpc;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.PathStatuses;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.Purge;
import dev.cordon.protocol.catalog.PurgeState;
import dev.cordon.protocol.catalog.Rename;
import dev.cordon.protocol.catalog.ReplicaCounts;
import dev.cordon.protocol.catalog.ReplicaServiceGrpc;
import dev.cordon.protocol.catalog.ResolvedManifest;
import dev.cordon.protocol.catalog.RunClient;
import dev.cordon.protocol.catalog.SetAttributes;
import dev.cordon.protocol.catalog.SetHeld;
import dev.cordon.protocol.catalog.SetModifiedTime;
import dev.cordon.protocol.catalog.TaskAttempt;
import dev.cordon.protocol.catalog.TaskStage;
import dev.cordon.protocol.catalog.Voters;
import dev.cordon.protocol.catalog.WithdrawBlocks;
import dev.cordon.protocol.catalog.WithdrawnBlock;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.run.Run;
import dev.cordon.protocol.run.Runs;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.protocol.transport.CoordinatorCaller;
import io.grpc.StatusRuntimeException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.ParentNotDirectoryException;

/**
 * Blocking, thread-safe and linearizable access to the catalog. Paths are absolute and normalized. Each change is
 * atomic, and takes effect once however often it is resent during a failover.
 *
 * <p>Methods throw {@link FileNotFoundException}, {@link FileAlreadyExistsException} or
 * {@link VersionConflictException} only on the leader's word, and {@link ClusterUnavailableException} without one.
 */
public final class CatalogClient {
    private static final Duration STREAM_TIMEOUT = Duration.ofMinutes(2);

    private static final int PATH_BATCH_SIZE = 10_000;

    private final CoordinatorCaller coordinator;
    private final Supplier<Duration> leaderTimeout;
    private final LeaseRenewer leaseRenewer;
    private final AtomicReference<ClusterUnavailableException> unavailability;
    private final boolean isFailStop;
    /** The fields that name this client's job and writer in each change. */
    private final Change writer;

    public CatalogClient(CoordinatorCaller coordinator) {
        this(coordinator, () -> CoordinatorCaller.DEFAULT_TIMEOUT);
    }

    /** {@code leaderTimeout} gives the time for which each call searches for a leader. */
    CatalogClient(CoordinatorCaller coordinator, Supplier<Duration> leaderTimeout) {
        this.leaderTimeout = leaderTimeout;
        this.coordinator = coordinator;
        leaseRenewer = new LeaseRenewer(coordinator);
        unavailability = new AtomicReference<>();
        isFailStop = false;
        writer = Change.getDefaultInstance();
    }

    private CatalogClient(CatalogClient shared, Change.Builder writer) {
        this(shared, writer, shared.unavailability, shared.isFailStop);
    }

    private CatalogClient(
            CatalogClient shared,
            Change.Builder writer,
            AtomicReference<ClusterUnavailableException> unavailability,
            boolean isFailStop) {
        coordinator = shared.coordinator;
        leaderTimeout = shared.leaderTimeout;
        leaseRenewer = shared.leaseRenewer;
        this.unavailability = unavailability;
        this.isFailStop = isFailStop;
        this.writer = writer.build();
    }

    /**
     * Returns the client of a running job's tasks. Its statuses and listings show each path as it was when the job was
     * submitted, except the paths that were changed through such a client. Job 0 sees the current state.
     */
    public CatalogClient getJobView(long jobId) {
        return new CatalogClient(this, writer.toBuilder().setJobId(jobId));
    }

    /** Returns a client of this job view whose changes fail once {@code attempt} is superseded. */
    public CatalogClient getAttemptView(TaskAttempt attempt) {
        return new CatalogClient(this, writer.toBuilder().setAttempt(attempt));
    }

    private TaskAttempt getReadingAttempt() {
        return writer.hasAttempt()
                ? writer.getAttempt()
                : TaskAttempt.newBuilder().setStage(TaskStage.TASK_STAGE_SETUP).build();
    }

    /** Returns a client whose changes fail once another batch command has resumed the run. */
    public CatalogClient getRunView(RunClient client) {
        return new CatalogClient(this, writer.toBuilder().setRunClient(client));
    }

    public List<PathState> listJobPathStates(long jobId) throws IOException {
        return call(stub -> stub.listJobPathStates(
                        GetJobInputsRequest.newBuilder().setJobId(jobId).build()))
                .getStatesList();
    }

    /** The status without blocks and table, or empty when the path does not exist. */
    public Optional<PathStatus> findStatus(String path) throws IOException {
        try {
            return Optional.of(getStatus(path, false));
        } catch (FileNotFoundException e) {
            return Optional.empty();
        }
    }

    /** As {@link #findStatus}, for a path that is about to be created: an ancestor that is a file is an error. */
    public Optional<PathStatus> findTargetStatus(String path) throws IOException {
        GetStatusRequest request =
                createStatusRequest(path).setValidatesAncestors(true).build();
        try {
            return Optional.of(call(stub -> stub.getStatus(request)));
        } catch (FileNotFoundException e) {
            return Optional.empty();
        } catch (FileAlreadyExistsException e) {
            throw new ParentNotDirectoryException(e.getMessage());
        }
    }

    public PathStatus getStatus(String path, boolean includeBlocks) throws IOException {
        GetStatusRequest request =
                createStatusRequest(path).setIncludeBlocks(includeBlocks).build();
        return call(stub -> stub.getStatus(request));
    }

    private GetStatusRequest.Builder createStatusRequest(String path) {
        return GetStatusRequest.newBuilder()
                .setPath(path)
                .setJobId(writer.getJobId())
                .setAttempt(getReadingAttempt());
    }

    /** The file with its blocks and table. */
    public FileEntry getFile(String path) throws IOException {
        return requireFile(path, getStatus(path, true));
    }

    /** Throws if {@code status}, which is that of {@code path}, is a directory's. */
    public static FileEntry requireFile(String path, PathStatus status) throws FileNotFoundException {
        if (status.getDirectory()) {
            throw new FileNotFoundException(path + " is a directory");
        }
        return status.getEntry();
    }

    /** A directory's entries in path order, or the file itself. */
    public List<PathStatus> listStatus(String path, boolean recursive, boolean includeBlocks) throws IOException {
        return listStatus(createListRequest(path, recursive)
                .setIncludeBlocks(includeBlocks)
                .build());
    }

    /** The tree at {@code path} with its blocks. The access log records an export to {@code targetUri}. */
    public List<PathStatus> listExportedTree(String path, String targetUri) throws IOException {
        return listStatus(createListRequest(path, true)
                .setIncludeBlocks(true)
                .setExportUri(targetUri)
                .build());
    }

    /** As {@link #listStatus} without blocks. Outside a job view, a directory's own status precedes its entries. */
    public List<PathStatus> listWithDirectory(String path, boolean recursive) throws IOException {
        return listStatus(createListRequest(path, recursive)
                .setIncludesDirectory(writer.getJobId() == 0)
                .build());
    }

    private ListStatusRequest.Builder createListRequest(String path, boolean recursive) {
        return ListStatusRequest.newBuilder()
                .setPath(path)
                .setRecursive(recursive)
                .setJobId(writer.getJobId())
                .setAttempt(getReadingAttempt());
    }

    /** The entries of {@code path}, and then of those of {@code moreDirectories} that still are directories. */
    public List<PathStatus> listDirectories(String path, List<String> moreDirectories) throws IOException {
        return listStatus(ListStatusRequest.newBuilder()
                .setPath(path)
                .addAllMoreDirectories(moreDirectories)
                .build());
    }

    /** The ingested versions whose sanitized blocks belong in the untrusted pool, with blocks and table. */
    public List<FileEntry> listReleasedFiles() throws IOException {
        return listFiles("/").stream()
                .filter(file -> file.hasTable() && !file.getHeld())
                .toList();
    }

    private List<PathStatus> listStatus(ListStatusRequest request) throws IOException {
        return call(
                stub -> collectStatuses(stub.withDeadlineAfter(STREAM_TIMEOUT).listStatus(request)));
    }

    /** The paths of the files at or below {@code path}, in order; none when it does not exist. */
    public List<String> listFilePaths(String path) throws IOException {
        try {
            return selectFiles(listStatus(path, true, false)).stream()
                    .map(FileEntry::getPath)
                    .toList();
        } catch (FileNotFoundException e) {
            return List.of();
        }
    }

    /** Every file at or below {@code path}, in path order, with blocks and table. */
    public List<FileEntry> listFiles(String path) throws IOException {
        return selectFiles(listStatus(path, true, true));
    }

    /** One ingested file of each kind at or below {@code path}, as {@code ListStatusRequest.lists_tables} defines it. */
    public List<FileEntry> listTables(String path) throws IOException {
        ListStatusRequest request = ListStatusRequest.newBuilder()
                .setPath(path)
                .setListsTables(true)
                .build();
        return selectFiles(call(
                stub -> collectStatuses(stub.withDeadlineAfter(STREAM_TIMEOUT).listStatus(request))));
    }

    /** Those of the paths that are files, with their tables. A long list is not read from one state of the catalog. */
    public Map<String, FileEntry> findFiles(List<String> paths, boolean includeBlocks) throws IOException {
        return findFiles(
                paths,
                FindFilesRequest.newBuilder().setIncludeBlocks(includeBlocks).build());
    }

    /** The files that ingests have staged under these paths, with their blocks. */
    public Map<String, FileEntry> findStagedFiles(List<String> paths) throws IOException {
        return findFiles(paths, FindFilesRequest.newBuilder().setStaged(true).build());
    }

    private Map<String, FileEntry> findFiles(List<String> paths, FindFilesRequest options) throws IOException {
        Map<String, FileEntry> filesByPath = new LinkedHashMap<>();
        for (List<String> batch : Lists.partition(paths, PATH_BATCH_SIZE)) {
            FindFilesRequest request = options.toBuilder().addAllPaths(batch).build();
            selectFiles(call(stub -> collectStatuses(
                            stub.withDeadlineAfter(STREAM_TIMEOUT).findFiles(request))))
                    .forEach(file -> filesByPath.put(file.getPath(), file));
        }
        return filesByPath;
    }

    /** The input versions that a running job pinned, and its splits. */
    public ResolvedManifest getJobManifest(long jobId) throws IOException {
        GetJobInputsRequest request =
                GetJobInputsRequest.newBuilder().setJobId(jobId).build();
        return DeflatedMessages.inflate(
                ResolvedManifest.parser(),
                call(stub -> ByteString.copyFrom(Lists.newArrayList(Iterators.transform(
                        stub.withDeadlineAfter(STREAM_TIMEOUT).getJobManifest(request), ManifestChunk::getData)))));
    }

    /** Two results are equal only if nothing at or below {@code path} was added, replaced or removed between the calls. */
    public long getChangeStamp(String path) throws IOException {
        return call(stub -> stub.getChangeStamp(
                        GetChangeStampRequest.newBuilder().setPath(path).build()))
                .getValue();
    }

    /** The block with its current replicas. */
    public Block getBlock(String blobId) throws IOException {
        return call(stub ->
                stub.getBlock(GetBlockRequest.newBuilder().setBlobId(blobId).build()));
    }

    public ChangeResult publishFiles(List<FileEntry> files, ExistingFileRule rule) throws IOException {
        return publishFiles(Publish.newBuilder()
                .addAllFiles(files)
                .setExistingFileRule(rule)
                .build());
    }

    public ChangeResult publishFiles(Publish publish) throws IOException {
        return applyChange(Change.newBuilder().setPublish(publish));
    }

    public void makeDirectory(String path) throws IOException {
        makeDirectory(MakeDirectory.newBuilder().setPath(path));
    }

    public void makeDirectory(MakeDirectory.Builder request) throws IOException {
        applyChange(Change.newBuilder().setMakeDirectory(request));
    }

    public void setAttributes(SetAttributes request) throws IOException {
        applyChange(Change.newBuilder().setSetAttributes(request));
    }

    public void setModifiedTime(String path, long modifiedMillis) throws IOException {
        applyChange(Change.newBuilder()
                .setSetModifiedTime(SetModifiedTime.newBuilder().setPath(path).setModifiedMillis(modifiedMillis)));
    }

    public void deletePath(String path, boolean recursive) throws IOException {
        applyChange(
                Change.newBuilder().setDelete(Delete.newBuilder().setPath(path).setRecursive(recursive)));
    }

    public void renamePath(String source, String target, boolean replace) throws IOException {
        applyChange(Change.newBuilder()
                .setRename(
                        Rename.newBuilder().setSource(source).setTarget(target).setReplace(replace)));
    }

    /** Holds or releases every ingested file at or below {@code path}, and returns how many changed. */
    public long setHeld(String path, boolean held) throws IOException {
        return applyChange(Change.newBuilder()
                        .setSetHeld(SetHeld.newBuilder().setPath(path).setHeld(held)))
                .getFileCount();
    }

    /** Removes the path and its old versions from the catalog. Workers then delete the replicas. */
    public ChangeResult purgePath(String path) throws IOException {
        return applyChange(Change.newBuilder().setPurge(Purge.newBuilder().setPath(path)));
    }

    /** Until this call, every purge that overlaps {@code path} lists the derived outputs of the purge of {@code path}. */
    public void acknowledgePurge(String path) throws IOException {
        applyChange(Change.newBuilder()
                .setAcknowledgePurge(AcknowledgePurge.newBuilder().setPath(path)));
    }

    public PurgeState getPurgeState() throws IOException {
        return call(stub -> stub.getPurgeState(GetPurgeStateRequest.getDefaultInstance()));
    }

    public BaseDependents listBaseDependents() throws IOException {
        return call(stub -> stub.listBaseDependents(ListBaseDependentsRequest.getDefaultInstance()));
    }

    /** Lets a purge of the files' paths find the ingest's blobs and dictionary segments before they are published. */
    public void declareIngest(List<FileEntry> files) throws IOException {
        applyChange(
                Change.newBuilder().setDeclareIngest(DeclareIngest.newBuilder().addAllFiles(files)));
    }

    public void commitDictionaryMerge(List<String> inputPaths, FileEntry merged) throws IOException {
        applyChange(Change.newBuilder()
                .setCommitDictionaryMerge(CommitDictionaryMerge.newBuilder()
                        .addAllInputPaths(inputPaths)
                        .setMerged(merged)));
    }

    public void changeDictionary(ChangeDictionary.Builder change) throws IOException {
        applyChange(Change.newBuilder().setChangeDictionary(change));
    }

    public void withdrawBlocks(List<WithdrawnBlock> blocks) throws IOException {
        applyChange(Change.newBuilder()
                .setWithdrawBlocks(WithdrawBlocks.newBuilder().addAllBlocks(blocks)));
    }

    /** Empty when the setting was never set. */
    public ByteString getSetting(String name) throws IOException {
        return call(stub -> stub.getSetting(
                        GetSettingRequest.newBuilder().setName(name).build()))
                .getValue();
    }

    public void putSetting(String name, ByteString value) throws IOException {
        applyChange(Change.newBuilder()
                .setPutSetting(ClusterSetting.newBuilder().setName(name).setValue(value)));
    }

    public void startRun(Run run) throws IOException {
        applyChange(Change.newBuilder().setStartRun(run));
    }

    public void updateRun(Run update) throws IOException {
        applyChange(Change.newBuilder().setUpdateRun(update));
    }

    public Runs listRuns() throws IOException {
        return call(stub -> stub.listRuns(ListRunsRequest.getDefaultInstance()));
    }

    /** The sanitized blocks of the current and the retired versions at or below {@code path}. */
    public Set<String> listSanitizedIds(String path) throws IOException {
        ListSanitizedIdsRequest request =
                ListSanitizedIdsRequest.newBuilder().setPath(path).build();
        return call(stub -> {
            Set<String> sanitizedIds = new HashSet<>();
            stub.withDeadlineAfter(STREAM_TIMEOUT)
                    .listSanitizedIds(request)
                    .forEachRemaining(batch -> sanitizedIds.addAll(batch.getSanitizedIdsList()));
            return sanitizedIds;
        });
    }

    /** Counts the listed replicas on the workers that are up. {@link ReplicaVerifier} reads them. */
    public ReplicaCounts countReplicas() throws IOException {
        return countReplicas(CountReplicasRequest.getDefaultInstance());
    }

    ReplicaCounts countReplicas(CountReplicasRequest request) throws IOException {
        return call(stub -> stub.countReplicas(request));
    }

    /** Those of the paths that are files with a block that fewer than two workers confirm as intact. */
    public Set<String> findUnconfirmedFiles(List<String> paths) throws IOException {
        FilePaths request = FilePaths.newBuilder().addAllPaths(paths).build();
        return Set.copyOf(call(stub -> ReplicaServiceGrpc.newBlockingStub(stub.getChannel())
                        .withDeadlineAfter(STREAM_TIMEOUT)
                        .findUnconfirmedFiles(request))
                .getPathsList());
    }

    /** Every configured trusted worker, as the leader sees it. */
    public List<WorkerStatus> listWorkers() throws IOException {
        return call(stub -> stub.listWorkers(ListWorkersRequest.getDefaultInstance()))
                .getWorkersList();
    }

    /** One consistent state of the catalog, in the snapshot format. */
    public ByteString createBackup() throws IOException {
        return call(stub -> {
            List<ByteString> chunks = new ArrayList<>();
            stub.backUp(BackUpRequest.getDefaultInstance()).forEachRemaining(chunk -> chunks.add(chunk.getData()));
            return ByteString.copyFrom(chunks);
        });
    }

    /** The time on the catalog clock, which does not depend on any wall clock. Rarely costs a round trip. */
    public long getCatalogMillis() throws IOException {
        try {
            return coordinator.getCatalogMillis(leaderTimeout.get());
        } catch (ClusterUnavailableException e) {
            throw reportUnavailability(e);
        }
    }

    /**
     * Costs no round trip. Open it before the first write or lookup that it protects. A running job holds the horizon back
     * itself, so the lease of its view is not renewed, and a stream that its code never closes keeps nothing after it.
     */
    public Lease openLease() {
        return writer.getJobId() == 0 ? leaseRenewer.openLease() : new Lease(_ -> {});
    }

    /** Whether this client or its blob client has thrown a {@link ClusterUnavailableException}, for callers behind code that swallows exceptions. */
    public boolean hasReportedUnavailability() {
        return unavailability.get() != null;
    }

    /** Throws if {@link #hasReportedUnavailability} holds. */
    public void rethrowUnavailability() throws ClusterUnavailableException {
        if (unavailability.get() instanceof ClusterUnavailableException failure) {
            throw new ClusterUnavailableException(String.valueOf(failure.getMessage()), failure);
        }
    }

    CatalogClient createFailStopView() {
        return new CatalogClient(this, writer.toBuilder(), new AtomicReference<>(), true);
    }

    ClusterUnavailableException reportUnavailability(ClusterUnavailableException failure) {
        unavailability.set(failure);
        return failure;
    }

    /** Makes exactly those of these coordinators vote that run, once the new ones have copied the catalog, and returns them. */
    public List<String> setVoters(List<String> coordinatorIds) throws IOException {
        Voters voters = Voters.newBuilder().addAllCoordinatorIds(coordinatorIds).build();
        return coordinator
                .call(channel -> MembershipServiceGrpc.newBlockingStub(channel)
                        .withDeadlineAfter(STREAM_TIMEOUT)
                        .setVoters(voters))
                .getCoordinatorIdsList();
    }

    private ChangeResult applyChange(Change.Builder builder) throws IOException {
        if (isFailStop) {
            rethrowUnavailability();
        }
        if (builder.getRequestId().isEmpty()) {
            builder.setRequestId(UUID.randomUUID().toString());
        }
        Change change =
                builder.mergeFrom(writer).setIssuedMillis(getCatalogMillis()).build();
        Change encoded = TableReferences.encodeChange(change);
        return call(stub -> stub.withDeadlineAfter(CoordinatorCaller.computeAttemptTimeout(encoded))
                .applyChange(encoded));
    }

    private static List<PathStatus> collectStatuses(Iterator<PathStatuses> batches) {
        List<PathStatus> statuses = new ArrayList<>();
        TableReferences tables = new TableReferences();
        batches.forEachRemaining(batch -> batch.getStatusesList()
                .forEach(status -> statuses.add(status.toBuilder()
                        .setEntry(tables.decodeFile(status.getEntry()))
                        .build())));
        return statuses;
    }

    private static List<FileEntry> selectFiles(List<PathStatus> statuses) {
        return statuses.stream()
                .filter(status -> !status.getDirectory())
                .map(PathStatus::getEntry)
                .toList();
    }

    private <T> T call(Function<CatalogServiceBlockingStub, T> request) throws IOException {
        try {
            return coordinator.call(
                    leaderTimeout.get(), channel -> request.apply(CatalogServiceGrpc.newBlockingStub(channel)));
        } catch (ClusterUnavailableException e) {
            throw reportUnavailability(e);
        } catch (StatusRuntimeException e) {
            String message = Objects.requireNonNullElse(e.getStatus().getDescription(), e.toString());
            throw switch (e.getStatus().getCode()) {
                case NOT_FOUND -> new FileNotFoundException(message);
                case ALREADY_EXISTS -> new FileAlreadyExistsException(message);
                case ABORTED -> new VersionConflictException(message);
                case OUT_OF_RANGE -> new PurgedFileException(message);
                case DATA_LOSS -> new UndoConflictException(message);
                case CANCELLED -> new InterruptedIOException(message);
                default -> new IOException(message, e);
            };
        }
    }
}
