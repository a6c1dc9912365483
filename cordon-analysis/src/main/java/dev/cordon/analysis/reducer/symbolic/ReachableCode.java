package dev.cordon.analysis.reducer.symbolic;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.bytecode.Reachability;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** What the job code that a task can reach shows about objects that were created before the analyzed call. */
final class ReachableCode {
    private static final Pattern REFLECTIVE_WRITERS = Pattern.compile("java/lang/reflect/Field\\.set"
            + "|java/lang/invoke/MethodHandles\\$Lookup\\.\\w*(Setter|VarHandle)"
            + "|(java/util/concurrent/atomic/AtomicReferenceFieldUpdater|sun/misc/Unsafe|.*/reflect/FieldUtils)\\..*");

    private final boolean mayWriteFieldsReflectively;
    private final boolean mayParseTimeZones;
    /** With all their supertypes. */
    private final Set<String> instantiatedTypes = new HashSet<>();

    ReachableCode(ClassHierarchy classes, List<String> rootClasses) {
        List<MemberUse> uses = Reachability.listUses(classes, rootClasses);
        for (MemberUse use : uses) {
            if (use.instruction() instanceof InvokeDynamicInsnNode site
                    && site.bsm.getOwner().endsWith("/LambdaMetafactory")) {
                instantiatedTypes.addAll(
                        classes.getSupertypes(Type.getReturnType(site.desc).getInternalName()));
            }
            if (use.name().equals("<init>")
                    && (classes.isJobClass(use.owner()) || use.owner().startsWith("java/util/concurrent/atomic/"))) {
                instantiatedTypes.addAll(classes.getSupertypes(use.owner()));
            }
        }
        mayWriteFieldsReflectively = uses.stream()
                .anyMatch(use -> REFLECTIVE_WRITERS
                        .matcher(use.owner() + "." + use.name())
                        .matches());
        mayParseTimeZones = uses.stream()
                .filter(use -> LibraryRules.isDateFormat(use.owner()))
                .filter(use -> use.name().matches("<init>|apply\\w*Pattern|get\\w*Instance"))
                .anyMatch(use -> !hasPatternWithoutZone(use));
    }

    /** Whether a reference of the type {@code libraryClass} may refer to a lambda, a job object or an atomic number. */
    boolean instantiatesSubtype(String libraryClass) {
        return instantiatedTypes.contains(libraryClass);
    }

    /** Whether a field may be assigned by other means than an instruction that names it. */
    boolean mayWriteFieldsReflectively() {
        return mayWriteFieldsReflectively;
    }

    /** Whether a date format may have a zone in its pattern. Parsing then changes the zone of the format. */
    boolean mayParseTimeZones() {
        return mayParseTimeZones;
    }

    private static boolean hasPatternWithoutZone(MemberUse use) {
        if (!(use.instruction() instanceof MethodInsnNode call) || !call.desc.startsWith("(Ljava/lang/String;")) {
            return false;
        }
        JobMethod method = use.method();
        return FieldOrigins.getSources(
                        method.node(),
                        FieldOrigins.analyzeSources(method.owner(), method.node()),
                        call,
                        Type.getArgumentCount(call.desc) - 1)
                .stream()
                .allMatch(source -> source instanceof LdcInsnNode constant
                        && constant.cst instanceof String pattern
                        && pattern.replaceAll("'[^']*'", "").matches("[^zZ]*"));
    }
}
