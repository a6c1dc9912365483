package dev.cordon.jvm;

import java.util.concurrent.ForkJoinWorkerThread;
import java.util.regex.Pattern;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Hadoop finds a driver's or a task's site settings through the context class loader, which a thread of the common pool does not
 * inherit. Without them, paths would lead to the local disk.
 */
public final class PoolThreads {
    private static final Pattern SETTINGS_READER = Pattern.compile(
            "org/apache/hadoop/((conf/Configuration|mapred/Job(Conf|Client)|mapreduce/Job)\\.(<init>|getInstance)|util/ToolRunner\\.run)");

    private PoolThreads() {}

    /** Calls {@link #adoptThread} before each call that creates a configuration. */
    static MethodVisitor insertCalls(MethodVisitor next) {
        return new MethodVisitor(Opcodes.ASM9, next) {
            @Override
            public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
                if (SETTINGS_READER.matcher(owner + "." + name).matches()) {
                    super.visitMethodInsn(
                            Opcodes.INVOKESTATIC, Type.getInternalName(PoolThreads.class), "adoptThread", "()V", false);
                }
                super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
            }
        };
    }

    public static void adoptThread() {
        if (Thread.currentThread() instanceof ForkJoinWorkerThread thread) {
            thread.setContextClassLoader(StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                    .getCallerClass()
                    .getClassLoader());
        }
    }
}
