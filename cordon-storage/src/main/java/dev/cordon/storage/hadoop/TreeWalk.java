package dev.cordon.storage.hadoop;

import static java.util.stream.Collectors.toSet;

import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One reader's listings of a root directory and of directories below it. They show different states of the catalog, so
 * the reader may miss the files that a publication adds, and yet see those that it replaces or deletes.
 */
final class TreeWalk {
    private final String root;
    private final Map<String, Set<String>> entryPathsByDirectory = new HashMap<>();
    /** For each listed directory, the catalog time of the latest deletion that its listing shows. */
    private final Map<String, Long> deletionMillisByDirectory = new HashMap<>();
    /** The paths that the reader itself has changed. */
    private final Set<String> ownPaths = new HashSet<>();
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
            deletionMillisByDirectory.keySet().removeIf(path -> path.startsWith(prefix));
            snapshot = null;
        }
        deletionMillisByDirectory.put(directory, getDeletionMillis(directory, entries));
        hasListingAfterSnapshot = true;
    }

    /** A directory that its parent's listing has may have been deleted since, and created again. */
    private long getDeletionMillis(String directory, List<PathStatus> entries) {
        Set<String> siblings = entryPathsByDirectory.getOrDefault(ReadSet.getParent(directory), Set.of());
        boolean wasListed = siblings.contains(directory);
        if (entries.isEmpty()) {
            return wasListed ? Long.MAX_VALUE : 0;
        }
        FileEntry own = entries.getFirst().getEntry();
        boolean mayBeRecreated = wasListed && entries.getFirst().getDirectory();
        return Math.max(own.getDeletionCatalogMillis(), mayBeRecreated ? own.getModifiedCatalogMillis() : 0);
    }

    void addOwnChange(String path) {
        ownPaths.add(path);
    }

    boolean needsSnapshot(FileEntry file) {
        return !isOwnPath(file.getPath())
                && (hasListingAfterSnapshot
                        || snapshot == null
                        || !snapshot.hasVersion(file.getPath(), TreeSnapshot.getBaseVersion(file)));
    }

    /** {@code current} must be of the root, and not older than any listing. */
    void setSnapshot(TreeSnapshot current) {
        hasListingAfterSnapshot = false;
        if (snapshot != null && snapshot.stamp() == current.stamp()) {
            return;
        }
        snapshot = current;
        missedFilesByTime.clear();
        for (FileEntry file : current.filesByPath().values()) {
            // A rename is a change of its own, and the time of a renamed file says nothing about it.
            if (file.getFormerPathsCount() == 0 && isExcluded(file.getPath()) && !isOwnPath(file.getPath())) {
                missedFilesByTime.put(file.getModifiedCatalogMillis(), file);
            }
        }
    }

    /** Returns an added file that the listings exclude, if a read of {@code file} would mix two versions; else null. */
    @Nullable
    String findMissedPath(FileEntry file) {
        if (missedFilesByTime.isEmpty() || isExcluded(file.getPath()) || isOwnPath(file.getPath())) {
            return null;
        }
        // A reader that sees a deletion must also see each file that was added before it or with it.
        Set<String> ownDirectories = ownPaths.stream().map(ReadSet::getParent).collect(toSet());
        long deletionMillis = deletionMillisByDirectory.entrySet().stream()
                .filter(deletion -> !ownDirectories.contains(deletion.getKey())
                        && !isOwnPath(deletion.getKey())
                        && !isExcluded(deletion.getKey()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(Long.MIN_VALUE);
        return missedFilesByTime.values().stream()
                .filter(missed -> missed.getModifiedCatalogMillis() <= deletionMillis
                        || missed.getModifiedCatalogMillis() == file.getModifiedCatalogMillis())
                .map(FileEntry::getPath)
                .findFirst()
                .orElse(null);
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
