package dev.cordon.runtime.map;

import dev.cordon.api.RowHeader;
import dev.cordon.api.RowLayout;
import dev.cordon.api.RowRecordReader;
import dev.cordon.format.FieldBytes;
import dev.cordon.format.OriginalView;
import dev.cordon.format.OriginalView.ExcludedRecord;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.protocol.residue.ResidueCounter;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.OutputBuffer;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.symbolic.OffsetKey;
import dev.cordon.runtime.symbolic.RowScope;
import dev.cordon.runtime.symbolic.SymbolicRow;
import dev.cordon.runtime.symbolic.SymbolicText;
import dev.cordon.runtime.vector.VectorMapper;
import dev.cordon.runtime.vector.VectorRun;
import dev.cordon.text.BlockCache;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.jspecify.annotations.Nullable;

/** Maps one original block, or what the untrusted pool left of it, in the trusted pool. */
final class OriginalRun {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final RowScope scope;
    private final OriginalView view;
    private final BlockContext context;
    private final MapperSource mappers;
    private final boolean runsSplitMethods;
    private final EmissionBatch output;
    private final MapperInstance mapper;
    private final Emitter emitter;
    private final TaskCounters totals = new TaskCounters();
    private final OutputBuffer lineBuffer = new OutputBuffer();
    private final long[] splitStarts;
    /** Both are null for a mapper of lines. */
    private @Nullable SymbolicRow row;

    private @Nullable RowRecordReader rowReader;
    private OffsetKey rowKey = new OffsetKey();
    private SymbolicText rowLine = new SymbolicText();
    private LongWritable physicalKey = new LongWritable();
    private Text physicalLine = new Text();
    /** Lines that start outside this range of file offsets are skipped. */
    private long firstOffset;

    private long lastOffset = Long.MAX_VALUE;
    private @Nullable LateResolver late;
    private @Nullable VectorMapper vectorMapper;
    private @Nullable VectorRun vector;
    private int nextSplitIndex;
    private long recordCount;

    /** The next record is the first of its split, and the mapper treats that one differently. */
    private boolean awaitsFirstRecord;

    /** {@code runsSplitMethods} says that setup or cleanup must run once for each split. */
    OriginalRun(
            RowScope scope, BlockContext context, MapperSource mappers, boolean runsSplitMethods, EmissionBatch output)
            throws Throwable {
        this.scope = scope;
        this.context = context;
        this.mappers = mappers;
        this.runsSplitMethods = runsSplitMethods;
        this.output = output;
        view = (OriginalView) scope.getView();
        mapper = mappers.getReadyMapper();
        emitter = new Emitter(mapper, scope, output, null);
        mapper.setEmitter(emitter);
        if (mapper.readsRows) {
            Path file = new Path(context.path());
            RowHeader header = new RowHeader(view.getColumnNames());
            row = new SymbolicRow(
                    scope, RowLayout.readFrom(mapper.configuration, file).encoding(), header);
            rowReader = new RowRecordReader(file, header, mapper.getContext());
        }
        awaitsFirstRecord = mapper.findFlags() != null && context.startsWithFirstRecord();
        splitStarts = new long[context.splits().size()];
        // The block that holds a split's first byte runs its setup, and the cleanup of the split before it.
        while (nextSplitIndex < splitStarts.length
                && context.splits().get(nextSplitIndex).start() < context.offsetInFile()) {
            nextSplitIndex++;
        }
    }

    /** Leaves to the job's code only the rows that {@code traced} rejects. */
    OriginalRun useVectorMapper(VectorMapper traced) {
        vectorMapper = row != null || mapper.findFlags() != null || traced.rejectsAllRows() ? null : traced;
        return this;
    }

    /** Maps the block's bytes record by record, which needs no rewritten classes. */
    MapSummary mapBytes() throws Throwable {
        long offsetInBlock = 0;
        for (byte[] part : view.readParts()) {
            mapFragment(part, offsetInBlock);
            offsetInBlock += part.length;
        }
        return finishRun(0, 0, 0);
    }

    MapSummary mapAllRows() throws Throwable {
        if (view.getDelimiter() < 0) {
            return mapBytes();
        }
        mapRecords(null);
        return finishRun(0, 0, 0);
    }

