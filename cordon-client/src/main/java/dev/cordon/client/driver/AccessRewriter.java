package dev.cordon.client.driver;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes a method show {@link DriverCalls} each call that may reach beyond the cluster, with its operands. */
final class AccessRewriter extends BufferedMethod {
    /** The method's name, the array and its copy, an index and an element. */
    private static final int EXTRA_STACK_SIZE = 5;

    private final int maxInstructionCount;

    /** A method of more than {@code maxInstructionCount} instructions reports only that it may reach beyond the cluster. */
    AccessRewriter(MethodVisitor next, int maxInstructionCount) {
        super(next);
        this.maxInstructionCount = maxInstructionCount;
    }

    @Override
    void rewriteCode() {
        int firstFreeLocal = maxLocals;
        int instructionCount = instructions.size();
        if (instructionCount > maxInstructionCount) {
            instructions.insert(createCall("beforeUnobservedMethod", "()V"));
            return;
        }
        for (AbstractInsnNode instruction : instructions.toArray()) {
            if (instruction instanceof MethodInsnNode call
                    && (call.owner + "." + call.name + call.desc).equals("java/lang/System.getenv()Ljava/util/Map;")) {
                instructions.insert(call, createCall("observeVariables", "(Ljava/util/Map;)Ljava/util/Map;"));
            } else if (instruction instanceof MethodInsnNode call
                    && DriverCalls.isObserved(call.owner, call.name, call.desc)) {
                instructions.insertBefore(call, reportCall(call, firstFreeLocal));
            } else if (instruction instanceof MethodInsnNode call && call.name.equals("addShutdownHook")) {
                instructions.insertBefore(call, createCall("beforeAddShutdownHook", "()V"));
            } else if (instruction instanceof MethodInsnNode call
                    && DriverCalls.mayUpdateFile(call.owner + "." + call.name)) {
                instructions.insertBefore(call, createCall("beforeUpdate", "()V"));
            } else if (instruction instanceof MethodInsnNode call && DriverCalls.changesRows(call.owner, call.name)) {
                instructions.insertBefore(call, new LdcInsnNode(call.name));
                instructions.insertBefore(call, createCall("beforeRowChange", "(Ljava/lang/String;)V"));
            } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
                for (Object argument : lambda.bsmArgs) {
                    if (argument instanceof Handle target
                            && DriverCalls.isObservedReference(target.getOwner(), target.getName())) {
                        instructions.insertBefore(lambda, createCall("beforeReference", "()V"));
                    }
                }
            }
        }
        maxStack += instructions.size() == instructionCount ? 0 : EXTRA_STACK_SIZE;
    }

    /** Moves the operands to new locals and back. No branch target lies in between, so the frames stay valid. */
    private InsnList reportCall(MethodInsnNode call, int firstFreeLocal) {
        List<Type> operands = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
        if (call.getOpcode() != INVOKESTATIC && !call.name.equals("<init>")) {
            operands.addFirst(Type.getObjectType(call.owner));
        }
        InsnList code = new InsnList();
        InsnList reloads = new InsnList();
        code.add(new LdcInsnNode(call.owner + "." + call.name));
        code.add(new IntInsnNode(SIPUSH, operands.size()));
        code.add(new TypeInsnNode(ANEWARRAY, "java/lang/Object"));
        int deleteSourceIndex = (call.owner + "." + call.name).equals("org/apache/hadoop/fs/FileUtil.copy")
                ? operands.indexOf(Type.BOOLEAN_TYPE)
                : -1;
        int local = firstFreeLocal;
        for (int index = 0; index < operands.size(); index++) {
            Type type = operands.get(index);
            code.insert(new VarInsnNode(type.getOpcode(ISTORE), local));
            reloads.add(new VarInsnNode(type.getOpcode(ILOAD), local));
            if (type.getSort() >= Type.ARRAY || type.getSort() == Type.BOOLEAN) {
                code.add(new InsnNode(DUP));
                code.add(new IntInsnNode(SIPUSH, index));
                code.add(new VarInsnNode(type.getOpcode(ILOAD), local));
                if (type.getSort() == Type.BOOLEAN) {
                    code.add(new MethodInsnNode(
                            INVOKESTATIC, "java/lang/Boolean", "valueOf", "(Z)Ljava/lang/Boolean;", false));
                }
                code.add(new InsnNode(AASTORE));
            }
            if (deleteSourceIndex == index) {
                reloads.add(createCall("filterDeleteSource", "(Z)Z"));
            }
            local += type.getSize();
        }
        maxLocals = Math.max(maxLocals, local);
        code.add(createCall("beforeCall", "(Ljava/lang/String;[Ljava/lang/Object;)V"));
        code.add(reloads);
        return code;
    }

    private static MethodInsnNode createCall(String name, String descriptor) {
        return new MethodInsnNode(INVOKESTATIC, Type.getInternalName(DriverCalls.class), name, descriptor, false);
    }
}
