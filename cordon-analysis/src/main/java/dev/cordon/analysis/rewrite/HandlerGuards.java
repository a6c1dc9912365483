package dev.cordon.analysis.rewrite;

import dev.cordon.bytecode.LibraryRules;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Makes each exception handler show the runtime what it has caught, before any instruction of the job sees that. */
final class HandlerGuards implements Opcodes {
    private HandlerGuards() {}

    static void insertGuards(String owner, MethodNode method, RuntimeClasses runtime) {
        if (method.tryCatchBlocks.isEmpty()) {
            return;
        }
        Set<AbstractInsnNode> readStores = listReadStores(owner, method);
        List<AbstractInsnNode> starts = method.tryCatchBlocks.stream()
                .map(block -> findInstruction(block.handler))
                .distinct()
                .toList();
        for (AbstractInsnNode start : starts) {
            boolean isStored = start.getOpcode() == ASTORE;
            boolean isRead = isStored ? readStores.contains(start) : start.getOpcode() != POP;
            InsnList guard = new InsnList();
            guard.add(isStored ? new VarInsnNode(ALOAD, ((VarInsnNode) start).var) : new InsnNode(DUP));
            guard.add(new InsnNode(isRead ? ICONST_1 : ICONST_0));
            guard.add(runtime.createGuardCall("inspectCaught", "(Ljava/lang/Throwable;Z)V"));
            // A later rewrite expects a handler to start with its store.
            if (isStored) {
                method.instructions.insert(start, guard);
            } else {
                method.instructions.insertBefore(start, guard);
            }
        }
    }

    /** The stores of local variables whose value the method does more with than to throw or log it. */
    private static Set<AbstractInsnNode> listReadStores(String owner, MethodNode method) {
        Frame<SourceValue>[] frames;
        try {
            frames = new Analyzer<>(new SourceInterpreter()).analyzeAndComputeMaxs(owner, method);
        } catch (AnalyzerException e) {
            throw new IllegalArgumentException("Invalid bytecode in " + owner + "." + method.name, e);
        }
        return Arrays.stream(method.instructions.toArray())
                .filter(load -> load.getOpcode() == ALOAD
                        && frames[method.instructions.indexOf(load)] != null
                        && !ignoresMessage(findInstruction(load.getNext())))
                .flatMap(load ->
                        frames[method.instructions.indexOf(load)].getLocal(((VarInsnNode) load).var).insns.stream())
                .collect(Collectors.toSet());
    }

    private static boolean ignoresMessage(AbstractInsnNode consumer) {
        return consumer.getOpcode() == ATHROW
                || (consumer instanceof MethodInsnNode call
                        && (call.name.matches("printStackTrace|getClass")
                                ? call.desc.startsWith("()")
                                : LibraryRules.isLogging(call.owner) && call.desc.endsWith(";)V")));
    }

    /** Skips labels, line numbers and frames. */
    private static AbstractInsnNode findInstruction(AbstractInsnNode node) {
        return node.getOpcode() >= 0 ? node : findInstruction(node.getNext());
    }
}
