package dev.cordon.jvm;

import com.google.common.collect.ImmutableCollection;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Primitives;
import dev.cordon.jvm.ProcessStateGuard.Effect;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Tells the listener of {@link ProcessStateGuard} when job code gets write access to the static state of a shared class. {@link
 * SharedStateRewriter} inserts the calls. Each {@code ownerArray} has the class that an instruction names as its component type.
 */
public final class SharedStateGuard {
    private static final Pattern IMMUTABLE_COLLECTION =
            Pattern.compile("java\\.util\\.(Collections\\$(Empty|Unmodifiable|Singleton)|ImmutableCollections).*");

    /** The internal names of the shared classes among a class and its superclasses, and the names of their static fields. */
    private record SharedSupertypes(List<String> classNames, Predicate<String> fieldNames) {}

    private static final ClassValue<SharedSupertypes> SUPERTYPES = new ClassValue<>() {
        @Override
        protected SharedSupertypes computeValue(Class<?> type) {
            List<Class<?>> shared = Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .filter(supertype -> supertype != Object.class && isShared(supertype))
                    .toList();
            List<String> classNames = shared.stream().map(Type::getInternalName).toList();
            try {
                return new SharedSupertypes(
                        classNames,
                        shared.stream()
                                .flatMap(supertype -> Arrays.stream(supertype.getDeclaredFields()))
                                .filter(field -> Modifier.isStatic(field.getModifiers())
                                        && !Modifier.isPrivate(field.getModifiers()))
                                .map(Field::getName)
                                .collect(Collectors.toUnmodifiableSet())::contains);
            } catch (LinkageError _) {
                // A field has the type of an absent optional class, so any name may be shared.
                return new SharedSupertypes(classNames, _ -> true);
            }
        }
    };

    private SharedStateGuard() {}

    public static void beforeStaticWrite(Object[] ownerArray, String name) {
        if (getSupertypes(ownerArray).fieldNames().test(name)) {
            reportChange("putstatic on", ownerArray.getClass().getComponentType(), name);
        }
    }

    /** No guard follows {@code value}, so its read counts as a change. */
    public static void afterStaticRead(@Nullable Object value, Object[] ownerArray, String name) {
        if (getSupertypes(ownerArray).fieldNames().test(name) && !isImmutable(value)) {
            reportChange("getstatic on the mutable", ownerArray.getClass().getComponentType(), name);
        }
    }

    public static void beforeSetter(Object[] ownerArray, String name) {
        for (String owner : getSupertypes(ownerArray).classNames()) {
            if (SharedSetters.containsMethod(owner, name)) {
                ProcessStateGuard.beforeCall(owner, name);
                return;
            }
        }
    }

    public static void beforeFieldWrite(@Nullable Field field) {
        if (field != null && isSharedStatic(field)) {
            reportChange("Field.set on", field.getDeclaringClass(), field.getName());
        }
    }

    public static void beforeFieldRead(@Nullable Field field) {
        if (field != null && isSharedStatic(field) && mayExposeState(field)) {
            reportChange("Field.get on the mutable", field.getDeclaringClass(), field.getName());
        }
    }

    public static void beforeStaticHandle(@Nullable Class<?> owner) {
        if (owner != null && !SUPERTYPES.get(owner).classNames().isEmpty()) {
            reportChange("Lookup.findStaticVarHandle on", owner, "*");
        }
    }

    public static void beforeBind(@Nullable Object receiver, @Nullable String name) {
        if (receiver != null && name != null) {
            SUPERTYPES
                    .get(receiver.getClass())
                    .classNames()
                    .forEach(owner -> ProcessStateGuard.beforeCall(owner, name));
        }
    }

    /** {@link ProcessStateGuard#beforeInvoke} covers the public static methods. */
    public static void beforeInvoke(@Nullable Method method) {
        if (method == null || !isShared(method.getDeclaringClass())) {
            return;
        }
        String owner = Type.getInternalName(method.getDeclaringClass());
        if (Modifier.isStatic(method.getModifiers())) {
            if (!Modifier.isPublic(method.getModifiers())) {
                reportChange("the internal method", method.getDeclaringClass(), method.getName());
            } else if (owner.equals("java/lang/System") && method.getName().equals("getProperties")) {
                ProcessStateGuard.notifyListener("System.getProperties", Effect.REPLACES_STATE);
            }
        } else if (SharedSetters.isMutatorName(method.getName())
                && SharedSetters.containsMethod(owner, method.getName())) {
            ProcessStateGuard.beforeCall(owner, method.getName());
        }
    }

    /** The creation of {@code handle} counts as a call of its target. */
    public static void afterLookup(MethodHandle handle) {
        Member member;
        try {
            member = MethodHandles.reflectAs(Member.class, handle);
        } catch (IllegalArgumentException _) {
            // It is bound, or invokes another handle.
            return;
        } catch (LinkageError _) {
            // Another member names an absent optional class, so the target is unknown.
            ProcessStateGuard.notifyListener(
                    "a method handle of an incomplete class", ProcessStateGuard.Effect.CHANGES_SHARED_CLASS);
            return;
        }
        if (member instanceof Field field) {
            if (handle.type().returnType() == void.class) {
                beforeFieldWrite(field);
            } else {
                beforeFieldRead(field);
            }
        } else if (isShared(member.getDeclaringClass())) {
            ProcessStateGuard.beforeCall(
                    Type.getInternalName(member.getDeclaringClass()),
                    member instanceof Constructor ? "<init>" : member.getName());
            beforeInvoke(member instanceof Method method ? method : null);
        }
    }

    private static SharedSupertypes getSupertypes(Object[] ownerArray) {
        return SUPERTYPES.get(ownerArray.getClass().getComponentType());
    }

    private static boolean isShared(Class<?> type) {
        ClassLoader loader = type.getClassLoader();
        return (loader == null
                        || loader == ClassLoader.getPlatformClassLoader()
                        || loader == SharedStateGuard.class.getClassLoader())
                && HadoopClassPath.mayBeShared(Type.getInternalName(type));
    }

    private static boolean isSharedStatic(Field field) {
        return Modifier.isStatic(field.getModifiers()) && isShared(field.getDeclaringClass());
    }

    /** A public field is treated as in an instruction. Any other object in an internal field may be the class's state. */
    private static boolean mayExposeState(Field field) {
        if (Modifier.isPublic(field.getModifiers())
                && !SharedStateRewriter.mayBeMutable(Type.getDescriptor(field.getType()))) {
            return false;
        }
        try {
            return !isImmutable(field.get(null));
        } catch (IllegalAccessException _) {
            // The JDK's internal fields are closed to the job too.
            return !field.getDeclaringClass().getModule().isNamed();
        }
    }

    private static boolean isImmutable(@Nullable Object value) {
        return value == null
                || value instanceof String
                || value instanceof Enum
                || value instanceof Class
                || value instanceof ImmutableCollection
                || value instanceof ImmutableMap
                || Primitives.isWrapperType(value.getClass())
                || (value.getClass().isArray() && Array.getLength(value) == 0)
                || IMMUTABLE_COLLECTION.matcher(value.getClass().getName()).matches();
    }

    private static void reportChange(String access, Class<?> owner, String name) {
        ProcessStateGuard.notifyListener(access + " " + owner.getName() + "." + name, Effect.CHANGES_SHARED_CLASS);
    }
}
