package dev.cordon.reference;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Excludes the other threads and processes of this user that link side files in the same working directory. */
final class WorkingDirectoryLock implements Closeable {
    private static final ReentrantLock THREAD_LOCK = new ReentrantLock();

    /** Null if the thread already held the lock. */
    private final @Nullable FileChannel channel;

    private WorkingDirectoryLock(@Nullable FileChannel channel) {
        this.channel = channel;
    }

    static WorkingDirectoryLock acquire() throws IOException {
        THREAD_LOCK.lock();
        try {
            return new WorkingDirectoryLock(THREAD_LOCK.getHoldCount() == 1 ? openLockedFile() : null);
        } catch (IOException | RuntimeException e) {
            THREAD_LOCK.unlock();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        try {
            if (channel != null) {
                channel.close();
            }
        } finally {
            THREAD_LOCK.unlock();
        }
    }

    /** The file is empty and is never deleted, because a waiting process may have it open. */
    private static FileChannel openLockedFile() throws IOException {
        String key = System.getProperty("user.name") + ":" + Path.of("").toRealPath();
        Path file = Path.of(
                System.getProperty("java.io.tmpdir"),
                "side-files-" + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)) + ".lock");
        FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
        try {
            channel.lock();
            return channel;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }
}
