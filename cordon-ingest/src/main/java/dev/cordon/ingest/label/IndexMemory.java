package dev.cordon.ingest.label;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** Allocates from unlinked memory-mapped files. A file is released once none of its segments is reachable. Thread-safe. */
public final class IndexMemory {
    private static final long MIN_FILE_BYTES = 1 << 20;
    private static final long MAX_FILE_BYTES = 64 << 20;

    private final Path directory;
    private MemorySegment free = MemorySegment.ofArray(new long[0]);
    private long fileBytes = MIN_FILE_BYTES;

    public IndexMemory(Path directory) {
        this.directory = directory;
    }

    synchronized MemorySegment allocate(long byteCount) throws IOException {
        long alignedCount = Math.ceilDiv(byteCount, Long.BYTES) * Long.BYTES;
        if (alignedCount > free.byteSize()) {
            free = EntryTable.mapSlots(directory, Math.max(alignedCount, fileBytes));
            fileBytes = Math.min(MAX_FILE_BYTES, 2 * fileBytes);
        }
        MemorySegment allocated = free.asSlice(0, alignedCount);
        free = free.asSlice(alignedCount);
        return allocated;
    }
}
