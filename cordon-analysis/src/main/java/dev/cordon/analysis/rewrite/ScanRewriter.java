package dev.cordon.analysis.rewrite;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Lets a method read a line by character or by index although fields of it are withheld. An index beyond a withheld
 * field, a character of one, and the line's character array are then <em>tagged</em> values. This pass follows them
 * through the method's locals, replaces the operations that can take them, and guards every other use.
 */
final class ScanRewriter implements Opcodes {
    private static final String TEXT = "(Ljava/lang/CharSequence;";
    private static final Pattern SEARCH = Pattern.compile(
            "java/lang/String\\.(indexOf\\((I|Ljava/lang/String;)I?|lastIndexOf\\((I|Ljava/lang/String;))\\)I");

    private final InsnList instructions;
    private final RuntimeClasses runtime;
    private final OperandSources sources;
    private final Set<AbstractInsnNode> loopInstructions = new HashSet<>();

    /** The instructions whose result, or the local that they store, may be tagged. */
    private final Set<AbstractInsnNode> tagged = new HashSet<>();

    private ScanRewriter(String owner, MethodNode method, RuntimeClasses runtime) {
        this.runtime = runtime;
        instructions = method.instructions;
        sources = new OperandSources(owner, method);
    }

    static void rewriteScans(String owner, MethodNode method, RuntimeClasses runtime) {
        if (Arrays.stream(method.instructions.toArray()).anyMatch(ScanRewriter::startsScan)) {
            ScanRewriter rewriter = new ScanRewriter(owner, method, runtime);
            rewriter.findTaggedValues();
            rewriter.guardUntaggedInputs(method);
            rewriter.replaceOperations();
        }
    }

    static boolean readsCharacter(AbstractInsnNode instruction) {
        return instruction.getOpcode() == CALOAD || isTextCall(instruction, "charAt");
    }

    static boolean readsLength(AbstractInsnNode instruction) {
        return isTextCall(instruction, "length");
    }

    static boolean appendsCharacter(MethodInsnNode call) {
        return call.owner.equals(Types.STRING_BUILDER) && call.name.equals("append") && call.desc.startsWith("(C)");
    }

    /** A test of the first character is left to {@link Comparisons}. */
    private static boolean startsScan(AbstractInsnNode instruction) {
        return (isTextCall(instruction, "charAt") && instruction.getPrevious().getOpcode() != ICONST_0)
                || isTextCall(instruction, "toCharArray")
                || (instruction instanceof MethodInsnNode call
                        && SEARCH.matcher(call.owner + "." + call.name + call.desc)
                                .matches());
    }

    private static boolean isTextCall(AbstractInsnNode instruction, String name) {
        return instruction instanceof MethodInsnNode call
                && call.name.equals(name)
                && (call.owner.equals("java/lang/String") || call.owner.equals("java/lang/CharSequence"));
    }

    private void findTaggedValues() {
        for (AbstractInsnNode instruction : sources.getConsumers()) {
            if (readsCharacter(instruction) && ScanLoop.findLoop(sources, instruction) instanceof ScanLoop loop) {
                loopInstructions.add(instruction);
                loopInstructions.addAll(loop.indexInstructions);
            }
        }
        for (boolean hasGrown = true; hasGrown; ) {
            hasGrown = false;
            for (AbstractInsnNode instruction : sources.getConsumers()) {
                hasGrown |= mayBeTagged(instruction) && tagged.add(instruction);
            }
        }
    }

    private boolean mayBeTagged(AbstractInsnNode instruction) {
        return switch (instruction.getOpcode()) {
            case ILOAD, ISTORE, ALOAD, ASTORE, IADD, ISUB -> hasTaggedOperand(instruction);
            case ARRAYLENGTH, CALOAD -> isTagged(instruction, 0);
            case IINC -> hasTaggedOperand(instruction) || loopInstructions.contains(instruction);
            default -> startsScan(instruction) || (readsLength(instruction) && !isPlainComparison(instruction));
        };
    }

    /** Whether {@code length} is only compared with a plain number, which {@link Comparisons} handles. */
    private boolean isPlainComparison(AbstractInsnNode length) {
        return sources.getConsumers().stream()
                .filter(consumer ->
                        sources.getOperands(consumer).stream().anyMatch(value -> value.insns.contains(length)))
                .allMatch(consumer -> consumer instanceof JumpInsnNode && !hasTaggedOperand(consumer));
    }

    private boolean hasTaggedOperand(AbstractInsnNode consumer) {
        return IntStream.range(0, sources.getOperands(consumer).size()).anyMatch(index -> isTagged(consumer, index));
    }

    private boolean isTagged(AbstractInsnNode consumer, int operandIndex) {
        return !Collections.disjoint(sources.getOperands(consumer).get(operandIndex).insns, tagged);
    }

    /** An ordinary int that has the bits of a tag must not reach an operation, or a local, that accepts tags. */
    private void guardUntaggedInputs(MethodNode method) {
        Set<AbstractInsnNode> inputs = new LinkedHashSet<>();
        for (AbstractInsnNode consumer : sources.getConsumers()) {
            if (tagged.contains(consumer) || hasTaggedOperand(consumer)) {
                IntStream.range(0, sources.getOperands(consumer).size())
                        .filter(index -> acceptsTaggedInt(consumer, index))
                        .forEach(index ->
                                inputs.addAll(sources.getOperands(consumer).get(index).insns));
            }
        }
        inputs.removeIf(input -> tagged.contains(input) || input.getOpcode() <= SIPUSH);
        for (AbstractInsnNode input : inputs) {
            switch (input) {
                case IincInsnNode increment -> instructions.insert(input, createLocalGuard(increment.var));
                case VarInsnNode store
                when store.getOpcode() == ISTORE -> instructions.insert(input, createLocalGuard(store.var));
                default -> instructions.insert(input, createCall("requirePlain", "(I)I"));
            }
        }
        int localIndex = (method.access & ACC_STATIC) == 0 ? 1 : 0;
        for (Type parameter : Type.getArgumentTypes(method.desc)) {
            if (parameter.getSort() == Type.INT) {
                instructions.insert(createLocalGuard(localIndex));
            }
            localIndex += parameter.getSize();
        }
    }

