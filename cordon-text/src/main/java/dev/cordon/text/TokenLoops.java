package dev.cordon.text;

import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.flow.DefUseGraph;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/**
 * Makes the loops of one class that have a {@link LoopSummary} ask {@link TokenSkipping} before each iteration, and apply
 * the summary in place of the iterations that it omits. The body still runs for every other token.
 */
public final class TokenLoops implements Opcodes {
    private static final String OBJECT = "java/lang/Object";
    private static final int HEADER_LENGTH = 6;
    private static final List<Integer> ARRAY_HEADER = List.of(ILOAD, ILOAD, IF_ICMPGE, ALOAD, ILOAD, AALOAD);
    private static final Map<String, String> FETCHES_BY_TEST = Map.of(
            "java/util/Iterator.hasNext()Z", "java/util/Iterator.next()Ljava/lang/Object;",
            "java/util/StringTokenizer.hasMoreTokens()Z", "java/util/StringTokenizer.nextToken()Ljava/lang/String;",
            "java/util/StringTokenizer.hasMoreElements()Z", "java/util/StringTokenizer.nextToken()Ljava/lang/String;");
    private static final Pattern SPLIT = Pattern.compile("(java/lang/String\\.split\\(Ljava/lang/String;"
            + "|java/util/regex/Pattern\\.split\\(Ljava/lang/CharSequence;)I?\\)\\[Ljava/lang/String;");

    private final ClassNode node;
    private final BiFunction<String, String, MethodInsnNode> guardCalls;
    private final List<Runnable> insertions = new ArrayList<>();

    /**
     * Analyzes {@code node}, which must have no guards yet, and makes the arrays of its summarized loops lazy.
     *
     * @param guardCalls creates a call of the method with a name and a descriptor: {@code splitLazily}, which returns a
     *     {@link Tokens} or an array, or {@code countPieces} or {@code getPiece}, which read that
     */
    public TokenLoops(ClassNode node, BiFunction<String, String, MethodInsnNode> guardCalls) {
        this.node = node;
        this.guardCalls = guardCalls;
        // The JVM does not enforce the frames of an older class.
        if ((node.version & 0xffff) >= V1_7) {
            node.methods.forEach(this::analyzeMethod);
        }
    }

    /** Call it after the guards, which must not materialize the operands of the inserted calls. */
    public void insertSkips() {
        insertions.forEach(Runnable::run);
    }

    private void analyzeMethod(MethodNode method) {
        Map<FrameNode, List<AbstractInsnNode>> arrayLoops = new LinkedHashMap<>();
        for (FrameNode header : Instructions.listLoopHeaders(method)) {
            List<AbstractInsnNode> code = new ArrayList<>();
            for (AbstractInsnNode next = Instructions.findInstruction(header);
                    next != null && code.size() < HEADER_LENGTH;
                    next = Instructions.findInstruction(next.getNext())) {
                code.add(next);
            }
            if (findFetch(code) instanceof LoopSummary.Fetch fetch) {
                Instructions.expandFrames(node.name, method);
                if (LoopSummary.summarizeCursorLoop(node, method, header, code.get(2), fetch)
                        instanceof LoopSummary summary) {
                    addSkip(method, header, summary, List.of(code.get(0)));
                }
            } else if (code.stream().map(AbstractInsnNode::getOpcode).toList().equals(ARRAY_HEADER)
                    && getSlot(code.get(0)) == getSlot(code.get(4))) {
                arrayLoops.put(header, code);
            }
        }
        if (!arrayLoops.isEmpty()) {
            analyzeArrayLoops(method, arrayLoops);
        }
    }

