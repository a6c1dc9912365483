package dev.cordon.storage.hadoop;

import com.google.common.base.Strings;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.VersionConflictException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The file versions that one reader has listed or opened. It refuses to open a file when that would mix two versions of
 * a directory tree, such as a job's output from before and after its replacement. Thread-safe.
 *
 * <p>Files are compared if they are in one directory, or below one that the reader has listed, or if one change has published
 * or moved the one and retired the other. The root directory does not count. A rename keeps version numbers, so
 * only the catalog's change stamp shows that a tree needs no new validation.
 */
public final class ReadSet implements AccessListener {
    private final CatalogClient catalog;
    private final NavigableMap<String, Long> versionsByPath = new TreeMap<>();
    private final NavigableSet<String> openedPaths = new TreeSet<>();
    /** The paths whose versions were current together with all others that were recorded then. */
    private final NavigableSet<String> validatedPaths = new TreeSet<>();
    /** For each directory, the snapshot that validated it last. */
    private final Map<String, TreeSnapshot> snapshotsByDirectory = new HashMap<>();
    /** The roots are the topmost listed directories that have subdirectories. */
    private final NavigableMap<String, TreeWalk> walksByRoot = new TreeMap<>();

    /** For each top-level directory, the opened files that are no longer current. */
    private final Map<String, RetiredFiles> retiredFilesByTree = new HashMap<>();

    /** Maps each path to the catalog times at which it may have been replaced or deleted. */
    private record RetiredFiles(long stamp, Map<String, Set<Long>> changeTimesByPath) {}

    public ReadSet(CatalogClient catalog) {
        this.catalog = catalog;
    }

    @Override
    public synchronized void onDirectoryListed(String path, List<PathStatus> entries) {
        for (PathStatus entry : entries) {
            if (!entry.getDirectory()) {
                versionsByPath.putIfAbsent(entry.getEntry().getPath(), TreeSnapshot.getBaseVersion(entry.getEntry()));
            }
        }
        TreeWalk walk = findWalk(path);
        if (walk == null
                && !path.equals("/")
                && entries.stream()
                        .anyMatch(entry -> entry.getDirectory()
                                && !entry.getEntry().getPath().equals(path))) {
            walk = new TreeWalk(path);
            walksByRoot.subMap(getChildPrefix(path), getSubtreeEnd(path)).clear();
            walksByRoot.put(path, walk);
        }
        if (walk != null) {
            walk.addListing(path, entries);
        }
    }

    @Override
    public synchronized void onFileOpened(FileEntry file) throws IOException {
        String path = file.getPath();
        long version = TreeSnapshot.getBaseVersion(file);
        if (versionsByPath.getOrDefault(path, version) != version) {
            throw reportConflict(path);
        }
        versionsByPath.put(path, version);
        openedPaths.add(path);
        String directory = getParent(path);
        String listedRoot = findWalk(directory) instanceof TreeWalk walk ? walk.getRoot() : directory;
        if (!directory.isEmpty()) {
            if (!validatedPaths.contains(path)) {
                validateTree(listedRoot, directory);
            }
            validatePublication(file, listedRoot);
        }
        if (findWalk(directory) instanceof TreeWalk walk) {
            if (walk.needsSnapshot(file)) {
                walk.setSnapshot(readSnapshot(walk.getRoot()));
            }
            if (walk.findMissedPath(file) instanceof String missedPath) {
                throw reportConflict(missedPath, "added");
            }
        }
    }

    /** A reader expects its own changes. */
    @Override
    public synchronized void onPathChanged(String path) {
        forgetSubtree(path);
        if (findWalk(path) instanceof TreeWalk walk) {
            walk.addOwnChange(path);
        }
    }

    /** Starts a new read of the file's tree if it was opened before, as a reader that polls expects. */
    public synchronized void restartIfReopened(String path) {
        if (openedPaths.contains(path)) {
            forgetSubtree(getTree(path));
        }
    }

    /** Starts a new read of {@code path} and of everything below it. */
    public synchronized void forgetSubtree(String path) {
        for (NavigableSet<String> paths :
                List.of(versionsByPath.navigableKeySet(), openedPaths, validatedPaths, walksByRoot.navigableKeySet())) {
            paths.remove(path);
            paths.subSet(getChildPrefix(path), getSubtreeEnd(path)).clear();
        }
    }

    /** Checks with one listing that the files opened below {@code tree}, and those listed in {@code directory}, are current. */
    private void validateTree(String tree, String directory) throws IOException {
        SortedMap<String, Long> recorded = versionsByPath.subMap(getChildPrefix(tree), getSubtreeEnd(tree));
        if (recorded.size() <= 1) {
            return;
        }
        String prefix = Strings.commonPrefix(recorded.firstKey(), recorded.lastKey());
        TreeSnapshot current = readSnapshot(prefix.substring(0, prefix.lastIndexOf('/')));
        List<String> currentPaths = new ArrayList<>();
        for (Map.Entry<String, Long> file : recorded.entrySet()) {
            if (current.hasVersion(file.getKey(), file.getValue())) {
                currentPaths.add(file.getKey());
            } else if (openedPaths.contains(file.getKey())
                    || getParent(file.getKey()).equals(directory)) {
                throw reportConflict(file.getKey());
            } else {
                validatedPaths.remove(file.getKey());
            }
        }
        validatedPaths.addAll(currentPaths);
    }

