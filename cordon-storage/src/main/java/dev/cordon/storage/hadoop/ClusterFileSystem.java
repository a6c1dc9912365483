package dev.cordon.storage.hadoop;

import java.io.IOException;
import java.net.URI;
import java.util.EnumSet;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/** What all views of {@code cordon:} paths share. The cluster decides permissions, replication and block sizes. */
public abstract class ClusterFileSystem extends FileSystem {
    public static final URI ROOT_URI = URI.create("cordon:///");

    private Path workingDirectory = new Path(ROOT_URI);

    protected abstract FSDataOutputStream createOutput(Path path, boolean overwrite) throws IOException;

    @Override
    public final FSDataOutputStream create(
            Path path,
            FsPermission permission,
            boolean overwrite,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress)
            throws IOException {
        return createOutput(path, overwrite);
    }

    @Override
    public final FSDataOutputStream createNonRecursive(
            Path path,
            FsPermission permission,
            EnumSet<CreateFlag> flags,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress)
            throws IOException {
        Path parent = makeQualified(path).getParent();
        if (parent != null && !getFileStatus(parent).isDirectory()) {
            throw new ParentNotDirectoryException(parent + " is not a directory");
        }
        return createOutput(path, flags.contains(CreateFlag.OVERWRITE));
    }

    /** The rename of {@code FileContext}, which Hadoop keeps protected. */
    @SuppressWarnings("deprecation")
    public void renameExactly(Path source, Path target, boolean overwrite) throws IOException {
        rename(source, target, overwrite ? Options.Rename.OVERWRITE : Options.Rename.NONE);
    }

    @Override
    public FSDataOutputStream append(Path path, int bufferSize, Progressable progress) throws IOException {
        throw new IOException("Cannot append to " + path + ": files are immutable");
    }

    @Override
    public final String getScheme() {
        return ROOT_URI.getScheme();
    }

    @Override
    public final URI getUri() {
        return ROOT_URI;
    }

    @Override
    public final @Nullable String getCanonicalServiceName() {
        return null;
    }

    @Override
    public Path getHomeDirectory() {
        return new Path(ROOT_URI);
    }

    @Override
    public Path getWorkingDirectory() {
        return workingDirectory;
    }

    @Override
    public void setWorkingDirectory(Path directory) {
        workingDirectory = makeQualified(directory);
    }
}
