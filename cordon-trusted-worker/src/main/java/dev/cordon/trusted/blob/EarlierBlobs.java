package dev.cordon.trusted.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSet;
import dev.cordon.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * The blobs that this worker held when it entered the catalog's incarnation. No writer can publish one that the catalog does
 * not know, and a purge cannot tell which path it had. The file lists one ID on each line. Thread-safe.
 */
final class EarlierBlobs {
    private final Path file;
    private volatile Set<String> blobIds = ImmutableSet.of();

    EarlierBlobs(Path nodeDirectory) throws IOException {
        file = nodeDirectory.resolve("blobs/earlier_ids");
        if (Files.exists(file)) {
            blobIds = new String(Files.readAllBytes(file), UTF_8).lines().collect(ImmutableSet.toImmutableSet());
        }
    }

    /** The result does not change. */
    Set<String> getBlobIds() {
        return blobIds;
    }

    synchronized void storeBlobIds(Set<String> newIds) throws IOException {
        if (!newIds.equals(blobIds)) {
            DurableFiles.writeText(file, String.join("\n", newIds));
            blobIds = ImmutableSet.copyOf(newIds);
        }
    }

    /** Does nothing if {@link #getBlobIds} no longer returns {@code expectedIds}. */
    synchronized void clearBlobIds(Set<String> expectedIds) {
        if (!blobIds.isEmpty() && blobIds.equals(expectedIds)) {
            // A file that stays, as on a read-only disk, does no harm.
            file.toFile().delete();
            blobIds = ImmutableSet.of();
        }
    }
}