    /** Maps the lines that the context's only split owns, all through {@code key} and {@code line}, as Hadoop does. */
    MapSummary mapSplitLines(OffsetKey key, SymbolicText line) throws Throwable {
        SplitRange split = context.splits().getFirst();
        firstOffset = split.start() == 0 ? 0 : split.start() + 1;
        lastOffset = split.start() + split.length();
        rowKey = key;
        physicalKey = key;
        rowLine = line;
        physicalLine = line;
        if (view.getDelimiter() < 0) {
            return mapBytes();
        }
        int fromIndex = findRow(firstOffset);
        // The row before may go on with a line that the split owns.
        if (fromIndex > 0 && scope.getShape().mayHaveLineBreak(view, fromIndex - 1)) {
            fromIndex--;
        }
        BitSet rows = new BitSet();
        rows.set(fromIndex, findRow(lastOffset + 1));
        mapRecords(rows);
        return finishRun(0, 0, 0);
    }

    MapSummary complete(Residue residue) throws Throwable {
        int rowCount = view.getRowCount();
        BitSet deferredRows = DeferredRows.readFrom(residue, view.getSanitizedView());
        int deferredCount = deferredRows.cardinality();
        boolean hasPartial = residue.getEmissionCount() != 0;
        if (deferredCount == rowCount || view.getDelimiter() < 0 || !verifyAssumptions(residue, deferredRows)) {
            if (hasPartial) {
                throw new UnusableResultException("Withheld fields break an assumption of the untrusted pool");
            }
            // Nothing else of the untrusted result is used, so every row counts as deferred.
            MapSummary whole = mapAllRows();
            return new MapSummary(0, whole.rowsMappedTrusted(), rowCount, whole.counters(), whole.splitStarts());
        }
        for (ResidueCounter counter : residue.getCountersList()) {
            totals.getCounter(counter.getGroup(), counter.getName()).increment(counter.getValue());
        }
        late = residue.hasLateRows() || residue.hasLatePrograms() || residue.hasLateLiterals()
                ? new LateResolver(residue, scope, context.offsetInFile(), deferredRows, emitter, output)
                : null;
        scope.markSparse();
        BlockCache.expectRows(deferredCount);
        mapRecords(deferredRows);
        MapSummary summary = finishRun(rowCount - deferredCount, deferredCount, residue.getEmissionCount());
        if (emitter.hasOverflowed() || residue.getEmissionCount() < 0) {
            throw new UnusableResultException("A record has too many emissions for a block that is mapped in parts");
        }
        return summary;
    }

    private boolean verifyAssumptions(Residue residue, BitSet deferredRows) {
        if (!deferredRows.get(0)
                && isFirstRowAtFileStart()
                && (residue.getAssumesNonzeroOffset() || hasByteOrderMark())) {
            return false;
        }
        return scope.getAssumptions().verify(residue, view, row == null);
    }

    /** Maps the excluded records, and the selected rows or all of them, in offset order. */
    private void mapRecords(@Nullable BitSet selectedRows) throws Throwable {
        List<ExcludedRecord> excluded = view.getExcludedRecords();
        int rowCount = view.getRowCount();
        if (vectorMapper != null) {
            vector = new VectorRun(
                    vectorMapper, scope, context.offsetInFile(), selectPlainRows(selectedRows), output, totals);
        }
        int excludedIndex = 0;
        int rowIndex = 0;
        while (true) {
            int gapIndex = Math.min(
                    findRow(getNextSplitOffset()),
                    excludedIndex < excluded.size()
                            ? excluded.get(excludedIndex).nextRowIndex()
                            : rowCount);
            gapIndex = awaitsFirstRecord ? rowIndex : Math.max(gapIndex, rowIndex);
            mapRows(selectedRows, rowIndex, gapIndex);
            resolveLateRows(gapIndex);
            emitter.beginGap(gapIndex);
            scope.leaveRow();
            for (; excludedIndex < excluded.size(); excludedIndex++) {
                ExcludedRecord record = excluded.get(excludedIndex);
                if (record.nextRowIndex() != gapIndex) {
                    break;
                }
                mapFragment(record.bytes(), record.offset());
            }
            if (gapIndex == rowCount) {
                return;
            }
            if (getNextSplitOffset() != Long.MAX_VALUE) {
                beginSplits(context.offsetInFile() + view.getRowOffset(gapIndex));
            }
            // Also when the untrusted pool mapped the row, so that an overflow into its positions is seen.
            emitter.beginRow(gapIndex);
            if (!awaitsFirstRecord) {
                mapRows(selectedRows, gapIndex, gapIndex + 1);
            } else if (selectedRows == null || selectedRows.get(gapIndex)) {
                mapRowAsLines(gapIndex);
                emitter.beginGap(gapIndex + 1);
            } else {
                throw new UnusableResultException("The untrusted pool mapped the first record of a split");
            }
            rowIndex = gapIndex + 1;
        }
    }

