package dev.cordon.analysis.filter;

import com.google.common.collect.Sets;
import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.analysis.filter.Origin.Unprobed;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Operations on the origins of a value. */
final class Origins {
    /** The markers of a part of the record that may be any of its columns. */
    static final Set<Origin> ANY_COLUMN = Set.of(Marker.UNRESOLVED, Marker.MULTI_COLUMN, Marker.ROW_DEPENDENT);

    /** The markers of a text that the analysis does not follow. No probe shows its column. */
    static final Set<Origin> UNKNOWN_COLUMN =
            Set.of(Marker.UNRESOLVED, Marker.ROW_SELECTED, Marker.ROW_DEPENDENT, Marker.COMPUTED);

    /** A probe shows the column in its own rows. With one of these, other rows may have another column. */
    private static final Set<Origin> UNPROVEN_MARKERS =
            Set.of(Marker.LINE, Marker.UNPROBED, Marker.MULTI_COLUMN, Marker.ROW_SELECTED, Marker.CALLER_DEPENDENT);

    private Origins() {}

    static boolean hasInput(Set<Origin> value) {
        return value.contains(Marker.LINE) || value.contains(Marker.UNRESOLVED);
    }

    /** As {@link #hasInput}, but false for what only the message of an exception may quote of the record. */
    static boolean hasInputBesideMessage(Set<Origin> value) {
        return hasInput(value)
                && (!value.contains(Marker.MESSAGE)
                        || Stream.of(Marker.LINE, Marker.SENSITIVE, Marker.MULTI_COLUMN)
                                .anyMatch(value::contains));
    }

    static boolean mayHaveUnprobedColumn(Set<Origin> value) {
        return hasInput(value) && UNPROVEN_MARKERS.stream().anyMatch(value::contains);
    }

    static boolean hasObject(Set<Origin> value) {
        return value.stream().anyMatch(origin -> unwrap(origin) instanceof Origin.Allocation);
    }

    static Set<Origin> selectObjects(Set<Origin> value) {
        return value.stream()
                .map(Origins::unwrap)
                .filter(Origin.Allocation.class::isInstance)
                .collect(Collectors.toSet());
    }

    /** Whether {@code origin} is a setting, a text other than a short number, or a number beyond the codes of ASCII. */
    static boolean mayBeIdentifier(Origin origin) {
        return switch (unwrap(origin)) {
            case Origin.Constant(Number number) -> Math.abs(number.doubleValue()) >= 128;
            case Origin.Constant(String text) -> !Patterns.matches(text, "-?\\d{0,2}(\\.\\d+)?");
            case Origin.Setting _ -> true;
            default -> false;
        };
    }

    /** Returns the settings that {@code method} of a configuration reads under {@code names}. */
    static Set<Origin> listSettings(Handle method, Set<Origin> names) {
        Set<Origin> result = new HashSet<>();
        boolean isNumber = Patterns.matches(method.getName(), "get(Ints?|Long|Float|Double)");
        boolean readsFamily = Patterns.matches(method.getName(), "getPropsWithPrefix|getValByRegex");
        for (Origin origin : names) {
            String name = unwrap(origin) instanceof Origin.Constant(String text) ? text : null;
            if (readsFamily) {
                String prefix = name == null || method.getName().equals("getValByRegex") ? "" : name;
                result.add(new Origin.Setting(prefix + "\u0001", false));
                result.add(new Origin.SettingNames(prefix));
            } else {
                result.add(new Origin.Setting(name, isNumber));
            }
        }
        if (names.isEmpty()) {
            result.add(new Origin.Setting(null, isNumber));
        }
        return result;
    }

    static boolean isDependence(Origin origin) {
        return origin == Marker.ROW_DEPENDENT || origin == Marker.CALLER_DEPENDENT;
    }

    /** Returns the markers that any function of {@code values} inherits. */
    static Set<Origin> selectDependences(List<Set<Origin>> values) {
        return Stream.of(Marker.ROW_DEPENDENT, Marker.CALLER_DEPENDENT)
                .filter(marker -> values.stream().anyMatch(value -> value.contains(marker)))
                .collect(Collectors.toSet());
    }

