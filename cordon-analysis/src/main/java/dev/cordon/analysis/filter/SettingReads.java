package dev.cordon.analysis.filter;

import static dev.cordon.analysis.filter.CallKind.returnsObject;
import static dev.cordon.analysis.filter.Origins.selectInput;
import static dev.cordon.analysis.filter.Origins.unwrap;

import dev.cordon.analysis.filter.Origin.Allocation;
import dev.cordon.analysis.filter.Origin.Constant;
import dev.cordon.analysis.filter.OriginGraph.Content;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Handle;

/** The origins of what a mapper reads from its settings. */
record SettingReads(OriginGraph graph, OperandCollector collector) {
    Set<Origin> readSetting(Operation operation, Handle method, List<Set<Origin>> values) {
        Set<Origin> names = graph.flatten(values.get(1));
        Set<Origin> result = new HashSet<>();
        values.stream().skip(2).map(graph::flatten).forEach(result::addAll);
        names.removeIf(Origins::isDependence);
        result.addAll(Origins.listSettings(method, names));
        // Such a read tests whether the field is among the names of a family of settings.
        if (!selectInput(names).isEmpty()) {
            Set<Origin> families = new HashSet<>();
            for (Origin origin : names) {
                if (unwrap(origin) instanceof Constant(String recipe)) {
                    families.add(new Origin.SettingNames(recipe.replaceAll("(?s)\u0001.*", "")));
                }
            }
            collector.addOperands(operation, List.of(selectInput(names), families), CallKind.LOOKUP, false);
        }
        if (!returnsObject(method)) {
            return result;
        }
        graph.addOrigins(new Content(operation.instruction()), result);
        return Set.of(new Allocation(operation.instruction()));
    }
}
