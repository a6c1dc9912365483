package dev.cordon.analysis.filter;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The calls that emit a key and a value. List their origins only after the graph is complete. */
final class OutputCalls {
    private final OriginGraph graph;
    private final Map<Operation, Set<Origin>> keysByCall = new LinkedHashMap<>();
    private final Map<Operation, Set<Origin>> valuesByCall = new HashMap<>();
    private final Map<Operation, List<Set<Origin>>> partsByConcatenation = new HashMap<>();
    /** By the allocation of an array or a list, and the operation that stores them. */
    private final Table<Origin, Operation, List<Set<Origin>>> elements = HashBasedTable.create();

    OutputCalls(OriginGraph graph) {
        this.graph = graph;
    }

    void addCall(Operation call, Set<Origin> key, Set<Origin> value) {
        keysByCall.put(call, key);
        valuesByCall.put(call, value);
    }

    void addConcatenation(Operation operation, List<Set<Origin>> parts) {
        partsByConcatenation.put(operation, parts);
    }

    void addElements(Set<Origin> container, Operation operation, List<Set<Origin>> values) {
        Origins.selectObjects(container).forEach(allocation -> elements.put(allocation, operation, values));
    }

    List<Emission> listEmissions() {
        List<Emission> emissions = new ArrayList<>();
        valuesByCall.forEach((call, value) -> emissions.add(new Emission(
                call.method(),
                call.instruction(),
                listHeldOrigins(keysByCall.getOrDefault(call, Set.of())),
                listHeldOrigins(value))));
        return emissions;
    }

    /** An exception's message also holds the constants and settings that a library may quote in it. */
    private Set<Origin> listHeldOrigins(Set<Origin> object) {
        Set<Origin> held = graph.flattenFields(object).stream()
                .map(Origins::unwrap)
                .collect(Collectors.toCollection(HashSet::new));
        if (held.contains(Origin.Marker.MESSAGE)) {
            graph.collectQuotableOrigins().stream()
                    .map(Origins::unwrap)
                    .filter(origin -> !(origin instanceof Origin.Marker))
                    .forEach(held::add);
        }
        return held;
    }

    /**
     * The shuffle compares the keys of all calls with each other, and no probe runs that comparison. A text in a key is an operand
     * unless it only labels a field, and is no identifier.
     */
    void addKeyOperands(OperandCollector collector, InputFlow.Schema schema) {
        List<Set<Origin>> keys = new ArrayList<>(
                keysByCall.values().stream().map(graph::flattenFields).toList());
        Set<Origin> labels = listLabels();
        Set<Origin> texts = keys.stream()
                .flatMap(Set::stream)
                .map(Origins::unwrap)
                .filter(origin -> isText(origin) && schema.shufflesKeys() && !labels.contains(origin))
                .collect(Collectors.toSet());
        if (keys.stream().anyMatch(key -> key.contains(Origin.Marker.MESSAGE))
                && keys.stream().anyMatch(Origins::hasInputBesideMessage)) {
            keys.add(graph.collectQuotableOrigins());
        }
        Set<Origin> operands = Origins.markAll(keys.stream()
                .flatMap(Set::stream)
                .filter(origin ->
                        texts.contains(Origins.unwrap(origin)) || TextKind.IDENTIFIER.matchesOrigin(origin, schema))
                .collect(Collectors.toSet()));
        keysByCall.forEach((call, key) -> collector.addOperands(
                call, List.of(Origins.selectInput(graph.flattenFields(key)), operands), CallKind.UNKNOWN, false));
    }

    /** Returns the origins that are concatenated with a part of the record, at a position that never holds one. */
    private Set<Origin> listLabels() {
        return partsByConcatenation.values().stream()
                .map(parts -> parts.stream()
                        .flatMap(this::listParts)
                        .map(graph::flatten)
                        .toList())
                .filter(parts -> parts.stream().anyMatch(Origins::hasInput))
                .flatMap(List::stream)
                .filter(part -> !Origins.hasInput(part))
                .flatMap(Set::stream)
                .map(Origins::unwrap)
                .collect(Collectors.toSet());
    }

    /** The elements of a joined list, or of a format's arguments, are parts too. */
    private Stream<Set<Origin>> listParts(Set<Origin> part) {
        return Stream.concat(
                Stream.of(part),
                Origins.selectObjects(part).stream()
                        .flatMap(allocation -> elements.row(allocation).values().stream())
                        .flatMap(List::stream));
    }

    /** The schema of an ORC struct is the type of a key, and no value that the shuffle compares. */
    private static boolean isText(Origin origin) {
        return (origin instanceof Origin.Constant(String text) && !Patterns.matches(text, "struct<.*>"))
                || (origin instanceof Origin.Setting setting && !setting.isNumber());
    }
}
