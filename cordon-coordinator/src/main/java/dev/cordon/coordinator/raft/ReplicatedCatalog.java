package dev.cordon.coordinator.raft;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.cordon.coordinator.ClusterCatalog;
import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.SanitizedBlockListener;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.coordinator.catalog.RecordParts;
import dev.cordon.protocol.TableReferences;
import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ClusterSetting;
import dev.cordon.protocol.catalog.FindFilesRequest;
import dev.cordon.protocol.cataloglog.EndJob;
import dev.cordon.protocol.cataloglog.JobLinkBytes;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.JobState;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.ReplicaAnswers;
import io.grpc.Status;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** Linearizable reads and writes of the catalog, on the leader. Futures behave as in {@link JobCatalog}. */
public final class ReplicatedCatalog implements ClusterCatalog {
    private static final Duration REPLICATION_POLL_INTERVAL = Duration.ofMillis(20);

    private final RaftMember member;
    private final CatalogStateMachine stateMachine;
    private final CatalogClock clock;
    private final ReplicaCheck replicaCheck;

    public ReplicatedCatalog(RaftMember member, Transport transport, CatalogClock clock) {
        replicaCheck = new ReplicaCheck(transport);
        this.member = member;
        this.clock = clock;
        stateMachine = member.getStateMachine();
    }

    /** Commits and applies the record. A record that the catalog refuses fails the future with that status. */
    public CompletableFuture<LogResult> appendRecord(LogRecord.Builder record) {
        CompletableFuture<LogResult> result = CompletableFuture.completedFuture(LogResult.getDefaultInstance());
        for (LogRecord part : RecordParts.splitRecord(record.build())) {
            result = result.thenCompose(_ -> appendEntry(part.toBuilder()));
        }
        return result;
    }

    private CompletableFuture<LogResult> appendEntry(LogRecord.Builder record) {
        byte[] encoded = CatalogFormat.encodeRecord(record.setTimeMillis(clock.getWallMillis())
                .setCatalogMillis(clock.getCatalogMillis())
                .setFormatVersion(CatalogFormat.VERSION)
                .build());
        return member.submitRequest(
                        RaftClientRequest.writeRequestType(), Message.valueOf(UnsafeByteOperations.unsafeWrap(encoded)))
                .thenApply(ReplicatedCatalog::parseResult);
    }

    /** As {@link #appendRecord}. A publication lists only the replicas that their workers still hold. */
    public CompletableFuture<LogResult> applyChange(String user, Change change) {
        List<FileEntry> newFiles = change.hasCommitDictionaryMerge()
                ? List.of(change.getCommitDictionaryMerge().getMerged())
                : Stream.concat(
                                change.getPublish().getFilesList().stream(),
                                change.getPublish().getWitnessedSegmentsList().stream())
                        .toList();
        return replicaCheck.publishChecked(newFiles, findStagedBlocks(newFiles), this::isIndexed, files -> {
            Change.Builder checked = change.toBuilder();
            if (change.hasPublish()) {
                int fileCount = change.getPublish().getFilesCount();
                checked.getPublishBuilder()
                        .clearFiles()
                        .addAllFiles(files.subList(0, fileCount))
                        .clearWitnessedSegments()
                        .addAllWitnessedSegments(files.subList(fileCount, files.size()));
            } else if (change.hasCommitDictionaryMerge()) {
                checked.getCommitDictionaryMergeBuilder().setMerged(files.getFirst());
            }
            return appendRecord(
                    LogRecord.newBuilder().setUser(user).setChange(TableReferences.encodeChange(checked.build())));
        });
    }

    /** On the leader: the match index of each coordinator that, after {@code timeout}, lacks a record that is committed now. */
    public Map<String, Long> findLaggingCoordinators(Duration timeout) throws InterruptedException {
        long committedIndex = member.getRaftState().getKnownPosition().getLastEntryIndex();
        Stopwatch waitTime = Stopwatch.createStarted();
        while (true) {
            Map<String, Long> matchIndices = member.getRaftState().getMatchIndicesMap();
            Map<String, Long> laggingIndices = new HashMap<>();
            for (String id : member.listCoordinatorIds()) {
                long matchIndex = matchIndices.getOrDefault(id, -1L);
                if (!id.equals(member.getId()) && matchIndex < committedIndex) {
                    laggingIndices.put(id, matchIndex);
                }
            }
            if (laggingIndices.isEmpty() || waitTime.elapsed().compareTo(timeout) >= 0) {
                return laggingIndices;
            }
            Thread.sleep(REPLICATION_POLL_INTERVAL);
        }
    }

    /** Grows after each publication whose replicas could not all be confirmed. */
    public long getUnconfirmedPublicationCount() {
        return replicaCheck.getUnconfirmedCount();
    }

    /** Completes once each publication that may have asked a worker before this call has been applied, or has failed. */
    public CompletableFuture<?> waitForPendingPublications() {
        return replicaCheck.waitForPendingPublications();
    }

    /** Asks the blocks' workers, as a publication does. */
    public CompletableFuture<ReplicaAnswers> confirmReplicas(List<Block> blocks) {
        return replicaCheck.confirmReplicas(blocks);
    }

    /** Creates the catalog if an operator has asked for that. Completes with whether one exists. */
    public CompletableFuture<Boolean> formatIfRequested() {
        if (!getIncarnationId().isEmpty() || !member.isFormatRequested()) {
            return CompletableFuture.completedFuture(!getIncarnationId().isEmpty());
        }
        return appendRecord(LogRecord.newBuilder()
                        .setInitializeCatalogId(UUID.randomUUID().toString()))
                .thenApply(_ -> true);
    }

