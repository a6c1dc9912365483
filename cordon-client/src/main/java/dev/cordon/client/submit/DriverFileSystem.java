package dev.cordon.client.submit;

import dev.cordon.client.driver.DryRunGuard;
import dev.cordon.protocol.catalog.PathDepth;
import dev.cordon.protocol.catalog.PathStatus;
import dev.cordon.protocol.catalog.SetAttributes;
import dev.cordon.protocol.files.PathAttributes;
import dev.cordon.protocol.job.OutputRule;
import dev.cordon.protocol.transport.ClusterUnavailableException;
import dev.cordon.storage.hadoop.ClusterFileSystem;
import dev.cordon.storage.hadoop.ClusterOutputStream;
import dev.cordon.storage.hadoop.CordonFileSystem;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;

/**
 * The cluster's file system as one driver sees it. It keeps the staging area in memory, tells the session which file
 * versions the driver saw and when it read data, and drops all writes during an explanation.
 */
public final class DriverFileSystem extends ClusterFileSystem {
    @SuppressWarnings("NullAway.Init")
    private DriverSession session;

    private final Set<DriverStream> openStreams = ConcurrentHashMap.newKeySet();
    private final Set<Path> pathsToDelete = ConcurrentHashMap.newKeySet();

    @Override
    public void initialize(URI uri, Configuration configuration) throws IOException {
        super.initialize(uri, configuration);
        setConf(configuration);
        session = DriverSession.find(configuration);
    }

    @Override
    public Path getWorkingDirectory() {
        return session.getWorkingDirectory();
    }

    @Override
    public void setWorkingDirectory(Path directory) {
        session.setWorkingDirectory(makeQualified(directory));
    }

    @Override
    public long getDefaultBlockSize(Path path) {
        return getCluster().getDefaultBlockSize(makeQualified(path));
    }

    @Override
    public FsStatus getStatus(Path path) throws IOException {
        return call(() -> getCluster().getStatus(path));
    }

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        session.recordInspection();

