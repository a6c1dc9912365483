package dev.cordon.coordinator.raft;

import com.google.common.collect.Sets;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.catalog.CatalogRecovery;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.catalog.RaftPosition;
import dev.cordon.protocol.node.NodeConfig;
import dev.cordon.protocol.transport.Incarnation;
import io.grpc.Status;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/** Which history of the catalog this member has applied, and the forced recoveries that must still end it. Thread-safe. */
final class CatalogHistory {
    static final String NO_CATALOG_ERROR =
            "the coordinators have no catalog yet. If theirs was lost, restore the catalog"
                    + " from a backup; only for a new cluster, run 'cordon cluster status' in the directory that"
                    + " 'deploy' wrote, or create the file " + NodeConfig.FORMAT_FILE
                    + " in each coordinator's directory";

    private final Incarnation incarnation;
    private final Set<String> knownRecoveryIds = ConcurrentHashMap.newKeySet();
    private volatile Set<String> appliedRecoveryIds = Set.of();
    private volatile String restoreId = "";
    private volatile CatalogRecovery latestRecovery = CatalogRecovery.getDefaultInstance();

    CatalogHistory(Incarnation incarnation) {
        this.incarnation = incarnation;
        incarnation.setId("");
    }

    /** Needs the catalog's lock. */
    void readCatalog(Catalog catalog) {
        List<String> ids = catalog.getRecoverySettings().listIncarnationIds();
        latestRecovery = catalog.getRecoverySettings().getLatestRecovery();
        restoreId = catalog.getRecoverySettings().getRestoreId();
        incarnation.setId(catalog.getCatalogId().isEmpty() || ids.isEmpty() ? catalog.getCatalogId() : ids.getLast());
        appliedRecoveryIds = Set.copyOf(ids);
    }

    String getIncarnationId() {
        return incarnation.getId();
    }

    String getRestoreId() {
        return restoreId;
    }

    CatalogRecovery getLatestRecovery() {
        return latestRecovery;
    }

    boolean hasApplied(String incarnationId) {
        return appliedRecoveryIds.contains(incarnationId);
    }

    /**
     * Whether {@code log}, which ends at {@code end}, has gone past {@code recovery} without its entry. Raft cannot tell: both
     * histories can have entries with the same term and index, and the dropped one can have the higher term.
     */
    boolean hasDroppedChanges(CatalogRecovery recovery, RaftPosition end, RaftLog log) {
        if (recovery.getIncarnationId().isEmpty()
                || !recovery.getRestoreId().equals(restoreId)
                || (end.getLastEntryIndex() < recovery.getIndex() && end.getLastEntryTerm() <= recovery.getTerm())) {
            return false;
        }
        // The log is read first, since a snapshot removes only entries that have been applied.
        return !hasRecoveryEntry(log, recovery) && !hasApplied(recovery.getIncarnationId());
    }

    private static boolean hasRecoveryEntry(RaftLog log, CatalogRecovery recovery) {
        try {
            return log.get(recovery.getIndex()) instanceof LogEntryProto entry
                    && entry.hasStateMachineLogEntry()
                    && CatalogFormat.decodeRecord(
                                    entry.getStateMachineLogEntry().getLogData().newInput())
                            .getBeginIncarnationId()
                            .equals(recovery.getIncarnationId());
        } catch (IOException e) {
            throw new IllegalStateException("Cannot read the log entry at index " + recovery.getIndex(), e);
        }
    }

    void addRecoveryIds(Collection<String> ids) {
        knownRecoveryIds.addAll(ids);
    }

    /**
     * Adds the pending recoveries to each probe, and takes those of each answer. A candidate thus knows of its voters'
     * recoveries, and a member knows of one whose beginner's floor made it skip its own check for a lost majority.
     */
    PeerProber exchangeRecoveryIds(PeerProber prober) {
        return (memberId, request) -> {
            Optional<CoordinatorState> answer = prober.probeMember(
                    memberId,
                    request.toBuilder()
                            .addAllRecoveryIds(listPendingRecoveryIds())
                            .build());
            answer.ifPresent(state -> addRecoveryIds(state.getPendingRecoveryIdsList()));
            return answer;
        };
    }

    /** A leader starts to serve only once its catalog has recorded each of these as an incarnation. */
    List<String> listPendingRecoveryIds() {
        return List.copyOf(Sets.difference(knownRecoveryIds, appliedRecoveryIds));
    }

    /** A member that does not lead may have an outdated catalog, so its refusal is never final. */
    Status checkCaller(String callerId, boolean isLeading) {
        if (getIncarnationId().isEmpty()) {
            return Status.UNAVAILABLE.withDescription(NO_CATALOG_ERROR);
        }
        // A call that is admitted now could run in the next incarnation.
        if (!listPendingRecoveryIds().isEmpty()) {
            return Status.UNAVAILABLE.withDescription("The catalog is beginning a new incarnation");
        }
        if (!incarnation.differsFrom(callerId)) {
            return Status.OK;
        }
        return isLeading
                ? Status.FAILED_PRECONDITION.withDescription(
                        "The catalog was restored, recovered or replaced since this process first reached it")
                : Status.UNAVAILABLE.withDescription("This coordinator is not the leader");
    }
}
