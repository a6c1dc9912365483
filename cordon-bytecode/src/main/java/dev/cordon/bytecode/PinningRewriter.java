package dev.cordon.bytecode;

import java.math.RoundingMode;
import java.time.DayOfWeek;
import java.time.Month;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Makes a job class use {@link PinnedBehavior}. Every node and the reference apply it to every class that they define. */
public final class PinningRewriter extends ClassVisitor implements Opcodes {
    private static final String PINNED = Type.getInternalName(PinnedBehavior.class);
    private static final String ARGUMENTS = "Ljava/util/LinkedList;";

    private final Map<String, Handle> bridges = new LinkedHashMap<>();
    private String className = "";
    private boolean isInterface;

    static {
        Stream.<Enum<?>[]>of(
                        DayOfWeek.values(),
                        Month.values(),
                        ChronoUnit.values(),
                        TimeUnit.values(),
                        RoundingMode.values())
                .flatMap(Stream::of)
                .forEach(PinnedBehavior::pinHashCode);
    }

    public PinningRewriter(ClassVisitor next) {
        super(ASM9, next);
    }

    public static byte[] rewriteClass(byte[] classFile) {
        ClassWriter writer = new ClassWriter(0);
        new ClassReader(classFile).accept(new PinningRewriter(writer), 0);
        return writer.toByteArray();
    }

    @Override
    public void visit(int version, int access, String name, String signature, String superName, String[] interfaces) {
        className = name;
        isInterface = (access & ACC_INTERFACE) != 0;
        super.visit(version, access, name, signature, superName, interfaces);
    }

    @Override
    public MethodVisitor visitMethod(
            int access, String name, String descriptor, @Nullable String signature, String @Nullable [] exceptions) {
        return new PinnedMethod(super.visitMethod(access, name, descriptor, signature, exceptions));
    }

    /** Adds the methods that replace method references. */
    @Override
    public void visitEnd() {
        bridges.forEach((name, target) -> {
            String descriptor = getBridgeDescriptor(target);
            MethodVisitor bridge = visitMethod(ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC, name, descriptor, null, null);
            int parameterCount = Type.getArgumentCount(descriptor);
            bridge.visitCode();
            IntStream.range(0, parameterCount).forEach(index -> bridge.visitVarInsn(ALOAD, index));
            bridge.visitMethodInsn(
                    target.getTag() == H_INVOKESTATIC ? INVOKESTATIC : INVOKEINTERFACE,
                    target.getOwner(),
                    target.getName(),
                    target.getDesc(),
                    target.isInterface());
            bridge.visitInsn(Type.getReturnType(descriptor).getOpcode(IRETURN));
            bridge.visitMaxs(parameterCount, parameterCount);
            bridge.visitEnd();
        });
        super.visitEnd();
    }

    private static String getBridgeDescriptor(Handle target) {
        return target.getTag() == H_INVOKESTATIC
                ? target.getDesc()
                : "(L" + target.getOwner() + ";" + target.getDesc().substring(1);
    }

    /** Whether the method tests the level of a logger that each process configures for itself. */
    private static boolean testsLogLevel(String owner, String name, String descriptor) {
        return (owner.equals("org/slf4j/Logger") || owner.equals("org/apache/commons/logging/Log"))
                && descriptor.endsWith(")Z")
                && name.matches("is\\w+Enabled|isEnabledForLevel");
    }

    /** Whether the result iterates in an order that each virtual machine randomizes. */
    private static boolean returnsUnordered(String owner, String name) {
        return switch (owner) {
            case "java/util/Set", "java/util/Map" -> name.startsWith("of") || name.equals("copyOf");
            case "java/util/stream/Collectors" -> name.equals("toUnmodifiableSet") || name.equals("toUnmodifiableMap");
            default -> false;
        };
    }

    private final class PinnedMethod extends MethodVisitor {
        PinnedMethod(MethodVisitor next) {
            super(ASM9, next);
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            if (testsLogLevel(owner, name, descriptor)) {
                if (name.equals("isEnabledForLevel")) {
                    super.visitMethodInsn(INVOKEVIRTUAL, "java/lang/Enum", "name", "()Ljava/lang/String;", false);
                } else {
                    // The operand is a marker, which Hadoop's loggers ignore.
                    super.visitInsn(descriptor.equals("()Z") ? NOP : POP);
                    super.visitLdcInsn(name.replaceAll("^is|Enabled$", "").toUpperCase(Locale.ROOT));
                }
                callPinned("isLevelEnabled", "(Ljava/lang/Object;Ljava/lang/String;)Z");
            } else if (!returnsUnordered(owner, name)) {
                super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
                if (owner.equals("java/lang/Enum") && name.equals("<init>")) {
                    super.visitVarInsn(ALOAD, 0);
                    callPinned("pinHashCode", "(Ljava/lang/Enum;)V");
                } else if (owner.equals("org/slf4j/LoggerFactory") && name.equals("getLogger")) {
                    callPinned("pinLevel", "(Lorg/slf4j/Logger;)Lorg/slf4j/Logger;");
                }
            } else if (name.equals("of") && !descriptor.startsWith("([")) {
                super.visitTypeInsn(NEW, "java/util/LinkedList");
                super.visitInsn(DUP);
                super.visitMethodInsn(INVOKESPECIAL, "java/util/LinkedList", "<init>", "()V", false);
                for (int count = Type.getArgumentCount(descriptor); count > 0; count--) {
                    callPinned("prependArgument", "(Ljava/lang/Object;" + ARGUMENTS + ")" + ARGUMENTS);
                }
                callPinned(owner.endsWith("Set") ? "createSet" : "createMap", "(" + ARGUMENTS + ")L" + owner + ";");
            } else {
                callPinned(name, descriptor);
            }
        }

        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
            Object[] replaced = arguments.clone();
            for (int index = 0; index < arguments.length; index++) {
                if (arguments[index] instanceof Handle handle
                        && (returnsUnordered(handle.getOwner(), handle.getName())
                                || testsLogLevel(handle.getOwner(), handle.getName(), handle.getDesc()))) {
                    String bridge = "cordon$pinned" + bridges.size();
                    bridges.put(bridge, handle);
                    replaced[index] =
                            new Handle(H_INVOKESTATIC, className, bridge, getBridgeDescriptor(handle), isInterface);
                }
            }
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, replaced);
        }

        @Override
        public void visitMaxs(int maxStack, int maxLocals) {
            super.visitMaxs(maxStack + 2, maxLocals);
        }

        private void callPinned(String name, String descriptor) {
            super.visitMethodInsn(INVOKESTATIC, PINNED, name, descriptor, false);
        }
    }
}
