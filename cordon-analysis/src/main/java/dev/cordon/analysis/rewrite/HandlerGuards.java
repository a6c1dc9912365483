package dev.cordon.analysis.rewrite;

import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Makes each exception handler show the runtime what it has caught, before any instruction of the job sees that. */
final class HandlerGuards implements Opcodes {
    private HandlerGuards() {}

    static void insertGuards(MethodNode method, RuntimeClasses runtime) {
        List<AbstractInsnNode> starts = method.tryCatchBlocks.stream()
                .map(block -> findInstruction(block.handler))
                .distinct()
                .toList();
        for (AbstractInsnNode start : starts) {
            boolean isStored = start.getOpcode() == ASTORE;

            InsnList guard = new InsnList();
            guard.add(isStored ? new VarInsnNode(ALOAD, ((VarInsnNode) start).var) : new InsnNode(DUP));

            guard.add(runtime.createGuardCall("inspectCaught", "(Ljava/lang/Throwable;)V"));
            // A later rewrite expects a handler to start with its store.
            if (isStored) {
                method.instructions.insert(start, guard);
            } else {
                method.instructions.insertBefore(start, guard);
            }
        }
    }

    /** Skips labels, line numbers and frames. */
    private static AbstractInsnNode findInstruction(AbstractInsnNode node) {
        return node.getOpcode() >= 0 ? node : findInstruction(node.getNext());
    }
}
