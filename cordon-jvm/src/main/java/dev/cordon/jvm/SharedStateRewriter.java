package dev.cordon.jvm;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Calls {@link SharedStateGuard} on the routes to a shared class's state that {@link ProcessStateRewriter} does not see: static
 * fields, reflection, handles, and setters that have a result, have a receiver, or are named by a subclass.
 */
public final class SharedStateRewriter extends ClassVisitor implements Opcodes {
    private static final String GUARD = Type.getInternalName(SharedStateGuard.class);
    private static final String FIELD_GUARD = "(Ljava/lang/reflect/Field;)V";
    /** Of the guards that earlier rewrites have inserted. */
    private static final Pattern GUARD_OWNER = Pattern.compile("dev/cordon/(runtime|bytecode)/.*");

    private static final int GUARD_STACK_SIZE = 3;

    private static final Pattern MUTABLE_DESCRIPTOR =
            Pattern.compile("\\[.*|Ljava/(util/.*(Map|Set|List|Collection|Hashtable|Atomic\\w+)|text/\\w*Format)"
                    + ";|Lorg/apache/hadoop/(io/Text|conf/Configuration);");

    /** A class file lists its fields before its methods. */
    private final Set<String> declaredFields = new HashSet<>();

    private String className = "";
    private boolean extendsObject;

    public SharedStateRewriter(ClassVisitor next) {
        super(ASM9, next);
    }

    /** Whether a field with {@code descriptor} may hold a container or a buffer. */
    static boolean mayBeMutable(String descriptor) {
        return MUTABLE_DESCRIPTOR.matcher(descriptor).matches();
    }

    @Override
    public void visit(
            int version, int access, String name, String signature, @Nullable String superName, String[] interfaces) {
        className = name;
        extendsObject = "java/lang/Object".equals(superName);
        super.visit(version, access, name, signature, superName, interfaces);
    }

    @Override
    public FieldVisitor visitField(int access, String name, String descriptor, String signature, Object value) {
        declaredFields.add(name);
        return super.visitField(access, name, descriptor, signature, value);
    }

    @Override
    public MethodVisitor visitMethod(
            int access, String name, String descriptor, String signature, String[] exceptions) {
        return new GuardedMethod(super.visitMethod(access, name, descriptor, signature, exceptions));
    }

    private final class GuardedMethod extends MethodVisitor {
        private boolean needsStack;

        GuardedMethod(MethodVisitor next) {
            super(ASM9, next);
        }

        @Override
        public void visitFieldInsn(int opcode, String owner, String name, String descriptor) {
            boolean isOwnField = owner.equals(className) && declaredFields.contains(name);
            if (opcode == PUTSTATIC && !isOwnField) {
                pushMember(owner, name);
                callGuard("beforeStaticWrite", "([Ljava/lang/Object;Ljava/lang/String;)V");
            }
            super.visitFieldInsn(opcode, owner, name, descriptor);
            if (opcode == GETSTATIC
                    && !isOwnField
                    && (owner.equals(className) || HadoopClassPath.mayBeShared(owner))
                    && mayBeMutable(descriptor)) {
                super.visitInsn(DUP);
                pushMember(owner, name);
                callGuard("afterStaticRead", "(Ljava/lang/Object;[Ljava/lang/Object;Ljava/lang/String;)V");
            }
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean isInterface) {
            boolean isLookup = owner.equals("java/lang/invoke/MethodHandles$Lookup");
            if (owner.equals("java/lang/reflect/Field") && descriptor.startsWith("(Ljava/lang/Object;")) {
                guardField(name, descriptor);
            } else if (isLookup && name.equals("findStaticVarHandle")) {
                // These instructions copy the operand below two others to the top of the stack.
                callGuard("beforeStaticHandle", "(Ljava/lang/Class;)V", DUP2_X1, POP2, DUP_X2);
            } else if (isLookup && name.equals("bind")) {
                callGuard("beforeBind", "(Ljava/lang/Object;Ljava/lang/String;)V", DUP_X2, POP, DUP2_X1);
            } else if ((isLookup && name.equals("unreflectVarHandle"))
                    || (owner.equals("sun/misc/Unsafe") && name.equals("staticFieldOffset"))) {
                callGuard("beforeFieldWrite", FIELD_GUARD, DUP);
            } else if (owner.equals("java/lang/reflect/Method") && name.equals("invoke")) {
                callGuard("beforeInvoke", "(Ljava/lang/reflect/Method;)V", DUP2_X1, POP2, DUP_X2);
            } else {
                guardSetter(owner, name, descriptor, opcode == INVOKESTATIC);
            }
            super.visitMethodInsn(opcode, owner, name, descriptor, isInterface);
            if (isLookup && descriptor.endsWith(")Ljava/lang/invoke/MethodHandle;")) {
                callGuard("afterLookup", "(Ljava/lang/invoke/MethodHandle;)V", DUP);
            }
        }

