package dev.cordon.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/**
 * Appends frames, the unit of compression and checksum. All numbers are little-endian.
 *
 * <pre>
 * frame    = u32 crc32c of the rest, u32 rawLength, u32 storedLength, stored bytes (zstd unless the lengths are equal)
 * integers = a frame of: u32 count, i64 base, u8 width, then width planes of count bytes; value = base + planes
 * </pre>
 */
public final class FrameWriter implements AutoCloseable {
    static final int FRAME_HEADER_BYTES = 12;
    static final int INTEGERS_HEADER_BYTES = 13;
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MIN_COMPRESSED_BYTES = 64;

    private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
    private ByteBuffer buffer = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);

    public int getSize() {
        return buffer.position();
    }

    public void writeFrame(byte[] raw, int offset, int length) {
        writeFrame(raw, offset, length, length >= MIN_COMPRESSED_BYTES);
    }

    void writeFrame(byte[] raw, int offset, int length, boolean mayCompress) {
        int bound = (int) Zstd.compressBound(length);
        reserve(FRAME_HEADER_BYTES + bound);
        int start = buffer.position();
        int body = start + FRAME_HEADER_BYTES;
        int storedLength =
                mayCompress ? compressor.compressByteArray(buffer.array(), body, bound, raw, offset, length) : length;
        // A small saving does not justify the cost of decompression.
        if (storedLength >= length - length / 8) {
            storedLength = length;
            System.arraycopy(raw, offset, buffer.array(), body, length);
        }
        buffer.putInt(start + 4, length).putInt(start + 8, storedLength);
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), start + 4, 8 + storedLength);
        buffer.putInt(start, (int) checksum.getValue()).position(body + storedLength);
    }

    public void writeIntegers(int[] values, int count) {
        writeIntegers(index -> values[index], count);
    }

    void writeIntegers(IntToLongFunction source, int count) {
        long[] values = new long[count];
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            long value = source.applyAsLong(index);
            values[index] = value;
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
        }
        int width = (Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) + 7) / 8;
        byte[] raw = new byte[INTEGERS_HEADER_BYTES + width * count];
        ByteBuffer.wrap(raw)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(count)
                .putLong(minimum)
                .put((byte) width);
        for (int plane = 0; plane < width; plane++) {
            int start = INTEGERS_HEADER_BYTES + plane * count;
            for (int index = 0; index < count; index++) {
                raw[start + index] = (byte) ((values[index] - minimum) >>> (8 * plane));
            }
        }
        writeFrame(raw, 0, raw.length);
    }

    void copyFrames(byte[] frames) {
        reserve(frames.length);
        buffer.put(frames);
    }

    /** Moves what was written since the size was {@code source} to the earlier offset {@code target}. */
    void moveBytes(int source, int target) {
        byte[] moved = Arrays.copyOfRange(buffer.array(), source, buffer.position());
        System.arraycopy(buffer.array(), target, buffer.array(), target + moved.length, source - target);
        buffer.put(target, moved);
    }

    /** Removes and returns everything written since the size was {@code start}. */
    public byte[] takeBytes(int start) {
        byte[] bytes = Arrays.copyOfRange(buffer.array(), start, buffer.position());
        buffer.position(start);
        return bytes;
    }

    @Override
    public void close() {
        compressor.close();
    }

    void reserve(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(2 * buffer.capacity(), buffer.position() + byteCount);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
    }
}
