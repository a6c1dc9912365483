package dev.cordon.coordinator.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import dev.cordon.coordinator.JobCatalog;
import dev.cordon.coordinator.SanitizedBlockListener;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.LogResult;
import dev.cordon.protocol.cataloglog.SnapshotItem;
import dev.cordon.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Feeds committed records to the {@link Catalog}, stores its snapshots, and owns its lock. */
final class CatalogStateMachine extends BaseStateMachine {
    /** A snapshot is due when the log is four times the last one's size, within these bounds, and at least that size. */
    private static final long MINIMUM_LOG_BYTES = 4 << 20;

    private static final long MAXIMUM_LOG_BYTES = 64 << 20;

    /** Records wait this long for a snapshot. A slower one is completed by a later call. */
    private static final Duration SNAPSHOT_WAIT = Duration.ofMillis(200);

    private static final long NOT_LEADING = -1;

    private final SimpleStateMachineStorage storage = new SnapshotStorage();
    private final List<JobCatalog.Listener> jobListeners = new CopyOnWriteArrayList<>();
    private final List<SanitizedBlockListener> blockListeners = new CopyOnWriteArrayList<>();
    private final Set<CompletableFuture<Boolean>> leadershipWaiters = ConcurrentHashMap.newKeySet();
    private final Object lock = new Object();
    private final CatalogHistory history;
    private final LogDirectory logDirectory;
    private volatile Catalog catalog = new Catalog();
    private volatile @Nullable DivisionInfo division;
    private volatile @Nullable RaftStorageDirectory directory;
    private volatile long leadingTerm = NOT_LEADING;
    private volatile boolean snapshotDue;
    private volatile @Nullable Throwable logFailure;
    private volatile @Nullable PendingSnapshot pendingSnapshot;
    private long bytesSinceSnapshot;
    private long snapshotBytes;
    private long appliedRecoveryIndex = RaftLog.INVALID_LOG_INDEX;
    private volatile long snapshotPurgeCount;

    /** The latest applied entry that names the voters. Ratis's own copy has no checksum. */
    private volatile ByteString raftConfiguration = ByteString.EMPTY;

    private volatile @Nullable LogEntryProto notifiedConfiguration;

    CatalogStateMachine(CatalogHistory history, LogDirectory logDirectory) {
        this.history = history;
        this.logDirectory = logDirectory;
    }

    CatalogHistory getHistory() {
        return history;
    }

    void addJobListener(JobCatalog.Listener listener) {
        jobListeners.add(listener);
    }

    void addBlockListener(SanitizedBlockListener listener) {
        blockListeners.add(listener);
    }

    void setDivision(DivisionInfo info) {
        division = info;
    }

    <T> T readLocally(Function<Catalog, T> query) {
        synchronized (lock) {
            return query.apply(catalog);
        }
    }

    /** Only for the methods that {@link Catalog} declares thread-safe. */
    Catalog getCatalog() {
        return catalog;
    }

    /** Negative while this member does not lead. */
    long getLeadingTerm() {
        return leadingTerm;
    }