    private void mapRows(@Nullable BitSet selectedRows, int fromIndex, int toIndex) throws Throwable {
        boolean checksLineBreaks = row == null && scope.getShape().getLineBreakColumns().length > 0;
        for (int rowIndex = fromIndex; rowIndex < toIndex; rowIndex++) {
            if (selectedRows != null) {
                rowIndex = selectedRows.nextSetBit(rowIndex);
                if (rowIndex < 0 || rowIndex >= toIndex) {
                    return;
                }
                resolveLateRows(rowIndex);
            }
            emitter.beginRow(rowIndex);
            int tracedCount = vector == null ? 0 : vector.emitRows(rowIndex, toIndex);
            if (tracedCount > 0) {
                recordCount += tracedCount;
                rowIndex += tracedCount - 1;
            } else {
                mapRow(rowIndex, checksLineBreaks);
            }
            emitter.beginGap(rowIndex + 1);
        }
    }

    /** The selected rows that are one physical line each, and do not start the file. */
    private BitSet selectPlainRows(@Nullable BitSet selectedRows) {
        BitSet rows = new BitSet();
        if (selectedRows == null) {
            rows.set(0, view.getRowCount());
        } else {
            rows.or(selectedRows);
        }
        if (isFirstRowAtFileStart()) {
            rows.clear(0);
        }
        if (scope.getShape().getLineBreakColumns().length > 0) {
            for (int rowIndex = rows.nextSetBit(0); rowIndex >= 0; rowIndex = rows.nextSetBit(rowIndex + 1)) {
                rows.set(rowIndex, !scope.getShape().mayHaveLineBreak(view, rowIndex));
            }
        }
        return rows;
    }

    private void mapRow(int rowIndex, boolean checksLineBreaks) throws Throwable {
        if ((checksLineBreaks && scope.getShape().mayHaveLineBreak(view, rowIndex))
                || (rowIndex == 0 && isFirstRowAtFileStart() && hasByteOrderMark())) {
            mapRowAsLines(rowIndex);
        } else {
            scope.beginRow(rowIndex);
            rowKey.setRow(scope, context.offsetInFile());
            rowLine.setLine(scope);
            recordCount++;
            mapper.map(rowKey, row == null ? rowLine : row);
        }
    }

    private void mapRowAsLines(int rowIndex) throws Throwable {
        scope.leaveRow();
        lineBuffer.reset();
        scope.appendLine(rowIndex, 0, true, lineBuffer);
        mapLines(lineBuffer.getBytes(), lineBuffer.getLength(), view.getRowOffset(rowIndex));
    }

    /** Maps whole records of the file as the job's record reader delivers them. */
    private void mapFragment(byte[] bytes, long offsetInBlock) throws Throwable {
        if (rowReader == null) {
            mapLines(bytes, bytes.length, offsetInBlock);
            return;
        }
        beginSplits(context.offsetInFile() + offsetInBlock);
        rowReader.openFragment(bytes, context.offsetInFile() + offsetInBlock);
        while (rowReader.nextKeyValue()) {
            recordCount++;
            mapper.map(rowReader.getCurrentKey(), rowReader.getCurrentValue());
        }
    }

    /** Maps physical lines as Hadoop's {@code LineRecordReader} delivers them. */
    private void mapLines(byte[] bytes, int length, long offsetInBlock) throws Throwable {
        for (int start = 0, next; start < length; start = next) {
            int end = start;
            while (end < length && bytes[end] != '\n' && bytes[end] != '\r') {
                end++;
            }
            next = end + (end + 1 < length && bytes[end] == '\r' && bytes[end + 1] == '\n' ? 2 : 1);
            long offset = context.offsetInFile() + offsetInBlock + start;
            int skipped = offset == 0 && startsWithByteOrderMark(bytes, start, end) ? BYTE_ORDER_MARK.length : 0;
            beginSplits(offset);
            // A file that holds only a byte order mark has no record.
            if (skipped < length && offset >= firstOffset && offset <= lastOffset) {
                physicalKey.set(offset);
                physicalLine.set(bytes, start + skipped, end - start - skipped);
                recordCount++;
                if (awaitsFirstRecord && mapper.findFlags() instanceof MapperFlags flags) {
                    flags.setFirstRecord(true);
                    awaitsFirstRecord = false;
                }
                mapper.map(physicalKey, physicalLine);
            }
        }
    }

