package dev.cordon.analysis.mapper;

import dev.cordon.analysis.DeadCode;
import dev.cordon.analysis.JobCode;
import dev.cordon.bytecode.ClassFiles;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import dev.cordon.protocol.job.PlacementReason;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Makes unproven instructions cost only the runs that reach them. A <em>trap</em> replaces such an instruction, and all
 * that follows only from it, with a call that ends the run. An instruction that only observes the clock or randomness
 * for a record stays, behind a call that defers the row in the untrusted pool.
 */
public final class TrapRewriter implements Opcodes {
    private static final String DEFER = "deferRow";
    private static final String STOP = "stopRun";

    /**
     * An unproven instruction.
     *
     * @param isObservation it belongs to a record, and changes nothing
     * @param isInInitializer a static initializer reaches it
     */
    public record Target(
            JobMethod method,
            AbstractInsnNode instruction,
            boolean isObservation,
            boolean isInInitializer,
            PlacementReason reason) {}

    private TrapRewriter() {}

    /**
     * Returns the class files that replace those of {@code targets}, which must be in job classes. Each trap passes its
     * index in {@code reasons}, to which its reason is added.
     */
    public static Map<String, byte[]> rewriteClasses(
            JobCode code, List<Target> targets, List<PlacementReason> reasons) {
        Map<String, ClassNode> classes = new TreeMap<>();
        Map<MethodNode, ClassNode> changedMethods = new LinkedHashMap<>();
        Map<AbstractInsnNode, MethodNode> methodsByInstruction = new LinkedHashMap<>();
        Map<AbstractInsnNode, Target> targetsByInstruction = new HashMap<>();
        for (Target target : targets) {
            JobMethod original = target.method();
            ClassNode node = classes.computeIfAbsent(
                    original.owner(),
                    name -> ClassFiles.readWithExpandedFrames(Objects.requireNonNull(code.findClassFile(name))));
            MethodNode method = ClassFiles.getMethod(node, original);
            AbstractInsnNode instruction =
                    method.instructions.get(original.node().instructions.indexOf(target.instruction()));
            changedMethods.put(method, node);
            methodsByInstruction.put(instruction, method);
            targetsByInstruction.merge(instruction, target, (first, second) -> first.isObservation() ? second : first);
        }
        methodsByInstruction.forEach((instruction, method) -> {
            Target target = Objects.requireNonNull(targetsByInstruction.get(instruction));
            InsnList trap = new InsnList();
            if (target.isObservation()) {
                trap.add(new MethodInsnNode(INVOKESTATIC, LibraryRules.TRAPS, DEFER, "()V"));
            } else {
                trap.add(new IntInsnNode(SIPUSH, reasons.size()));
                trap.add(new MethodInsnNode(INVOKESTATIC, LibraryRules.TRAPS, STOP, "(I)Ljava/lang/Error;"));
                trap.add(new InsnNode(ATHROW));
                method.maxStack++;
            }
            reasons.add(target.reason());
            method.instructions.insertBefore(instruction, trap);
        });
        changedMethods.forEach((method, node) -> DeadCode.removeFrom(node.name, method));
        return ClassFiles.writeClasses(classes);
    }

    public static boolean isTrap(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call
                && call.owner.equals(LibraryRules.TRAPS)
                && call.name.equals(STOP);
    }

    /** Whether the untrusted pool defers a row before it reaches {@code instruction}. */
    static boolean isDeferred(AbstractInsnNode instruction) {
        return instruction.getPrevious() instanceof MethodInsnNode call
                && call.owner.equals(LibraryRules.TRAPS)
                && call.name.equals(DEFER);
    }
}
