package dev.cordon.analysis;

import org.objectweb.asm.Opcodes;

/** Classifies arithmetic instructions, for the analyses of filters and of reducers. */
public final class ArithmeticOpcodes implements Opcodes {
    private ArithmeticOpcodes() {}

    /** Whether {@code opcode} is an addition, a subtraction or an exclusive or. */
    public static boolean computesDifference(int opcode) {
        return (opcode >= IADD && opcode <= DSUB) || opcode == IXOR || opcode == LXOR;
    }
}
