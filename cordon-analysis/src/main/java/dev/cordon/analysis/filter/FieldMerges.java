package dev.cordon.analysis.filter;

import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.bytecode.JobMethod;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the variables and elements that hold one field of the record on one path, and another field on another path. */
final class FieldMerges implements Opcodes {
    private final Map<AbstractInsnNode, Operation> operationsByInstruction = new HashMap<>();
    private final BiFunction<JobMethod, Set<AbstractInsnNode>, Set<Origin>> originFinder;
    private final List<Operation> elementStores;

    private record Source(JobMethod method, AbstractInsnNode instruction) {}

    FieldMerges(List<Operation> operations, BiFunction<JobMethod, Set<AbstractInsnNode>, Set<Origin>> originFinder) {
        this.originFinder = originFinder;
        operations.forEach(operation -> operationsByInstruction.put(operation.instruction(), operation));
        elementStores = operations.stream().filter(FieldMerges::isElementStore).toList();
    }

    /** Whether two of {@code sources}, which give one operand in {@code method}, are different fields. */
    boolean mergesFields(JobMethod method, Set<AbstractInsnNode> sources) {
        return sources.size() > 1 && hasDifferentFields(streamSources(method, sources));
    }

    /** {@code assignments} are the operations that write one variable, each with the index of the written operand. */
    boolean mergesFields(Map<Operation, Integer> assignments) {
        return hasDifferentFields(assignments.entrySet().stream()
                .flatMap(entry -> streamSources(
                        entry.getKey().method(), entry.getKey().operands().get(entry.getValue()))));
    }

    /** Whether {@code store} writes a field at an index or a key that may hold another field in other rows. */
    boolean replacesField(Operation store) {
        if (!isElementStore(store)) {
            // The index of an appended field depends on which other calls have run.
            return store.instruction() instanceof MethodInsnNode call
                    && call.owner.startsWith("java/util/")
                    && Patterns.matches(call.name, "(add|offer).*|push")
                    && store.operands().size() == 2
                    && Origins.hasInput(getOperand(store, 1))
                    && (!getOperand(store, 1).contains(Marker.MULTI_COLUMN)
                            || (getOperand(store, 1).contains(Marker.ITERATED)
                                    && !store.runsInEachIteration(store.instruction())));
        }
        Set<Origin> value = getOperand(store, 2);
        if (!Origins.hasInput(value)) {
            return false;
        }
        // A loop that skips an element moves the later ones.
        if (value.containsAll(List.of(Marker.ITERATED, Marker.MULTI_COLUMN))
                && store.operands().get(1).stream()
                        .anyMatch(source -> source.getOpcode() == IINC && !store.runsInEachIteration(source))) {
            return true;
        }
        // A parser fills its result in a loop, or under the names that it reads.
        if (value.contains(Marker.MULTI_COLUMN)
                || Operation.isLoopCounter(store.operands().get(1))) {
            return false;
        }
        boolean transformsElement = streamSources(
                        store.method(), store.operands().get(2))
                .flatMap(source -> findRoots(source).stream())
                .allMatch(root -> operationsByInstruction.get(root) instanceof Operation read
                        && read.operands().size() == 2
                        && read.operands().getFirst().equals(store.operands().getFirst())
                        && hasSameSelector(read, store));
        boolean initializesElement = store.operands().getFirst().stream()
                        .allMatch(source -> source.getOpcode() == ANEWARRAY || source.getOpcode() == NEW)
                && !getOperand(store, 1).contains(Marker.ROW_DEPENDENT)
                && elementStores.stream()
                        .noneMatch(other -> !other.equals(store)
                                && other.operands()
                                        .getFirst()
                                        .equals(store.operands().getFirst())
                                && (hasSameSelector(other, store)
                                        || getOperand(other, 1).contains(Marker.COMPUTED)));
        return !transformsElement && !initializesElement;
    }

    private static boolean isElementStore(Operation operation) {
        return operation.instruction().getOpcode() == AASTORE
                || (operation.instruction() instanceof MethodInsnNode call
                        && call.owner.startsWith("java/util/")
                        && Patterns.matches(call.name, "set|add|put|putIfAbsent|replace|setProperty")
                        && operation.operands().size() == 3);
    }

    private boolean hasSameSelector(Operation first, Operation second) {
        return unwrapOperand(first, 1).equals(unwrapOperand(second, 1));
    }

    private Set<Origin> unwrapOperand(Operation operation, int index) {
        Set<Origin> origins = new HashSet<>();
        getOperand(operation, index).forEach(origin -> origins.add(Origins.unwrap(origin)));
        return origins;
    }

    private boolean hasDifferentFields(Stream<Source> sources) {
        List<Source> fields =
                sources.filter(source -> isField(getOrigins(source))).toList();
        return fields.stream().anyMatch(source -> Origins.hasInput(getOrigins(source)))
                && fields.stream().map(this::findRoots).distinct().count() > 1;
    }

    /** Whether {@code value} is a string or a number that is derived from single columns. */
    private static boolean isField(Set<Origin> value) {
        return value.contains(Marker.ROW_DEPENDENT)
                && !value.contains(Marker.LINE)
                && !value.contains(Marker.MULTI_COLUMN)
                && !Origins.hasObject(value);
    }

    /** Returns the parameters and instructions that give the fields which {@code source} is computed from. */
    private Set<AbstractInsnNode> findRoots(Source source) {
        Set<AbstractInsnNode> roots = new HashSet<>();
        Set<Source> visited = new HashSet<>(Set.of(source));
        for (Deque<Source> pending = new ArrayDeque<>(visited); !pending.isEmpty(); ) {
            AbstractInsnNode instruction = pending.remove().instruction();
            List<Source> fields = operationsByInstruction.get(instruction) instanceof Operation operation
                    ? operation.operands().stream()
                            .flatMap(sources -> streamSources(source.method(), sources))
                            .filter(operand -> isField(getOrigins(operand)))
                            .toList()
                    : List.of();
            if (fields.isEmpty()) {
                roots.add(instruction);
            }
            fields.stream().filter(visited::add).forEach(pending::add);
        }
        return roots;
    }

    private static Stream<Source> streamSources(JobMethod method, Set<AbstractInsnNode> sources) {
        return sources.stream().map(instruction -> new Source(method, instruction));
    }

    private Set<Origin> getOperand(Operation operation, int index) {
        return originFinder.apply(operation.method(), operation.operands().get(index));
    }

    private Set<Origin> getOrigins(Source source) {
        return originFinder.apply(source.method(), Set.of(source.instruction()));
    }
}
