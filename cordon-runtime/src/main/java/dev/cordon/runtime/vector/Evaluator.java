package dev.cordon.runtime.vector;

import dev.cordon.format.ColumnVector;
import dev.cordon.format.OriginalView;
import dev.cordon.runtime.EmissionBatch;
import dev.cordon.runtime.SharedSymbols;
import dev.cordon.runtime.symbolic.Column;
import dev.cordon.runtime.symbolic.RowScope;
import dev.cordon.runtime.vector.Expression.Arithmetic;
import dev.cordon.runtime.vector.Expression.Call;
import dev.cordon.runtime.vector.Expression.Concatenation;
import dev.cordon.runtime.vector.Expression.Constant;
import dev.cordon.runtime.vector.Expression.Field;
import dev.cordon.runtime.vector.Expression.LayoutCheck;
import dev.cordon.runtime.vector.Expression.Literal;
import dev.cordon.runtime.vector.Expression.PieceCheck;
import dev.cordon.runtime.vector.Expression.PieceCount;
import dev.cordon.runtime.vector.Expression.RowOffset;
import dev.cordon.runtime.vector.Expression.Split;
import dev.cordon.runtime.vector.Expression.Symbol;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions on one original block. The value of an object is its index in a pool. */
final class Evaluator {
    /** Longer fields are left to the job's own code, whose text functions are accelerated. */
    private static final int MAX_FIELD_BYTES = 256;

    private static final int MAX_POOLED_OBJECTS = 1 << 17;
    private static final int MAX_COMBINATIONS_PER_ROW = 2;

    private final RowScope scope;
    private final LineLayout layout;
    private final EmissionBatch output;
    private final long blockOffset;
    private final int selectedRowCount;
    private final List<@Nullable Object> objects = new ArrayList<>();
    private final Map<Expression, Optional<CodeMemo>> memos = new IdentityHashMap<>();

    Evaluator(RowScope scope, long blockOffset, int selectedRowCount, EmissionBatch output) {
        this.scope = scope;
        this.blockOffset = blockOffset;
        this.selectedRowCount = selectedRowCount;
        layout = LineLayout.fromScope(scope);
        this.output = output;
    }

    void beginTile() {
        if (objects.size() > MAX_POOLED_OBJECTS) {
            objects.clear();
            memos.clear();
        }
    }

    /** Returns a value for each index of {@code selection}, and rejects the rows for which there is none. */
    long[] evaluate(Expression expression, Selection selection) {
        int takenCount = selection.tile.getTakenCount();
        return selection.tile.releaseOtherArrays(takenCount, dispatchExpression(expression, selection));
    }

    /** Returns the value that the expression has in every row of this block, if that is known without a loop. */
    @Nullable
    Long findUniformValue(Expression expression) {
        return switch (expression) {
            case Literal literal -> literal.bits();
            case PieceCount(Split split, int maxCount)
            when split.separator() == layout.delimiter() && layout.getMinPieceCount(split) >= maxCount ->
                (long) maxCount;
            case Call call
            when findColumn(call.operands().getFirst()) instanceof Column column
                    && FieldFunctions.isAlwaysFalse(call, column) -> 0L;
            case Arithmetic(int opcode, Expression left, Expression right)
            when !Operations.isIntegerDivision(opcode)
                    && findUniformValue(left) instanceof Long first
                    && findUniformValue(right) instanceof Long second -> Operations.apply(opcode, first, second);
            default -> null;
        };
    }

    private long[] dispatchExpression(Expression expression, Selection selection) {
        return switch (expression) {
            case Literal literal -> selection.repeatValue(literal.bits());
            case Constant constant -> selection.repeatValue(addObject(constant.object()));
            case Field field -> readStrings(field, selection);
            case RowOffset _ -> readOffsets(selection);
            case PieceCount count -> countPieces(count.split(), count.maxCount(), selection);
            case PieceCheck check -> checkPiece(check, selection);
            case LayoutCheck check ->
                check.test().test(layout) ? selection.tile.takeArray() : selection.rejectAllRows();
            case Arithmetic arithmetic -> applyOperation(arithmetic, selection);
            case Call call -> evaluateCall(call, selection);
            case Symbol symbol when findSharedKeys(symbol) instanceof SharedSymbols keys -> readKeys(keys, selection);
            case Concatenation _, Symbol _ -> evaluateMemoized(expression, selection);
        };
    }

