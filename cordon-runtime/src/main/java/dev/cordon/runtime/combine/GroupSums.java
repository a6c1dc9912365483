package dev.cordon.runtime.combine;

import dev.cordon.analysis.reducer.Combiner;
import dev.cordon.analysis.reducer.CombinerLayout;
import dev.cordon.analysis.reducer.symbolic.Cell;
import dev.cordon.runtime.CombinerRejectedException;
import dev.cordon.runtime.hadoop.InputBuffer;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sums of the current group. An accumulator's initial value is noted before the loop's first iteration; after the
 * last one, the accumulator is set to that value plus the sum, whatever the values that were replayed added to it.
 */
final class GroupSums {
    private final int wrappingSumCount;
    private final Combiner.Sum[] sums;
    private final ClassLoader loader;
    private final Function<String, CombinerRejectedException> rejector;
    private final long[] columns;
    private final long[] initialValues;
    private final State[] states;
    /** For each sum, the fields of its access path, once they are resolved. */
    private final @Nullable Field[][] fields;

    private enum State {
        BEFORE_LOOP,
        IN_LOOP,
        AFTER_LOOP
    }

    GroupSums(
            CombinerLayout layout,
            Combiner combiner,
            ClassLoader loader,
            Function<String, CombinerRejectedException> rejector) {
        this.loader = loader;
        this.rejector = rejector;
        wrappingSumCount = layout.wrappingSumCount();
        sums = combiner.sums().toArray(Combiner.Sum[]::new);
        columns = new long[layout.getSumCount()];
        initialValues = new long[sums.length];
        states = new State[sums.length];
        fields = new Field[sums.length][];
        Arrays.setAll(fields, index -> new Field[sums[index].accessPath().size()]);
    }

    void startGroup() {
        Arrays.fill(columns, 0);
        Arrays.fill(initialValues, 0);
        Arrays.fill(states, State.BEFORE_LOOP);
    }

    /** Whether the rewritten loop has set every accumulator to its total. */
    boolean areTotalsApplied() {
        for (State state : states) {
            if (state != State.AFTER_LOOP) {
                return false;
            }
        }
        return true;
    }

    void addRecord(InputBuffer record) throws IOException {
        for (int column = 0; column < columns.length; column++) {
            long addend = record.readSignedVarint();
            columns[column] = column < wrappingSumCount
                    ? columns[column] + addend
                    : CombinerTable.addSaturating(columns[column], addend);
        }
        for (int index = wrappingSumCount; index < sums.length; index++) {
            checkLimit(index);
        }
    }

    private void checkLimit(int index) {
        Combiner.Sum sum = sums[index];
        long magnitude = CombinerTable.addSaturating(columns[sum.column()], columns[sum.column() + 1]);
        long initial = initialValues[index];
        if (initial == Long.MIN_VALUE
                || CombinerTable.addSaturating(magnitude, Math.abs(initial))
                        > sum.limit().orElseThrow()) {
            throw rejector.apply(sum.name() + " may round or overflow, depending on the order of the values");
        }
    }

    long update(int index, long current, boolean hasNext) {
        if (states[index] == State.BEFORE_LOOP) {
            states[index] = State.IN_LOOP;
            initialValues[index] = current;
            if (index >= wrappingSumCount) {
                checkLimit(index);
            }
        }
        if (hasNext || states[index] == State.AFTER_LOOP) {
            return current;
        }
        states[index] = State.AFTER_LOOP;
        int column = sums[index].column();
        return initialValues[index] + columns[column] - (index < wrappingSumCount ? 0 : columns[column + 1]);
    }

    double update(int index, double current, boolean hasNext) {
        State state = states[index];
        if (state == State.BEFORE_LOOP && Double.compare(current, (long) current) != 0) {
            throw rejector.apply(sums[index].name() + " does not start at a whole number");
        }
        long updated = update(index, (long) current, hasNext);
        return hasNext || state == State.AFTER_LOOP ? current : updated;
    }

    Object updateBoxed(int index, @Nullable Object current, boolean hasNext) {
        return switch (current) {
            case Integer number -> Integer.valueOf((int) update(index, number.longValue(), hasNext));
            case Long number -> Long.valueOf(update(index, number.longValue(), hasNext));
            case Float number -> Float.valueOf((float) update(index, number.doubleValue(), hasNext));
            case Double number -> Double.valueOf(update(index, number.doubleValue(), hasNext));
            case null, default -> throw rejector.apply(sums[index].name() + " is not a number");
        };
    }

    /** {@code root} is the object in the access path's local, or null when the path starts at a static field. */
    void updateMember(int index, @Nullable Object root, boolean hasNext) {
        if (hasNext && states[index] != State.BEFORE_LOOP) {
            return;
        }
        List<Cell> path = sums[index].accessPath();
        int last = path.size() - 1;
        try {
            Object owner = root;
            for (int step = path.getFirst() instanceof Cell.Local ? 1 : 0; step < last; step++) {
                owner = getField(index, step).get(owner);
            }
            if (path.getLast() instanceof Cell.Element element) {
                int arrayIndex = (int) element.key().getDetail();
                Array.set(owner, arrayIndex, updateBoxed(index, Array.get(owner, arrayIndex), hasNext));
            } else {
                Field field = getField(index, last);
                field.set(owner, updateBoxed(index, field.get(owner), hasNext));
            }
        } catch (ReflectiveOperationException | NullPointerException | IndexOutOfBoundsException _) {
            throw rejector.apply(sums[index].name() + " does not exist when the loop starts");
        }
    }

    private Field getField(int index, int step) throws ReflectiveOperationException {
        Field field = fields[index][step];
        if (field == null) {
            Cell.Field cell = (Cell.Field) sums[index].accessPath().get(step);
            field = loader.loadClass(cell.className().replace('/', '.')).getDeclaredField(cell.name());
            field.setAccessible(true);
            fields[index][step] = field;
        }
        return field;
    }
}
