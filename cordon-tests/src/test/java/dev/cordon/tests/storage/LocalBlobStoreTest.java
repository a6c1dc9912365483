package dev.cordon.tests.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cordon.protocol.files.Block;
import dev.cordon.storage.BlobNames;
import dev.cordon.storage.LocalBlobStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica whose bytes change under a running worker. */
class LocalBlobStoreTest {
    private static final int DAMAGED_OFFSET = 700_001;

    @TempDir
    Path directory;

    private final byte[] content = new byte[1_000_003];
    private LocalBlobStore store;
    private Block block;
    private Path replica;

    @BeforeEach
    void writeBlob() throws IOException {
        new Random(1).nextBytes(content);
        block = Block.newBuilder()
                .setBlobId(BlobNames.createId(1, BlobNames.createWriterTag()))
                .setStoredBytes(content.length)
                .setStoredCrc32C(LocalBlobStore.computeChecksum(List.of(ByteBuffer.wrap(content))))
                .build();
        store = new LocalBlobStore(directory);
        store.writeBlob(block, List.of(ByteBuffer.wrap(content)));
        replica = directory.resolve("data").resolve(block.getBlobId());
    }

    /** Changes one bit, and no attribute of the file. */
    static void flipBit(Path file, long offset) throws IOException {
        FileTime modifiedTime = Files.getLastModifiedTime(file);
        try (RandomAccessFile access = new RandomAccessFile(file.toFile(), "rw")) {
            access.seek(offset);
            int value = access.read();
            access.seek(offset);
            access.write(value ^ 1);
        }
        Files.setLastModifiedTime(file, modifiedTime);
    }

    @Test
    void eachReadIsVerifiedAndAnEarlierResultStaysIntact() throws IOException {
        ByteBuffer earlier = store.readBlob(block).orElseThrow();
        flipBit(replica, DAMAGED_OFFSET);
        assertThat(earlier).isEqualTo(ByteBuffer.wrap(content));
        assertThat(store.readBlob(block)).isEmpty();
        assertThat(store.appearsIntact(block)).isFalse();
        assertThat(store.confirmBlob(block)).isFalse();
        assertThat(store.getFailedReadCount()).isOne();
    }

    @Test
    void eachRangeIsVerified() throws IOException {
        Random random = new Random(2);
        for (int index = 0; index < 200; index++) {
            int offset = random.nextInt(content.length + 1);
            int length = index % 2 == 0 ? content.length - offset : random.nextInt(content.length - offset + 1);
            assertThat(store.readRange(block, offset, length)).contains(ByteBuffer.wrap(content, offset, length));
        }
        flipBit(replica, DAMAGED_OFFSET);
        assertThat(store.readRange(block, DAMAGED_OFFSET - 5, 10)).isEmpty();
        assertThat(store.appearsIntact(block)).isFalse();
    }

    @Test
    void readErrorMarksTheReplicaAsDamaged() throws IOException {
        Files.delete(replica);
        Files.createDirectory(replica);
        assertThat(store.readBlob(block)).isEmpty();
        assertThat(store.getFailedReadCount()).isOne();
    }

    /** A mapping would keep a deleted blob's disk space, and would turn a read error into a signal. */
    @Test
    void readsMapNoFile() throws IOException {
        ByteBuffer result = store.readBlob(block).orElseThrow();
        store.deleteBlobs(List.of(block.getBlobId()));
        assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(block.getBlobId());
        assertThat(result).isEqualTo(ByteBuffer.wrap(content));
    }

    @Test
    void newProcessConfirmsOnlyWhatItHasRead() throws IOException {
        assertThat(new LocalBlobStore(directory).confirmBlob(block)).isTrue();
        flipBit(replica, DAMAGED_OFFSET);
        assertThat(new LocalBlobStore(directory).confirmBlob(block)).isFalse();
    }
}