    /** Returns the column whose field the expression equals in each row of this block, if there is one. */
    @Nullable
    Column findColumn(Expression expression) {
        if (expression instanceof Call call && isStringMethod(call.method(), "trim")) {
            Column column = findColumn(call.operands().getFirst());
            return column == null || column.getFacts().hasOuterWhitespace() ? null : column;
        }
        return expression instanceof Field(int index) && index < layout.columnCount() ? scope.getColumn(index) : null;
    }

    @Nullable
    Object getObject(long value) {
        return objects.get((int) value);
    }

    private long addObject(@Nullable Object object) {
        objects.add(object);
        return objects.size() - 1;
    }

    /** Returns the symbols of the column whose field is the whole key, when most rows are mapped. */
    private @Nullable SharedSymbols findSharedKeys(Symbol symbol) {
        return symbol.isKey()
                        && selectedRowCount > scope.getView().getRowCount() / 2
                        && SymbolWriter.findWholeField(symbol, this) instanceof Column column
                ? column.findSymbols()
                : null;
    }

    private long[] readKeys(SharedSymbols keys, Selection selection) {
        int firstSymbol = output.getKeys().addSharedSymbols(keys);
        int[] symbolsByRow = keys.getSymbolsByRow();
        long[] entries = selection.tile.takeArray();
        for (int index = 0; index < selection.size; index++) {
            entries[index] = firstSymbol + symbolsByRow[selection.rows[index]];
        }
        return entries;
    }

    private long[] evaluateCall(Call call, Selection selection) {
        Column column = findColumn(call.operands().getFirst());
        boolean comparesCodes = column != null
                && call.method().getReturnType() == boolean.class
                && memos.computeIfAbsent(call, this::createMemo).isPresent();
        long[] values = column == null || comparesCodes ? null : FieldFunctions.tryEvaluate(call, column, selection);
        return values != null ? values : evaluateMemoized(call, selection);
    }

    private long[] evaluateMemoized(Expression expression, Selection selection) {
        Optional<CodeMemo> memo = memos.computeIfAbsent(expression, this::createMemo);
        return memo.isPresent()
                ? memo.get().getValues(selection, misses -> computeValues(expression, misses))
                : computeValues(expression, selection);
    }

    private Optional<CodeMemo> createMemo(Expression expression) {
        BitSet columnIndexes = new BitSet();
        if (!collectColumns(expression, columnIndexes)) {
            return Optional.empty();
        }
        List<ColumnVector> columns = new ArrayList<>();
        long combinationCount = 1;
        for (int index = columnIndexes.nextSetBit(0); index >= 0; index = columnIndexes.nextSetBit(index + 1)) {
            columns.add(scope.getColumn(index).getVector());
            combinationCount *= columns.getLast().getDictionarySize();
            if (combinationCount == 0 || combinationCount > (long) MAX_COMBINATIONS_PER_ROW * selectedRowCount) {
                return Optional.empty();
            }
        }
        return Optional.of(new CodeMemo(columns, (int) combinationCount));
    }

    /** Returns whether the expression is a function of the collected columns. */
    private boolean collectColumns(Expression expression, BitSet columnIndexes) {
        if (expression instanceof Field(int index)) {
            columnIndexes.set(Math.min(index, layout.columnCount()));
            return index < layout.columnCount();
        }
        for (Expression operand : expression.operands()) {
            if (!collectColumns(operand, columnIndexes)) {
                return false;
            }
        }
        return !(expression instanceof RowOffset || expression instanceof PieceCount);
    }

    private long[] computeValues(Expression expression, Selection selection) {
        if (expression instanceof Symbol symbol) {
            return selection.tile.symbols.addSymbols(
                    symbol, selection, this, symbol.isKey() ? output.getKeys() : output.getValues());
        }
        long[][] operands = new long[expression.operands().size()][];
        for (int index = 0; index < operands.length; index++) {
            operands[index] = evaluate(expression.operands().get(index), selection);
        }
        return expression instanceof Call call
                ? invokeMethod(call.method(), operands, selection)
                : concatenate(operands, selection);
    }

