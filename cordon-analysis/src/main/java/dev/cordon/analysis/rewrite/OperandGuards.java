package dev.cordon.analysis.rewrite;

import java.util.List;
import java.util.function.IntFunction;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Inserts code that is applied to stack entries below the top, by moving the entries above them to spare locals. */
final class OperandGuards implements Opcodes {
    private OperandGuards() {}

    /**
     * Guards the topmost operands of {@code instruction}, which have {@code types}.
     *
     * @param guardsByIndex gives the code that replaces the operand on top of the stack; empty for no guard
     */
    static void insertGuards(
            MethodNode method, AbstractInsnNode instruction, List<Type> types, IntFunction<InsnList> guardsByIndex) {
        InsnList stores = new InsnList();
        InsnList loads = new InsnList();
        int slot = method.maxLocals;
        for (int index = 0; index < types.size(); index++) {
            Type type = types.get(index);
            if (loads.size() > 0) {
                stores.insert(new VarInsnNode(type.getOpcode(ISTORE), slot));
                loads.add(new VarInsnNode(type.getOpcode(ILOAD), slot));
                slot += type.getSize();
            }
            loads.add(guardsByIndex.apply(index));
        }
        stores.add(loads);
        method.instructions.insertBefore(instruction, stores);
    }

    /** Returns {@code guard}, followed by a cast to {@code type} if its result has another type. */
    static InsnList createGuard(MethodInsnNode guard, Type type) {
        InsnList code = new InsnList();
        code.add(guard);
        if (!Type.getReturnType(guard.desc).equals(type)) {
            code.add(new TypeInsnNode(CHECKCAST, type.getInternalName()));
        }
        return code;
    }
}
