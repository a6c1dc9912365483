package dev.cordon.analysis.filter;

import dev.cordon.bytecode.JobMethod;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/** Infers which values have the static type {@code String[]}. */
final class StringArrays extends BasicInterpreter {
    private static final BasicValue STRING_ARRAY = new BasicValue(Type.getType(String[].class));
    private static final BasicValue NULL_VALUE = new BasicValue(NULL_TYPE);

    private StringArrays() {
        super(ASM9);
    }

    /** Returns the instructions of {@code method} that read an element of a {@code String[]}. */
    static Set<AbstractInsnNode> findElementReads(JobMethod method) throws AnalyzerException {
        AbstractInsnNode[] instructions = method.node().instructions.toArray();
        if (Arrays.stream(instructions).noneMatch(instruction -> instruction.getOpcode() == AALOAD)) {
            return Set.of();
        }
        Frame<BasicValue>[] frames = new Analyzer<>(new StringArrays()).analyze(method.owner(), method.node());
        Set<AbstractInsnNode> reads = new HashSet<>();
        for (int index = 0; index < instructions.length; index++) {
            Frame<BasicValue> frame = frames[index];
            if (instructions[index].getOpcode() == AALOAD
                    && frame != null
                    && STRING_ARRAY.equals(frame.getStack(frame.getStackSize() - 2))) {
                reads.add(instructions[index]);
            }
        }
        return reads;
    }

    @Override
    public @Nullable BasicValue newValue(@Nullable Type type) {
        if (NULL_TYPE.equals(type)) {
            return NULL_VALUE;
        }
        return STRING_ARRAY.getType().equals(type) ? STRING_ARRAY : super.newValue(type);
    }

    @Override
    public BasicValue merge(BasicValue first, BasicValue second) {
        if (NULL_VALUE.equals(first)) {
            return second;
        }
        return NULL_VALUE.equals(second) ? first : super.merge(first, second);
    }
}