    /** Completes when this member leads, and fails after {@code timeoutMillis}. */
    CompletableFuture<?> waitForLeadership(long timeoutMillis) {
        CompletableFuture<Boolean> waiter = new CompletableFuture<>();
        leadershipWaiters.add(waiter);
        return waiter.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> leadershipWaiters.remove(waiter));
    }

    /** The latest applied entry that names the voters, or the default instance. Set before the applied index advances. */
    LogEntryProto getAppliedConfiguration() throws IOException {
        return LogEntryProto.parseFrom(raftConfiguration.asReadOnlyByteBuffer());
    }

    /** The purges that the latest snapshot follows. */
    long getSnapshotPurgeCount() {
        return snapshotPurgeCount;
    }

    /** Ratis deletes log segments only after it has taken a snapshot. */
    void requestSnapshot() {
        snapshotDue = true;
    }

    /** Reads the whole snapshot. True without one. */
    boolean isSnapshotIntact() {
        try {
            return !(storage.getLatestSnapshot() instanceof SingleFileSnapshotInfo snapshot)
                    || RaftStorageRepair.matchesChecksumFile(snapshot.getFile().getPath());
        } catch (IOException e) {
            return false;
        }
    }

    boolean isSnapshotDue() {
        return pendingSnapshot instanceof PendingSnapshot pending ? pending.waitForEnd(Duration.ZERO) : snapshotDue;
    }

    /** Ratis reports leadership on several threads and in no fixed order, so the state is compared instead. */
    void refreshLeadership() {
        synchronized (lock) {
            DivisionInfo info = division;
            long term = info == null ? NOT_LEADING : info.getCurrentTerm();
            boolean leading = info != null
                    && info.isAlive()
                    && info.isLeaderReady()
                    && info.getCurrentTerm() == term
                    && (leadingTerm == term || areRecoveriesInSnapshot());
            long newTerm = leading ? term : NOT_LEADING;
            if (newTerm != leadingTerm) {
                catalog.stopLeading();
                leadingTerm = newTerm;
                if (leading) {
                    catalog.startLeading(term, jobListeners, blockListeners);
                }
            }
        }
        if (leadingTerm != NOT_LEADING) {
            leadershipWaiters.forEach(waiter -> waiter.complete(true));
        }
    }

    /** After a restart a member knows only its snapshot, and must tell a coordinator of a dropped history to wait. */
    private boolean areRecoveriesInSnapshot() {
        SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
        return history.listPendingRecoveryIds().isEmpty()
                && appliedRecoveryIndex <= (snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex());
    }

    /** After one failed write, as on a full disk, Ratis keeps running but fails every later one. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto failedEntry) {
        if (logFailure == null) {
            logFailure = cause;
        }
    }

    void checkLog() {
        Throwable failure = logFailure;
        if (failure != null) {
            throw new IllegalStateException("The Raft log cannot be written: " + failure.getMessage(), failure);
        }
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage) throws IOException {
        super.initialize(server, groupId, raftStorage);
        directory = raftStorage.getStorageDir();
        storage.init(raftStorage);
        MoreFiles.deleteDirectoryContents(
                Files.createDirectories(getPendingDirectory()), RecursiveDeleteOption.ALLOW_INSECURE);
        reinitialize();
    }

    /** Ratis calls this when it has received a snapshot, which it never syncs, and is about to drop the log before it. */
    @Override
    public void pause() {
        try (Stream<Path> received =
                Files.walk(requireNonNull(directory).getTmpDir().toPath())) {
            for (Path path : received.toList()) {
                try (FileChannel channel = FileChannel.open(path)) {
                    channel.force(true);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot sync the received snapshot", e);
        }
        getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
        getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
    }

    @Override
    public void reinitialize() throws IOException {
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    private void loadSnapshot() throws IOException {
        discardPendingSnapshot();
        SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
        if (snapshot == null) {
            return;
        }
        DurableFiles.syncDirectory(requireNonNull(directory).getRoot().toPath());
        Catalog restored = CatalogFormat.readSnapshot(snapshot.getFile().getPath());
        raftConfiguration =
                CatalogFormat.readSnapshotHeader(snapshot.getFile().getPath()).getRaftConfiguration();
        synchronized (lock) {
            catalog.stopLeading();
            leadingTerm = NOT_LEADING;
            catalog = restored;
            history.readCatalog(restored);
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
        snapshotBytes = Files.size(snapshot.getFile().getPath());
        snapshotPurgeCount = restored.getSealedPurgeCount();
        // A crash can leave an older snapshot, which may hold purged entries.
        storage.cleanupOldSnapshots(new SnapshotRetentionPolicy() {
            @Override
            public int getNumSnapshotsRetained() {
                return 1;
            }
        });
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    /** Throws instead of failing the future: Ratis would skip the record, and this member's state would diverge. */
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        LogRecord record;
        try {
            record = CatalogFormat.decodeRecord(
                    entry.getStateMachineLogEntry().getLogData().newInput());
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode the log record at index " + entry.getIndex(), e);
        }
        // A leader counts its own log towards the commit.
        logDirectory.syncSegmentNames();
        refreshLeadership();
        LogResult result;
        synchronized (lock) {
            result = catalog.applyRecord(record);
            if (record.hasBeginIncarnationId() && !history.hasApplied(record.getBeginIncarnationId())) {
                catalog.getRecoverySettings()
                        .recordRecovery(
                                record.getBeginIncarnationId(),
                                entry.getTerm(),
                                entry.getIndex(),
                                record.getTimeMillis());
                appliedRecoveryIndex = entry.getIndex();
                snapshotDue = true;
            }
            if (record.hasInitializeCatalogId() || record.hasBeginIncarnationId()) {
                history.readCatalog(catalog);
            }
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        }
        bytesSinceSnapshot += entry.getSerializedSize();
        if (bytesSinceSnapshot
                        > Math.max(snapshotBytes, Math.clamp(4 * snapshotBytes, MINIMUM_LOG_BYTES, MAXIMUM_LOG_BYTES))
                || record.hasSealedPurgeCount()) {
            snapshotDue = true;
        }
        return CompletableFuture.completedFuture(
                Message.valueOf(UnsafeByteOperations.unsafeWrap(result.toByteArray())));
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        notifiedConfiguration = LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(configuration)
                .build();
    }

    /** Follows only an applied entry. With a snapshot, Ratis also notifies of a configuration that may not be committed. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        if (notifiedConfiguration instanceof LogEntryProto entry
                && entry.getTerm() == term
                && entry.getIndex() == index) {
            raftConfiguration = ByteString.copyFrom(entry.toByteArray());
        }
        super.notifyTermIndexUpdated(term, index);
    }

    /** Ratis calls this once it has applied what it knows to be committed. The caller then reads the catalog itself. */
    @Override
    public CompletableFuture<Message> query(Message request) {
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** Runs on the thread that applies records. Starts a snapshot, or completes the one that has been written. */
    @Override
    public long takeSnapshot() throws IOException {
        TermIndex position = getLastAppliedTermIndex();
        if (position == null || position.getIndex() < 0) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        PendingSnapshot pending = pendingSnapshot;
        if (pending == null) {
            snapshotDue = false;
            bytesSinceSnapshot = 0;
            pending = readLocally(state -> new PendingSnapshot(
                    getPendingDirectory().resolve("snapshot"),
                    position,
                    state.getSealedPurgeCount(),
                    addConfiguration(state.createSnapshot(), raftConfiguration)));
            pendingSnapshot = pending;
        }
        return pending.waitForEnd(SNAPSHOT_WAIT) ? completeSnapshot(pending) : RaftLog.INVALID_LOG_INDEX;
    }

    private static List<SnapshotItem> addConfiguration(List<SnapshotItem> items, ByteString configuration) {
        return Lists.transform(
                items,
                item -> item.hasHeader()
                        ? item.toBuilder()
                                .setHeader(item.getHeader().toBuilder().setRaftConfiguration(configuration))
                                .build()
                        : item);
    }

    private long completeSnapshot(PendingSnapshot pending) throws IOException {
        TermIndex position = pending.getPosition();
        try {
            Path file = storage.getSnapshotFile(position.getTerm(), position.getIndex())
                    .toPath();
            storage.updateLatestSnapshot(new SingleFileSnapshotInfo(pending.moveTo(file), position));
            snapshotBytes = Files.size(file);
            snapshotPurgeCount = pending.getPurgeCount();
            return position.getIndex();
        } catch (IOException e) {
            snapshotDue = true;
            throw e;
        } finally {
            discardPendingSnapshot();
        }
    }

    private Path getPendingDirectory() {
        return requireNonNull(directory).getRoot().toPath().resolve("pending");
    }

    private void discardPendingSnapshot() throws IOException {
        if (pendingSnapshot instanceof PendingSnapshot pending) {
            pendingSnapshot = null;
            pending.discard();
        }
    }

    @Override
    public void close() throws IOException {
        discardPendingSnapshot();
        super.close();
    }
}
