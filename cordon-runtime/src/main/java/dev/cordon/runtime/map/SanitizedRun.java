package dev.cordon.runtime.map;

import dev.cordon.format.BlockView;
import dev.cordon.protocol.residue.Residue;
import dev.cordon.protocol.residue.ResidueCounter;
import dev.cordon.protocol.untrusted.MapperTraits;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.hadoop.JobExecution;
import dev.cordon.runtime.hadoop.TaskCounters;
import dev.cordon.runtime.symbolic.OffsetKey;
import dev.cordon.runtime.symbolic.RowScope;
import dev.cordon.runtime.symbolic.SymbolicRow;
import dev.cordon.runtime.symbolic.SymbolicText;
import org.jspecify.annotations.Nullable;

/** Maps one sanitized block in the untrusted pool. */
final class SanitizedRun {
    /** With mutable statics, each new mapper needs a new class loader, so the rest of the block is deferred instead. */
    private static final int MAX_CLASS_RELOADS = 4;

    private final RowScope scope;
    private final BlockView view;
    private final MapperSource mappers;
    private final MapperTraits traits;
    private final EmissionBatch output;
    private final DeferredRows deferredRows;
    private final LateEmissions late;
    private final TaskCounters totals = new TaskCounters();
    private final OffsetKey key = new OffsetKey();
    private final SymbolicText line = new SymbolicText();
    /** Null for a mapper of lines. */
    private @Nullable SymbolicRow row;

    SanitizedRun(RowScope scope, MapperSource mappers, MapperTraits traits, EmissionBatch output) {
        this.scope = scope;
        this.mappers = mappers;
        this.traits = traits;
        this.output = output;
        view = scope.getView();
        deferredRows = new DeferredRows(view);
        late = new LateEmissions(scope);
    }

    Residue mapBlock() throws Throwable {
        if (view.getDelimiter() < 0) {
            deferredRows.addRemainingRows(0);
        }
        int reloadCount = 0;
        for (int rowIndex = deferredRows.findRowToMap(0); rowIndex < view.getRowCount(); ) {
            scope.leaveRow();
            MapperInstance mapper = mappers.getReadyMapper();
            scope.getAssumptions().setLabelColumn(mapper.labelColumnIndex);
            if (row == null && mapper.readsRows) {
                row = RowSettings.createSanitizedRow(scope, mapper.configuration);
            }
            Emitter emitter = new Emitter(mapper, scope, output, late);
            mapper.setEmitter(emitter);
            rowIndex = mapRows(mapper, emitter, rowIndex);

            mapper.setEmitter(null);
            mapper.drainCounters(totals);
            if (scope.isAbandoned() || emitter.hasOverflowed()) {
                throw RowScope.abandonRun();
            }
            if (scope.isDeferred() && !traits.getSurvivesDeferral()) {
                mappers.discardReadyMapper();
                if (traits.getHasMutableStatics() && ++reloadCount == MAX_CLASS_RELOADS) {
                    deferredRows.addRemainingRows(rowIndex);
                    break;
                }
            }
        }
        return createResidue();
    }

    boolean isLimitedBySensitiveColumn() {
        return deferredRows.isCausedBySensitiveColumn();
    }

    int getDeferredRowCount() {
        return deferredRows.getCount();
    }

    /** Maps rows until the block ends or the mapper must be replaced; returns the next row to map. */
    private int mapRows(MapperInstance mapper, Emitter emitter, int firstRowIndex) throws Throwable {
        boolean checksLineBreaks = row == null && scope.getShape().getLineBreakColumns().length > 0;
        int rowCount = view.getRowCount();
        int rowIndex = firstRowIndex;
        while (rowIndex < rowCount) {
            boolean mustReplaceMapper = false;
            if (checksLineBreaks && scope.getShape().mayHaveLineBreak(view, rowIndex)) {
                deferredRows.addRow(rowIndex, -1);
            } else if (!mapRow(mapper, emitter, rowIndex)) {
                JobExecution.checkCancellation();
                emitter.discardRow();
                mapper.counters.rollBack();
                deferredRows.addRow(rowIndex, scope.getDeferringColumnIndex());
                mustReplaceMapper = !traits.getSurvivesDeferral();
            }
            rowIndex = deferredRows.findRowToMap(rowIndex + 1);
            if (mustReplaceMapper) {
                break;
            }
        }
        return rowIndex;
    }

    /** Returns false if the row is deferred. */
    private boolean mapRow(MapperInstance mapper, Emitter emitter, int rowIndex) throws Throwable {
        scope.beginRow(rowIndex);
        emitter.beginRow(rowIndex);
        mapper.counters.mark();
        key.setRow(scope, 0);
        line.setLine(scope);
        try {
            mapper.map(key, row == null ? line : row);
        } catch (Throwable e) {
            // Job code may have turned the deferral into any other exception.
            if (!scope.isDeferred()) {
                throw e;
            }
        }
        emitter.beginGap(rowIndex + 1);
        return !scope.isDeferred();
    }

    private Residue createResidue() {
        Residue.Builder residue = Residue.newBuilder().setEmissionCount(output.getSize());
        deferredRows.writeTo(residue);
        if (residue.getDefersAllRows()) {
            return residue.build();
        }
        scope.getAssumptions().writeTo(residue);
        late.writeTo(residue);
        for (TaskCounters.Cell cell : totals.getCells()) {
            residue.addCounters(ResidueCounter.newBuilder()
                    .setGroup(cell.getGroup())
                    .setName(cell.getName())
                    .setValue(cell.getValue()));
        }
        return residue.build();
    }
}
