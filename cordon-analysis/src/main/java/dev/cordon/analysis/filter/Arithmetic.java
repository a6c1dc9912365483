package dev.cordon.analysis.filter;

import org.objectweb.asm.Opcodes;

/** Classifies the arithmetic instructions through which code may compare two numbers. */
public final class Arithmetic implements Opcodes {
    private Arithmetic() {}

    /** Whether {@code opcode} is an addition, a subtraction or an exclusive or. */
    public static boolean computesDifference(int opcode) {
        return (opcode >= IADD && opcode <= DSUB) || opcode == IXOR || opcode == LXOR;
    }
}
