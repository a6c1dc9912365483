package dev.cordon.trusted.job;

import dev.cordon.api.RowLayout;
import dev.cordon.storage.hadoop.ClusterFileSystem;
import dev.cordon.storage.hadoop.CordonFileSystem;
import dev.cordon.trusted.input.ClusterFiles;
import java.io.BufferedOutputStream;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.impl.OpenFileParameters;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as job code sees it during an attempt: inputs at the job's pinned versions, and the output directory
 * replaced by the attempt's own. Every operation passes through a {@link FaultBarrier}.
 */
@SuppressWarnings("NullAway.Init")
public final class TaskFileSystem extends ClusterFileSystem {
    static final Map<String, String> SETTINGS = Map.of(
            FS_DEFAULT_NAME_KEY,
            ClusterFiles.ROOT.toString(),
            "fs." + ClusterFiles.ROOT.getScheme() + ".impl",
            TaskFileSystem.class.getName(),
            // An instance belongs to the attempt that created it.
            "fs." + ClusterFiles.ROOT.getScheme() + ".impl.disable.cache",
            "true");
    private static final int WRITE_BUFFER_BYTES = 32 << 10;

    private FileSystem cluster;
    private FaultBarrier barrier;
    private @Nullable AttemptOutput output;

    @Override
    public void initialize(URI name, Configuration configuration) throws IOException {
        super.initialize(name, configuration);
        Attempt attempt = Attempt.findCurrent();
        if (attempt == null) {
            throw new IOException("Only a task's thread, and the threads that it starts, can open " + name);
        }
        cluster = attempt.getResources().getClusterFileSystem();
        if (cluster instanceof CordonFileSystem files) {
            cluster = files.getAttemptView(attempt::identifyAttempt);
        }
        barrier = new FaultBarrier(attempt);
        output = attempt.getOutput();
        setWorkingDirectory(attempt.getResources().getWorkingDirectory());
    }

    @Override
    public Path getHomeDirectory() {
        return getWorkingDirectory();
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        java.nio.file.Path local = findLocalPath(path);
        return barrier.guardInput(barrier.call(() -> {
            if (local == null || !Files.exists(local)) {
                return cluster.open(makeQualified(path), bufferSize);
            }
            RawLocalFileSystem disk = new RawLocalFileSystem();
            disk.initialize(URI.create("file:///"), getConf());
            return disk.open(new Path(local.toUri()), bufferSize);
        }));
    }

    @Override
    protected CompletableFuture<FSDataInputStream> openFileWithOptions(Path path, OpenFileParameters parameters)
            throws IOException {
        if (parameters.getMandatoryKeys().contains(RowLayout.CONVERTED) && cluster instanceof CordonFileSystem files) {
            return CompletableFuture.completedFuture(
                    barrier.guardInput(barrier.call(() -> files.openConverted(makeQualified(path)))));
        }
        return super.openFileWithOptions(path, parameters);
    }

    @Override
    protected FSDataOutputStream createOutput(Path path, boolean overwrite) throws IOException {
        java.nio.file.Path local = findLocalPath(path);
        if (local == null) {
            return bufferOutput(barrier.call(() -> cluster.create(makeQualified(path), overwrite)), 0);
        }
        if (Files.isDirectory(local) || (!overwrite && Files.exists(local))) {
            throw new FileAlreadyExistsException(path + " already exists");
        }
        createDirectories(Objects.requireNonNull(local.getParent()), path);
        return bufferOutput(barrier.call(() -> Files.newOutputStream(local)), 0);
    }

    @Override
    public FSDataOutputStream append(Path path, int bufferSize, Progressable progress) throws IOException {
        java.nio.file.Path local = findLocalPath(path);
        if (local == null) {
            throw new PathIOException(path.toString(), "A task can append only to its own output files");
        }
        long length = readLocalStatus(path, local).getLen();
        return bufferOutput(barrier.call(() -> new FileOutputStream(local.toFile(), true)), length);
    }

