package dev.cordon.trusted.job;

import dev.cordon.api.RowLayout;
import dev.cordon.jvm.OpenFiles;
import dev.cordon.protocol.cache.ObservedInput.Kind;
import dev.cordon.protocol.catalog.SetAttributes;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.OutputKind;
import dev.cordon.protocol.files.PathAttributes;
import dev.cordon.storage.AttributeChanges;
import dev.cordon.storage.RecoveryPaths;
import dev.cordon.storage.hadoop.ClusterFileContext;
import dev.cordon.storage.hadoop.ClusterFileSystem;
import dev.cordon.storage.hadoop.ClusterOutputStream;
import dev.cordon.storage.hadoop.CordonFileSystem;
import dev.cordon.trusted.input.ClusterFiles;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.impl.OpenFileParameters;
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
            ClusterFileContext.SETTING,
            ClusterFileContext.class.getName(),
            // An instance belongs to the attempt that created it.
            "fs." + ClusterFiles.ROOT.getScheme() + ".impl.disable.cache",
            "true");
    private static final String CHANGES_CLUSTER = "changes a file of the cluster";
    private static final int WRITE_BUFFER_BYTES = 32 << 10;

    private Attempt attempt;
    private ClusterFileSystem cluster;
    private FaultBarrier barrier;
    private OutputOverlay overlay;
    private OpenFiles openFiles;
    /** Null until job code sets it. The instances that stand for Hadoop's cached one share it. */
    private AtomicReference<@Nullable Path> workingDirectory = new AtomicReference<>();

    private boolean replacesOutput;
    private @Nullable AttemptOutput output;

    @Override
    public void initialize(URI name, Configuration configuration) throws IOException {
        super.initialize(name, configuration);
        Attempt attempt = Attempt.findCurrent();
        if (attempt == null) {
            throw new IOException("Only a task's thread, and the threads that it starts, can open " + name);
        }
        this.attempt = attempt;
        cluster = attempt.getResources().getClusterFileSystem();
        if (cluster instanceof CordonFileSystem files) {
            cluster = attempt.createView(files);
        }
        barrier = new FaultBarrier(attempt);
        output = attempt.getOutput();
        overlay = new OutputOverlay(this, cluster, barrier, output);
        openFiles = attempt.getOpenFiles();
        replacesOutput = attempt.getResources().getSpec().getReplaceOutput();
        if (!isNewInstance()) {
            workingDirectory = attempt.getWorkingDirectory();
        }
        super.setWorkingDirectory(attempt.getResources().getWorkingDirectory());
    }

    /** Whether {@code FileSystem.newInstance} or a {@code FileContext} creates this instance, which Hadoop would not cache. */
    private static boolean isNewInstance() {
        return StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(frame -> frame.getClassName().equals(TaskFileSystem.class.getName()))
                        .takeWhile(frame -> frame.getClassName().startsWith(FileSystem.class.getName()))
                        .noneMatch(frame -> frame.getClassName().equals(FileSystem.class.getName())
                                && frame.getMethodName().equals("get")));
    }

    @Override
    public Path getWorkingDirectory() {
        return Objects.requireNonNullElseGet(workingDirectory.get(), super::getWorkingDirectory);
    }

    @Override
    public void setWorkingDirectory(Path directory) {
        workingDirectory.set(makeQualified(directory));
    }

    @Override
    public Path getHomeDirectory() {
        return super.getWorkingDirectory();
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        attempt.recordClusterRead(Kind.CLUSTER_CONTENT, getAbsolutePath(path));
        java.nio.file.Path local = overlay.findLocalPath(path);
        overlay.recordLookup(path);
        return barrier.guardInput(barrier.call(() -> {
            java.nio.file.Path source = local;
            if (output != null && local != null && !Files.exists(local)) {
                if (output.isDeleted(getAbsolutePath(path))) {
                    throw new FileNotFoundException(path + " does not exist");
                }
                source = output.copyMapFile(getAbsolutePath(path));
            }
            if (source == null) {
                return cluster.open(resolveUpload(path), bufferSize);
            }
            RawLocalFileSystem disk = new RawLocalFileSystem();
            disk.initialize(URI.create("file:///"), getConf());
            return disk.open(new Path(source.toUri()), bufferSize);
        }));
    }

    @Override
    protected CompletableFuture<FSDataInputStream> openFileWithOptions(Path path, OpenFileParameters parameters)
            throws IOException {
        if (parameters.getMandatoryKeys().contains(RowLayout.CONVERTED) && cluster instanceof CordonFileSystem files) {
            attempt.recordClusterRead(Kind.CLUSTER_CONTENT, getAbsolutePath(path));
            return CompletableFuture.completedFuture(
                    barrier.guardInput(barrier.call(() -> files.openConverted(makeQualified(path)))));
        }
        return super.openFileWithOptions(path, parameters);
    }

    @Override
    public FSDataOutputStream createOutput(Path path, boolean overwrite, PathAttributes attributes) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        java.nio.file.Path local = overlay.findLocalPath(path);
        if (local == null) {
            FSDataOutputStream file =
                    barrier.call(() -> cluster.createOutput(makeQualified(path), overwrite, attributes));
            return openFiles.trackStream(new FSDataOutputStream(
                    new SideFileStream((ClusterOutputStream) file.getWrappedStream(), barrier, WRITE_BUFFER_BYTES),
                    null));
        }
        if (!overwrite) {
            overlay.recordLookup(path);
        }
        FileStatus existing = overlay.findOutputStatus(path, local);
        if (existing != null && (existing.isDirectory() || (!overwrite && (!replacesOutput || Files.exists(local))))) {
            throw new FileAlreadyExistsException(path + " already exists");
        }
        overlay.createDirectories(Objects.requireNonNull(local.getParent()), path);
        OutputStream stream = barrier.call(() -> Files.newOutputStream(local));
        overlay.getOutputAttributes().initializeAttributes(local, attributes);
        return bufferOutput(stream, 0);
    }

    @Override
    public FSDataOutputStream append(Path path, int bufferSize, Progressable progress) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        java.nio.file.Path local = overlay.findLocalPath(path);
        if (local == null) {
            throw new PathIOException(path.toString(), "A task can append only to its own output files");
        }
        copyExistingEntries(path);
        long length = getFileStatus(path).getLen();
        return bufferOutput(barrier.call(() -> new FileOutputStream(local.toFile(), true)), length);
    }

    @Override
    public void copyFromLocalFile(boolean deleteSource, boolean overwrite, Path source, Path target)
            throws IOException {
        if (deleteSource) {
            storeRecoveryCopies(target, source);
        }
        super.copyFromLocalFile(deleteSource, overwrite, source, target);
    }

    @Override
    public void copyFromLocalFile(boolean deleteSource, boolean overwrite, Path[] sources, Path target)
            throws IOException {
        if (deleteSource) {
            storeRecoveryCopies(target, sources);
        }
        super.copyFromLocalFile(deleteSource, overwrite, sources, target);
    }

    /** A {@code target} in the output directory is on this worker's disk until the task ends, and is lost with the worker. */
    private void storeRecoveryCopies(Path target, Path... sources) throws IOException {
        if (overlay.findLocalPath(target) == null) {
            return;
        }
        String jobDirectory =
                RecoveryPaths.getJobDirectory(attempt.getResources().getJobId());
        for (Path source : sources) {
            File file = new File(source.toUri().getPath()).getAbsoluteFile();
            // A named pipe can be read only once.
            if ((file.isFile() || file.isDirectory())
                    && TaskAccesses.isExternal(file.toPath().normalize())) {
                // A restart would otherwise leave a second copy.
                attempt.beforeExternalWrite("FileSystem.moveFromLocalFile");
                Path copy = resolveName(new Path(jobDirectory + "/" + UUID.randomUUID()), source.getName());
                FileUtil.copy(getLocal(getConf()), source, this, copy, false, getConf());
            }
        }
    }

    @Override
    public boolean rename(Path source, Path target) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        return new TaskRenames(this, overlay, cluster, barrier, output, replacesOutput).renamePath(source, target);
    }

    void copyFile(FileStatus source, Path target, PathAttributes attributes) throws IOException {
        // Another task's file has no time before the commit.
        PathAttributes kept = source.getModificationTime() == 0
                ? attributes
                : attributes.toBuilder()
                        .setModifiedMillis(source.getModificationTime())
                        .build();
        try (InputStream input = open(source.getPath());
                OutputStream copy = createOutput(target, true, kept)) {
            input.transferTo(copy);
        }
        if (overlay.findLocalPath(target) instanceof java.nio.file.Path local) {
            overlay.getOutputAttributes().initializeAttributes(local, kept);
        }
    }

    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        java.nio.file.Path local = overlay.findLocalPath(path);
        if (local == null) {
            if (overlay.findOutputSuffix(path) != null) {
                if (!recursive) {
                    throw new PathIsNotEmptyDirectoryException(path.toString());
                }
                delete(overlay.getOutputPath(), true);
            }
            return barrier.call(() -> cluster.delete(makeQualified(path), recursive));
        }
        if (!exists(path)) {
            return false;
        }
        if (!recursive && overlay.isOutputDirectory(path) && listStatus(path).length > 0) {
            throw new PathIsNotEmptyDirectoryException(path.toString());
        }
        overlay.createOutputAncestor(makeQualified(path).getParent());
        return overlay.deleteOutputEntries(path);
    }

    @Override
    public boolean deleteOnExit(Path path) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        boolean exists = exists(path);
        if (exists) {
            openFiles.deleteOnExit(this, path);
        }
        return exists;
    }

    @Override
    public void close() throws IOException {
        openFiles.deleteMarkedPaths(this);
        super.close();
    }

    @Override
    public boolean cancelDeleteOnExit(Path path) {
        return openFiles.cancelDeleteOnExit(this, path);
    }

    @Override
    public void makeDirectory(Path path, PathAttributes attributes) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        java.nio.file.Path local = overlay.findLocalPath(path);
        if (local == null) {
            barrier.run(() -> cluster.makeDirectory(makeQualified(path), attributes));
            return;
        }
        FileStatus existing = overlay.findOutputStatus(path, local);
        if (existing != null && existing.isFile() && (!replacesOutput || Files.exists(local))) {
            throw new FileAlreadyExistsException(path + " exists and is not a directory");
        }
        overlay.createDirectories(local, path);
        if (existing == null) {
            overlay.getOutputAttributes().initializeAttributes(local, attributes);
        }
    }

    @Override
    public void setTimes(Path path, long modifiedMillis, long accessedMillis) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        SetAttributes.Builder change = SetAttributes.newBuilder();
        if (modifiedMillis >= 0) {
            change.getUpdatesBuilder().setModifiedMillis(modifiedMillis);
        }
        if (overlay.findLocalPath(path) == null) {
            overlay.createOutputAncestor(path);
            barrier.run(() -> cluster.setTimes(makeQualified(path), modifiedMillis, accessedMillis));
        } else {
            changeAttributes(path, change.build());
        }
    }

    @Override
    public PathAttributes getAttributes(Path path) throws IOException {
        getFileStatus(path);
        if (overlay.findLocalPath(path) instanceof java.nio.file.Path local) {
            return overlay.getOutputAttributes(path, local);
        }
        return overlay.findOutputSuffix(path) != null && !barrier.call(() -> cluster.exists(makeQualified(path)))
                ? PathAttributes.getDefaultInstance()
                : barrier.call(() -> cluster.getAttributes(makeQualified(path)));
    }

    /** A change of extended attributes makes no new version, so the job's result must not be reused. */
    @Override
    public Map<String, byte[]> getXAttrs(Path path) throws IOException {
        attempt.beforeExternalRead();
        attempt.preventReuse("reads extended attributes");
        return super.getXAttrs(path);
    }

    /** A published file in the output directory is changed in the catalog, since a copy would lose its table. */
    @Override
    public void changeAttributes(Path path, SetAttributes change) throws IOException {
        attempt.preventReuse(CHANGES_CLUSTER);
        java.nio.file.Path local = overlay.findLocalPath(path);
        if (local == null || Objects.requireNonNull(output).isPublishedFile(getAbsolutePath(path))) {
            overlay.createOutputAncestor(path);
            barrier.run(() -> cluster.changeAttributes(makeQualified(path), change));
            if (local != null) {
                overlay.loadOutputEntries(overlay.getClusterStatus(path));
            }
            return;
        }
        FileStatus status = overlay.findOutputStatus(path, local);
        if (status == null) {
            throw new FileNotFoundException(path + " does not exist");
        }
        PathAttributes changed =
                AttributeChanges.applyValidChange(path.toString(), overlay.getOutputAttributes(path, local), change);
        if (status.isDirectory()) {
            overlay.createDirectories(local, path);
        } else {
            copyExistingEntries(path);
        }
        barrier.run(() -> overlay.getOutputAttributes().setAttributes(local, changed));
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        attempt.recordClusterRead(Kind.CLUSTER_LISTING, getAbsolutePath(path));
        java.nio.file.Path local = overlay.findLocalPath(path);
        if (local == null) {
            return overlay.listClusterPath(path);
        }
        FileStatus status = getFileStatus(path);
        if (status.isFile()) {
            return new FileStatus[] {status};
        }
        Set<String> names = new TreeSet<>();
        if (Files.isDirectory(local)) {
            Collections.addAll(names, barrier.call(() -> FileUtil.list(local.toFile())));
        }
        String directory = getAbsolutePath(path);
        for (FileEntry entry : Objects.requireNonNull(output).listExistingEntries(directory)) {
            if (entry.getPath().lastIndexOf('/') == directory.length()) {
                names.add(entry.getPath().substring(directory.length() + 1));
            }
        }
        List<FileStatus> children = new ArrayList<>();
        for (String name : names) {
            children.add(getFileStatus(resolveName(path, name)));
        }
        return children.toArray(FileStatus[]::new);
    }

    /** Job code often drops the scheme of a cache file's URI. A cluster file at that path takes precedence over the upload. */
    Path resolveUpload(Path path) throws IOException {
        return attempt.getResources().findUpload(getAbsolutePath(path)) instanceof String upload
                        && !cluster.exists(makeQualified(path))
                ? ClusterFiles.qualifyPath(upload)
                : makeQualified(path);
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        attempt.recordClusterRead(Kind.CLUSTER_STATUS, getAbsolutePath(path));
        java.nio.file.Path local = overlay.findLocalPath(path);
        overlay.recordLookup(path);
        FileStatus status = local == null ? overlay.getClusterStatus(path) : overlay.findOutputStatus(path, local);
        if (status == null) {
            throw new FileNotFoundException(path + " does not exist");
        }
        return status;
    }

    boolean overlapsOutput(Path path) {
        return overlay.findLocalPath(path) != null || overlay.findOutputSuffix(path) != null;
    }

    String getAbsolutePath(Path path) {
        return makeQualified(path).toUri().getPath();
    }

    Path resolveName(Path directory, String name) {
        return new Path(makeQualified(directory), new Path(null, null, "./" + name));
    }

    /** Gives the attempt its own copy of what the output directory held at and below {@code path}. */
    void copyExistingEntries(Path path) throws IOException {
        for (FileEntry entry : Objects.requireNonNull(output).listExistingEntries(getAbsolutePath(path))) {
            Path source = ClusterFiles.qualifyPath(entry.getPath());
            java.nio.file.Path local = Objects.requireNonNull(overlay.findLocalPath(source));
            if (entry.getOutputKind() == OutputKind.OUTPUT_KIND_DIRECTORY) {
                overlay.createDirectories(local, source);
                if (!overlay.getOutputAttributes().hasAttributes(local)) {
                    overlay.getOutputAttributes().initializeAttributes(local, entry.getAttributes());
                }
            } else if (!Files.exists(local)) {
                copyFile(createStatus(entry, false), source, entry.getAttributes());
            }
        }
    }

    private FSDataOutputStream bufferOutput(OutputStream stream, long position) {
        return openFiles.trackStream(new FSDataOutputStream(
                new BufferedOutputStream(barrier.guardOutput(stream), WRITE_BUFFER_BYTES), null, position));
    }
}
