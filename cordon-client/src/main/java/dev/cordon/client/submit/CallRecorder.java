package dev.cordon.client.submit;

import static dev.cordon.client.submit.PathStates.ABSENT;
import static dev.cordon.client.submit.PathStates.UNKNOWN;
import static dev.cordon.client.submit.PathStates.isWithin;
import static dev.cordon.client.submit.PathStates.listAncestors;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.PathChange;
import dev.cordon.protocol.run.WrittenInput;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Records what one call of a driver changes in the cluster. What a change is about to remove or replace is stored first, since
 * the command may die after it. Thread-safe.
 */
final class CallRecorder {
    private final CallJournal journal;
    private final PathStates cluster;
    private final DriverInputs inputs;
    private final DriverCall identity;
    private final Set<String> writtenTrees = new HashSet<>();
    private final Set<String> unstoredTrees = new HashSet<>();
    private final Set<String> outputPaths = new HashSet<>();
    /** A path within {@link #writtenTrees} that has no entry was absent. */
    private final Map<String, Long> oldStatesByPath = new HashMap<>();

    private final Set<Long> clearedJobIds = new HashSet<>();
    private final Set<Long> drainedJobIds = new HashSet<>();
    /** The first path of each earlier file that the call has changed, until it reads that file at another path. */
    private final Map<Long, String> oldPathsByVersion = new HashMap<>();
    /** The first paths of the files that the call has read after it moved them. */
    private final Set<String> movedInputPaths = new HashSet<>();
    /** The sources and targets of the renames that {@link DriverCall#getRelocatedPathsList} describes. */
    private final Set<String> relocatedTrees = new HashSet<>();

    private final Map<Long, String> outputPathsByVersion = new HashMap<>();
    private final Map<String, List<InputFile>> writtenInputsByOutput = new HashMap<>();
    private final DriverCall.Builder localRemovals = DriverCall.newBuilder();
    private final Set<String> localPaths = new HashSet<>();
    private final Set<String> localInputPaths = new HashSet<>();
    private final Set<String> changedTables = new HashSet<>();
    private final Set<String> unstoredLocalPaths = new HashSet<>();

    private boolean hasReplacedInput;
    private boolean hasDeletedPath;

    CallRecorder(CallJournal journal, PathStates cluster, DriverInputs inputs, String driverName) {
        this.journal = journal;
        this.cluster = cluster;
        this.inputs = inputs;
        identity = DriverCall.newBuilder()
                .setDriverName(driverName)
                .setCallId(journal.createSequence())
                .build();
    }

    /** Supersedes an earlier call's end, which must not count again while a job of this call may still commit. */
    synchronized void recordStart(boolean hasConsumedInput) throws IOException {
        hasReplacedInput = hasConsumedInput;
        journal.writeRecord(identity.toBuilder());
    }

    /** Precedes a change of anything at or below {@code path}. */
    synchronized void recordWrite(String path) throws IOException {
        DriverCall.Builder record = identity.toBuilder();
        Map<String, Long> states = cluster.readStates(path, PathDepth.PATH_DEPTH_TREE);
        if (states.isEmpty()) {
            recordCreation(path);
        }
        states.forEach((entryPath, state) -> {
            if (!isWithin(entryPath, writtenTrees) && oldStatesByPath.putIfAbsent(entryPath, state) == null) {
                record.addChanges(createChange(entryPath, state, UNKNOWN));
                oldPathsByVersion.put(state, entryPath);
            }
        });
        if (writtenTrees.add(path)) {
            unstoredTrees.add(path);
        }
        if (!states.isEmpty()) {
            inputs.streamOriginalInputs()
                    .filter(file -> states.getOrDefault(file.getPath(), ABSENT) == file.getVersion())
                    .forEach(
                            file -> record.addReplacedInputs(createChange(file.getPath(), file.getVersion(), UNKNOWN)));
        }
        storeChanges(record);
    }

    /** Once an input is replaced, each written path may hold a result that cannot be computed again. */
    private void storeChanges(DriverCall.Builder record) throws IOException {
        hasReplacedInput |= record.getReplacedInputsCount() > 0;
        if (record.getChangesCount() + record.getReplacedInputsCount() > 0
                || (hasReplacedInput && unstoredTrees.size() + unstoredLocalPaths.size() > 0)) {
            journal.writeRecord(record.addAllWrittenPaths(unstoredTrees)
                    .addAllOutputPaths(outputPaths)
                    .addAllLocalPaths(unstoredLocalPaths));
            unstoredTrees.clear();
            unstoredLocalPaths.clear();
        }
    }

