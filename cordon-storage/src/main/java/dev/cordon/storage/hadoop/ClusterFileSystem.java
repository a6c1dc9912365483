package dev.cordon.storage.hadoop;

import com.google.common.io.ByteStreams;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.PathAttributes;
import dev.cordon.storage.Replication;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.util.EnumSet;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.CompositeCrcFileChecksum;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.DataChecksum;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/** What all views of {@code cordon:} paths share. The cluster decides replication and block sizes. */
public abstract class ClusterFileSystem extends AttributeFileSystem {
    public static final URI ROOT_URI = URI.create("cordon:///");

    /** Gives Hadoop's default split size. It is unrelated to the size of stored blocks. */
    public static final long BLOCK_SIZE = 128L << 20;

    private static final short FILE_PERMISSION = 0644;
    private static final short DIRECTORY_PERMISSION = 0755;
    private static final String DEFAULT_OWNER = "cordon";
    private static final int HDFS_BYTES_PER_CHECKSUM = 512;
    private static final Set<String> CAPABILITIES = Set.of(
            CommonPathCapabilities.FS_CHECKSUMS,
            CommonPathCapabilities.FS_PERMISSIONS,
            CommonPathCapabilities.FS_XATTRS);

    private Path workingDirectory = new Path(ROOT_URI);

    public abstract FSDataOutputStream createOutput(Path path, boolean overwrite, PathAttributes attributes)
            throws IOException;

    /** Creates the missing parents too. Of {@code attributes}, only the permission counts. */
    public abstract void makeDirectory(Path path, PathAttributes attributes) throws IOException;

    /** {@code entry} has an absolute path. */
    public static FileStatus createStatus(FileEntry entry, boolean isDirectory) {
        PathAttributes attributes = entry.getAttributes();
        short defaultPermission = isDirectory ? DIRECTORY_PERMISSION : FILE_PERMISSION;
        String owner = attributes.getOwner().isEmpty() ? entry.getOwner() : attributes.getOwner();
        return new FileStatus(
                isDirectory ? 0 : entry.getLength(),
                isDirectory,
                isDirectory ? 0 : Replication.TARGET_REPLICA_COUNT,
                isDirectory ? 0 : BLOCK_SIZE,
                entry.getModifiedMillis(),
                0,
                new FsPermission(attributes.hasPermission() ? (short) attributes.getPermission() : defaultPermission),
                owner.isEmpty() ? DEFAULT_OWNER : owner,
                attributes.getGroup().isEmpty() ? DEFAULT_OWNER : attributes.getGroup(),
                new Path(ROOT_URI.getScheme(), null, entry.getPath()));
    }

    /** Applies the umask. The default permission is not stored. */
    private PathAttributes createAttributes(@Nullable FsPermission requested, boolean isDirectory) {
        FsPermission unmasked = requested != null
                ? requested
                : isDirectory ? FsPermission.getDirDefault() : FsPermission.getFileDefault();
        return convertPermission(unmasked.applyUMask(FsPermission.getUMask(getConf())), isDirectory);
    }

    private static PathAttributes convertPermission(FsPermission permission, boolean isDirectory) {
        return permission.toShort() == (isDirectory ? DIRECTORY_PERMISSION : FILE_PERMISSION)
                ? PathAttributes.getDefaultInstance()
                : PathAttributes.newBuilder()
                        .setPermission(permission.toShort())
                        .build();
    }

    @Override
    public final boolean mkdirs(Path path, FsPermission permission) throws IOException {
        makeDirectory(path, createAttributes(permission, true));
        return true;
    }

    /** For {@code FileContext}. Hadoop's version would change the permission of a directory that exists. */
    @Override
    @SuppressWarnings("deprecation")
    protected final boolean primitiveMkdir(Path path, FsPermission permission) throws IOException {
        makeDirectory(path, convertPermission(permission, true));
        return true;
    }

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
        return createOutput(path, overwrite, createAttributes(permission, false));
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
        return createOutput(path, flags.contains(CreateFlag.OVERWRITE), createAttributes(permission, false));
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
    public final boolean truncate(Path path, long length) {
        throw new UnsupportedOperationException("Cannot truncate " + path + ": files are immutable");
    }

    @Override
    public final void concat(Path target, Path[] sources) {
        throw new UnsupportedOperationException("Cannot concatenate files to " + target + ": files are immutable");
    }

    /**
     * Equals HDFS's checksum under {@code dfs.checksum.combine.mode=COMPOSITE_CRC}. It reads the file, so it counts as a
     * read wherever reads are tracked.
     */
    @Override
    public final FileChecksum getFileChecksum(Path path, long length) throws IOException {
        CRC32C checksum = new CRC32C();
        try (InputStream input = new CheckedInputStream(ByteStreams.limit(open(path), length), checksum)) {
            input.transferTo(OutputStream.nullOutputStream());
        }
        return new CompositeCrcFileChecksum(
                (int) checksum.getValue(), DataChecksum.Type.CRC32C, HDFS_BYTES_PER_CHECKSUM);
    }

    /** Only a certificate decides access, so every existing path permits every action. */
    @Override
    public final void access(Path path, FsAction action) throws IOException {
        getFileStatus(path);
    }

    @Override
    public final boolean hasPathCapability(Path path, String capability) throws IOException {
        return super.hasPathCapability(path, capability) || CAPABILITIES.contains(capability);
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
