package dev.cordon.text;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What the proofs about loops need to know of instructions and stack map frames. */
final class Instructions implements Opcodes {
    private Instructions() {}

    /** Returns the first real instruction from {@code node} on, or null. */
    static @Nullable AbstractInsnNode findInstruction(@Nullable AbstractInsnNode node) {
        AbstractInsnNode current = node;
        while (current != null && current.getOpcode() < 0) {
            current = current.getNext();
        }
        return current;
    }

    /** Returns the frame at each target of a backward jump, in the order of the jumps. */
    static List<FrameNode> listLoopHeaders(MethodNode method) {
        List<FrameNode> headers = new ArrayList<>();
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof JumpInsnNode jump
                    && method.instructions.indexOf(jump.label) < method.instructions.indexOf(jump)) {
                for (AbstractInsnNode node = jump.label; node != null && node.getOpcode() < 0; node = node.getNext()) {
                    if (node instanceof FrameNode frame && !headers.contains(frame)) {
                        headers.add(frame);
                    }
                }
            }
        }
        return headers;
    }

    /** Returns {@code owner.name} and the descriptor of a call, and an empty string for any other instruction. */
    static String describeCall(@Nullable AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call ? call.owner + "." + call.name + call.desc : "";
    }

    /** Returns the {@code Integer}, {@code Long} or {@code String} that {@code instruction} pushes, or null. */
    static @Nullable Object findConstant(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        if (opcode >= ICONST_M1 && opcode <= ICONST_5) {
            return opcode - ICONST_0;
        }
        if (opcode == LCONST_0 || opcode == LCONST_1) {
            return (long) (opcode - LCONST_0);
        }
        if (opcode == BIPUSH || opcode == SIPUSH) {
            return ((IntInsnNode) instruction).operand;
        }
        return instruction instanceof LdcInsnNode load
                        && (load.cst instanceof Integer || load.cst instanceof Long || load.cst instanceof String)
                ? load.cst
                : null;
    }

    /** Whether a jump from {@code IFEQ} to {@code IF_ICMPLE} is taken when its operands compare with this {@code sign}. */
    static boolean isJumpTaken(int opcode, int sign) {
        return switch (opcode) {
            case IFEQ, IF_ICMPEQ -> sign == 0;
            case IFNE, IF_ICMPNE -> sign != 0;
            case IFLT, IF_ICMPLT -> sign < 0;
            case IFGE, IF_ICMPGE -> sign >= 0;
            case IFGT, IF_ICMPGT -> sign > 0;
            default -> sign <= 0;
        };
    }

    /** Makes each frame list all of its types, so that it can be read and changed without regard to the others. */
    static void expandFrames(String owner, MethodNode method) {
        List<Object> locals = new ArrayList<>();
        if ((method.access & ACC_STATIC) == 0) {
            locals.add(method.name.equals("<init>") ? UNINITIALIZED_THIS : owner);
        }
        for (Type parameter : Type.getArgumentTypes(method.desc)) {
            locals.add(
                    switch (parameter.getSort()) {
                        case Type.OBJECT, Type.ARRAY -> parameter.getInternalName();
                        case Type.LONG -> LONG;
                        case Type.FLOAT -> FLOAT;
                        case Type.DOUBLE -> DOUBLE;
                        default -> INTEGER;
                    });
        }
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof FrameNode frame) {
                switch (frame.type) {
                    case F_APPEND -> locals.addAll(frame.local);
                    case F_CHOP ->
                        locals.subList(locals.size() - frame.local.size(), locals.size())
                                .clear();
                    case F_FULL, F_NEW -> locals = new ArrayList<>(frame.local);
                    default -> {}
                }
                frame.type = frame.type == F_NEW ? F_NEW : F_FULL;
                frame.local = new ArrayList<>(locals);
                frame.stack = frame.stack == null ? new ArrayList<>() : new ArrayList<>(frame.stack);
            }
        }
    }

    /** Whether the code after an expanded {@code frame} may read {@code slot} before it writes it. The JVM verifies that. */
    static boolean isLive(FrameNode frame, int slot) {
        int firstSlot = 0;
        for (Object type : frame.local) {
            firstSlot += getSlotCount(type);
            if (slot < firstSlot) {
                return !TOP.equals(type);
            }
        }
        return false;
    }

    static int getSlotCount(Object frameType) {
        return LONG.equals(frameType) || DOUBLE.equals(frameType) ? 2 : 1;
    }
}
