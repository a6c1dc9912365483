package dev.cordon.runtime.vector;

import static dev.cordon.runtime.vector.UntraceableException.require;

import dev.cordon.runtime.hadoop.JobClassLoader;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/** Resolves the symbolic references of a job's unmodified bytecode. */
final class JobClasses {
    private final JobClassLoader loader;
    private final Map<Class<?>, @Nullable ClassNode> nodes = new HashMap<>();

    private record Declaration(Class<?> owner, MethodNode method) {}

    JobClasses(JobClassLoader loader) {
        this.loader = loader;
    }

    ClassLoader getLoader() {
        return loader;
    }

    boolean isJobClass(Class<?> type) {
        return type.getClassLoader() == loader;
    }

    Class<?> loadClass(String internalName, boolean initializes) throws ClassNotFoundException {
        return Class.forName(internalName.replace('/', '.'), initializes, loader);
    }

    /** Returns the method of a job class that {@code type} declares or inherits, or null. */
    @Nullable
    MethodNode findMethod(Class<?> type, String name, String descriptor) {
        return findDeclaration(type, name, descriptor) instanceof Declaration found ? found.method : null;
    }

    /** As {@link #findMethod}, for a virtual call of a method of {@code owner} on an instance of {@code receiver}. */
    @Nullable
    MethodNode selectMethod(Class<?> owner, Class<?> receiver, String name, String descriptor) {
        Declaration resolved = findDeclaration(owner, name, descriptor);
        if (resolved != null && Modifier.isPrivate(resolved.method.access)) {
            return resolved.method;
        }
        Declaration selected = findDeclaration(receiver, name, descriptor);
        if (selected == null) {
            return null;
        }
        require((selected.method.access & (Modifier.PRIVATE | Modifier.STATIC)) == 0);
        // A package-private method is not overridden from another package.
        require(resolved == null
                || (resolved.method.access & (Modifier.PUBLIC | Modifier.PROTECTED)) != 0
                || resolved.owner.getPackageName().equals(selected.owner.getPackageName()));
        return selected.method;
    }

    /** Resolves a field of a job class, or a public constant of a library class. */
    Field resolveField(Class<?> owner, String name, String descriptor) throws NoSuchFieldException {
        for (Class<?> type = owner; type != null && isJobClass(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (field.getName().equals(name)
                        && field.getType().descriptorString().equals(descriptor)) {
                    field.setAccessible(true);
                    return field;
                }
            }
            // An interface's constant hides a field of the superclass.
            for (Class<?> implemented : type.getInterfaces()) {
                for (Field constant : implemented.getFields()) {
                    require(!constant.getName().equals(name));
                }
            }
        }
        Field field = owner.getField(name);
        require(Modifier.isStatic(field.getModifiers()) && Modifier.isFinal(field.getModifiers()));
        return field;
    }

    private @Nullable Declaration findDeclaration(Class<?> start, String name, String descriptor) {
        for (Class<?> type = start; type != null && isJobClass(type); type = type.getSuperclass()) {
            ClassNode node = nodes.computeIfAbsent(
                    type,
                    missing -> loader.getCode().readClass(missing.getName().replace('.', '/')));
            if (node == null) {
                throw new UntraceableException();
            }
            for (MethodNode method : node.methods) {
                if (method.name.equals(name) && method.desc.equals(descriptor)) {
                    return new Declaration(type, method);
                }
            }
        }
        return null;
    }
}
