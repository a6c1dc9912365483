package dev.cordon.text;

import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.flow.DefUseGraph;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** Replaces a test such as {@code "aeiou".indexOf(c) >= 0} with {@link TextCalls#testMember}. */
final class CharacterTests implements Opcodes {
    private CharacterTests() {}

    static void replaceSearches(String owner, MethodNode method) {
        List<AbstractInsnNode> searches = Arrays.stream(method.instructions.toArray())
                .filter(CharacterTests::isMembershipTest)
                .toList();
        if (searches.isEmpty()) {
            return;
        }
        Map<AbstractInsnNode, CharacterSet> sets = new LinkedHashMap<>();
        try {
            DefUseGraph graph = new DefUseGraph(new JobMethod(owner, method), DefUseGraph::isCopy);
            for (AbstractInsnNode search : searches) {
                Set<AbstractInsnNode> receivers = graph.getSources(search, 1);
                if (receivers.size() == 1
                        && Instructions.findConstant(receivers.iterator().next()) instanceof String members
                        && members.chars().allMatch(character -> character < CharacterSet.SIZE)) {
                    sets.put(
                            search,
                            members.chars().mapToObj(CharacterSet::of).reduce(CharacterSet.NONE, CharacterSet::union));
                }
            }
        } catch (AnalyzerException _) {
            // The guards reject such a method.
            return;
        }
        sets.forEach((search, set) -> {
            method.instructions.insertBefore(search, new LdcInsnNode(set.low()));
            method.instructions.insertBefore(search, new LdcInsnNode(set.high()));
            method.instructions.set(
                    search,
                    new MethodInsnNode(
                            INVOKESTATIC,
                            Type.getInternalName(TextCalls.class),
                            "testMember",
                            "(Ljava/lang/String;IJJ)I",
                            false));
        });
        method.maxStack += 4;
    }

    private static boolean isMembershipTest(AbstractInsnNode instruction) {
        if (!Instructions.describeCall(instruction).equals("java/lang/String.indexOf(I)I")) {
            return false;
        }
        AbstractInsnNode next = instruction.getNext();
        return next.getOpcode() == IFLT
                || next.getOpcode() == IFGE
                || (next.getOpcode() == ICONST_M1
                        && Set.of(IF_ICMPEQ, IF_ICMPNE, IF_ICMPGT, IF_ICMPLE)
                                .contains(next.getNext().getOpcode()));
    }
}
