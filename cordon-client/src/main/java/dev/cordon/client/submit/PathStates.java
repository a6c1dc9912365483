package dev.cordon.client.submit;

import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.PathDigests;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Reads the states of cluster paths, as {@link dev.cordon.protocol.run.PathChange} defines them. */
@FunctionalInterface
interface PathStates {
    long ABSENT = 0;
    long DIRECTORY = -1;
    long UNKNOWN = -2;

    /** Returns a mutable map with {@code path} and its entries down to {@code depth}. Absent paths are left out. */
    Map<String, Long> readStates(String path, PathDepth depth) throws IOException;

    default long readState(String path) throws IOException {
        if (path.startsWith(LocalInputs.PREFIX)) {
            return new File(path.substring(LocalInputs.PREFIX.length())).length() > 0 ? LocalInputs.VERSION : ABSENT;
        }
        return readStates(path, PathDepth.PATH_DEPTH_STATUS).getOrDefault(path, ABSENT);
    }

    static PathStates fromCatalog(CatalogClient catalog) {
        return (path, depth) -> {
            List<PathStatus> statuses = new ArrayList<>();
            try {
                statuses.add(catalog.getStatus(path, false));
                if (depth != PathDepth.PATH_DEPTH_STATUS && statuses.getFirst().getDirectory()) {
                    statuses.addAll(catalog.listStatus(path, depth == PathDepth.PATH_DEPTH_TREE, false));
                }
            } catch (FileNotFoundException e) {
                return new HashMap<>();
            }
            Map<String, Long> states = new HashMap<>();
            statuses.forEach(status -> states.put(
                    status.getEntry().getPath(),
                    status.getDirectory() ? DIRECTORY : status.getEntry().getVersion()));
            return states;
        };
    }

    /** The {@link PathDigests} digest of {@code states}, a result of {@link #readStates} for the same arguments. */
    static String computeDigest(String path, PathDepth depth, Map<String, Long> states) {
        long rootState = states.getOrDefault(path, ABSENT);
        if (rootState == ABSENT) {
            return PathDigests.ABSENT;
        }
        boolean isListing = depth != PathDepth.PATH_DEPTH_STATUS && rootState == DIRECTORY;
        return PathDigests.computeDigest(states.entrySet().stream()
                .filter(entry -> entry.getKey().equals(path) != isListing)
                .map(entry -> PathStatus.newBuilder()
                        .setDirectory(entry.getValue() == DIRECTORY)
                        .setEntry(FileEntry.newBuilder().setPath(entry.getKey()).setVersion(entry.getValue()))
                        .build())
                .toList());
    }

    static boolean isWithin(String path, Set<String> trees) {
        return !trees.isEmpty() && listAncestors(path).stream().anyMatch(trees::contains);
    }

    /** The innermost of {@code trees} that contains {@code path}. */
    static Optional<String> findTree(String path, Set<String> trees) {
        return listAncestors(path).stream().filter(trees::contains).findFirst();
    }

    /** The absolute {@code path} itself, then its parent, and so on to the root. */
    static List<String> listAncestors(String path) {
        List<String> ancestors = new ArrayList<>();
        for (int end = path.length(); end > 1; end = path.lastIndexOf('/', end - 1)) {
            ancestors.add(path.substring(0, end));
        }
        ancestors.add("/");
        return ancestors;
    }
}
