package dev.cordon.runtime.vector;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** The JVM's operations on primitives, in the representation of {@link Expression}. */
final class Operations implements Opcodes {
    static final int MINIMUM = 256;
    static final int MAXIMUM = 257;
    static final int FLOAT_TO_BITS = 258;
    static final int DOUBLE_TO_BITS = 259;

    private Operations() {}

    /** Whether the operation throws when its right operand is zero. */
    static boolean isIntegerDivision(int opcode) {
        return opcode == IDIV || opcode == IREM || opcode == LDIV || opcode == LREM;
    }

    /** A conditional jump gives 1 when it is taken, and otherwise 0. */
    static long apply(int opcode, long left, long right) {
        return switch (opcode) {
            case IF_ICMPEQ -> left == right ? 1 : 0;
            case IF_ICMPNE -> left != right ? 1 : 0;
            case IF_ICMPLT -> left < right ? 1 : 0;
            case IF_ICMPGE -> left >= right ? 1 : 0;
            case IF_ICMPGT -> left > right ? 1 : 0;
            case IF_ICMPLE -> left <= right ? 1 : 0;
            case LCMP -> Long.compare(left, right);
            case MINIMUM -> Math.min(left, right);
            case MAXIMUM -> Math.max(left, right);
            case IAND, LAND -> left & right;
            case IOR, LOR -> left | right;
            case IXOR, LXOR -> left ^ right;
            case IADD -> (int) (left + right);
            case ISUB -> (int) (left - right);
            case IMUL -> (int) (left * right);
            case IDIV -> (int) left / (int) right;
            case IREM -> (int) left % (int) right;
            case LADD -> left + right;
            case LSUB -> left - right;
            case LMUL -> left * right;
            case LDIV -> left / right;
            case LREM -> left % right;
            default -> applyUncommon(opcode, left, right);
        };
    }

    /** Replaces the first {@code count} elements of {@code left}. Comparisons get a loop without a dispatch. */
    static void applyToArrays(int opcode, long[] left, long[] right, int count) {
        if (opcode >= IF_ICMPEQ && opcode <= IF_ICMPLE) {
            long ifLess = apply(opcode, 0, 1);
            long ifEqual = apply(opcode, 0, 0);
            long ifGreater = apply(opcode, 1, 0);
            // Both operands are ints, so their difference does not overflow.
            for (int index = 0; index < count; index++) {
                long isLess = (left[index] - right[index]) >>> 63;
                long isGreater = (right[index] - left[index]) >>> 63;
                left[index] = (isLess & ifLess) | (isGreater & ifGreater) | (~(isLess | isGreater) & ifEqual);
            }
        } else {
            for (int index = 0; index < count; index++) {
                left[index] = apply(opcode, left[index], right[index]);
            }
        }
    }

    static Object box(Class<?> type, long bits) {
        return switch (type.descriptorString().charAt(0)) {
            case 'Z' -> bits != 0;
            case 'C' -> (char) bits;
            case 'B' -> (byte) bits;
            case 'S' -> (short) bits;
            case 'I' -> (int) bits;
            case 'F' -> toFloat(bits);
            case 'D' -> toDouble(bits);
            default -> bits;
        };
    }

    static long unbox(@Nullable Object boxed) {
        return switch (boxed) {
            case Boolean flag -> flag ? 1 : 0;
            case Character character -> character;
            case Float number -> fromFloat(number);
            case Double number -> fromDouble(number);
            case Number number -> number.longValue();
            case null, default -> throw new UntraceableException();
        };
    }

    private static long applyUncommon(int opcode, long left, long right) {
        return switch (opcode) {
            case INEG -> (int) -left;
            case LNEG -> -left;
            case ISHL -> (int) left << right;
            case ISHR -> (int) left >> right;
            case IUSHR -> (int) left >>> right;
            case LSHL -> left << right;
            case LSHR -> left >> right;
            case LUSHR -> left >>> right;
            case I2L -> left;
            case L2I -> (int) left;
            case I2B -> (byte) left;
            case I2C -> (char) left;
            case I2S -> (short) left;
            case I2F, L2F -> fromFloat((float) left);
            case I2D, L2D -> fromDouble((double) left);
            case F2I -> (int) toFloat(left);
            case F2L -> (long) toFloat(left);
            case F2D -> fromDouble(toFloat(left));
            case D2I -> (int) toDouble(left);
            case D2L -> (long) toDouble(left);
            case D2F -> fromFloat((float) toDouble(left));
            case FADD -> fromFloat(toFloat(left) + toFloat(right));
            case FSUB -> fromFloat(toFloat(left) - toFloat(right));
            case FMUL -> fromFloat(toFloat(left) * toFloat(right));
            case FDIV -> fromFloat(toFloat(left) / toFloat(right));
            case FREM -> fromFloat(toFloat(left) % toFloat(right));
            case FNEG -> fromFloat(-toFloat(left));
            case DADD -> fromDouble(toDouble(left) + toDouble(right));
            case DSUB -> fromDouble(toDouble(left) - toDouble(right));
            case DMUL -> fromDouble(toDouble(left) * toDouble(right));
            case DDIV -> fromDouble(toDouble(left) / toDouble(right));
            case DREM -> fromDouble(toDouble(left) % toDouble(right));
            case DNEG -> fromDouble(-toDouble(left));
            case FCMPL, FCMPG -> compare(toFloat(left), toFloat(right), opcode == FCMPG ? 1 : -1);
            case DCMPL, DCMPG -> compare(toDouble(left), toDouble(right), opcode == DCMPG ? 1 : -1);
            case FLOAT_TO_BITS -> Float.floatToIntBits(toFloat(left));
            case DOUBLE_TO_BITS -> Double.doubleToLongBits(toDouble(left));
            default -> throw new IllegalArgumentException("Unknown opcode " + opcode);
        };
    }

    private static int compare(double left, double right, int unorderedResult) {
        return left < right ? -1 : left > right ? 1 : left == right ? 0 : unorderedResult;
    }

    private static float toFloat(long bits) {
        return Float.intBitsToFloat((int) bits);
    }

    private static double toDouble(long bits) {
        return Double.longBitsToDouble(bits);
    }

    private static long fromFloat(float number) {
        return Float.floatToRawIntBits(number);
    }

    private static long fromDouble(double number) {
        return Double.doubleToRawLongBits(number);
    }
}
