package dev.cordon.coordinator.storage;

import dev.cordon.coordinator.CoordinatorContext;
import dev.cordon.coordinator.audit.AccessLog;
import dev.cordon.coordinator.audit.ChangeAuditor;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.RecoverySettings;
import dev.cordon.coordinator.raft.ReplicatedCatalog;
import dev.cordon.protocol.cataloglog.LogRecord;
import dev.cordon.protocol.cataloglog.SnapshotHeader;
import dev.cordon.protocol.node.Member;
import dev.cordon.protocol.node.Role;
import dev.cordon.protocol.transport.Delegations;
import dev.cordon.protocol.transport.NodeProcess;
import io.grpc.Status;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the leader's soft state, and appends the records that no client asks for. */
public final class StorageManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageManager.class);
    private static final long POLL_PERIOD_MILLIS = 100;
    private static final long HORIZON_PERIOD_MILLIS = 60_000;
    private static final long DICTIONARY_CHECK_PERIOD_MILLIS = 250;
    private static final Duration REPLICATION_TIMEOUT = Duration.ofMillis(500);

    private final ReplicatedCatalog catalog;
    private final List<String> workerIds;
    private final InstantSource clock;
    private final ChangeAuditor auditor;
    private @Nullable LeaderState leaderState;
    private long nextHorizonMillis;
    private long recordedTerm = -1;
    /** The match indices of the lagging coordinators, when their catalog was last recorded in {@code recordedTerm}. */
    private Map<String, Long> recordedIndices = Map.of();

    private StorageManager(
            ReplicatedCatalog catalog, List<String> workerIds, InstantSource clock, ChangeAuditor auditor) {
        this.auditor = auditor;
        this.catalog = catalog;
        this.workerIds = workerIds;
        this.clock = clock;
    }

    /** @param clock the catalog clock */
    public static void register(
            CoordinatorContext context, ReplicatedCatalog catalog, AccessLog accessLog, InstantSource clock) {
        List<String> workerIds = context.getConfig().getMembers(Role.TRUSTED_WORKER).stream()
                .map(Member::id)
                .toList();
        StorageManager manager = new StorageManager(catalog, workerIds, clock, new ChangeAuditor(catalog, accessLog));
        context.addService(CatalogEndpoint.createService(
                catalog,
                manager,
                accessLog,
                new Delegations(context.getTransport().getCredentials())));
        context.addService(ReplicaEndpoint.createService(catalog, manager));
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(
                3, Thread.ofPlatform().daemon().name("storage-manager").factory());
        executor.scheduleWithFixedDelay(
                NodeProcess.reportFailures(manager::appendDueRecords), 0, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(
                NodeProcess.reportFailures(manager::auditChanges), 0, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        DictionaryCheck dictionary = new DictionaryCheck(catalog, context.getTransport(), workerIds, manager);
        executor.scheduleWithFixedDelay(
                NodeProcess.reportFailures(dictionary::runIfDue),
                0,
                DICTIONARY_CHECK_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
        context.addStopAction(executor::shutdownNow);
    }

    /** Throws UNAVAILABLE while this coordinator does not lead. */
    synchronized LeaderState getLeaderState() {
        long term = catalog.getLeadingTerm();
        if (term < 0) {
            throw Status.UNAVAILABLE
                    .withDescription("This coordinator is not the leader")
                    .asRuntimeException();
        }
        if (leaderState == null || leaderState.getTerm() != term) {
            leaderState = new LeaderState(term, workerIds, clock);
        }
        return leaderState;
    }

    long getCatalogMillis() {
        return clock.millis();
    }

    private void recordLaggingCatalog() throws ExecutionException, InterruptedException {
        long term = catalog.getLeadingTerm();
        Map<String, Long> laggingIndices = catalog.findLaggingCoordinators(REPLICATION_TIMEOUT);
        boolean isLagging = !laggingIndices.isEmpty();
        boolean isCovered = term == recordedTerm && recordedIndices.entrySet().containsAll(laggingIndices.entrySet());
        boolean isRecorded =
                !catalog.getLocalSetting(RecoverySettings.LAGGING_CATALOG).isEmpty();
        long lastVersion = isLagging ? catalog.readLocally(Catalog::getLastVersion) : 0;
        if ((lastVersion != 0) != isRecorded || (isRecorded && !isCovered)) {
            catalog.putSetting(
                            RecoverySettings.LAGGING_CATALOG,
                            SnapshotHeader.newBuilder()
                                    .setLastVersion(lastVersion)
                                    .build()
                                    .toByteString())
                    .get();
            recordedTerm = term;
            recordedIndices = laggingIndices;
        }
    }

    ChangeAuditor getAuditor() {
        return auditor;
    }

    void auditChanges() {
        try {
            if (catalog.getLeadingTerm() >= 0) {
                auditor.auditPendingRequests();
            }
        } catch (ExecutionException | RuntimeException e) {
            LOGGER.info("Some changes are not audited yet: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void appendDueRecords() {
        if (catalog.getLeadingTerm() < 0) {
            return;
        }
        try {
            // The workers' silence counts from the start of the term.
            getLeaderState();
            if (!catalog.formatIfRequested().get()) {
                return;
            }
            long purgeCount = catalog.readLocally(Catalog::getPurgeCount);
            if (purgeCount > catalog.readLocally(Catalog::getSealedPurgeCount)) {
                // An unaudited change may name purged files, and the seal causes a snapshot.
                auditor.auditPendingRequests();
                catalog.sealPurges(purgeCount).get();
            }
            if (clock.millis() >= nextHorizonMillis) {
                long nowMillis = clock.millis();
                recordLaggingCatalog();
                long horizonMillis = catalog.readLocally(state -> state.computeHorizonMillis(nowMillis));
                catalog.appendRecord(LogRecord.newBuilder().setAdvanceHorizonMillis(horizonMillis))
                        .get();
                nextHorizonMillis = nowMillis + HORIZON_PERIOD_MILLIS;
            }
        } catch (ExecutionException | RuntimeException e) {
            LOGGER.info("A maintenance record was not committed: {}", e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
