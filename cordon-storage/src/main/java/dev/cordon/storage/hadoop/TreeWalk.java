package dev.cordon.storage.hadoop;

import static java.util.stream.Collectors.toSet;

import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One reader's listings of a root directory and of directories below it. They show different states of the catalog, so
 * the reader may miss the files that a publication adds, and yet see those that it replaces or deletes.
 */
final class TreeWalk {
    private final String root;
    private final Map<String, Set<String>> entryPathsByDirectory = new HashMap<>();
    /** The first version of each file that a snapshot had while no listing excluded it. */
    private final Map<String, Long> expectedVersionsByPath = new HashMap<>();
    /** The paths that the reader itself has changed. */
    private final Set<String> ownPaths = new HashSet<>();
    /** The first catalog time of each directory, which differs for another directory at the same path. */
    private final Map<String, Long> creationTimesByDirectory = new HashMap<>();
    /** For each path that lacks its expected version in {@link #snapshot}, the latest possible time of its deletion. */
    private final Map<String, Long> maxDeletionMillisByPath = new HashMap<>();
    /** One file that the listings exclude for each publication, whose files have the same catalog time. */
    private final Map<Long, FileEntry> missedFilesByTime = new HashMap<>();

    private @Nullable TreeSnapshot snapshot;
    private boolean hasListingAfterSnapshot;

    TreeWalk(String root) {
        this.root = root;
    }

    String getRoot() {
        return root;
    }

    /** A repeated listing starts a new read of {@code directory}. */
    void addListing(String directory, List<PathStatus> entries) {
        Set<String> entryPaths =
                entries.stream().map(entry -> entry.getEntry().getPath()).collect(toSet());
        if (entryPathsByDirectory.put(directory, entryPaths) != null) {
            String prefix = directory + "/";
            entryPathsByDirectory.keySet().removeIf(path -> path.startsWith(prefix));
            expectedVersionsByPath.keySet().removeIf(path -> path.startsWith(prefix));
            snapshot = null;
        }
        hasListingAfterSnapshot = true;
    }

    void addOwnChange(String path) {
        ownPaths.add(path);
    }

    boolean needsSnapshot(FileEntry file) {
        return !isOwnPath(file.getPath())
                && (hasListingAfterSnapshot
                        || snapshot == null
                        || !snapshot.hasVersion(file.getPath(), file.getVersion()));
    }

    /** {@code current} must be of the root, and not older than any listing. */
    void setSnapshot(TreeSnapshot current) {
        hasListingAfterSnapshot = false;
        if (snapshot != null && snapshot.stamp() == current.stamp()) {
            return;
        }
        snapshot = current;
        missedFilesByTime.clear();
        // A file with one of these versions at another path was renamed, not added.
        Set<Long> expectedVersions = new HashSet<>(expectedVersionsByPath.values());
        for (FileEntry file : current.filesByPath().values()) {
            if (!isExcluded(file.getPath())) {
                expectedVersionsByPath.putIfAbsent(file.getPath(), file.getVersion());
            } else if (!expectedVersions.contains(file.getVersion()) && !isOwnPath(file.getPath())) {
                missedFilesByTime.put(file.getModifiedCatalogMillis(), file);
            }
        }
        current.directoriesByPath()
                .forEach((path, directory) ->
                        creationTimesByDirectory.putIfAbsent(path, directory.getModifiedCatalogMillis()));
        maxDeletionMillisByPath.clear();
        expectedVersionsByPath.forEach((path, version) -> {
            if (!current.hasVersion(path, version) && !isOwnPath(path)) {
                maxDeletionMillisByPath.put(path, getMaxDeletionMillis(current, path));
            }
        });
    }

    /** Returns an added file that the listings exclude, if a read of {@code file} would mix two versions; else null. */
    @Nullable
    String findMissedPath(FileEntry file) {
        if (missedFilesByTime.isEmpty() || isExcluded(file.getPath()) || isOwnPath(file.getPath())) {
            return null;
        }
        // A reader that sees a deletion must also see each file that was added before it or with it.
        long deletionMillis = maxDeletionMillisByPath.entrySet().stream()
                .filter(deletion -> isExcluded(deletion.getKey()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(Long.MIN_VALUE);
        return missedFilesByTime.values().stream()
                .filter(missed -> missed.getModifiedMillis() <= deletionMillis
                        || missed.getModifiedCatalogMillis() == file.getModifiedCatalogMillis())
                .map(FileEntry::getPath)
                .findFirst()
                .orElse(null);
    }

    /** The deletion of {@code path} has set the modification time of its nearest ancestor that was not deleted with it. */
    private long getMaxDeletionMillis(TreeSnapshot current, String path) {
        if (path.equals(root)) {
            return Long.MAX_VALUE;
        }
        String parent = ReadSet.getParent(path);
        return current.directoriesByPath().get(parent) instanceof FileEntry directory
                        && Objects.equals(creationTimesByDirectory.get(parent), directory.getModifiedCatalogMillis())
                ? directory.getModifiedMillis()
                : getMaxDeletionMillis(current, parent);
    }

    /** Whether a listing lacks {@code path} or one of its ancestors. */
    private boolean isExcluded(String path) {
        if (path.equals(root)) {
            return false;
        }
        String parent = ReadSet.getParent(path);
        Set<String> entryPaths = entryPathsByDirectory.get(parent);
        return (entryPaths != null && !entryPaths.contains(path)) || isExcluded(parent);
    }

    private boolean isOwnPath(String path) {
        return !path.equals(root) && (ownPaths.contains(path) || isOwnPath(ReadSet.getParent(path)));
    }
}
