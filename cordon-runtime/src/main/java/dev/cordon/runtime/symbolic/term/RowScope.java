package dev.cordon.runtime.symbolic.term;

import dev.cordon.format.BlockView;
import dev.cordon.format.ColumnVector;
import dev.cordon.format.FieldBytes;
import dev.cordon.format.OriginalView;
import dev.cordon.runtime.hadoop.entry.OutputBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The block and row that one thread's placeholders stand for. Scopes are pooled, since placeholders are never freed. */
@SuppressWarnings("NullAway.Init")
public final class RowScope implements AutoCloseable {
    private static final int NO_GENERATION = -1;
    private static final int EXPENSIVE_ROW_CHARACTERS = 256;
    static final String LINE_CAUSE = "the mapper needs withheld content of the line, or the exact form of a field";
    private static final Deque<RowScope> IDLE = new ConcurrentLinkedDeque<>();
    private static final ThreadLocal<@Nullable RowScope> CURRENT = new ThreadLocal<>();
    private static final Error ABANDONED = new RowAbandonedError();

    public final Assumptions assumptions = new Assumptions(this);
    final PresenceTests presenceTests = new PresenceTests(this);
    final Conditions conditions = new Conditions(this);
    public final PendingAppends pendingAppends = new PendingAppends();
    final List<Column> columnsInUse = new ArrayList<>();
    public final OutputBuffer lineBuffer = new OutputBuffer();
    BitSet columnsRead = new BitSet();
    public BlockShape shape;
    public boolean sanitized;
    /** The run visits only a few of the rows, so work on a whole column would be slower. */
    public boolean sparse;

    /** The rows are the records of a typed format, whose real reader has its own rules for sharing objects. */
    public boolean hasTypedRecords;

    public int rowIndex;
    /** Counts the rows that this scope has begun. */
    public long rowSerial;
    /** Alternates between rows, which exposes a placeholder that job code keeps for a later row. */
    int generation = NO_GENERATION;
    /** Characters of the current row's fields that were materialized. */
    int characterCount;

    public @Nullable ContainerState containerState;

    @Nullable
    DeferralTrace trace;
    /** The only rows that a traced run visits. */
    public @Nullable BitSet tracedRows;

    private final TermPool[] pools = {new TermPool(this, 0), new TermPool(this, 1)};
    private TermPool pool = pools[0];
    private @Nullable Splitter lastSplitter;
    private final List<Splitter> splitters = new ArrayList<>();
    private final @Nullable Splitter[] recordSplitters = new Splitter[2];
    private final Map<Character, Column[]> columnsByCharacter = new HashMap<>();
    private final Map<String, AliasTerm> aliasTerms = new HashMap<>();
    private final FieldBytes record = new FieldBytes();
    private final List<Column> columns = new ArrayList<>();
    private @Nullable BlockView view;
    private boolean deferred;
    private int deferringColumnIndex;
    private boolean abandoned;
    private @Nullable RuntimeException readFailure;

    private @Nullable ParserState parserState;

    /** What the models of parsers keep for one run. {@link #close} clears it. */
    public interface ParserState {
        void clear();
    }

    private RowScope() {}

    /** Binds a scope to the calling thread and to {@code view}, which withholds fields if {@code sanitized}. */
    public static RowScope open(BlockView view, boolean sanitized) {
        RowScope scope = IDLE.pollFirst() instanceof RowScope idle ? idle : new RowScope();
        scope.shape = BlockShape.getShape(view);
        scope.view = view;
        scope.sanitized = sanitized;
        scope.sparse = false;
        scope.hasTypedRecords = false;
        scope.columnsRead = new BitSet();
        while (scope.columns.size() < view.getColumnCount()) {
            scope.columns.add(new Column(scope, scope.columns.size(), false));
        }
        for (int index = 0; index < view.getColumnCount(); index++) {
            scope.columns.get(index).bind(scope.shape.facts[index], sanitized);
        }
        CURRENT.set(scope);
        return scope;
    }

    /** Whether scopes may stay open while others are opened, which needs more placeholders. */
    public static boolean mayPause() {
        return !IDLE.isEmpty() || Placeholders.hasSpareSlots();
    }

    /** Unbinds the calling thread's scope, between two rows. */
    public static void pause() {
        CURRENT.set(null);
    }

    public void resume() {
        CURRENT.set(this);
    }

