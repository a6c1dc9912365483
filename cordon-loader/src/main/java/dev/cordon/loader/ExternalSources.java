package dev.cordon.loader;

import com.google.common.io.MoreFiles;
import dev.cordon.ingest.InvalidInputException;
import dev.cordon.ingest.policy.Policy;
import dev.cordon.loader.ExternalFileSystems.Access;
import dev.cordon.loader.typed.FileInput;
import dev.cordon.protocol.load.ExternalFiles;
import dev.cordon.protocol.load.SourceLocation;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** Lists and opens the external files of one call on a trusted worker. Thread-safe. */
final class ExternalSources implements Closeable {
    private final ExternalFileSystems configured;
    private final Map<URI, FileSystem> fileSystemsByRoot = new HashMap<>();

    ExternalSources(ExternalFileSystems configured) {
        this.configured = configured;
    }

    /** The file, or the files below the directory that are not {@link SourceList#isIgnored}, in order. */
    ExternalFiles listFiles(Path root) throws IOException {
        ExternalFiles.Builder listing = ExternalFiles.newBuilder();
        FileStatus status = getFileSystem(root).getFileStatus(root);
        addFiles(root, status, status.isDirectory() ? "" : root.getName(), listing);
        return listing.setIsFile(!status.isDirectory()).build();
    }

    private void addFiles(Path path, FileStatus status, String relativePath, ExternalFiles.Builder listing)
            throws IOException {
        if (!status.isDirectory()) {
            listing.addFilesBuilder()
                    .setUri(path.toUri().toString())
                    .setRelativePath(relativePath)
                    .setLength(status.getLen());
            return;
        }
        FileSystem fileSystem = getFileSystem(path);
        Map<String, FileStatus> children = new TreeMap<>();
        for (FileStatus child : fileSystem.listStatus(path)) {
            children.put(child.getPath().getName(), child);
        }
        URI resolved = fileSystem.resolvePath(path).toUri();
        if ("file".equals(resolved.getScheme())) {
            checkListing(java.nio.file.Path.of(resolved.getPath()), children.keySet());
        }
        if (SourceList.mayBeUnmounted(children.keySet())) {
            listing.addEmptyDirectories(relativePath);
        }
        for (Map.Entry<String, FileStatus> child : children.entrySet()) {
            String name = child.getKey();
            if (!SourceList.isIgnored(name)) {
                addFiles(
                        resolveName(path, name),
                        child.getValue(),
                        relativePath.isEmpty() ? name : relativePath + "/" + name,
                        listing);
            }
        }
    }

    /** Hadoop's local listing silently omits each entry whose status it cannot read. */
    private static void checkListing(java.nio.file.Path directory, Set<String> listedNames) throws IOException {
        for (java.nio.file.Path entry : MoreFiles.listFiles(directory)) {
            String name = entry.getFileName().toString();
            if (SourceList.isIgnored(name)) {
                continue;
            }
            SourceList.checkName(entry);
            if (!listedNames.contains(name)) {
                throw new InvalidInputException(entry
                        + (Files.isSymbolicLink(entry)
                                ? ": the target of the symbolic link is absent or inaccessible"
                                : ": the entry is inaccessible, or changed during the listing"));
            }
        }
    }

    /** Hadoop's own resolution takes a name with a colon for a URI. */
    static Path resolveName(Path directory, String relativePath) {
        return new Path(directory, new Path(null, null, "./" + relativePath));
    }

    InputStream openFile(SourceLocation location) throws IOException {
        Path path = new Path(URI.create(location.getUri()));
        return getFileSystemOfFile(path).open(path);
    }

    private FileSystem getFileSystemOfFile(Path path) throws IOException {
        FileSystem fileSystem = getFileSystem(path);
        if (fileSystem.getFileStatus(path).isFile()
                && fileSystem.getUri().getScheme().equals("file")
                && !Files.isRegularFile(java.nio.file.Path.of(path.toUri()))) {
            throw new InvalidInputException(path + ": not a regular file");
        }
        return fileSystem;
    }

    Source createSource(Policy policy, SourceLocation location, String clusterPath) throws IOException {
        Path path = new Path(URI.create(location.getUri()));
        FileSystem fileSystem = getFileSystemOfFile(path);
        return SourceList.createSource(
                policy,
                path.toString(),
                clusterPath,
                location.getLength(),
                () -> fileSystem.open(path),
                () -> openSeekable(fileSystem, path),
                null);
    }

    /** The status of a file that is open for writing omits the latest syncs, whose records would be stored but not labeled. */
    private static FileInput openSeekable(FileSystem fileSystem, Path path) throws IOException {
        long length = fileSystem.getFileStatus(path).getLen();
        try (FSDataInputStream end = fileSystem.open(path)) {
            end.seek(length);
            if (end.read() >= 0) {
                throw new InvalidInputException(
                        "the file has more than the " + length + " bytes of its status, so it is"
                                + " open for writing; close it, or run 'hdfs debug recoverLease' if its writer has died");
            }
        }
        return FileInput.wrap(fileSystem.open(path), length);
    }

    private synchronized FileSystem getFileSystem(Path path) throws IOException {
        URI root = path.toUri().resolve("/");
        FileSystem fileSystem = fileSystemsByRoot.get(root);
        if (fileSystem == null) {
            fileSystem = configured.openFileSystem(path, Access.READ);
            fileSystemsByRoot.put(root, fileSystem);
        } else {
            configured.checkAccess(path, Access.READ);
        }
        return fileSystem;
    }

    @Override
    public synchronized void close() throws IOException {
        for (FileSystem fileSystem : fileSystemsByRoot.values()) {
            fileSystem.close();
        }
    }
}