    /** Empty until the catalog is initialized. Needs no lock. */
    public String getIncarnationId() {
        return stateMachine.getHistory().getIncarnationId();
    }

    private Map<String, Block> findStagedBlocks(List<FileEntry> files) {
        Map<String, Block> blocksById = new HashMap<>();
        if (!files.isEmpty()) {
            FindFilesRequest request = FindFilesRequest.newBuilder()
                    .setStaged(true)
                    .addAllPaths(Lists.transform(files, FileEntry::getPath))
                    .build();
            readLocally(state -> state.findFiles(request))
                    .forEach(file -> file.getBlocksList().forEach(block -> blocksById.put(block.getBlobId(), block)));
        }
        return blocksById;
    }

    private boolean isIndexed(Block block) {
        return stateMachine.getCatalog().findBlock(block.getBlobId()).isPresent();
    }

    private static LogResult parseResult(Message reply) {
        try {
            LogResult result = LogResult.parseFrom(reply.getContent().asReadOnlyByteBuffer());
            if (result.getStatusCode() != Status.Code.OK.value()) {
                throw Status.fromCodeValue(result.getStatusCode())
                        .withDescription(result.getStatusDescription())
                        .asRuntimeException();
            }
            return result;
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Runs {@code query} under the catalog's lock, on a state that includes every change acknowledged so far. */
    public <T> CompletableFuture<T> read(Function<Catalog, T> query) {
        return member.waitForCurrentCatalog().thenApply(_ -> stateMachine.readLocally(query));
    }

    /** As {@link #read}, but the state may be stale. */
    public <T> T readLocally(Function<Catalog, T> query) {
        return stateMachine.readLocally(query);
    }

    @Override
    public Optional<SanitizedBlockListener.SanitizedBlock> findSanitizedBlock(String sanitizedId) {
        return stateMachine.getCatalog().findSanitizedBlock(sanitizedId);
    }

    /** Negative while this coordinator does not lead. */
    public long getLeadingTerm() {
        return stateMachine.getLeadingTerm();
    }

    /** Also on a follower, which takes over from a leader that fewer workers reach. */
    public void recordWorkerContact(String workerId) {
        member.getWorkerContacts().recordContact(workerId);
    }

    /** Makes every member delete the log records that precede the first {@code purgeCount} purges. */
    public CompletableFuture<LogResult> sealPurges(long purgeCount) {
        return appendRecord(LogRecord.newBuilder().setPadding(ByteString.copyFrom(new byte[RaftServers.SEGMENT_BYTES])))
                .thenCompose(_ -> appendRecord(LogRecord.newBuilder().setSealedPurgeCount(purgeCount)));
    }

    @Override
    public void addJobListener(JobCatalog.Listener listener) {
        stateMachine.addJobListener(listener);
    }

    @Override
    public void addSanitizedBlockListener(SanitizedBlockListener listener) {
        stateMachine.addBlockListener(listener);
    }

    @Override
    public CompletableFuture<ByteString> getSetting(String name) {
        return read(catalog -> catalog.getSetting(name));
    }

    @Override
    public ByteString getLocalSetting(String name) {
        return readLocally(catalog -> catalog.getSetting(name));
    }

    @Override
    public CompletableFuture<Void> putSetting(String name, ByteString value) {
        Change.Builder change = Change.newBuilder()
                .setRequestId(UUID.randomUUID().toString())
                .setIssuedMillis(clock.getCatalogMillis())
                .setPutSetting(ClusterSetting.newBuilder().setName(name).setValue(value));
        return appendRecord(LogRecord.newBuilder().setChange(change)).thenRun(() -> {});
    }

    @Override
    public CompletableFuture<JobReport> submitJob(JobSpec spec) {
        return appendRecord(LogRecord.newBuilder().setSubmitJob(spec)).thenApply(LogResult::getJobReport);
    }

    @Override
    public CompletableFuture<JobReport> endJob(
            JobReport report, List<FileEntry> outputFiles, Set<Long> acceptedAttemptNumbers) {
        EndJob.Builder request = EndJob.newBuilder().setReport(report);
        if (report.getState() == JobState.JOB_STATE_SUCCEEDED) {
            request.getAcceptedAttemptsBuilder().addAllNumbers(acceptedAttemptNumbers);
        }
        return replicaCheck
                .publishChecked(
                        outputFiles,
                        Map.of(),
                        this::isIndexed,
                        files -> appendRecord(
                                LogRecord.newBuilder().setEndJob(request.clone().addAllOutputFiles(files))))
                .thenApply(LogResult::getJobReport);
    }

    @Override
    public CompletableFuture<JobReport> updateJob(JobReport report) {
        return appendRecord(LogRecord.newBuilder().setUpdateJob(report)).thenApply(LogResult::getJobReport);
    }

    @Override
    public CompletableFuture<JobReport> getJob(long jobId) {
        return read(catalog -> catalog.getJob(jobId));
    }

    @Override
    public CompletableFuture<List<JobReport>> listJobs() {
        return read(Catalog::listJobs);
    }

    @Override
    public CompletableFuture<List<FileEntry>> getInputs(JobSpec spec) {
        return read(catalog -> catalog.getCurrentInputs(spec));
    }

    @Override
    public CompletableFuture<?> recordLinkBytes(JobLinkBytes bytes) {
        return appendRecord(LogRecord.newBuilder().setJobLinkBytes(bytes));
    }
}
