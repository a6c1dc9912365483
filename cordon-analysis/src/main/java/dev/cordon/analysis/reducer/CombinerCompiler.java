package dev.cordon.analysis.reducer;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cordon.analysis.ArithmeticOpcodes;
import dev.cordon.analysis.reducer.CombinerLayout.Distinct;
import dev.cordon.analysis.reducer.symbolic.Ordering;
import dev.cordon.analysis.reducer.symbolic.Term;
import dev.cordon.analysis.reducer.symbolic.Terms;
import dev.cordon.protocol.untrusted.ClassFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Lays out a plan's columns, and generates their evaluator. */
final class CombinerCompiler {
    /** The masks of a test for == and for !=. */
    private static final Set<Object> EQUALITY_MASKS = Set.of(Ordering.EQUAL, Ordering.LESS | Ordering.GREATER);

    private CombinerCompiler() {}

    static ReducerAnalysis.Decomposed compile(
            Plan plan, boolean readsEntries, boolean retainsValue, boolean countsReadValues) {
        List<Term> numbers = new ArrayList<>();
        List<Term> objects = new ArrayList<>();
        List<Combiner.Sum> sums = new ArrayList<>();
        List<Term> maxima = new ArrayList<>();
        for (Plan.Sum sum : plan.listSums()) {
            sums.add(new Combiner.Sum(sum.name(), sum.accessPath(), numbers.size(), sum.limit(), sum.kind()));
            numbers.addAll(sum.columns());
            if (sum.kind() == Combiner.Kind.DECIMAL) {
                maxima.add(numbers.removeLast());
            }
        }
        int wrappingCount =
                (int) sums.stream().filter(sum -> sum.limit().isEmpty()).count();
        int saturatingCount = numbers.size() - wrappingCount;
        numbers.addAll(maxima);
        List<CombinerLayout.Selection> selections = new ArrayList<>();
        for (Selection selection : plan.listSelections()) {
            numbers.add(Terms.mapLeaves(selection.guard(), passes -> Terms.convert(passes, Type.LONG_TYPE)));
            List<CombinerLayout.Rank> ranks = new ArrayList<>();
            for (Selection.Rank rank : selection.ranks()) {
                if (rank.ordering() == Ordering.NATURAL) {
                    objects.add(rank.term());
                    ranks.add(
                            rank.prefersGreater()
                                    ? CombinerLayout.Rank.GREATEST_OBJECT
                                    : CombinerLayout.Rank.LEAST_OBJECT);
                } else {
                    numbers.add(convertToLong(rank));
                    ranks.add(CombinerLayout.Rank.GREATEST_NUMBER);
                }
            }
            selections.add(new CombinerLayout.Selection(selection.tie() == Selection.Tie.LAST, ranks));
        }
        CombinerLayout layout = new CombinerLayout(
                plan.keepsDistinctValues ? Distinct.of(plan.keepsCounts, plan.keepsLast) : Distinct.NONE,
                plan.keepsDistinctValues
                        || plan.listSelections().stream().anyMatch(selection -> selection.tie() != Selection.Tie.ANY),
                wrappingCount,
                saturatingCount,
                maxima.size(),
                selections);
        byte[] bytecode = EvaluatorGenerator.generate(layout, readsEntries, plan.checks, numbers, objects);
        List<Term> searchedNumbers = new ArrayList<>(numbers);
        for (Combiner.Sum sum : sums) {
            if (sum.limit().isEmpty()) {
                searchedNumbers.set(sum.column(), SumOffsets.removeOffset(numbers.get(sum.column())));
            }
        }
        return new ReducerAnalysis.Decomposed(
                plan.describe(),
                ClassFile.newBuilder()
                        .setInternalName(ValueEvaluator.CLASS_NAME)
                        .setBytecode(ByteString.copyFrom(bytecode))
                        .build(),
                new Combiner(
                        List.copyOf(plan.readSites),
                        plan.site,
                        sums,
                        plan.sumsSkipFirstValue,
                        plan.requiresExhaustion,
                        retainsValue,
                        countsReadValues),
                listOperands(Iterables.concat(plan.checks, searchedNumbers, objects)));
    }

    /** Returns every string in {@code terms}, and the numbers that a test, a difference or a call other than arithmetic is given. */
    private static Set<ReducerAnalysis.Operand> listOperands(Iterable<Term> terms) {
        Set<ReducerAnalysis.Operand> operands = new HashSet<>();
        for (Term root : terms) {
            for (Term term : root.findSubterms(_ -> true)) {
                if (term.isConstant() && term.getDetail() instanceof String text) {
                    operands.add(new ReducerAnalysis.Operand(text, false));
                } else if (term.getKind() == Term.Kind.TEST) {
                    addNumbers(term.getArgument(0), !EQUALITY_MASKS.contains(term.getDetail()), operands);
                } else if (term.getKind() == Term.Kind.CALL && !isArithmeticCall(term)) {
                    addNumbers(term, false, operands);
                } else if (term.getKind() == Term.Kind.OPERATION
                        && ArithmeticOpcodes.computesDifference((int) term.getDetail())) {
                    term.getArguments().stream()
                            .filter(Term::isConstant)
                            .forEach(offset -> operands.add(new ReducerAnalysis.Operand(offset.getDetail(), false)));
                }
            }
        }
        return operands;
    }

    /** Follows arithmetic and the results of choices, but no other call and no test. */
    private static void addNumbers(Term term, boolean isOrdering, Set<ReducerAnalysis.Operand> operands) {
        for (Term argument : term.getArguments()) {
            if (argument.isConstant() && argument.getDetail() instanceof Number number) {
                operands.add(new ReducerAnalysis.Operand(number, isOrdering));
            } else if (argument.getKind() == Term.Kind.OPERATION
                    || argument.getKind() == Term.Kind.CHOICE
                    || isArithmeticCall(argument)) {
                addNumbers(argument, isOrdering, operands);
            }
        }
    }

    /** Whether {@code term} rounds, scales or converts a number, which compares nothing. */
    private static boolean isArithmeticCall(Term term) {
        return term.getKind() == Term.Kind.CALL
                && term.getDetail() instanceof Handle method
                && method.getOwner().matches("java/(math/Big.*|lang/(Math|StrictMath|Integer|Long|Float|Double))")
                && method.getName()
                        .matches("round|rint|floor|ceil|abs|pow|sqrt|valueOf|<init>|multiply(Exact)?|divide"
                                + "|movePoint(Left|Right)|setScale|toIntExact|(int|long|float|double)Value(Exact)?");
    }

    /** Returns a long that is greater for a better rank. */
    private static Term convertToLong(Selection.Rank rank) {
        Term number;
        if (rank.ordering() == Ordering.INTEGER) {
            number = Terms.convert(rank.term(), Type.LONG_TYPE);
        } else {
            number = Terms.convert(rank.term(), Type.DOUBLE_TYPE);
            if (rank.ordering() == Ordering.FLOATING) {
                // Adding zero turns negative zero into zero, which the operators treat as equal.
                number = Terms.apply(Opcodes.DADD, number, Terms.ofConstant(0d));
            }
            number = Trees.callFunction("rankFloating", "(D)J", number);
        }
        return rank.prefersGreater() ? number : Terms.apply(Opcodes.LXOR, number, Terms.ofConstant(-1L));
    }
}
