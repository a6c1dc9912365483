package dev.cordon.jvm;

import com.google.common.collect.Streams;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the <em>setters</em> of the classes that all jobs share, from their bytecode:
 *
 * <ul>
 *   <li>a static method, without a result or with a mutator's name, that assigns a static field or changes an object in one,
 *       itself, through other methods of its class, or through another class's setter;
 *   <li>an instance method with a mutator's name that assigns a static field, or changes a singleton.
 * </ul>
 */
final class SharedSetters implements Opcodes {
    /** These change only a cache or the log, end the task, or have their own isolation. */
    private static final Pattern HARMLESS_METHOD =
            Pattern.compile("java/util/(Collections\\.shuffle|ResourceBundle\\.clearCache)"
                    + "|java/(lang/(Runtime|ClassLoader)|util/concurrent/locks/LockSupport)\\..*|java/beans/Introspector\\.flush.*"
                    + "|org/apache/hadoop/(util/ShutdownHookManager\\.\\w+Hook|mapreduce/util/ConfigUtil\\.loadResources)"
                    + "|org/apache/hadoop/(conf/Configuration\\.dumpConfiguration|util/ExitUtil\\..*)"
                    + "|org/(slf4j|apache/commons/logging)/.*");

    private static final Pattern CONTAINER_DESCRIPTOR = Pattern.compile("Ljava/util/.*(Map|Set|List|Atomic\\w+);");
    private static final Pattern CONTAINER_MUTATOR = Pattern.compile("(put|add|set|remove|clear|compareAndSet).*");
    private static final Pattern MUTATOR_NAME = Pattern.compile(
            "(put|add|set|remove|clear|reset|define|(un|de)?register|(en|dis)able|install|override|init(ialize)?)([A-Z].*)?");

    private static final Map<String, Set<String>> SETTERS_BY_CLASS = new ConcurrentHashMap<>();

    private SharedSetters() {}

    /** Whether the class with the internal name {@code owner} declares or inherits a setter {@code name}. */
    static boolean containsMethod(String owner, String name) {
        return HadoopClassPath.mayBeShared(owner) && getSetters(owner).contains(name);
    }

    static boolean isMutatorName(String name) {
        return MUTATOR_NAME.matcher(name).matches();
    }

    private static Set<String> getSetters(String owner) {
        Set<String> names = SETTERS_BY_CLASS.get(owner);
        if (names == null) {
            // This recurses, so it must not hold the map's lock.
            names = readSetters(owner);
            SETTERS_BY_CLASS.put(owner, names);
        }
        return names;
    }

    private static Set<String> readSetters(String owner) {
        if (!(readClass(owner) instanceof ClassNode node)) {
            return Set.of();
        }
        Set<String> names = new HashSet<>(node.superName == null ? Set.of() : getSetters(node.superName));
        for (MethodNode method : node.methods) {
            if ((method.access & (ACC_PUBLIC | ACC_PROTECTED)) != 0 && isSetter(node, method, new HashSet<>())) {
                names.add(method.name);
            }
        }
        return Set.copyOf(names);
    }

    private static @Nullable ClassNode readClass(String name) {
        if (!(HadoopClassPath.readClassFile(name) instanceof byte[] classFile)) {
            return null;
        }
        ClassNode node = new ClassNode();
        new ClassReader(classFile).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        return node;
    }

    private static boolean isSetter(ClassNode node, MethodNode method, Set<String> visitedMethods) {
        if (HARMLESS_METHOD.matcher(node.name + "." + method.name).matches()) {
            return false;
        }
        if ((method.access & ACC_STATIC) != 0) {
            return (method.desc.endsWith(")V") || isMutatorName(method.name))
                    && changesStaticState(node, method, visitedMethods);
        }
        return isMutatorName(method.name)
                && (hasInstruction(method, instruction -> instruction.getOpcode() == PUTSTATIC)
                        || (isSingleton(node) && hasInstruction(method, SharedSetters::changesObject)));
    }

    /** A static field of the class holds an instance, and other code can create none. */
    private static boolean isSingleton(ClassNode node) {
        return node.fields.stream()
                        .anyMatch(field -> (field.access & ACC_STATIC) != 0 && field.desc.equals("L" + node.name + ";"))
                && node.methods.stream()
                        .noneMatch(method -> method.name.equals("<init>") && (method.access & ACC_PUBLIC) != 0);
    }

    private static boolean changesStaticState(ClassNode node, MethodNode method, Set<String> visitedMethods) {
        if (!visitedMethods.add(node.name + "." + method.name + method.desc)) {
            return false;
        }
        if (hasInstruction(method, SharedSetters::readsStaticContainer)
                && hasInstruction(method, SharedSetters::changesContainer)) {
            return true;
        }
        return hasInstruction(
                method,
                instruction -> instruction.getOpcode() == PUTSTATIC
                        || (instruction instanceof FieldInsnNode field
                                && field.getOpcode() == GETSTATIC
                                && hasInstruction(method, use -> changesObjectOf(use, field.desc)))
                        || (instruction instanceof MethodInsnNode call && callsSetter(node, call, visitedMethods)));
    }

    private static boolean callsSetter(ClassNode caller, MethodInsnNode call, Set<String> visitedMethods) {
        boolean isOwn = call.owner.equals(caller.name);
        ClassNode owner = isOwn ? caller : isMutatorName(call.name) ? readClass(call.owner) : null;
        return owner != null
                && owner.methods.stream()
                        .filter(callee -> callee.name.equals(call.name) && callee.desc.equals(call.desc))
                        .anyMatch(callee -> isOwn
                                ? changesStaticState(owner, callee, visitedMethods)
                                : isSetter(owner, callee, visitedMethods));
    }

    private static boolean hasInstruction(MethodNode method, Predicate<AbstractInsnNode> test) {
        return Streams.stream(method.instructions).anyMatch(test);
    }

    private static boolean changesObject(AbstractInsnNode instruction) {
        return instruction.getOpcode() == PUTFIELD || changesContainer(instruction);
    }

    /** Whether {@code instruction} changes some object whose type has {@code descriptor}. */
    private static boolean changesObjectOf(AbstractInsnNode instruction, String descriptor) {
        return switch (instruction) {
            case FieldInsnNode field -> field.getOpcode() == PUTFIELD && descriptor.equals("L" + field.owner + ";");
            case MethodInsnNode call ->
                call.getOpcode() != INVOKESTATIC
                        && descriptor.equals("L" + call.owner + ";")
                        && isMutatorName(call.name);
            default -> false;
        };
    }

    private static boolean readsStaticContainer(AbstractInsnNode instruction) {
        return instruction instanceof FieldInsnNode field
                && field.getOpcode() == GETSTATIC
                && CONTAINER_DESCRIPTOR.matcher(field.desc).matches();
    }

    private static boolean changesContainer(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call
                && call.owner.startsWith("java/util/")
                && CONTAINER_MUTATOR.matcher(call.name).matches();
    }
}
