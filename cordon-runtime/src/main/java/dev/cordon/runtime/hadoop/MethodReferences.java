package dev.cordon.runtime.hadoop;

import java.util.List;
import java.util.function.Predicate;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Replaces the target of a method reference by a static method that calls it, so that a rewriter sees the call's operands. */
final class MethodReferences implements Opcodes {
    private static final int TARGET_INDEX = 1;

    private MethodReferences() {}

    /** {@code isSelected} tests OWNER.NAME with the descriptor appended. A serializable reference must keep its target. */
    static void addBridges(ClassNode node, Predicate<String> isSelected) {
        for (MethodNode method : List.copyOf(node.methods)) {
            for (AbstractInsnNode instruction : method.instructions) {
                if (instruction instanceof InvokeDynamicInsnNode site
                        && site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
                        && site.bsm.getName().equals("metafactory")
                        && site.bsmArgs[TARGET_INDEX] instanceof Handle target
                        && target.getTag() != H_INVOKESPECIAL
                        && isSelected.test(target.getOwner() + "." + target.getName() + target.getDesc())) {
                    MethodNode bridge = createBridge("cordon$reference$" + node.methods.size(), target, site.desc);
                    node.methods.add(bridge);
                    site.bsmArgs[TARGET_INDEX] = new Handle(
                            H_INVOKESTATIC, node.name, bridge.name, bridge.desc, (node.access & ACC_INTERFACE) != 0);
                }
            }
        }
    }

    private static MethodNode createBridge(String name, Handle target, String siteDescriptor) {
        boolean isConstructor = target.getTag() == H_NEWINVOKESPECIAL;
        int opcode = switch (target.getTag()) {
            case H_NEWINVOKESPECIAL -> INVOKESPECIAL;
            case H_INVOKESTATIC -> INVOKESTATIC;
            case H_INVOKEINTERFACE -> INVOKEINTERFACE;
            default -> INVOKEVIRTUAL;
        };
        Type[] parameters = Type.getArgumentTypes(
                isConstructor || opcode == INVOKESTATIC
                        ? target.getDesc()
                        : "(L" + target.getOwner() + ";" + target.getDesc().substring(1));
        // A bound receiver may have a subtype, which a static target must declare exactly.
        Type[] captured = Type.getArgumentTypes(siteDescriptor);
        System.arraycopy(captured, 0, parameters, 0, captured.length);
        Type result = isConstructor ? Type.getObjectType(target.getOwner()) : Type.getReturnType(target.getDesc());
        MethodNode bridge = new MethodNode(
                ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC,
                name,
                Type.getMethodDescriptor(result, parameters),
                null,
                null);
        if (isConstructor) {
            bridge.visitTypeInsn(NEW, target.getOwner());
            bridge.visitInsn(DUP);
        }
        int localCount = 0;
        for (Type parameter : parameters) {
            bridge.visitVarInsn(parameter.getOpcode(ILOAD), localCount);
            localCount += parameter.getSize();
        }
        bridge.visitMethodInsn(opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
        bridge.visitInsn(result.getOpcode(IRETURN));
        bridge.visitMaxs(localCount + 2, localCount);
        return bridge;
    }
}
