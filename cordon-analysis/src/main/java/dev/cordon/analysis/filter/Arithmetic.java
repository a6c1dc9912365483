package dev.cordon.analysis.filter;

import com.google.common.collect.Sets;
import dev.cordon.analysis.ArithmeticOpcodes;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;

/** Classifies the arithmetic instructions through which code may compare two numbers. */
final class Arithmetic {
    private Arithmetic() {}

    /** Returns the number that an instruction without an operand pushes, or null if it is another instruction. */
    static @Nullable Integer findImplicitConstant(int opcode) {
        return switch (opcode) {
            case Opcodes.LCONST_0, Opcodes.FCONST_0, Opcodes.DCONST_0 -> 0;
            case Opcodes.LCONST_1, Opcodes.FCONST_1, Opcodes.DCONST_1 -> 1;
            case Opcodes.FCONST_2 -> 2;
            default -> opcode >= Opcodes.ICONST_M1 && opcode <= Opcodes.ICONST_5 ? opcode - Opcodes.ICONST_0 : null;
        };
    }

    /** Returns the sides of a comparison. A jump with one operand compares it with zero, which counts for a parsed number. */
    static List<Set<Origin>> listComparedValues(List<Set<Origin>> values) {
        return values.size() == 1 && values.getFirst().contains(Origin.Marker.PARSED)
                ? List.of(values.getFirst(), Set.of(new Origin.Constant(0)))
                : values;
    }

    /** Returns the operands of a call. A parsed number does not hold the quotes and delimiters that a parser has put in its text. */
    static List<Set<Origin>> removePunctuation(Handle method, List<Set<Origin>> values) {
        if (!ColumnSelection.parsesNumber(method)) {
            return values;
        }
        return values.stream()
                .map(value -> value.stream()
                        .filter(origin -> !(Origins.unwrap(origin) instanceof Origin.Constant(Integer code)
                                && code < '0'
                                && code >= 0))
                        .collect(Collectors.toSet()))
                .toList();
    }

    static Set<Origin> deriveResult(int opcode, List<Set<Origin>> values) {
        Set<Origin> number =
                Origins.derive(values.stream().map(Origins::selectInput).toList());
        Stream.of(Origin.Marker.LENGTH, Origin.Marker.PARSED)
                .filter(marker -> values.stream().anyMatch(value -> value.contains(marker)))
                .forEach(number::add);
        for (int index = 0; index < values.size(); index++) {
            // A constant that has met a part of the record here is an operand already, or harmless.
            boolean keepsConstants =
                    !Origins.hasInput(number) && (index == 0 || ArithmeticOpcodes.computesDifference(opcode));
            values.get(index).stream()
                    .filter(origin -> keepsConstants
                            ? Origins.mayBeIdentifier(origin)
                            : Origins.unwrap(origin) instanceof Origin.Setting)
                    .forEach(number::add);
        }
        return number;
    }

    /** Returns the origins that arithmetic on {@code values} may compare. Only a sum compares a scale or a mask. */
    static List<Set<Origin>> selectOperands(List<Set<Origin>> values, boolean isSum) {
        return values.stream()
                .map(value -> Sets.filter(
                        value,
                        origin -> origin instanceof Origin.Marker
                                || (!Origins.hasInput(value)
                                        && Origins.mayBeIdentifier(origin)
                                        && (isSum || !isScaleOrMask(origin)))))
                .toList();
    }

    /** Whether {@code origin} is a power of ten, a power of two, or one less than a power of two. */
    private static boolean isScaleOrMask(Origin origin) {
        if (!(Origins.unwrap(origin) instanceof Origin.Constant(Object value))) {
            return false;
        }
        long magnitude = value instanceof Integer || value instanceof Long ? Math.abs(((Number) value).longValue()) : 0;
        return Patterns.matches(value.toString(), "10*(\\.0(E\\d+)?)?")
                || Long.bitCount(magnitude) == 1
                || (magnitude > 0 && Long.bitCount(magnitude + 1) == 1);
    }
}