    /** Checks that the change which put {@code file} in its place has not replaced or deleted a file that was opened outside {@code listedRoot}. */
    private void validatePublication(FileEntry file, String listedRoot) throws IOException {
        String tree = getTree(file.getPath());
        SortedSet<String> paths = openedPaths.subSet(getChildPrefix(tree), getSubtreeEnd(tree));
        if (Stream.of(paths.first(), paths.last()).allMatch(path -> path.startsWith(listedRoot + "/"))) {
            return;
        }
        for (Map.Entry<String, Set<Long>> retired :
                readRetiredFiles(tree, paths).changeTimesByPath().entrySet()) {
            if (openedPaths.contains(retired.getKey())
                    && (retired.getValue().contains(file.getModifiedCatalogMillis())
                            || wasMovedOver(file, retired.getKey()))) {
                throw reportConflict(retired.getKey());
            }
        }
    }

    private RetiredFiles readRetiredFiles(String tree, Set<String> paths) throws IOException {
        long stamp = catalog.getChangeStamp(tree);
        if (retiredFilesByTree.get(tree) instanceof RetiredFiles known && known.stamp() == stamp) {
            return known;
        }
        RetiredFiles retired = new RetiredFiles(stamp, new HashMap<>());
        Map<String, FileEntry> currentFiles = catalog.findFiles(List.copyOf(paths), false);
        for (String path : paths) {
            if (!(currentFiles.get(path) instanceof FileEntry current)) {
                retired.changeTimesByPath().put(path, readDeletionTimes(path));
            } else if (!Objects.equals(versionsByPath.get(path), TreeSnapshot.getBaseVersion(current))) {
                retired.changeTimesByPath().put(path, Set.of(current.getModifiedCatalogMillis()));
            }
        }
        retiredFilesByTree.put(tree, retired);
        return retired;
    }

    /** The time of the latest deletion in each ancestor of {@code path}. */
    private Set<Long> readDeletionTimes(String path) throws IOException {
        Set<Long> times = new HashSet<>();
        for (String ancestor = getParent(path); !ancestor.isEmpty(); ancestor = getParent(ancestor)) {
            catalog.findStatus(ancestor)
                    .ifPresent(status -> times.add(status.getEntry().getDeletionCatalogMillis()));
        }
        return times;
    }

    /** Whether {@code file} may have been moved with a directory that now has the place of an ancestor of {@code otherPath}. */
    private static boolean wasMovedOver(FileEntry file, String otherPath) {
        for (String formerPath : file.getFormerPathsList()) {
            String suffix = Strings.commonSuffix(formerPath, file.getPath());
            int keptLength = suffix.contains("/") ? suffix.length() - suffix.indexOf('/') : 0;
            if (otherPath.startsWith(file.getPath().substring(0, file.getPath().length() - keptLength) + "/")) {
                return true;
            }
        }
        return false;
    }

    /** Returns the walk whose root is {@code path} or one of its ancestors. */
    private @Nullable TreeWalk findWalk(String path) {
        TreeWalk walk = walksByRoot.get(path);
        return walk != null || path.isEmpty() ? walk : findWalk(getParent(path));
    }

    static String getParent(String path) {
        return path.substring(0, path.lastIndexOf('/'));
    }

    private TreeSnapshot readSnapshot(String directory) throws IOException {
        long stamp = catalog.getChangeStamp(directory);
        TreeSnapshot snapshot = snapshotsByDirectory.get(directory);
        if (snapshot == null || snapshot.stamp() != stamp) {
            snapshot = new TreeSnapshot(stamp, new HashMap<>());
            for (PathStatus status : catalog.listStatus(directory, true, false)) {
                if (!status.getDirectory()) {
                    snapshot.filesByPath().put(status.getEntry().getPath(), status.getEntry());
                }
            }
            snapshotsByDirectory.put(directory, snapshot);
        }
        return snapshot;
    }

    private static VersionConflictException reportConflict(String path) {
        return reportConflict(path, "replaced or deleted");
    }

    private static VersionConflictException reportConflict(String path, String change) {
        return new VersionConflictException(
                path + " was " + change + " during this read, which would mix two versions; read it again");
    }

    /** The first component of {@code path}. */
    private static String getTree(String path) {
        return path.substring(0, (path + "/").indexOf('/', 1));
    }

    private static String getChildPrefix(String directory) {
        return directory.endsWith("/") ? directory : directory + "/";
    }

    /** The smallest key after every path below {@code directory}: '0' follows '/'. */
    private static String getSubtreeEnd(String directory) {
        return directory.equals("/") ? "0" : directory + "0";
    }
}
