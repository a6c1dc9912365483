package dev.cordon.ingest.label.entry;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/**
 * The entries of many segments, read back in ascending order with their duplicates. They are written to a temporary file as
 * long sorted runs, and each byte of it is read once.
 */
public final class SegmentSpool implements Closeable {
    private static final int DEFAULT_RUN_ENTRIES = 1 << 21;
    private static final int BUFFER_BYTES = 64 << 10;

    private final FileChannel channel;
    private final int runEntries;
    private final LongConsumer meter;
    private final PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparingLong(run -> run.entry));
    private long[] unsorted = {};
    private int unsortedCount;

    /** The unread part of one run. */
    private static final class Run {
        final ByteBuffer buffer = createBuffer().limit(0);
        long position;
        long end;
        long entry;
    }

    /** @param meter takes the byte count of each read of the file */
    public SegmentSpool(Path directory, LongConsumer meter) throws IOException {
        this(directory, meter, DEFAULT_RUN_ENTRIES);
    }

    /** @param runEntries this many entries are sorted in memory */
    public SegmentSpool(Path directory, LongConsumer meter, int runEntries) throws IOException {
        channel = FilteredEntryTable.openTemporaryFile(directory);
        this.meter = meter;
        this.runEntries = runEntries;
    }

    private static ByteBuffer createBuffer() {
        return ByteBuffer.allocate(BUFFER_BYTES).order(ByteOrder.nativeOrder());
    }

    /** Every call precedes the first read. */
    public void addSegment(long[] entries) throws IOException {
        for (long entry : entries) {
            if (unsortedCount == unsorted.length) {
                unsorted = Arrays.copyOf(unsorted, Math.clamp(2L * unsortedCount, 1, runEntries));
            }
            unsorted[unsortedCount++] = entry;
            if (unsortedCount == runEntries) {
                writeRun();
            }
        }
    }

    private void writeRun() throws IOException {
        Arrays.sort(unsorted, 0, unsortedCount);
        Run run = new Run();
        run.position = channel.position();
        ByteBuffer buffer = createBuffer();
        for (int index = 0, count; index < unsortedCount; index += count) {
            count = Math.min(unsortedCount - index, BUFFER_BYTES / Long.BYTES);
            buffer.clear().limit(count * Long.BYTES).asLongBuffer().put(unsorted, index, count);
            while (buffer.hasRemaining()) {
                channel.write(buffer);
            }
        }
        run.end = channel.position();
        unsortedCount = 0;
        readEntry(run);
        runs.add(run);
    }

    public boolean hasEntry() throws IOException {
        if (unsortedCount > 0) {
            writeRun();
        }
        return !runs.isEmpty();
    }

    /** Valid after {@link #hasEntry} has returned true. */
    public long peekEntry() {
        return runs.element().entry;
    }

    /** Consumes the next entries while they equal {@code entry}, and returns their number. */
    public int takeEntries(long entry) throws IOException {
        int count = 0;
        while (hasEntry() && peekEntry() == entry) {
            Run run = runs.remove();
            boolean hasNext;
            do {
                count++;
                hasNext = readEntry(run);
            } while (hasNext && run.entry == entry);
            if (hasNext) {
                runs.add(run);
            }
        }
        return count;
    }

    /** Returns false at the end of the run. */
    private boolean readEntry(Run run) throws IOException {
        ByteBuffer buffer = run.buffer;
        if (!buffer.hasRemaining()) {
            if (run.position == run.end) {
                return false;
            }
            buffer.clear().limit((int) Math.min(BUFFER_BYTES, run.end - run.position));
            while (buffer.hasRemaining()) {
                if (channel.read(buffer, run.position + buffer.position()) < 0) {
                    throw new EOFException("The temporary file of a dictionary merge is truncated");
                }
            }
            run.position += buffer.flip().limit();
            meter.accept(buffer.limit());
        }
        run.entry = buffer.getLong();
        return true;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