    @Override
    public boolean rename(Path source, Path target) throws IOException {
        java.nio.file.Path localSource = findLocalPath(source);
        java.nio.file.Path localTarget = findLocalPath(target);
        if (localSource == null && localTarget == null) {
            return barrier.call(() -> cluster.rename(makeQualified(source), makeQualified(target)));
        }
        if (localSource == null || localTarget == null) {
            return exists(source) && FileUtil.copy(this, source, this, target, true, false, getConf());
        }
        java.nio.file.Path destination =
                Files.isDirectory(localTarget) ? localTarget.resolve(source.getName()) : localTarget;
        if (!Files.exists(localSource)
                || Files.exists(destination)
                || !Files.isDirectory(Objects.requireNonNull(destination.getParent()))
                || destination.startsWith(localSource)) {
            return false;
        }
        barrier.call(() -> Files.move(localSource, destination));
        return true;
    }

    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        java.nio.file.Path local = findLocalPath(path);
        if (local == null) {
            return barrier.call(() -> cluster.delete(makeQualified(path), recursive));
        }
        if (!recursive && Files.isDirectory(local) && listStatus(path).length > 0) {
            throw new PathIsNotEmptyDirectoryException(path.toString());
        }
        return Files.exists(local) && FileUtil.fullyDelete(local.toFile());
    }

    @Override
    public boolean mkdirs(Path path, FsPermission permission) throws IOException {
        java.nio.file.Path local = findLocalPath(path);
        if (local == null) {
            return barrier.call(() -> cluster.mkdirs(makeQualified(path), permission));
        }
        createDirectories(local, path);
        return true;
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        java.nio.file.Path local = findLocalPath(path);
        if (local == null) {
            return barrier.call(() -> cluster.listStatus(makeQualified(path)));
        }
        FileStatus status = readLocalStatus(path, local);
        if (status.isFile()) {
            return new FileStatus[] {status};
        }
        String[] names = barrier.call(() -> FileUtil.list(local.toFile()));
        Arrays.sort(names);
        FileStatus[] children = new FileStatus[names.length];
        for (int index = 0; index < names.length; index++) {
            children[index] = readLocalStatus(
                    new Path(path, new Path(null, null, "./" + names[index])), local.resolve(names[index]));
        }
        return children;
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        java.nio.file.Path local = findLocalPath(path);
        return local == null
                ? barrier.call(() -> cluster.getFileStatus(makeQualified(path)))
                : readLocalStatus(path, local);
    }

    private java.nio.file.@Nullable Path findLocalPath(Path path) {
        return output == null
                ? null
                : output.findLocalPath(makeQualified(path).toUri().getPath());
    }

    private FileStatus readLocalStatus(Path path, java.nio.file.Path local) throws IOException {
        if (!Files.exists(local)) {
            throw new FileNotFoundException(path + " does not exist");
        }
        BasicFileAttributes attributes = barrier.call(() -> Files.readAttributes(local, BasicFileAttributes.class));
        return new FileStatus(
                attributes.isDirectory() ? 0 : attributes.size(),
                attributes.isDirectory(),
                1,
                cluster.getDefaultBlockSize(path),
                attributes.lastModifiedTime().toMillis(),
                makeQualified(path));
    }

    private void createDirectories(java.nio.file.Path local, Path path) throws IOException {
        if (Files.isDirectory(local)) {
            return;
        }
        if (Files.exists(local)) {
            throw new ParentNotDirectoryException("A component of " + path + " is a file");
        }
        createDirectories(Objects.requireNonNull(local.getParent()), path);
        barrier.call(() -> Files.createDirectories(local));
    }

    private FSDataOutputStream bufferOutput(OutputStream stream, long position) {
        return new FSDataOutputStream(
                new BufferedOutputStream(barrier.guardOutput(stream), WRITE_BUFFER_BYTES), null, position);
    }
}
