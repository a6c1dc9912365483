package dev.cordon.client.submit;

import static dev.cordon.client.submit.PathStates.ABSENT;
import static dev.cordon.client.submit.PathStates.findTree;
import static dev.cordon.client.submit.PathStates.isWithin;
import static dev.cordon.client.submit.PathStates.listAncestors;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.job.JobSpec;
import dev.cordon.protocol.job.OutputRule;
import dev.cordon.protocol.run.DriverCall;
import dev.cordon.protocol.run.PathChange;
import dev.cordon.protocol.run.WrittenInput;
import dev.cordon.storage.CatalogClient;
import java.io.File;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a further call of a driver after the run has moved, deleted or replaced its input. It may continue with the remaining
 * work, but not destroy any file that an earlier call left, nor compute a result again from what remains. Thread-safe.
 */
final class ConsumedInputGuard {
    private final SortedMap<String, Long> consumedInputs;
    private final List<DriverCall> ownCalls;
    private final CatalogClient catalog;
    private final PathStates cluster;
    private final InterruptedCalls.PendingJobs earlierJobs;
    /** Whether all input is where the earlier calls read it, so that their results can be computed again. */
    private final boolean isRepeatable;

    private final Set<String> ownTrees = new HashSet<>();
    private final Set<String> ownOutputs = new HashSet<>();
    private final Set<String> writtenTrees = new HashSet<>();
    private final Set<String> consumedAncestors = new HashSet<>();
    /** Of these, the earlier calls have moved, deleted or replaced the original content. */
    private final Set<String> changedAncestors = new HashSet<>();

    private final Set<Long> resultVersions = new HashSet<>();
    /** The outputs that a job can compute again from intact uploads, until this call reads or replaces them. */
    private final Set<String> recomputableOutputs = new HashSet<>();

    private final Set<String> deferredDeletions = new HashSet<>();
    private final Map<String, Set<String>> requiredInputsByOutput = new HashMap<>();
    private final Set<String> intermediateTrees = new HashSet<>();
    private final Set<String> localPaths = new HashSet<>();
    /** The first path of each file that an earlier call may have moved in order to read it, until this call reads it. */
    private final Map<Long, String> oldPathsByVersion = new HashMap<>();

    private final Map<Long, String> outputPathsByVersion = new HashMap<>();
    private @Nullable IOException refusal;

    /** {@code consumedInputs} is a result of {@link CallHistory#listConsumedInputs}. The calls are listed latest first. */
    ConsumedInputGuard(
            SortedMap<String, Long> consumedInputs,
            List<DriverCall> ownCalls,
            List<DriverCall> laterCalls,
            CatalogClient catalog,
            InterruptedCalls.PendingJobs earlierJobs)
            throws IOException {
        this.consumedInputs = consumedInputs;
        this.ownCalls = ownCalls;
        this.catalog = catalog;
        cluster = PathStates.fromCatalog(catalog);
        this.earlierJobs = earlierJobs;
        isRepeatable = CallHistory.areRelocated(consumedInputs.keySet(), ownCalls);
        ownCalls.forEach(this::addOutputs);
        ownCalls.stream().takeWhile(call -> call.getCompletion().isEmpty()).forEach(this::addMovedFiles);
        consumedInputs.forEach((path, version) -> {
            consumedAncestors.addAll(listAncestors(path));
            oldPathsByVersion.put(version, path);
        });
        if (isRepeatable && !consumedInputs.isEmpty()) {
            for (DriverCall call : ownCalls) {
                for (WrittenInput input : call.getWrittenInputsList()) {
                    addRequiredInput(input);
                }
            }
        }
        if (!isRepeatable) {
            ownTrees.addAll(ownOutputs);
            for (DriverCall call : ownCalls) {
                ownTrees.addAll(call.getWrittenPathsList());
                localPaths.addAll(call.getLocalPathsList());
                call.getChangesList().stream()
                        .filter(change -> change.getOldState() > 0)
                        .forEach(change -> changedAncestors.addAll(listAncestors(change.getPath())));
            }
            for (String tree : ownTrees) {
                resultVersions.addAll(
                        cluster.readStates(tree, PathDepth.PATH_DEPTH_TREE).values());
            }
            resultVersions.remove(PathStates.DIRECTORY);
            addRecomputableOutputs();
            Iterables.concat(ownCalls, laterCalls).forEach(call -> writtenTrees.addAll(call.getWrittenPathsList()));
        }
    }

