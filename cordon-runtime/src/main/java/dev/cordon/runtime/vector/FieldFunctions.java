package dev.cordon.runtime.vector;

import dev.cordon.runtime.symbolic.Column;
import dev.cordon.runtime.symbolic.NumberModels;
import dev.cordon.runtime.vector.Expression.Call;
import dev.cordon.runtime.vector.Expression.Constant;
import org.jspecify.annotations.Nullable;

/** The calls on a field that its column answers without a string. */
final class FieldFunctions {
    private FieldFunctions() {}

    /** Returns null for any other call. The first operand of {@code call} is the field of {@code column}. */
    static long @Nullable [] tryEvaluate(Call call, Column column, Selection selection) {
        String name = call.method().getName();
        if (findComparedText(call) instanceof String text) {
            return compareText(column, text, name.equals("startsWith"), selection);
        }
        if (call.operands().size() != 1) {
            return null;
        }
        return switch (name) {
            case "parseInt", "parseLong" ->
                column.getVector().getDecimalScale() == 0
                        ? readIntegers(column, name.equals("parseInt"), selection)
                        : null;
            case "parseDouble" -> column.getVector().getDecimalScale() >= 0 ? readDoubles(column, selection) : null;
            default -> null;
        };
    }

    /** Whether the call compares the field with a constant, and is false in every row, as a header test is. */
    static boolean isAlwaysFalse(Call call, Column column) {
        return findComparedText(call) instanceof String text
                && column.matchesNoField(text, call.method().getName().equals("startsWith"));
    }

    private static @Nullable String findComparedText(Call call) {
        return switch (call.method().getName()) {
            case "isEmpty" -> "";
            case "equals", "startsWith" ->
                call.operands().size() == 2 && call.operands().getLast() instanceof Constant(String text) ? text : null;
            default -> null;
        };
    }

    private static long[] compareText(Column column, String text, boolean isPrefix, Selection selection) {
        long[] results = selection.tile.takeArray();
        for (int index = 0; index < selection.size; index++) {
            results[index] = column.matchesText(selection.rows[index], text, isPrefix) ? 1 : 0;
        }
        return results;
    }

    private static long[] readIntegers(Column column, boolean isInt, Selection selection) {
        long[] values = column.getVector().getUnscaledValues();
        long[] results = selection.tile.takeArray();
        for (int index = 0; index < selection.size; index++) {
            long value = values[selection.rows[index]];
            results[index] = value;
            if (isInt && value != (int) value) {
                selection.rejectRow(index);
            }
        }
        return results;
    }

    private static long[] readDoubles(Column column, Selection selection) {
        int scale = column.getVector().getDecimalScale();
        long[] results = readIntegers(column, false, selection);
        for (int index = 0; index < selection.size; index++) {
            if (NumberModels.isExactDouble(results[index])) {
                results[index] = Double.doubleToRawLongBits(NumberModels.toDouble(results[index], scale));
            } else {
                selection.rejectRow(index);
            }
        }
        return results;
    }
}