    @Override
    public void close() {
        CURRENT.set(null);
        columnsInUse.forEach(Column::release);
        columnsInUse.clear();
        splitters.clear();
        lastSplitter = null;
        assumptions.clear();
        if (parserState != null) {
            parserState.clear();
        }
        conditions.clear();
        presenceTests.beginRow(false);

        columnsByCharacter.clear();
        Arrays.fill(recordSplitters, null);
        leaveRow();
        view = null;
        trace = null;
        tracedRows = null;
        abandoned = false;
        readFailure = null;
        IDLE.addFirst(this);
    }

    /** Records the deferrals and assumptions in {@code target} until the scope is closed. */
    public void beginTrace(DeferralTrace target, BitSet rows) {
        trace = target;
        tracedRows = rows;
    }

    /** Null unless the run is traced. */
    public @Nullable DeferralTrace getTrace() {
        return trace;
    }

    public void markSparse() {
        sparse = true;
    }

    public void beginRow(int index) {
        rowIndex = index;
        generation = (int) ++rowSerial & 1;
        pool = pools[generation];
        pool.reset();
        deferred = false;
        characterCount = 0;
        pendingAppends.clear();
    }

    /** Invalidates all placeholders, for job code that runs outside a row. */
    public void leaveRow() {
        generation = NO_GENERATION;
        deferred = false;
        pendingAppends.clear();
    }

    /** Marks the row as deferred, which lasts even if job code catches the returned error. */
    public Error deferRow(@Nullable Column cause) {
        return deferRow(cause == null ? -1 : cause.getIndex(), LINE_CAUSE);
    }

    public Error deferRow(int columnIndex, String cause) {
        if (!deferred) {
            deferred = true;
            deferringColumnIndex = columnIndex;
            if (trace != null) {
                trace.recordDeferral(columnIndex, cause);
            }
        }
        return ABANDONED;
    }

    /** Defers the calling thread's row, or abandons its run if that is not a row of a sanitized block. */
    public static Error deferCurrentRow() {
        return deferCurrentRow(LINE_CAUSE);
    }

    /** {@code cause} is for {@link DeferralTrace#listCauses}. */
    public static Error deferCurrentRow(String cause) {
        return isInSanitizedRow() ? Objects.requireNonNull(CURRENT.get()).deferRow(-1, cause) : abandonRun();
    }

    public static boolean isInSanitizedRow() {
        return CURRENT.get() instanceof RowScope scope && scope.sanitized && scope.isInRow();
    }

    public boolean isInRow() {
        return generation != NO_GENERATION;
    }

    public boolean isDeferred() {
        return deferred;
    }

    /** The column whose withheld field deferred the row, or -1. */
    public int getDeferringColumnIndex() {
        return deferringColumnIndex;
    }

    /** Marks the calling thread's run as unusable: placeholders could not give the exact behavior. */
    public static Error abandonRun() {
        if (CURRENT.get() instanceof RowScope scope) {
            scope.abandoned = true;
        }
        return ABANDONED;
    }

    public boolean isAbandoned() {
        return abandoned;
    }

    /** Throws the failure to decode a column, if there was one, since job code may have caught it. */
    public void checkReads() {
        if (readFailure != null) {
            throw readFailure;
        }
    }

    public int getRowIndex() {
        return rowIndex;
    }

    /** Whether the current row has read so much text that mapping it costs more than sending its result. */
    public boolean isRowExpensive() {
        return characterCount >= EXPENSIVE_ROW_CHARACTERS;
    }

    public boolean isSanitized() {
        return sanitized;
    }

    public BlockShape getShape() {
        return shape;
    }

    public Assumptions getAssumptions() {
        return assumptions;
    }

    public BitSet getColumnsRead() {
        return columnsRead;
    }

    public Column getColumn(int index) {
        return columns.get(index);
    }

    /** Returns the column with the {@link Column#getId} {@code id}, or throws {@link IndexOutOfBoundsException}. */
    public Column findColumn(long id) {
        Column column = getColumn((int) Objects.checkIndex(id >> 1, shape.columnCount));
        return (id & 1) == 0 ? column : column.getUnquoted();
    }

    public PresenceTests getPresenceTests() {
        return presenceTests;
    }

    public Conditions getConditions() {
        return conditions;
    }

