package dev.cordon.analysis.reducer;

import dev.cordon.bytecode.ClassHierarchy;
import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.LibraryRules;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Follows one parameter of a method, to find whether it, or a mutable object that it holds, may outlive the call. */
final class KeyRetention extends SourceInterpreter {
    private static final AbstractInsnNode PARAMETER = new InsnNode(Opcodes.NOP);
    private static final int MAXIMUM_CALL_DEPTH = 4;

    /** Matches {@code owner.name} of the library methods that keep no argument, besides those of leaves and loggers. */
    private static final Pattern COPYING_METHODS =
            Pattern.compile("java/lang/(String|Object)\\..*|java/util/Objects\\.(equals|hash|hashCode|toString)"
                    + "|org/apache/hadoop/(mapred/OutputCollector\\.collect|io/WritableUtils\\.clone)");

    private final ClassHierarchy classes;
    private final ReduceStage stage;
    private final int slot;
    private final int callDepth;

    /** The parameter, and the instructions whose result may be a mutable part of it or may hold one. */
    private final Set<AbstractInsnNode> aliases = new HashSet<>(Set.of(PARAMETER));

    private boolean isRetained;

    private KeyRetention(ClassHierarchy classes, ReduceStage stage, int slot, int callDepth) {
        super(Opcodes.ASM9);
        this.classes = classes;
        this.stage = stage;
        this.slot = slot;
        this.callDepth = callDepth;
    }

    static boolean mayRetainKey(ClassHierarchy classes, ReduceStage stage, JobMethod reduce) {
        return new KeyRetention(classes, stage, 1, 0).analyze(reduce);
    }

    private boolean analyze(JobMethod method) {
        try {
            int aliasCount;
            do {
                aliasCount = aliases.size();
                new Analyzer<>(this).analyze(method.owner(), method.node());
            } while (!isRetained && aliasCount != aliases.size());
            return isRetained;
        } catch (AnalyzerException _) {
            return true;
        }
    }

    private boolean isAlias(SourceValue value) {
        return !Collections.disjoint(value.insns, aliases);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
        return new SourceValue(type.getSize(), local == slot ? PARAMETER : new InsnNode(Opcodes.NOP));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
        return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
        if (isAlias(value)) {
            isRetained |= instruction.getOpcode() == Opcodes.PUTSTATIC || instruction.getOpcode() == Opcodes.ATHROW;
            if (instruction instanceof FieldInsnNode field && !LibraryRules.isImmutable(Type.getType(field.desc))) {
                aliases.add(instruction);
            }
        }
        return instruction.getOpcode() == Opcodes.CHECKCAST ? value : super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue owner, SourceValue value) {
        isRetained |= instruction.getOpcode() == Opcodes.PUTFIELD && isAlias(value);
        if (instruction.getOpcode() == Opcodes.AALOAD && isAlias(owner)) {
            aliases.add(instruction);
        }
        return super.binaryOperation(instruction, owner, value);
    }

    @Override
    public SourceValue ternaryOperation(
            AbstractInsnNode instruction, SourceValue array, SourceValue index, SourceValue value) {
        if (isAlias(value)) {
            isRetained |= !array.insns.stream().allMatch(source -> source.getOpcode() == Opcodes.ANEWARRAY);
            aliases.addAll(array.insns);
        }
        return super.ternaryOperation(instruction, array, index, value);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> values) {
        int argumentSlot = 0;
        for (SourceValue value : values) {
            if (isAlias(value) && instruction instanceof MethodInsnNode call) {
                isRetained |= isRetainedByCall(call, argumentSlot);
                Type result = Type.getReturnType(call.desc);
                if (!LibraryRules.isImmutable(result)
                        && !call.owner.startsWith("java/lang/String")
                        && !call.owner.endsWith("/WritableUtils")) {
                    aliases.add(call);
                }
            } else if (isAlias(value)) {
                isRetained |=
                        !(instruction instanceof InvokeDynamicInsnNode site && site.name.startsWith("makeConcat"));
            }
            argumentSlot += value.getSize();
        }
        return super.naryOperation(instruction, values);
    }

    private boolean isRetainedByCall(MethodInsnNode call, int argumentSlot) {
        if (LibraryRules.isLeaf(call.owner)
                || LibraryRules.isLogging(call.owner)
                || COPYING_METHODS.matcher(call.owner + "." + call.name).matches()) {
            return false;
        }
        JobMethod target = findTarget(call);
        return target == null
                || target.hasAccess(Opcodes.ACC_ABSTRACT | Opcodes.ACC_NATIVE)
                || callDepth == MAXIMUM_CALL_DEPTH
                || new KeyRetention(classes, stage, argumentSlot, callDepth + 1).analyze(target);
    }

    /** Returns null for a call that may reach several methods, or library code. */
    private @Nullable JobMethod findTarget(MethodInsnNode call) {
        boolean isVirtual = call.getOpcode() == Opcodes.INVOKEVIRTUAL || call.getOpcode() == Opcodes.INVOKEINTERFACE;
        String receiverClass = Stream.of(stage.reducerClass(), stage.keyClass())
                .filter(className ->
                        call.getOpcode() == Opcodes.INVOKEVIRTUAL && classes.isSubtype(className, call.owner))
                .findFirst()
                .orElse(null);
        JobMethod target = receiverClass != null
                ? classes.selectMethod(receiverClass, call.owner, call.name, call.desc)
                : isVirtual && classes.mayBeSubclassed(call.owner)
                        ? null
                        : classes.findMethod(call.owner, call.name, call.desc);
        return target != null && (classes.isAnalyzed(target.owner()) || LibraryRules.isLeaf(target.owner()))
                ? target
                : null;
    }
}
