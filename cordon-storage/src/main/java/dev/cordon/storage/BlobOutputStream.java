package dev.cordon.storage;

import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.files.FileEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.jspecify.annotations.Nullable;

/** Cuts a stream into replicated raw blobs. Closing it without {@link #finishFile} discards them. */
public final class BlobOutputStream extends OutputStream {
    static final int BLOB_BYTES = 16 << 20;

    private final BlobClient blobs;
    private final Lease lease;
    private final CallableRaisingIOE<String> writerTagSource;
    private final List<Block> blocks = new ArrayList<>();
    /** Hold a prefix of the buffer. Each is longer than the next. */
    private final List<Block> partialBlocks = new ArrayList<>();

    private byte[] buffer = new byte[4096];
    private @Nullable String writerTag;
    private int bufferedBytes;
    private long flushedLength;
    private boolean writable = true;

    /** {@code writerTagSource} is called before the first blob is stored. */
    BlobOutputStream(BlobClient blobs, Lease lease, CallableRaisingIOE<String> writerTagSource) {
        this.writerTagSource = writerTagSource;
        this.blobs = blobs;
        this.lease = lease;
    }

    @Override
    public synchronized void write(int value) throws IOException {
        reserveSpace(1);
        buffer[bufferedBytes++] = (byte) value;
    }

    @Override
    public synchronized void write(byte[] source, int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, source.length);
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int count = reserveSpace(length - copiedBytes);
            System.arraycopy(source, offset + copiedBytes, buffer, bufferedBytes, count);
            bufferedBytes += count;
            copiedBytes += count;
        }
    }

    /** Stores nothing, and only adds the bytes so far to what {@link #storeFlushedBytes} returns. */
    @Override
    public synchronized void flush() {
        flushedLength = getStoredLength() + bufferedBytes;
    }

    public synchronized long getFlushedLength() {
        return flushedLength;
    }

    /** Returns an unpublished file with at least the flushed bytes, and leaves the stream open. */
    public synchronized FileEntry storeFlushedBytes(String path) throws IOException {
        checkWritable();
        FileEntry.Builder file = FileEntry.newBuilder().setPath(path).addAllBlocks(blocks);
        long storedLength = getStoredLength();
        if (flushedLength > storedLength) {
            file.addBlocks(writeBlob(0, (int) (flushedLength - storedLength)));
        }
        return file.setLength(Math.max(flushedLength, storedLength)).build();
    }

    /**
     * Returns an unpublished file with all bytes so far, and leaves the stream open. A new blob absorbs the earlier ones of up to twice
     * its length, so a ledger's file has few blobs, and each byte is stored a logarithmic number of times.
     */
    public synchronized FileEntry storeWrittenBytes(String path) throws IOException {
        checkWritable();
        int offset = (int) partialBlocks.stream().mapToLong(Block::getLength).sum();
        if (offset < bufferedBytes) {
            while (!partialBlocks.isEmpty() && partialBlocks.getLast().getLength() < 2L * (bufferedBytes - offset)) {
                offset -= (int) partialBlocks.removeLast().getLength();
            }
            partialBlocks.add(writeBlob(offset, bufferedBytes - offset));
        }
        return FileEntry.newBuilder()
                .setPath(path)
                .setLength(getStoredLength() + bufferedBytes)
                .addAllBlocks(blocks)
                .addAllBlocks(partialBlocks)
                .build();
    }

    private long getStoredLength() {
        return blocks.stream().mapToLong(Block::getLength).sum();
    }

    /** Stores the rest, and returns the durable but unpublished file. */
    public synchronized FileEntry finishFile(String path) throws IOException {
        checkWritable();
        if (bufferedBytes > 0) {
            writeBuffer();
        }
        writable = false;
        return FileEntry.newBuilder()
                .setPath(path)
                .setLength(getStoredLength())
                .addAllBlocks(blocks)
                .build();
    }

    @Override
    public synchronized void close() {
        writable = false;
        buffer = new byte[0];
        lease.close();
    }

    private int reserveSpace(int requestedBytes) throws IOException {
        checkWritable();
        if (bufferedBytes == BLOB_BYTES) {
            writeBuffer();
        }
        int count = Math.min(requestedBytes, BLOB_BYTES - bufferedBytes);
        if (bufferedBytes + count > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.clamp(2L * buffer.length, bufferedBytes + count, BLOB_BYTES));
        }
        return count;
    }

    /** After a failure the stream stays unwritable, so a file with a gap is never published. */
    private void writeBuffer() throws IOException {
        writable = false;
        blocks.add(writeBlob(0, bufferedBytes));
        partialBlocks.clear();
        bufferedBytes = 0;
        writable = true;
    }

    private Block writeBlob(int offset, int length) throws IOException {
        if (writerTag == null) {
            writerTag = writerTagSource.apply();
        }
        return blobs.writeBlob(ByteBuffer.wrap(buffer, offset, length).slice(), writerTag);
    }

    private void checkWritable() throws IOException {
        if (!writable) {
            throw new IOException("The stream is closed, or an earlier write failed");
        }
    }
}
