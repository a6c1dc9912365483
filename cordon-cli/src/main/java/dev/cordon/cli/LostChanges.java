package dev.cordon.cli;

import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.pool.GetPoolStatusRequest;
import dev.cordon.protocol.pool.PoolMode;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The changes of ingested files that a recovery has lost. Each may have protected data, unless it is repeated. */
final class LostChanges {
    private static final Map<AccessKind, String> ACTIONS_BY_KIND = Map.of(
            AccessKind.ACCESS_KIND_INGEST, "ingest or relabeling",
            AccessKind.ACCESS_KIND_RELABEL, "ingest or relabeling",
            AccessKind.ACCESS_KIND_HOLD, "hold",
            AccessKind.ACCESS_KIND_PURGE, "purge",
            AccessKind.ACCESS_KIND_RENAME, "rename",
            AccessKind.ACCESS_KIND_DELETE, "deletion");

    record PathChange(String action, String path) {}

    private final String incarnationId;
    private final long recoveredCatalogMillis;
    private final Map<PathChange, String> lostPolicyHashes = new LinkedHashMap<>();
    private final Map<PathChange, String> repeatedPolicyHashes = new HashMap<>();

    LostChanges(String incarnationId, long recoveredCatalogMillis) {
        this.incarnationId = incarnationId;
        this.recoveredCatalogMillis = recoveredCatalogMillis;
    }

    /** If a recovery has closed the link, holds the files of each lost change that was not repeated. */
    static void holdAffectedFiles(Transport transport) throws IOException {
        PoolMode mode = transport
                .getCoordinator()
                .call(channel -> PoolServiceGrpc.newBlockingStub(channel)
                        .getPoolStatus(GetPoolStatusRequest.getDefaultInstance()))
                .getMode();
        if (!mode.getIsClosedByRecovery()) {
            return;
        }
        LostChanges changes = new LostChanges(transport.getIncarnation().getId(), mode.getRecoveredCatalogMillis());
        AuditReader reader = new AuditReader(transport);
        reader.readAccessLog(AccessAuditQuery.newBuilder()
                        .addAllKinds(ACTIONS_BY_KIND.keySet())
                        .build())
                .forEachRemaining(changes::addRecord);
        try {
            reader.checkComplete();
        } catch (IOException e) {
            // The hosts whose loss caused the recovery may never return.
            System.err.println(
                    "cordon: warning: only the readable records of lost changes were checked. " + e.getMessage());
        }
        CatalogClient catalog = new CatalogClient(transport.getCoordinator());
        for (PathChange change : changes.listUnrepeatedChanges()) {
            long fileCount = catalog.findStatus(change.path()).isEmpty() ? 0 : catalog.setHeld(change.path(), true);
            if (fileCount > 0) {
                System.out.printf(
                        "Held %d file(s) at %s: a lost %s was not repeated. Check their policy before 'cordon release'.%n",
                        fileCount, change.path(), change.action());
            }
        }
    }

    /** Takes the records oldest first. */
    void addRecord(AccessRecord record) {
        if (ACTIONS_BY_KIND.get(record.getKind()) instanceof String action) {
            PathChange change = new PathChange(action, record.getPaths(0));
            if (record.getIncarnationId().equals(incarnationId)) {
                repeatedPolicyHashes.put(change, record.getPolicyHash());
            } else if (record.getCatalogMillis() > recoveredCatalogMillis) {
                lostPolicyHashes.put(change, record.getPolicyHash());
            }
        }
    }

    List<PathChange> listUnrepeatedChanges() {
        return lostPolicyHashes.entrySet().stream()
                .filter(lost -> !lost.getValue().equals(repeatedPolicyHashes.get(lost.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }
}
