package dev.cordon.cli;

import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.cordon.cli.LostChanges.PathChange;
import dev.cordon.coordinator.catalog.RecoverySettings;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.catalog.ChangeDictionary;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.pool.GetPoolStatusRequest;
import dev.cordon.protocol.pool.PoolMode;
import dev.cordon.protocol.pool.PoolServiceGrpc;
import dev.cordon.protocol.transport.Transport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.DictionaryPaths;
import dev.cordon.storage.SupersededPolicies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The step of {@code link open} that protects the data of each lost change that was not repeated. */
final class RecoveryCheck {
    private RecoveryCheck() {}

    /** Does nothing unless a recovery has closed the link. Returns the incarnations whose lost changes it has checked. */
    static Set<String> protectAffectedData(Transport transport) throws IOException {
        PoolMode mode = transport
                .getCoordinator()
                .call(channel -> PoolServiceGrpc.newBlockingStub(channel)
                        .getPoolStatus(GetPoolStatusRequest.getDefaultInstance()))
                .getMode();
        if (!mode.getIsClosedByRecovery()) {
            return Set.of();
        }
        RecoveryHistory history = readHistory(transport, mode);
        LostChanges changes = history.findLostChanges();
        CatalogClient catalog = new CatalogClient(transport.getCoordinator());
        holdFiles(catalog, changes);
        for (String word : changes.listUnrepeatedRevocations()) {
            if (catalog.findStatus(DictionaryPaths.ALLOWED + "/" + word).isPresent()) {
                catalog.changeDictionary(ChangeDictionary.newBuilder().addRevokedWords(word));
                System.out.printf("Revoked the allowed word '%s': a lost revocation was not repeated.%n", word);
            }
        }
        if (history.hasPrunedLostRecords()) {
            System.out.printf(
                    "Held %d file(s) at /: 'audit prune' covered records of lost changes. Repeat those in its export"
                            + " before 'cordon release'.%n",
                    catalog.setHeld("/", true));
        }
        return history.getEarlierIncarnationIds();
    }

    private static RecoveryHistory readHistory(Transport transport, PoolMode mode) throws IOException {
        RecoveryHistory history = new RecoveryHistory(transport.getIncarnation().getId(), mode);
        AuditReader reader = new AuditReader(transport);
        reader.readAccessLog(AccessAuditQuery.newBuilder()
                        .addAllKinds(LostChanges.ACTIONS_BY_KIND.keySet())
                        .addKinds(AccessKind.ACCESS_KIND_REVOKE)
                        .addKinds(AccessKind.ACCESS_KIND_PRUNE)
                        .build())
                .forEachRemaining(history::addRecord);
        try {
            reader.checkComplete();
        } catch (IOException e) {
            // The hosts whose loss caused the recovery may never return.
            System.err.println(
                    "cordon: warning: only the readable records of lost changes were checked. " + e.getMessage());
            return history;
        }
        new CatalogClient(transport.getCoordinator())
                .putSetting(
                        RecoverySettings.RESTORED_AUDIT,
                        ByteString.copyFromUtf8(transport.getIncarnation().getId()));
        return history;
    }

    private static void holdFiles(CatalogClient catalog, LostChanges changes) throws IOException {
        Set<PathChange> holds =
                changes.listHolds(path -> catalog.findStatus(path).isPresent());
        List<FileEntry> outdatedFiles = listFilesWithSupersededPolicy(catalog, changes);
        outdatedFiles.forEach(file -> holds.add(new PathChange("replacement of their policy", file.getPath())));
        SupersededPolicies.addFiles(catalog, outdatedFiles);
        Set<PathChange> reportedChanges = new HashSet<>();
        for (PathChange hold : holds) {
            long fileCount = catalog.setHeld(hold.path(), true);
            if (fileCount > 0) {
                reportedChanges.add(hold);
                System.out.printf(
                        "Held %d file(s) at %s: a lost %s was not repeated. Check their policy before 'cordon release'.%n",
                        fileCount, hold.path(), hold.action());
            }
        }
        for (PathChange change : changes.listUnrepeatedChanges()) {
            if (!reportedChanges.contains(change)) {
                System.out.printf("A lost %s of %s was not repeated.%n", change.action(), change.path());
            }
        }
    }

    /** The files whose policy an unrepeated change had replaced, and those that may have inherited it since the recovery. */
    private static List<FileEntry> listFilesWithSupersededPolicy(CatalogClient catalog, LostChanges changes)
            throws IOException {
        ListMultimap<String, String> lostHashesByPath = changes.listLostPolicyHashes();
        List<FileEntry> files = new ArrayList<>(
                catalog.findFiles(List.copyOf(lostHashesByPath.keySet()), false).values());
        files.removeIf(file -> !file.hasTable()
                || lostHashesByPath.containsEntry(
                        file.getPath(), file.getTable().getPolicyHash()));
        Set<String> hashes =
                files.stream().map(file -> file.getTable().getPolicyHash()).collect(Collectors.toSet());
        files.addAll(catalog.findFiles(changes.listLabeledPaths(hashes), false).values());
        return files;
    }
}