    /** Returns null unless {@code code} starts with the test of an iterator or a tokenizer. */
    private static LoopSummary.@Nullable Fetch findFetch(List<AbstractInsnNode> code) {
        return code.size() == HEADER_LENGTH
                        && code.get(0).getOpcode() == ALOAD
                        && code.get(1).getOpcode() != INVOKESPECIAL
                        && code.get(2).getOpcode() == IFEQ
                        && FETCHES_BY_TEST.get(Instructions.describeCall(code.get(1))) instanceof String call
                ? new LoopSummary.Fetch(getSlot(code.get(0)), call)
                : null;
    }

    private void analyzeArrayLoops(MethodNode method, Map<FrameNode, List<AbstractInsnNode>> loops) {
        Instructions.expandFrames(node.name, method);
        Map<FrameNode, LoopSummary> summaries = new LinkedHashMap<>();
        loops.forEach((header, code) -> {
            if (LoopSummary.summarizeArrayLoop(node, method, header, code.getLast()) instanceof LoopSummary summary
                    && Integer.valueOf(1).equals(summary.increments.get(getSlot(code.get(0))))
                    && !summary.increments.containsKey(getSlot(code.get(1)))) {
                summaries.put(header, summary);
            }
        });
        if (summaries.isEmpty()) {
            return;
        }
        Map<MethodInsnNode, List<AbstractInsnNode>> usesBySplit = new LinkedHashMap<>();
        try {
            DefUseGraph graph = new DefUseGraph(new JobMethod(node.name, method), DefUseGraph::isCopy);
            for (Map.Entry<FrameNode, LoopSummary> loop : summaries.entrySet()) {
                List<AbstractInsnNode> code = loops.getOrDefault(loop.getKey(), List.of());
                for (AbstractInsnNode source : graph.getSources(code.getLast(), 1)) {
                    if (SPLIT.matcher(Instructions.describeCall(source)).matches()
                            && listArrayReads(graph, source) instanceof List<AbstractInsnNode> reads) {
                        usesBySplit.put((MethodInsnNode) source, reads);
                        addSkip(method, loop.getKey(), loop.getValue(), List.of(code.get(3), code.get(0), code.get(1)));
                    }
                }
            }
            usesBySplit.keySet().forEach(split -> widenFrames(method, graph, split));
        } catch (AnalyzerException _) {
            // The guards reject such a method.
            return;
        }
        usesBySplit.forEach((split, reads) -> replaceArray(method.instructions, split, reads));
    }

    /**
     * Returns the uses of the array that {@code split} returns, or null unless all of them only read that array. A length
     * that is compared at once must keep its own guard, which needs less of a line.
     */
    private static @Nullable List<AbstractInsnNode> listArrayReads(DefUseGraph graph, AbstractInsnNode split)
            throws AnalyzerException {
        List<AbstractInsnNode> reads = new ArrayList<>();
        List<AbstractInsnNode> otherUses = new ArrayList<>();
        graph.visitOperations((instruction, operands) -> {
            if (operands.stream().anyMatch(sources -> sources.contains(split))) {
                boolean isRead = instruction.getOpcode() == AALOAD
                        || (instruction.getOpcode() == ARRAYLENGTH
                                && instruction.getNext().getOpcode() == ISTORE);
                (isRead && operands.getFirst().equals(Set.of(split)) ? reads : otherUses).add(instruction);
            }
        });
        return otherUses.isEmpty() ? reads : null;
    }

    private static void widenFrames(MethodNode method, DefUseGraph graph, AbstractInsnNode split) {
        for (AbstractInsnNode instruction : method.instructions) {
            if (instruction instanceof FrameNode frame && graph.getFrames().isReachable(frame)) {
                int frameIndex = method.instructions.indexOf(frame);
                for (int index = 0, slot = 0; index < frame.local.size(); index++) {
                    if (frame.local.get(index) instanceof String
                            && graph.getFrames()
                                    .getLocal(frameIndex, slot)
                                    .insns
                                    .contains(split)) {
                        frame.local.set(index, OBJECT);
                    }
                    slot += Instructions.getSlotCount(frame.local.get(index));
                }
                for (int index = 0; index < frame.stack.size(); index++) {
                    if (graph.getSources(frame, frame.stack.size() - 1 - index).contains(split)) {
                        frame.stack.set(index, OBJECT);
                    }
                }
            }
        }
    }

