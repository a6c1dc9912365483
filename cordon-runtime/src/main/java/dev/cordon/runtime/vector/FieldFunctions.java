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
        if (call.operands().size() == 2) {
            return (name.equals("equals") || name.equals("startsWith"))
                            && call.operands().getLast() instanceof Constant(String text)
                    ? compareText(column, text, name.equals("startsWith"), selection)
                    : null;
        }
        if (call.operands().size() != 1) {
            return null;
        }
        return switch (name) {
            case "isEmpty" -> compareText(column, "", false, selection);
            case "parseInt", "parseLong" ->
                column.getVector().getDecimalScale() == 0
                        ? readIntegers(column, name.equals("parseInt"), selection)
                        : null;
            case "parseDouble" -> column.getVector().getDecimalScale() >= 0 ? readDoubles(column, selection) : null;
            default -> null;
        };
    }

    private static long[] compareText(Column column, String text, boolean isPrefix, Selection selection) {
        long[] results = new long[selection.size];
        for (int index = 0; index < results.length; index++) {
            results[index] = column.matchesText(selection.rows[index], text, isPrefix) ? 1 : 0;
        }
        return results;
    }

    private static long[] readIntegers(Column column, boolean isInt, Selection selection) {
        long[] values = column.getVector().getUnscaledValues();
        long[] results = new long[selection.size];
        for (int index = 0; index < results.length; index++) {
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
        for (int index = 0; index < results.length; index++) {
            if (NumberModels.isExactDouble(results[index])) {
                results[index] = Double.doubleToRawLongBits(NumberModels.toDouble(results[index], scale));
            } else {
                selection.rejectRow(index);
            }
        }
        return results;
    }
}
