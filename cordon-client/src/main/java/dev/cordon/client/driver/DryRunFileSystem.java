package dev.cordon.client.driver;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.DelegateToFileSystem;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FsConstants;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.jspecify.annotations.Nullable;

/** The local file system of an explained driver. It shows {@link DryRunGuard} the calls of Hadoop's classes, which are not rewritten. */
public final class DryRunFileSystem extends LocalFileSystem {
    public static final Map<String, String> SITE_SETTINGS = Map.of(
            "fs.file.impl",
            DryRunFileSystem.class.getName(),
            "fs.file.impl.disable.cache",
            "true",
            "fs.AbstractFileSystem.file.impl",
            ContextAdapter.class.getName());

    /** The same for {@code FileContext}. */
    public static final class ContextAdapter extends DelegateToFileSystem {
        public ContextAdapter(URI uri, Configuration configuration) throws IOException, URISyntaxException {
            super(FsConstants.LOCAL_FS_URI, new GuardedFileSystem(), configuration, uri.getScheme(), false);
        }

        /** A local name may contain a colon. */
        @Override
        public boolean isValidName(String path) {
            return true;
        }
    }

    private static final class GuardedFileSystem extends RawLocalFileSystem {
        @Override
        public FSDataInputStream open(Path path, int bufferSize) throws IOException {
            reportCall(path, DryRunGuard::recordRead);
            return super.open(path, bufferSize);
        }

        @Override
        public boolean delete(Path path, boolean recursive) throws IOException {
            reportCall(path, DryRunGuard::checkRemoval);
            return super.delete(path, recursive);
        }

        @Override
        public boolean rename(Path source, Path target) throws IOException {
            reportCall(source, DryRunGuard::checkRemoval);
            reportCall(target, DryRunGuard::checkOverwrite);
            return super.rename(source, target);
        }

        @Override
        protected OutputStream createOutputStreamWithMode(Path path, boolean append, FsPermission permission)
                throws IOException {
            reportCall(path, append ? DryRunGuard::recordWrite : DryRunGuard::checkOverwrite);
            return super.createOutputStreamWithMode(path, append, permission);
        }

        /** FsShell reports any exception but an IOException as an internal error. */
        private void reportCall(Path path, BiConsumer<DryRunGuard, String> report) throws IOException {
            try {
                DriverClassLoader.find(getConf().getClassLoader())
                        .filter(_ -> !isChecksumFile(path))
                        .flatMap(loader -> loader.getEnvironment().findDryRunGuard())
                        .ifPresent(
                                guard -> report.accept(guard, pathToFile(path).getPath()));
            } catch (IllegalStateException e) {
                throw new IOException(e.getMessage(), e);
            }
        }
    }

    public DryRunFileSystem() {
        super(new GuardedFileSystem());
    }

    /** Hadoop caches one local file system, and compares with it to find the {@code -libjars} that a driver can load. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof DryRunFileSystem;
    }

    @Override
    public int hashCode() {
        return getScheme().hashCode();
    }
}
