package dev.cordon.analysis.reducer;

import dev.cordon.analysis.reducer.symbolic.Term;
import dev.cordon.analysis.reducer.symbolic.Terms;
import java.util.List;
import java.util.function.LongPredicate;
import org.objectweb.asm.Opcodes;

/** Recognizes the offsets in the addend of an integer sum that are no operands of a filter. */
final class SumOffsets implements Opcodes {
    private static final long MAXIMUM_OFFSET = 999;

    private SumOffsets() {}

    /** Returns a term with all operands of {@code addend}. It does not have the value of {@code addend}. */
    static Term removeOffset(Term addend) {
        if (addend.getKind() == Term.Kind.CHOICE) {
            return Terms.ofTuple(List.of(
                    addend.getArgument(0), removeOffset(addend.getArgument(1)), removeOffset(addend.getArgument(2))));
        }
        Term term = removeWidening(addend);
        if ((term.isOperation(IDIV) || term.isOperation(LDIV))
                && term.getArgument(1).isConstant()) {
            // An offset that rounds the quotient follows from the divisor. Any other one may set a threshold.
            long divisor = getLong(term.getArgument(1));
            return removeConstant(term.getArgument(0), offset -> offset == divisor / 2 || offset == divisor - 1);
        }
        // A negative offset gives the distance from a value.
        return removeConstant(term, offset -> offset > 0 && offset <= MAXIMUM_OFFSET);
    }

    /** Returns the parsed number if {@code term} adds a constant that {@code isOffset} accepts to it, and otherwise {@code term}. */
    private static Term removeConstant(Term term, LongPredicate isOffset) {
        if (!term.isOperation(IADD) && !term.isOperation(LADD)) {
            return term;
        }
        int constantIndex = term.getArgument(0).isConstant() ? 0 : 1;
        Term constant = term.getArgument(constantIndex);
        Term number = removeWidening(term.getArgument(1 - constantIndex));
        boolean isParsed = Terms.isCall(number, "java/lang/Long", "parseLong")
                || Terms.isCall(number, "java/lang/Integer", "parseInt");
        return isParsed && constant.isConstant() && isOffset.test(getLong(constant)) ? number : term;
    }

    private static Term removeWidening(Term term) {
        return term.isOperation(I2L) ? term.getArgument(0) : term;
    }

    private static long getLong(Term constant) {
        return ((Number) constant.getDetail()).longValue();
    }
}
