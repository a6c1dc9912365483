package dev.cordon.client.driver;

import dev.cordon.jvm.DefaultResources;
import dev.cordon.jvm.ProcessStateRewriter;
import dev.cordon.jvm.UnguardedMethods;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Redirects calls and method references that would end the JVM to {@link DriverExit}. */
final class ExitRewriter extends MethodVisitor {
    private static final String TARGET = Type.getInternalName(DriverExit.class);
    /** A method of this size stays below the limit of 64 KB even if each instruction is an observed call. */
    private static final int SMALL_METHOD_INSTRUCTION_COUNT = 500;

    private ExitRewriter(MethodVisitor next) {
        super(Opcodes.ASM9, next);
    }

    static byte[] rewrite(byte[] original) {
        // With a limit of zero, AccessRewriter only reports the method's entry.
        return UnguardedMethods.rewriteClass(
                original,
                ExitRewriter::insertGuards,
                next -> new AccessRewriter(new ExitRewriter(DefaultResources.redirectCalls(next)), 0));
    }

    private static byte[] insertGuards(byte[] original) {
        byte[] bytecode = BridgeClasses.addBridges(original);
        try {
            return rewrite(bytecode, Integer.MAX_VALUE);
        } catch (MethodTooLargeException e) {
            return rewrite(bytecode, SMALL_METHOD_INSTRUCTION_COUNT);
        }
    }

    private static byte[] rewrite(byte[] bytecode, int maxObservedInstructionCount) {
        return ProcessStateRewriter.rewriteClass(
                bytecode,
                next -> new AccessRewriter(
                        new HandlerBypass(new ExitRewriter(DefaultResources.redirectCalls(next))),
                        maxObservedInstructionCount));
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        if (isExit(owner, name)) {

            super.visitMethodInsn(Opcodes.INVOKESTATIC, TARGET, "exit", getTargetDescriptor(owner), false);
        } else if (owner.equals("org/apache/hadoop/util/ExitUtil")
                && name.equals("terminate")
                && descriptor.startsWith("(I")) {
            // It takes a status, and optionally a message or a cause.
            if (Type.getArgumentCount(descriptor) == 2) {
                super.visitInsn(Opcodes.POP);
            }
            super.visitMethodInsn(Opcodes.INVOKESTATIC, TARGET, "exit", "(I)V", false);
        } else {
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        }
    }

    @Override
    public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
        Object[] rewritten = arguments.clone();
        for (int i = 0; i < rewritten.length; i++) {
            if (rewritten[i] instanceof Handle handle && isExit(handle.getOwner(), handle.getName())) {
                rewritten[i] = new Handle(
                        Opcodes.H_INVOKESTATIC, TARGET, "exit", getTargetDescriptor(handle.getOwner()), false);
            }
        }
        super.visitInvokeDynamicInsn(name, descriptor, bootstrap, rewritten);
    }

    private static boolean isExit(String owner, String name) {
        return (owner.equals("java/lang/System") || owner.equals("java/lang/Runtime")) && name.equals("exit");
    }

    private static String getTargetDescriptor(String owner) {
        return owner.equals("java/lang/System") ? "(I)V" : "(Ljava/lang/Runtime;I)V";
    }
}
