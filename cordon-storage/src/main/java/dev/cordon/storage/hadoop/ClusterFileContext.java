package dev.cordon.storage.hadoop;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.util.ReflectionUtils;

/** Gives {@code FileContext} the view of {@code cordon:} paths that {@code FileSystem} has under the same configuration. */
public final class ClusterFileContext extends DelegateToFileSystem {
    /** The setting that names this class. */
    public static final String SETTING = "fs.AbstractFileSystem.cordon.impl";

    public ClusterFileContext(URI uri, Configuration configuration) throws IOException, URISyntaxException {
        super(
                uri,
                ReflectionUtils.newInstance(
                        FileSystem.getFileSystemClass(uri.getScheme(), configuration), configuration),
                configuration,
                uri.getScheme(),
                false);
    }

    @Override
    public void renameInternal(Path source, Path target, boolean overwrite) throws IOException {
        ((ClusterFileSystem) fsImpl).renameExactly(source, target, overwrite);
    }

    @Override
    public void access(Path path, FsAction action) throws IOException {
        fsImpl.access(path, action);
    }

    /** As {@code FileSystem} does, this accepts a colon. */
    @Override
    public boolean isValidName(String path) {
        return true;
    }
}
