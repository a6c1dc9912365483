package dev.cordon.runtime.vector;

import dev.cordon.runtime.symbolic.CapturedOutput.Encoding;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A pure function of one row. A primitive is a {@code long}: sign-extended, or the raw bits of a floating-point number.
 * Any other value that depends on the row is a string or a boxed primitive, and is never null.
 */
sealed interface Expression {
    Set<Class<?>> IMMUTABLE_TYPES = Set.of(
            String.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class);

    default List<Expression> operands() {
        return List.of();
    }

    /** Counts a shared operand each time that it occurs, as evaluation does. */
    default int countNodes() {
        int count = 1;
        for (Expression operand : operands()) {
            count += operand.countNodes();
        }
        return count;
    }

    default boolean containsNode(Expression node) {
        for (Expression operand : operands()) {
            if (operand.containsNode(node)) {
                return true;
            }
        }
        return this == node;
    }

    record Literal(long bits) implements Expression {}

    /** An object that exists before any row is mapped. */
    record Constant(@Nullable Object object) implements Expression {}

    record Field(int columnIndex) implements Expression {}

    record RowOffset() implements Expression {}

    /** The result of splitting the line at one character. */
    record Split(int separator, boolean keepsTrailingPieces) {}

    /** The number of pieces, or {@code maxCount} if that is less. */
    record PieceCount(Split split, int maxCount) implements Expression {}

    /** Rejects a row unless piece {@code index} exists and is the field with that index. */
    record PieceCheck(Split split, int index) implements Expression {}

    /** Rejects all rows of a block that fails the test. */
    record LayoutCheck(Predicate<LineLayout> test) implements Expression {}

    /** An operation of {@link Operations}; a unary one ignores {@code right}. */
    record Arithmetic(int opcode, Expression left, Expression right) implements Expression {
        @Override
        public List<Expression> operands() {
            return List.of(left, right);
        }
    }

    /** A library method without effects. The receiver, if any, is the first operand. */
    record Call(Method method, List<Expression> operands) implements Expression {}

    record Concatenation(List<Expression> operands) implements Expression {}

    /** The bytes of a key or value: operand {@code i} in format {@code i}. Its value is the index of a symbol. */
    record Symbol(boolean isKey, List<Format> formats, List<Expression> operands) implements Expression {}

    sealed interface Format {}

    record StringFormat(Encoding encoding) implements Format {}

    /** Big-endian; a {@code byteCount} of zero is Hadoop's variable-length form. */
    record NumberFormat(int byteCount) implements Format {}
}
