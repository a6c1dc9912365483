package dev.cordon.runtime.hadoop.isolation;

import dev.cordon.bytecode.PinningRewriter;
import dev.cordon.jvm.LoggingLibraries;
import dev.cordon.jvm.MethodReferences;
import dev.cordon.jvm.ProcessStateRewriter;
import dev.cordon.jvm.SharedStateRewriter;
import dev.cordon.jvm.SqlStatements;
import dev.cordon.jvm.SystemLoader;
import dev.cordon.jvm.UnguardedMethods;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Passes exits, caught errors and thread-local variables to {@link JobGuard}, and polls it at backward jumps, recursion and lambda entries. Also calls {@link TextStrings}. */
public final class GuardRewriter {
    private static final String GUARD = Type.getInternalName(JobGuard.class);

    private static final String TEXT = "org/apache/hadoop/io/Text";

    private static final Pattern CAUGHT_ERROR = Pattern.compile(
            "java/lang/(Throwable|(|VirtualMachine|OutOfMemory|Linkage|NoClassDefFound|ExceptionInInitializer)Error|(Runtime)?Exception)"
                    + "|java/io/((Unchecked)?IO|FileNotFound)Exception|java/nio/file/FileSystemException|org/apache/hadoop/fs/FSError");

    /** Any subclass of WritableComparator may be the owner of a call. */
    private static final String DEFINE_DESCRIPTOR = "(Ljava/lang/Class;Lorg/apache/hadoop/io/WritableComparator;)V";

    /**
     * Parquet's committer reads the output's footers in a thread pool, and OpenNLP trains a model in one, for which the whole job would
     * restart in a process of its own. The tasks are independent and their submitter only waits for them, so it may run them.
     */
    private static final Pattern INLINE_POOL_CREATOR = Pattern.compile(
            "org/apache/parquet/hadoop/ParquetFileReader\\.runAllInParallel|opennlp/tools/ml/maxent/GISTrainer\\.findParameters");

    private GuardRewriter() {}

    public static byte[] rewriteClass(byte[] bytecode) {
        ClassReader reader = new ClassReader(bytecode);
        ClassWriter writer = UnguardedMethods.createWriter(reader);
        reader.accept(
                new ClassVisitor(Opcodes.ASM9, new PinningRewriter(new SharedStateRewriter(writer))) {
                    @Override
                    public MethodVisitor visitMethod(
                            int access, String name, String descriptor, String signature, String[] exceptions) {
                        return new GuardedMethod(
                                new ProcessStateRewriter(SystemLoader.redirectCalls(
                                        super.visitMethod(access, name, descriptor, signature, exceptions))),
                                reader.getClassName(),
                                reader.getSuperName(),
                                name) {
                            @Override
                            public void visitCode() {
                                super.visitCode();
                                SqlStatements.emitEntryCheck(mv, reader.getClassName(), access, name, descriptor);
                            }
                        };
                    }
                },
                0);
        return writer.toByteArray();
    }

    /** Returns the descriptor of the {@code JobGuard.exit} that replaces the method, or null when it is no exit. */
    private static @Nullable String findExitDescriptor(String owner, String name) {
        if (!name.equals("exit") && !name.equals("halt")) {
            return null;
        }
        return switch (owner) {
            case "java/lang/System" -> "(I)V";
            case "java/lang/Runtime" -> "(Ljava/lang/Runtime;I)V";
            default -> null;
        };
    }

    private static class GuardedMethod extends MethodVisitor {
        private final Set<Label> visitedLabels = new HashSet<>();
        private final Set<Label> errorHandlers = new HashSet<>();

        private final String className;
        private final @Nullable String superclassName;
        private final String methodName;
        private boolean isAtErrorHandler;

        GuardedMethod(MethodVisitor next, String className, @Nullable String superclassName, String methodName) {
            super(Opcodes.ASM9, next);

            this.className = className;
            this.superclassName = superclassName;
            this.methodName = methodName;
        }

        private boolean isClock(String owner, String name) {
            if (owner.equals("java/lang/System")) {
                return name.equals("currentTimeMillis") || name.equals("nanoTime");
            }
            // The manifest of a new OpenNLP model has its creation time, which is an audited read. A model's hash code
            // covers it.
            if (name.equals("getManifestProperty") || name.equals("getArtifact") || name.equals("artifactMap")) {
                return !className.startsWith("opennlp/") || methodName.matches("hashCode|equals|toString");
            }
            // These reveal the audited durations of Parquet's readers.
            if (name.equals("withMetricsCallback") || (name.equals("getTime") && owner.endsWith("/BenchmarkCounter"))) {
                return !className.startsWith("org/apache/parquet/");
            }
            // A subclass reaches the inherited members under its own name.
            return LoggingLibraries.mayRevealClock(owner, owner.equals(superclassName) ? "" : name)
                    && !LoggingLibraries.containsClass(className);
        }

        @Override
        public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
            if (isClock(owner, name)) {
                insertClockReport();
            }
            super.visitFieldInsn(opcode, owner, name, descriptor);
        }

