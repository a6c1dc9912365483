package dev.cordon.analysis.rewrite;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * A loop that treats every character alike until one equals something that it tests for. For such a character, an
 * iteration may append it to one builder, store constants that it does not read, and add one to the index. Any number of
 * these iterations therefore acts as one iteration does on a character that stands for them all.
 */
final class ScanLoop implements Opcodes {
    /** The increments of the index, and its comparisons with a bound, on the paths of such an iteration. */
    final Set<AbstractInsnNode> indexInstructions = new HashSet<>();

    private final OperandSources sources;
    private final AbstractInsnNode read;
    private final int textLocal;
    private final int indexLocal;

    /** The instructions whose result is the character, and those that store it. */
    private final Set<AbstractInsnNode> characters = new HashSet<>();

    private final Set<Integer> loadedLocals = new HashSet<>();
    private final Set<Integer> storedLocals = new HashSet<>();
    private final Set<State> visited = new HashSet<>();

    private record State(AbstractInsnNode instruction, boolean hasAppended, boolean hasStepped) {}

    private ScanLoop(OperandSources sources, AbstractInsnNode read, int textLocal, int indexLocal) {
        this.sources = sources;
        this.read = read;
        this.textLocal = textLocal;
        this.indexLocal = indexLocal;
        characters.add(read);
    }

    /** Returns the loop whose iterations start with {@code read}, a {@code charAt} or an array load; or null. */
    static @Nullable ScanLoop findLoop(OperandSources sources, AbstractInsnNode read) {
        if (!(read.getPrevious() instanceof VarInsnNode index && index.getPrevious() instanceof VarInsnNode text)) {
            return null;
        }
        ScanLoop loop = new ScanLoop(sources, read, text.var, index.var);
        return loop.followPaths(read.getNext(), false, false)
                        && Collections.disjoint(loop.loadedLocals, loop.storedLocals)
                ? loop
                : null;
    }

    /** Whether every path from {@code instruction} is as the class describes, and returns to the read. */
    private boolean followPaths(AbstractInsnNode instruction, boolean hasAppended, boolean hasStepped) {
        if (instruction == read) {
            return hasStepped;
        }
        if (!visited.add(new State(instruction, hasAppended, hasStepped))) {
            return true;
        }
        return switch (instruction) {
            case JumpInsnNode jump -> followJump(jump, hasAppended, hasStepped);
            case TableSwitchInsnNode table -> followSwitch(table, table.dflt, table.labels, hasAppended, hasStepped);
            case LookupSwitchInsnNode table -> followSwitch(table, table.dflt, table.labels, hasAppended, hasStepped);
            case IincInsnNode step -> {
                indexInstructions.add(step);
                yield step.var == indexLocal
                        && step.incr == 1
                        && !hasStepped
                        && followPaths(step.getNext(), hasAppended, true);
            }
            case MethodInsnNode call
            when ScanRewriter.appendsCharacter(call) ->
                isCharacter(call, 1) && !hasAppended && !hasStepped && followPaths(call.getNext(), true, false);
            default ->
                isUniform(instruction, hasStepped) && followPaths(instruction.getNext(), hasAppended, hasStepped);
        };
    }

    private boolean followJump(JumpInsnNode jump, boolean hasAppended, boolean hasStepped) {
        int opcode = jump.getOpcode();
        boolean isComparison = opcode >= IF_ICMPEQ && opcode <= IF_ICMPLE;
        boolean jumps;
        if (opcode == GOTO) {
            jumps = true;
        } else if ((opcode == IF_ICMPEQ || opcode == IF_ICMPNE)
                && ((isCharacter(jump, 0) && isInvariant(jump, 1)) || (isInvariant(jump, 0) && isCharacter(jump, 1)))) {
            jumps = opcode == IF_ICMPNE;
        } else if (isComparison && isIndex(jump, 0) && isInvariant(jump, 1)) {
            // The guard of this comparison makes sure that the bound lies beyond the characters.
            indexInstructions.add(jump);
            jumps = opcode == IF_ICMPNE || opcode == IF_ICMPLT || opcode == IF_ICMPLE;
        } else {
            return hasInvariantOperands(jump)
                    && followPaths(jump.label, hasAppended, hasStepped)
                    && followPaths(jump.getNext(), hasAppended, hasStepped);
        }
        return followPaths(jumps ? jump.label : jump.getNext(), hasAppended, hasStepped);
    }

