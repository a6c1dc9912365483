package dev.cordon.text;

import dev.cordon.bytecode.JobMethod;
import dev.cordon.bytecode.flow.DefUseGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** Finds the calls whose list the caller only reads, so that shared {@link Tokens} can take the place of its own copy. */
final class ListViews {
    private static final Pattern READ =
            Pattern.compile("java/util/(List|Collection)\\.(size\\(\\)I|isEmpty\\(\\)Z|get\\(I\\).*)");
    private static final Pattern ITERATION =
            Pattern.compile("java/(util/(List|Collection)|lang/Iterable)\\.iterator\\(\\)Ljava/util/Iterator;");
    private static final Pattern ITERATOR_READ = Pattern.compile("java/util/Iterator\\.(hasNext|next)\\(\\).*");

    private ListViews() {}

    static boolean isOnlyRead(String owner, MethodNode method, AbstractInsnNode call) {
        try {
            DefUseGraph graph = new DefUseGraph(new JobMethod(owner, method), DefUseGraph::isCopy);
            for (AbstractInsnNode use : listUses(graph, call)) {
                boolean isRead = matchesCall(ITERATION, use)
                        ? listUses(graph, use).stream().allMatch(step -> matchesCall(ITERATOR_READ, step))
                        : matchesCall(READ, use);
                if (!isRead) {
                    return false;
                }
            }
            return true;
        } catch (AnalyzerException _) {
            return false;
        }
    }

    private static boolean matchesCall(Pattern pattern, AbstractInsnNode instruction) {
        return pattern.matcher(Instructions.describeCall(instruction)).matches();
    }

    private static List<AbstractInsnNode> listUses(DefUseGraph graph, AbstractInsnNode source)
            throws AnalyzerException {
        List<AbstractInsnNode> uses = new ArrayList<>();
        graph.visitOperations((instruction, operands) -> {
            if (operands.stream().anyMatch(sources -> sources.contains(source))) {
                uses.add(instruction);
            }
        });
        return uses;
    }
}
