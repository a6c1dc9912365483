package dev.cordon.storage.hadoop;

import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.TaskAttempt;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.BlobOutputStream;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.Replication;
import dev.cordon.storage.StorageClient;
import java.io.FileNotFoundException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.net.URI;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's files as a Hadoop file system. A file appears, whole, when its output stream is closed, and an input
 * stream reads one version. Access is decided by certificate, so permissions are constant.
 *
 * <p>Hadoop creates file systems by reflection, so a process calls {@link #install} first.
 */
public class CordonFileSystem extends ClusterFileSystem {
    /** Gives Hadoop's default split size. It is unrelated to the size of stored blocks. */
    public static final long BLOCK_SIZE = 128L << 20;

    private static final String INTERNAL_PREFIX = "/.cordon/";
    private static final String JOB_ID_SETTING = "cordon.fs.job.id";
    private static final String DISABLE_CACHE_SETTING = "fs.cordon.impl.disable.cache";
    private static final FsPermission FILE_PERMISSION = FsPermission.createImmutable((short) 0644);
    private static final FsPermission DIRECTORY_PERMISSION = FsPermission.createImmutable((short) 0755);

    private static volatile @Nullable Installation installation;

    private long jobId;
    private @Nullable Installation ownInstallation;
    private @Nullable AttemptWriter attempt;

    /** By default an instance serves unrelated writers, so each stream is tracked alone. */
    private Supplier<PendingFiles> pendingFiles = PendingFiles::new;

    private record Installation(StorageClient storage, AccessListener listener) {}

    /** The task attempt that uses files. It throws instead once it is aborted. */
    public interface AttemptWriter {
        TaskAttempt identifyAttempt() throws IOException;
    }

    /** Returns this job view for one attempt. It shows no file that an earlier attempt of the same task wrote. */
    public CordonFileSystem getAttemptView(AttemptWriter writer) throws IOException {
        CordonFileSystem view = new CordonFileSystem();
        view.initialize(ROOT_URI, getConf());
        view.ownInstallation = ownInstallation;
        view.attempt = writer;
        return view;
    }

    /** Makes this instance's lookups, renames and deletions apply to the open streams in {@code files}, and adds its own. */
    public CordonFileSystem trackPendingFiles(PendingFiles files) {
        pendingFiles = () -> files;
        return this;
    }

    /** Returns a file system that needs no {@link #install}, with a listener of its own. */
    public static CordonFileSystem create(StorageClient storage, AccessListener listener) throws IOException {
        CordonFileSystem fileSystem = new CordonFileSystem();
        fileSystem.ownInstallation = new Installation(storage, listener);
        fileSystem.initialize(ROOT_URI, new Configuration(false));
        return fileSystem;
    }

    /** Connects every {@code cordon:} path in this process to {@code storage}. */
    public static void install(StorageClient storage, AccessListener listener) {
        installation = new Installation(storage, listener);
    }

    /** Makes {@code cordon:} the file system of paths without a scheme, in every configuration of this process. */
    public static void setAsDefault() {
        Configuration.addDefaultResource("cordon-fs-default.xml");
    }

    /** Gives file systems obtained with {@code configuration} the {@link CatalogClient#getJobView view} of a running job. */
    public static void useJobView(Configuration configuration, long jobId) {
        configuration.set(FS_DEFAULT_NAME_KEY, ROOT_URI.toString());
        configuration.setLong(JOB_ID_SETTING, jobId);
        configuration.setBoolean(DISABLE_CACHE_SETTING, true);
    }

    private Installation getInstallation() throws IOException {
        Installation current = ownInstallation != null ? ownInstallation : installation;
        if (current == null) {
            throw new IOException("This process is not connected to a Cordon cluster, so it cannot use cordon: paths");
        }
        return current;
    }

    private CatalogClient getCatalog() throws IOException {
        CatalogClient view = getInstallation().storage.catalog().getJobView(jobId);
        return attempt == null ? view : view.getAttemptView(attempt.identifyAttempt());
    }

    @Override
    public void initialize(URI uri, Configuration configuration) throws IOException {
        if (uri.getAuthority() != null) {
            throw new IOException("A cordon: URI has no host, but " + uri + " names one; write cordon:///PATH");
        }
        super.initialize(uri, configuration);
        setConf(configuration);
        // A cached instance is shared between jobs, so it never takes a job's view.
        jobId = configuration.getBoolean(DISABLE_CACHE_SETTING, false) ? configuration.getLong(JOB_ID_SETTING, 0) : 0;
    }

    /** The absolute, normalized form of {@code path}, as the catalog names it. */
    public String resolveCatalogPath(Path path) {
        String absolute = makeQualified(path).toUri().normalize().getPath();
        return absolute.length() > 1 && absolute.endsWith("/")
                ? absolute.substring(0, absolute.length() - 1)
                : absolute;
    }

    /** On Hadoop, an open stream's directories exist. Here they are created once its writer uses one of them. */
    private void createPendingDirectories(String directory) throws IOException {
        for (String parent : pendingFiles.get().listParentsBelow(directory)) {
            if (getCatalog().findStatus(parent).isEmpty()) {
                getCatalog().makeDirectory(parent);
            }
        }
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        createPendingDirectories(resolveCatalogPath(path));
        try {
            return convertStatus(getCatalog().getStatus(resolveCatalogPath(path), false));
        } catch (FileNotFoundException e) {
            if (!pendingFiles.get().containsFile(resolveCatalogPath(path))) {
                throw e;
            }
            return new FileStatus(
                    0,
                    false,
                    Replication.TARGET_REPLICA_COUNT,
                    BLOCK_SIZE,
                    System.currentTimeMillis(),
                    makeQualified(path));
        }
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        return convertListing(listEntries(path, false));
    }

    /** Reports each file to the listener. */
    public FileStatus[] convertListing(List<PathStatus> statuses) throws IOException {
        FileStatus[] converted = new FileStatus[statuses.size()];
        for (int index = 0; index < converted.length; index++) {
            converted[index] = convertStatus(statuses.get(index));
        }
        return converted;
    }

    /** One catalog read, so the listing shows one state of the whole subtree. */
    @Override
    public RemoteIterator<LocatedFileStatus> listFiles(Path path, boolean recursive) throws IOException {
        Iterator<PathStatus> files = listEntries(path, recursive).stream()
                .filter(status -> !status.getDirectory())
                .iterator();
        return RemoteIterators.mappingRemoteIterator(RemoteIterators.remoteIteratorFromIterator(files), file -> {
            FileStatus status = convertStatus(file);
            return new LocatedFileStatus(status, getFileBlockLocations(status, 0, status.getLen()));
        });
    }

    private List<PathStatus> listEntries(Path path, boolean recursive) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        createPendingDirectories(catalogPath);
        List<PathStatus> entries = getCatalog().listStatus(catalogPath, recursive, false);
        getInstallation().listener.onDirectoryListed(catalogPath, entries);
        return entries;
    }

    private FileStatus convertStatus(PathStatus status) throws IOException {
        FileEntry entry = status.getEntry();
        boolean directory = status.getDirectory();
        if (!directory) {
            getInstallation().listener.onFileListed(entry);
        }
        return new FileStatus(
                entry.getLength(),
                directory,
                directory ? 0 : Replication.TARGET_REPLICA_COUNT,
                directory ? 0 : BLOCK_SIZE,
                entry.getModifiedMillis(),
                0,
                directory ? DIRECTORY_PERMISSION : FILE_PERMISSION,
                entry.getOwner().isEmpty() ? "cordon" : entry.getOwner(),
                "cordon",
                new Path(getScheme(), null, entry.getPath()));
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return openVersion(path, UnaryOperator.identity());
    }

    /** Opens the bytes of the file's table, which differ from the file's if ingest converted it. */
    public FSDataInputStream openConverted(Path path) throws IOException {
        return openVersion(path, FileBlocks::getConvertedFile);
    }

    private FSDataInputStream openVersion(Path path, UnaryOperator<FileEntry> selector) throws IOException {
        Installation current = getInstallation();
        FileEntry file = getCatalog().getFile(resolveCatalogPath(path));
        current.listener.onFileOpened(file);
        return new FSDataInputStream(current.storage.getJobView(jobId).openFile(selector.apply(file)));
    }

    @Override
    protected FSDataOutputStream createOutput(Path path, boolean overwrite) throws IOException {
        String creator = attempt == null ? "" : attempt.identifyAttempt().getTaskId();
        StorageClient storage = getInstallation().storage;
        String catalogPath = resolveCatalogPath(path);
        Optional<PathStatus> existing = getCatalog().findStatus(catalogPath);
        PendingFiles pending = pendingFiles.get();
        if (overwrite
                ? existing.filter(PathStatus::getDirectory).isPresent()
                : existing.isPresent() || pending.containsFile(catalogPath)) {
            throw new FileAlreadyExistsException(catalogPath + " already exists");
        }
        BlobOutputStream blobs = createBlobStream(storage, catalogPath);
        pending.addStream(blobs, new PendingFiles.Target(catalogPath, overwrite));
        return new FSDataOutputStream(
                new FilterOutputStream(blobs) {
                    private boolean closed;

                    @Override
                    public void write(byte[] source, int offset, int length) throws IOException {
                        blobs.write(source, offset, length);
                    }

                    @Override
                    public void close() throws IOException {
                        if (!closed) {
                            closed = true;
                            try (blobs) {
                                if (pending.removeStream(blobs) instanceof PendingFiles.Target target) {
                                    publishFile(
                                            blobs.finishFile(target.path()).toBuilder()
                                                    .setCreator(creator)
                                                    .build(),
                                            target.overwrite());
                                }
                            }
                        }
                    }
                },
                statistics);
    }

    /** {@code path} is where the stream's file will be published. The internal files of a client hold no user's records. */
    protected BlobOutputStream createBlobStream(StorageClient storage, String path) {
        if (jobId != 0) {
            return storage.createJobBlobStream(jobId);
        }
        return path.startsWith(INTERNAL_PREFIX) ? storage.createBlobStream() : storage.createDeclaredBlobStream(path);
    }

    protected void publishFile(FileEntry file, boolean overwrite) throws IOException {
        getCatalog()
                .publishFiles(
                        List.of(file),
                        overwrite
                                ? ExistingFileRule.EXISTING_FILE_RULE_REPLACE
                                : ExistingFileRule.EXISTING_FILE_RULE_FAIL);
        getInstallation().listener.onPathChanged(file.getPath());
    }

    /** As on HDFS: a source moves into an existing target directory, and a conflict returns false. */
    @Override
    public boolean rename(Path source, Path target) throws IOException {
        String sourcePath = resolveCatalogPath(source);
        String targetPath = resolveCatalogPath(target);
        createPendingDirectories(targetPath);
        if (!sourcePath.equals(targetPath)
                && getCatalog()
                        .findStatus(targetPath)
                        .filter(PathStatus::getDirectory)
                        .isPresent()) {
            targetPath = resolveCatalogPath(new Path(target, new Path(null, null, "./" + source.getName())));
        }
        try {
            renamePath(sourcePath, targetPath, false);
            return true;
        } catch (FileNotFoundException | FileAlreadyExistsException e) {
            return false;
        }
    }

    @Override
    @SuppressWarnings("deprecation")
    protected void rename(Path source, Path target, Options.Rename... options) throws IOException {
        renamePath(
                resolveCatalogPath(source),
                resolveCatalogPath(target),
                List.of(options).contains(Options.Rename.OVERWRITE));
    }

    private void renamePath(String source, String target, boolean replace) throws IOException {
        PendingFiles pending = pendingFiles.get();
        int parentLength = target.lastIndexOf('/');
        createPendingDirectories(source);
        createPendingDirectories(parentLength == 0 ? target : target.substring(0, parentLength));
        boolean isUnpublished =
                pending.containsFile(source) && getCatalog().findStatus(source).isEmpty();
        if (!replace
                && !source.equals(target)
                && (pending.containsFile(target)
                        || (isUnpublished && getCatalog().findStatus(target).isPresent()))) {
            throw new FileAlreadyExistsException(target + " already exists");
        }
        if (!isUnpublished) {
            getCatalog().renamePath(source, target, replace);
        }
        pending.moveFiles(source, target, replace);
        getInstallation().listener.onPathChanged(source);
        getInstallation().listener.onPathChanged(target);
    }

    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        PendingFiles pending = pendingFiles.get();
        if (!recursive && pending.containsFileWithin(catalogPath) && !pending.containsFile(catalogPath)) {
            throw new PathIsNotEmptyDirectoryException(catalogPath);
        }
        try {
            getCatalog().deletePath(catalogPath, recursive);
            pending.discardFiles(catalogPath);
            getInstallation().listener.onPathChanged(catalogPath);
            return true;
        } catch (FileNotFoundException e) {
            return pending.discardFiles(catalogPath);
        }
    }

    @Override
    public boolean mkdirs(Path path, FsPermission permission) throws IOException {
        getCatalog().makeDirectory(resolveCatalogPath(path));
        return true;
    }

    /** No access time is kept. As on HDFS, the file of an open stream gets its time when that is closed. */
    @Override
    public void setTimes(Path path, long modifiedMillis, long accessedMillis) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        createPendingDirectories(catalogPath);
        if (pendingFiles.get().containsFile(catalogPath)) {
            return;
        }
        if (modifiedMillis < 0) {
            getCatalog().getStatus(catalogPath, false);
        } else {
            getCatalog().setModifiedTime(catalogPath, modifiedMillis);
            getInstallation().listener.onPathChanged(catalogPath);
        }
    }

    /** Counts every replica, as HDFS does. The capacity is what is stored plus what the live workers can still store. */
    @Override
    public FsStatus getStatus(Path path) throws IOException {
        long usedBytes = getCatalog().countReplicas().getStoredBytes();
        long usableBytes = getCatalog().listWorkers().stream()
                .filter(worker -> worker.getState() != NodeState.NODE_STATE_DOWN)
                .mapToLong(WorkerStatus::getUsableBytes)
                .sum();
        return new FsStatus(usedBytes + usableBytes, usedBytes, usableBytes);
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getDefaultBlockSize() {
        return BLOCK_SIZE;
    }

    @Override
    @SuppressWarnings("deprecation")
    public short getDefaultReplication() {
        return Replication.TARGET_REPLICA_COUNT;
    }
}