    private long[] invokeMethod(Method method, long[][] operands, Selection selection) {
        Class<?>[] types = method.getParameterTypes();
        int receiverCount = Modifier.isStatic(method.getModifiers()) ? 0 : 1;
        @Nullable Object[] arguments = new Object[types.length];
        long[] results = selection.tile.takeArray();
        for (int index = 0; index < selection.size; index++) {
            if (selection.isRejected(index)) {
                continue;
            }
            for (int parameter = 0; parameter < types.length; parameter++) {
                long value = operands[receiverCount + parameter][index];
                arguments[parameter] =
                        types[parameter].isPrimitive() ? Operations.box(types[parameter], value) : getObject(value);
            }
            Object result = tryInvoke(method, receiverCount == 0 ? null : getObject(operands[0][index]), arguments);
            if (result == null || !Expression.IMMUTABLE_TYPES.contains(result.getClass())) {
                selection.rejectRow(index);
            } else {
                results[index] = method.getReturnType().isPrimitive() ? Operations.unbox(result) : addObject(result);
            }
        }
        return results;
    }

    private static @Nullable Object tryInvoke(Method method, @Nullable Object receiver, @Nullable Object[] arguments) {
        try {
            return method.invoke(receiver, arguments);
        } catch (ReflectiveOperationException _) {
            return null;
        }
    }

    private long[] concatenate(long[][] parts, Selection selection) {
        long[] results = selection.tile.takeArray();
        for (int index = 0; index < selection.size; index++) {
            if (!selection.isRejected(index)) {
                StringBuilder text = new StringBuilder();
                for (long[] part : parts) {
                    text.append(getObject(part[index]));
                }
                results[index] = addObject(text.toString());
            }
        }
        return results;
    }

    private long[] applyOperation(Arithmetic arithmetic, Selection selection) {
        int opcode = arithmetic.opcode();
        long[] left = evaluate(arithmetic.left(), selection);
        long[] right = evaluate(arithmetic.right(), selection);
        if (!Operations.isIntegerDivision(opcode)) {
            Operations.applyToArrays(opcode, left, right, selection.size);
            return left;
        }
        for (int index = 0; index < selection.size; index++) {
            if (right[index] == 0 || selection.isRejected(index)) {
                selection.rejectRow(index);
            } else {
                left[index] = Operations.apply(opcode, left[index], right[index]);
            }
        }
        return left;
    }

    private long[] readStrings(Field field, Selection selection) {
        Column column = findColumn(field);
        if (column == null) {
            return selection.rejectAllRows();
        }
        long[] values = selection.tile.takeArray();
        for (int index = 0; index < selection.size; index++) {
            if (column.readField(selection.rows[index]).length > MAX_FIELD_BYTES) {
                selection.rejectRow(index);
            } else {
                values[index] = addObject(column.getString(selection.rows[index]));
            }
        }
        return values;
    }

    private long[] readOffsets(Selection selection) {
        long[] values = selection.tile.takeArray();
        for (int index = 0; index < selection.size; index++) {
            values[index] = blockOffset + ((OriginalView) scope.getView()).getRowOffset(selection.rows[index]);
        }
        return values;
    }

    private long[] checkPiece(PieceCheck check, Selection selection) {
        Split split = check.split();
        if (split.separator() != layout.delimiter() || check.index() >= layout.alignedColumnCount()) {
            return selection.rejectAllRows();
        }
        if (check.index() >= layout.getMinPieceCount(split)) {
            long[] counts = countPieces(split, check.index() + 1, selection);
            for (int index = 0; index < selection.size; index++) {
                if (counts[index] <= check.index()) {
                    selection.rejectRow(index);
                }
            }
        }
        return selection.tile.takeArray();
    }

    private long[] countPieces(Split split, int maxCount, Selection selection) {
        int minCount = layout.getMinPieceCount(split);
        if (split.separator() != layout.delimiter()
                || (minCount < maxCount && layout.alignedColumnCount() < layout.columnCount())) {
            return selection.rejectAllRows();
        }
        long[] counts = selection.repeatValue(Math.min(minCount, maxCount));
        for (int index = 0; minCount < maxCount && index < selection.size; index++) {
            int count = layout.columnCount();
            while (count > minCount && scope.getColumn(count - 1).readField(selection.rows[index]).length == 0) {
                count--;
            }
            counts[index] = Math.min(count, maxCount);
        }
        return counts;
    }

    private static boolean isStringMethod(Method method, String name) {
        return method.getDeclaringClass() == String.class && method.getName().equals(name);
    }
}
