package dev.cordon.coordinator.audit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessAuditServiceGrpc;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.PruneRequest;
import dev.cordon.protocol.audit.PruneResponse;
import dev.cordon.protocol.catalog.Change;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.catalog.ChangeResult;
import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.ColumnClass;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.TableColumn;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.records.AuditReplicator;
import dev.cordon.protocol.records.RecordLog;
import dev.cordon.protocol.transport.GuardedService;
import dev.cordon.protocol.transport.Identity;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * What users did through this coordinator, in {@code audit/}. Each {@code record} method returns once its records are
 * synced here and on another coordinator, and otherwise throws UNAVAILABLE, so that the user gets no answer.
 * Of the calls by nodes, only a task's rename of ingested files is recorded.
 */
public final class AccessLog extends RecordLog<AccessRecord> {
    /** A driver opens the same input many times, and each record costs an fsync. */
    private static final Duration READ_REPEAT_INTERVAL = Duration.ofMinutes(1);

    private final Cache<AccessRecord, Boolean> recentReads =
            CacheBuilder.newBuilder().expireAfterWrite(READ_REPEAT_INTERVAL).build();

    private final AuditReplicator replicator;
    private final WorkerCopies workerCopies;
    private final UnaryOperator<AccessRecord> addIncarnationId;

    /** @param addIncarnationId see {@link WorkerCopies#addIncarnationId} */
    public AccessLog(
            Path nodeDirectory,
            AuditReplicator replicator,
            WorkerCopies workerCopies,
            UnaryOperator<AccessRecord> addIncarnationId)
            throws IOException {
        super(nodeDirectory.resolve("audit"), AccessRecord.parser(), AccessRecord::getTimeMillis);
        this.replicator = replicator;
        this.workerCopies = workerCopies;
        this.addIncarnationId = addIncarnationId;
    }

    public GuardedService createService() {
        return GuardedService.allow(
                        new AccessAuditServiceGrpc.AccessAuditServiceImplBase() {
                            @Override
                            public void readAccessAudit(AccessAuditQuery query, StreamObserver<AccessRecord> response) {
                                Status endStatus = Identity.getCaller().role().isUser() ? restoreRecords() : Status.OK;
                                sendRecords(record -> matches(query, record), endStatus, response);
                            }

                            @Override
                            public void pruneAccessAudit(PruneRequest request, StreamObserver<PruneResponse> response) {
                                writeRecords(List.of(
                                        createRecord(Identity.getCaller(), AccessKind.ACCESS_KIND_PRUNE, List.of("/"))
                                                .setPrunedUntilMillis(request.getUntilMillis())
                                                .build()));
                                pruneRecords(request, AccessRecord::getTimeMillis, response);
                            }
                        },
                        Role.AUDITOR)
                .withMethodRoles(
                        AccessAuditServiceGrpc.getReadAccessAuditMethod(),
                        Role.ADMINISTRATOR,
                        Role.AUDITOR,
                        Role.COORDINATOR);
    }

    private Status restoreRecords() {
        Set<String> unreadIds = workerCopies.restoreRecords(this);
        return unreadIds.isEmpty()
                ? Status.OK
                : Status.UNAVAILABLE.withDescription("the records of lost changes may be only on "
                        + String.join(", ", unreadIds) + ", which cannot be read");
    }

    /** Records a read of each file whose blocks {@code statuses} discloses. */
    public void recordReads(Identity caller, List<PathStatus> statuses) {
        if (!caller.role().isUser()) {
            return;
        }
        List<AccessRecord> reads = statuses.stream()
                .map(PathStatus::getEntry)
                .filter(file -> file.getBlocksCount() > 0)
                .map(file -> createRecord(caller, AccessKind.ACCESS_KIND_READ, List.of(file.getPath()))
                        .setFileVersion(file.getVersion())
                        .build())
                .filter(read -> recentReads.getIfPresent(read) == null)
                .toList();
        writeRecords(reads);
        reads.forEach(read -> recentReads.put(read, true));
    }

