package dev.cordon.coordinator.schedule;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.job.PathHashes;
import dev.cordon.protocol.task.FileChangeRequest;
import dev.cordon.protocol.task.JobPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The local paths outside their own directories that one job's tasks have changed, by the keys of {@link ExternalWrites}.
 * A repeated attempt that changes the same paths replaces the earlier one's files; with other paths it would add to them.
 */
final class ChangedLocalPaths {
    private final Map<Integer, PathHashes> hashesByKey;

    ChangedLocalPaths(Map<Integer, PathHashes> stored) {
        hashesByKey = new TreeMap<>(stored);
    }

    Map<Integer, PathHashes> getAll() {
        return hashesByKey;
    }

    /**
     * Returns the entry of {@code key} with the requested path and without the deleted ones. Empty if that path is new, and the
     * attempt has not changed every path that the earlier attempts kept from as many requests.
     */
    Optional<PathHashes> tryAddPath(JobPlan plan, int key, FileChangeRequest request) {
        hashesByKey.computeIfPresent(key, (_, earlier) -> removePaths(earlier, request.getDeletedPathsList()));
        PathHashes.Builder entry = hashesByKey.getOrDefault(key, PathHashes.getDefaultInstance()).toBuilder();
        if (request.getPath().isEmpty()) {
            return Optional.of(entry.build());
        }
        Set<Long> hashes = hashesByKey.entrySet().stream()
                .filter(other -> other.getKey() == key || enclosesTask(plan, key, other.getKey()))
                .flatMap(other -> other.getValue().getHashesList().stream())
                .collect(Collectors.toCollection(HashSet::new));
        long precedingCount = hashes.stream()
                .filter(other -> entry.getSequenceNumbersByHashOrDefault(other, 0) <= request.getSequenceNumber())
                .count();
        long hash = hashPath(request.getPath());
        if (hashes.add(hash)) {
            if (request.getIndex() < precedingCount) {
                return Optional.empty();
            }
            entry.addHashes(hash)
                    .putSequenceNumbersByHash(hash, request.getSequenceNumber())
                    .addTemporaryHashes(hash);
        }
        if (request.getIndex() + 1 >= hashes.size()) {
            // The attempt has replaced every earlier file, so it may keep its new ones.
            entry.clearTemporaryHashes();
        }
        hashesByKey.put(key, entry.build());
        return Optional.of(entry.build());
    }

    /** Whether the task has a file that may duplicate one of an earlier attempt, unless it deletes or renames it. */
    boolean hasTemporaryPaths(int key) {
        return hashesByKey.getOrDefault(key, PathHashes.getDefaultInstance()).getTemporaryHashesCount() > 0;
    }

    private static PathHashes removePaths(PathHashes entry, List<String> paths) {
        Set<Long> removedHashes =
                paths.stream().map(ChangedLocalPaths::hashPath).collect(Collectors.toSet());
        PathHashes.Builder remaining = PathHashes.newBuilder();
        for (long hash : entry.getHashesList()) {
            if (!removedHashes.contains(hash)) {
                remaining
                        .addHashes(hash)
                        .putSequenceNumbersByHash(hash, entry.getSequenceNumbersByHashOrDefault(hash, 0));
                if (entry.getTemporaryHashesList().contains(hash)) {
                    remaining.addTemporaryHashes(hash);
                }
            }
        }
        return remaining.build();
    }

    private static long hashPath(String path) {
        return Hashing.sha256().hashUnencodedChars(path).asLong();
    }

    /** After a restart, the committer's task may run what were separate tasks. */
    private static boolean enclosesTask(JobPlan plan, int key, int otherKey) {
        return key >= 0 && plan.getHasOwnCommitter() && (otherKey >= 0 || JobPlans.defersMapStage(plan));
    }
}
