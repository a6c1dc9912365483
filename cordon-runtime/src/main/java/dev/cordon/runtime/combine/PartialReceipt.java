package dev.cordon.runtime.combine;

import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import dev.cordon.runtime.UnusableResultException;
import java.nio.ByteBuffer;

/**
 * What crosses the link in place of a held partial: 'H', a version byte, the number of key hashes as a byte, and the
 * components in big-endian order.
 *
 * @param byteCount the encoded partial's size
 * @param decodedBytes an upper bound of its uncompressed size, from which key ranges are sized
 * @param checksum a hash of the record count and the sums that is linear, so a merge preserves its total
 * @param digest a hash of the whole content, independent of the encoding
 * @param keySample the smallest key hashes, ascending and not negative, which show how often keys repeat
 * @param stateSample a partial with just the sampled keys, from which the trusted pool repeats a part of the merge
 */
public record PartialReceipt(
        int byteCount,
        int decodedBytes,
        long checksum,
        long digest,
        ImmutableIntArray keySample,
        ByteString stateSample) {
    /** A partial with a larger sample is not held. */
    static final int MAX_STATE_SAMPLE_BYTES = 8192;

    static final int SAMPLE_SIZE = 32;

    private static final byte MAGIC = 'H';
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 3 + 2 * Integer.BYTES + 2 * Long.BYTES;

    public static boolean isReceipt(ByteString partial) {
        return !partial.isEmpty() && partial.byteAt(0) == MAGIC;
    }

    public ByteString encode() {
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + keySample.length() * Integer.BYTES)
                .put(MAGIC)
                .put(VERSION)
                .put((byte) keySample.length())
                .putInt(byteCount)
                .putInt(decodedBytes)
                .putLong(checksum)
                .putLong(digest);
        keySample.forEach(buffer::putInt);
        return ByteString.copyFrom(buffer.array()).concat(stateSample);
    }

    public static PartialReceipt decode(ByteString encoded) throws UnusableResultException {
        int hashCount = encoded.size() < HEADER_BYTES ? -1 : encoded.byteAt(2);
        int stateOffset = HEADER_BYTES + hashCount * Integer.BYTES;
        if (hashCount < 0
                || hashCount > SAMPLE_SIZE
                || encoded.size() < stateOffset
                || encoded.size() > stateOffset + MAX_STATE_SAMPLE_BYTES
                || encoded.byteAt(1) != VERSION) {
            throw new UnusableResultException("Malformed receipt: length or version");
        }
        int[] hashes = new int[hashCount];
        encoded.substring(HEADER_BYTES).asReadOnlyByteBuffer().asIntBuffer().get(hashes);
        ByteBuffer buffer = encoded.substring(3).asReadOnlyByteBuffer();
        PartialReceipt receipt = new PartialReceipt(
                buffer.getInt(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.getLong(),
                ImmutableIntArray.copyOf(hashes),
                encoded.substring(stateOffset));
        if (receipt.byteCount < 0 || receipt.decodedBytes < 0) {
            throw new UnusableResultException("Malformed receipt: negative size");
        }
        return receipt;
    }
}
