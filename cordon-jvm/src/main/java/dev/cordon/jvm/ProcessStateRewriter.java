package dev.cordon.jvm;

import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Makes a method call {@link ProcessStateGuard} before each operation that changes its process. */
public final class ProcessStateRewriter extends MethodVisitor implements Opcodes {
    private static final String GUARD = Type.getInternalName(ProcessStateGuard.class);
    private static final String STATEMENTS = Type.getInternalName(SqlStatements.class);

    /** The guarded static methods of the shared classes that jobs extend, such as Configuration, FileSystem and Thread. */
    private static final Pattern INHERITABLE_METHOD_NAME = Pattern.compile(
            "add(DefaultResource|Deprecations?)|set(Default\\w*|RestrictSystemPropertiesDefault)|closeAll\\w*|enableSymlinks|registerProvider");

    private static final Pattern FORMAT_SETTER = Pattern.compile(
            "(java/text/DateFormat|com/fasterxml/jackson/databind/util/StdDateFormat)\\.set(TimeZone|Lenient)");

    private boolean needsStack;

    public ProcessStateRewriter(MethodVisitor next) {
        super(ASM9, PoolThreads.insertCalls(next));
    }

    /** Applies this rewrite to each method, after the one that {@code first} creates for the next visitor. */
    public static byte[] rewriteClass(byte[] bytecode, UnaryOperator<MethodVisitor> first) {
        ClassReader reader = new ClassReader(bytecode);
        ClassWriter writer = UnguardedMethods.createWriter(reader);
        reader.accept(
                new ClassVisitor(ASM9, writer) {
                    @Override
                    public MethodVisitor visitMethod(
                            int access, String name, String descriptor, String signature, String[] exceptions) {
                        return first.apply(new ProcessStateRewriter(
                                super.visitMethod(access, name, descriptor, signature, exceptions)));
                    }
                },
                0);
        return writer.toByteArray();
    }

