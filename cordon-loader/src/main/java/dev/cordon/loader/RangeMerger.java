package dev.cordon.loader;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cordon.ingest.label.dictionary.DictionarySegment;
import dev.cordon.ingest.label.dictionary.EntryRange;
import dev.cordon.ingest.label.dictionary.SegmentMerger;
import dev.cordon.ingest.label.entry.SegmentSpool;
import dev.cordon.protocol.files.Block;
import dev.cordon.protocol.load.FileTask;
import dev.cordon.protocol.load.MergeInputs;
import dev.cordon.protocol.load.MergeStep;
import dev.cordon.storage.BlobClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/** One worker's task of a {@link DictionaryMerger merge}. It reads only its range of each segment. */
record RangeMerger(BlobClient blobs, EntryRange range, LongConsumer meter) {
    /** A read mostly waits for another worker's disk and core. */
    private static final int CONCURRENT_READ_COUNT = 4;

    /** Returns the stored segments of the range, in order. */
    static List<Block> mergeRange(BlobClient blobs, FileTask task, Path spoolDirectory, LongConsumer meter)
            throws IOException {
        MergeStep step = task.getMerge();
        checkArgument(
                step.getRangeIndex() >= 0 && step.getRangeIndex() < step.getRangeCount(),
                "range_index is %s, expected 0 to range_count - 1",
                step.getRangeIndex());
        MergeInputs inputs = MergeInputs.parseFrom(blobs.readBlob(step.getInputs()));
        RangeMerger reader =
                new RangeMerger(blobs, EntryRange.create(step.getRangeIndex(), step.getRangeCount()), meter);
        List<Block> written = new ArrayList<>();
        try (SegmentSpool added = new SegmentSpool(spoolDirectory, meter);
                SegmentSpool removed = new SegmentSpool(spoolDirectory, meter)) {
            reader.spoolSegments(inputs.getAddedList(), added);
            reader.spoolSegments(inputs.getRemovedList(), removed);
            SegmentMerger merger = new SegmentMerger(
                    added,
                    removed,
                    segment -> written.add(blobs.writeBlob(ByteBuffer.wrap(segment.encode()), task.getWriterTag())));
            reader.mergePrevious(inputs.getMergedList(), merger);
            merger.finishMerge();
        }
        return written;
    }

    private void spoolSegments(List<Block> blocks, SegmentSpool spool) throws IOException {
        // In one order, all tasks would ask the same worker at once.
        List<Block> shuffled = new ArrayList<>(blocks);
        Collections.shuffle(shuffled);
        try (TaskPool reads = new TaskPool(CONCURRENT_READ_COUNT)) {
            TaskPool.Sequence<long[]> slices = reads.startSequence(entries -> {
                spool.addSegment(entries);
                meter.accept((long) entries.length * Long.BYTES);
            });
            for (Block block : shuffled) {
                slices.submitTask(() -> readEntries(block));
            }
            slices.awaitResults();
        }
    }

    private long[] readEntries(Block block) throws IOException {
        Optional<long[]> entries = range.tryReadEntries(
                block.getStoredBytes(), (offset, length) -> blobs.tryReadRange(block, offset, length));
        return entries.isPresent()
                ? entries.get()
                : range.selectEntries(readSegment(block)).entries();
    }

    private void mergePrevious(List<Block> blocks, SegmentMerger merger) throws IOException {
        for (Block block : blocks.subList(findFirstBlock(blocks), blocks.size())) {
            DictionarySegment segment = readSegment(block);
            DictionarySegment selected = range.selectEntries(segment);
            merger.mergeSegment(selected);
            meter.accept((long) selected.entries().length * (Long.BYTES + Integer.BYTES));
            if (segment.entries()[segment.entries().length - 1] >= range.last()) {
                return;
            }
        }
    }

    /** The index of the last block that starts before the range, or 0. No block of a merged file is empty. */
    private int findFirstBlock(List<Block> blocks) throws IOException {
        int low = 0;
        for (int high = blocks.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (readFirstEntry(blocks.get(middle)) <= range.first()) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private long readFirstEntry(Block block) throws IOException {
        Optional<ByteBuffer> bytes = blobs.tryReadRange(block, DictionarySegment.HEADER_BYTES, Long.BYTES);
        return bytes.isPresent()
                ? bytes.get().slice().getLong()
                : readSegment(block).entries()[0];
    }

    private DictionarySegment readSegment(Block block) throws IOException {
        return DictionarySegment.decode(blobs.readBlob(block));
    }
}