        return call(() -> getCluster().open(makeQualified(path), bufferSize));
    }

    @Override
    public FSDataOutputStream createOutput(Path path, boolean overwrite, PathAttributes attributes) throws IOException {
        if (isStaged(path)) {
            return new FSDataOutputStream(session.getStaging().createFile(getAbsolutePath(path)), null);
        }
        if (isExplaining()) {
            if (DriverCallers.includeClass("org.apache.hadoop.fs.shell.MoveCommands$MoveFromLocal")) {
                throw new IOException("explain drops the write of " + path + ", so it refuses -moveFromLocal");
            }
            session.findDryRunGuard().ifPresent(DryRunGuard::recordDroppedWrite);
            return new FSDataOutputStream(OutputStream.nullOutputStream(), null);
        }
        session.recordWrite("wrote " + getAbsolutePath(path), getAbsolutePath(path));
        session.getInputs().recordProduct(getAbsolutePath(path));
        FSDataOutputStream output = call(() -> getCluster().createOutput(makeQualified(path), overwrite, attributes));
        DriverStream stream = new DriverStream((ClusterOutputStream) output.getWrappedStream(), openStreams::remove);
        openStreams.add(stream);
        session.closeAtExit(this);
        return new FSDataOutputStream(stream, null);
    }

    @Override
    public boolean deleteOnExit(Path path) throws IOException {
        if (isExplaining() || !exists(path)) {
            return false;
        }
        pathsToDelete.add(makeQualified(path));
        session.closeAtExit(this);
        return true;
    }

    /** Hadoop's cache would have given the driver one instance. */
    @Override
    public boolean cancelDeleteOnExit(Path path) {
        return session.getUnclosedFileSystems().stream()
                        .filter(other -> other.pathsToDelete.remove(makeQualified(path)))
                        .count()
                > 0;
    }

    @Override
    public void close() throws IOException {
        closeStreams(true);
        deleteMarkedPaths();
        super.close();
    }

    boolean hasOpenStream() {
        return !openStreams.isEmpty();
    }

    void closeStreams(boolean hasSucceeded) throws IOException {
        for (DriverStream stream : openStreams) {
            stream.closeAtExit(hasSucceeded);
        }
    }

    void deleteMarkedPaths() throws IOException {
        for (Path path : pathsToDelete) {
            pathsToDelete.remove(path);
            if (session.prepareDeletion(getAbsolutePath(path))) {
                getCluster().delete(path, true);
            }
        }
    }

    @Override
    public void copyFromLocalFile(boolean deleteSource, boolean overwrite, Path source, Path target)
            throws IOException {
        if (isStaged(target)) {
            java.nio.file.Path localFile = java.nio.file.Path.of(source.toUri().getPath());
            session.getStaging().linkLocalFile(getAbsolutePath(target), localFile.toAbsolutePath());
        } else {
            super.copyFromLocalFile(deleteSource && !isExplaining(), overwrite, source, target);
        }
    }

    @Override
    public void copyFromLocalFile(boolean deleteSource, boolean overwrite, Path[] sources, Path target)
            throws IOException {
        super.copyFromLocalFile(deleteSource && !isExplaining(), overwrite, sources, target);
    }

    @Override
    public boolean rename(Path source, Path target) throws IOException {

        boolean entersDirectory = call(() ->
                        session.getCluster().getStorage().catalog().findStatus(getAbsolutePath(target)))
                .filter(PathStatus::getDirectory)
                .isPresent();
        session.recordRename(
                getAbsolutePath(source),
                entersDirectory
                        ? getAbsolutePath(new Path(target, new Path(null, null, "./" + source.getName())))
                        : getAbsolutePath(target));
        return isExplaining() || call(() -> getCluster().rename(makeQualified(source), makeQualified(target)));
    }

    @Override
    @SuppressWarnings("deprecation")
    protected void rename(Path source, Path target, Options.Rename... options) throws IOException {

        session.recordRename(getAbsolutePath(source), getAbsolutePath(target));
        applyChange(() -> getCluster()
                .renameExactly(
                        makeQualified(source),
                        makeQualified(target),
                        List.of(options).contains(Options.Rename.OVERWRITE)));
    }

    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        if (isStaged(path)) {
            session.getStaging().deleteRecursively(getAbsolutePath(path));
            return true;
        }
        boolean mayExist = call(() -> session.prepareDeletion(getAbsolutePath(path)));
        session.getKnowledge().recordDeletion(getAbsolutePath(path));
        return isExplaining() || (mayExist && call(() -> getCluster().delete(makeQualified(path), recursive)));
    }

    @Override
    public void makeDirectory(Path path, PathAttributes attributes) throws IOException {
        if (isStaged(path)) {
            session.getStaging().createDirectory(getAbsolutePath(path));
            return;
        }
        session.recordCreation(getAbsolutePath(path));
        applyChange(() -> getCluster().makeDirectory(makeQualified(path), attributes));
    }

    @Override
    public PathAttributes getAttributes(Path path) throws IOException {
        getFileStatus(path);
        if (isStaged(path)) {
            return PathAttributes.getDefaultInstance();
        }
        // An extended attribute may hold any data.
        session.getKnowledge().recordDataRead();
        return call(() -> getCluster().getAttributes(makeQualified(path)));
    }

    @Override
    public void changeAttributes(Path path, SetAttributes change) throws IOException {
        if (isStaged(path)) {
            return;
        }
        if (change.getUpdates().getExtendedAttributesCount() > 0 || change.getRequiredNamesCount() > 0) {
            session.recordAttributeWrite(getAbsolutePath(path));
        }
        applyChange(() -> getCluster().changeAttributes(makeQualified(path), change));
    }

    /** An explanation drops {@code change}. */
    private void applyChange(InvocationRaisingIOE change) throws IOException {
        if (!isExplaining()) {
            call(() -> {
                change.apply();
                return change;
            });
        }
    }

    @Override
    public void setTimes(Path path, long modifiedMillis, long accessedMillis) throws IOException {
        if (isStaged(path)) {
            return;
        }
        session.recordCreation(getAbsolutePath(path));
        applyChange(() -> getCluster().setTimes(makeQualified(path), modifiedMillis, accessedMillis));
    }

    /** Gives Hadoop's submitter an empty directory in place of an input whose splits the {@link SplitCache} provides. */
    @Override
    public FileStatus[] globStatus(Path pattern, PathFilter filter) throws IOException {
        return session.tryDeferSplits(getConf())
                ? new FileStatus[] {getFileStatus(new Path(StagingArea.ROOT))}
                : super.globStatus(pattern, filter);
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        if (getAbsolutePath(path).equals(StagingArea.ROOT)) {
            return new FileStatus[0];
        }
        if (!DriverSession.isSubmitting()) {
            session.recordInspection();
            session.getKnowledge().recordListing();
        }
        FileStatus[] statuses = lookUp(path, () -> session.listStatus(makeQualified(path)));
        session.recordListing(getAbsolutePath(path), statuses);
        return statuses;
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        if (isStaged(path)) {
            return session.getStaging().getStatus(makeQualified(path));
        }
        if (!DriverSession.isSubmitting()) {
            session.recordInspection();

            session.getKnowledge().recordLookup(getAbsolutePath(path), path.toString());
        }
        FileStatus status = lookUp(path, () -> getCluster().getFileStatus(makeQualified(path)));
        session.getInputs().recordStatuses(getAbsolutePath(path), PathDepth.PATH_DEPTH_STATUS, status);
        return status;
    }

    /** Hadoop's output check precedes the submission, and would refuse a job that may reuse or replace its output. */
    @Override
    public boolean exists(Path path) throws IOException {
        boolean exists = super.exists(path);
        if (OutputProbe.isRunning() || !DriverCallers.include("checkOutputSpecs")) {
            return exists;
        }
        boolean isHidden = session.getOptions().allowsExistingOutput();
        if (isHidden && exists && OutputProbe.acceptsOutput(getConf())) {
            // The check may have deleted the directory.
            boolean remains = super.exists(path);
            session.recordOutputCheck(
                    getAbsolutePath(path), remains ? OutputRule.OUTPUT_RULE_ACCEPT : OutputRule.OUTPUT_RULE_CREATE);
            return remains;
        }
        if (isHidden || !exists) {
            session.recordOutputCheck(
                    getAbsolutePath(path), exists ? OutputRule.OUTPUT_RULE_RESUME : OutputRule.OUTPUT_RULE_CREATE);
        }
        return exists && !isHidden;
    }

    private <T> T lookUp(Path path, CallableRaisingIOE<T> operation) throws IOException {
        try {
            return call(operation);
        } catch (FileNotFoundException e) {
            session.getInputs().recordAbsence(getAbsolutePath(path));
            throw e;
        }
    }

    private <T> T call(CallableRaisingIOE<T> operation) throws IOException {
        session.checkRunning();
        try {
            return operation.apply();
        } catch (ClusterUnavailableException e) {
            throw session.recordFailure(e);
        }
    }

    private CordonFileSystem getCluster() {
        return session.getFiles();
    }

    private boolean isExplaining() {
        return session.getOptions().mode() == RunOptions.Mode.EXPLAIN;
    }

    private boolean isStaged(Path path) {
        return StagingArea.contains(getAbsolutePath(path));
    }

    private String getAbsolutePath(Path path) {
        return session.getFiles().resolveCatalogPath(makeQualified(path));
    }
}
