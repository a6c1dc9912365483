package dev.cordon.runtime.hadoop;

import dev.cordon.jvm.JdbcDrivers;
import dev.cordon.jvm.ProcessStateGuard;
import dev.cordon.jvm.SqlStatements;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.sql.Statement;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/** Guards a change of a file, or a write outside the cluster, that job code makes through reflection or a method handle. */
public final class ReflectionGuard {
    private interface CallGuard {
        /** {@code operands} are the receiver, if any, and the arguments. */
        void checkOperands(@Nullable Object[] operands);
    }

    private static final ClassValue<Map<Executable, Optional<CallGuard>>> GUARDS = new ClassValue<>() {
        @Override
        protected Map<Executable, Optional<CallGuard>> computeValue(Class<?> declaringClass) {
            return new ConcurrentHashMap<>();
        }
    };

    private ReflectionGuard() {}

    public static void beforeCall(Method method, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
        checkCall(method, Modifier.isStatic(method.getModifiers()) ? 0 : 1, receiver, arguments);
    }

    public static void beforeCall(Constructor<?> constructor, @Nullable Object @Nullable [] arguments) {
        checkCall(constructor, 0, null, arguments);
    }

    private static void checkCall(
            Executable target, int receiverCount, @Nullable Object receiver, @Nullable Object @Nullable [] arguments) {
        int argumentCount = arguments == null ? 0 : arguments.length;
        // With another number of arguments, the job's own call fails.
        if (findGuard(target).orElse(null) instanceof CallGuard guard && argumentCount == target.getParameterCount()) {
            @Nullable Object[] operands = new Object[receiverCount + argumentCount];
            if (receiverCount > 0) {
                operands[0] = receiver;
            }
            if (arguments != null) {
                System.arraycopy(arguments, 0, operands, receiverCount, argumentCount);
            }
            guard.checkOperands(operands);
        }
    }

    /** Returns {@code handle} itself unless its target needs a guard. */
    public static MethodHandle guardHandle(MethodHandle handle) throws NoSuchMethodException, IllegalAccessException {
        Executable target;
        try {
            target = MethodHandles.reflectAs(Executable.class, handle);
        } catch (IllegalArgumentException | LinkageError e) {
            // The target is signature polymorphic, or its class refers to a missing one.
            return handle;
        }
        if (!(findGuard(target).orElse(null) instanceof CallGuard guard)) {
            return handle;
        }
        MethodHandle check = MethodHandles.lookup()
                .findVirtual(CallGuard.class, "checkOperands", MethodType.methodType(void.class, Object[].class))
                .bindTo(guard)
                .asCollector(Object[].class, handle.type().parameterCount())
                .asType(handle.type().changeReturnType(void.class));
        return GuardedHandles.addCheck(handle, check);
    }

    private static Optional<CallGuard> findGuard(Executable target) {
        return GUARDS.get(target.getDeclaringClass()).computeIfAbsent(target, ReflectionGuard::createGuard);
    }

    private static Optional<CallGuard> createGuard(Executable target) {
        String owner = Type.getInternalName(target.getDeclaringClass());
        String name = target instanceof Method ? target.getName() : "<init>";
        String descriptor = switch (target) {
            case Method method -> Type.getMethodDescriptor(method);
            case Constructor<?> constructor -> Type.getConstructorDescriptor(constructor);
        };
        String description = LocalFileRewriter.describeMethod(owner, name);
        if (LocalFileRewriter.mayChangeFile(owner + "." + name + descriptor)) {
            return Optional.of(operands -> LocalFileGuard.beforeChange(description, operands));
        }
        if (LocalFileRewriter.usesSocket(owner, name)) {
            return Optional.of(_ -> JobGuard.beforeRawWrite(description));
        }
        if (Statement.class.isAssignableFrom(target.getDeclaringClass())
                && name.matches("execute(Query)?")
                && target.getParameterCount() <= 1) {
            return exemptJdbcDrivers(
                    name.equals("execute")
                            ? operands -> SqlStatements.beforeExecute(operands[operands.length - 1])
                            : operands -> SqlStatements.beforeExecuteQuery(operands[operands.length - 1]));
        }
        return ProcessStateGuard.findEffect(owner, name) == ProcessStateGuard.Effect.WRITES_EXTERNALLY
                ? exemptJdbcDrivers(_ -> ProcessStateGuard.beforeCall(owner, name))
                : Optional.empty();
    }

    /** A connection pool's proxy forwards a call that was already inspected. */
    private static Optional<CallGuard> exemptJdbcDrivers(CallGuard guard) {
        return Optional.of(operands -> {
            if (!JdbcDrivers.isCaller()) {
                guard.checkOperands(operands);
            }
        });
    }
}
