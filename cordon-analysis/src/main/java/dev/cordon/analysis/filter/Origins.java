package dev.cordon.analysis.filter;

import com.google.common.collect.Sets;
import dev.cordon.analysis.filter.Origin.Marker;
import dev.cordon.analysis.filter.Origin.Unprobed;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Operations on the origins of a value. */
final class Origins {
    private Origins() {}

    static Set<Origin> derive(List<Set<Origin>> values) {
        Set<Origin> result = new HashSet<>(Set.of(Marker.COMPUTED));
        values.forEach(
                value -> value.forEach(origin -> result.add(origin == Marker.LINE ? Marker.UNRESOLVED : origin)));
        return result;
    }

    static Set<Origin> selectInput(Set<Origin> value) {
        if (!value.contains(Marker.LINE) && !value.contains(Marker.UNRESOLVED)) {
            return Set.of();
        }
        return Stream.of(Marker.UNRESOLVED, Marker.SENSITIVE, Marker.UNPROBED)
                .filter(marker -> marker == Marker.UNRESOLVED || value.contains(marker))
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

    static Origin unwrap(Origin origin) {
        return origin instanceof Unprobed(Origin inner) ? inner : origin;
    }
}
