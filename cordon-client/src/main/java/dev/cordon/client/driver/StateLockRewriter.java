package dev.cordon.client.driver;

import dev.cordon.jvm.DriverThreads;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Calls {@link StateLockCheck} wherever an idle thread can reach a method: at its entry, in a handler, and after a blocking call. */
final class StateLockRewriter extends BufferedMethod {
    /** The handler of a {@code synchronized} block stores the exception, loads the monitor and exits it. */
    private static final int MONITOR_HANDLER_LENGTH = 3;

    StateLockRewriter(MethodVisitor next) {
        super(next);
    }

    @Override
    void rewriteCode() {
        if (instructions.size() == 0) {
            return;
        }
        for (AbstractInsnNode instruction : instructions.toArray()) {
            if (instruction instanceof MethodInsnNode call && DriverThreads.mayBlock(call.name, call.desc)) {
                instructions.insert(call, createCall());
            }
        }
        tryCatchBlocks.stream().map(block -> block.handler).distinct().forEach(this::insertIntoHandler);
        instructions.insert(createCall());
    }

    private void insertIntoHandler(AbstractInsnNode label) {
        List<AbstractInsnNode> code = Stream.iterate(label, Objects::nonNull, AbstractInsnNode::getNext)
                .filter(instruction -> instruction.getOpcode() >= 0)
                .limit(MONITOR_HANDLER_LENGTH)
                .toList();
        if (code.stream().noneMatch(instruction -> instruction.getOpcode() == MONITOREXIT)) {
            instructions.insertBefore(findInsertionPoint(code.getFirst()), createCall());
        }
    }

    /** A frame names an uninitialized object by the label of its {@code NEW}, so nothing may come between the two. */
    private static AbstractInsnNode findInsertionPoint(AbstractInsnNode first) {
        return first.getOpcode() == NEW ? first.getNext() : first;
    }

    private static MethodInsnNode createCall() {
        return new MethodInsnNode(INVOKESTATIC, Type.getInternalName(StateLockCheck.class), "ensureHeld", "()V", false);
    }
}