    /** A large input is named by its directories, as in the report. */
    public void recordJob(Identity caller, JobReport report) {
        writeRecords(List.of(createRecord(caller, AccessKind.ACCESS_KIND_JOB, report.getInputPathsList())
                .setJobId(report.getId())
                .build()));
    }

    /** Records that a job is to replace what its output directory holds. */
    public void recordReplacement(Identity caller, JobReport report) {
        writeRecords(List.of(createRecord(caller, AccessKind.ACCESS_KIND_DELETE, List.of(report.getOutputPath()))
                .setJobId(report.getId())
                .build()));
    }

    public void recordExport(Identity caller, String path, String targetUri) {
        writeRecords(List.of(createRecord(caller, AccessKind.ACCESS_KIND_EXPORT, List.of(path))
                .setTargetUri(targetUri.replaceFirst("^([^/]*//[^/:@]*):[^/]*@", "$1@"))
                .build()));
    }

    public void recordBackup(Identity caller) {
        recordAction(caller, AccessKind.ACCESS_KIND_BACKUP, "/");
    }

    public void recordChange(Identity caller, Change change, ChangeResult result) {
        if (!caller.role().isUser() && change.hasRename()) {
            recordTaskRename(caller, change);
        }
        if (!caller.role().isUser() || change.getPublish().getStages()) {
            return;
        }
        switch (change.getChangeCase()) {
            case PUBLISH -> recordPublication(caller, change.getPublish(), result);
            case DELETE ->
                recordAction(
                        caller,
                        AccessKind.ACCESS_KIND_DELETE,
                        change.getDelete().getPath());
            case PURGE ->
                recordAction(
                        caller, AccessKind.ACCESS_KIND_PURGE, change.getPurge().getPath());
            case RENAME ->
                recordAction(
                        caller,
                        AccessKind.ACCESS_KIND_RENAME,
                        change.getRename().getSource(),
                        change.getRename().getTarget());
            case SET_HELD ->
                recordAction(
                        caller,
                        change.getSetHeld().getHeld() ? AccessKind.ACCESS_KIND_HOLD : AccessKind.ACCESS_KIND_RELEASE,
                        change.getSetHeld().getPath());
            case CHANGE_DICTIONARY -> {
                ChangeDictionary words = change.getChangeDictionary();
                words.getAllowedWordsList().forEach(word -> recordAction(caller, AccessKind.ACCESS_KIND_ALLOW, word));
                words.getRevokedWordsList().forEach(word -> recordAction(caller, AccessKind.ACCESS_KIND_REVOKE, word));
                words.getApprovedCodeList()
                        .forEach(code -> recordAction(
                                caller, AccessKind.ACCESS_KIND_APPROVE, code.getHash() + " " + code.getFileName()));
                words.getRevokedCodeHashesList()
                        .forEach(hash -> recordAction(caller, AccessKind.ACCESS_KIND_UNAPPROVE, hash));
            }
            case MAKE_DIRECTORY,
                    SET_MODIFIED_TIME,
                    SET_ATTRIBUTES,
                    PUT_SETTING,
                    START_RUN,
                    UPDATE_RUN,
                    CHANGE_NOT_SET -> {}
        }
    }

    /** After a recovery, the rename tells the operator which files the later lost changes had reached. */
    private void recordTaskRename(Identity caller, Change change) {
        AccessRecord record = createRecord(
                        caller,
                        AccessKind.ACCESS_KIND_RENAME,
                        List.of(
                                change.getRename().getSource(),
                                change.getRename().getTarget()))
                .setJobId(change.getJobId())
                .build();
        if (!addIncarnationId.apply(record).getIncarnationId().isEmpty()) {
            writeRecords(List.of(record));
        }
    }

