package dev.cordon.analysis.reducer;

import dev.cordon.analysis.reducer.symbolic.Cell;
import dev.cordon.analysis.reducer.symbolic.LoopSummary;
import dev.cordon.analysis.reducer.symbolic.LoopSummary.Accumulator;
import dev.cordon.analysis.reducer.symbolic.LoopSummary.Exit;
import dev.cordon.analysis.reducer.symbolic.Term;
import dev.cordon.analysis.reducer.symbolic.Terms;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Proves that a loop is sums and selections over functions of the value alone, so that a key's state is small. */
final class FoldProof {
    private final LoopSummary loop;
    private final boolean isRewritable;
    private final Updates updates;
    private final Plan plan = new Plan();
    private final Set<Cell> counters = new HashSet<>();

    private FoldProof(LoopSummary loop, boolean isRewritable) {
        this.isRewritable = isRewritable;
        this.loop = loop;
        updates = new Updates(loop);
    }

    /** Sums need a loop that {@code isRewritable}, so that they can be added to its accumulators. */
    static @Nullable Plan prove(LoopSummary loop, boolean isRewritable) {
        FoldProof proof = new FoldProof(loop, isRewritable);
        return proof.addAccumulators() && proof.addExits() && proof.addChecks() ? proof.plan : null;
    }

    private boolean addAccumulators() {
        Set<Cell> remaining = new LinkedHashSet<>(updates.getCells());
        remaining.removeIf(cell -> updates.get(cell) == cell.toTerm());
        if (remaining.stream()
                .anyMatch(cell -> updates.listFamily(cell).stream().anyMatch(Cell::isKeyed))) {
            return false;
        }
        remaining.removeIf(this::addSelection);
        return remaining.containsAll(loop.positiveCells()) && remaining.stream().allMatch(this::addSum);
    }

    private boolean addSelection(Cell cell) {
        SelectionProof.Result result = SelectionProof.prove(updates, cell);
        if (result == null || !result.selection().isEvaluable() || (loop.skipsFirstValue() && !result.isSeeded())) {
            return false;
        }
        Selection selection = result.selection();
        // The first value is not read by the loop, so it cannot stand for a later one that passes the guard.
        boolean needsLast = loop.skipsFirstValue() && selection.ranks().isEmpty();
        plan.selections.add(needsLast ? new Selection(selection.guard(), List.of(), Selection.Tie.LAST) : selection);
        plan.checks.add(Trees.require(result.assumption()));
        plan.descriptions.add(updates.getAccumulator(cell).name() + " is "
                + result.selection().describe());
        if (result.counter() != null) {
            counters.add(result.counter());
            plan.checks.add(Trees.require(updates.assumePositiveSteps(result.counter())));
        }
        return true;
    }

    private boolean addSum(Cell cell) {
        Accumulator accumulator = updates.getAccumulator(cell);
        // Without owners, the paths that lead to the loop have equal plans.
        List<Cell> accessPath = accumulator.accessPath().stream()
                .map(step -> step.withOwner(Terms.NULL))
                .toList();
        Plan.Sum sum = cell.type().equals(DecimalSums.TYPE)
                ? findDecimalSum(cell, accumulator.name(), accessPath)
                : findNumberSum(cell, accumulator.name(), accessPath);
        if (sum == null) {
            return false;
        }
        plan.sums.add(sum);
        plan.site = loop.site();
        plan.sumsSkipFirstValue = loop.skipsFirstValue();
        boolean isChecked = sum.limit().isPresent() && sum.kind() == Combiner.Kind.NUMBER;
        plan.descriptions.add(sum.name() + " is a sum" + (isChecked ? " of whole numbers, checked for range" : ""));
        return isRewritable
                && !accessPath.isEmpty()
                && Terms.ofTuple(sum.columns()).isEvaluable();
    }

    private Plan.@Nullable Sum findDecimalSum(Cell cell, String name, List<Cell> accessPath) {
        List<Term> columns = DecimalSums.findColumns(updates.get(cell), cell);
        return columns == null
                ? null
                : new Plan.Sum(name, accessPath, columns, OptionalLong.of(Long.MAX_VALUE - 1), Combiner.Kind.DECIMAL);
    }

    private Plan.@Nullable Sum findNumberSum(Cell cell, String name, List<Cell> accessPath) {
        Term update = updates.get(cell);
        boolean isPositive = loop.positiveCells().contains(cell);
        OptionalLong limit =
                isPositive || counters.contains(cell) ? Updates.getCounterLimit(cell) : OptionalLong.empty();
        for (Term leaf : Terms.listLeaves(update)) {
            Addends addends = Addends.find(leaf, cell);
            if (addends == null) {
                return null;
            }
            limit = Addends.chooseLower(limit, addends.limit());
        }
        List<Term> columns = limit.isEmpty()
                ? List.of(Terms.mapLeaves(update, leaf -> getAddends(leaf, cell).sumWrapping()))
                : List.of(
                        Terms.mapLeaves(update, leaf -> getAddends(leaf, cell).sumMagnitudes(true)),
                        Terms.mapLeaves(update, leaf -> getAddends(leaf, cell).sumMagnitudes(false)));
        return new Plan.Sum(
                name, accessPath, columns, limit, isPositive ? Combiner.Kind.POSITIVE_COUNTER : Combiner.Kind.NUMBER);
    }

    private static Addends getAddends(Term leaf, Cell cell) {
        return Objects.requireNonNull(Addends.find(leaf, cell));
    }

    private boolean addExits() {
        Term breaks = Terms.mapLeaves(loop.exit(), exit -> Terms.ofBoolean(exit == Exit.BREAK.toTerm()));
        if (breaks != Terms.FALSE) {
            if (!plan.sums.isEmpty() || !plan.selections.isEmpty() || loop.skipsFirstValue()) {
                return false;
            }
            plan.selections.add(new Selection(breaks, List.of(), Selection.Tie.FIRST));
            plan.descriptions.add("keeps the first value that ends the loop");
        }
        plan.requiresExhaustion = !plan.sums.isEmpty();
        plan.checks.add(Trees.require(
                Terms.mapLeaves(loop.exit(), exit -> Terms.ofBoolean(exit != Exit.THROW.toTerm()))));
        return loop.exit().isEvaluable();
    }

    /** Evaluates for each value whatever any iteration could evaluate for it, since its state there is unknown. */
    private boolean addChecks() {
        loop.checks().forEach((check, condition) -> {
            if (!check.readsState()) {
                Term evaluation = Terms.ofTuple(List.of(check));
                Term merged =
                        Trees.mergeStateChoices(condition, (first, second) -> Terms.choose(first, Terms.TRUE, second));
                plan.checks.add(Terms.choose(merged, evaluation, Terms.NULL));
                if (check == LoopSummary.CLASS_INITIALIZATION) {
                    plan.selections.add(new Selection(merged, List.of(), Selection.Tie.FIRST));
                }
            }
        });
        return plan.checks.stream().allMatch(Term::isEvaluable);
    }
}
