package dev.cordon.ingest.label.entry;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates from unlinked memory-mapped files, and reuses what is released. The files grow to at most a quarter of the
 * disk space that would be free without them, since blobs, spills and a coordinator may share the disk. Thread-safe.
 */
public final class IndexMemory {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexMemory.class);

    /** After a failed allocation, the disk's free space is read again after this time. */
    private static final Duration RETRY_DELAY = Duration.ofMinutes(1);

    private static final long MIN_FILE_BYTES = 1 << 20;
    private static final long MAX_FILE_BYTES = 256 << 20;
    private static final int DISK_SHARE_DIVISOR = 4;

    private final Path directory;
    private final LongUnaryOperator getUsableBytes;
    private final Map<Long, Deque<MemorySegment>> releasedBySize = new HashMap<>();
    private MemorySegment free = MemorySegment.ofArray(new long[0]);
    private long fileBytes = MIN_FILE_BYTES;
    private long mappedBytes;
    private final RateLimiter warningLimiter = RateLimiter.create(1.0 / RETRY_DELAY.toSeconds());

    /** Runs from a failed allocation to the next release. */
    private final Stopwatch sinceFailure = Stopwatch.createUnstarted();

    public IndexMemory(Path directory) {
        this(directory, _ -> directory.toFile().getUsableSpace());
    }

    /** @param getUsableBytes gives the disk's free bytes when this allocator's files hold the given number */
    public IndexMemory(Path directory, LongUnaryOperator getUsableBytes) {
        this.directory = directory;
        this.getUsableBytes = getUsableBytes;
    }

    /** Whether an allocation has just failed, and nothing was released since. The next one then probably fails too. */
    public synchronized boolean isFull() {
        return sinceFailure.isRunning() && sinceFailure.elapsed().compareTo(RETRY_DELAY) < 0;
    }

    /** @throws IOException if a file cannot be written, or would exceed the share of the disk */
    public synchronized MemorySegment allocate(long byteCount) throws IOException {
        // There are 16 sizes for each power of two.
        long step = Math.max(Long.BYTES, Long.highestOneBit(byteCount) / 16);
        long alignedCount = Math.ceilDiv(byteCount, step) * step;
        if (releasedBySize.get(alignedCount) instanceof Deque<MemorySegment> released && !released.isEmpty()) {
            return released.pop();
        }
        if (alignedCount > free.byteSize()) {
            try {
                free = mapFile(Math.max(alignedCount, fileBytes));
            } catch (IOException e) {
                sinceFailure.reset().start();
                if (warningLimiter.tryAcquire()) {
                    LOGGER.warn("Further blocks get no index, so each later search reads them: {}", e.toString());
                }
                throw e;
            }
        }
        MemorySegment allocated = free.asSlice(0, alignedCount);
        free = free.asSlice(alignedCount);
        return allocated;
    }

    private MemorySegment mapFile(long byteCount) throws IOException {
        // A directory that does not exist has no usable space.
        Files.createDirectories(directory);
        long maxBytes = (mappedBytes + getUsableBytes.applyAsLong(mappedBytes)) / DISK_SHARE_DIVISOR;
        if (mappedBytes + byteCount > maxBytes) {
            throw new IOException("The indexes in " + directory + " hold " + mappedBytes + " bytes, and " + byteCount
                    + " more would exceed their share of the disk, " + maxBytes + " bytes");
        }
        MemorySegment file = FilteredEntryTable.mapSlots(directory, byteCount, Arena.ofAuto());
        mappedBytes += byteCount;
        fileBytes = Math.min(MAX_FILE_BYTES, 2 * fileBytes);
        return file;
    }

    /** Overwrites a segment of {@link #allocate}. */
    public synchronized void release(MemorySegment segment) {
        if (segment.byteSize() > 0) {
            sinceFailure.reset();
            releasedBySize
                    .computeIfAbsent(segment.byteSize(), _ -> new ArrayDeque<>())
                    .push(segment.fill((byte) 0));
        }
    }
}