    private void recordPublication(Identity caller, Publish publish, ChangeResult result) {
        Set<String> skippedPaths = Set.copyOf(result.getSkippedPathsList());
        AccessKind tableKind = publish.getExistingFileRule() == ExistingFileRule.EXISTING_FILE_RULE_REPLACE_VERSION
                ? AccessKind.ACCESS_KIND_RELABEL
                : AccessKind.ACCESS_KIND_INGEST;
        List<AccessRecord> records = new ArrayList<>();
        if (!publish.getReplacedDirectory().isEmpty()) {
            records.add(createRecord(caller, AccessKind.ACCESS_KIND_DELETE, List.of(publish.getReplacedDirectory()))
                    .build());
        }
        for (FileEntry file : publish.getFilesList()) {
            if (!skippedPaths.contains(file.getPath())) {
                records.add(createRecord(
                                caller,
                                file.hasTable() ? tableKind : AccessKind.ACCESS_KIND_WRITE,
                                List.of(file.getPath()))
                        .setPolicyHash(file.getTable().getPolicyHash())
                        .addAllSanitizedIds(file.getBlocksList().stream()
                                .map(Block::getSanitizedId)
                                .filter(sanitizedId -> !sanitizedId.isEmpty())
                                .toList())
                        .addAllColumns(file.getTable().getColumnsList().stream()
                                .filter(column -> column.getColumnClass() != ColumnClass.COLUMN_CLASS_SENSITIVE)
                                .map(TableColumn::getName)
                                .toList())
                        .build());
            }
        }
        result.getHeldPathsList()
                .forEach(path -> records.add(createRecord(caller, AccessKind.ACCESS_KIND_HOLD, List.of(path))
                        .build()));
        result.getReleasedPathsList()
                .forEach(path -> records.add(createRecord(caller, AccessKind.ACCESS_KIND_RELEASE, List.of(path))
                        .build()));
        writeRecords(records);
    }

    private void recordAction(Identity caller, AccessKind kind, String... paths) {
        writeRecords(List.of(createRecord(caller, kind, List.of(paths)).build()));
    }

    private static AccessRecord.Builder createRecord(Identity caller, AccessKind kind, List<String> paths) {
        return AccessRecord.newBuilder().setUser(caller.id()).setKind(kind).addAllPaths(paths);
    }

    private void writeRecords(List<AccessRecord> records) {
        if (records.isEmpty()) {
            return;
        }
        List<AccessRecord> completeRecords = new ArrayList<>();
        try {
            for (AccessRecord record : records.stream().map(addIncarnationId).toList()) {
                appendRecord(timeMillis -> {
                    AccessRecord complete = record.toBuilder()
                            .setTimeMillis(timeMillis)
                            .setRecordId(replicator.createRecordId())
                            .build();
                    replicator.addCopy(copies -> copies.addAccessRecords(complete));
                    completeRecords.add(complete);
                    return complete;
                });
            }
            sync();
            replicator.syncCopies();
            workerCopies.storeRecords(completeRecords);
        } catch (IOException e) {
            throw Status.UNAVAILABLE
                    .withDescription("The coordinator cannot write its audit log: " + e.getMessage())
                    .asRuntimeException();
        }
    }

    private static boolean matches(AccessAuditQuery query, AccessRecord record) {
        return (query.getKindsCount() == 0 || query.getKindsList().contains(record.getKind()))
                && record.getTimeMillis() >= query.getSinceMillis()
                && (query.getUntilMillis() == 0 || record.getTimeMillis() < query.getUntilMillis())
                && (query.getPath().isEmpty()
                        || record.getPathsList().stream()
                                .anyMatch(path ->
                                        isAtOrBelow(path, query.getPath()) || isAtOrBelow(query.getPath(), path)))
                && (query.getUser().isEmpty() || query.getUser().equals(record.getUser()))
                && (query.getJobId() == 0 || query.getJobId() == record.getJobId());
    }

    private static boolean isAtOrBelow(String path, String directory) {
        return (path + "/").startsWith(directory.endsWith("/") ? directory : directory + "/");
    }
}
