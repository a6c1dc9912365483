package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.Origins.hasInput;

import com.google.common.collect.Sets;
import dev.cordon.analysis.filter.Origin.Constant;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the constants that a mapper emits in addition to the fields that may be sensitive. A default value, which it emits
 * instead of such a field, is not among them.
 */
final class JoinTags implements Opcodes {
    private final OriginGraph graph;
    /** The constants that are one part of a concatenation, and those that are the whole content of a {@code Text}. */
    private final Set<Origin> partConstants = new HashSet<>();

    private final Set<Origin> wholeConstants = new HashSet<>();

    /** {@code graph} must have all origins of {@code operations}. */
    JoinTags(OriginGraph graph, List<Operation> operations) {
        this.graph = graph;
        operations.stream()
                .collect(Collectors.groupingBy(Operation::method))
                .values()
                .forEach(this::addMethod);
    }

    /** Returns the tags in {@code values}, which are all that the mapper emits. */
    Set<Origin> findTags(Collection<Set<Origin>> values) {
        Set<Origin> tags = new HashSet<>();
        Set<Origin> wholeTags = new HashSet<>();
        boolean hasUntaggedInput = false;
        for (Set<Origin> value : values) {
            Set<Origin> content = graph.flattenFields(value);
            Set<Origin> constants = selectConstants(content);
            Set<Origin> valueTags = new HashSet<>(Sets.intersection(constants, partConstants));
            content.stream().flatMap(graph::streamFields).forEach(field -> addConstants(field, valueTags));
            tags.addAll(valueTags);
            wholeTags.addAll(hasInput(content) ? Sets.intersection(constants, wholeConstants) : constants);
            hasUntaggedInput |= hasInput(content) && valueTags.stream().noneMatch(JoinTags::isWord);
        }
        // A reducer cannot tell a whole value from an untagged field that equals it.
        return hasUntaggedInput ? tags : Sets.union(tags, wholeTags);
    }

    private void addMethod(List<Operation> operations) {
        for (Operation operation : operations) {
            if (operation.instruction() instanceof MethodInsnNode call
                    && call.owner.equals("org/apache/hadoop/io/Text")
                    && call.name.matches("set|<init>")) {
                wholeConstants.addAll(listConstants(operation));
            }
        }
        List<Operation> concatenations =
                operations.stream().filter(JoinTags::isConcatenation).toList();
        List<Operation> taggers = concatenations.stream()
                .filter(operation -> listConstants(operation).stream().anyMatch(JoinTags::isWord))
                .toList();
        // If a path concatenates a field and no word, the words of the other paths may be its default values.
        boolean hasUntaggedPath = concatenations.stream()
                .filter(operation ->
                        streamOperands(operation).map(graph::flatten).anyMatch(Origins::hasInput))
                .anyMatch(operation ->
                        taggers.stream().noneMatch(tagger -> tagger.reaches(operation) || operation.reaches(tagger)));
        if (!hasUntaggedPath) {
            concatenations.forEach(operation -> partConstants.addAll(listConstants(operation)));
        }
    }

    private static boolean isConcatenation(Operation operation) {
        return switch (operation.instruction()) {
            case InvokeDynamicInsnNode dynamic -> dynamic.name.startsWith("makeConcat");
            case MethodInsnNode call ->
                call.name.matches("append|insert|concat|format|formatted|join")
                        || (call.name.equals("<init>") && call.owner.startsWith("java/lang/StringBu"));
            // An array of variable arguments.
            default ->
                operation.instruction().getOpcode() == AASTORE
                        && operation.operands().getFirst().stream().allMatch(source -> source.getOpcode() == ANEWARRAY);
        };
    }

    /** Returns the constants of those operands that hold no field which may be sensitive. */
    private Set<Origin> listConstants(Operation operation) {
        Set<Origin> constants = new HashSet<>();
        streamOperands(operation).forEach(value -> addConstants(value, constants));
        if (operation.instruction() instanceof InvokeDynamicInsnNode dynamic) {
            Stream.of(dynamic.bsmArgs).map(Constant::new).forEach(constants::add);
        }
        return constants;
    }

    private Stream<Set<Origin>> streamOperands(Operation operation) {
        return operation.operands().stream().map(sources -> graph.collectOrigins(operation.method(), sources));
    }

    private void addConstants(Set<Origin> value, Set<Origin> constants) {
        Set<Origin> content = graph.flatten(value);
        if (!hasInput(content)) {
            constants.addAll(selectConstants(content));
        }
    }

    private static Set<Origin> selectConstants(Set<Origin> origins) {
        return origins.stream()
                .map(Origins::unwrap)
                .filter(Constant.class::isInstance)
                .collect(Collectors.toSet());
    }

    private static boolean isWord(Origin origin) {
        return origin instanceof Constant(String text) && text.chars().anyMatch(Character::isLetter);
    }
}
