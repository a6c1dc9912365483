package dev.cordon.coordinator.raft;

import com.google.common.collect.Sets;
import dev.cordon.coordinator.catalog.Catalog;
import dev.cordon.protocol.catalog.CoordinatorState;
import dev.cordon.protocol.transport.Incarnation;
import io.grpc.Status;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which history of the catalog this member has applied, and the forced recoveries that must still end it. Thread-safe. */
final class CatalogHistory {
    private final Incarnation incarnation;
    private final Set<String> knownRecoveryIds = ConcurrentHashMap.newKeySet();
    private volatile Set<String> appliedRecoveryIds = Set.of();
    private volatile String restoreId = "";
    private volatile List<Long> recoveryIndices = List.of();

    CatalogHistory(Incarnation incarnation) {
        this.incarnation = incarnation;
        incarnation.setId("");
    }

    /** Needs the catalog's lock. */
    void readCatalog(Catalog catalog) {
        List<String> ids = catalog.getRecoverySettings().listIncarnationIds();
        recoveryIndices = catalog.getRecoverySettings().listRecoveryIndices();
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

    List<Long> getRecoveryIndices() {
        return recoveryIndices;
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
            return Status.UNAVAILABLE.withDescription("The catalog is not initialized yet");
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
