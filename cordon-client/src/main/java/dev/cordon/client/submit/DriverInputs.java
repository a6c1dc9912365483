package dev.cordon.client.submit;

import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.PathDigests;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.jspecify.annotations.Nullable;

/**
 * The state in which a driver and its tasks found the cluster paths that they looked at, so that a resumed run can tell
 * whether any changed. A state's key is the digit of a {@link PathDepth}, followed by a path.
 */
final class DriverInputs {
    private final CatalogClient catalog;
    private final Map<String, Long> versionsByPath;
    private final Map<String, String> statesByKey = new ConcurrentHashMap<>();
    private final ThreadLocal<@Nullable Map<String, String>> capturedStates = new ThreadLocal<>();
    /** Those of {@link SplitCache}, of which each of 500 drivers would otherwise hold a copy. */
    private final List<Map<String, String>> sharedStates = new CopyOnWriteArrayList<>();

    private final Set<String> writtenTrees = ConcurrentHashMap.newKeySet();
    private final Set<String> createdPaths = ConcurrentHashMap.newKeySet();

    /** {@code versionsByPath} must have the version of each file whose status is recorded. */
    DriverInputs(CatalogClient catalog, Map<String, Long> versionsByPath) {
        this.catalog = catalog;
        this.versionsByPath = versionsByPath;
    }

    /** {@code statuses} are the path's own status, or its listing. */
    void recordStatuses(String path, PathDepth depth, FileStatus... statuses) {
        recordState(
                createKey(path, depth),
                PathDigests.computeDigest(
                        Stream.of(statuses).map(this::convertStatus).toList()));
    }

    private PathStatus convertStatus(FileStatus status) {
        String path = status.getPath().toUri().getPath();
        return PathStatus.newBuilder()
                .setDirectory(status.isDirectory())
                .setEntry(FileEntry.newBuilder().setPath(path).setVersion(versionsByPath.getOrDefault(path, 0L)))
                .build();
    }

    void recordFile(FileEntry file) {
        recordState(
                createKey(file.getPath(), PathDepth.PATH_DEPTH_STATUS),
                PathDigests.computeDigest(
                        List.of(PathStatus.newBuilder().setEntry(file).build())));
    }

    void recordAbsence(String path) {
        recordState(createKey(path, PathDepth.PATH_DEPTH_STATUS), PathDigests.ABSENT);
    }

    /** Records and returns the current state of all that is at or below {@code path}. */
    String recordTree(String path) throws IOException {
        String key = createKey(path, PathDepth.PATH_DEPTH_TREE);
        String state = readState(catalog, key);
        recordState(key, state);
        return state;
    }

    void recordTaskAccesses(long jobId) throws IOException {
        for (PathState state : catalog.listJobPathStates(jobId)) {
            if (state.getWritten()) {
                recordCreation(state.getPath());
            } else {
                recordState(createKey(state.getPath(), state.getDepth()), state.getDigest());
            }
        }
    }

    void addSharedStates(Map<String, String> states) {
        sharedStates.add(states);
    }

    private void recordState(String key, String state) {
        if (sharedStates.stream().noneMatch(states -> states.containsKey(key))) {
            statesByKey.putIfAbsent(key, state);
        }
        Map<String, String> captured = capturedStates.get();
        if (captured != null) {
            captured.putIfAbsent(key, state);
        }
    }

    /** Adds the states that {@code action} finds on this thread to {@code states}. */
    <T> T captureStates(Map<String, String> states, CallableRaisingIOE<T> action) throws IOException {
        capturedStates.set(states);
        try {
            return action.apply();
        } finally {
            capturedStates.remove();
        }
    }

    /** A change of anything at or below {@code path}. */
    void recordWrite(String path) {
        writtenTrees.add(path);
    }

    /** A change of {@code path} alone. */
    void recordCreation(String path) {
        createdPaths.add(path);
    }

    /** After the driver has ended: its inputs as it found them, and what it wrote as it left it. */
    Map<String, String> listStates() throws IOException {
        Map<String, String> states = new HashMap<>(statesByKey);
        sharedStates.forEach(shared -> shared.forEach(states::putIfAbsent));
        states.keySet()
                .removeIf(key -> writtenTrees.stream().anyMatch(written -> (key + "/").startsWith(written + "/", 1)));
        for (String key : Stream.concat(
                        writtenTrees.stream().map(path -> createKey(path, PathDepth.PATH_DEPTH_TREE)),
                        createdPaths.stream().map(path -> createKey(path, PathDepth.PATH_DEPTH_STATUS)))
                .toList()) {
            states.put(key, readState(catalog, key));
        }
        return states;
    }

    /** The current state for a key of {@link #listStates}. */
    static String readState(CatalogClient catalog, String key) throws IOException {
        String path = key.substring(1);
        int depth = key.charAt(0) - '0';
        try {
            return PathDigests.computeDigest(
                    depth == PathDepth.PATH_DEPTH_STATUS_VALUE
                            ? List.of(catalog.getStatus(path, false))
                            : catalog.listStatus(path, depth == PathDepth.PATH_DEPTH_TREE_VALUE, false));
        } catch (FileNotFoundException e) {
            return PathDigests.ABSENT;
        }
    }

    private static String createKey(String path, PathDepth depth) {
        return depth.getNumber() + path;
    }
}
