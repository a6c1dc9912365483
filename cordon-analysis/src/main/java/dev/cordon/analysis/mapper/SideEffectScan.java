package dev.cordon.analysis.mapper;

import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Looks for a call outside the allow-list in the code that a class may reach. Each method returns true on a hit. */
final class SideEffectScan {
    private static final Set<String> HARMLESS_CLASSES =
            Set.of("org/apache/hadoop/mapreduce/lib/output/MultipleOutputs", "java/util/Random");

    private final ClassHierarchy hierarchy;
    private final Set<String> scannedClasses = new HashSet<>();
    private final Set<JobMethod> scannedMethods = new HashSet<>();

    SideEffectScan(ClassHierarchy hierarchy) {
        this.hierarchy = hierarchy;
    }

    /** Scans every instance method, since any of them may be called on an instance. */
    boolean scanClass(String name) {
        if (!scannedClasses.add(name)) {
            return false;
        }
        for (String supertype : hierarchy.getSupertypes(name)) {
            ClassNode node = hierarchy.isJobClass(supertype) ? hierarchy.findClass(supertype) : null;
            for (MethodNode method : node == null ? Set.<MethodNode>of() : node.methods) {
                if ((method.access & Opcodes.ACC_STATIC) == 0 && scanMethod(new JobMethod(supertype, method))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean scanMethod(JobMethod method) {
        if (!scannedMethods.add(method)) {
            return false;
        }
        if (method.hasAccess(Opcodes.ACC_NATIVE) || scanInitializer(method.owner())) {
            return true;
        }
        for (AbstractInsnNode instruction : method.node().instructions) {
            if (scanInstruction(instruction)) {
                return true;
            }
        }
        return false;
    }

    private boolean scanInstruction(AbstractInsnNode instruction) {
        if (instruction instanceof InvokeDynamicInsnNode dynamic) {
            for (Object argument : dynamic.bsmArgs) {
                if (argument instanceof Handle handle
                        && handle.getTag() >= Opcodes.H_INVOKEVIRTUAL
                        && scanCall(handle.getOwner(), handle.getName(), handle.getDesc())) {
                    return true;
                }
            }
        }
        return (instruction instanceof MethodInsnNode call && scanCall(call.owner, call.name, call.desc))
                || (instruction instanceof FieldInsnNode field && scanInitializer(field.owner));
    }

    private boolean scanInitializer(String owner) {
        JobMethod initializer = hierarchy.findMethod(owner, "<clinit>", "()V");
        return initializer != null && scanMethod(initializer);
    }

    private boolean scanCall(String owner, String name, String descriptor) {
        JobMethod method = hierarchy.findMethod(owner, name, descriptor);
        if (method != null) {
            return hierarchy.isJobClass(method.owner())
                    && (scanMethod(method) || (name.equals("<init>") && scanClass(owner)));
        }
        String library = hierarchy.getLibrarySuperclass(owner);
        return !FrameworkCalls.isFramework(library)
                && !HARMLESS_CLASSES.contains(library)
                && !LibraryRules.isAllowed(hierarchy, library, name, descriptor);
    }
}
