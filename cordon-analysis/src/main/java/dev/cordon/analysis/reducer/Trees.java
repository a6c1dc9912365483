package dev.cordon.analysis.reducer;

import dev.cordon.analysis.reducer.symbolic.Cell;
import dev.cordon.analysis.reducer.symbolic.Term;
import dev.cordon.analysis.reducer.symbolic.Terms;
import dev.cordon.analysis.reducer.symbolic.UnprovenException;
import dev.cordon.analysis.reducer.symbolic.ValueFunctions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import org.objectweb.asm.Type;

/** Operations on the trees of choices that describe a loop's updates. */
final class Trees {
    private static final int MAXIMUM_REGIONS = 1024;

    private Trees() {}

    /** Lists the conditions of the choices that depend on state, outermost first. */
    static List<Term> listConditions(Term tree) {
        Set<Term> conditions = new LinkedHashSet<>();
        for (Term choice : tree.findSubterms(term -> term.getKind() == Term.Kind.CHOICE && term.readsState())) {
            conditions.add(choice.getArgument(0));
        }
        return List.copyOf(conditions);
    }

    static List<Term> listStateConditions(Term tree) {
        return listConditions(tree).stream().filter(Term::readsState).toList();
    }

    /**
     * Decides every condition on the value first. Each leaf of the result is a <em>region</em>: a tuple of the
     * {@code trees} as they are for some class of values.
     */
    static Term splitByValue(List<Term> trees) {
        return split(Terms.ofTuple(trees), new HashMap<>());
    }

    private static Term split(Term tuple, Map<Term, Term> done) {
        Term result = done.get(tuple);
        if (result != null) {
            return result;
        }
        if (done.size() > MAXIMUM_REGIONS) {
            throw new UnprovenException(
                    "an accumulator depends on too many conditions", "Test the value in the mapper instead.");
        }
        result = listConditions(tuple).stream()
                .filter(condition -> !condition.readsState())
                .findFirst()
                .map(condition -> Terms.choose(
                        condition,
                        split(assume(tuple, condition, true), done),
                        split(assume(tuple, condition, false), done)))
                .orElse(tuple);
        done.put(tuple, result);
        return result;
    }

    static Term assume(Term tree, Term condition, boolean holds) {
        return Terms.substitute(tree, Map.of(condition, Terms.ofBoolean(holds)));
    }

    /** Specializes a tree to the case that {@code cell}, and each object on the way to it, exists. */
    static Term assumeCreated(Term tree, Cell cell) {
        Term result = tree;
        for (Cell holder = cell; holder != null; holder = holder.findParent()) {
            if (holder.toTerm().isReference()) {
                result = assume(result, Terms.isNull(holder.toTerm()), false);
            }
        }
        return result;
    }

    /** Replaces each choice on state by a combination of both of its results. */
    static Term mergeStateChoices(Term tree, BinaryOperator<Term> merger) {
        if (tree.getKind() != Term.Kind.CHOICE || !tree.readsState()) {
            return tree;
        }
        Term whenTrue = mergeStateChoices(tree.getArgument(1), merger);
        Term whenFalse = mergeStateChoices(tree.getArgument(2), merger);
        return tree.getArgument(0).readsState()
                ? merger.apply(whenTrue, whenFalse)
                : Terms.choose(tree.getArgument(0), whenTrue, whenFalse);
    }

    /** Lists the map keys and variable indexes on the way to a cell. */
    static List<Term> listKeys(Cell cell) {
        List<Term> keys = new ArrayList<>();
        for (Cell holder = cell; holder != null && holder.isKeyed(); holder = holder.findHolder()) {
            if (holder instanceof Cell.Element element
                    && !(element.key().isConstant() && element.owner().getType().getSort() == Type.ARRAY)) {
                keys.add(element.key());
            }
        }
        return keys;
    }

    /** Returns a term whose evaluation throws unless {@code assumption} holds. */
    static Term require(Term assumption) {
        return Terms.mapLeaves(
                assumption, leaf -> leaf == Terms.TRUE ? Terms.FALSE : callFunction("require", "(Z)I", leaf));
    }

    static Term callFunction(String name, String descriptor, Term argument) {
        return Terms.callStatic(Type.getInternalName(ValueFunctions.class), name, descriptor, argument);
    }
}
