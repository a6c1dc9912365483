package dev.cordon.runtime.shuffle;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.EntryKind;
import dev.cordon.runtime.hadoop.EntryRef;
import dev.cordon.runtime.hadoop.EntryTable;
import dev.cordon.runtime.hadoop.InputBuffer;
import dev.cordon.runtime.hadoop.OutputBuffer;
import java.io.IOException;
import java.util.Arrays;

/**
 * The link format of a batch. An empty batch is no bytes. Any other is:
 *
 * <pre>
 * partial   = 'O' version:byte payloadLength:varint zstdFrame(payload, with checksum)
 * payload   = sliceIndex count rowDelta* ordinalDelta* column(keys) column(values)    all varints
 * column    = zigzag(entry)*                                   for a fixed-width kind; nothing for NULL
 *           | scale zigzag(entry * 10^scale)*                  for DOUBLE; see {@link DecimalEntries}
 *           | symbolCount length* bytes* symbolReference*      for symbols, distinct and in order of first use
 * </pre>
 *
 * A symbol reference is 0 for the next unused symbol, and otherwise the symbol's index plus one. An ordinal delta is
 * zigzag-encoded, from the previous ordinal within a row and from the first row ordinal otherwise.
 */
public record PartialCodec(EntryKind keyKind, EntryKind valueKind) {
    private static final int MAGIC = 'O';
    private static final int VERSION = 2;
    public static final int MAX_EMISSION_COUNT = 1 << 21;
    /** Limits the payload, and also each column with its symbols expanded. */
    public static final int MAX_BYTES = 32 << 20;

