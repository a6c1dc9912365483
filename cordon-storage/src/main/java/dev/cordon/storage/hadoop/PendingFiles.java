package dev.cordon.storage.hadoop;

import dev.cordon.protocol.files.PathAttributes;
import dev.cordon.storage.BlobOutputStream;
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
    record Target(BlobOutputStream stream, String path, boolean overwrite, PathAttributes attributes) {
        boolean isWithin(String directory) {
            return directory.equals("/") || path.equals(directory) || path.startsWith(directory + "/");
        }

        String getParent() {
            return CordonFileSystem.getParent(path);
        }
    }

    private final IdentityHashMap<BlobOutputStream, Target> targetsByStream = new IdentityHashMap<>();

    private final Set<String> movedPaths = new HashSet<>();

    /** Whether a stream is open at a path from which its writer has moved a file or a directory. */
    public synchronized boolean replacesMovedFile() {
        return movedPaths.stream().anyMatch(path -> !listFiles(path).isEmpty());
    }

    public synchronized boolean hasMovedFiles() {
        return !movedPaths.isEmpty();
    }

    synchronized void addStream(Target target) {
        discardFiles(target.path);
        targetsByStream.put(target.stream, target);
    }

    /** Returns null if the stream is closed, or its file was deleted or replaced. */
    synchronized @Nullable Target findTarget(BlobOutputStream stream) {
        return targetsByStream.get(stream);
    }

    /** Returns null if the stream's file was deleted or replaced. */
    synchronized @Nullable Target removeStream(BlobOutputStream stream) {
        return targetsByStream.remove(stream);
    }

    synchronized @Nullable Target findFile(String path) {
        return targetsByStream.values().stream()
                .filter(target -> target.path.equals(path))
                .findFirst()
                .orElse(null);
    }

    boolean containsFile(String path) {
        return findFile(path) != null;
    }

    synchronized boolean containsAncestor(String path) {
        return targetsByStream.values().stream().anyMatch(target -> path.startsWith(target.path + "/"));
    }

    /** The files at or below {@code path}. */
    synchronized List<Target> listFiles(String path) {
        return targetsByStream.values().stream()
                .filter(target -> target.isWithin(path))
                .toList();
    }

    synchronized void setAttributes(BlobOutputStream stream, PathAttributes attributes) {
        targetsByStream.computeIfPresent(
                stream, (_, target) -> new Target(stream, target.path, target.overwrite, attributes));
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
                    ? new Target(
                            target.stream,
                            destination + target.path.substring(source.length()),
                            target.overwrite || overwrite,
                            target.attributes)
                    : target);
        }
    }
}
