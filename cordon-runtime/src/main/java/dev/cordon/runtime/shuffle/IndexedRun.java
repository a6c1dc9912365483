package dev.cordon.runtime.shuffle;

import dev.cordon.protocol.shuffle.ShuffleKey;
import dev.cordon.runtime.hadoop.entry.EntryKind;
import dev.cordon.runtime.hadoop.entry.EntryRef;
import dev.cordon.runtime.hadoop.entry.KeyOrder;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A sorted run with the offsets of its frames. Each frame starts with a key, so the run can be searched. Immutable. */
final class IndexedRun {
    /**
     * The start of a record that holds its key, or the end of the run.
     *
     * @param payloadOffset the record's offset in the payload of its frame
     * @param key the record's key; null at the end of the run, and for the start of a range without a lower bound
     */
    record Cut(int frameIndex, int payloadOffset, @Nullable ShuffleKey key) {}

    private final ByteLog.Range run;
    private final EntryKind valueKind;
    /** The offset of each frame in the run, and lastly the run's length. */
    private final long[] frameOffsets;

    IndexedRun(ByteLog.Range run, EntryKind valueKind) {
        this.run = run;
        this.valueKind = valueKind;
        frameOffsets = LongStream.iterate(
                        0,
                        offset -> offset >= 0,
                        offset -> offset == run.length() ? -1 : offset + RunReader.readFrameLength(run, offset))
                .toArray();
    }

    long getLength() {
        return run.length();
    }

    Cut getStart() {
        return new Cut(0, 0, null);
    }

    Cut getEnd() {
        return new Cut(frameOffsets.length - 1, 0, null);
    }

    long getOffset(Cut cut) {
        return frameOffsets[cut.frameIndex()] + cut.payloadOffset();
    }

    /** Finds the first record that does not precede the group of {@code boundary}. */
    Cut findCut(KeyOrder order, KeyOrder.Boundary boundary) throws IOException {
        Cut cut = getEnd();
        int low = 0;
        while (low < cut.frameIndex()) {
            int middle = (low + cut.frameIndex()) >>> 1;
            RunReader reader = openFrame(middle, order);
            reader.readRecord();
            if (boundary.isPrecededBy(reader.key, reader.getSortKey())) {
                low = middle + 1;
            } else {
                cut = new Cut(middle, 0, reader.key.toMessage());
            }
        }
        if (low > 0) {
            RunReader reader = openFrame(low - 1, order);
            int offset = 0;
            for (int tag = reader.readRecord(); tag != RunReader.END; tag = reader.readRecord()) {
                if (tag == RunWriter.NEW_KEY && !boundary.isPrecededBy(reader.key, reader.getSortKey())) {
                    return new Cut(low - 1, offset, reader.key.toMessage());
                }
                offset = reader.getPayloadOffset();
            }
        }
        return cut;
    }

    /** Returns the key of the record at about byte {@code offset} of the run. */
    ShuffleKey readKey(long offset, KeyOrder order) throws IOException {
        int found = Arrays.binarySearch(frameOffsets, offset);
        int frameIndex = found >= 0 ? found : -found - 2;
        RunReader reader = openFrame(frameIndex, order);
        long payloadOffset = offset - frameOffsets[frameIndex] - RunWriter.FRAME_HEADER_BYTES;
        do {
            reader.readRecord();
        } while (reader.getPayloadOffset() <= payloadOffset);
        return reader.key.toMessage();
    }

    /** Writes {@code length:int64 run} with the records from {@code start} up to {@code end}. */
    void writeRange(Cut start, Cut end, KeyOrder order, DataOutputStream output) throws IOException {
        if (getOffset(start) > getOffset(end)) {
            throw new IOException("The job's comparators put the end of a key range before its start");
        }
        int firstWhole = start.frameIndex() + (start.payloadOffset() > 0 ? 1 : 0);
        boolean isWithinFrame = firstWhole > end.frameIndex();
        byte[] head = start.payloadOffset() == 0
                ? new byte[0]
                : copyRecords(start, isWithinFrame ? end.payloadOffset() : getPayloadLength(start.frameIndex()), order);
        byte[] tail = isWithinFrame || end.payloadOffset() == 0
                ? new byte[0]
                : copyRecords(new Cut(end.frameIndex(), 0, null), end.payloadOffset(), order);
        ByteLog.Range whole = getFrames(firstWhole, Math.max(firstWhole, end.frameIndex()));
        output.writeLong(head.length + whole.length() + tail.length);
        output.write(head);
        whole.writeTo(output);
        output.write(tail);
    }

    /** Returns a frame with the records from {@code start} up to payload offset {@code endOffset}. */
    private byte[] copyRecords(Cut start, int endOffset, KeyOrder order) throws IOException {
        if (endOffset == start.payloadOffset()) {
            return new byte[0];
        }
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        RunWriter writer = new RunWriter(order.getKind(), valueKind, frame);
        writer.appendEncodedRecords(
                openFrame(start.frameIndex(), order).readFrame(),
                start.payloadOffset(),
                endOffset - start.payloadOffset(),
                start.key() instanceof ShuffleKey key ? EntryRef.fromMessage(key) : null);
        writer.finishFrame();
        return frame.toByteArray();
    }

    private int getPayloadLength(int frameIndex) {
        return (int) getFrames(frameIndex, frameIndex + 1).length() - RunWriter.FRAME_HEADER_BYTES;
    }

    private RunReader openFrame(int frameIndex, KeyOrder order) {
        return new RunReader(getFrames(frameIndex, frameIndex + 1), order, valueKind);
    }

    private ByteLog.Range getFrames(int startIndex, int endIndex) {
        return run.getPart(frameOffsets[startIndex], frameOffsets[endIndex] - frameOffsets[startIndex]);
    }
}
