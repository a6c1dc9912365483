package dev.cordon.storage.hadoop;

import dev.cordon.protocol.catalog.ExistingFileRule;
import dev.cordon.protocol.catalog.MakeDirectory;
import dev.cordon.protocol.catalog.NodeState;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.Publish;
import dev.cordon.protocol.catalog.SetAttributes;
import dev.cordon.protocol.catalog.TaskAttempt;
import dev.cordon.protocol.catalog.WorkerStatus;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.protocol.files.PathAttributes;
import dev.cordon.storage.AttributeChanges;
import dev.cordon.storage.BlobOutputStream;
import dev.cordon.storage.CatalogClient;
import dev.cordon.storage.FileBlocks;
import dev.cordon.storage.Replication;
import dev.cordon.storage.StorageClient;
import io.grpc.Status;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's files as a Hadoop file system. A file appears, whole, when its output stream is closed, and an input
 * stream reads one version. Permissions are stored and reported, but only a certificate decides access.
 *
 * <p>Hadoop creates file systems by reflection, so a process calls {@link #install} first.
 */
public class CordonFileSystem extends ClusterFileSystem {
    private static final String INTERNAL_PREFIX = "/.cordon/";
    private static final String JOB_ID_SETTING = "cordon.fs.job.id";
    private static final String DISABLE_CACHE_SETTING = "fs.cordon.impl.disable.cache";

    private static volatile @Nullable Installation installation;

    private long jobId;
    private @Nullable Installation ownInstallation;
    private @Nullable AttemptWriter attempt;
    private @Nullable LastLookup lastLookup;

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

    /** Repeats the answers in {@code lookup}, which every view through which the attempt changes the cluster must share. */
    public CordonFileSystem trackLastLookup(LastLookup lookup) {
        lastLookup = lookup;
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

    private PathStatus lookUpPath(String path, boolean includeBlocks) throws IOException {
        if (lastLookup == null || attempt == null) {
            return getCatalog().getStatus(path, includeBlocks);
        }
        // This throws once the attempt is aborted.
        LastLookup.Request request = new LastLookup.Request(attempt.identifyAttempt(), path);
        if (lastLookup.findStatus(request, includeBlocks, System.nanoTime()) instanceof PathStatus last) {
            return last;
        }
        PathStatus status = getCatalog().getStatus(path, includeBlocks);
        lastLookup.setStatus(request, includeBlocks, status, System.nanoTime());
        return status;
    }

    FileEntry lookUpFile(String path) throws IOException {
        return CatalogClient.requireFile(path, lookUpPath(path, true));
    }

    private CatalogClient getCatalog() throws IOException {
        if (lastLookup != null) {
            lastLookup.clearStatus();
        }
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

    /** The root is its own parent. */
    static String getParent(String path) {
        return path.substring(0, Math.max(1, path.lastIndexOf('/')));
    }

    /** On Hadoop, an open stream's directories exist. Here they are created once its writer uses one of them. */
    private void createPendingDirectories(String path) throws IOException {
        for (String parent : pendingFiles.get().listFiles(path).stream()
                .map(PendingFiles.Target::getParent)
                .distinct()
                .toList()) {
            if (getCatalog().findStatus(parent).isEmpty()) {
                getCatalog().makeDirectory(parent);
            }
        }
    }

    /** Returns the published status of a path that is about to be created, none of whose ancestors may be a file. */
    private Optional<PathStatus> findTargetStatus(String path) throws IOException {
        if (pendingFiles.get().containsAncestor(path)) {
            throw new ParentNotDirectoryException("An ancestor of " + path + " is a file");
        }
        createPendingDirectories(path);
        return getCatalog().findTargetStatus(path);
    }

    /** A writer sees its open stream in place of a published file once it has flushed some bytes. */
    private PendingFiles.@Nullable Target findVisibleStream(String path) throws IOException {
        return pendingFiles.get().findFile(path) instanceof PendingFiles.Target target
                        && (target.stream().getFlushedLength() > 0
                                || getCatalog().findStatus(path).isEmpty())
                ? target
                : null;
    }

    private static FileStatus createStreamStatus(PendingFiles.Target target) {
        return createStatus(
                FileEntry.newBuilder()
                        .setPath(target.path())
                        .setLength(target.stream().getFlushedLength())
                        .setModifiedMillis(System.currentTimeMillis())
                        .setAttributes(target.attributes())
                        .build(),
                false);
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        createPendingDirectories(catalogPath);
        return findVisibleStream(catalogPath) instanceof PendingFiles.Target target
                ? createStreamStatus(target)
                : convertStatus(lookUpPath(catalogPath, false));
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        return listEntries(resolveCatalogPath(path), false);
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
        Iterator<FileStatus> files = Arrays.stream(listEntries(resolveCatalogPath(path), recursive))
                .filter(FileStatus::isFile)
                .iterator();
        return RemoteIterators.mappingRemoteIterator(
                RemoteIterators.remoteIteratorFromIterator(files),
                file -> new LocatedFileStatus(file, getFileBlockLocations(file, 0, file.getLen())));
    }

    /** Includes the writer's open streams. */
    private FileStatus[] listEntries(String path, boolean recursive) throws IOException {
        createPendingDirectories(path);
        if (findVisibleStream(path) instanceof PendingFiles.Target target) {
            return new FileStatus[] {createStreamStatus(target)};
        }
        Map<String, FileStatus> statusesByPath = new TreeMap<>();
        for (PathStatus status : listPublishedEntries(path, recursive)) {
            if (!status.getDirectory() || !status.getEntry().getPath().equals(path)) {
                statusesByPath.put(status.getEntry().getPath(), convertStatus(status));
            }
        }
        for (PendingFiles.Target target : pendingFiles.get().listFiles(path)) {
            if ((recursive || target.getParent().equals(path))
                    && (target.stream().getFlushedLength() > 0 || !statusesByPath.containsKey(target.path()))) {
                statusesByPath.put(target.path(), createStreamStatus(target));
            }
        }
        return statusesByPath.values().toArray(FileStatus[]::new);
    }

    private List<PathStatus> listPublishedEntries(String path, boolean recursive) throws IOException {
        AccessListener listener = getInstallation().listener;
        try {
            List<PathStatus> statuses = getCatalog().listWithDirectory(path, recursive);
            listener.onDirectoryListed(path, statuses);
            return statuses;
        } catch (FileNotFoundException e) {
            listener.onDirectoryListed(path, List.of());
            throw e;
        }
    }

    private FileStatus convertStatus(PathStatus status) throws IOException {
        if (!status.getDirectory()) {
            getInstallation().listener.onFileListed(status.getEntry());
        }
        return createStatus(status.getEntry(), status.getDirectory());
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return openVersion(path, UnaryOperator.identity());
    }

    /** Opens the bytes of the file's table, which differ from the file's if ingest converted it. */
    public FSDataInputStream openConverted(Path path) throws IOException {
        return openVersion(path, FileBlocks::getConvertedFile);
    }

    /** Sends the request that {@link #open} does, and returns the stored file instead of its content. */
    public FileEntry getStoredFile(Path path) throws IOException {
        return lookUpFile(resolveCatalogPath(path));
    }

    private FSDataInputStream openVersion(Path path, UnaryOperator<FileEntry> selector) throws IOException {
        Installation current = getInstallation();
        String catalogPath = resolveCatalogPath(path);
        if (findVisibleStream(catalogPath) instanceof PendingFiles.Target target) {
            return new FSDataInputStream(
                    current.storage.getJobView(jobId).openFile(target.stream().storeFlushedBytes(catalogPath)));
        }
        FileEntry file = lookUpFile(catalogPath);
        current.listener.onFileOpened(file);
        return new FSDataInputStream(current.storage.getJobView(jobId).openFile(selector.apply(file)));
    }

    @Override
    public FSDataOutputStream createOutput(Path path, boolean overwrite, PathAttributes attributes) throws IOException {
        String creator = attempt == null ? "" : attempt.identifyAttempt().getTaskId();
        StorageClient storage = getInstallation().storage;
        String catalogPath = resolveCatalogPath(path);
        Optional<PathStatus> existing = findTargetStatus(catalogPath);
        PendingFiles pending = pendingFiles.get();
        if (overwrite
                ? existing.filter(PathStatus::getDirectory).isPresent()
                : existing.isPresent() || pending.containsFile(catalogPath)) {
            throw new FileAlreadyExistsException(catalogPath + " already exists");
        }
        BlobOutputStream blobs = createBlobStream(storage, catalogPath);
        pending.addStream(new PendingFiles.Target(blobs, catalogPath, overwrite, attributes));
        return new FSDataOutputStream(new ClusterOutputStream(this, blobs, pending, creator), statistics);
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

    /** Fails unless the file's current version is {@code expectedVersion}. */
    void replaceVersion(FileEntry file, long expectedVersion) throws IOException {
        getCatalog()
                .publishFiles(Publish.newBuilder()
                        .addFiles(file)
                        .setExistingFileRule(ExistingFileRule.EXISTING_FILE_RULE_REPLACE)
                        .putExpectedVersions(file.getPath(), expectedVersion)
                        .build());
        getInstallation().listener.onPathChanged(file.getPath());
    }

    /** As on HDFS: a source moves into an existing target directory, and a conflict returns false. */
    @Override
    public boolean rename(Path source, Path target) throws IOException {
        String sourcePath = resolveCatalogPath(source);
        String targetPath = resolveCatalogPath(target);
        Optional<PathStatus> existing = findTargetStatus(targetPath);
        if (sourcePath.equals("/")) {
            return false;
        }
        if (existing.filter(PathStatus::getDirectory).isPresent()) {
            targetPath = resolveCatalogPath(new Path(target, new Path(null, null, "./" + source.getName())));
        }
        if (targetPath.startsWith(sourcePath + "/") || sourcePath.startsWith(targetPath + "/")) {
            return false;
        }
        try {
            renamePath(sourcePath, targetPath, false);
            return true;
        } catch (FileNotFoundException | FileAlreadyExistsException e) {
            return false;
        }
    }

    /** As on HDFS, only a file replaces a file, and only a directory an empty directory. */
    @Override
    @SuppressWarnings("deprecation")
    protected void rename(Path source, Path target, Options.Rename... options) throws IOException {
        String sourcePath = resolveCatalogPath(source);
        String targetPath = resolveCatalogPath(target);
        findTargetStatus(sourcePath);
        boolean replacesDirectory =
                findTargetStatus(targetPath).filter(PathStatus::getDirectory).isPresent();
        boolean movesDirectory = getFileStatus(source).isDirectory();
        if (sourcePath.equals(targetPath)) {
            throw new FileAlreadyExistsException("Cannot rename " + sourcePath + " to itself");
        }
        if (targetPath.startsWith(sourcePath + "/")) {
            throw new PathIOException(sourcePath, "Cannot rename to its descendant " + targetPath);
        }
        boolean hasTarget = exists(target);
        if (hasTarget && movesDirectory != replacesDirectory) {
            throw new PathIOException(sourcePath, "Cannot rename to " + targetPath + ": only one is a directory");
        }
        boolean replace = List.of(options).contains(Options.Rename.OVERWRITE);
        if (hasTarget && !replace) {
            throw new FileAlreadyExistsException(targetPath + " already exists");
        }
        if (replacesDirectory && !pendingFiles.get().listFiles(targetPath).isEmpty()) {
            throw new PathIOException(sourcePath, "Cannot rename to " + targetPath + ": directory is not empty");
        }
        renamePath(sourcePath, targetPath, replace);
    }

    private void renamePath(String source, String target, boolean replace) throws IOException {
        PendingFiles pending = pendingFiles.get();
        createPendingDirectories(source);
        createPendingDirectories(getParent(target));
        boolean isUnpublished =
                pending.containsFile(source) && getCatalog().findStatus(source).isEmpty();
        if (!replace
                && !source.equals(target)
                && (pending.containsFile(target)
                        || (isUnpublished && getCatalog().findStatus(target).isPresent()))) {
            throw new FileAlreadyExistsException(target + " already exists");
        }
        if (isUnpublished) {
            getCatalog().getStatus(getParent(target), false);
        } else {
            getCatalog().renamePath(source, target, replace);
        }
        pending.moveFiles(source, target, replace);
        getInstallation().listener.onPathChanged(source);
        getInstallation().listener.onPathChanged(target);
    }

    /** As on HDFS, the root directory is never deleted. */
    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        PendingFiles pending = pendingFiles.get();
        createPendingDirectories(catalogPath);
        boolean hasOpenFile = !pending.containsFile(catalogPath)
                && !pending.listFiles(catalogPath).isEmpty();
        if (!recursive && (hasOpenFile || (catalogPath.equals("/") && hasEntries(catalogPath)))) {
            throw new PathIsNotEmptyDirectoryException(catalogPath);
        }
        if (catalogPath.equals("/")) {
            return false;
        }
        try {
            getCatalog().deletePath(catalogPath, recursive);
            pending.discardFiles(catalogPath);
            getInstallation().listener.onPathChanged(catalogPath);
            return true;
        } catch (FileNotFoundException e) {
            return pending.discardFiles(catalogPath);
        } catch (IOException e) {
            if (!recursive
                    && Status.fromThrowable(e).getCode() == Status.Code.FAILED_PRECONDITION
                    && hasEntries(catalogPath)) {
                throw new PathIsNotEmptyDirectoryException(catalogPath);
            }
            throw e;
        }
    }

    private boolean hasEntries(String directory) throws IOException {
        return getCatalog().listStatus(directory, false, false).stream()
                .anyMatch(status -> !status.getEntry().getPath().equals(directory));
    }

    @Override
    public void makeDirectory(Path path, PathAttributes attributes) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        MakeDirectory.Builder request = MakeDirectory.newBuilder().setPath(catalogPath);
        if (attributes.hasPermission()) {
            request.setPermission(attributes.getPermission());
        }
        try {
            createPendingDirectories(catalogPath);
            if (pendingFiles.get().containsFile(catalogPath)
                    || pendingFiles.get().containsAncestor(catalogPath)) {
                throw new FileAlreadyExistsException(catalogPath + " exists and is not a directory");
            }
            getCatalog().makeDirectory(request);
        } catch (FileAlreadyExistsException e) {
            // Throws HDFS's exception if the file is an ancestor.
            findTargetStatus(catalogPath);
            throw e;
        }
    }

    @Override
    public PathAttributes getAttributes(Path path) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        createPendingDirectories(catalogPath);
        return pendingFiles.get().findFile(catalogPath) instanceof PendingFiles.Target target
                ? target.attributes()
                : getCatalog().getStatus(catalogPath, false).getEntry().getAttributes();
    }

    @Override
    public void changeAttributes(Path path, SetAttributes change) throws IOException {
        String catalogPath = resolveCatalogPath(path);
        createPendingDirectories(catalogPath);
        if (pendingFiles.get().findFile(catalogPath) instanceof PendingFiles.Target target) {
            pendingFiles
                    .get()
                    .setAttributes(
                            target.stream(),
                            AttributeChanges.applyValidChange(catalogPath, target.attributes(), change));
        } else {
            getCatalog().setAttributes(change.toBuilder().setPath(catalogPath).build());
        }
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