    private void resolveLateRows(int endRowIndex) throws Throwable {
        if (late != null) {
            late.resolveRows(endRowIndex);
        }
    }

    /** The lowest offset of a line that the next split owns: a split leaves the line at its start to the one before. */
    private long getNextSplitOffset() {
        if (nextSplitIndex == splitStarts.length) {
            return Long.MAX_VALUE;
        }
        long start = context.splits().get(nextSplitIndex).start();
        return start == 0 ? 0 : start + 1;
    }

    /** Returns the first row that starts at or after the file offset, or the row count. */
    private int findRow(long offset) {
        int low = 0;
        int high = view.getRowCount();
        if (offset <= context.offsetInFile() || offset >= context.offsetInFile() + context.length()) {
            return offset <= context.offsetInFile() ? low : high;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (context.offsetInFile() + view.getRowOffset(middle) < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Crosses the split boundaries up to the line at {@code offset}. */
    private void beginSplits(long offset) throws Throwable {
        for (; getNextSplitOffset() <= offset; nextSplitIndex++) {
            if (getNextSplitOffset() > 0) {
                runCleanup();
            }
            splitStarts[nextSplitIndex] = emitter.getNextPosition();
            runSetup();
            awaitsFirstRecord = mapper.findFlags() != null;
        }
    }

    private void runSetup() throws Throwable {
        if (runsSplitMethods) {
            runWithEffects(mappers.createMapper(), true);
        }
    }

    private void runCleanup() throws Throwable {
        if (runsSplitMethods) {
            runWithEffects(mappers.createReadyMapper(), false);
        }
    }

    /** No state flows from the records to cleanup, so a mapper that saw none has the effects of the real one. */
    private void runWithEffects(MapperInstance fresh, boolean isSetup) throws Throwable {
        Emitter freshEmitter = new Emitter(fresh, scope, output, null);
        freshEmitter.advanceTo(emitter.getNextPosition());
        fresh.setEmitter(freshEmitter);
        if (isSetup) {
            fresh.setUp();
        } else {
            fresh.cleanUp();
        }
        fresh.drainCounters(totals);
        emitter.advanceTo(freshEmitter.getNextPosition());
        mappers.getReadyMapper();
    }

    private MapSummary finishRun(long untrustedRowCount, long deferredCount, long untrustedEmissionCount)
            throws Throwable {
        long blockEnd = context.offsetInFile() + context.length();
        beginSplits(blockEnd);
        SplitRange last = context.splits().getLast();
        if (last.start() + last.length() == blockEnd) {
            runCleanup();
        }
        Arrays.fill(splitStarts, nextSplitIndex, splitStarts.length, emitter.getNextPosition());
        mapper.setEmitter(null);
        mapper.drainCounters(totals);
        totals.getCounter(TaskCounter.MAP_INPUT_RECORDS).increment(untrustedRowCount + recordCount);
        totals.getCounter(TaskCounter.MAP_OUTPUT_RECORDS).increment(untrustedEmissionCount + output.getSize());
        // Traced rows keep their own positions, which an overflowing record has also used.
        if (scope.isAbandoned() || (vector != null && emitter.hasOverflowed())) {
            throw RowScope.abandonRun();
        }
        return new MapSummary(untrustedRowCount, recordCount, deferredCount, totals, splitStarts);
    }

    private boolean isFirstRowAtFileStart() {
        List<ExcludedRecord> excluded = view.getExcludedRecords();
        return context.offsetInFile() == 0
                && (excluded.isEmpty() || excluded.getFirst().nextRowIndex() > 0);
    }

    private boolean hasByteOrderMark() {
        FieldBytes field = scope.getColumn(0).readField(0);
        return startsWithByteOrderMark(field.array, field.offset, field.offset + field.length);
    }

    private static boolean startsWithByteOrderMark(byte[] bytes, int start, int end) {
        int length = BYTE_ORDER_MARK.length;
        return end - start >= length && Arrays.equals(bytes, start, start + length, BYTE_ORDER_MARK, 0, length);
    }
}
