package dev.cordon.client.submit;

import com.google.common.collect.Iterables;
import dev.cordon.protocol.InputManifest;
import dev.cordon.protocol.job.InputFile;
import dev.cordon.protocol.run.DriverCall;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * Restricts a driver that failed after the run had moved, deleted or replaced its input. It may continue with the remaining
 * work, but not replace a result of that input, nor compute it again from what is left. Thread-safe.
 */
final class ConsumedInputGuard {
    private final SortedSet<String> consumedPaths;
    private final Set<String> protectedTrees = new HashSet<>();
    private final Set<String> writtenTrees = new HashSet<>();
    private final Set<String> consumedAncestors = new HashSet<>();
    private final PathStates cluster;
    private @Nullable IOException refusal;

    ConsumedInputGuard(
            SortedSet<String> consumedPaths,
            List<DriverCall> ownCalls,
            List<DriverCall> laterCalls,
            PathStates cluster) {
        this.consumedPaths = consumedPaths;
        this.cluster = cluster;
        if (!consumedPaths.isEmpty()) {
            ownCalls.forEach(call -> protectedTrees.addAll(call.getOutputPathsList()));
            if (protectedTrees.isEmpty()) {
                // The results of a driver without a job's output are its own files.
                ownCalls.forEach(call -> protectedTrees.addAll(call.getWrittenPathsList()));
            }
            Iterables.concat(ownCalls, laterCalls).forEach(call -> writtenTrees.addAll(call.getWrittenPathsList()));
            consumedPaths.forEach(path -> consumedAncestors.addAll(PathStates.listAncestors(path)));
        }
    }

    /** Precedes the deletion or replacement of anything at or below {@code path}. */
    synchronized void checkWrite(String path) throws IOException {
        for (String tree : List.copyOf(protectedTrees)) {
            boolean isInside = PathStates.isWithin(path, Set.of(tree));
            if (isInside || PathStates.isWithin(tree, Set.of(path))) {
                if (cluster.readState(isInside ? path : tree) != PathStates.ABSENT) {
                    throw refuse("it would replace its earlier output " + tree);
                }
                if (!isInside || path.equals(tree)) {
                    protectedTrees.remove(tree);
                }
            }
        }
    }

    /** Precedes the deletion of rows that an earlier job may have written to a database. */
    synchronized void checkDeletion() throws IOException {
        if (!consumedPaths.isEmpty()) {
            throw refuse("it would delete the rows that its earlier job wrote");
        }
    }

    /** Precedes a submission. An earlier output that a job reads is an intermediate result, which the driver may delete. */
    synchronized void checkJob(InputManifest manifest) throws IOException {
        if (consumedPaths.isEmpty()) {
            return;
        }
        List<String> paths =
                manifest.getFiles().stream().map(InputFile::getPath).toList();
        if (paths.isEmpty() || paths.stream().anyMatch(this::isReplacement)) {
            throw refuse("its job would not read the input that the earlier one did");
        }
        paths.forEach(path -> PathStates.listAncestors(path).forEach(protectedTrees::remove));
    }

    /** Whether the run has written the file {@code path} at, beside or in the tree of a consumed input, as with running totals. */
    private boolean isReplacement(String path) {
        List<String> ancestors = PathStates.listAncestors(path);
        return consumedPaths.contains(path)
                || (writtenTrees.contains(path) && consumedAncestors.contains(ancestors.get(1)))
                || ancestors.stream().anyMatch(tree -> writtenTrees.contains(tree) && consumedAncestors.contains(tree));
    }

    /** A driver that has caught a refusal fails nevertheless. */
    synchronized Optional<IOException> findRefusal() {
        return Optional.ofNullable(refusal);
    }

    /** Returns the exception to throw. {@code reason} says what is wrong with a further call. */
    synchronized IOException refuse(String reason) {
        refusal = new IOException("This run has moved, deleted or replaced the driver's input " + consumedPaths.first()
                + ", and " + reason + "; restore that input, or leave the driver out of the manifest");
        return refusal;
    }
}
