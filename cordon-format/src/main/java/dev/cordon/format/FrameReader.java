package dev.cordon.format;

import static dev.cordon.format.CorruptBlockException.check;
import static dev.cordon.format.FrameWriter.FRAME_HEADER_BYTES;
import static dev.cordon.format.FrameWriter.INTEGERS_HEADER_BYTES;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.zip.CRC32C;

/** Reads what {@link FrameWriter} wrote. Any other input gives a {@link CorruptBlockException}. */
public final class FrameReader {
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    /** Contexts hold native memory, so they are pooled instead of dying with a thread. */
    private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    private final StoredBytes frames;
    private long position;

    public FrameReader(StoredBytes frames) {
        this.frames = frames;
    }

    /** Returns the next {@code length} bytes without reading them. */
    public StoredBytes takeSlice(long length) {
        StoredBytes slice = frames.slice(position, length);
        position += length;
        return slice;
    }

    public StoredBytes takeRest() {
        return takeSlice(frames.length() - position);
    }

    public byte[] readFrame(int maxLength) {
        long start = position;
        MemorySegment header = takeSlice(FRAME_HEADER_BYTES).read();
        int rawLength = header.get(INT, 4);
        int storedLength = header.get(INT, 8);
        check(rawLength <= maxLength && storedLength <= rawLength, "a frame exceeds its limit");
        takeSlice(storedLength);
        byte[] stored = frames.slice(start + 4, 8L + storedLength).read().toArray(ValueLayout.JAVA_BYTE);
        CRC32C checksum = new CRC32C();
        checksum.update(stored);
        check((int) checksum.getValue() == header.get(INT, 0), "a frame fails its checksum");
        return storedLength == rawLength ? Arrays.copyOfRange(stored, 8, stored.length) : decompress(stored, rawLength);
    }

    /** Reads at most {@code maxCount} integers, each from 0 to {@code maxValue}. */
    public int[] readInts(int maxCount, int maxValue) {
        Planes planes = readPlanes(maxCount, Integer.BYTES);
        int[] values = new int[planes.count];
        Arrays.fill(values, (int) planes.base);
        byte[] raw = planes.raw;
        for (int plane = 0; plane < planes.width; plane++) {
            int start = INTEGERS_HEADER_BYTES + plane * values.length;
            int shift = 8 * plane;
            for (int index = 0; index < values.length; index++) {
                values[index] += (raw[start + index] & 0xFF) << shift;
            }
        }
        int signs = 0;
        for (int value : values) {
            signs |= value | (maxValue - value);
        }
        check(signs >= 0, "an integer is out of range");
        return values;
    }

    public int[] readExactInts(int count, int maxValue) {
        int[] values = readInts(count, maxValue);
        check(values.length == count, "an integer frame is short");
        return values;
    }

    long[] readExactLongs(int count) {
        Planes planes = readPlanes(count, Long.BYTES);
        check(planes.count == count, "an integer frame is short");
        long[] values = new long[count];
        Arrays.fill(values, planes.base);
        byte[] raw = planes.raw;
        for (int plane = 0; plane < planes.width; plane++) {
            int start = INTEGERS_HEADER_BYTES + plane * count;
            int shift = 8 * plane;
            for (int index = 0; index < count; index++) {
                values[index] += (raw[start + index] & 0xFFL) << shift;
            }
        }
        return values;
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Planes(byte[] raw, int count, long base, int width) {}

    private Planes readPlanes(int maxCount, int maxWidth) {
        byte[] raw = readFrame(INTEGERS_HEADER_BYTES + maxWidth * maxCount);
        check(raw.length >= INTEGERS_HEADER_BYTES, "an integer frame has no header");
        ByteBuffer header = ByteBuffer.wrap(raw).order(ByteOrder.LITTLE_ENDIAN);
        Planes planes = new Planes(raw, header.getInt(), header.getLong(), header.get() & 0xFF);
        check(
                planes.count >= 0
                        && planes.count <= maxCount
                        && raw.length == INTEGERS_HEADER_BYTES + (long) planes.width * planes.count,
                "an integer frame has the wrong size");
        return planes;
    }

    private static byte[] decompress(byte[] stored, int rawLength) {
        ZstdDecompressCtx idle = IDLE_DECOMPRESSORS.pollFirst();
        ZstdDecompressCtx decompressor = idle == null ? new ZstdDecompressCtx() : idle;
        try {
            byte[] raw = new byte[rawLength];
            int length = decompressor.decompressByteArray(raw, 0, rawLength, stored, 8, stored.length - 8);
            check(length == rawLength, "a frame decompresses to the wrong length");
            return raw;
        } catch (ZstdException e) {
            throw new CorruptBlockException("a frame does not decompress");
        } finally {
            IDLE_DECOMPRESSORS.addFirst(decompressor);
        }
    }
}
