package dev.cordon.coordinator.raft;

import dev.cordon.coordinator.catalog.CatalogFormat;
import dev.cordon.protocol.cataloglog.SnapshotItem;
import dev.cordon.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.util.MD5FileUtil;

/** A snapshot that a background thread writes, outside Ratis's snapshot directory, while records are applied. */
final class PendingSnapshot {
    private final Path file;
    private final TermIndex position;
    private final long purgeCount;
    private final CompletableFuture<MD5Hash> written = new CompletableFuture<>();

    PendingSnapshot(Path file, TermIndex position, long purgeCount, List<SnapshotItem> items) {
        this.file = file;
        this.position = position;
        this.purgeCount = purgeCount;
        Thread.ofPlatform().daemon().name("snapshot-writer").start(() -> {
            try {
                CatalogFormat.writeSnapshot(file, items);
                written.complete(MD5FileUtil.computeMd5ForFile(file.toFile()));
            } catch (IOException | RuntimeException | Error e) {
                written.completeExceptionally(e);
            }
        });
    }

    TermIndex getPosition() {
        return position;
    }

    /** The purges that it follows. */
    long getPurgeCount() {
        return purgeCount;
    }

    /** Returns whether the write has ended, with or without success. */
    boolean waitForEnd(Duration timeout) {
        return written.handle((_, _) -> true)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** After the write has ended: gives the file its final name, durably. */
    FileInfo moveTo(Path target) throws IOException {
        MD5Hash digest;
        try {
            digest = written.join();
        } catch (CompletionException e) {
            throw new IOException("Cannot write " + file + ": " + e.getCause(), e);
        }
        // If Ratis finds a snapshot without its checksum, it sends followers the checksum of whatever it reads later.
        MD5FileUtil.saveMD5File(target.toFile(), digest);
        DurableFiles.moveFile(file, target);
        DurableFiles.syncDirectory(target.resolveSibling(""));
        return new FileInfo(target, digest);
    }

    /** Waits for the write, and deletes the file unless it was moved. */
    void discard() throws IOException {
        written.handle((_, _) -> true).join();
        Files.deleteIfExists(file);
    }
}
