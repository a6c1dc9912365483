package dev.cordon.cli;

import dev.cordon.storage.hadoop.CordonFileSystem;
import java.io.IOException;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;

/**
 * Makes {@code -put -f} and {@code -cp -f} atomic. Hadoop's shell writes a temporary file, deletes the target and
 * renames; this skips the deletion, and lets the rename replace the target. Each command has temporary names of its
 * own, so it never publishes what a concurrent one wrote.
 */
final class ShellFileSystem extends CordonFileSystem {
    static final String REFUSES_TIMES_SETTING = "cordon.fs.refuses-times";
    private static final long CURRENT_TIME_MILLIS = 60_000;
    private static final String TEMPORARY_SUFFIX = "._COPYING_";

    private final Set<Path> temporaryFiles = ConcurrentHashMap.newKeySet();
    private final Set<Path> replacedFiles = ConcurrentHashMap.newKeySet();
    private final Set<String> privatePaths = ConcurrentHashMap.newKeySet();
    private final String privateSuffix = "." + UUID.randomUUID() + TEMPORARY_SUFFIX;

    @Override
    public String resolveCatalogPath(Path path) {
        String resolved = super.resolveCatalogPath(path);
        return privatePaths.contains(resolved) ? resolved + privateSuffix : resolved;
    }

    @Override
    protected FSDataOutputStream createOutput(Path path, boolean overwrite) throws IOException {
        if (path.getName().endsWith(TEMPORARY_SUFFIX)) {
            temporaryFiles.add(makeQualified(path));
            privatePaths.add(super.resolveCatalogPath(path));
        }
        return super.createOutput(path, overwrite);
    }

    @Override
    public boolean delete(Path path, boolean recursive) throws IOException {
        Path target = makeQualified(path);
        if (!target.isRoot() && temporaryFiles.remove(target.suffix(TEMPORARY_SUFFIX))) {
            replacedFiles.add(target);
            return true;
        }
        return super.delete(path, recursive);
    }

    @Override
    @SuppressWarnings("deprecation")
    public boolean rename(Path source, Path target) throws IOException {
        temporaryFiles.remove(makeQualified(source));
        if (!replacedFiles.remove(makeQualified(target))) {
            return super.rename(source, target);
        }
        rename(source, target, Options.Rename.OVERWRITE);
        return true;
    }

    @Override
    public void setTimes(Path path, long modifiedMillis, long accessedMillis) throws IOException {
        if (!getConf().getBoolean(REFUSES_TIMES_SETTING, false)) {
            return;
        }
        FileStatus status = getFileStatus(path);
        if (status.isDirectory()
                || status.getLen() > 0
                || Math.abs(System.currentTimeMillis() - modifiedMillis) > CURRENT_TIME_MILLIS) {
            throw new PathIOException(
                    path.toString(),
                    "A file has the time of its publication, so only an empty one can be given the current time");
        }
        create(path).close();
    }
}
