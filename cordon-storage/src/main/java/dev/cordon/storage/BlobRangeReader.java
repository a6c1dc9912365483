package dev.cordon.storage;

import dev.cordon.protocol.files.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Reads parts of another worker's blob, so that a job which needs few columns does not copy the rest. That
 * worker verifies each part. The reader belongs to one thread at a time.
 */
public final class BlobRangeReader {
    private static final int MIN_FETCH_BYTES = 16 * 1024;

    private final BlobClient blobs;
    private final Block block;
    private final NavigableMap<Long, ByteBuffer> rangesByOffset = new TreeMap<>();

    public BlobRangeReader(BlobClient blobs, Block block) {
        this.blobs = blobs;
        this.block = block;
    }

    public ByteBuffer readRange(long offset, int length) throws IOException {
        Map.Entry<Long, ByteBuffer> range = rangesByOffset.floorEntry(offset);
        long rangeEnd = range == null ? -1 : range.getKey() + range.getValue().limit();
        if (range == null || offset + length > rangeEnd) {
            // A sequential reader doubles the size of its requests.
            int readAheadBytes =
                    range != null && offset <= rangeEnd ? 2 * range.getValue().limit() : MIN_FETCH_BYTES;
            long fetchBytes = Math.min(
                    block.getStoredBytes() - offset,
                    Math.max(length, Math.min(readAheadBytes, BlobClient.CHUNK_BYTES)));
            Optional<ByteBuffer> fetched = fetchBytes <= BlobClient.CHUNK_BYTES
                    ? blobs.tryFetchRange(block, offset, (int) fetchBytes)
                    : Optional.empty();
            if (fetched.isEmpty()) {
                rangesByOffset.clear();
            }
            range = fetched.isPresent() ? Map.entry(offset, fetched.get()) : Map.entry(0L, blobs.readBlob(block));
            rangesByOffset.put(range.getKey(), range.getValue());
        }
        return range.getValue().slice((int) (offset - range.getKey()), length);
    }
}
