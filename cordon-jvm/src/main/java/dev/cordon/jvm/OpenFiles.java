package dev.cordon.jvm;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** What the exit of its JVM does for a task or a driver on Hadoop: it completes open streams, and deletes marked paths. Thread-safe. */
public final class OpenFiles implements Closeable {
    private final Set<FSDataOutputStream> streams = ConcurrentHashMap.newKeySet();
    private final Map<Path, FileSystem> markedPaths = new ConcurrentHashMap<>();

    public FSDataOutputStream trackStream(FSDataOutputStream stream) {
        FSDataOutputStream tracked = new FSDataOutputStream(stream, null, stream.getPos()) {
            @Override
            public void close() throws IOException {
                streams.remove(this);
                super.close();
            }
        };
        streams.add(tracked);
        return tracked;
    }

    public void deleteOnExit(FileSystem fileSystem, Path path) {
        markedPaths.put(fileSystem.makeQualified(path), fileSystem);
    }

    public boolean cancelDeleteOnExit(FileSystem fileSystem, Path path) {
        return markedPaths.remove(fileSystem.makeQualified(path)) != null;
    }

    /** For a committer that copies or measures the task's files. It may still write to the streams. */
    public void flushStreams() throws IOException {
        for (FSDataOutputStream stream : streams) {
            stream.flush();
        }
    }

    @Override
    public void close() throws IOException {
        for (FSDataOutputStream stream : List.copyOf(streams)) {
            stream.close();
        }
        for (FileSystem fileSystem : List.copyOf(markedPaths.values())) {
            deleteMarkedPaths(fileSystem);
        }
    }

    /** Deletes the paths that were marked through {@code fileSystem}, as its {@code close} does on Hadoop. */
    public void deleteMarkedPaths(FileSystem fileSystem) throws IOException {
        for (Path path : List.copyOf(markedPaths.keySet())) {
            if (markedPaths.remove(path, fileSystem)) {
                fileSystem.delete(path, true);
            }
        }
    }
}