    private boolean followSwitch(
            AbstractInsnNode table,
            LabelNode otherwise,
            List<LabelNode> cases,
            boolean hasAppended,
            boolean hasStepped) {
        return (isCharacter(table, 0)
                        || (isInvariant(table, 0)
                                && cases.stream().allMatch(label -> followPaths(label, hasAppended, hasStepped))))
                && followPaths(otherwise, hasAppended, hasStepped);
    }

    /** Whether the instruction, which does not branch, does the same for each of the characters. */
    private boolean isUniform(AbstractInsnNode instruction, boolean hasStepped) {
        int opcode = instruction.getOpcode();
        if (ScanRewriter.readsCharacter(instruction)) {
            characters.add(instruction);
            return !hasStepped
                    && isIndex(instruction, 1)
                    && sources.findOnlySource(instruction, 0) instanceof VarInsnNode text
                    && text.var == textLocal;
        }
        if (instruction instanceof VarInsnNode variable && opcode == ISTORE) {
            storedLocals.add(variable.var);
            if (isCharacter(variable, 0)) {
                characters.add(variable);
                return variable.var != indexLocal;
            }
            return variable.var != indexLocal
                    && sources.findOnlySource(variable, 0) instanceof InsnNode constant
                    && constant.getOpcode() <= ICONST_5;
        }
        if (instruction instanceof VarInsnNode variable && opcode == ILOAD) {
            if (isCharacter(variable, 0)) {
                characters.add(variable);
                return !hasStepped;
            }
            loadedLocals.add(variable.var);
            return true;
        }
        boolean isPure = opcode < 0
                || (opcode >= ICONST_M1 && opcode <= ICONST_5)
                || List.of(BIPUSH, SIPUSH, ALOAD, GETSTATIC, GETFIELD, DUP, POP, IADD, ISUB, ARRAYLENGTH)
                        .contains(opcode)
                || readsConstantLength(instruction);
        return isPure && hasInvariantOperands(instruction);
    }

    /** Any other CharSequence than the text may be the builder that the loop appends to. */
    private boolean readsConstantLength(AbstractInsnNode instruction) {
        return ScanRewriter.readsLength(instruction)
                && (((MethodInsnNode) instruction).owner.equals(Types.STRING.getInternalName())
                        || (sources.findOnlySource(instruction, 0) instanceof VarInsnNode text
                                && text.var == textLocal));
    }

    private boolean hasInvariantOperands(AbstractInsnNode consumer) {
        return IntStream.range(0, sources.getOperands(consumer).size()).allMatch(index -> isInvariant(consumer, index));
    }

    private boolean isInvariant(AbstractInsnNode consumer, int operandIndex) {
        return sources.getOperands(consumer).get(operandIndex).insns.stream()
                .noneMatch(source -> characters.contains(source) || loadsIndex(source));
    }

    private boolean isCharacter(AbstractInsnNode consumer, int operandIndex) {
        return characters.contains(sources.findOnlySource(consumer, operandIndex));
    }

    private boolean isIndex(AbstractInsnNode consumer, int operandIndex) {
        return loadsIndex(sources.findOnlySource(consumer, operandIndex));
    }

    private boolean loadsIndex(@Nullable AbstractInsnNode instruction) {
        return instruction instanceof VarInsnNode load && load.getOpcode() == ILOAD && load.var == indexLocal;
    }
}