    /** Returns this scope's state, which {@code factory} creates in the first call. */
    public ParserState getParserState(Function<RowScope, ParserState> factory) {
        if (parserState == null) {
            parserState = factory.apply(this);
        }
        return parserState;
    }

    public BlockView getView() {
        if (view == null) {
            throw abandonRun();
        }
        return view;
    }

    /** Appends a row's fields from {@code firstColumnIndex} on, joined by the delimiter. A withheld label is empty. */
    public void appendLine(int lineRowIndex, int firstColumnIndex, boolean raw, OutputBuffer output) {
        if (shape.isJson) {
            appendRecord(lineRowIndex, raw, output);
            return;
        }
        for (int index = firstColumnIndex; index < shape.columnCount; index++) {
            if (index > firstColumnIndex) {
                output.write(shape.delimiter);
            }
            if (!assumptions.isLabelColumn(getColumn(index))) {
                getColumn(index).appendUtf8(lineRowIndex, raw, output);
            }
        }
    }

    private void appendRecord(int recordRowIndex, boolean raw, OutputBuffer output) {
        try {
            ((OriginalView) getView()).readRecord(recordRowIndex, record);
        } catch (RuntimeException e) {
            throw recordReadFailure(e);
        }
        if (raw) {
            output.write(record.array, record.offset, record.length);
        } else {
            Term.appendUtf8(new String(record.array, record.offset, record.length, StandardCharsets.UTF_8), output);
        }
    }

    public static @Nullable RowScope findCurrent() {
        return CURRENT.get();
    }

    ColumnVector readColumn(int index) {
        try {
            return getView().getColumn(index);
        } catch (RuntimeException e) {
            throw recordReadFailure(e);
        }
    }

    /** Runs {@code read}, and records its failure in the calling thread's scope, since job code may catch it. */
    static <T> T readBlock(Supplier<T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            if (CURRENT.get() instanceof RowScope scope) {
                throw scope.recordReadFailure(e);
            }
            throw e;
        }
    }

    Error recordReadFailure(RuntimeException failure) {
        readFailure = failure;
        return abandonRun();
    }

    public TermPool getPool() {
        return pool;
    }

    public AliasTerm getAliasTerm(String alias) {
        return aliasTerms.computeIfAbsent(alias, _ -> new AliasTerm(this, alias));
    }

    public FieldTerm getField(int columnIndex) {
        return columns.get(columnIndex).getTerm();
    }

    /** Returns a placeholder for the transform of a withheld term, or defers the row. */
    String deriveString(Term source, Transform transform) {
        DerivedTerm derived = getPool().allocateDerived();
        if (derived == null) {
            return transform.apply(source.materialize());
        }
        derived.reset(source, transform);
        return derived.placeholder;
    }

    /** Returns the splitter of this run for a regular expression, or for a set of {@code merging} separators. */
    public Splitter getSplitter(String separator, boolean merging) {
        if (lastSplitter == null || !lastSplitter.matches(separator, merging)) {
            lastSplitter = findSplitter(separator, merging);
        }
        return lastSplitter;
    }

    /** Returns the splitter whose pieces are the stored fields. */
    public Splitter getRecordSplitter(boolean unquotes) {
        int index = unquotes ? 1 : 0;
        Splitter splitter = recordSplitters[index] instanceof Splitter known ? known : new Splitter(this, unquotes);
        recordSplitters[index] = splitter;
        return splitter;
    }

    /** The unquoted columns in which a field may have {@code character}. */
    Column[] listColumnsWith(char character) {
        return columnsByCharacter.computeIfAbsent(
                character,
                _ -> columns.subList(0, shape.columnCount).stream()
                        .map(Column::getUnquoted)
                        .filter(column -> column.mayContain(character))
                        .toArray(Column[]::new));
    }

    private Splitter findSplitter(String separator, boolean merging) {
        for (int index = 0; index < splitters.size(); index++) {
            if (splitters.get(index).matches(separator, merging)) {
                return splitters.get(index);
            }
        }
        Splitter splitter = new Splitter(separator, merging, this);
        if (splitters.size() < Splitter.MAX_CACHED) {
            splitters.add(splitter);
        }
        return splitter;
    }

    /** Unwinds job code. It carries no information, so one instance without a stack trace serves all threads. */
    public static final class RowAbandonedError extends Error {
        private static final long serialVersionUID = 1L;

        RowAbandonedError() {
            super("The row cannot be mapped on placeholders", null, false, false);
        }
    }
}