    /** Returns {@code value} as the element of a container, whose other elements may be other columns. */
    static Set<Origin> markElement(Set<Origin> value) {
        return hasInput(value) ? Sets.union(value, Set.of(Marker.MULTI_COLUMN)) : value;
    }

    /** Returns {@code element} as the entry of a table at {@code index}, which may translate a part of the record. */
    static Set<Origin> addSelector(Set<Origin> element, Set<Origin> index) {
        return hasInput(index) ? Sets.union(element, derive(List.of(selectInput(index)))) : element;
    }

    static Set<Origin> derive(List<Set<Origin>> values) {
        Set<Origin> result = new HashSet<>(Set.of(Marker.COMPUTED));
        values.forEach(result::addAll);
        if (result.remove(Marker.LINE)) {
            result.addAll(ANY_COLUMN);
        }
        return result;
    }

    /** Returns the origins of the number that a call of {@code name} gives without comparing {@code values}. */
    static Set<Origin> deriveLength(CallKind kind, String name, List<Set<Origin>> values) {
        // The size of a container of columns is the width of the table.
        boolean measuresField = kind == CallKind.INDEPENDENT
                && Patterns.matches(name, "length|size|countElements")
                && values.stream()
                        .anyMatch(value -> value.contains(Marker.SENSITIVE)
                                || (value.contains(Marker.UNRESOLVED) && !value.contains(Marker.MULTI_COLUMN)));
        return measuresField ? Set.of(Marker.COMPUTED, Marker.LENGTH) : Set.of(Marker.COMPUTED);
    }

    /** Returns {@code value} as a test for equality sees it, in which a length stands for its field. */
    static Set<Origin> expandLength(Set<Origin> value) {
        return value.contains(Marker.LENGTH) ? Sets.union(value, UNKNOWN_COLUMN) : value;
    }

    static Set<Origin> selectInput(Set<Origin> value) {
        if (!hasInput(value)) {
            return Set.of();
        }
        return Stream.of(Marker.UNRESOLVED, Marker.SENSITIVE, Marker.UNPROBED, Marker.MULTI_COLUMN, Marker.ROW_SELECTED)
                .filter(marker ->
                        value.contains(marker) || (value.contains(Marker.LINE) && ANY_COLUMN.contains(marker)))
                .collect(Collectors.toSet());
    }

    static Set<Origin> inheritMark(Origin container, Set<Origin> content) {
        return container instanceof Unprobed ? wrapOrigins(content) : content;
    }

    static Set<Origin> markAll(Set<Origin> value) {
        return selectInput(value).isEmpty()
                ? wrapOrigins(value)
                : Sets.union(wrapOrigins(value), Set.of(Marker.UNPROBED));
    }

    private static Set<Origin> wrapOrigins(Set<Origin> value) {
        return value.stream()
                .map(origin -> origin instanceof Marker || origin instanceof Unprobed ? origin : new Unprobed(origin))
                .collect(Collectors.toSet());
    }

    /** Nothing can be stored in a string or a number. */
    static Set<Origin> removeObjects(Set<Origin> origins) {
        origins.removeIf(origin -> origin == Marker.ELEMENT || unwrap(origin) instanceof Origin.Allocation);
        return origins;
    }

    /** Whether a library may have filled the fields of {@code object}. */
    static boolean isDeserialized(Set<Origin> object) {
        return object.stream()
                .anyMatch(origin -> unwrap(origin) instanceof Origin.Allocation(MethodInsnNode call)
                        && Patterns.matches(call.name, "readValues?|fromJson|convertValue|treeToValue"));
    }

    static boolean isLambda(Origin origin) {
        return unwrap(origin) instanceof Origin.Allocation(InvokeDynamicInsnNode _);
    }

    static Origin unwrap(Origin origin) {
        return origin instanceof Unprobed(Origin inner) ? inner : origin;
    }
}
