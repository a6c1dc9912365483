package dev.cordon.storage;

import static dev.cordon.storage.PageChecksums.PAGE_BYTES;
import static dev.cordon.storage.PageChecksums.computePageChecksum;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.nio.file.ExtendedOpenOption;
import dev.cordon.protocol.files.Block;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One trusted worker's replicas. Thread-safe.
 *
 * <pre>
 * format            "cordon-blobs VERSION"
 * data/BLOB_ID      exactly the blob's bytes; its size and CRC-32C are in the catalog
 * pages/BLOB_ID     see {@link PageChecksums}
 * incoming/N        writes in progress, deleted at start-up
 * </pre>
 */
public final class LocalBlobStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalBlobStore.class);
    private static final int FORMAT_VERSION = 1;
    /** Left free, so that a node with a full disk can still log and delete. */
    private static final long RESERVED_BYTES = 64 << 20;
    /** The JDK reads through a native buffer of the size of each read. */
    private static final int READ_BYTES = 16 * PAGE_BYTES;

    private final Path dataDirectory;
    private final Path incomingDirectory;
    private final FileStore fileStore;
    private final boolean supportsDirectReads;
    private final AtomicLong temporaryFileCount = new AtomicLong();
    private final PageChecksums pageChecksums;
    private final Map<String, FileStamp> verifiedStampsByBlobId = new ConcurrentHashMap<>();
    private final Set<String> damagedBlobIds = ConcurrentHashMap.newKeySet();
    private final AtomicLong failedReadCount = new AtomicLong();

    /** A replica's attributes when this process wrote or verified it. */
    private record FileStamp(long byteCount, long modifiedNanos, int checksum) {}

    /** Returns null when the bytes do not match their checksum. */
    private interface CheckedRead<T> {
        @Nullable
        T readFile(RandomAccessFile input) throws IOException;
    }

    public LocalBlobStore(Path directory) throws IOException {
        Path format = directory.resolve("format");
        if (Files.exists(format)
                && !new String(Files.readAllBytes(format), UTF_8).strip().matches("cordon-blobs \\d+")) {
            LOGGER.warn("{} names no format, and is written again; each replica is verified when it is read", format);
            Files.delete(format);
        }
        DurableFiles.checkFormat(directory, "cordon-blobs", FORMAT_VERSION, FORMAT_VERSION);
        dataDirectory = directory.resolve("data");
        incomingDirectory = directory.resolve("incoming");
        DurableFiles.createDirectory(dataDirectory);
        DurableFiles.createDirectory(incomingDirectory);
        for (String name : listNames(incomingDirectory)) {
            Files.delete(incomingDirectory.resolve(name));
        }
        fileStore = Files.getFileStore(directory);
        supportsDirectReads = tryDirectRead();
        pageChecksums = new PageChecksums(directory.resolve("pages"), listBlobIds());
    }

    public static int computeChecksum(List<ByteBuffer> content) {
        CRC32C checksum = new CRC32C();
        content.forEach(part -> checksum.update(part.duplicate()));
        return (int) checksum.getValue();
    }

    static boolean isIntact(Block block, List<ByteBuffer> content) {
        return content.stream().mapToLong(ByteBuffer::remaining).sum() == block.getStoredBytes()
                && computeChecksum(content) == block.getStoredCrc32C();
    }

    /** Returns once the blob is durable. An existing replica is replaced atomically. */
    public void writeBlob(Block block, List<ByteBuffer> content) throws IOException {
        Path target = getPath(block.getBlobId());
        if (!isIntact(block, content)) {
            throw new IOException("Blob " + block.getBlobId() + " does not match its size and checksum");
        }
        long usableBytes = getUsableBytes();
        if (usableBytes < block.getStoredBytes()) {
            throw new IOException("The disk of " + dataDirectory + " is full: " + block.getStoredBytes()
                    + " bytes are needed, and " + usableBytes + " are usable");
        }
        DurableFiles.writeFile(
                target, incomingDirectory.resolve(Long.toString(temporaryFileCount.incrementAndGet())), content);
        pageChecksums.storeChecksums(block, content);
        verifiedStampsByBlobId.put(block.getBlobId(), readStamp(block));
        damagedBlobIds.remove(block.getBlobId());
    }

    /**
     * Returns a verified copy of the replica, or empty when that is missing or damaged. A memory mapping would change with the
     * file, and would turn a read error into a signal.
     */
    public Optional<ByteBuffer> readBlob(Block block) {
        return readWholeReplica(block, input -> {
            ByteBuffer content = readBytes(input, 0, Math.toIntExact(block.getStoredBytes()));
            return isIntact(block, List.of(content)) ? content : null;
        });
    }

    /** As {@link #readBlob}, for a range within {@code stored_bytes}. It reads and verifies the pages that the range touches. */
    public Optional<ByteBuffer> readRange(Block block, long offset, int length) {
        return pageChecksums
                .findChecksums(block)
                .or(() -> readWholeReplica(block, input -> restorePageChecksums(block, input)))
                .flatMap(checksums -> readReplica(block, input -> readPages(input, checksums, offset, length)));
    }

    private int @Nullable [] restorePageChecksums(Block block, RandomAccessFile input) throws IOException {
        int[] checksums = computePageChecksums(block, input);
        if (checksums != null) {
            pageChecksums.storeChecksums(block, checksums);
            // A deletion may have finished during the read.
            if (!hasBlob(block.getBlobId())) {
                pageChecksums.deleteChecksums(block.getBlobId());
            }
        }
        return checksums;
    }

    /** Reads the whole replica, and returns whether it is intact. */
    public boolean verifyBlob(Block block) {
        return readWholeReplica(block, input -> computePageChecksums(block, input))
                .isPresent();
    }

    /** As {@link #verifyBlob}, but reads no file that is unchanged since this process wrote or verified it. */
    public boolean confirmBlob(Block block) {
        try {
            return readStamp(block).equals(verifiedStampsByBlobId.get(block.getBlobId())) || verifyBlob(block);
        } catch (IOException e) {
            return false;
        }
    }

    /** Whether the replica has the block's size, and no read has found it damaged. Reads none of its bytes. */
    public boolean appearsIntact(Block block) {
        return !damagedBlobIds.contains(block.getBlobId())
                && getPath(block.getBlobId()).toFile().length() == block.getStoredBytes();
    }

    private <T> Optional<T> readWholeReplica(Block block, CheckedRead<T> read) {
        return readReplica(block, input -> {
            FileStamp stamp = readStamp(block);
            T result = read.readFile(input);
            if (result != null) {
                verifiedStampsByBlobId.put(block.getBlobId(), stamp);
                damagedBlobIds.remove(block.getBlobId());
            }
            return result;
        });
    }

    /** An interrupt of the reading task would close a {@code FileChannel}, which would look like damage. */
    private <T> Optional<T> readReplica(Block block, CheckedRead<T> read) {
        Path file = getPath(block.getBlobId());
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            T result = input.length() == block.getStoredBytes() ? read.readFile(input) : null;
            if (result != null) {
                return Optional.of(result);
            }
            LOGGER.warn("Replica {} does not match its size and checksum", file);
        } catch (IOException e) {
            if (Files.notExists(file)) {
                return Optional.empty();
            }
            LOGGER.warn("Replica {} is unreadable: {}", file, e.toString());
        }
        verifiedStampsByBlobId.remove(block.getBlobId());
        if (damagedBlobIds.add(block.getBlobId())) {
            failedReadCount.incrementAndGet();
        }
        return Optional.empty();
    }

    private FileStamp readStamp(Block block) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(getPath(block.getBlobId()), BasicFileAttributes.class);
        return new FileStamp(
                attributes.size(), attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS), block.getStoredCrc32C());
    }

    private static int @Nullable [] computePageChecksums(Block block, RandomAccessFile input) throws IOException {
        int[] pageChecksums = new int[PageChecksums.countPages(block)];
        CRC32C checksum = new CRC32C();
        for (long offset = 0; offset < block.getStoredBytes(); offset += READ_BYTES) {
            ByteBuffer pages = readBytes(input, offset, (int) Math.min(READ_BYTES, block.getStoredBytes() - offset));
            for (int pageOffset = 0; pageOffset < pages.limit(); pageOffset += PAGE_BYTES) {
                pageChecksums[(int) ((offset + pageOffset) / PAGE_BYTES)] = computePageChecksum(pages, pageOffset);
            }
            checksum.update(pages);
        }
        return (int) checksum.getValue() == block.getStoredCrc32C() ? pageChecksums : null;
    }

    private static @Nullable ByteBuffer readPages(RandomAccessFile input, int[] pageChecksums, long offset, int length)
            throws IOException {
        long startOffset = offset / PAGE_BYTES * PAGE_BYTES;
        long endOffset = Math.min(input.length(), Math.ceilDiv(offset + length, PAGE_BYTES) * PAGE_BYTES);
        ByteBuffer pages = readBytes(input, startOffset, (int) (endOffset - startOffset));
        for (int pageOffset = 0; pageOffset < pages.limit(); pageOffset += PAGE_BYTES) {
            if (computePageChecksum(pages, pageOffset)
                    != pageChecksums[(int) ((startOffset + pageOffset) / PAGE_BYTES)]) {
                return null;
            }
        }
        return pages.slice((int) (offset - startOffset), length);
    }

    private static ByteBuffer readBytes(RandomAccessFile input, long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        input.seek(offset);
        for (int readCount = 0; readCount < length; readCount += READ_BYTES) {
            input.readFully(bytes, readCount, Math.min(READ_BYTES, length - readCount));
        }
        return ByteBuffer.wrap(bytes);
    }

    /** Notes that a replica which the catalog lists here could not be read, so that repair runs soon. */
    public void reportMissing() {
        failedReadCount.incrementAndGet();
    }

    /** Grows whenever a read finds a replica missing or corrupt. */
    public long getFailedReadCount() {
        return failedReadCount.get();
    }

    public boolean hasBlob(String blobId) {
        return Files.exists(getPath(blobId));
    }

    public Set<String> listBlobIds() throws IOException {
        return listNames(dataDirectory).stream()
                .filter(BlobNames::isValidId)
                .collect(Collectors.toCollection(HashSet::new));
    }

    public void deleteBlobs(Collection<String> blobIds) throws IOException {
        for (String blobId : blobIds) {
            Files.deleteIfExists(getPath(blobId));
            pageChecksums.deleteChecksums(blobId);
            verifiedStampsByBlobId.remove(blobId);
            damagedBlobIds.remove(blobId);
        }
        DurableFiles.syncDirectory(dataDirectory);
    }

    /**
     * Throws if the disk is unmounted or has failed as a whole.
     *
     * @param bypassesCache whether to read the device too, since a failed one still serves cached pages
     */
    public void verifyReadable(boolean bypassesCache) throws IOException {
        Files.readAttributes(dataDirectory, BasicFileAttributes.class);
        if (bypassesCache) {
            readFormatFile(supportsDirectReads);
        }
    }

    private void readFormatFile(boolean isDirect) throws IOException {
        try (FileChannel channel = FileChannel.open(
                dataDirectory.resolveSibling("format"),
                isDirect ? ExtendedOpenOption.DIRECT : StandardOpenOption.READ)) {
            int blockBytes = Math.toIntExact(fileStore.getBlockSize());
            try (Arena arena = Arena.ofConfined()) {
                channel.read(arena.allocate(blockBytes, blockBytes).asByteBuffer());
            }
        }
    }

    private boolean tryDirectRead() {
        try {
            readFormatFile(true);
            return true;
        } catch (IOException | UnsupportedOperationException e) {
            return false;
        }
    }

    public long getUsableBytes() throws IOException {
        return Math.max(0, fileStore.getUsableSpace() - RESERVED_BYTES);
    }

    private Path getPath(String blobId) {
        if (!BlobNames.isValidId(blobId)) {
            throw new IllegalArgumentException("blob_id must be 32 lower-case hex digits");
        }
        return dataDirectory.resolve(blobId);
    }

    private static List<String> listNames(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> String.valueOf(file.getFileName())).toList();
        }
    }
}
