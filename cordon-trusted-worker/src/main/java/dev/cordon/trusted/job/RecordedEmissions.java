package dev.cordon.trusted.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.EmissionColumn;
import dev.cordon.runtime.hadoop.EntryKind;
import dev.cordon.runtime.hadoop.EntryRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/**
 * A split's emissions as the mapper wrote them, so that they depend on no reducer or combiner.
 *
 * <pre>
 * batch = snappy(count:varint (position:varint partition:varint key value)*)
 * key, value = length:varint bytes | entry:zigzag
 * </pre>
 */
final class RecordedEmissions {
    /** The cache reads and writes a result in one piece. */
    static final int MAX_BYTES = 64 << 20;

    private final EntryKind keyKind;
    private final EntryKind valueKind;
    private final List<ByteString> batches = new ArrayList<>();
    private long byteCount;

    RecordedEmissions(EntryKind keyKind, EntryKind valueKind) {
        this.keyKind = keyKind;
        this.valueKind = valueKind;
    }

    List<ByteString> getBatches() {
        return batches;
    }

    /** Returns false, and drops all batches, once they exceed {@link #MAX_BYTES}. */
    boolean tryAddBatch(EmissionBatch batch, int @Nullable [] partitions) throws IOException {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        EntryRef entry = new EntryRef();
        output.writeUInt32NoTag(batch.getSize());
        for (int index = 0; index < batch.getSize(); index++) {
            output.writeUInt64NoTag(batch.getPositions()[index]);
            output.writeUInt32NoTag(partitions == null ? 0 : partitions[index]);
            writeEntry(output, keyKind, batch.getKeys(), index, entry);
            writeEntry(output, valueKind, batch.getValues(), index, entry);
        }
        output.flush();
        batches.add(ByteString.copyFrom(Snappy.compress(bytes.toByteString().toByteArray())));
        byteCount += batches.getLast().size();
        if (byteCount > MAX_BYTES) {
            batches.clear();
        }
        return byteCount <= MAX_BYTES;
    }

    /** Fills the empty {@code batch}, and {@code partitions}, from one of {@link #getBatches}. */
    void readBatch(ByteString encoded, EmissionBatch batch, int @Nullable [] partitions) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(Snappy.uncompress(encoded.toByteArray()));
        for (int index = 0, count = input.readUInt32(); index < count; index++) {
            long position = input.readUInt64();
            int partition = input.readUInt32();
            if (partitions != null) {
                partitions[index] = partition;
            }
            batch.add(
                    position,
                    readEntry(input, keyKind, batch.getKeys()),
                    readEntry(input, valueKind, batch.getValues()));
        }
    }

    private static void writeEntry(
            CodedOutputStream output, EntryKind kind, EmissionColumn column, int index, EntryRef entry)
            throws IOException {
        if (kind.hasSymbols()) {
            entry.set(kind, column.getEntries()[index], column);
            output.writeUInt32NoTag(entry.length);
            output.writeRawBytes(entry.bytes, entry.offset, entry.length);
        } else {
            output.writeSInt64NoTag(column.getEntries()[index]);
        }
    }

    private static long readEntry(CodedInputStream input, EntryKind kind, EmissionColumn column) throws IOException {
        if (!kind.hasSymbols()) {
            return input.readSInt64();
        }
        byte[] bytes = input.readByteArray();
        return column.addSymbol(bytes, 0, bytes.length);
    }
}
