package dev.cordon.runtime.combine;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import dev.cordon.runtime.UnusableResultException;
import java.nio.ByteBuffer;

/**
 * What crosses the link in place of a held partial: 'H', a version byte, and the components in big-endian order.
 *
 * @param byteCount the encoded partial's size
 * @param decodedBytes an upper bound of its uncompressed size, from which key ranges are sized
 * @param checksum a hash of the record count and the sums that is linear, so a merge preserves its total
 * @param digest a hash of the whole content, independent of the encoding
 * @param keySample the smallest key hashes, ascending and not negative, which show how often keys repeat
 */
public record PartialReceipt(int byteCount, int decodedBytes, long checksum, long digest, ImmutableIntArray keySample) {
    static final int SAMPLE_SIZE = 32;

    private static final byte MAGIC = 'H';
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 2 + 2 * Integer.BYTES + 2 * Long.BYTES;

    public static boolean isReceipt(ByteString partial) {
        return !partial.isEmpty() && partial.byteAt(0) == MAGIC;
    }

    public ByteString encode() {
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + keySample.length() * Integer.BYTES)
                .put(MAGIC)
                .put(VERSION)
                .putInt(byteCount)
                .putInt(decodedBytes)
                .putLong(checksum)
                .putLong(digest);
        keySample.forEach(buffer::putInt);
        return ByteString.copyFrom(buffer.array());
    }

    public static PartialReceipt decode(ByteString encoded) throws UnusableResultException {
        int sampleBytes = encoded.size() - HEADER_BYTES;
        if (sampleBytes < 0
                || sampleBytes > SAMPLE_SIZE * Integer.BYTES
                || sampleBytes % Integer.BYTES != 0
                || encoded.byteAt(1) != VERSION) {
            throw new UnusableResultException("Malformed receipt: length or version");
        }
        int[] sample = new int[sampleBytes / Integer.BYTES];
        encoded.substring(HEADER_BYTES).asReadOnlyByteBuffer().asIntBuffer().get(sample);
        ByteBuffer buffer = encoded.substring(2).asReadOnlyByteBuffer();
        PartialReceipt receipt = new PartialReceipt(
                buffer.getInt(), buffer.getInt(), buffer.getLong(), buffer.getLong(), ImmutableIntArray.copyOf(sample));
        if (receipt.byteCount < 0 || receipt.decodedBytes < 0) {
            throw new UnusableResultException("Malformed receipt: negative size");
        }
        return receipt;
    }
}