    @Override
    public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
        switch (owner + "." + name) {
            case "java/lang/System.getProperties" -> {
                callGuard(name, descriptor);
                return;
            }
            case "java/lang/Runtime.addShutdownHook" -> {
                callGuard(name, "(Ljava/lang/Runtime;Ljava/lang/Thread;)V");
                return;
            }
            case "java/lang/Thread.join" -> {
                if (opcode == INVOKEVIRTUAL && descriptor.equals("()V")) {
                    String exit = Type.getInternalName(TaskExit.class);
                    super.visitMethodInsn(INVOKESTATIC, exit, "joinThread", "(L" + owner + ";)V", false);
                    return;
                }
            }
            case "java/sql/Connection.prepareStatement" -> {
                if (opcode == INVOKEINTERFACE && descriptor.matches("\\(Ljava/lang/String;(III?)?\\).*")) {
                    super.visitMethodInsn(
                            INVOKESTATIC, STATEMENTS, name, "(L" + owner + ";" + descriptor.substring(1), false);
                    return;
                }
            }
            case "java/sql/DriverManager.getConnection",
                    "java/sql/DriverManager.getDriver",
                    "java/sql/DriverManager.getDrivers",
                    "java/sql/DriverManager.drivers" ->
                super.visitMethodInsn(
                        INVOKESTATIC, Type.getInternalName(JdbcDrivers.class), "registerDrivers", "()V", false);
            case "java/lang/Thread.<init>" -> {
                // Only the constructor whose last parameter is inheritInheritableThreadLocals has a boolean.
                if (descriptor.endsWith("Z)V")) {
                    guardCall("java/lang/Thread$Builder", "inheritInheritableThreadLocals", false);
                }
            }
            case "java/util/TimeZone.setDefault", "java/util/Locale.setDefault" ->
                callGuard("beforeSetDefault", "(Ljava/lang/Object;)V", DUP);
            case "java/lang/System.setProperty" ->
                callGuard("beforeSetProperty", "(Ljava/lang/String;Ljava/lang/String;)V", DUP2);
            case "org/apache/hadoop/io/WritableComparator.define" ->
                callGuard("beforeDefineComparator", "(Ljava/lang/Class;Ljava/lang/Object;)V", DUP2);
            case "org/apache/hadoop/io/WritableFactories.setFactory" ->
                callGuard("beforeSetFactory", "(Ljava/lang/Class;Ljava/lang/Object;)V", DUP2);
            // These instructions copy the receiver, which is below two arguments, to the top of the stack.
            case "java/lang/reflect/Method.invoke" ->
                callGuard("beforeInvoke", "(Ljava/lang/reflect/Method;)V", DUP2_X1, POP2, DUP_X2);
            default -> {
                if (opcode == INVOKEVIRTUAL && name.equals("start") && descriptor.equals("()V")) {
                    callGuard("beforeStart", "(Ljava/lang/Object;)V", DUP);
                } else if (isFormatSetter(owner, name)) {
                    callGuard("beforeFormatChange", "(Ljava/lang/Object;)V", DUP2, POP);
                } else if (owner.equals("java/util/stream/StreamSupport")) {
                    callGuard("beforeStream", "(Z)V", DUP);
                } else if (owner.equals("java/util/concurrent/ConcurrentHashMap") && descriptor.startsWith("(J")) {
                    // The first parameter of each bulk operation is its parallelism threshold.
                    guardCall("java/util/concurrent/ForkJoinPool", "commonPool", false);
                } else if ((owner.startsWith("java/sql/") || ProcessStateGuard.isVendorStatement(owner))
                        && name.matches("execute(Query)?")
                        && Type.getArgumentCount(descriptor) <= 1) {
                    needsStack = true;
                    super.visitInsn(DUP);
                    super.visitMethodInsn(
                            INVOKESTATIC,
                            STATEMENTS,
                            name.replace("execute", "beforeExecute"),
                            "(Ljava/lang/Object;)V",
                            false);
                } else {
                    guardCall(owner, name, opcode == INVOKESTATIC && descriptor.endsWith(")V"));
                }
            }
        }
        super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
    }

    /** A method reference counts as a call where it is created. */
    @Override
    public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
        for (Object argument : arguments) {
            if (argument instanceof Handle handle && isFormatSetter(handle.getOwner(), handle.getName())) {
                if (Type.getArgumentCount(descriptor) == 1) {
                    callGuard("beforeFormatChange", "(Ljava/lang/Object;)V", DUP);
                } else {
                    callGuard("beforeUnknownFormatChange", "()V");
                }
            } else if (argument instanceof Handle handle) {
                guardCall(
                        handle.getOwner(),
                        handle.getName(),
                        handle.getTag() == H_INVOKESTATIC && handle.getDesc().endsWith(")V"));
            }
        }
        super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
    }

    @Override
    public void visitMaxs(int maxStack, int maxLocals) {
        super.visitMaxs(needsStack ? maxStack + 2 : maxStack, maxLocals);
    }

    private void guardCall(String owner, String name, boolean isStaticVoid) {
        if (ProcessStateGuard.findEffect(owner, name) != null
                || (isStaticVoid && SharedSetters.containsMethod(owner, name))) {
            super.visitLdcInsn(owner);
            super.visitLdcInsn(name);
            callGuard("beforeCall", "(Ljava/lang/String;Ljava/lang/String;)V");
        } else if (isStaticVoid && INHERITABLE_METHOD_NAME.matcher(name).matches()) {
            // A class file before version 49 cannot load a class constant.
            super.visitInsn(ICONST_0);
            super.visitTypeInsn(ANEWARRAY, owner);
            super.visitLdcInsn(name);
            callGuard("beforeInheritedCall", "([Ljava/lang/Object;Ljava/lang/String;)V");
        }
    }

    private static boolean isFormatSetter(String owner, String name) {
        return name.startsWith("set")
                && FORMAT_SETTER.matcher(owner + "." + name).matches();
    }

    private void callGuard(String name, String descriptor, int... precedingOpcodes) {
        needsStack = true;
        for (int opcode : precedingOpcodes) {
            super.visitInsn(opcode);
        }
        super.visitMethodInsn(INVOKESTATIC, GUARD, name, descriptor, false);
    }
}
