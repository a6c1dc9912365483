package dev.cordon.runtime.map;

import com.google.common.primitives.Ints;
import dev.cordon.format.ByteOrderMark;
import dev.cordon.format.FieldBytes;
import dev.cordon.format.OriginalView;
import dev.cordon.format.OriginalView.ExcludedRecord;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.runtime.DeclarationViolatedException;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.SplitsRequiredException;
import dev.cordon.runtime.UnusableResultException;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import dev.cordon.runtime.hadoop.isolation.JobExecution;
import dev.cordon.runtime.input.FragmentReader;
import dev.cordon.runtime.input.InputAdapter;
import dev.cordon.runtime.input.LineAdapter;
import dev.cordon.runtime.input.RowRecord;
import dev.cordon.runtime.map.BlockMapper.BlockContext;
import dev.cordon.runtime.map.BlockMapper.MapSummary;
import dev.cordon.runtime.map.BlockMapper.SplitRange;
import dev.cordon.runtime.symbolic.Parsers;
import dev.cordon.runtime.symbolic.SymbolicText;
import dev.cordon.runtime.symbolic.term.OffsetKey;
import dev.cordon.runtime.symbolic.term.RowScope;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.apache.hadoop.mapreduce.TaskCounter;
import org.jspecify.annotations.Nullable;

/** Maps one original block, or what the untrusted pool left of it, in the trusted pool. */
final class OriginalRun implements RowRun<MapSummary> {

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
    private final InputAdapter input;
    /** Null unless the mapper calls declared libraries. */
    private final @Nullable OrderCheck orderCheck;

    private RowRecord record;
    private FragmentReader reader;
    /** Lines that start outside this range of file offsets are skipped. */
    private long firstOffset;

    private long lastOffset = Long.MAX_VALUE;
    private @Nullable LateResolver late;
    private int nextSplitIndex;
    private long recordCount;
    private long droppedRowCount;

    /** Null for all rows. */
    private @Nullable BitSet selectedRows;

    private int nextRowIndex;
    private int nextExcludedIndex;
    /** The untrusted result that this run completes, and the number of rows that it deferred. */
    private @Nullable Residue residue;