    /** Precedes a read of {@code files} by the driver or a job. */
    synchronized void recordReads(List<InputFile> files) throws IOException {
        DriverCall.Builder record = identity.toBuilder();
        for (InputFile file : files) {
            if (oldPathsByVersion.get(file.getVersion()) instanceof String oldPath && !oldPath.equals(file.getPath())) {
                oldPathsByVersion.remove(file.getVersion());
                movedInputPaths.add(oldPath);
                addMovedInput(record, oldPath, UNKNOWN);
            }
        }
        storeChanges(record);
    }

    private void addMovedInput(DriverCall.Builder record, String oldPath, long newState) {
        record.addReplacedInputs(createChange(oldPath, oldStatesByPath.getOrDefault(oldPath, ABSENT), newState));
        if (isWithin(oldPath, relocatedTrees)) {
            record.addRelocatedPaths(oldPath);
        }
    }

    synchronized void recordDeletion() {
        hasDeletedPath = true;
    }

    /** Precedes the removal of the local input {@code absolutePath}. A further call would repeat a deletion, which may then reach the upload. */
    synchronized void recordLocalRemoval(String absolutePath, boolean isUploaded) throws IOException {
        String path = LocalInputs.PREFIX + absolutePath;
        DriverCall removal = DriverCall.newBuilder()
                .addReplacedInputs(createChange(path, LocalInputs.VERSION, ABSENT))
                .addAllRelocatedPaths(isUploaded && !hasDeletedPath ? List.of(path) : List.of())
                .build();
        localRemovals.mergeFrom(removal);
        storeChanges(identity.toBuilder().mergeFrom(removal));
    }

    synchronized void recordLocalInput(String absolutePath) {
        localInputPaths.add(absolutePath);
    }

    /** See {@link DriverCall#getChangedTablesList}. */
    synchronized void recordChangedTable(String name) {
        changedTables.add(name);
    }

    /** Precedes a change of the absolute local {@code path}. */
    synchronized void recordLocalChange(String path) throws IOException {
        if (localPaths.add(path)) {
            unstoredLocalPaths.add(path);
            storeChanges(identity.toBuilder());
        }
    }

    /** Precedes the creation of {@code path} and its missing ancestors. */
    synchronized void recordCreation(String path) throws IOException {
        for (String ancestor : listAncestors(path)) {
            if (oldStatesByPath.containsKey(ancestor) || isWithin(ancestor, writtenTrees)) {
                return;
            }
            long state = cluster.readState(ancestor);
            if (state != ABSENT) {
                return;
            }
            oldStatesByPath.put(ancestor, state);
        }
    }

    /** A job that reads {@code inputFiles} is about to create the directory {@code path}. */
    synchronized void recordOutput(String path, List<InputFile> inputFiles) {
        writtenInputsByOutput.put(
                path,
                inputFiles.stream()
                        .filter(file -> isWithin(file.getPath(), writtenTrees))
                        .toList());
        outputPaths.add(path);
    }

    /** The job that {@link #recordOutput} announced has failed. */
    synchronized void discardOutput(String path) {
        outputPaths.remove(path);
    }

    /** Precedes {@link #recordWrite} for {@code source} and {@code target}. */
    synchronized void recordRename(String source, String target) throws IOException {
        if (relocatedTrees.size() == writtenTrees.size()
                && listAncestors(target).stream().noneMatch(oldStatesByPath::containsKey)) {
            relocatedTrees.addAll(List.of(source, target));
        }
        if (PathStates.findTree(source, outputPaths).orElse(null) instanceof String outputPath) {
            outputPaths.add(target);
            DriverCall.Builder record = identity.toBuilder();
            for (long state :
                    cluster.readStates(source, PathDepth.PATH_DEPTH_TREE).values()) {
                if (state > 0 && outputPathsByVersion.putIfAbsent(state, outputPath) == null) {
                    record.putOutputPathsByVersion(state, outputPath);
                }
            }
            journal.writeRecord(record);
        }
    }

    /** Precedes the deletion of database rows that the job {@code jobId} may have written. */
    synchronized void recordRemoval(long jobId) throws IOException {
        journal.writeRecord(identity.toBuilder().putRemovalsByJobId(jobId, false));
    }

    /** Precedes the move of the database rows of the job {@code jobId} to another table. */
    synchronized void recordDrain(long jobId) throws IOException {
        if (!drainedJobIds.contains(jobId)) {
            journal.writeRecord(identity.toBuilder().addDrainedJobIds(jobId));
            drainedJobIds.add(jobId);
        }
    }

