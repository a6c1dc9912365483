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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.util.functional.FunctionRaisingIOE;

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
    /** The path of each lost change, and the paths that later renames have given it. */
    private final Map<PathChange, Set<String>> pathsByChange = new HashMap<>();
    /** The lost relabelings and holds of files that were not removed since the recovery. */
    private final Set<PathChange> changesOfExistingFiles = new HashSet<>();

    private final Set<PathChange> lostIngests = new HashSet<>();
    private final Map<PathChange, String> targetsByLostRename = new HashMap<>();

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
        for (PathChange change :
                changes.listHolds(path -> catalog.findStatus(path).isPresent())) {
            long fileCount = catalog.setHeld(change.path(), true);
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
                if (record.getKind() == AccessKind.ACCESS_KIND_DELETE
                        || record.getKind() == AccessKind.ACCESS_KIND_PURGE) {
                    changesOfExistingFiles.removeIf(lost -> hasPathWithin(lost, change.path()));
                }
            } else if (record.getCatalogMillis() > recoveredCatalogMillis) {
                lostPolicyHashes.put(change, record.getPolicyHash());
                pathsByChange.putIfAbsent(change, new LinkedHashSet<>(List.of(change.path())));
                if (record.getKind() == AccessKind.ACCESS_KIND_INGEST) {
                    lostIngests.add(change);
                } else if (record.getKind() == AccessKind.ACCESS_KIND_RENAME) {
                    targetsByLostRename.put(change, record.getPathsList().getLast());
                } else if (record.getKind() == AccessKind.ACCESS_KIND_RELABEL
                        || record.getKind() == AccessKind.ACCESS_KIND_HOLD) {
                    changesOfExistingFiles.add(change);
                }
            }
            if (record.getKind() == AccessKind.ACCESS_KIND_RENAME) {
                addRenamedPaths(change.path(), record.getPathsList().getLast());
            }
        }
    }

    private void addRenamedPaths(String source, String target) {
        for (Set<String> paths : pathsByChange.values()) {
            paths.addAll(paths.stream()
                    .filter(path -> isWithin(path, source))
                    .map(path -> target + path.substring(source.length()))
                    .toList());
        }
    }

    private boolean hasPathWithin(PathChange change, String root) {
        return pathsByChange.getOrDefault(change, Set.of()).stream().anyMatch(path -> isWithin(path, root));
    }

    private static boolean isWithin(String path, String root) {
        return root.equals("/") || path.equals(root) || path.startsWith(root + "/");
    }

    /** The paths to hold. A task's rename is in no log, so a file that is at none of its known paths may be anywhere. */
    Set<PathChange> listHolds(FunctionRaisingIOE<String, Boolean> pathExists) throws IOException {
        Set<PathChange> holds = new LinkedHashSet<>();
        for (PathChange change : listUnrepeatedChanges()) {
            // The file is still at the source of an unrepeated rename, which is held.
            boolean isFound = targetsByLostRename.entrySet().stream()
                    .anyMatch(rename -> holds.contains(rename.getKey()) && isWithin(change.path(), rename.getValue()));
            for (String path : pathsByChange.getOrDefault(change, Set.of())) {
                if (pathExists.apply(path)) {
                    isFound = true;
                    holds.add(new PathChange(change.action(), path));
                }
            }
            if (!isFound
                    && changesOfExistingFiles.contains(change)
                    && lostIngests.stream().noneMatch(ingest -> hasPathWithin(ingest, change.path()))) {
                holds.add(new PathChange(change.action() + " of the absent path " + change.path(), "/"));
            }
        }
        return holds;
    }

    List<PathChange> listUnrepeatedChanges() {
        return lostPolicyHashes.entrySet().stream()
                .filter(lost -> !lost.getValue().equals(repeatedPolicyHashes.get(lost.getKey())))
                .map(Map.Entry::getKey)
                .toList();
    }
}