    private static final long ORDINAL_MASK = (1L << EmissionBatch.ORDINAL_BITS) - 1;
    private static final long MAX_ROW = (1L << (EmissionBatch.POSITION_BITS - EmissionBatch.ORDINAL_BITS)) - 1;
    private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(3).setChecksum(true));
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    /** Throws {@link IllegalArgumentException} for a batch that {@link #decode} would refuse for its size. */
    public ByteString encode(int sliceIndex, EmissionBatch batch) {
        int count = batch.getSize();
        if (count == 0) {
            return ByteString.EMPTY;
        }
        OutputBuffer payload = new OutputBuffer();
        payload.writeVarint(sliceIndex);
        payload.writeVarint(count);
        writePositions(batch.getPositions(), count, payload);
        writeColumn(keyKind, batch.getKeys(), count, payload);
        writeColumn(valueKind, batch.getValues(), count, payload);
        if (count > MAX_EMISSION_COUNT || payload.getLength() > MAX_BYTES) {
            throw new IllegalArgumentException(
                    "A partial of " + count + " emissions and " + payload.getLength() + " bytes is too large");
        }
        return compress(MAGIC, payload);
    }

    /** Frames a payload with {@code magic}, the version, its length and a checksum. */
    public static ByteString compress(int magic, OutputBuffer payload) {
        OutputBuffer header = new OutputBuffer();
        header.write(magic);
        header.write(VERSION);
        header.writeVarint(payload.getLength());
        byte[] encoded = new byte[header.getLength() + payload.getLength() + payload.getLength() / 128 + 128];
        System.arraycopy(header.getBytes(), 0, encoded, 0, header.getLength());
        int compressedLength = COMPRESSOR
                .get()
                .compressByteArray(
                        encoded,
                        header.getLength(),
                        encoded.length - header.getLength(),
                        payload.getBytes(),
                        0,
                        payload.getLength());
        return UnsafeByteOperations.unsafeWrap(encoded, 0, header.getLength() + compressedLength);
    }

    public EmissionBatch decode(int sliceIndex, ByteString encoded) throws UnusableResultException {
        EmissionBatch batch = new EmissionBatch();
        if (encoded.isEmpty()) {
            return batch;
        }
        try {
            InputBuffer payload = decompress(MAGIC, encoded.toByteArray());
            check(payload.readVarint() == sliceIndex, "slice index");
            int count = readCount(payload, Math.min(MAX_EMISSION_COUNT, payload.available()));
            batch.resize(count);
            readPositions(payload, batch.getPositions(), batch.getKeys().getEntries(), count);
            readColumn(keyKind, payload, batch.getKeys(), count);
            readColumn(valueKind, payload, batch.getValues(), count);
            check(payload.available() == 0, "payload length");
            return batch;
        } catch (IOException | ZstdException e) {
            throw new UnusableResultException("Malformed partial: " + e.getMessage());
        }
    }

    /** Appends the first {@code count} entries of {@code column} in the column format. */
    public static void writeColumn(EntryKind kind, EmissionColumn column, int count, OutputBuffer output) {
        if (!kind.hasSymbols()) {
            long[] entries = Arrays.copyOf(column.getEntries(), count);
            if (kind == EntryKind.DOUBLE) {
                output.writeVarint(DecimalEntries.scaleEntries(entries, count));
            }
            for (int index = 0; kind != EntryKind.NULL && index < count; index++) {
                output.writeSignedVarint(entries[index]);
            }
            return;
        }
        EntryTable symbols = new EntryTable(kind);
        int[] ids = new int[count];
        symbols.internColumn(column, count, ids, 0);
        EntryRef symbol = new EntryRef();
        output.writeVarint(symbols.getSize());
        for (int id = 0; id < symbols.getSize(); id++) {
            output.writeVarint(symbols.getEntry(id, symbol).length);
        }
        for (int id = 0; id < symbols.getSize(); id++) {
            output.write(symbols.getEntry(id, symbol).bytes, symbol.offset, symbol.length);
        }
        int usedCount = 0;
        for (int id : ids) {
            output.writeVarint(id == usedCount ? 0 : id + 1);
            usedCount = Math.max(usedCount, id + 1);
        }
    }

    /** Reads and checks {@code count} entries into {@code column}, which has room for them and no symbols. */
    public static void readColumn(EntryKind kind, InputBuffer input, EmissionColumn column, int count)
            throws IOException {
        long[] entries = column.getEntries();
        if (!kind.hasSymbols()) {
            if (kind == EntryKind.NULL) {
                Arrays.fill(entries, 0, count, 0);
                return;
            }
            int scale =
                    kind == EntryKind.DOUBLE ? readCount(input, DecimalEntries.RAW_SCALE) : DecimalEntries.RAW_SCALE;
            input.readVarints(entries, count);
            check(kind.decodeEntries(entries, count), "entry");
            DecimalEntries.restoreEntries(entries, count, scale);
            return;
        }
        long[] lengths = new long[readCount(input, count)];
        input.readVarints(lengths, lengths.length);
        long totalLength = 0;
        for (long length : lengths) {
            check(length >= 0 && length <= input.available() - totalLength, "symbol length");
            totalLength += length;
        }
        input.readNBytes(column.allocateSymbols(lengths), 0, (int) totalLength);
        input.readVarints(entries, count);
        int usedCount = 0;
        long expandedBytes = 0;
        for (int index = 0; index < count; index++) {
            long reference = entries[index];
            // Without a branch, since new and repeated symbols alternate at random.
            int isNew = (int) ((reference - 1) >>> 63);
            int id = (int) reference - 1 + isNew * (usedCount + 1);
            check(reference >= 0 && reference <= usedCount && id < lengths.length, "symbol reference");
            usedCount += isNew;
            entries[index] = id;
            expandedBytes += lengths[id];
        }
        check(expandedBytes <= MAX_BYTES, "expanded size");
    }

    /** Checks and opens what {@link #compress} wrote. */
    public static InputBuffer decompress(int magic, byte[] encoded) throws IOException {
        InputBuffer input = new InputBuffer().reset(encoded, 0, encoded.length);
        check(input.read() == magic && input.read() == VERSION, "magic number or version");
        byte[] payload = new byte[readCount(input, MAX_BYTES)];
        int length = DECOMPRESSOR
                .get()
                .decompressByteArray(
                        payload, 0, payload.length, encoded, encoded.length - input.available(), input.available());
        check(length == payload.length, "payload length");
        return input.reset(payload, 0, length);
    }

    private static void writePositions(long[] positions, int count, OutputBuffer output) {
        long previousRow = 0;
        for (int index = 0; index < count; index++) {
            long row = positions[index] >>> EmissionBatch.ORDINAL_BITS;
            output.writeVarint(row - previousRow);
            previousRow = row;
        }
        for (int index = 0; index < count; index++) {
            long previous = index == 0 ? -1 : positions[index - 1];
            output.writeSignedVarint(positions[index] - predictPosition(previous, positions[index] & ~ORDINAL_MASK));
        }
    }

    /** Overwrites {@code ordinalDeltas}. */
    private static void readPositions(InputBuffer input, long[] positions, long[] ordinalDeltas, int count)
            throws IOException {
        input.readVarints(positions, count);
        input.readVarints(ordinalDeltas, count);
        long row = 0;
        long previous = -1;
        for (int index = 0; index < count; index++) {
            check(positions[index] >= 0 && positions[index] <= MAX_ROW - row, "row index");
            row += positions[index];
            long rowStart = row << EmissionBatch.ORDINAL_BITS;
            long position = predictPosition(previous, rowStart) + InputBuffer.decodeZigzag(ordinalDeltas[index]);
            check((position & ~ORDINAL_MASK) == rowStart && position > previous, "ordinal");
            positions[index] = position;
            previous = position;
        }
    }

    private static long predictPosition(long previous, long rowStart) {
        return previous >= rowStart ? previous : rowStart + EmissionBatch.FIRST_ROW_ORDINAL;
    }

    public static int readCount(InputBuffer input, int maximum) throws IOException {
        long count = input.readVarint();
        check(count >= 0 && count <= maximum, "count or length");
        return (int) count;
    }

    public static void check(boolean condition, String field) throws IOException {
        if (!condition) {
            throw new IOException("invalid " + field);
        }
    }
}
