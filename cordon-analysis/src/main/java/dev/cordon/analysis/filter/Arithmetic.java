package dev.cordon.analysis.filter;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Opcodes;

/** Classifies the arithmetic instructions through which code may compare two numbers. */
public final class Arithmetic implements Opcodes {
    private Arithmetic() {}

    /** Whether {@code opcode} is an addition, a subtraction or an exclusive or. */
    public static boolean computesDifference(int opcode) {
        return (opcode >= IADD && opcode <= DSUB) || opcode == IXOR || opcode == LXOR;
    }

    static Set<Origin> deriveResult(int opcode, List<Set<Origin>> values) {
        Set<Origin> number =
                Origins.derive(values.stream().map(Origins::selectInput).toList());
        for (int index = 0; index < values.size(); index++) {
            // A factor, a divisor or a mask is no operand.
            boolean keepsConstants = !Origins.hasInput(number) && (index == 0 || computesDifference(opcode));
            values.get(index).stream()
                    .filter(origin -> keepsConstants
                            ? Origins.mayBeIdentifier(origin)
                            : Origins.unwrap(origin) instanceof Origin.Setting)
                    .forEach(number::add);
        }
        return number;
    }

    /** Returns the origins that the difference of {@code values} compares. */
    static List<Set<Origin>> selectOffsets(List<Set<Origin>> values) {
        return values.stream()
                .map(value -> Sets.filter(
                        value,
                        origin -> origin instanceof Origin.Marker
                                || (!Origins.hasInput(value) && Origins.mayBeIdentifier(origin))))
                .toList();
    }
}
