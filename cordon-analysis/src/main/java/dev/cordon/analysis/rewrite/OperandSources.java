package dev.cordon.analysis.rewrite;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** The instructions that produce the operands of each instruction of one method. */
final class OperandSources extends SourceInterpreter {
    private final Map<AbstractInsnNode, List<? extends SourceValue>> operandsByConsumer = new LinkedHashMap<>();

    OperandSources(String owner, MethodNode method) {
        super(ASM9);
        try {
            new Analyzer<>(this).analyzeAndComputeMaxs(owner, method);
        } catch (AnalyzerException e) {
            throw new IllegalArgumentException("Invalid bytecode in " + owner + "." + method.name, e);
        }
    }

    /** The reachable instructions that have operands. The operand of a load is its local variable. */
    Set<AbstractInsnNode> getConsumers() {
        return operandsByConsumer.keySet();
    }

    List<? extends SourceValue> getOperands(AbstractInsnNode consumer) {
        return operandsByConsumer.getOrDefault(consumer, List.of());
    }

    /** Returns null unless exactly one instruction produces the operand with {@code index}. */
    @Nullable
    AbstractInsnNode findOnlySource(AbstractInsnNode consumer, int index) {
        Set<AbstractInsnNode> sources = getOperands(consumer).get(index).insns;
        return sources.size() == 1 ? sources.iterator().next() : null;
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
        if (!(instruction instanceof VarInsnNode)) {
            return value;
        }
        operandsByConsumer.put(instruction, List.of(value));
        return super.copyOperation(instruction, value);
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
        operandsByConsumer.put(instruction, List.of(value));
        return super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue first, SourceValue second) {
        operandsByConsumer.put(instruction, List.of(first, second));
        return super.binaryOperation(instruction, first, second);
    }

    @Override
    public SourceValue ternaryOperation(
            AbstractInsnNode instruction, SourceValue first, SourceValue second, SourceValue third) {
        operandsByConsumer.put(instruction, List.of(first, second, third));
        return super.ternaryOperation(instruction, first, second, third);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> values) {
        operandsByConsumer.put(instruction, List.copyOf(values));
        return super.naryOperation(instruction, values);
    }
}