        @Override
        public void visitCode() {
            super.visitCode();
            if (methodName.equals("next") && className.startsWith("org/apache/commons/math3/random/Well")) {
                super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, "reportRandomDraw", "()V", false);
            }
            if (methodName.equals(MethodReferences.DESERIALIZER_NAME)) {
                MethodReferences.emitRestoration(mv, className);
            }
            if (methodName.startsWith("lambda$")) {
                insertPoll();
            }
        }

        @Override
        public void visitLabel(Label label) {
            visitedLabels.add(label);
            super.visitLabel(label);
            isAtErrorHandler = errorHandlers.contains(label);
        }

        @Override
        public void visitTryCatchBlock(Label start, Label end, Label handler, @Nullable String type) {
            if (type != null && CAUGHT_ERROR.matcher(type).matches()) {
                errorHandlers.add(handler);
            }
            super.visitTryCatchBlock(start, end, handler, type);
        }

        /** A compiled handler starts by storing or dropping its exception. */
        @Override
        public void visitVarInsn(int opcode, int index) {
            if (isAtErrorHandler && opcode == Opcodes.ASTORE) {
                super.visitVarInsn(opcode, index);
                super.visitVarInsn(Opcodes.ALOAD, index);
                super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, "inspectCaught", "(Ljava/lang/Throwable;)V", false);
            } else {
                super.visitVarInsn(opcode, index);
            }
            isAtErrorHandler = false;
        }

        @Override
        public void visitInsn(int opcode) {
            if (isAtErrorHandler && opcode == Opcodes.POP) {
                super.visitInsn(Opcodes.DUP);
                super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, "inspectCaught", "(Ljava/lang/Throwable;)V", false);
            }
            isAtErrorHandler &= opcode == Opcodes.NOP;
            super.visitInsn(opcode);
        }

        @Override
        public void visitMaxs(int maxStack, int maxLocals) {
            super.visitMaxs(maxStack + 2, maxLocals);
        }

        @Override
        public void visitJumpInsn(int opcode, Label label) {
            if (visitedLabels.contains(label)) {
                insertPoll();
            }
            super.visitJumpInsn(opcode, label);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            isAtErrorHandler = false;
            if (opcode == Opcodes.INVOKEVIRTUAL
                    && owner.startsWith("java/lang/")
                    && owner.endsWith("ThreadLocal")
                    && name.matches("[gs]et")) {
                super.visitInsn(name.equals("get") ? Opcodes.DUP : Opcodes.DUP2);
                super.visitInsn(name.equals("get") ? Opcodes.NOP : Opcodes.POP);
                super.visitMethodInsn(
                        Opcodes.INVOKESTATIC, GUARD, "addThreadLocal", "(Ljava/lang/ThreadLocal;)V", false);
            }
            if (opcode == Opcodes.INVOKEVIRTUAL && owner.equals(TEXT) && name.equals("toString")) {
                super.visitMethodInsn(
                        Opcodes.INVOKESTATIC,
                        Type.getInternalName(TextStrings.class),
                        "decodeText",
                        "(L" + TEXT + ";)Ljava/lang/String;",
                        false);
                return;
            }
            if (opcode == Opcodes.INVOKESTATIC && name.equals("define") && descriptor.equals(DEFINE_DESCRIPTOR)) {
                super.visitInsn(Opcodes.DUP2);
                super.visitInsn(Opcodes.POP);
                super.visitMethodInsn(
                        Opcodes.INVOKESTATIC, GUARD, "inspectComparedClass", "(Ljava/lang/Class;)V", false);
            }
            if (name.equals("newFixedThreadPool")
                    && owner.equals("java/util/concurrent/Executors")
                    && INLINE_POOL_CREATOR.matcher(className + "." + methodName).matches()) {
                super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, "createInlineExecutor", descriptor, false);
                return;
            }
            if (isClock(owner, name)) {
                insertClockReport();
            }
            String exitDescriptor = findExitDescriptor(owner, name);
            if (exitDescriptor != null) {
                super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, "exit", exitDescriptor, false);
                return;
            }
            if (owner.equals(className) && name.equals(methodName)) {
                insertPoll();
            }
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
        }

        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
            for (int index = 0; index < arguments.length; index++) {
                if (arguments[index] instanceof Handle handle
                        && findExitDescriptor(handle.getOwner(), handle.getName()) instanceof String exitDescriptor) {
                    arguments[index] = new Handle(Opcodes.H_INVOKESTATIC, GUARD, "exit", exitDescriptor, false);
                } else if (arguments[index] instanceof Handle handle && isClock(handle.getOwner(), handle.getName())) {
                    // The reference keeps its target, which its serialized form names, so its creation counts as the
                    // read.
                    insertClockReport();
                }
            }
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
        }

        private void insertClockReport() {
            super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, "reportClock", "()V", false);
        }

        private void insertPoll() {
            super.visitMethodInsn(Opcodes.INVOKESTATIC, GUARD, "poll", "()V", false);
        }
    }
}
