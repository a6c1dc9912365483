package dev.cordon.storage.hadoop;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where the open streams of one driver or task will publish their files. On Hadoop such a file already exists, so its
 * writer can rename, delete or replace it. Thread-safe.
 */
public final class PendingFiles {
    record Target(String path, boolean overwrite) {
        boolean isWithin(String directory) {
            return path.equals(directory) || path.startsWith(directory + "/");
        }
    }

    private final IdentityHashMap<Object, Target> targetsByStream = new IdentityHashMap<>();

    private final Set<String> movedPaths = new HashSet<>();

    /** Whether a stream is open at a path from which its writer has moved a file or a directory. */
    public synchronized boolean replacesMovedFile() {
        return movedPaths.stream().anyMatch(this::containsFileWithin);
    }

    public synchronized boolean hasMovedFiles() {
        return !movedPaths.isEmpty();
    }

    synchronized void addStream(Object stream, Target target) {
        discardFiles(target.path);
        targetsByStream.put(stream, target);
    }

    /** Returns null if the stream's file was deleted or replaced. */
    synchronized @Nullable Target removeStream(Object stream) {
        return targetsByStream.remove(stream);
    }

    synchronized boolean containsFile(String path) {
        return targetsByStream.values().stream().anyMatch(target -> target.path.equals(path));
    }

    synchronized boolean containsFileWithin(String path) {
        return targetsByStream.values().stream().anyMatch(target -> target.isWithin(path));
    }

    /** The parent directories of the files below {@code directory}. */
    synchronized List<String> listParentsBelow(String directory) {
        return targetsByStream.values().stream()
                .map(Target::path)
                .filter(path -> path.startsWith(directory + "/"))
                .map(path -> path.substring(0, path.lastIndexOf('/')))
                .distinct()
                .toList();
    }

    /** Returns whether a file was at or below {@code path}. */
    synchronized boolean discardFiles(String path) {
        return targetsByStream.values().removeIf(target -> target.isWithin(path));
    }

    synchronized void moveFiles(String source, String destination, boolean overwrite) {
        if (!source.equals(destination)) {
            movedPaths.add(source);
            discardFiles(destination);
            targetsByStream.replaceAll((_, target) -> target.isWithin(source)
                    ? new Target(destination + target.path.substring(source.length()), target.overwrite || overwrite)
                    : target);
        }
    }
}
