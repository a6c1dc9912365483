package dev.cordon.ingest.label;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * An immutable part of the dictionary. It is as sensitive as the values: their hashes can be guessed.
 *
 * <pre>
 * segment = u32 magic, u32 version, i64 entries in ascending order, u32 crc32c of all that precedes (big-endian)
 * </pre>
 */
public final class DictionarySegment {
    /** Holds a directory for each ingested content hash, and in it that content's segments, each named by its hash. */
    public static final String DIRECTORY = "/.cordon/dictionary";

    /** "CRDD". */
    private static final int MAGIC = 0x43524444;

    private static final int VERSION = 2;
    private static final int OVERHEAD_BYTES = 12;

    private DictionarySegment() {}

    public static String getDirectory(String contentHash) {
        return DIRECTORY + "/" + contentHash;
    }

    public static String computeName(byte[] segment) {
        return Hashing.sha256().hashBytes(segment).toString();
    }

    /** Names a state of the dictionary, given the paths of its segments in order. */
    public static String computeVersion(List<String> paths) {
        return Hashing.sha256().hashUnencodedChars(String.join("\n", paths)).toString();
    }

    public static byte[] encode(long[] entries) {
        ByteBuffer segment = ByteBuffer.allocate(OVERHEAD_BYTES + entries.length * Long.BYTES);
        segment.putInt(MAGIC).putInt(VERSION).asLongBuffer().put(entries);
        return segment.putInt(segment.capacity() - Integer.BYTES, computeChecksum(segment.array()))
                .array();
    }

    public static long[] decode(byte[] bytes) throws IOException {
        ByteBuffer segment = ByteBuffer.wrap(bytes);
        if (bytes.length < OVERHEAD_BYTES
                || segment.getInt() != MAGIC
                || segment.getInt() != VERSION
                || segment.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes)) {
            throw new IOException("A dictionary segment is corrupt or has an unsupported version");
        }
        long[] entries = new long[(bytes.length - OVERHEAD_BYTES) / Long.BYTES];
        segment.asLongBuffer().get(entries);
        return entries;
    }

    private static int computeChecksum(byte[] segment) {
        CRC32C checksum = new CRC32C();
        checksum.update(segment, 0, segment.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
