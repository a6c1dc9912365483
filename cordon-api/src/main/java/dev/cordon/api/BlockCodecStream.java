package dev.cordon.api;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.fs.CommonConfigurationKeys;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.Decompressor;

/**
 * Reads Hadoop's framing of Snappy and LZ4: each block is its length, and then chunks with their compressed lengths.
 * Hadoop's own stream takes a truncated file for a complete one, and allocates whatever length it reads.
 */
final class BlockCodecStream extends InputStream {
    private static final int MAX_CHUNK_BYTES = CommonConfigurationKeys.IO_COMPRESSION_CODEC_SNAPPY_BUFFERSIZE_DEFAULT;

    private final Decompressor decompressor;
    private final DataInputStream input;
    /** Of the current block. */
    private int remainingBytes;

    BlockCodecStream(CompressionCodec codec, InputStream compressed) {
        decompressor = codec.createDecompressor();
        input = new DataInputStream(new BufferedInputStream(compressed));
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : value[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0 || (remainingBytes == 0 && !beginBlock())) {
            return length == 0 ? 0 : -1;
        }
        int count = decompressChunk(target, offset, length);
        if (count == 0) {
            readChunk();
            count = decompressChunk(target, offset, length);
        }
        if (count <= 0 || count > remainingBytes) {
            throw new IOException("a chunk does not fit its block's length");
        }
        remainingBytes -= count;
        return count;
    }

    /** Returns false at the end. Hadoop's readers end at an empty block, so nothing may follow one. */
    private boolean beginBlock() throws IOException {
        if (isAtEnd()) {
            return false;
        }
        remainingBytes = input.readInt();
        if (remainingBytes < 0 || (remainingBytes == 0 && !isAtEnd()) || !decompressor.needsInput()) {
            throw new IOException("a block has an invalid length; only Hadoop's own framing is read");
        }
        return remainingBytes > 0;
    }

    private boolean isAtEnd() throws IOException {
        input.mark(1);
        boolean isAtEnd = input.read() < 0;
        input.reset();
        return isAtEnd;
    }

    private void readChunk() throws IOException {
        int chunkBytes = input.readInt();
        if (chunkBytes <= 0 || chunkBytes > MAX_CHUNK_BYTES) {
            throw new IOException("a chunk has an invalid length; only Hadoop's own framing is read");
        }
        byte[] chunk = new byte[chunkBytes];
        input.readFully(chunk);
        decompressor.setInput(chunk, 0, chunkBytes);
    }

    private int decompressChunk(byte[] target, int offset, int length) throws IOException {
        try {
            return decompressor.decompress(target, offset, length);
        } catch (RuntimeException e) {
            throw new IOException("a chunk cannot be decompressed", e);
        }
    }

    @Override
    public void close() throws IOException {
        decompressor.end();
        input.close();
    }
}