    private void replaceArray(InsnList instructions, MethodInsnNode split, List<AbstractInsnNode> reads) {
        Type[] parameters = Type.getArgumentTypes(split.desc);
        if (parameters.length == 1) {
            instructions.insertBefore(split, new InsnNode(ICONST_0));
        }
        instructions.set(
                split,
                guardCalls.apply("splitLazily", "(L" + split.owner + ";" + parameters[0] + "I)Ljava/lang/Object;"));
        for (AbstractInsnNode read : reads) {
            instructions.set(
                    read,
                    read.getOpcode() == AALOAD
                            ? guardCalls.apply("getPiece", "(Ljava/lang/Object;I)Ljava/lang/String;")
                            : guardCalls.apply("countPieces", "(Ljava/lang/Object;)I"));
        }
    }

    /** {@code sourceLoads} load an iterator or a tokenizer, or an array, an index and the index's end. */
    private void addSkip(MethodNode method, FrameNode header, LoopSummary summary, List<AbstractInsnNode> sourceLoads) {
        InsnList code = new InsnList();
        sourceLoads.forEach(load -> code.add(load.clone(Map.of())));
        String source = sourceLoads.size() == 1 ? "(Ljava/lang/Object;" : "(Ljava/lang/Object;II";
        if (summary.insertion instanceof LoopSummary.Insertion insertion) {
            loadVariable(code, insertion.set());
            code.add(new InsnNode(insertion.lowersCase() ? ICONST_1 : ICONST_0));
            code.add(createCall("addAll", source + "Ljava/lang/Object;Z)I"));
        } else {
            StringBuilder fingerprints = new StringBuilder();
            summary.constants.forEach(constant -> fingerprints.append(Fingerprints.computeFingerprint(constant)));
            for (int count = summary.tables.size(); count <= LoopSummary.MAX_TABLE_COUNT; count++) {
                code.add(new LdcInsnNode(fingerprints.toString()));
            }
            summary.tables.forEach(table -> loadVariable(code, table));
            code.add(new InsnNode(summary.lowersCase ? ICONST_1 : ICONST_0));
            code.add(createCall("skipAbsent", source + "Ljava/lang/String;Ljava/lang/Object;Ljava/lang/Object;Z)I"));
        }
        summary.increments.forEach((slot, increment) -> {
            Type type = increment instanceof Long ? Type.LONG_TYPE : Type.INT_TYPE;
            code.add(new InsnNode(DUP));
            code.add(new InsnNode(increment instanceof Long ? I2L : NOP));
            code.add(new LdcInsnNode(increment));
            code.add(new InsnNode(type.getOpcode(IMUL)));
            code.add(new VarInsnNode(type.getOpcode(ILOAD), slot));
            code.add(new InsnNode(type.getOpcode(IADD)));
            code.add(new VarInsnNode(type.getOpcode(ISTORE), slot));
        });
        code.add(new InsnNode(POP));
        insertions.add(() -> method.instructions.insert(header, code));
    }

    private static void loadVariable(InsnList code, LoopSummary.Variable variable) {
        if (variable.opcode() != GETSTATIC) {
            code.add(new VarInsnNode(ALOAD, variable.slot()));
        }
        if (variable.opcode() != ALOAD) {
            code.add(new FieldInsnNode(variable.opcode(), variable.owner(), variable.name(), variable.descriptor()));
        }
    }

    private static MethodInsnNode createCall(String name, String descriptor) {
        return new MethodInsnNode(INVOKESTATIC, Type.getInternalName(TokenSkipping.class), name, descriptor, false);
    }

    private static int getSlot(AbstractInsnNode access) {
        return ((VarInsnNode) access).var;
    }
}
