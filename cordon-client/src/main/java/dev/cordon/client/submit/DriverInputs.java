package dev.cordon.client.submit;

import static dev.cordon.client.submit.PathStates.isWithin;
import static dev.cordon.client.submit.PathStates.listAncestors;

import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobReport;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.PathDigests;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.mapreduce.JobID;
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
    private final Set<String> taskOutputPaths = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> oldStatesByTaskPath = new ConcurrentHashMap<>();

    /** The entries of each listed directory just before the driver's first change below it. */
    private final Map<String, List<PathStatus>> unchangedListingsByKey = new ConcurrentHashMap<>();

    /** The trees whose content the driver or its jobs have computed. */
    private final Set<String> producedTrees = ConcurrentHashMap.newKeySet();

    private final Set<String> jobOutputTrees = ConcurrentHashMap.newKeySet();

    private final Set<InputFile> openedFiles = ConcurrentHashMap.newKeySet();

    /** Those that were opened before a submission, which they may have influenced. */
    private final Set<InputFile> openedInputFiles = ConcurrentHashMap.newKeySet();

    private final Map<JobID, JobInput> inputsByJob = new ConcurrentHashMap<>();

    private record JobInput(InputManifest manifest, Set<String> producedTrees) {}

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
        if (!isWithin(file.getPath(), producedTrees)) {
            openedFiles.add(InputFile.newBuilder()
                    .setPath(file.getPath())
                    .setVersion(file.getVersion())
                    .build());
        }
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

    /** Call for the succeeded jobs in the order of their submission. */
    void recordTaskAccesses(JobReport job) throws IOException {
        for (PathState state : catalog.listJobPathStates(job.getId())) {
            if (state.hasOldState()) {
                oldStatesByTaskPath.putIfAbsent(state.getPath(), state.getOldState());
            }
            if (state.getWritten()) {
                recordCreation(state.getPath());
                taskOutputPaths.add(state.getPath());
            } else {
                recordState(createKey(state.getPath(), state.getDepth()), state.getDigest());
            }
        }
    }

    /** For each path that tasks have changed outside their output directories, the state before the first change. */
    Map<String, Long> getOldStatesByTaskPath() {
        return oldStatesByTaskPath;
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

    /** Precedes a change of anything at or below {@code path}. */
    void recordWrite(String path) throws IOException {
        captureListings(path);
        writtenTrees.add(path);
    }

    /** Precedes a change of {@code path} alone. */
    void recordCreation(String path) throws IOException {
        captureListings(path);
        createdPaths.add(path);
    }

    void recordProduct(String path) {
        producedTrees.add(path);
    }

    /** A job is about to create the directory {@code path}. */
    void recordJobOutput(String path) {
        jobOutputTrees.add(path);
    }

    void recordRename(String source, String target) {
        if (isWithin(source, producedTrees)) {
            producedTrees.add(target);
        }
    }

    void recordJobInput(JobID jobId, InputManifest manifest) {
        openedInputFiles.addAll(openedFiles);
        inputsByJob.put(jobId, new JobInput(manifest, Set.copyOf(producedTrees)));
    }

    /** A job that has failed has no result that depends on its input. */
    void discardJobInput(JobID jobId) {
        inputsByJob.remove(jobId);
    }

    /**
     * The files that the driver or its jobs have read, apart from those that they had written, and those that the driver has
     * rewritten and no job depends on, such as a log.
     */
    Stream<InputFile> streamOriginalInputs() {
        return Stream.concat(
                        openedFiles.stream()
                                .filter(file -> (!inputsByJob.isEmpty() && openedInputFiles.contains(file))
                                        || !isWithin(file.getPath(), producedTrees)
                                        || isWithin(file.getPath(), jobOutputTrees)),
                        inputsByJob.values().stream()
                                .flatMap(input -> input.manifest.getFiles().stream()
                                        .filter(file -> !isWithin(file.getPath(), input.producedTrees))))
                .filter(file -> !taskOutputPaths.contains(file.getPath())
                        || oldStatesByTaskPath.getOrDefault(file.getPath(), PathStates.ABSENT) == file.getVersion());
    }

    /** Whether the driver has moved, deleted or replaced a file that it or its jobs read, so that a second call would not repeat the first. */
    boolean hasChangedInput() {
        return streamOriginalInputs().anyMatch(file -> isWithin(file.getPath(), writtenTrees));
    }

    private void captureListings(String path) throws IOException {
        for (String directory : listAncestors(path)) {
            for (PathDepth depth : List.of(PathDepth.PATH_DEPTH_LISTING, PathDepth.PATH_DEPTH_TREE)) {
                String key = createKey(directory, depth);
                if (!unchangedListingsByKey.containsKey(key)
                        && (statesByKey.containsKey(key)
                                || sharedStates.stream().anyMatch(states -> states.containsKey(key)))) {
                    unchangedListingsByKey.putIfAbsent(
                            key, readStatuses(catalog, key).orElse(List.of()));
                }
            }
        }
    }

    /** Updates the state of each listing that only the driver itself has changed. */
    private void applyOwnChanges(Map<String, String> states) throws IOException {
        Set<String> ownPaths = Stream.concat(writtenTrees.stream(), createdPaths.stream())
                .flatMap(path -> listAncestors(path).stream())
                .collect(Collectors.toSet());
        Function<List<PathStatus>, String> digestOthers = statuses -> PathDigests.computeDigest(statuses.stream()
                .filter(status -> !ownPaths.contains(status.getEntry().getPath())
                        && !isWithin(status.getEntry().getPath(), writtenTrees))
                .toList());
        for (Map.Entry<String, List<PathStatus>> listing : unchangedListingsByKey.entrySet()) {
            if (PathDigests.computeDigest(listing.getValue()).equals(states.get(listing.getKey()))) {
                readStatuses(catalog, listing.getKey())
                        .filter(current -> digestOthers.apply(current).equals(digestOthers.apply(listing.getValue())))
                        .ifPresent(current -> states.put(listing.getKey(), PathDigests.computeDigest(current)));
            }
        }
    }

    /** After the driver has ended: its inputs as it found them, and what it wrote as it left it. */
    Map<String, String> listStates() throws IOException {
        Map<String, String> states = new HashMap<>(statesByKey);
        sharedStates.forEach(shared -> shared.forEach(states::putIfAbsent));
        states.keySet().removeIf(key -> isWithin(key.substring(1), writtenTrees));
        applyOwnChanges(states);
        for (String key : Stream.concat(
                        writtenTrees.stream().map(path -> createKey(path, PathDepth.PATH_DEPTH_TREE)),
                        createdPaths.stream().map(path -> createKey(path, PathDepth.PATH_DEPTH_STATUS)))
                .toList()) {
            states.put(key, readState(catalog, key));
        }
        return states;
    }

    /** The current state for a key of {@link #listStates}. */
    private static String readState(CatalogClient catalog, String key) throws IOException {
        return readStatuses(catalog, key).map(PathDigests::computeDigest).orElse(PathDigests.ABSENT);
    }

    private static Optional<List<PathStatus>> readStatuses(CatalogClient catalog, String key) throws IOException {
        String path = key.substring(1);
        PathDepth depth = getDepth(key);
        try {
            return Optional.of(
                    depth == PathDepth.PATH_DEPTH_STATUS
                            ? List.of(catalog.getStatus(path, false))
                            : catalog.listStatus(path, depth == PathDepth.PATH_DEPTH_TREE, false));
        } catch (FileNotFoundException e) {
            return Optional.empty();
        }
    }

    static PathDepth getDepth(String key) {
        return Objects.requireNonNull(PathDepth.forNumber(key.charAt(0) - '0'));
    }

    static String createKey(String path, PathDepth depth) {
        return depth.getNumber() + path;
    }
}