        /** A method reference counts as a call where it is created. */
        @Override
        public void visitInvokeDynamicInsn(String name, String descriptor, Handle bootstrap, Object... arguments) {
            for (Object argument : arguments) {
                if (argument instanceof Handle handle && handle.getTag() >= H_INVOKEVIRTUAL) {
                    guardSetter(
                            handle.getOwner(), handle.getName(), handle.getDesc(), handle.getTag() == H_INVOKESTATIC);
                }
            }
            super.visitInvokeDynamicInsn(name, descriptor, bootstrap, arguments);
        }

        @Override
        public void visitMaxs(int maxStack, int maxLocals) {
            super.visitMaxs(needsStack ? maxStack + GUARD_STACK_SIZE : maxStack, maxLocals);
        }

        private void guardField(String name, String descriptor) {
            if (name.equals("get")) {
                callGuard("beforeFieldRead", FIELD_GUARD, DUP2, POP);
            } else if (name.equals("setLong") || name.equals("setDouble")) {
                callGuard("beforeFieldWrite", FIELD_GUARD, DUP2_X2, POP2, DUP2_X2, POP);
            } else if (name.startsWith("set") && Type.getArgumentCount(descriptor) == 2) {
                callGuard("beforeFieldWrite", FIELD_GUARD, DUP2_X1, POP2, DUP_X2);
            }
        }

        private void guardSetter(String owner, String name, String descriptor, boolean isStatic) {
            if (!SharedSetters.isMutatorName(name) || ProcessStateGuard.findEffect(owner, name) != null) {
                return;
            }
            boolean mayBeSetter = isSharedClass(owner)
                    // ProcessStateRewriter guards the others.
                    ? !(isStatic && descriptor.endsWith(")V")) && SharedSetters.containsMethod(owner, name)
                    : isStatic && !GUARD_OWNER.matcher(owner).matches() && !(extendsObject && owner.equals(className));
            if (mayBeSetter) {
                pushMember(owner, name);
                callGuard("beforeSetter", "([Ljava/lang/Object;Ljava/lang/String;)V");
            }
        }

        private static boolean isSharedClass(String name) {
            return HadoopClassPath.mayBeShared(name) && HadoopClassPath.takesPrecedence(name, false);
        }

        /** Pushes an empty array of {@code owner}, since a class file before version 49 cannot load a class constant. */
        private void pushMember(String owner, String name) {
            super.visitInsn(ICONST_0);
            super.visitTypeInsn(ANEWARRAY, owner);
            super.visitLdcInsn(name);
        }

        private void callGuard(String name, String descriptor, int... precedingOpcodes) {
            needsStack = true;
            for (int opcode : precedingOpcodes) {
                super.visitInsn(opcode);
            }
            super.visitMethodInsn(INVOKESTATIC, GUARD, name, descriptor, false);
        }
    }
}
