package dev.cordon.reference;

import dev.cordon.jvm.OpenFiles;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.jspecify.annotations.Nullable;

/** The local file system with a cluster's block size, which decides the splits, HDFS's rename, and no .crc files. */
public final class ReferenceFileSystem extends LocalFileSystem {
    private static final long BLOCK_BYTES = 128L << 20;
    private static final InheritableThreadLocal<@Nullable OpenFiles> OPEN_FILES = new InheritableThreadLocal<>();

    /** Those of the process's two cached file systems on Hadoop. No instance is cached here. */
    private static final InheritableThreadLocal<@Nullable WorkingDirectories> WORKING_DIRECTORIES =
            new InheritableThreadLocal<>();

    /** {@code FileSystem.getLocal} names the machine's own disk on Hadoop too. */
    private final boolean isLocalDisk = isCreatedBy("getLocal", "newInstanceLocal");

    /** Null stands for the JVM's directory. */
    private record WorkingDirectories(
            @Nullable Path initial, AtomicReference<@Nullable Path> cluster, AtomicReference<@Nullable Path> local) {}

    public ReferenceFileSystem() {
        this(selectWorkingDirectory());
    }

    private ReferenceFileSystem(AtomicReference<@Nullable Path> workingDirectory) {
        super(new RawLocalFileSystem() {
            @Override
            public Path getWorkingDirectory() {
                return workingDirectory.get() instanceof Path directory ? directory : super.getWorkingDirectory();
            }

            @Override
            public void setWorkingDirectory(Path directory) {
                workingDirectory.set(makeQualified(directory));
            }

            @Override
            public long getDefaultBlockSize(Path path) {
                return BLOCK_BYTES;
            }

            /** In path order, as on HDFS: the order numbers the map tasks of splits of equal size. */
            @Override
            public FileStatus[] listStatus(Path path) throws IOException {
                FileStatus[] statuses = super.listStatus(path);
                Arrays.sort(statuses);
                return statuses;
            }
        });
        setWriteChecksum(false);
        setVerifyChecksum(false);
    }

    private static AtomicReference<@Nullable Path> selectWorkingDirectory() {
        if (!(WORKING_DIRECTORIES.get() instanceof WorkingDirectories directories) || isCreatedBy("newInstanceLocal")) {
            return new AtomicReference<>();
        }
        if (isCreatedBy("getLocal")) {
            return directories.local();
        }
        return isCreatedBy("newInstance") ? new AtomicReference<>(directories.initial()) : directories.cluster();
    }

    /** Whether one of these methods of {@link FileSystem} is on the stack. */
    private static boolean isCreatedBy(String... methodNames) {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(FileSystem.class.getName())
                        && List.of(methodNames).contains(frame.getMethodName())));
    }

    /** Stands for the JVM of a driver or a task, on this thread and those that it starts. Closing it is that JVM's exit. */
    public static Closeable startProcessScope() {
        return startProcessScope(null);
    }

    /** As {@link #startProcessScope()}. Relative paths start in {@code workingDirectory}, except on the local disk. */
    static Closeable startProcessScope(@Nullable Path workingDirectory) {
        WorkingDirectories outerDirectories = WORKING_DIRECTORIES.get();
        WORKING_DIRECTORIES.set(new WorkingDirectories(
                workingDirectory, new AtomicReference<>(workingDirectory), new AtomicReference<>()));
        OpenFiles outer = OPEN_FILES.get();
        OpenFiles files = new OpenFiles();
        OPEN_FILES.set(files);
        return () -> {
            WORKING_DIRECTORIES.set(outerDirectories);
            OPEN_FILES.set(outer);
            files.close();
        };
    }

    static void flushOpenStreams() throws IOException {
        if (OPEN_FILES.get() instanceof OpenFiles files) {
            files.flushStreams();
        }
    }

    @Override
    public FSDataOutputStream create(
            Path path,
            FsPermission permission,
            boolean overwrite,
            int bufferSize,
            short replication,
            long blockSize,
            Progressable progress)
            throws IOException {
        FSDataOutputStream stream =
                super.create(path, permission, overwrite, bufferSize, replication, blockSize, progress);
        return OPEN_FILES.get() instanceof OpenFiles files ? files.trackStream(stream) : stream;
    }

    /** As on HDFS: a source moves into an existing directory, replaces nothing, and creates no parent. */
    @Override
    public boolean rename(Path source, Path target) throws IOException {
        if (isLocalDisk) {
            return super.rename(source, target);
        }
        Path destination = makeQualified(
                pathToFile(target).isDirectory()
                        ? new Path(target, new Path(null, null, "./" + source.getName()))
                        : target);
        java.nio.file.Path sourceFile = pathToFile(source).toPath();
        java.nio.file.Path destinationFile = pathToFile(destination).toPath();
        if (destinationFile.equals(sourceFile)) {
            return exists(source);
        }
        return exists(source)
                && !exists(destination)
                && !destinationFile.startsWith(sourceFile)
                && pathToFile(destination.getParent()).isDirectory()
                && super.rename(source, destination);
    }

    @Override
    public boolean deleteOnExit(Path path) throws IOException {
        boolean isMarked = super.deleteOnExit(path);
        if (isMarked && OPEN_FILES.get() instanceof OpenFiles files) {
            files.deleteOnExit(this, path);
        }
        return isMarked;
    }

    @Override
    public boolean cancelDeleteOnExit(Path path) {
        boolean wasMarked = OPEN_FILES.get() instanceof OpenFiles files && files.cancelDeleteOnExit(this, path);
        return super.cancelDeleteOnExit(path) || wasMarked;
    }

    /** Hadoop caches one local file system, and compares with it to find the {@code -libjars} that a driver can load. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ReferenceFileSystem;
    }

    @Override
    public int hashCode() {
        return getScheme().hashCode();
    }
}