    /** See {@link DriverCall#getClearedJobIdsList}. */
    synchronized void recordClearedJob(long jobId) throws IOException {
        if (!clearedJobIds.contains(jobId)) {
            journal.writeRecord(identity.toBuilder().addClearedJobIds(jobId));
            clearedJobIds.add(jobId);
        }
    }

    /** {@code completion} is empty if the call has failed. */
    synchronized void recordEnd(ByteString completion, Map<Long, Boolean> removalsByJobId, List<Long> succeededJobIds)
            throws IOException {
        inputs.getOldStatesByTaskPath().forEach((path, state) -> {
            if (!isWithin(path, writtenTrees)) {
                oldStatesByPath.putIfAbsent(path, state);
            }
        });
        Map<String, Long> newStates = new HashMap<>();
        for (String tree : writtenTrees) {
            newStates.putAll(cluster.readStates(tree, PathDepth.PATH_DEPTH_TREE));
        }
        for (String path : oldStatesByPath.keySet()) {
            if (!isWithin(path, writtenTrees)) {
                newStates.put(path, cluster.readState(path));
            }
        }
        DriverCall.Builder record = identity.toBuilder()
                .mergeFrom(localRemovals.build())
                .setEnded(true)
                .setCompletion(completion)
                .putAllRemovalsByJobId(removalsByJobId)
                .addAllDrainedJobIds(drainedJobIds)
                .addAllClearedJobIds(clearedJobIds)
                .addAllSucceededJobIds(succeededJobIds)
                .putAllOutputPathsByVersion(outputPathsByVersion)
                .addAllLocalPaths(localPaths)
                .addAllLocalInputPaths(localInputPaths)
                .addAllChangedTables(changedTables)
                .addAllWrittenPaths(writtenTrees)
                .addAllOutputPaths(outputPaths);
        addWrittenInputs(record, newStates);
        for (String path : Sets.union(oldStatesByPath.keySet(), newStates.keySet())) {
            long oldState = oldStatesByPath.getOrDefault(path, ABSENT);
            long newState = newStates.getOrDefault(path, ABSENT);
            if (oldState != newState) {
                record.addChanges(createChange(path, oldState, newState));
            }
        }
        List<InputFile> inputFiles = inputs.streamOriginalInputs().toList();
        for (InputFile file : inputFiles) {
            long newState = newStates.getOrDefault(file.getPath(), ABSENT);
            if (newState != file.getVersion()
                    && (isWithin(file.getPath(), writtenTrees) || oldStatesByPath.containsKey(file.getPath()))) {
                record.addReplacedInputs(createChange(file.getPath(), file.getVersion(), newState));
            }
        }
        movedInputPaths.forEach(path -> addMovedInput(record, path, newStates.getOrDefault(path, ABSENT)));
        addVersionBounds(record, inputFiles);
        journal.writeRecord(record);
    }

    /** A file that the driver has written for a job and then changed may be the upload of any removed local input. */
    private void addWrittenInputs(DriverCall.Builder record, Map<String, Long> newStates) {
        writtenInputsByOutput.forEach((outputPath, files) -> {
            for (InputFile file : files) {
                if (newStates.getOrDefault(file.getPath(), ABSENT) != file.getVersion()
                        && !isWithin(file.getPath(), outputPaths)) {
                    record.clearRelocatedPaths();
                }
                if (outputPaths.contains(outputPath)
                        ? newStates.containsKey(outputPath)
                        : newStates.getOrDefault(file.getPath(), ABSENT) == file.getVersion()
                                && !isWithin(file.getPath(), outputPaths)) {
                    record.addWrittenInputs(WrittenInput.newBuilder()
                            .setOutputPath(outputPath)
                            .setPath(file.getPath())
                            .setVersion(file.getVersion()));
                }
            }
        });
    }

    private static void addVersionBounds(DriverCall.Builder record, List<InputFile> files) {
        files.stream().mapToLong(InputFile::getVersion).sorted().forEach(version -> {
            int lastIndex = record.getInputVersionBoundsCount() - 1;
            if (lastIndex >= 0 && record.getInputVersionBounds(lastIndex) >= version) {
                record.setInputVersionBounds(lastIndex, version + 1);
            } else {
                record.addInputVersionBounds(version).addInputVersionBounds(version + 1);
            }
        });
    }

    static PathChange createChange(String path, long oldState, long newState) {
        return PathChange.newBuilder()
                .setPath(path)
                .setOldState(oldState)
                .setNewState(newState)
                .build();
    }
}