    private boolean acceptsTaggedInt(AbstractInsnNode consumer, int operandIndex) {
        int opcode = consumer.getOpcode();
        if (consumer instanceof MethodInsnNode call) {
            return createReplacement(call).size() > 0
                    && Types.getOperandTypes(call).get(operandIndex).equals(Type.INT_TYPE);
        }
        return opcode == ILOAD
                || opcode == ISTORE
                || (opcode != ARRAYLENGTH
                        && (opcode != CALOAD || operandIndex == 1)
                        && createReplacement(consumer).size() > 0);
    }

    private InsnList createLocalGuard(int localIndex) {
        InsnList guard = new InsnList();
        guard.add(new VarInsnNode(ILOAD, localIndex));
        guard.add(createCall("requirePlain", "(I)I"));
        guard.add(new InsnNode(POP));
        return guard;
    }

    private void replaceOperations() {
        Map<AbstractInsnNode, InsnList> replacements = new LinkedHashMap<>();
        Set<AbstractInsnNode> guardedSources = new LinkedHashSet<>();
        for (AbstractInsnNode consumer : sources.getConsumers()) {
            if (consumer instanceof VarInsnNode || !(tagged.contains(consumer) || hasTaggedOperand(consumer))) {
                continue;
            }
            InsnList replacement = createReplacement(consumer);
            if (replacement.size() > 0) {
                replacements.put(consumer, replacement);
            } else {
                sources.getOperands(consumer).forEach(value -> guardedSources.addAll(value.insns));
            }
        }
        guardedSources.retainAll(tagged);
        for (AbstractInsnNode source : guardedSources) {
            boolean isArray = source.getOpcode() == ALOAD || isTextCall(source, "toCharArray");
            instructions.insert(source, createCall("requirePlain", isArray ? "([C)[C" : "(I)I"));
        }
        replacements.forEach((instruction, replacement) -> {
            instructions.insertBefore(instruction, replacement);
            if (instruction instanceof JumpInsnNode jump) {
                jump.setOpcode(jump.getOpcode() >= IF_ICMPEQ ? jump.getOpcode() - IF_ICMPEQ + IFEQ : jump.getOpcode());
            } else if (instruction.getOpcode() != TABLESWITCH && instruction.getOpcode() != LOOKUPSWITCH) {
                instructions.remove(instruction);
            }
        });
    }

    /** Returns the code that replaces the instruction, or that precedes a branch; empty if there is none. */
    private InsnList createReplacement(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        boolean isInLoop = loopInstructions.contains(instruction);
        InsnList code = new InsnList();
        switch (instruction) {
            case IincInsnNode increment -> {
                code.add(new VarInsnNode(ILOAD, increment.var));
                code.add(new IntInsnNode(SIPUSH, increment.incr));
                code.add(createCall(isInLoop ? "addInLoop" : "add", "(II)I"));
                code.add(new VarInsnNode(ISTORE, increment.var));
            }
            case JumpInsnNode _
            when opcode >= IFEQ && opcode <= IF_ICMPLE -> {
                if (opcode < IF_ICMPEQ) {
                    code.add(new InsnNode(ICONST_0));
                }
                boolean testsEquality =
                        List.of(IFEQ, IFNE, IF_ICMPEQ, IF_ICMPNE).contains(opcode);
                code.add(createCall(
                        isInLoop ? "compareInLoop" : testsEquality ? "compareEquality" : "compare", "(II)I"));
            }
            case TableSwitchInsnNode table ->
                addSwitchGuard(
                        code,
                        IntStream.rangeClosed(table.min, table.max)
                                .filter(key -> table.labels.get(key - table.min) != table.dflt));
            case LookupSwitchInsnNode lookup ->
                addSwitchGuard(code, lookup.keys.stream().mapToInt(key -> key));
            case MethodInsnNode call
            when appendsCharacter(call) ->
                code.add(createCall("append", "(Ljava/lang/StringBuilder;I)Ljava/lang/StringBuilder;"));
            case MethodInsnNode call
            when tagged.contains(call) || isTextCall(call, "substring") ->
                code.add(createCall(
                        isInLoop ? "charAtInLoop" : call.name,
                        TEXT + call.desc.substring(1).replace(")C", ")I")));
            case InsnNode _
            when tagged.contains(instruction) ->
                code.add(
                        switch (opcode) {
                            case CALOAD -> createCall(isInLoop ? "loadInLoop" : "load", "([CI)I");
                            case ARRAYLENGTH -> createCall("length", "([C)I");
                            default -> createCall(opcode == IADD ? "add" : "subtract", "(II)I");
                        });
            default -> {}
        }
        return code;
    }

    private void addSwitchGuard(InsnList code, IntStream keys) {
        StringBuilder characters = new StringBuilder();
        keys.forEach(key -> characters.append((char) key));
        code.add(new LdcInsnNode(characters.toString()));
        code.add(createCall("selectCase", "(ILjava/lang/String;)I"));
    }

    private MethodInsnNode createCall(String name, String descriptor) {
        return runtime.createScanCall(name, descriptor);
    }
}
