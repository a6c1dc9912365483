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

    private final Set<Long> drainedJobIds = new HashSet<>();
    private boolean hasPartialRecords;
    private boolean hasReplacedInput;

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
    synchronized void recordStart() throws IOException {
        writePartialRecord(identity.toBuilder());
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
        hasReplacedInput |= record.getReplacedInputsCount() > 0;
        if (record.getChangesCount() + record.getReplacedInputsCount() > 0
                || (hasReplacedInput && !unstoredTrees.isEmpty())) {
            writePartialRecord(record.addAllWrittenPaths(unstoredTrees).addAllOutputPaths(outputPaths));
            unstoredTrees.clear();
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

    /** A job is about to create the directory {@code path}. */
    synchronized void recordOutput(String path) {
        outputPaths.add(path);
    }

    /** The job that {@link #recordOutput} announced has failed. */
    synchronized void discardOutput(String path) {
        outputPaths.remove(path);
    }

    synchronized void recordRename(String source, String target) {
        if (isWithin(source, outputPaths)) {
            outputPaths.add(target);
        }
    }

    /** Precedes the deletion of database rows that the job {@code jobId} may have written. */
    synchronized void recordRemoval(long jobId) throws IOException {
        writePartialRecord(identity.toBuilder().putRemovalsByJobId(jobId, false));
    }

    /** Precedes the move of the database rows of the job {@code jobId} to another table. */
    synchronized void recordDrain(long jobId) throws IOException {
        if (!drainedJobIds.contains(jobId)) {
            writePartialRecord(identity.toBuilder().addDrainedJobIds(jobId));
            drainedJobIds.add(jobId);
        }
    }

    private void writePartialRecord(DriverCall.Builder record) throws IOException {
        hasPartialRecords = true;
        journal.writeRecord(record);
    }

    /** {@code completion} is empty if the call has failed. */
    synchronized void recordEnd(ByteString completion, Map<Long, Boolean> removalsByJobId) throws IOException {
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
                .setEnded(true)
                .setCompletion(completion)
                .putAllRemovalsByJobId(removalsByJobId)
                .addAllDrainedJobIds(drainedJobIds)
                .addAllWrittenPaths(writtenTrees)
                .addAllOutputPaths(outputPaths);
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
        addVersionBounds(record, inputFiles);
        journal.writeRecord(record);
        if (hasPartialRecords) {
            journal.deletePartialRecords(identity.getCallId());
        }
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