    /** Applies if each consumed input is a local file that a job has read in the cluster, under the same name. */
    private void addRecomputableOutputs() throws IOException {
        List<WrittenInput> inputs = ownCalls.stream()
                .flatMap(call -> call.getWrittenInputsList().stream())
                .toList();
        Set<String> names = inputs.stream()
                .map(input -> new File(input.getPath()).getName())
                .collect(Collectors.toSet());
        if (!consumedInputs.keySet().stream()
                .allMatch(path -> path.startsWith(LocalInputs.PREFIX) && names.contains(new File(path).getName()))) {
            return;
        }
        boolean areIntact = ownCalls.stream().allMatch(DriverCall::getEnded);
        for (WrittenInput input : inputs) {
            areIntact = areIntact && cluster.readState(input.getPath()) == input.getVersion();
            addRequiredInput(input);
        }
        if (areIntact) {
            recomputableOutputs.addAll(requiredInputsByOutput.keySet());
            // No job restores what the driver has added to an output.
            ownTrees.forEach(tree -> listAncestors(tree).stream().skip(1).forEach(recomputableOutputs::remove));
        }
    }

    /** A user may have deleted a relocated input, as one that has failed the job. */
    private void addRequiredInput(WrittenInput input) throws IOException {
        Set<String> requiredPaths = requiredInputsByOutput.computeIfAbsent(input.getOutputPath(), _ -> new HashSet<>());
        if (!isWithin(input.getPath(), ownOutputs) && (!isRepeatable || cluster.readState(input.getPath()) != ABSENT)) {
            requiredPaths.add(input.getPath());
        }
    }

    /** Whether the deletion of {@code path} is left to the job that replaces it, so that it stays if the driver submits none. */
    synchronized boolean tryDeferDeletion(String path) throws IOException {
        if (!recomputableOutputs.contains(path)
                || isWithin(path, intermediateTrees)
                || cluster.readState(path) == ABSENT) {
            return false;
        }
        deferredDeletions.add(path);
        return true;
    }

    private void addOutputs(DriverCall call) {
        Set<String> outputs = Set.copyOf(call.getOutputPathsList());
        ownOutputs.addAll(outputs);
        for (PathChange change : call.getChangesList()) {
            findTree(change.getPath(), outputs)
                    .ifPresent(output -> outputPathsByVersion.put(change.getNewState(), output));
        }
        outputPathsByVersion.putAll(call.getOutputPathsByVersionMap());
    }

    /** A job's output that was moved and not read is a backup. */
    private void addMovedFiles(DriverCall call) {
        Set<String> paths =
                call.getChangesList().stream().map(PathChange::getPath).collect(Collectors.toSet());
        for (PathChange change : call.getChangesList()) {
            if (change.getOldState() > 0
                    && listAncestors(change.getPath()).stream()
                            .noneMatch(tree -> ownOutputs.contains(tree) || paths.contains(tree + "/_SUCCESS"))) {
                oldPathsByVersion.put(change.getOldState(), change.getPath());
            }
        }
    }

    /** Precedes the deletion or replacement of anything at or below {@code path}, which may itself be an empty marker. */
    synchronized void checkWrite(String path) throws IOException {
        earlierJobs.checkInputsUnchanged();
        if (resultVersions.isEmpty() && oldPathsByVersion.isEmpty()) {
            return;
        }
        for (Map.Entry<String, Long> file :
                cluster.readStates(path, PathDepth.PATH_DEPTH_TREE).entrySet()) {
            if (oldPathsByVersion.get(file.getValue()) instanceof String oldPath
                    && (consumedInputs.containsKey(oldPath) || cluster.readState(oldPath) == ABSENT)) {
                throw refuse(oldPath, "it would delete that file, which is now " + file.getKey());
            }
            if (resultVersions.contains(file.getValue())
                    && !isWithin(file.getKey(), intermediateTrees)
                    && !(file.getKey().equals(path) && catalog.getFile(path).getLength() == 0)) {
                throw refuse("it would replace its earlier output " + file.getKey());
            }
        }
    }

    /** Precedes a rename. A second rotation of a directory would move the result of the first. */
    synchronized void checkRename(String source, String target) throws IOException {
        if ((consumedAncestors.contains(source) || changedAncestors.contains(source))
                && (cluster.readState(source) != ABSENT || cluster.readState(target) == ABSENT)) {
            throw refuse("it would move " + source + " again");
        }
    }

    /** Precedes the deletion or replacement of the absolute local {@code path}. */
    synchronized void checkLocalChange(String path) throws IOException {
        earlierJobs.checkInputsUnchanged();
        if (!localPaths.isEmpty()
                && Streams.stream(Files.fileTraverser().breadthFirst(new File(path)))
                        .anyMatch(file -> file.isFile() && file.length() > 0 && isWithin(file.getPath(), localPaths))) {
            throw refuse("it would replace its earlier local output " + path);
        }
    }

    /** Precedes the deletion of rows that an earlier job may have written to a database. */
    synchronized void checkDeletion() throws IOException {
        if (!isRepeatable) {
            throw refuse("it would delete the rows that its earlier job wrote");
        }
    }

