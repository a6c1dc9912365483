package dev.cordon.coordinator.catalog;

import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.PathState;
import dev.cordon.protocol.cataloglog.StoredJob;
import dev.cordon.storage.PathDigests;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Erases the paths that a job's tasks may have composed from purged values, and keeps those by which a later purge finds the
 * job: a path that never held data is dropped, and one below a purged path is replaced by that path's whole tree.
 */
record PathRedactor(Set<String> purgedPaths) {
    /** No current state has this digest, so a resume repeats a driver that has recorded it. */
    private static final String ERASED_DIGEST = "purged";

    /** Stands for the erased states. No task's read of this path is recorded. */
    private static final PathState MARKER = PathState.newBuilder()
            .setPath(JobTable.INTERNAL_DIRECTORY)
            .setDigest(ERASED_DIGEST)
            .build();

    static boolean hasErasedPaths(StoredJob job) {
        return job.getPathStatesList().contains(MARKER);
    }

    StoredJob redactPathStates(StoredJob job) {
        Set<PathState> states = new LinkedHashSet<>();
        for (PathState state : job.getPathStatesList()) {
            String path = findPurgedAncestor(state.getPath());
            if (state.getDigest().equals(PathDigests.ABSENT) && state.getOldState() == 0) {
                states.add(MARKER);
            } else if (path.equals(state.getPath()) || state.equals(MARKER)) {
                states.add(state);
            } else {
                PathState.Builder tree = state.toBuilder()
                        .setPath(path)
                        .setDepth(PathDepth.PATH_DEPTH_TREE)
                        .setDigest(ERASED_DIGEST);
                states.add(tree.build());
                states.add(MARKER);
            }
        }
        return job.toBuilder().clearPathStates().addAllPathStates(states).build();
    }

    /** Also for a job that only inherited these paths from its stage's last success. */
    StoredJob removeCreatedPaths(StoredJob job) {
        if (job.getJobIdsByCreatedPathCount() == 0) {
            return job;
        }
        StoredJob.Builder redacted = job.toBuilder();
        job.getJobIdsByCreatedPathMap().keySet().stream()
                .filter(path -> !findPurgedAncestor(path).equals(path))
                .forEach(redacted::removeJobIdsByCreatedPath);
        return redacted.build();
    }

    /** The highest purged path above {@code path}, or else {@code path}. */
    private String findPurgedAncestor(String path) {
        String highest = path;
        for (String ancestor = path; !ancestor.equals(CatalogPaths.ROOT); ancestor = CatalogPaths.getParent(ancestor)) {
            if (purgedPaths.contains(ancestor)) {
                highest = ancestor;
            }
        }
        return highest;
    }
}
