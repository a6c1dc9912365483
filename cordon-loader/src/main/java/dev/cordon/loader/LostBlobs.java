package dev.cordon.loader;

import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import dev.cordon.storage.BlobClient;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the files that cannot be read, so that an ingest of the same content stores them again. */
final class LostBlobs {
    private static final int CONCURRENT_CALL_COUNT = 16;

    private LostBlobs() {}

    /** The paths of those {@code files} that have a block of which no worker confirms an intact replica. */
    static Set<String> findUnreadablePaths(BlobClient blobs, Collection<FileEntry> files) throws IOException {
        List<Map.Entry<String, Block>> blocks = files.stream()
                .flatMap(file -> file.getBlocksList().stream().map(block -> Map.entry(file.getPath(), block)))
                .toList();
        Set<String> paths = ConcurrentHashMap.newKeySet();
        try (TaskPool calls = new TaskPool(CONCURRENT_CALL_COUNT)) {
            calls.mapItems(blocks, block -> !blobs.hasIntactReplica(block.getValue()) && paths.add(block.getKey()));
        }
        return paths;
    }
}
