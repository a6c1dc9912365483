package dev.cordon.analysis.filter;

import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.bytecode.JobMethod;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the variables that hold one of several arrays or collections, in which one index may be different columns. */
final class ContainerMerges implements Opcodes {
    private final Map<AbstractInsnNode, Operation> operationsByInstruction = new HashMap<>();
    private final OriginGraph graph;

    ContainerMerges(List<Operation> operations, OriginGraph graph) {
        this.graph = graph;
        operations.forEach(operation -> operationsByInstruction.put(operation.instruction(), operation));
    }

    /** {@code sources} give one operand in {@code method}. */
    boolean mergesContainers(JobMethod method, Set<AbstractInsnNode> sources) {
        Layouts layouts = new Layouts();
        if (sources.size() > 1) {
            layouts.addSources(method, sources);
        }
        return layouts.mayDiffer();
    }

    /** {@code assignments} are the operations that write one field or result, each with the index of the written operand. */
    boolean mergesContainers(Map<Operation, Integer> assignments) {
        Layouts layouts = new Layouts();
        if (assignments.size() > 1) {
            assignments.forEach((store, index) ->
                    layouts.addSources(store.method(), store.operands().get(index)));
        }
        return layouts.mayDiffer();
    }

    /** The containers that reach one variable. A copy has the layout of its source, and the proven parsers share one. */
    private final class Layouts {
        private final Set<Object> roots = new HashSet<>();
        private final Set<Origin> content = new HashSet<>();
        private final Set<AbstractInsnNode> visitedSources = new HashSet<>();

        boolean mayDiffer() {
            return roots.size() > 1 && Origins.hasInput(content);
        }

        void addSources(JobMethod method, Set<AbstractInsnNode> sources) {
            for (AbstractInsnNode source : sources) {
                Set<Origin> value = graph.collectOrigins(method, Set.of(source));
                if (!Origins.hasObject(value) || !visitedSources.add(source)) {
                    continue;
                }
                Set<Origin> elements = graph.flatten(value);
                content.addAll(elements);
                List<Set<AbstractInsnNode>> operands =
                        operationsByInstruction.get(source) instanceof Operation operation
                                ? operation.operands()
                                : List.of();
                if (source instanceof MethodInsnNode call
                        && !operands.isEmpty()
                        && Patterns.matches(call.name, "copyOf|clone|asList|toArray")) {
                    addSources(method, operands.getFirst());
                } else if (graph.hasRecordLayout(value)) {
                    roots.add(Marker.LINE);
                } else if (elements.contains(Marker.ROW_DEPENDENT)) {
                    roots.add(Origins.selectObjects(value));
                }
            }
        }
    }
}
