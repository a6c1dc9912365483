package dev.cordon.client;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * A client's temporary files, in a private directory that it keeps locked. They are deleted when it exits. Those of a
 * killed client are deleted by the next one that needs a temporary file.
 */
public final class TemporaryFiles {
    private static final String DIRECTORY_PREFIX = "cordon-client-";
    private static final String LOCK_NAME = "lock";

    /** The channel must stay reachable, since closing it releases the lock. */
    private record LockedDirectory(Path path, FileChannel lock) {}

    private static @Nullable LockedDirectory directory;
    private static @Nullable Path commandDirectory;

    private TemporaryFiles() {}

    public static synchronized Path createFile(String suffix) throws IOException {
        Path file = Files.createTempFile(getDirectory(), null, suffix);
        file.toFile().deleteOnExit();
        return file;
    }

    /** Returns a copy of {@code source} with the same name. */
    public static Path copyFile(Path source) throws IOException {
        Path parent = Files.createTempDirectory(getDirectory(), null);
        parent.toFile().deleteOnExit();
        Path copy = parent.resolve(source.getFileName());
        copy.toFile().deleteOnExit();
        return Files.copy(source, copy);
    }

    /** In the process of a driver, makes {@link #contains} cover the directory of its command. */
    public static synchronized void setCommandDirectory(Path path) {
        commandDirectory = path;
    }

    public static synchronized boolean contains(String path) {
        return (directory != null && path.startsWith(directory.path() + "/"))
                || (commandDirectory != null && path.startsWith(commandDirectory + "/"));
    }

    public static synchronized Path getDirectory() throws IOException {
        if (directory == null) {
            directory = createDirectory();
        }
        return directory.path();
    }

    private static LockedDirectory createDirectory() throws IOException {
        Path path = Files.createTempDirectory(DIRECTORY_PREFIX);
        path.toFile().deleteOnExit();
        try (DirectoryStream<Path> others =
                Files.newDirectoryStream(Path.of(System.getProperty("java.io.tmpdir")), DIRECTORY_PREFIX + "*")) {
            others.forEach(other -> deleteIfAbandoned(other, path));
        }
        // The file gets its name only once it is locked, so no other client deletes this directory as abandoned.
        Path lockFile = Files.createTempFile(path, null, null);
        FileChannel lock = FileChannel.open(lockFile, StandardOpenOption.WRITE);
        var unused = lock.lock();
        Files.move(lockFile, path.resolve(LOCK_NAME)).toFile().deleteOnExit();
        return new LockedDirectory(path, lock);
    }

    private static void deleteIfAbandoned(Path other, Path ownDirectory) {
        try {
            if (Files.getOwner(other, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(ownDirectory))) {
                try (FileChannel lock = FileChannel.open(other.resolve(LOCK_NAME), StandardOpenOption.WRITE)) {
                    if (lock.tryLock() != null) {
                        MoreFiles.deleteRecursively(other, RecursiveDeleteOption.ALLOW_INSECURE);
                    }
                }
            }
        } catch (IOException ignored) {
            // The directory's client is starting or exiting, or another client is deleting it.
        }
    }
}