    /** The driver may delete a moved input once it has read it. */
    synchronized void recordReads(List<InputFile> files) throws IOException {
        for (InputFile file : files) {
            if (isWithin(file.getPath(), deferredDeletions)) {
                throw refuse("it would replace its earlier output " + file.getPath());
            }
            oldPathsByVersion.remove(file.getVersion());
            if (!recomputableOutputs.isEmpty()) {
                findTree(file.getPath(), recomputableOutputs).ifPresent(recomputableOutputs::remove);
            }
        }
    }

    /** Precedes a submission. An earlier output that a job reads is an intermediate result, which the driver may delete. */
    synchronized void checkJob(JobSpec spec, List<InputFile> files) throws IOException {
        earlierJobs.checkInputsUnchanged();
        String outputPath = spec.getOutputPath();
        Predicate<InputFile> isOwnResult = file -> outputPath.equals(outputPathsByVersion.get(file.getVersion()));
        if (files.stream().filter(isOwnResult).findFirst().orElse(null) instanceof InputFile result
                && files.stream()
                        .filter(isOwnResult.negate())
                        .anyMatch(file -> wasRead(file) || !ownCalls.stream().allMatch(DriverCall::getEnded))) {
            throw refuse(result.getPath(), "its job would add the same input to its earlier result again");
        }
        if (consumedInputs.isEmpty()) {
            return;
        }
        if (files.isEmpty() || lacksRequiredInput(spec, files) || (!isRepeatable && hasOtherInput(spec, files))) {
            throw refuse("its job would not read the input that the earlier one did");
        }
        files.forEach(file -> findTree(file.getPath(), ownTrees).ifPresent(intermediateTrees::add));
        if (recomputableOutputs.remove(outputPath) && spec.getOutputRule() == OutputRule.OUTPUT_RULE_RESUME) {
            deferredDeletions.remove(outputPath);
            intermediateTrees.add(outputPath);
        }
    }

    private boolean lacksRequiredInput(JobSpec spec, List<InputFile> files) {
        return requiredInputsByOutput.get(spec.getOutputPath()) instanceof Set<String> requiredPaths
                && !files.stream()
                        .map(InputFile::getPath)
                        .collect(Collectors.toSet())
                        .containsAll(requiredPaths);
    }

    private boolean hasOtherInput(JobSpec spec, List<InputFile> files) {
        Set<Long> consumedVersions = Set.copyOf(consumedInputs.values());
        if (files.stream()
                .anyMatch(file -> !consumedVersions.contains(file.getVersion()) && isReplacement(file.getPath()))) {
            return true;
        }
        return !files.stream()
                        .map(InputFile::getVersion)
                        .collect(Collectors.toSet())
                        .containsAll(consumedVersions)
                && (consumedAncestors.stream().anyMatch(new InputPatterns(spec.getSettingsMap())::matchesPath)
                        || (ownOutputs.contains(spec.getOutputPath())
                                && files.stream().allMatch(this::wasRead)));
    }

    private boolean wasRead(InputFile file) {
        return ownCalls.stream().anyMatch(call -> CallHistory.hasRead(call, file.getVersion()));
    }

    /** Whether the run has written the file {@code path} at, beside or in the tree of a consumed input, as with running totals. */
    private boolean isReplacement(String path) {
        List<String> ancestors = listAncestors(path);
        return consumedInputs.containsKey(path)
                || (writtenTrees.contains(path) && consumedAncestors.contains(ancestors.get(1)))
                || ancestors.stream().anyMatch(tree -> writtenTrees.contains(tree) && consumedAncestors.contains(tree));
    }

    InterruptedCalls.PendingJobs getEarlierJobs() {
        return earlierJobs;
    }

    /** A driver that has caught a refusal fails nevertheless. */
    synchronized Optional<IOException> findRefusal() {
        return Optional.ofNullable(refusal);
    }

    /** Precedes the driver's success. */
    synchronized void checkDeferredDeletions() throws IOException {
        if (!deferredDeletions.isEmpty()) {
            throw refuse("it would delete its earlier output " + String.join(", ", deferredDeletions));
        }
    }

    /** Returns the exception to throw. {@code reason} says what is wrong with a further call. */
    IOException refuse(String reason) {
        return refuse(consumedInputs.firstKey(), reason);
    }

    IOException refuse(String inputPath, String reason) {
        return recordRefusal(
                "This run has moved, deleted or replaced the driver's input " + inputPath + ", and " + reason);
    }

    /** Returns the exception to throw. */
    synchronized IOException recordRefusal(String message) {
        refusal = new IOException(message + "; restore that input, or leave the driver out of the manifest");
        return refusal;
    }
}
