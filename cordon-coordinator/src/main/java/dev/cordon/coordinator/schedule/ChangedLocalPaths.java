package dev.cordon.coordinator.schedule;

import com.google.common.hash.Hashing;
import dev.cordon.protocol.JobPlans;
import dev.cordon.protocol.job.PathHashes;
import dev.cordon.protocol.task.FileChangeRequest;
import dev.cordon.protocol.task.JobPlan;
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
     * Returns the entry of {@code key} with the requested path and without the deleted ones. Empty if that path is new, and the attempt has not
     * changed every path of the earlier attempts.
     */
    Optional<PathHashes> tryAddPath(JobPlan plan, int key, FileChangeRequest request) {
        Set<Long> deletedHashes = request.getDeletedPathsList().stream()
                .map(ChangedLocalPaths::hashPath)
                .collect(Collectors.toSet());
        hashesByKey.computeIfPresent(
                key,
                (_, earlier) -> PathHashes.newBuilder()
                        .addAllHashes(earlier.getHashesList().stream()
                                .filter(hash -> !deletedHashes.contains(hash))
                                .toList())
                        .build());
        long hash = hashPath(request.getPath());
        Set<Long> earlierHashes = hashesByKey.entrySet().stream()
                .filter(entry -> entry.getKey() == key || enclosesTask(plan, key, entry.getKey()))
                .flatMap(entry -> entry.getValue().getHashesList().stream())
                .collect(Collectors.toSet());
        PathHashes hashes = hashesByKey.getOrDefault(key, PathHashes.getDefaultInstance());
        if (request.getPath().isEmpty() || earlierHashes.contains(hash)) {
            return Optional.of(hashes);
        }
        if (request.getIndex() < earlierHashes.size()) {
            return Optional.empty();
        }
        PathHashes extended = hashes.toBuilder().addHashes(hash).build();
        hashesByKey.put(key, extended);
        return Optional.of(extended);
    }

    private static long hashPath(String path) {
        return Hashing.sha256().hashUnencodedChars(path).asLong();
    }

    /** After a restart, the committer's task may run what were separate tasks. */
    private static boolean enclosesTask(JobPlan plan, int key, int otherKey) {
        return key >= 0 && plan.getHasOwnCommitter() && (otherKey >= 0 || JobPlans.defersMapStage(plan));
    }
}
