package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.Origins.selectInput;
import static dev.cordon.analysis.filter.Origins.unwrap;

import com.google.common.collect.Sets;
import dev.cordon.analysis.filter.InputFlow.Operand;
import dev.cordon.analysis.filter.Origin.Allocation;
import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.analysis.filter.Origin.Unprobed;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** The constants and settings that meet a part of the record, and whether a probe has shown that part's column. */
final class OperandCollector {
    private final Predicate<AbstractInsnNode> isProbed;
    private final Supplier<Set<Origin>> quotableOrigins;
    /** A switch hashes its string before it reaches any case, which a withheld field does not allow. */
    private final Set<Set<AbstractInsnNode>> hashedValues = new HashSet<>();

    private final Map<List<Object>, Operand> operands = new LinkedHashMap<>();

    OperandCollector(Predicate<AbstractInsnNode> isProbed, Supplier<Set<Origin>> quotableOrigins) {
        this.isProbed = isProbed;
        this.quotableOrigins = quotableOrigins;
    }

    /** Call for each operation of a method, in order. */
    void addOperation(Operation operation) {
        if (Operation.isLoad(operation.instruction())
                && hashedValues.contains(operation.operands().getFirst())) {
            hashedValues.add(Set.of(operation.instruction()));
        }
        if (operation.instruction() instanceof MethodInsnNode call
                && (call.owner + "." + call.name).equals("java/lang/String.hashCode")
                && isProbed.test(call)) {
            hashedValues.add(operation.operands().getFirst());
        }
    }

    boolean isUnprobed(AbstractInsnNode instruction) {
        return !isProbed.test(instruction) && !hashedValues.contains(Set.of(instruction));
    }

    Collection<Operand> listOperands() {
        return operands.values();
    }

    void clearOperands() {
        operands.clear();
    }

    /** Records each constant and setting among {@code arguments} that a call of {@code kind} may compare with a part of the record. */
    void addOperands(Operation operation, List<Set<Origin>> arguments, CallKind kind, boolean isNumeric) {
        AbstractInsnNode instruction = operation.instruction();
        List<Set<Origin>> values = isNumeric && kind == CallKind.UNKNOWN
                ? arguments.stream().map(Origins::expandLength).toList()
                : arguments;
        if (values.stream().noneMatch(Origins::hasInput)) {
            return;
        }
        boolean isHashed = !operation.operands().isEmpty()
                && hashedValues.contains(operation.operands().getFirst());
        for (int index = 0; index < values.size(); index++) {
            List<Set<Origin>> others = new ArrayList<>(values);
            if (!kind.comparesWithinOperand()) {
                others.remove(index);
            }
            if (kind == CallKind.REPLACEMENT && index == 2 && !Origins.hasInput(values.get(index))) {
                // The new text is compared only where the result is.
                continue;
            }
            if (others.stream().allMatch(value -> selectInput(value).isEmpty())) {
                continue;
            }
            Set<Origin> compared = comparesMessageWithField(values, index, kind)
                    ? Sets.union(values.get(index), quotableOrigins.get())
                    : values.get(index);
            for (Origin origin : compared) {
                if (!(unwrap(origin) instanceof Marker || unwrap(origin) instanceof Allocation)) {
                    boolean isShown = others.stream().noneMatch(Origins::mayHaveUnprobedColumn)
                            && (isHashed
                                    || (isProbed.test(instruction)
                                            && !(origin instanceof Unprobed)
                                            && kind != CallKind.REPLACEMENT));
                    boolean isSensitive = others.stream().anyMatch(value -> value.contains(Marker.SENSITIVE));
                    operands.put(
                            List.of(instruction, unwrap(origin), isShown),
                            new Operand(
                                    unwrap(origin),
                                    operation.method(),
                                    instruction,
                                    isNumeric,
                                    kind == CallKind.ORDERING,
                                    isSensitive,
                                    others.stream().anyMatch(value -> value.contains(Marker.PARSED)),
                                    isShown));
                }
            }
        }
    }

    /** Whether the operand at {@code index} is a message, and meets a part of the record that no message has quoted. */
    private static boolean comparesMessageWithField(List<Set<Origin>> values, int index, CallKind kind) {
        return values.get(index).contains(Marker.MESSAGE)
                && IntStream.range(0, values.size())
                        .filter(other -> other != index || kind == CallKind.UNKNOWN)
                        .mapToObj(values::get)
                        .anyMatch(Origins::hasInputBesideMessage);
    }
}
