package dev.cordon.runtime.map;

import com.google.protobuf.ByteString;
import dev.cordon.format.BlockView;
import dev.cordon.format.OriginalView;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.JobFailedException;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.symbolic.term.DeferralTrace;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Maps blocks for one job whose mapper is independent between records. An instance belongs to one thread at a time.
 * Each pass clears {@code output} first, and its end throws {@link JobFailedException} when the job's code has failed.
 */
public interface BlockMapper {
    /** Maps what needs no withheld content into {@code output}, and gives the residue, which describes the rest. */
    BlockPass<ByteString, RuntimeException> beginSanitized(BlockView sanitized, EmissionBatch output);

    /**
     * Verifies the residue's assumptions, resolves its late-bound emissions, and maps the deferred rows and the
     * excluded records. With the output of {@link #beginSanitized}, that gives each emission of the block once.
     */
    BlockPass<MapSummary, UnusableResultException> beginCompletion(
            OriginalView original, BlockContext context, Residue residue, EmissionBatch output);

    BlockPass<MapSummary, RuntimeException> beginOriginal(
            OriginalView original, BlockContext context, EmissionBatch output);

    /** As {@link #beginOriginal}, with the job's unmodified classes, on {@code parts}: the result of {@link OriginalView#readParts}. */
    BlockPass<MapSummary, RuntimeException> beginUnmodified(
            OriginalView original, Supplier<List<byte[]>> parts, BlockContext context, EmissionBatch output);

    default ByteString mapSanitized(BlockView sanitized, EmissionBatch output) {
        return beginSanitized(sanitized, output).finish();
    }

    /** Maps {@code rows} of {@code sanitized} only to learn where the job's code defers them and makes assumptions. */
    DeferralTrace traceRows(BlockView sanitized, BitSet rows);

    /** Indexes of the columns whose fields the last pass read. */
    BitSet getColumnsRead();

    /** Number of rows that the last sanitized pass deferred. */
    int getDeferredRowCount();

    /**
     * Where a block lies in the job's input.
     *
     * @param splits the job's splits of that file which may own a record of the block, in offset order
     * @param startsWithFirstRecord the first line is the first record of a split that starts in an earlier block; set only
     *     for a mapper with first-record flags
     * @param blobId names the original block, so that what is learned about it outlives its view; or empty
     */
    record BlockContext(
            String path,
            long offsetInFile,
            long length,
            List<SplitRange> splits,
            boolean startsWithFirstRecord,
            String blobId) {
        public BlockContext(String path, long offsetInFile, long length, List<SplitRange> splits) {
            this(path, offsetInFile, length, splits, false, "");
        }

        public BlockContext withBlobId(String id) {
            return new BlockContext(path, offsetInFile, length, splits, startsWithFirstRecord, id);
        }

        /** The start of the split that owns the block's first line, or -1 if the block starts the file. */
        public long findOpenSplitStart() {
            return splits.stream()
                    .mapToLong(SplitRange::start)
                    .filter(start -> start < offsetInFile)
                    .max()
                    .orElse(-1);
        }

        /** Sets {@code startsWithFirstRecord}, given the bytes of the file that precede the block. */
        public BlockContext withPreviousBytes(byte[] bytes) {
            // The last line's terminator has one byte, or two.
            int lineStart = bytes.length
                    - (bytes.length > 1 && bytes[bytes.length - 2] == '\r' && bytes[bytes.length - 1] == '\n' ? 2 : 1);
            while (lineStart > 0 && bytes[lineStart - 1] != '\n' && bytes[lineStart - 1] != '\r') {
                lineStart--;
            }
            long splitStart = findOpenSplitStart();
            return new BlockContext(
                    path,
                    offsetInFile,
                    length,
                    splits,
                    splitStart > 0 && splitStart >= offsetInFile - bytes.length + lineStart,
                    blobId);
        }
    }

    /** What one split reads of one file. A combined split has a range in each of its files, and these say which begin and end it. */
    record SplitRange(long start, long length, int taskIndex, boolean beginsSplit, boolean endsSplit) {
        public SplitRange(long start, long length, int taskIndex) {
            this(start, length, taskIndex, true, true);
        }
    }

    /**
     * Totals for a whole block, over both pools.
     *
     * @param counters the job's own counters, with the map input and output record counts
     * @param splitStarts for each of the context's splits, the lowest position that its emissions may have
     */
    record MapSummary(
            long rowsMappedUntrusted,
            long rowsMappedTrusted,
            long rowsDeferred,
            TaskCounters counters,
            long[] splitStarts) {}
}
