package dev.cordon.coordinator.catalog;

import static dev.cordon.coordinator.catalog.Rejections.reject;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.SanitizedBlockListener;
import dev.cordon.coordinator.SanitizedBlockListener.SanitizedBlock;
import dev.cordon.coordinator.block.BlockId;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.catalog.BaseDependents;
import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.ClusterSetting;
import dev.cordon.protocol.catalog.FindFilesRequest;
import dev.cordon.protocol.catalog.GetStatusRequest;
import dev.cordon.protocol.catalog.ListStatusRequest;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.PurgeState;
import dev.cordon.protocol.cataloglog.EndJob;
import dev.cordon.protocol.cataloglog.JobRead;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.cataloglog.SnapshotHeader;
import dev.cordon.protocol.cataloglog.SnapshotItem;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.run.Run;
import dev.cordon.storage.JarPaths;
import dev.cordon.storage.Lease;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All replicated state. Only {@link #applyRecord} changes it, and equal records give equal states. Not thread-safe,
 * except where a method says so. Queries refuse with a {@link StatusRuntimeException}.
 */
public final class Catalog {
    private static final int MAXIMUM_SETTING_BYTES = 1 << 20;

    static final String RUNS_DIRECTORY = "/.cordon/runs";

    /** Uploaded jars and side files, and the markers of runs. A client renews a jar or side file that is a day old. */
    static final List<String> EXPIRING_DIRECTORIES = List.of(JarPaths.DIRECTORY, "/.cordon/files", RUNS_DIRECTORY);

    private static final long EXPIRY_MILLIS = Duration.ofDays(7).toMillis();

    private final BlockIndex blockIndex = new BlockIndex();
    private final Map<String, ClusterSetting> settings = new TreeMap<>();
    private final Namespace namespace = new Namespace(blockIndex, new RecoverySettings(settings));
    private final PathOperations paths = new PathOperations(namespace);
    private final Publisher publisher = new Publisher(namespace, blockIndex);

    private final RunTable runs = new RunTable();
    private final ManifestTable manifests = new ManifestTable(namespace);
    private final JobTable jobs = new JobTable(namespace, publisher, manifests);
    private final SanitizedBlockSet sanitizedBlocks = new SanitizedBlockSet();
    private final RecordParts parts = new RecordParts();
    private final RequestHistory requests = new RequestHistory();
    private final LeaseTable leases = new LeaseTable();
    private final RunningJobs running = jobs.getRunningJobs();
    private final PurgeLedger purges = new PurgeLedger(namespace, blockIndex, jobs, runs, parts, requests);

    private String catalogId = "";
    private volatile long catalogMillis;
    private @Nullable Leadership leadership;

    private record Leadership(List<JobCatalog.Listener> jobListeners, List<SanitizedBlockListener> blockListeners) {}

    public LogResult applyRecord(LogRecord record) {
        LogResult result = captureRejection(() -> dispatchRecord(record));
        namespace.getHistory().clearWriter();
        new RecoveryHolds(namespace).applyIfDue(record.getFormatVersion(), catalogMillis);
        if (result.getStatusCode() == Status.Code.OK.value()) {
            catalogMillis = Math.max(catalogMillis, record.getCatalogMillis());
            leases.recordTime(namespace.hasLegacyRules() ? 0 : record.getCatalogMillis());
        }
        new DictionaryFiles(namespace).activateSegments(namespace.getChangedFiles(), catalogMillis);
        List<FileVersion> changedFiles = namespace.drainChangedFiles();
        if (leadership == null) {
            sanitizedBlocks.updateFiles(changedFiles);
        } else {
            if (changedFiles.stream().anyMatch(DictionaryFiles::isNewVersion)) {
                leadership.blockListeners.forEach(SanitizedBlockListener::onDictionaryChanged);
            }
            SanitizedBlockSet.Difference difference = sanitizedBlocks.updateAndCompareFiles(changedFiles);
            if (!difference.addedBlocks().isEmpty()
                    || !difference.removedSanitizedIds().isEmpty()) {
                leadership.blockListeners.forEach(listener ->
                        listener.onBlocksChanged(difference.addedBlocks(), difference.removedSanitizedIds()));
            }
        }
        return result;
    }

    private static LogResult captureRejection(Supplier<LogResult> action) {
        try {
            return action.get();
        } catch (StatusRuntimeException e) {
            return LogResult.newBuilder()
                    .setStatusCode(e.getStatus().getCode().value())
                    .setStatusDescription(
                            Objects.requireNonNullElse(e.getStatus().getDescription(), ""))
                    .build();
        }
    }

    private LogResult dispatchRecord(LogRecord record) {
        long timeMillis = record.getCatalogMillis() != 0 ? record.getCatalogMillis() : record.getTimeMillis();
        namespace.beginRecord(record.getTimeMillis(), timeMillis, record.getFormatVersion());
        LogResult.Builder result = LogResult.newBuilder();
        switch (record.getRecordCase()) {
            case INITIALIZE_CATALOG_ID -> catalogId = catalogId.isEmpty() ? record.getInitializeCatalogId() : catalogId;
            case CHANGE -> {
                return requests.applyOnce(
                        record,
                        timeMillis,
                        () -> captureRejection(() -> result.setChangeResult(applyChange(
                                        TableReferences.decodeChange(record.getChange()), timeMillis, record.getUser()))
                                .build()));
            }
            case SUBMIT_JOB -> result.setJobReport(submitJob(record.getSubmitJob(), timeMillis));
            case UPDATE_JOB -> result.setJobReport(jobs.updateJob(record.getUpdateJob()));
            case JOB_LINK_BYTES -> jobs.recordLinkBytes(record.getJobLinkBytes());
            case END_JOB -> result.setJobReport(endJob(record.getEndJob(), timeMillis));
            case ADD_REPLICAS -> blockIndex.addReplicas(record.getAddReplicas());
            case REMOVE_REPLICAS -> blockIndex.removeReplicas(record.getRemoveReplicas());
            case BEGIN_INCARNATION_ID -> beginIncarnation(record.getBeginIncarnationId(), timeMillis);
            case REBUILD_DICTIONARY ->
                new DictionaryFiles(namespace).rebuildState(record.getRebuildDictionary(), timeMillis);
            case ADVANCE_HORIZON_MILLIS -> advanceHorizon(record.getAdvanceHorizonMillis(), timeMillis);
            case RENEW_LEASE -> leases.renewLease(record.getRenewLease(), timeMillis);
            case SEALED_PURGE_COUNT -> purges.sealPurges(record.getSealedPurgeCount());
            case PART -> {
                return parts.addPart(record.getPart(), timeMillis)
                        .map(whole -> dispatchRecord(
                                record.toBuilder().mergeFrom(whole).build()))
                        .orElse(LogResult.getDefaultInstance());
            }
            case JOB_READ -> running.recordRead(record.getJobRead(), timeMillis);
            case AUDITED_REQUESTS -> requests.markAudited(record.getAuditedRequests());
            case PADDING -> {}
            case RECORD_NOT_SET ->
                throw new IllegalStateException("A log record has a type that this release does not know");
        }
        return result.build();
    }

    private ChangeResult applyChange(Change change, long timeMillis, String user) {
        ChangeResult.Builder result = ChangeResult.newBuilder();
        if (change.hasAttempt()) {
            running.admitAttempt(change.getJobId(), change.getAttempt(), timeMillis);
            new SideOutputs(namespace).validateStageOrder(change);
        } else if (change.hasRunClient()) {
            runs.admitClient(
                    change.getRunClient().getRunId(), change.getRunClient().getClientId());
        }
        namespace
                .getHistory()
                .setWriter(running.isRunning(change.getJobId()) ? change.getJobId() : 0, change.getAttempt());
        switch (change.getChangeCase()) {
            case PUBLISH -> {
                Publisher.validateRecoveryCopies(change.getPublish(), jobs::isRecoveryPurged);
                if (change.getPublish().getStages()) {
                    publisher.stageFiles(change.getPublish().getFilesList(), timeMillis);
                } else {
                    Publish publish = change.hasAttempt()
                            ? SideOutputs.markFiles(change.getPublish(), change.getJobId())
                            : change.getPublish();
                    result.mergeFrom(publisher.publishFiles(publish, timeMillis, user));
                }
            }
            case MAKE_DIRECTORY -> paths.makeDirectory(change.getMakeDirectory(), timeMillis, user);
            case SET_ATTRIBUTES -> paths.setAttributes(change.getSetAttributes());
            case SET_MODIFIED_TIME ->
                paths.setModifiedTime(
                        change.getSetModifiedTime(),
                        version -> change.hasAttempt() || jobs.isOutputVersion(version),
                        timeMillis);
            case DELETE -> result.setFileCount(paths.deletePath(change.getDelete(), timeMillis));
            case RENAME -> result.setFileCount(paths.renamePath(change.getRename(), timeMillis));
            case SET_HELD -> result.setFileCount(namespace.setHeld(change.getSetHeld()));
            case PURGE -> result = purges.purgePath(change.getPurge().getPath(), timeMillis);
            case ACKNOWLEDGE_PURGE ->
                purges.acknowledgePurge(change.getAcknowledgePurge().getPath());
            case DECLARE_INGEST -> publisher.declareIngest(change.getDeclareIngest(), timeMillis);
            case COMMIT_DICTIONARY_MERGE ->
                publisher.commitDictionaryMerge(change.getCommitDictionaryMerge(), timeMillis, user);
            case CHANGE_DICTIONARY ->
                new DictionaryFiles(namespace).applyChange(change.getChangeDictionary(), timeMillis, user);
            case WITHDRAW_BLOCKS -> namespace.withdrawBlocks(change.getWithdrawBlocks());
            case PUT_SETTING -> {
                ClusterSetting setting = change.getPutSetting();
                if (setting.getSerializedSize() > MAXIMUM_SETTING_BYTES) {
                    throw reject(Status.INVALID_ARGUMENT, "a setting exceeds %d bytes", MAXIMUM_SETTING_BYTES);
                }
                settings.put(setting.getName(), setting);
            }
            case START_RUN -> {
                validateOwner(change, change.getStartRun().getId(), user);
                runs.startRun(change.getStartRun(), namespace.getWallMillis(), timeMillis, user);
            }
            case UPDATE_RUN -> updateRun(change, timeMillis, user);
            case CHANGE_NOT_SET -> throw reject(Status.INVALID_ARGUMENT, "the change has no known type");
        }
        return result.build();
    }

    /** A run belongs to the user who started or resumed it last. Once its record is evicted, its jobs name that user. */
    private void validateOwner(Change change, String runId, String user) {
        if (!change.getRequiresOwnership()) {
            return;
        }
        runs.findUser(runId)
                .map(Stream::of)
                .orElseGet(() -> jobs.streamUsers(runId))
                .filter(owner -> !owner.equals(user))
                .findFirst()
                .ifPresent(owner -> {
                    throw reject(Status.PERMISSION_DENIED, "run %s belongs to user %s", runId, owner);
                });
    }

    private void updateRun(Change change, long timeMillis, String user) {
        Run update = change.getUpdateRun();
        validateOwner(change, update.getId(), user);
        runs.updateRun(update, namespace.getWallMillis(), timeMillis);
        if (update.getEnded() && change.hasRunClient()) {
            jobs.listAbandonedJobs(update.getId(), update.getClientId())
                    .forEach(job -> killJob(job, "the run was resumed without this job", timeMillis));
        }
    }

    private void killJob(JobReport job, String reason, long timeMillis) {
        endJob(
                EndJob.newBuilder()
                        .setReport(job.toBuilder()
                                .setState(JobState.JOB_STATE_KILLED)
                                .setFailure(reason))
                        .build(),
                timeMillis);
    }

    private JobReport submitJob(JobSpec spec, long timeMillis) {
        if (!spec.getClientId().isEmpty()) {
            runs.admitClient(spec.getRunId(), spec.getClientId());
        }
        jobs.getStages().validateRepetition(spec);
        jobs.getStages()
                .findSupersededJob(spec)
                .ifPresent(superseded -> killJob(
                        superseded, "the run was resumed with other code, settings or input for this job", timeMillis));
        long earlierJobId = jobs.getLastJobId();
        JobReport report = jobs.submitJob(
                spec.toBuilder()
                        .setRunPrecedesRecovery(runs.precedesRecovery(spec.getRunId()))
                        .build(),
                timeMillis);
        if (leadership != null && report.getId() > earlierJobId) {
            JobCatalog.RunningJob job = jobs.getRunningJob(report.getId(), timeMillis);
            leadership.jobListeners.forEach(listener -> listener.onJobStarted(job));
        }
        return report;
    }

    private JobReport endJob(EndJob request, long timeMillis) {
        boolean wasRunning = running.isRunning(request.getReport().getId());
        if (wasRunning && request.hasAcceptedAttempts()) {
            running.validateAcceptedAttempts(
                    request.getReport().getId(), request.getAcceptedAttempts().getNumbersList());
        }
        JobReport report = jobs.endJob(request.getReport(), request.getOutputFilesList(), timeMillis);
        if (leadership != null && wasRunning) {
            leadership.jobListeners.forEach(listener -> listener.onJobEnded(report));
        }
        return report;
    }

    /** A job that was running may have ended since, and would repeat its effects. */
    private void beginIncarnation(String incarnationId, long timeMillis) {
        if (getRecoverySettings().listIncarnationIds().contains(incarnationId)) {
            return;
        }
        for (long jobId : List.copyOf(running.getJobIds())) {
            endJob(
                    EndJob.newBuilder()
                            .setReport(getJob(jobId).toBuilder()
                                    .setState(JobState.JOB_STATE_FAILED)
                                    .setFailure("the catalog was restored or recovered while the job ran"))
                            .build(),
                    timeMillis);
        }
        jobs.restoreLastJobId(IdGaps.skipJobIds(jobs.getLastJobId(), namespace.getWallMillis()));
        namespace.restoreLastVersion(IdGaps.skipVersions(namespace.getLastVersion(), incarnationId));
        leases.clear();
        runs.recordRecovery();
        getRecoverySettings().recordIncarnation(incarnationId, catalogMillis);
    }

    /** The catalog time of the last applied record. */
    public long getCatalogMillis() {
        return catalogMillis;
    }

    public RequestHistory getRequests() {
        return requests;
    }

    public RecoverySettings getRecoverySettings() {
        return namespace.getRecoverySettings();
    }

    /** The latest horizon that the leases allow at {@code nowMillis}, or zero while they may be incomplete. */
    public long computeHorizonMillis(long nowMillis) {
        return leases.computeHorizonMillis(nowMillis);
    }

    /** A running job holds the horizon back as a lease does, because its tasks write output long before the commit. */
    private void advanceHorizon(long requestedMillis, long timeMillis) {
        long horizonMillis = requestedMillis;
        for (long jobId : running.getJobIds()) {
            horizonMillis = Math.min(horizonMillis, jobs.getSubmittedCatalogMillis(jobId) - Lease.GRACE_MILLIS);
        }
        blockIndex.advanceHorizon(horizonMillis);
        for (String directory : EXPIRING_DIRECTORIES) {
            namespace.expireEntries(directory, horizonMillis - EXPIRY_MILLIS, timeMillis);
        }
        namespace.dropRetiredFiles();
        parts.dropRecordsBefore(timeMillis - Lease.GRACE_MILLIS);
    }

    /** Gives the listeners the current state, and from now on every change. */
    public void startLeading(
            long term, List<JobCatalog.Listener> jobListeners, List<SanitizedBlockListener> blockListeners) {
        leadership = new Leadership(jobListeners, blockListeners);
        List<SanitizedBlock> releasedBlocks = sanitizedBlocks.listBlocks();
        blockListeners.forEach(listener -> listener.onLeadershipAcquired(term, releasedBlocks));
        for (JobCatalog.Listener listener : jobListeners) {
            listener.onLeadershipAcquired(term);
            running.getJobIds().forEach(jobId -> listener.onJobStarted(jobs.getRunningJob(jobId, catalogMillis)));
        }
    }

    public void stopLeading() {
        if (leadership != null) {
            leadership.jobListeners.forEach(JobCatalog.Listener::onLeadershipLost);
            leadership.blockListeners.forEach(SanitizedBlockListener::onLeadershipLost);
            leadership = null;
        }
    }

    public PathStatus getStatus(GetStatusRequest request) {
        long jobId = request.getJobId();
        return paths.getStatus(request, jobId == 0 ? null : running.findPinnedFile(jobId, request.getPath()));
    }

    /** Each element is built when it is read, which needs no lock. */
    public List<PathStatus> listStatus(ListStatusRequest request) {
        running.validateReader(request.getJobId());
        if (request.getListsTables()) {
            return namespace.listTables(request.getPath());
        }
        List<Supplier<PathStatus>> statuses = new ArrayList<>(namespace.listStatus(
                request.getPath(),
                request.getRecursive(),
                request.getIncludeBlocks(),
                request.getJobId(),
                request.getAttempt().getStage()));
        if (request.getIncludesDirectory() && namespace.findNode(request.getPath()) instanceof PathNode.Directory own) {
            statuses.addFirst(Namespace.captureStatus(request.getPath(), own, false));
        }
        for (String path : request.getMoreDirectoriesList()) {
            if (namespace.findNode(path) instanceof PathNode.Directory) {
                statuses.addAll(namespace.listStatus(path, request.getRecursive(), request.getIncludeBlocks()));
            }
        }
        return Lists.transform(statuses, Supplier::get);
    }

    /** Those of the paths that are files, with their tables. */
    public List<FileEntry> findFiles(FindFilesRequest request) {
        if (request.getStaged()) {
            return namespace.getStagedFiles().findFiles(request.getPathsList());
        }
        return request.getPathsList().stream()
                .map(namespace::findNode)
                .filter(FileVersion.class::isInstance)
                .map(FileVersion.class::cast)
                .map(file -> request.getIncludeBlocks() ? file.getEntry() : file.getMetadata())
                .toList();
    }

    public List<FileEntry> getCurrentInputs(JobSpec spec) {
        return spec.getInputFilesList().stream()
                .map(input -> namespace.getFile(input.getPath()).getEntry())
                .toList();
    }

    /** Each element is built when it is read. */
    public List<FileEntry> getPinnedInputs(long jobId) {
        return Lists.transform(
                running.getManifest(jobId).getFiles(),
                file -> file.toEntry(0, file.blocks().size()));
    }

    /** The supplier is thread-safe, and slow on its first call for a manifest. */
    public Supplier<ByteString> getCompressedManifest(long jobId) {
        return running.getManifest(jobId).getCompressedManifest();
    }

    public boolean needsRecord(JobRead read) {
        return running.needsRecord(read);
    }

    /** The changes of a failed or killed job are undone, except for the paths that its failing task has moved away. */
    public List<PathState> listPathStates(long jobId) {
        StoredJob job = jobs.getJob(jobId);
        List<PathState> states = running.listPathStates(job);
        return job.getReport().getState() == JobState.JOB_STATE_SUCCEEDED || running.isRunning(jobId)
                ? states
                : states.stream()
                        .filter(state -> state.getOldState() > 0 && namespace.findNode(state.getPath()) == null)
                        .toList();
    }

    public long getChangeStamp(String path) {
        return namespace.getChangeStamp(path);
    }

    public JobReport getJob(long jobId) {
        return jobs.getJob(jobId).getReport();
    }

    public List<JobReport> listJobs() {
        return jobs.getJobs().stream().map(StoredJob::getReport).toList();
    }

    public List<Run> listRuns() {
        return runs.listRuns();
    }

    /** Whether a current or a retired version at or below {@code path} was ingested. */
    public boolean hasIngestedVersion(String path) {
        return namespace.listVersions(path).stream()
                .anyMatch(file -> file.getMetadata().hasTable());
    }

    /** The sanitized blocks of the current and the retired versions at or below {@code path}. */
    public List<String> listSanitizedIds(String path) {
        return namespace.listVersions(path).stream()
                .flatMap(file -> file.getBlocks().stream())
                .map(StoredBlock::findSanitizedId)
                .filter(Objects::nonNull)
                .map(BlockId::toString)
                .toList();
    }

    public ByteString getSetting(String name) {
        return settings.getOrDefault(name, ClusterSetting.getDefaultInstance()).getValue();
    }

    /** Thread-safe. */
    public Optional<Block> findBlock(String blobId) {
        return Optional.ofNullable(blockIndex.findBlock(blobId));
    }

    /** Thread-safe. */
    public Optional<SanitizedBlock> findSanitizedBlock(String sanitizedId) {
        return sanitizedBlocks.findBlock(sanitizedId);
    }

    /** The sets that have a selected worker, or too few workers. */
    public Set<ReplicaSet> findReplicaSets(Predicate<String> isSelectedWorker) {
        return blockIndex.findReplicaSets(isSelectedWorker);
    }

    /** Each list of workers that holds some blocks. */
    public Collection<ReplicaSet> getReplicaSets() {
        return blockIndex.getReplicaSets();
    }

    /** Whether no file refers to the blob, and none ever will. */
    public boolean isOrphan(String blobId) {
        return blockIndex.isOrphan(blobId);
    }

    /**
     * The catalog clock's time at the start of a term: that of the latest record. A catalog that is new, restored or
     * upgraded has none, and starts at {@code wallMillis}, which is later than any blob that the workers hold. Thread-safe.
     */
    public long getClockStartMillis(long wallMillis) {
        return catalogMillis != 0
                ? catalogMillis
                : Math.max(wallMillis, blockIndex.getHorizonMillis() + Lease.GRACE_MILLIS);
    }

    /** For a restored backup, whose clock is behind the blobs that were written since. */
    public void resetClock() {
        catalogMillis = 0;
    }

    /** Empty until the first leader has initialized the catalog. */
    public String getCatalogId() {
        return catalogId;
    }

    /** Grows when a block is published with fewer than three replicas. Local to this member. */
    public long getUnderReplicatedAdditionCount() {
        return blockIndex.getUnderReplicatedAdditionCount();
    }

    public long getLastVersion() {
        return namespace.getLastVersion();
    }

    public long getPurgeCount() {
        return purges.getPurgeCount();
    }

    public PurgeState getPurgeState() {
        return purges.getState();
    }

    public BaseDependents listBaseDependents() {
        return new PurgedBases(namespace).listDependents();
    }

    public long getSealedPurgeCount() {
        return purges.getSealedPurgeCount();
    }

    /** An immutable copy of the state. The item of a file is built when it is read, which needs no lock. */
    public List<SnapshotItem> createSnapshot() {
        SnapshotHeader header = leases.writeSnapshot(purges.writeSnapshot(SnapshotHeader.newBuilder()))
                .setCatalogId(catalogId)
                .setCatalogMillis(catalogMillis)
                .setLastVersion(namespace.getLastVersion())
                .setLastJobId(jobs.getLastJobId())
                .setHorizonMillis(blockIndex.getHorizonMillis())
                .setForgottenRequestMillis(requests.getForgottenMillis())
                .putAllFencedMillisByWriterTag(blockIndex.getFencedWriters())
                .build();
        return getTables().listItems(header);
    }

    /** The inverse of {@link #createSnapshot}. */
    static Catalog restoreSnapshot(Iterator<SnapshotItem> items) {
        Catalog catalog = new Catalog();
        catalog.getTables().restoreItems(items, catalog::restoreHeader);
        catalog.namespace.drainChangedFiles();
        catalog.sanitizedBlocks.updateFiles(catalog.namespace.listVersions(CatalogPaths.ROOT));
        return catalog;
    }

    private void restoreHeader(SnapshotHeader header) {
        catalogId = header.getCatalogId();
        catalogMillis = header.getCatalogMillis();
        namespace.restoreLastVersion(header.getLastVersion());
        jobs.restoreLastJobId(header.getLastJobId());
        blockIndex.advanceHorizon(header.getHorizonMillis());
        requests.restoreForgottenMillis(header.getForgottenRequestMillis());
        leases.restoreSnapshot(header);
        purges.restoreSnapshot(header);
        header.getFencedMillisByWriterTagMap().forEach(blockIndex::fenceWriter);
    }

    private SnapshotTables getTables() {
        return new SnapshotTables(namespace, blockIndex, runs, manifests, jobs, parts, requests, settings);
    }
}
