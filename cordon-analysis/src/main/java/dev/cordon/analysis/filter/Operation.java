package dev.cordon.analysis.filter;

import com.google.common.collect.Iterables;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.flow.DefUseGraph;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** An instruction, and for each operand the instructions and parameters that may give it. */
record Operation(JobMethod method, AbstractInsnNode instruction, List<Set<AbstractInsnNode>> operands) {
    static final String LAMBDA_FACTORY = "java/lang/invoke/LambdaMetafactory";

    /**
     * Lists the instructions of {@code method}, less those that only move a value, or cast it to another type than String.
     *
     * @param isListedLoad accepts the reads of local variables that are listed nevertheless
     */
    static List<Operation> listOperations(JobMethod method, Predicate<AbstractInsnNode> isListedLoad)
            throws AnalyzerException {
        Predicate<AbstractInsnNode> isUnlisted = instruction -> instruction instanceof TypeInsnNode cast
                ? cast.getOpcode() == Opcodes.CHECKCAST && !cast.desc.equals("java/lang/String")
                : DefUseGraph.isCopy(instruction) && !(isLoad(instruction) && isListedLoad.test(instruction));
        List<Operation> operations = new ArrayList<>();
        new DefUseGraph(method, isUnlisted).visitOperations((instruction, operands) -> {
            if (!isUnlisted.test(instruction)) {
                operations.add(new Operation(method, instruction, operands));
            }
        });
        return operations;
    }

    static boolean isLoad(AbstractInsnNode instruction) {
        return instruction.getOpcode() >= Opcodes.ILOAD && instruction.getOpcode() <= Opcodes.ALOAD;
    }

    static boolean isLoopCounter(Set<AbstractInsnNode> sources) {
        return sources.stream().anyMatch(source -> source.getOpcode() == Opcodes.IINC);
    }

    /** For a comparison, a call of a comparing method, or a conditional jump. */
    boolean testsEquality() {
        int opcode = (instruction instanceof JumpInsnNode ? instruction : instruction.getNext()).getOpcode();
        return Set.of(
                        Opcodes.IFEQ,
                        Opcodes.IFNE,
                        Opcodes.IF_ICMPEQ,
                        Opcodes.IF_ICMPNE,
                        Opcodes.IF_ACMPEQ,
                        Opcodes.IF_ACMPNE)
                .contains(opcode);
    }

    /** A switch over strings has the hash codes of its cases as its keys, and then compares the strings. */
    boolean switchesOnHashCode() {
        return operands.getFirst().stream()
                .anyMatch(source -> source instanceof MethodInsnNode call && call.name.equals("hashCode"));
    }

    /** A new array or lambda does not, since its content and its result have their own origins. */
    boolean inheritsDependences() {
        return switch (instruction) {
            case MethodInsnNode _ -> false;
            // Such a field may hold the index or the name of a column.
            case FieldInsnNode field -> Patterns.matches(field.desc, "[BSI]|Ljava/lang/(String|Integer);");
            case InvokeDynamicInsnNode dynamic -> !dynamic.bsm.getOwner().equals(LAMBDA_FACTORY);
            default -> instruction.getOpcode() != Opcodes.ANEWARRAY;
        };
    }

    /** Whether a later instruction jumps to this one or to an earlier one. */
    boolean isInLoop() {
        Set<AbstractInsnNode> pendingTargets = new HashSet<>();
        for (AbstractInsnNode later = instruction; later != null; later = later.getNext()) {
            if (later instanceof JumpInsnNode jump) {
                pendingTargets.add(jump.label);
            } else {
                pendingTargets.remove(later);
            }
        }
        return !pendingTargets.isEmpty();
    }

    /** Whether {@code instruction} of this method is in a loop, and no iteration skips it and continues with the next. */
    boolean runsInEachIteration(AbstractInsnNode instruction) {
        InsnList instructions = method.node().instructions;
        int position = instructions.indexOf(instruction);
        int loopStart = -1;
        int loopEnd = -1;
        for (int index = position; index < instructions.size(); index++) {
            for (LabelNode target : listJumpTargets(instructions.get(index))) {
                if (instructions.indexOf(target) <= position && instructions.indexOf(target) >= loopStart) {
                    loopStart = instructions.indexOf(target);
                    loopEnd = index;
                }
            }
        }
        for (int index = loopStart; index >= 0 && index <= loopEnd; index++) {
            AbstractInsnNode source = instructions.get(index);
            for (LabelNode target : listJumpTargets(source)) {
                int targetIndex = instructions.indexOf(target);
                if ((index < position || source instanceof LabelNode)
                        && (targetIndex == loopStart || (targetIndex > position && targetIndex <= loopEnd))) {
                    return false;
                }
            }
        }
        return loopStart >= 0;
    }

    /** Whether this operation may run after {@code other} in one invocation of the method that contains both. */
    boolean mayFollow(Operation other) {
        InsnList instructions = method.node().instructions;
        // Every instruction from firstIndex on counts as reachable.
        int firstIndex = instructions.indexOf(other.instruction) + 1;
        for (int index = instructions.size() - 1; index >= firstIndex; index--) {
            for (LabelNode target : listJumpTargets(instructions.get(index))) {
                firstIndex = Math.min(firstIndex, instructions.indexOf(target));
            }
        }
        return instructions.indexOf(instruction) >= firstIndex;
    }

    /** The end label of a try block counts as a jump to its handler. */
    private Iterable<LabelNode> listJumpTargets(AbstractInsnNode source) {
        return switch (source) {
            case JumpInsnNode jump -> List.of(jump.label);
            case TableSwitchInsnNode table -> Iterables.concat(table.labels, List.of(table.dflt));
            case LookupSwitchInsnNode lookup -> Iterables.concat(lookup.labels, List.of(lookup.dflt));
            default ->
                method.node().tryCatchBlocks.stream()
                        .filter(block -> block.end.equals(source))
                        .map(block -> block.handler)
                        .toList();
        };
    }
}
