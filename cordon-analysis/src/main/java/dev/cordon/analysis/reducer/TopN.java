package dev.cordon.analysis.reducer;

import dev.cordon.analysis.reducer.symbolic.Cell;
import dev.cordon.analysis.reducer.symbolic.CollectionCalls.Operation;
import dev.cordon.analysis.reducer.symbolic.Ordering;
import dev.cordon.analysis.reducer.symbolic.Term;
import dev.cordon.analysis.reducer.symbolic.Terms;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes a sorted collection that keeps its N greatest or least elements, whatever their order of arrival. */
final class TopN {
    private TopN() {}

    static boolean removesElements(Term update) {
        return !update.findSubterms(TopN::isRemoval).isEmpty();
    }

    private static boolean isRemoval(Term term) {
        return term.getDetail() == Operation.REMOVE_FIRST || term.getDetail() == Operation.REMOVE_LAST;
    }

    static boolean isBoundedCollection(Cell content, Term update) {
        if (update.findSubterms(term -> term.getDetail() == Operation.SIZE).isEmpty() || content.findParent() != null) {
            return false;
        }
        Set<List<Object>> forms = new HashSet<>();
        for (Term region : Terms.listLeaves(Trees.splitByValue(List.of(update)))) {
            Term tree = region.getArgument(0);
            if (tree != content.toTerm()) {
                List<Object> form = findForm(content.toTerm(), tree);
                if (form == null) {
                    return false;
                }
                forms.add(form);
            }
        }
        return forms.size() == 1;
    }

    /** Returns the bound, its test and the end that is dropped. */
    private static @Nullable List<Object> findForm(Term state, Term tree) {
        if (!isTest(tree) || !holdsWhenLess(tree)) {
            return null;
        }
        Term size = getOperand(tree, 0);
        Term bound = getOperand(tree, 1);
        Term added = tree.getArgument(1);
        Term whenFull = tree.getArgument(2);
        boolean adds = (Saturation.isInsertion(added) || added.getDetail() == Operation.APPEND)
                && added.getArgument(0) == state
                && !added.getArgument(1).readsState()
                && size.getDetail() == Operation.SIZE
                && (bound.isConstant() || (bound.getKind() == Term.Kind.OPAQUE && bound.getDetail() instanceof Cell));
        if (!adds) {
            return null;
        }
        boolean trims = size.getArgument(0) == added && isRemoval(whenFull) && whenFull.getArgument(0) == added;
        return trims || (size.getArgument(0) == state && replacesHead(state, added, whenFull))
                ? List.of(bound, tree.getArgument(0).getDetail(), whenFull.getDetail())
                : null;
    }

    /** Whether a full priority queue drops its head for the new element exactly when that one is better. */
    private static boolean replacesHead(Term state, Term added, Term tree) {
        if (added.getDetail() != Operation.APPEND
                || !isTest(tree)
                || !holdsWhenLess(tree)
                || tree.getArgument(0).getArgument(0).getDetail() == Ordering.FLOATING) {
            return false;
        }
        Term head = Terms.stripBoxing(getOperand(tree, 0));
        head = head.getDetail().equals("cast") ? head.getArgument(0) : head;
        Term element = added.getArgument(1);
        Term replaced = Terms.ofOpaque(
                Operation.APPEND,
                added.getType(),
                Terms.ofOpaque(Operation.REMOVE_FIRST, added.getType(), state),
                element);
        List<Term> results = tree.getArguments().subList(1, 3);
        return getOperand(tree, 1) == Terms.stripBoxing(element)
                && head.getArguments().equals(List.of(state))
                && (head.getDetail() == Operation.PEEK_FIRST
                        ? results.equals(List.of(replaced, state))
                        : head.getDetail() == Operation.PEEK_LAST && results.equals(List.of(state, replaced)));
    }

    private static boolean isTest(Term tree) {
        return tree.getKind() == Term.Kind.CHOICE && tree.getArgument(0).getKind() == Term.Kind.TEST;
    }

    private static boolean holdsWhenLess(Term choice) {
        return ((int) choice.getArgument(0).getDetail() & Ordering.LESS) != 0;
    }

    private static Term getOperand(Term choice, int index) {
        return choice.getArgument(0).getArgument(0).getArgument(index);
    }
}
