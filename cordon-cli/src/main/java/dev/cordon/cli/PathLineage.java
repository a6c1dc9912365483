package dev.cordon.cli;

import com.google.common.collect.Maps;
import dev.cordon.protocol.audit.AccessAuditQuery;
import dev.cordon.protocol.audit.AccessKind;
import dev.cordon.protocol.audit.AccessRecord;
import dev.cordon.protocol.audit.LinkAuditRecord;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Selects the link records of the data that is or was at a path. A record names only the path under which its block was
 * sent. The file may have been renamed since, and a block that several files share is sent once.
 */
final class PathLineage {
    private final String selectedPath;
    private final Set<String> selectedIds = new HashSet<>();
    /** The blocks of every version that has had each path. */
    private final NavigableMap<String, Set<String>> idsByPath = new TreeMap<>();

    PathLineage(String selectedPath) {
        this.selectedPath = selectedPath;
    }

    /** The catalog knows the files whose access records were pruned, and the access log knows deleted files. */
    static PathLineage read(String path, AuditReader reader) {
        PathLineage lineage = new PathLineage(path);
        lineage.selectedIds.addAll(reader.listSanitizedIds(path));
        reader.readAccessLog(AccessAuditQuery.newBuilder()
                        .addKinds(AccessKind.ACCESS_KIND_INGEST)
                        .addKinds(AccessKind.ACCESS_KIND_RELABEL)
                        .addKinds(AccessKind.ACCESS_KIND_RENAME)
                        .build())
                .forEachRemaining(lineage::replayRecord);
        return lineage;
    }

    boolean includes(LinkAuditRecord record) {
        return record.hasOrigin()
                && (isWithin(record.getOrigin().getPath(), selectedPath)
                        || selectedIds.contains(record.getOrigin().getWithdrawnId())
                        || record.getSanitizedIdsList().stream().anyMatch(selectedIds::contains));
    }

    /** Takes the records of ingests, relabelings and renames, oldest first. */
    void replayRecord(AccessRecord record) {
        String source = record.getPaths(0);
        if (record.getKind() != AccessKind.ACCESS_KIND_RENAME) {
            addBlocks(source, record.getSanitizedIdsList());
            return;
        }
        // '0' is the character after '/'.
        Map<String, Set<String>> moved =
                Map.copyOf(Maps.filterKeys(idsByPath.subMap(source, source + '0'), path -> isWithin(path, source)));
        moved.keySet().forEach(idsByPath::remove);
        moved.forEach((path, ids) -> addBlocks(record.getPaths(1) + path.substring(source.length()), ids));
    }

    private void addBlocks(String path, Collection<String> sanitizedIds) {
        idsByPath.computeIfAbsent(path, _ -> new HashSet<>()).addAll(sanitizedIds);
        if (isWithin(path, selectedPath)) {
            selectedIds.addAll(sanitizedIds);
        }
    }

    private static boolean isWithin(String path, String ancestor) {
        return ancestor.equals("/") || (path + "/").startsWith(ancestor + "/");
    }
}