    private int deferredCount;
    /** The rows that the untrusted pool mapped, and whose late-bound emissions are dropped. */
    private BitSet misreadRows = new BitSet();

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
        orderCheck = mappers.getTraits().getCallsDeclaredLibraries() ? new OrderCheck(view.getRowCount()) : null;
        mapper = mappers.getReadyMapper();
        emitter = new Emitter(mapper, scope, output, null);
        mapper.setEmitter(emitter);
        mapper.bindParsers(scope, mappers.getTraits(), context.blobId());
        input = mapper.input;
        record = input.bindOriginal(scope, mapper.configuration, context.path(), context.offsetInFile());
        reader = input.createReader(mapper.getContext(), context.path(), view::getColumnNames);
        awaitsFirstRecord = mapper.findFlags() != null && context.startsWithFirstRecord();
        splitStarts = new long[context.splits().size()];
        // The block that holds a split's first byte runs its setup, and the cleanup of the split before it.
        while (nextSplitIndex < splitStarts.length
                && context.splits().get(nextSplitIndex).start() < context.offsetInFile()) {
            nextSplitIndex++;
        }
    }

    /** Maps the block's bytes record by record, which needs no rewritten classes. */
    RowRun<MapSummary> selectParts(Supplier<List<byte[]>> parts) {
        return () -> mapParts(parts.get());
    }

    private MapSummary mapParts(List<byte[]> parts) throws Throwable {
        if (orderCheck != null) {
            throw new SplitsRequiredException(
                    "a block's records cannot be reordered, to test the declaration of independent libraries");
        }
        long offsetInBlock = 0;
        for (byte[] part : parts) {
            mapFragment(part, part.length, offsetInBlock);
            offsetInBlock += part.length;
        }
        return finish();
    }

    RowRun<MapSummary> selectAllRows() {
        return !input.mapsRows(view) ? selectParts(view::readParts) : selectRows(null);
    }

    /** Maps the lines that the context's only split owns, all through {@code key} and {@code line}, as Hadoop does. */
    MapSummary mapSplitLines(OffsetKey key, SymbolicText line) throws Throwable {
        SplitRange split = context.splits().getFirst();
        firstOffset = split.start() == 0 ? 0 : split.start() + 1;
        lastOffset = split.start() + split.length();
        record = LineAdapter.bindLine(scope, context.offsetInFile(), key, line);
        reader = LineAdapter.createLineReader(key, line);
        if (!input.mapsRows(view)) {
            return mapParts(view.readParts());
        }
        int fromIndex = findRow(firstOffset);
        // The row before may go on with a line that the split owns.
        if (fromIndex > 0 && scope.getShape().mayHaveLineBreak(view, fromIndex - 1)) {
            fromIndex--;
        }
        BitSet rows = new BitSet();
        rows.set(fromIndex, findRow(lastOffset + 1));
        selectRows(rows).mapUntil(BlockPass.END);
        return finish();
    }

    RowRun<MapSummary> selectDeferredRows(Residue untrusted) throws Throwable {
        if (orderCheck != null && untrusted.getDependsOnOrder()) {
            throw new DeclarationViolatedException("a block gave other results in reverse order");
        }
        BitSet deferredRows = DeferredRows.readFrom(untrusted, view.getSanitizedView());
        deferredCount = deferredRows.cardinality();
        if (deferredCount == view.getRowCount()
                || !input.mapsRows(view)
                || !verifyAssumptions(untrusted, deferredRows)) {
            if (untrusted.getEmissionCount() != 0) {
                throw new UnusableResultException("Withheld fields break an assumption of the untrusted pool");
            }
            // Nothing else of the untrusted result is used, so every row counts as deferred.
            deferredCount = view.getRowCount();
            return selectAllRows();
        }
        residue = untrusted;
        Residues.addCounters(untrusted.getCountersList(), 1, totals);
        BitSet rows = (BitSet) deferredRows.clone();
        rows.or(misreadRows);
        BranchSelection branches = new BranchSelection(untrusted, scope, rows, totals);
        rows.or(branches.getDeferredRows());
        late = !untrusted.getLateColumns().isEmpty()
                ? new LateResolver(
                        untrusted, scope, context.offsetInFile(), deferredRows, misreadRows, branches, emitter, output)
                : null;
        deferredCount = rows.cardinality();
        scope.markSparse();
        return selectRows(rows);
    }

    private boolean verifyAssumptions(Residue untrusted, BitSet deferredRows) {
        if (!deferredRows.get(0)
                && isFirstRowAtFileStart()
                && (untrusted.getAssumesNonzeroOffset() || hasByteOrderMark())) {
            return false;
        }
        return scope.getAssumptions().verify(untrusted, view, input.readsLines())
                && separateMisreadRows(untrusted, deferredRows);
    }

    /** Returns false if the untrusted result holds a misread row's emissions or counts together with others. */
    private boolean separateMisreadRows(Residue untrusted, BitSet deferredRows) {
        misreadRows = Parsers.of(scope).findMisreadRows(untrusted);
        misreadRows.andNot(deferredRows);
        return misreadRows.isEmpty() || (untrusted.getEmissionCount() == 0 && untrusted.getCountersCount() == 0);
    }

    private OriginalRun selectRows(@Nullable BitSet rows) {
        selectedRows = rows;
        return this;
    }

    /** Maps the excluded records and the selected rows, in offset order. */
    @Override
    public int mapUntil(int endRowIndex) throws Throwable {
        List<ExcludedRecord> excluded = view.getExcludedRecords();
        int rowCount = view.getRowCount();
        while (true) {
            int gapIndex = Math.min(
                    findRow(getNextSplitOffset()),
                    nextExcludedIndex < excluded.size()
                            ? excluded.get(nextExcludedIndex).nextRowIndex()
                            : rowCount);
            gapIndex = awaitsFirstRecord ? nextRowIndex : Math.max(gapIndex, nextRowIndex);
            if (endRowIndex <= gapIndex) {
                mapRows(nextRowIndex, endRowIndex);
                nextRowIndex = Math.max(nextRowIndex, endRowIndex);
                int selectedIndex = selectedRows == null ? nextRowIndex : selectedRows.nextSetBit(nextRowIndex);
                return selectedIndex < 0 ? gapIndex : Math.min(gapIndex, selectedIndex);
            }
            mapRows(nextRowIndex, gapIndex);
            mapGap(gapIndex, excluded);
            if (gapIndex == rowCount) {
                return BlockPass.END;
            }
            mapRowAfterGap(gapIndex);
            nextRowIndex = gapIndex + 1;
        }
    }

    private void mapGap(int gapIndex, List<ExcludedRecord> excluded) throws Throwable {
        resolveLateRows(gapIndex);
        emitter.beginGap(gapIndex);
        scope.leaveRow();
        for (; nextExcludedIndex < excluded.size(); nextExcludedIndex++) {
            ExcludedRecord next = excluded.get(nextExcludedIndex);
            if (next.nextRowIndex() != gapIndex) {
                break;
            }
            mapFragment(next.bytes(), next.bytes().length, next.offset());
        }
    }

    private void mapRowAfterGap(int rowIndex) throws Throwable {
        if (getNextSplitOffset() != Long.MAX_VALUE) {
            beginSplits(context.offsetInFile() + view.getRowOffset(rowIndex));
        }
        // Also when the untrusted pool mapped the row, so that an overflow into its positions is seen.
        emitter.beginRow(rowIndex);
        if (!awaitsFirstRecord) {
            mapRows(rowIndex, rowIndex + 1);
        } else if (selectedRows == null || selectedRows.get(rowIndex)) {
            mapRowAsLines(rowIndex);
            emitter.beginGap(rowIndex + 1);
        } else {
            throw new UnusableResultException("The untrusted pool mapped the first record of a split");
        }
    }

    private void mapRows(int fromIndex, int toIndex) throws Throwable {
        boolean checksLineBreaks = input.readsLines() && scope.getShape().getLineBreakColumns().length > 0;
        for (int rowIndex = fromIndex; rowIndex < toIndex; rowIndex++) {
            if (selectedRows != null) {
                rowIndex = selectedRows.nextSetBit(rowIndex);
                if (rowIndex < 0 || rowIndex >= toIndex) {
                    return;
                }
                resolveLateRows(rowIndex);
            }
            emitter.beginRow(rowIndex);
            mapRow(rowIndex, checksLineBreaks);
            emitter.beginGap(rowIndex + 1);
        }
    }

    private void mapRow(int rowIndex, boolean checksLineBreaks) throws Throwable {
        if ((checksLineBreaks && scope.getShape().mayHaveLineBreak(view, rowIndex))
                || (rowIndex == 0 && isFirstRowAtFileStart() && hasByteOrderMark())) {
            mapRowAsLines(rowIndex);
        } else {
            scope.beginRow(rowIndex);
            record.beginRow();
            if (record.isDropped()) {
                droppedRowCount++;
                return;
            }
            recordCount++;
            if (orderCheck != null) {
                mapper.counters.mark();
            }
            try {
                mapper.map(record.getKey(), record.getValue());
            } catch (Exception e) {
                reader.locateFailure(e, context.offsetInFile() + view.getRowOffset(rowIndex));
                throw e;
            }
            if (orderCheck != null) {
                orderCheck.addRun(rowIndex, emitter, mapper.counters);
            }
        }
    }

    /** A second mapper takes the rows that this run has mapped, and a sample of the others, in a shuffled order. */
    private void checkOrder(OrderCheck check) throws Throwable {
        Random random = new Random(context.offsetInFile() + context.length());
        repeatRows(mappers, check, Ints.asList(check.sampleOtherRows(random)));
        List<Integer> rows = check.beginSecondMapper();
        Collections.shuffle(rows, random);
        boolean hasFailed = false;
        try {
            repeatRows(mappers.getSecondSource(), check, rows);
        } catch (Exception _) {
            JobExecution.checkCancellation();
            scope.checkReads();
            hasFailed = true;
        }
        if (hasFailed || !rows.stream().allMatch(check::hasSameResults)) {
            throw new DeclarationViolatedException("rows gave other results in a shuffled order");
        }
    }

    /** Maps {@code rows} only for {@code check}. */
    private void repeatRows(MapperSource source, OrderCheck check, List<Integer> rows) throws Throwable {
        scope.leaveRow();
        MapperInstance repeater = source.getReadyMapper();
        Emitter discarded = new Emitter(repeater, scope, new EmissionBatch(), null);
        repeater.setEmitter(discarded);
        repeater.bindParsers(scope, source.getTraits(), context.blobId());
        RowRecord repeated = input.bindOriginal(scope, repeater.configuration, context.path(), context.offsetInFile());
        for (int rowIndex : rows) {
            if (!(input.readsLines() && scope.getShape().mayHaveLineBreak(view, rowIndex))
                    && !(rowIndex == 0 && isFirstRowAtFileStart() && hasByteOrderMark())) {
                discarded.beginRow(rowIndex);
                scope.beginRow(rowIndex);
                repeated.beginRow();
                repeater.counters.mark();
                if (!repeated.isDropped()) {
                    repeater.map(repeated.getKey(), repeated.getValue());
                }
                check.addRun(rowIndex, discarded, repeater.counters);
                discarded.discardRow();
            }
        }
        repeater.setEmitter(null);
        repeater.drainCounters(new TaskCounters());
    }

    private void mapRowAsLines(int rowIndex) throws Throwable {
        scope.leaveRow();
        lineBuffer.reset();
        scope.appendLine(rowIndex, 0, true, lineBuffer);
        mapFragment(lineBuffer.getBytes(), lineBuffer.getLength(), view.getRowOffset(rowIndex));
    }

    /** Maps whole records of the file as the job's record reader delivers them. */
    private void mapFragment(byte[] bytes, int length, long offsetInBlock) throws Throwable {
        beginSplits(context.offsetInFile() + offsetInBlock);
        reader.openFragment(bytes, length, context.offsetInFile() + offsetInBlock);
        while (reader.readNextRecord()) {
            long offset = reader.getOffset();
            beginSplits(offset);
            if (offset >= firstOffset && offset <= lastOffset) {
                recordCount++;
                if (awaitsFirstRecord && mapper.findFlags() instanceof MapperFlags flags) {
                    flags.setFirstRecord(true);
                    awaitsFirstRecord = false;
                }
                mapper.map(reader.getKey(), reader.getValue());
            }
        }
    }

    private void resolveLateRows(int endRowIndex) {
        if (late != null) {
            late.addRows(endRowIndex);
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
            if (context.splits().get(nextSplitIndex).beginsSplit()) {
                runSetup();
            }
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

    @Override
    public MapSummary finish() throws Throwable {
        long untrustedRowCount = residue == null ? 0 : view.getRowCount() - deferredCount;
        long untrustedEmissionCount = residue == null ? 0 : residue.getEmissionCount();
        long untrustedRecordCount = untrustedRowCount - (residue == null ? 0 : residue.getDroppedRowCount());
        if (untrustedRecordCount < 0 || untrustedRecordCount > untrustedRowCount) {
            throw new UnusableResultException("The number of dropped rows is invalid");
        }
        long blockEnd = context.offsetInFile() + context.length();
        beginSplits(blockEnd);
        SplitRange last = context.splits().getLast();
        if (last.endsSplit() && last.start() + last.length() == blockEnd) {
            runCleanup();
        }
        Arrays.fill(splitStarts, nextSplitIndex, splitStarts.length, emitter.getNextPosition());
        mapper.setEmitter(null);
        mapper.drainCounters(totals);
        totals.getCounter(TaskCounter.MAP_INPUT_RECORDS).increment(untrustedRecordCount + recordCount);
        totals.getCounter(TaskCounter.MAP_OUTPUT_RECORDS).increment(untrustedEmissionCount + output.getSize());
        if (orderCheck != null) {
            checkOrder(orderCheck);
        }
        if (scope.isAbandoned()) {
            throw RowScope.abandonRun();
        }
        if (residue != null && (emitter.hasOverflowed() || untrustedEmissionCount < 0)) {
            throw new UnusableResultException("A record has too many emissions for a block that is mapped in parts");
        }
        return new MapSummary(untrustedRowCount, recordCount + droppedRowCount, deferredCount, totals, splitStarts);
    }

    private boolean isFirstRowAtFileStart() {
        List<ExcludedRecord> excluded = view.getExcludedRecords();
        return context.offsetInFile() == 0
                && (excluded.isEmpty() || excluded.getFirst().nextRowIndex() > 0);
    }

    private boolean hasByteOrderMark() {
        FieldBytes field = scope.getColumn(0).readField(0);
        return ByteOrderMark.isPrefixOf(field.array, field.offset, field.offset + field.length);
    }
}
