package dev.cordon.coordinator.raft;

import dev.cordon.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ratis creates, renames and deletes log segments without syncing their directory. Thread-safe. */
final class LogDirectory {
    private final Path directory;
    private @Nullable Listing syncedListing;

    /** The time tells a segment from a deleted one of the same name. */
    private record Listing(FileTime modifiedTime, List<SegmentFile> segments) {}

    LogDirectory(Path directory) {
        this.directory = directory;
    }

    /** Returns the segments, once their names are durable. Costs an fsync only after a change. */
    synchronized List<SegmentFile> syncSegmentNames() {
        try {
            Listing listing = new Listing(Files.getLastModifiedTime(directory), SegmentFile.listSegments(directory));
            if (!listing.equals(syncedListing)) {
                DurableFiles.syncDirectory(directory);
                syncedListing = listing;
            }
            return listing.segments();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot sync " + directory, e);
        }
    }
}
