package dev.cordon.analysis.closure;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.MemberUse;
import dev.cordon.protocol.untrusted.ClassFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** Finds code whose results may show that an object has a stand-in's class instead of a library's. */
public final class ClassObservations {
    /** The objects of the libraries have these supertypes, and their stand-ins do not. */
    private static final Pattern ABSENT_SUPERTYPES =
            Pattern.compile("java/(util/HashMap|io/Externalizable|lang/Cloneable)");

    /** These catch the exceptions in whose messages the platform names classes and methods. */
    private static final Pattern JVM_EXCEPTIONS = Pattern.compile(
            "java/(lang|util)/(Throwable|(Runtime|NullPointer|ClassCast|IllegalArgument|IllegalFormat\\w*)?Exception)");

    static final String STAND_IN_PREFIX = "dev/cordon/runtime/";
    private static final String CAST_EXCEPTION = "java/lang/ClassCastException";

    /** {@code action} is a verb phrase. */
    public record Observation(JobMethod method, AbstractInsnNode instruction, String action) {}

    private ClassObservations() {}

    /** Returns the first one in {@code reachedMethods}, which belong to {@code hierarchy}. */
    public static Optional<Observation> findObservation(ClassHierarchy hierarchy, Set<JobMethod> reachedMethods) {
        Optional<Observation> reflection = reachedMethods.stream()
                .sorted(Comparator.comparing(method -> method.owner() + method.node().name + method.node().desc))
                .flatMap(method -> DeclaredArguments.findObjectArgument(hierarchy, method).stream()
                        .map(call -> new Observation(method, call, "lets a declared library inspect an object")))
                .findFirst();
        return reflection.or(() -> findInClosure(hierarchy, reachedMethods));
    }

    private static Optional<Observation> findInClosure(ClassHierarchy hierarchy, Set<JobMethod> reachedMethods) {
        if (reachedMethods.stream().noneMatch(ClassObservations::hasCandidate)) {
            return Optional.empty();
        }
        List<ClassNode> classes = new ArrayList<>();
        for (ClassFile classFile : ClassClosure.extractClasses(hierarchy, reachedMethods, List.of())) {
            classes.add(new ClassNode());
            new ClassReader(classFile.getBytecode().toByteArray()).accept(classes.getLast(), 0);
        }
        TextFlowBuilder flow;
        try {
            flow = new TextFlowBuilder(hierarchy, classes);
        } catch (AnalyzerException e) {
            throw new IllegalStateException("The mapper's analysis has interpreted the same methods", e);
        }
        return classes.stream()
                .flatMap(node -> node.methods.stream().map(method -> new JobMethod(node.name, method)))
                .flatMap(method -> findInMethod(method, flow).stream())
                .findFirst();
    }

    private static boolean hasCandidate(JobMethod method) {
        return method.node().tryCatchBlocks.stream().anyMatch(ClassObservations::catchesJvmException)
                || MemberUse.listUses(method).stream().anyMatch(ClassObservations::isClassRead)
                || List.of(method.node().instructions.toArray()).stream().anyMatch(ClassObservations::showsStandIn);
    }

    private static Optional<Observation> findInMethod(JobMethod method, TextFlowBuilder flow) {
        for (TryCatchBlockNode block : method.node().tryCatchBlocks) {
            if (CAST_EXCEPTION.equals(block.type)) {
                return Optional.of(new Observation(method, block.handler, "catches a ClassCastException"));
            }
            if (catchesJvmException(block) && flow.readsExceptionText()) {
                return Optional.of(new Observation(method, block.handler, "uses the message of an exception"));
            }
        }
        for (MemberUse use : MemberUse.listUses(method)) {
            // The flow does not follow the result of a method reference.
            if (isClassRead(use)
                    && (use.instruction() instanceof InvokeDynamicInsnNode || flow.readsClassName(use.instruction()))) {
                return Optional.of(new Observation(method, use.instruction(), "uses the class of an object"));
            }
        }
        return List.of(method.node().instructions.toArray()).stream()
                .filter(ClassObservations::showsStandIn)
                .findFirst()
                .map(test -> new Observation(method, test, "tests or names a class"));
    }

    private static boolean catchesJvmException(TryCatchBlockNode block) {
        return block.type != null && JVM_EXCEPTIONS.matcher(block.type).matches();
    }

    private static boolean isClassRead(MemberUse use) {
        return use.name().equals("getClass");
    }

    private static boolean showsStandIn(AbstractInsnNode instruction) {
        return switch (instruction) {
            case TypeInsnNode test
            when test.getOpcode() == Opcodes.INSTANCEOF ->
                ABSENT_SUPERTYPES.matcher(test.desc).matches();
            case LdcInsnNode literal
            when literal.cst instanceof Type type && type.getSort() == Type.OBJECT ->
                type.getInternalName().startsWith(STAND_IN_PREFIX)
                        && literal.getNext() instanceof MethodInsnNode call
                        && call.name.matches("get\\w*Name|toString");
            default -> false;
        };
    }
}
