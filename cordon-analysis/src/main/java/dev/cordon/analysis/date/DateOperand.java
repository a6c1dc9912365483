package dev.cordon.analysis.date;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Value;

/**
 * How a value of a method may depend on the date fields.
 *
 * @param divisor if positive, the value is <em>shifted</em>: it changes by at most {@code n}, modulo the range of its
 *     type, while no date value changes by more than {@code n * divisor}
 * @param constant a long, or the name of the static field that holds the value
 */
record DateOperand(BasicValue type, long divisor, @Nullable Object constant) implements Value, Opcodes {
    static final long NO_DATE = -1;
    /** The value may be that of a date field. */
    static final long COPY = 0;

    static final String BETWEEN = "java/time/temporal/ChronoUnit.between";
    static final String TO_DAYS = "java/util/concurrent/TimeUnit.toDays";
    static final String FLOOR_DIV = "java/lang/Math.floorDiv";

    @Override
    public int getSize() {
        return type.getSize();
    }

    boolean isDate() {
        return divisor != NO_DATE;
    }

    static long mergeDivisors(long first, long second) {
        if (first == NO_DATE || second == NO_DATE || first == second) {
            return Math.max(first, second);
        }
        return Math.max(1, Math.min(first, second));
    }

    /** Returns the divisor of the instruction's result; or {@link #NO_DATE} if none is known. */
    static long computeDivisor(AbstractInsnNode instruction, List<DateOperand> operands) {
        List<DateOperand> dates = operands.stream().filter(DateOperand::isDate).toList();
        if (dates.size() != 1) {
            return NO_DATE;
        }
        long divisor = dates.getFirst().divisor;
        long shifted = Math.max(1, divisor);
        DateOperand first = operands.getFirst();
        if (!(instruction instanceof MethodInsnNode call)) {
            return switch (instruction.getOpcode()) {
                case CHECKCAST -> divisor;
                case I2L -> divisor == COPY ? COPY : NO_DATE;
                case IADD, LADD, ISUB, LSUB, L2I -> shifted;
                case LDIV -> multiplyDivisor(shifted, operands.getLast().constant);
                default -> NO_DATE;
            };
        }
        return switch (getName(call)) {
            // These return the number by which their receiver is encoded.
            case "java/util/Date.getTime", "java/time/LocalDate.toEpochDay" -> divisor;
            case "java/time/LocalDate.plusDays", "java/time/LocalDate.minusDays" ->
                first.isDate() && addsIntegerDays(call, operands.getLast()) ? shifted : NO_DATE;
            case BETWEEN -> "java/time/temporal/ChronoUnit.DAYS".equals(first.constant) ? shifted : NO_DATE;
            case FLOOR_DIV ->
                call.desc.equals("(JJ)J") ? multiplyDivisor(shifted, operands.getLast().constant) : NO_DATE;
            case TO_DAYS ->
                "java/util/concurrent/TimeUnit.MILLISECONDS".equals(first.constant)
                        ? multiplyDivisor(shifted, TimeUnit.DAYS.toMillis(1))
                        : NO_DATE;
            default -> NO_DATE;
        };
    }

    /** A larger number of days may overflow, and the exception's message then depends on the date. */
    private static boolean addsIntegerDays(MethodInsnNode call, DateOperand days) {
        return call.getPrevious().getOpcode() == I2L
                || (days.constant instanceof Long count && count == count.intValue());
    }

    static String getName(MethodInsnNode call) {
        return call.owner + "." + call.name;
    }

    private static long multiplyDivisor(long divisor, @Nullable Object constant) {
        return constant instanceof Long factor && factor > 0 && factor <= Long.MAX_VALUE / divisor
                ? divisor * factor
                : NO_DATE;
    }
}
