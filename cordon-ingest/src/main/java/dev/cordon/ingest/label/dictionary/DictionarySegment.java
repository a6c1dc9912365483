package dev.cordon.ingest.label.dictionary;

import com.google.common.hash.Hashing;
import dev.cordon.ingest.label.entry.Entries;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * An immutable part of the dictionary. It is as sensitive as the values: their hashes can be guessed.
 *
 * <pre>
 * segment = u32 magic, u32 version, u32 entryCount, i64 entries in ascending order, i32 referenceCounts,
 *           u32 crc32c of all that precedes (big-endian)
 * </pre>
 *
 * @param referenceCounts in the merged file, how many segments hold each entry; otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record DictionarySegment(long[] entries, int[] referenceCounts) {
    public static final int MAX_ENTRIES = 1 << 20;

    /** The offset of the first entry. */
    public static final int HEADER_BYTES = 12;

    /** "CRDD". */
    private static final int MAGIC = 0x43524444;

    private static final int VERSION = 3;
    private static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

    public DictionarySegment(long[] entries) {
        this(entries, new int[0]);
    }

    /** The entries with which a search finds all that a segment of the first release holds. */
    public static long[] listFirstReleaseMarkers() {
        return ValueMatcher.listFirstReleaseMarkers();
    }

    public static String computeName(byte[] segment) {
        return Hashing.sha256().hashBytes(segment).toString();
    }

    /** The entries less the {@code removed} values, in ascending order. What other values may share stays. */
    public long[] subtractValues(Dictionary removed) {
        return LongStream.of(entries)
                .map(entry -> Entries.removeFlags(entry, removed.getFlags(Entries.getKey(entry))))
                .filter(entry -> entry != 0)
                .sorted()
                .distinct()
                .toArray();
    }

    public byte[] encode() {
        ByteBuffer segment = ByteBuffer.allocate(
                OVERHEAD_BYTES + entries.length * Long.BYTES + referenceCounts.length * Integer.BYTES);
        segment.putInt(MAGIC)
                .putInt(VERSION)
                .putInt(entries.length)
                .asLongBuffer()
                .put(entries);
        segment.position(segment.position() + entries.length * Long.BYTES)
                .asIntBuffer()
                .put(referenceCounts);
        return segment.putInt(segment.capacity() - Integer.BYTES, computeChecksum(segment))
                .array();
    }

    public static DictionarySegment decode(ByteBuffer bytes) throws IOException {
        ByteBuffer segment = bytes.slice();
        verifyFormat(segment.capacity() >= OVERHEAD_BYTES
                && segment.getInt(segment.capacity() - Integer.BYTES) == computeChecksum(segment));
        long[] entries = new long[readHeader(segment)];
        segment.asLongBuffer().get(entries);
        segment.position(segment.position() + entries.length * Long.BYTES);
        int[] referenceCounts = new int[segment.remaining() / Integer.BYTES - 1];
        segment.asIntBuffer().get(referenceCounts);
        return new DictionarySegment(entries, referenceCounts);
    }

    /** Returns the number of entries. */
    static int readHeader(ByteBuffer segment) throws IOException {
        verifyFormat(segment.getInt() == MAGIC && segment.getInt() == VERSION);
        return segment.getInt();
    }

    /** For a segment without reference counts. */
    static int computeEntryCount(long segmentBytes) {
        return Math.toIntExact(Math.max(0, segmentBytes - OVERHEAD_BYTES) / Long.BYTES);
    }

    private static void verifyFormat(boolean isValid) throws IOException {
        if (!isValid) {
            throw new IOException("A dictionary segment is corrupt or has an unsupported version");
        }
    }

    private static int computeChecksum(ByteBuffer segment) {
        CRC32C checksum = new CRC32C();
        checksum.update(segment.slice(0, segment.capacity() - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
