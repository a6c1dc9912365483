package dev.cordon.analysis.rewrite;

import dev.cordon.analysis.JobCode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Decides whether a member reference stays within job code. Not thread-safe. */
final class ClassHierarchy {
    private final JobCode code;
    /** Names and descriptors of the methods that any job class inherits from library code, or overrides. */
    private final Set<String> inheritedLibraryMethods = new HashSet<>();

    private final Set<String> visitedLibraryTypes = new HashSet<>();
    private final Map<String, Declarations> declarationsByClass = new HashMap<>();

    /** Members are named with their descriptors. */
    private record Declarations(String superName, boolean isInterface, Set<String> members) {}

    ClassHierarchy(JobCode code) {
        this.code = code;
        for (String className : code.getClassNames()) {
            ClassReader reader = new ClassReader(code.findClassFile(className));
            addLibraryType(reader.getSuperName());
            for (String interfaceName : reader.getInterfaces()) {
                addLibraryType(interfaceName);
            }
        }
    }

    boolean mayBeCalledByLibrary(String name, String descriptor) {
        return inheritedLibraryMethods.contains(name + descriptor);
    }

    /** Whether every method that the call can reach is job code. */
    boolean isJobMethod(String owner, String name, String descriptor) {
        return isJobClass(owner)
                && (name.equals("<init>")
                        || !mayBeCalledByLibrary(name, descriptor)
                        || isDeclaredInJobClass(owner, name + descriptor));
    }

    boolean isJobField(String owner, String name, String descriptor) {
        return isDeclaredInJobClass(owner, name + descriptor);
    }

    boolean isJobClass(String internalName) {
        return code.findClassFile(internalName) != null;
    }

    private boolean isDeclaredInJobClass(String owner, String member) {
        for (String className = owner; isJobClass(className); ) {
            Declarations declarations = declarationsByClass.computeIfAbsent(className, this::readDeclarations);
            // A class may implement a job interface with a method that it inherits from library code.
            if (declarations.isInterface()) {
                return false;
            }
            if (declarations.members().contains(member)) {
                return true;
            }
            className = declarations.superName();
        }
        return false;
    }

    private Declarations readDeclarations(String className) {
        ClassNode node = Objects.requireNonNull(code.readClass(className));
        Set<String> members = new HashSet<>();
        node.fields.forEach(field -> members.add(field.name + field.desc));
        node.methods.forEach(method -> members.add(method.name + method.desc));
        return new Declarations(node.superName, (node.access & Opcodes.ACC_INTERFACE) != 0, members);
    }

    private void addLibraryType(String internalName) {
        if (internalName == null || isJobClass(internalName) || !visitedLibraryTypes.add(internalName)) {
            return;
        }
        ClassNode node = code.readClass(internalName);
        if (node != null) {
            node.methods.stream()
                    .filter(method -> (method.access & Opcodes.ACC_PRIVATE) == 0)
                    .forEach(method -> inheritedLibraryMethods.add(method.name + method.desc));
            addLibraryType(node.superName);
            node.interfaces.forEach(this::addLibraryType);
        }
    }
}
