package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.Origins.unwrap;

import dev.cordon.analysis.filter.InputFlow.Operand;
import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.bytecode.ClassHierarchy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;

/**
 * Finds the <em>selectors</em>: the constants and settings that a mapper tests against each other, as in {@code
 * mode.equals("HIV")}. Any such test may choose a filter or its operand, so this needs no analysis of control flow.
 */
final class SelectorTests implements Opcodes {
    private final ClassHierarchy hierarchy;
    private final OriginGraph graph;
    private final Map<Operation, List<Set<Origin>>> valuesByOperation = new LinkedHashMap<>();

    SelectorTests(ClassHierarchy hierarchy, OriginGraph graph) {
        this.hierarchy = hierarchy;
        this.graph = graph;
    }

    /** The last call for {@code operation} must have the complete origins of its operands. */
    void addOperation(Operation operation, List<Set<Origin>> values) {
        int opcode = operation.instruction().getOpcode();
        if ((opcode >= LCMP && opcode <= LOOKUPSWITCH) || operation.instruction() instanceof MethodInsnNode) {
            valuesByOperation.put(operation, values);
        }
    }

    /** Call once the graph is complete. */
    List<Operand> listSelectors() {
        List<Operand> selectors = new ArrayList<>();
        valuesByOperation.forEach((operation, values) -> {
            List<Set<Origin>> sides = listTestedValues(operation, values);
            // A value that depends on the row may still be one of the job's texts, if a branch selects it.
            if (sides.stream().noneMatch(side -> side.contains(Marker.ROW_DEPENDENT))
                    || sides.stream().filter(SelectorTests::hasText).count() > 1) {
                sides.stream()
                        .flatMap(Set::stream)
                        .map(Origins::unwrap)
                        .filter(origin -> !(origin instanceof Marker || origin instanceof Origin.Allocation))
                        .distinct()
                        .forEach(origin -> selectors.add(new Operand(
                                origin,
                                operation.method(),
                                operation.instruction(),
                                false,
                                false,
                                false,
                                false,
                                false)));
            }
        });
        return selectors;
    }

    /** Returns nothing unless {@code operation} tests for equality or membership. */
    private List<Set<Origin>> listTestedValues(Operation operation, List<Set<Origin>> values) {
        return switch (operation.instruction()) {
            case MethodInsnNode call -> listCallOperands(call, values);
            case LookupSwitchInsnNode lookup -> listCases(operation, values.getFirst(), lookup.keys.stream());
            case TableSwitchInsnNode table ->
                listCases(
                        operation,
                        values.getFirst(),
                        IntStream.rangeClosed(table.min, table.max).boxed());
            default -> values.size() > 1 && operation.testsEquality() ? values : List.of();
        };
    }

    private static List<Set<Origin>> listCases(Operation operation, Set<Origin> value, Stream<Integer> keys) {
        return operation.switchesOnHashCode()
                ? List.of()
                : List.of(value, keys.map(Origin.Constant::new).collect(Collectors.toSet()));
    }

    private List<Set<Origin>> listCallOperands(MethodInsnNode call, List<Set<Origin>> values) {
        if (!InputFlow.isUtility(call.owner)
                && hierarchy.findAnalyzedMethod(call.owner, call.name, call.desc) != null) {
            return List.of();
        }
        if (hierarchy.isSubtype(call.owner, "org/apache/hadoop/conf/Configuration")) {
            // One setting may complete the name of another.
            return values.stream()
                    .skip(1)
                    .limit(1)
                    .filter(name -> name.stream().anyMatch(origin -> unwrap(origin) instanceof Origin.Setting))
                    .toList();
        }
        CallKind kind = HarmlessCalls.classifyCall(
                InputFlow.isUtility(call.owner) ? call.owner : hierarchy.getLibrarySuperclass(call.owner), call.name);
        boolean isTest = (kind == CallKind.LOOKUP
                        && values.size() > 1
                        && !call.desc.startsWith("(I)")
                        && !isRow(values.getFirst()))
                || (kind == CallKind.UNKNOWN && Patterns.matches(call.desc, ".*\\)[ZI]"))
                || values.stream().flatMap(Set::stream).anyMatch(SelectorTests::isLibraryPredicate);
        return isTest ? values.stream().map(this::flattenCaptures).toList() : List.of();
    }

    /** A container of only fields is no table of operands, whatever its keys. */
    private boolean isRow(Set<Origin> container) {
        Set<Origin> content = graph.flattenValues(container);
        return content.contains(Marker.ROW_DEPENDENT) && !hasText(content);
    }

    /** A reference such as {@code mode::equals} has no body whose call is seen. */
    private static boolean isLibraryPredicate(Origin origin) {
        return unwrap(origin) instanceof Origin.Allocation(InvokeDynamicInsnNode lambda)
                && lambda.bsmArgs[1] instanceof Handle target
                && target.getDesc().endsWith(")Z")
                && !target.getName().startsWith("lambda$");
    }

    private Set<Origin> flattenCaptures(Set<Origin> value) {
        Set<Origin> origins = new HashSet<>(value);
        for (Origin origin : value) {
            if (unwrap(origin) instanceof Origin.Allocation(InvokeDynamicInsnNode lambda)) {
                origins.addAll(graph.getOrigins(new OriginGraph.Capture(lambda)));
            }
        }
        return graph.flatten(origins);
    }

    private static boolean hasText(Set<Origin> value) {
        return value.stream()
                .map(Origins::unwrap)
                .anyMatch(origin -> origin instanceof Origin.Constant(String text)
                        ? text.chars().anyMatch(Character::isLetterOrDigit)
                        : origin instanceof Origin.Setting setting && !setting.isNumber());
    }
}
