package dev.cordon.trusted.plan;

import dev.cordon.analysis.mapper.MapperAnalysis;
import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.runtime.date.SetupState;
import java.util.Set;
import java.util.TreeSet;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Decides whether a {@link SetupState} describes all that a mapper's records can read, and which static fields it needs. */
final class SetupStates {
    private SetupStates() {}

    /** The state omits a logger's name, Gson's options, and a formatter's table of texts and its resolver fields. */
    static boolean hasUndescribedState(MapperAnalysis mapper) {
        return mapper.reachedMethods().stream()
                .filter(method -> !LibraryRules.hasStandIns(method.owner()))
                .flatMap(method -> MemberUse.listUses(method).stream())
                .anyMatch(use -> (LibraryRules.isLogging(use.owner())
                                && use.name().equals("getName"))
                        || (use.owner().equals("com/google/gson/GsonBuilder") && !isInitializer(use.method(), mapper))
                        || (use.owner().startsWith("java/time/format/")
                                && (use.name().equals("withResolverFields")
                                        || use.descriptor().contains("Ljava/util/Map;"))));
    }

    /** Without mutable statics, setup leaves them as the class initializers do, which read no settings and no files. */
    static Set<String> listStaticFields(MapperAnalysis mapper, ClassHierarchy hierarchy) {
        Set<String> names = new TreeSet<>();
        if (!mapper.traits().getHasMutableStatics()) {
            return names;
        }
        mapper.laterMethods().stream()
                .flatMap(method -> MemberUse.listUses(method).stream())
                .filter(use -> use.instruction().getOpcode() == Opcodes.GETSTATIC)
                .forEach(use -> {
                    if (hierarchy.findFieldOwner(use.owner(), use.name()) instanceof String owner
                            && !LibraryRules.hasStandIns(owner)) {
                        names.add(owner + "." + use.name());
                    }
                });
        // A library finds the constants of an enum by reflection.
        for (JobMethod method : mapper.reachedMethods()) {
            if (hierarchy.findAnalyzedClass(method.owner()) instanceof ClassNode node
                    && !LibraryRules.hasStandIns(node.name)) {
                node.fields.stream()
                        .filter(field -> (field.access & Opcodes.ACC_ENUM) != 0)
                        .forEach(field -> names.add(node.name + "." + field.name));
            }
        }
        return names;
    }

    /** Whether {@code method} has no operand that could come from a setting, and cannot read a file. */
    private static boolean isInitializer(JobMethod method, MapperAnalysis mapper) {
        return method.node().name.equals("<clinit>")
                || ((method.node().name + method.node().desc).equals("<init>()V")
                        && !mapper.traits().getHasMutableStatics()
                        && !mapper.traits().getReadsFiles());
    }
}
