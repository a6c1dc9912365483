package dev.cordon.client.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/** Lets {@link DriverExit.ExitError} leave a method without running its {@code catch} and {@code finally} blocks. */
final class HandlerBypass extends BufferedMethod {
    private static final String ERROR = Type.getInternalName(DriverExit.ExitError.class);

    HandlerBypass(MethodVisitor next) {
        super(next);
    }

    @Override
    void rewriteCode() {
        AbstractInsnNode[] code = instructions.toArray();
        boolean hasFrames = Stream.of(code).anyMatch(FrameNode.class::isInstance);
        boolean hasMonitors = Stream.of(code).anyMatch(instruction -> instruction.getOpcode() == MONITORENTER);
        int firstIndex = findInitializationEnd(code);
        List<TryCatchBlockNode> blocks = new ArrayList<>();
        for (TryCatchBlockNode block : tryCatchBlocks) {
            // The JIT compiles a method only if each handler is always reached with the same monitors, so none is
            // shared.
            if (List.of(code).indexOf(block.start) >= firstIndex) {
                blocks.add(new TryCatchBlockNode(block.start, block.end, addHandler(hasFrames, hasMonitors), ERROR));
            }
            blocks.add(block);
        }
        tryCatchBlocks = blocks;
    }

    /** The index after a constructor's call of another one on {@code this}, before which frames differ; otherwise zero. */
    private static int findInitializationEnd(AbstractInsnNode[] code) {
        int uninitializedCount = 0;
        for (int index = 0; index < code.length; index++) {
            uninitializedCount += code[index].getOpcode() == NEW ? 1 : 0;
            if (code[index] instanceof MethodInsnNode call && call.name.equals("<init>") && --uninitializedCount < 0) {
                return index + 1;
            }
        }
        return 0;
    }

    private LabelNode addHandler(boolean hasFrames, boolean hasMonitors) {
        LabelNode handler = new LabelNode();
        instructions.add(handler);
        if (hasFrames) {
            visitFrame(F_FULL, 0, new Object[0], 1, new Object[] {ERROR});
        }
        // The JVM raises another exception when a method ends with a monitor that it has entered.
        if (hasMonitors) {
            visitMethodInsn(INVOKESTATIC, Type.getInternalName(DriverExit.class), "parkThread", "()V", false);
        }
        visitInsn(ATHROW);
        return handler;
    }
}
